// Hands new calls from gRPC's threads to the loop, a few in each iteration.
#pragma once

#include <deque>

#include "absl/synchronization/mutex.h"
#include "runtime/runtime.h"

namespace keylease::gateway {

// If each call were posted, a burst would delay the loop's heartbeats and timers for seconds.
class CallStarter {
 public:
  static constexpr size_t kStartsPerIteration = 256;

  explicit CallStarter(Runtime& runtime) : runtime_(runtime) {}

  // Thread-safe. The calls start in order.
  void AddCall(Task<void> call) ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  void StartCalls() ABSL_LOCKS_EXCLUDED(mutex_);

  Runtime& runtime_;
  absl::Mutex mutex_;
  // StartCalls is posted while it is not empty.
  std::deque<Task<void>> waiting_calls_ ABSL_GUARDED_BY(mutex_);
  TaskGroup calls_;
};

}  // namespace keylease::gateway
