// Polling for a condition that other processes bring about.
#pragma once

#include <chrono>
#include <thread>

namespace keylease::test {

// Returns false if `condition()` has not become true within `timeout`.
template <typename Condition>
[[nodiscard]] bool WaitUntil(Condition condition,
                             std::chrono::seconds timeout = std::chrono::seconds(120)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return true;
}

}  // namespace keylease::test
