// One deadline for all the work that a thread starts.
#pragma once

#include <chrono>

#include "absl/status/status.h"

namespace keylease::client {

using Deadline = std::chrono::steady_clock::time_point;
inline constexpr Deadline kNoDeadline = Deadline::max();

// While it exists, this thread's calls to the service, with their retries, and its parallel loops
// fail with DEADLINE_EXCEEDED from `deadline` on. An enclosing deadline that is earlier stays.
class ScopedDeadline {
 public:
  explicit ScopedDeadline(Deadline deadline);
  // Lifts the enclosing deadline, for work that cleans up after its expiry.
  static ScopedDeadline Suspend() { return {}; }
  ScopedDeadline(const ScopedDeadline&) = delete;
  ScopedDeadline& operator=(const ScopedDeadline&) = delete;
  ~ScopedDeadline();

 private:
  ScopedDeadline();

  const Deadline enclosing_deadline_;
};

// The deadline of this thread.
Deadline GetDeadline();

// Fails with DEADLINE_EXCEEDED if `deadline` has passed.
absl::Status CheckDeadline(Deadline deadline = GetDeadline());

}  // namespace keylease::client
