// A thread that runs posted functions and timers in order.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace keylease {

// Thread-safe. Functions run on the loop's thread, one at a time.
class EventLoop {
 public:
  using Clock = std::chrono::steady_clock;
  using Task = std::function<void()>;

  // Starts at once.
  EventLoop() { Start(); }
  // Runs nothing until Start. `after_batch` runs each time the functions that were due have run.
  // Under load, batches start at least `loaded_batch_interval` apart, and so are fewer and larger.
  explicit EventLoop(Task after_batch, Clock::duration loaded_batch_interval = {})
      : after_batch_(std::move(after_batch)), loaded_batch_interval_(loaded_batch_interval) {}
  ~EventLoop();

  void Start();

  void Post(Task task);
  void PostAt(Clock::time_point time, Task task);
  void PostAfter(Clock::duration delay, Task task) {
    PostAt(Clock::now() + delay, std::move(task));
  }
  // Runs `task` every `interval`, first after one interval. Missed runs are not made up.
  void PostPeriodically(Clock::duration interval, Task task);

  // Waits for the running batch. Queued and later functions never run. Not for use on the loop.
  void Stop();

  // The time spent running functions. Only for use on the loop.
  Clock::duration GetBusyTime() const { return busy_time_; }

 private:
  void Run();

  const Task after_batch_;
  const Clock::duration loaded_batch_interval_{};
  Clock::duration busy_time_{};

  // Guards the members below.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Task> tasks_;
  std::multimap<Clock::time_point, Task> timers_;
  bool stopped_ = false;

  std::thread thread_;
};

}  // namespace keylease
