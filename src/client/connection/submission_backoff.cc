#include "client/connection/submission_backoff.h"

#include <algorithm>
#include <string>

#include "base/status.h"

namespace keylease::client {
namespace {

// Shorter than most hints, because capacity may return earlier, and a new job could use it.
constexpr std::chrono::milliseconds kMaxPause{100};
// A hint concerns the refused call. The submissions of a pause have not been refused by the
// service, so they wait at most as long as its usual hint.
constexpr std::chrono::milliseconds kMaxPauseHint{1000};
constexpr std::chrono::milliseconds kCountingPeriod{100};
constexpr std::chrono::seconds kBackoffAfterHint{2};

}  // namespace

void SubmissionBackoff::RecordAnswer(const absl::Status& status, Clock::time_point now) {
  if (!HasErrorCode(status, ErrorCode::kOverloaded)) return;
  const std::chrono::milliseconds hint = GetRetryAfter(status);
  const std::lock_guard lock(mutex_);
  last_refusal_ = MakeError(ErrorCode::kOverloaded, std::string(status.message()),
                            std::min(hint, kMaxPauseHint));
  if (now - period_start_time_ >= kCountingPeriod) {
    period_start_time_ = now;
    refusal_count_ = 0;
  }
  if (++refusal_count_ >= kRefusalsBeforePause) pause_end_time_ = now + std::min(hint, kMaxPause);
  backoff_end_time_ = std::max(backoff_end_time_, now + hint + kBackoffAfterHint);
}

absl::StatusOr<bool> SubmissionBackoff::CheckSubmission(Clock::time_point now) const {
  const std::lock_guard lock(mutex_);
  if (now < pause_end_time_) return last_refusal_;
  return now < backoff_end_time_;
}

}  // namespace keylease::client
