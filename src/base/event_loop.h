// A thread that runs posted functions and timers in order, for the client library and tools, whose
// headers use no coroutines. Servers use a Runtime.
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

  EventLoop();
  ~EventLoop();

  void Post(Task task);
  void PostAt(Clock::time_point time, Task task);
  void PostAfter(Clock::duration delay, Task task) {
    PostAt(Clock::now() + delay, std::move(task));
  }

  // Waits for the running batch. Queued and later functions never run. Not for use on the loop.
  void Stop();

 private:
  void Run();

  // Guards the members below.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Task> tasks_;
  std::multimap<Clock::time_point, Task> timers_;
  bool stopped_ = false;

  std::thread thread_;
};

}  // namespace keylease
