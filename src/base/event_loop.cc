#include "base/event_loop.h"

#include <utility>

namespace keylease {

EventLoop::EventLoop() : thread_([this] { Run(); }) {}

EventLoop::~EventLoop() { Stop(); }

void EventLoop::Post(Task task) {
  const std::lock_guard lock(mutex_);
  if (stopped_) return;
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) changed_.notify_one();
}

void EventLoop::PostAt(Clock::time_point time, Task task) {
  const std::lock_guard lock(mutex_);
  if (stopped_) return;
  const auto timer = timers_.emplace(time, std::move(task));
  if (timer == timers_.begin()) changed_.notify_one();
}

void EventLoop::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    changed_.notify_one();
  }
  if (thread_.joinable()) thread_.join();
  // The functions may own this loop.
  tasks_.clear();
  timers_.clear();
}

void EventLoop::Run() {
  std::vector<Task> batch;
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    const Clock::time_point start = Clock::now();
    batch.swap(tasks_);
    while (!timers_.empty() && timers_.begin()->first <= start) {
      batch.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
    }
    if (batch.empty()) {
      const Clock::time_point wake_time =
          timers_.empty() ? start + std::chrono::hours(1) : timers_.begin()->first;
      changed_.wait_until(lock, wake_time);
      continue;
    }
    lock.unlock();
    for (const Task& task : batch) task();
    batch.clear();
    lock.lock();
  }
}

}  // namespace keylease
