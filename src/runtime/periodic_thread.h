// A background thread that alternates between work and an interruptible pause.
#pragma once

#include <chrono>
#include <functional>
#include <thread>

#include "runtime/interruptible_sleep.h"

namespace keylease {

// Calls `run_once` until the thread is stopped. It returns the pause before its next call.
inline std::jthread StartPeriodicThread(
    std::function<std::chrono::nanoseconds(const std::stop_token&)> run_once) {
  return std::jthread([run_once = std::move(run_once)](const std::stop_token& stop) {
    while (SleepUnlessStopped(run_once(stop), stop)) {
    }
  });
}

}  // namespace keylease
