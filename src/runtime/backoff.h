// Exponential backoff with jitter, for every retry loop of the servers.
#pragma once

#include <type_traits>

#include "runtime/runtime.h"

namespace keylease {

class Backoff {
 public:
  struct Options {
    Duration initial_delay = std::chrono::milliseconds(20);
    Duration max_delay = std::chrono::seconds(2);
  };

  Backoff(Runtime& runtime, Options options)
      : runtime_(&runtime), options_(options), delay_(options.initial_delay) {}

  // Returns between half of the current delay and all of it, and doubles the delay. The jitter
  // keeps nodes that failed together from retrying together.
  Duration TakeDelay();
  // Sleeps for TakeDelay(), or for the retry hint of `failure` if that is longer.
  Task<void> Wait(const absl::Status& failure = absl::OkStatus());
  // Call it after a success.
  void Reset() { delay_ = options_.initial_delay; }

 private:
  Runtime* runtime_;
  Options options_;
  Duration delay_;
};

// Awaits `start_attempt()`, a task of a Status or a StatusOr, until it succeeds or fails with an
// error that is not retryable. Returns the last error once a retry would start after `deadline`.
template <typename StartAttempt>
std::invoke_result_t<StartAttempt&> RetryUntil(Runtime& runtime, TimePoint deadline,
                                               Backoff::Options options,
                                               StartAttempt start_attempt) {
  for (Backoff backoff(runtime, options);;) {
    auto result = co_await start_attempt();
    absl::Status status;
    if constexpr (std::is_same_v<decltype(result), absl::Status>) {
      status = result;
    } else {
      status = result.status();
    }
    if (status.ok() || !IsRetryable(status)) co_return result;
    const Duration delay = std::max<Duration>(backoff.TakeDelay(), GetRetryAfter(status));
    if (runtime.GetTime() + delay > deadline) co_return result;
    co_await runtime.Sleep(delay);
  }
}

}  // namespace keylease
