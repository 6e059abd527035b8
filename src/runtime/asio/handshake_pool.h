// The threads that compute a runtime's TLS handshakes.
#pragma once

#include <map>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "runtime/asio/thread_pool.h"

namespace keylease {

// A handshake takes milliseconds of CPU time, and thousands start together after a fault. The order
// of their steps keeps that time useful: started handshakes continue first, and then the newest one
// starts. In an overload, the oldest would time out before it is complete. Thread-safe.
class HandshakePool {
 public:
  // Returns whether the handshake is complete.
  using Step = absl::AnyInvocable<absl::StatusOr<bool>()>;

  explicit HandshakePool(size_t max_thread_count) : threads_("handshake", max_thread_count) {}

  // Cancellation removes a waiting `step`, but does not stop a running one, so it must own what it
  // uses. `executor` is the caller's loop.
  Task<absl::StatusOr<bool>> RunStep(Executor& executor, bool is_first_step, Step step);
  // Waits for the submitted steps.
  void Stop() { threads_.Stop(); }

 private:
  struct Work {
    Step step;
    Promise<absl::StatusOr<bool>> promise;
  };

  int64_t AddWork(bool is_first_step, Work work) ABSL_LOCKS_EXCLUDED(mutex_);
  void RunNextStep() ABSL_LOCKS_EXCLUDED(mutex_);

  absl::Mutex mutex_;
  // The highest priority runs next.
  std::map<int64_t, Work> work_by_priority_ ABSL_GUARDED_BY(mutex_);
  int64_t submission_count_ ABSL_GUARDED_BY(mutex_) = 0;
  BoundedThreadPool threads_;
};

}  // namespace keylease
