// Runs one call per node on a single loop, for any number of nodes.
#pragma once

#include <algorithm>
#include <chrono>
#include <vector>

#include "runtime/combinators.h"
#include "runtime/synchronization.h"

namespace keylease::deployment {

// Each call costs the loop a TLS handshake, so this bounds the backlog that a timeout includes.
inline constexpr size_t kMaxActiveNodeCallCount = 64;

// Holds `permit` for 64 ms on an idle loop. Each sleep lasts at least one iteration, so a busy loop
// first handles the responses of the active calls.
inline Task<void> HoldNodeCallPermit(Runtime& runtime, [[maybe_unused]] Semaphore::Permit permit) {
  for (int sleep_count = 0; sleep_count < 16; ++sleep_count) {
    co_await runtime.Sleep(std::chrono::milliseconds(4));
  }
}

template <typename T>
Task<T> RunNodeCall(Runtime& runtime, Semaphore& active_calls, Duration timeout, Task<T> call) {
  Semaphore::Permit permit = co_await active_calls.Acquire();
  TaskGroup permit_holder;
  permit_holder.Spawn(HoldNodeCallPermit(runtime, std::move(permit)));
  co_return co_await WithTimeout(runtime, timeout, std::move(call));
}

// Returns the results of `calls` in order. A call's timeout of 3 to 5 s begins when it starts. A
// call without a response stops counting as active, so 1,000 unreachable nodes add about 1 s.
template <typename T>
Task<std::vector<T>> CallNodes(Runtime& runtime, std::vector<Task<T>> calls) {
  const Duration timeout =
      std::chrono::milliseconds(3000 + std::min<size_t>(10 * calls.size(), 2000));
  Semaphore active_calls(runtime, kMaxActiveNodeCallCount);
  for (Task<T>& call : calls) call = RunNodeCall(runtime, active_calls, timeout, std::move(call));
  co_return co_await WhenAll(runtime, std::move(calls));
}

}  // namespace keylease::deployment
