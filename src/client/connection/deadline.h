// One deadline and one cancellation for all the work that a thread starts.
#pragma once

#include <chrono>
#include <stop_token>

#include "absl/status/status.h"

namespace keylease::client {

using Deadline = std::chrono::steady_clock::time_point;
inline constexpr Deadline kNoDeadline = Deadline::max();

// Ends calls to the service, their retries, and parallel loops.
struct CallContext {
  // Fails with CANCELLED after a stop request, and with DEADLINE_EXCEEDED from `deadline` on.
  absl::Status Check() const;

  Deadline deadline = kNoDeadline;
  std::stop_token stop_token;
  // If true, only the deadline cancels the jobs that the call has submitted.
  bool keeps_jobs_on_stop = false;
};

// The context of this thread.
const CallContext& GetCallContext();

// Replaces the context of this thread while it exists. An empty context suits work that cleans up
// after a timeout or a cancellation.
class ScopedCallContext {
 public:
  explicit ScopedCallContext(CallContext context);
  ScopedCallContext(const ScopedCallContext&) = delete;
  ScopedCallContext& operator=(const ScopedCallContext&) = delete;
  ~ScopedCallContext();

 private:
  CallContext enclosing_context_;
};

// Sets the deadline of this thread while it exists, unless the present one is earlier.
class ScopedDeadline : private ScopedCallContext {
 public:
  explicit ScopedDeadline(Deadline deadline);
};

}  // namespace keylease::client
