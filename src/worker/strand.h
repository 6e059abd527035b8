// Runs functions one at a time without a thread of its own.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

namespace keylease::worker {

// Like EventLoop, but a thread that posts to an idle strand runs the functions itself. That saves
// two context switches per event, which matters on one core (journal/worker-execution.md).
// Thread-safe.
class Strand {
 public:
  // `after_batch` runs after each batch of functions, and may post.
  explicit Strand(std::function<void()> after_batch) : after_batch_(std::move(after_batch)) {}

  // Functions run in the order of posting, and never inside one another. The caller must hold no
  // lock that a function takes.
  void Post(std::function<void()> function);

  // Waits for the running batch. Queued and later functions never run. Not for use on the strand.
  void Stop();

 private:
  const std::function<void()> after_batch_;
  // Belongs to the thread that set `is_running_`.
  std::vector<std::function<void()>> batch_;

  // Guards the members below.
  std::mutex mutex_;
  std::condition_variable became_idle_;
  std::vector<std::function<void()>> queue_;
  bool is_running_ = false;
  bool is_stopped_ = false;
};

}  // namespace keylease::worker
