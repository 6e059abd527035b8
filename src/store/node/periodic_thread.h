// A background thread that alternates between work and an interruptible pause.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

namespace keylease::store {

// Returns false if a stop was requested before `duration` passed.
inline bool SleepUnlessStopped(const std::stop_token& stop, std::chrono::nanoseconds duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

// Calls `run_once` until the thread is stopped. It returns the pause before its next call.
inline std::jthread StartPeriodicThread(
    std::function<std::chrono::nanoseconds(const std::stop_token&)> run_once) {
  return std::jthread([run_once = std::move(run_once)](const std::stop_token& stop) {
    while (SleepUnlessStopped(stop, run_once(stop))) {
    }
  });
}

}  // namespace keylease::store
