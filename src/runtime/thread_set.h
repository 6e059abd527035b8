// Threads that end by themselves and are joined later.
#pragma once

#include <functional>
#include <future>
#include <list>
#include <mutex>
#include <system_error>
#include <utility>

#include "base/status.h"

namespace keylease {

// Thread-safe. The destructor joins every thread.
class ThreadSet {
 public:
  // Runs `function` on a new thread, and joins the threads that have ended. Returns
  // UNAVAILABLE if the system's limit on threads is reached.
  absl::Status Start(std::function<void()> function) {
    const std::lock_guard lock(mutex_);
    threads_.remove_if([](const std::future<void>& thread) {
      return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    try {
      threads_.push_back(
          std::async(std::launch::async, [function = std::move(function)]() mutable noexcept {
            // The captures are released when the function returns.
            std::exchange(function, nullptr)();
          }));
    } catch (const std::system_error& error) {
      return MakeError(ErrorCode::kUnavailable,
                       std::string("cannot start a thread: ") + error.what());
    }
    return absl::OkStatus();
  }

  // Waits for every thread. No call of Start may be concurrent.
  void Join() { threads_.clear(); }

 private:
  std::mutex mutex_;
  std::list<std::future<void>> threads_;
};

}  // namespace keylease
