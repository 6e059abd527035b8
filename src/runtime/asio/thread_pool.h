// Threads that run callbacks in the order of submission.
#pragma once

#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "runtime/future.h"

namespace keylease {

// Starts threads on demand, which Asio's pool cannot. Thread-safe.
class BoundedThreadPool {
 public:
  // `name` appears in profiles, and has at most 15 bytes.
  BoundedThreadPool(std::string name, size_t max_thread_count)
      : name_(std::move(name)), max_thread_count_(max_thread_count) {}
  ~BoundedThreadPool() { Stop(); }

  void Submit(Callback work) ABSL_LOCKS_EXCLUDED(mutex_);
  // Waits for the submitted work, and for the work that it submits.
  void Stop() ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  void RunThread() ABSL_LOCKS_EXCLUDED(mutex_);

  const std::string name_;
  const size_t max_thread_count_;

  absl::Mutex mutex_;
  absl::CondVar changed_;
  std::deque<Callback> queue_ ABSL_GUARDED_BY(mutex_);
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace keylease
