#pragma once

#include <chrono>
#include <thread>

namespace keylease {

// Returns whether another thread has made `condition` true within `timeout`. This only saves a
// sleep, so the caller must be correct with either result. It uses the real clock, because a
// simulation's clock stands still while a thread waits.
template <typename Condition>
bool SpinUntil(std::chrono::microseconds timeout, const Condition& condition) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::yield();
  }
  return true;
}

}  // namespace keylease
