// Threads that end by themselves and are joined later.
#pragma once

#include <functional>
#include <future>
#include <list>
#include <mutex>
#include <utility>

namespace keylease::transport {

// Thread-safe. The destructor joins every thread.
class ThreadSet {
 public:
  // Runs `function` on a new thread, and joins the threads that have ended.
  void Start(std::function<void()> function) {
    const std::lock_guard lock(mutex_);
    threads_.remove_if([](const std::future<void>& thread) {
      return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    threads_.push_back(
        std::async(std::launch::async, [function = std::move(function)]() mutable noexcept {
          // The captures are released when the function returns.
          std::exchange(function, nullptr)();
        }));
  }

 private:
  std::mutex mutex_;
  std::list<std::future<void>> threads_;
};

}  // namespace keylease::transport
