// Keeps a client whose submissions are refused from loading the service with further refusals.
#pragma once

#include <chrono>
#include <mutex>

#include "absl/status/statusor.h"

namespace keylease::client {

// From an OVERLOADED answer until 2 s after its retry hint, submissions ask for admission before
// they send a payload. After kRefusalsBeforePause such answers within 100 ms, they are also refused
// locally for at most 100 ms, with a hint of at most 1 s. A client that is never refused makes no
// extra call. Thread-safe.
class SubmissionBackoff {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr int kRefusalsBeforePause = 8;

  // Takes the service's answer to a submission or to a request for admission.
  void RecordAnswer(const absl::Status& status, Clock::time_point now = Clock::now());

  // Returns whether a submission must ask for admission first, or the last refusal during a pause.
  absl::StatusOr<bool> CheckSubmission(Clock::time_point now = Clock::now()) const;

 private:
  mutable std::mutex mutex_;
  absl::Status last_refusal_;
  // The refusals since `period_start_time_`.
  int refusal_count_ = 0;
  Clock::time_point period_start_time_;
  Clock::time_point pause_end_time_;
  Clock::time_point backoff_end_time_;
};

}  // namespace keylease::client
