#include "tenancy/congestion_window.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace keylease {
namespace {

constexpr std::chrono::milliseconds kMinGrowthInterval{500};
// From the last time that the window was full.
constexpr std::chrono::seconds kLimitLifetime{5};
constexpr std::chrono::milliseconds kFullWindowRetryHint{100};
// The first increment is this fraction of the size, which bounds the fraction of refused calls.
constexpr size_t kIncrementDivisor = 32;
constexpr size_t kIncrementFactor = 4;

}  // namespace

size_t CongestionWindow::GetSize(TimePoint now) const {
  if (!limit_ || now - limit_->full_time >= kLimitLifetime) return kMaxSize;
  const auto elapsed_time = now - limit_->change_time;
  const size_t interval_count = elapsed_time / std::max(limit_->retry_delay, kMinGrowthInterval);
  const size_t min_size = elapsed_time >= limit_->retry_delay ? 1 : 0;
  return std::clamp(limit_->size + interval_count, min_size, kMaxSize);
}

absl::Status CongestionWindow::GetRefusal(TimePoint now) const {
  if (GetSize(now) < kMaxSize) return limit_->refusal;
  return MakeError(ErrorCode::kOverloaded,
                   fmt::format("{} submissions of this circuit are in progress", call_count_),
                   kFullWindowRetryHint);
}

void CongestionWindow::BeginCall(TimePoint now) {
  ++call_count_;
  if (GetSize(now) == kMaxSize) limit_.reset();
  if (limit_ && IsFull(now)) limit_->full_time = now;
}

void CongestionWindow::EndCall(const absl::Status& status, TimePoint now) {
  --call_count_;
  if (HasErrorCode(status, ErrorCode::kOverloaded)) {
    limit_ = {.refusal = status,
              .retry_delay = std::min(GetRetryAfter(status), kMaxGrowthDelay),
              .size = call_count_,
              .change_time = now,
              .next_increment = std::max<size_t>(1, call_count_ / kIncrementDivisor),
              .unconfirmed_count = call_count_ + 1,
              .full_time = now};
    return;
  }
  if (!limit_) return;
  if (limit_->unconfirmed_count > 0) --limit_->unconfirmed_count;
  if (limit_->unconfirmed_count > 0 || now - limit_->change_time < kMinGrowthInterval) return;
  limit_->size = std::max(GetSize(now), limit_->size + limit_->next_increment);
  limit_->change_time = now;
  limit_->next_increment *= kIncrementFactor;
  limit_->unconfirmed_count = call_count_ + 1;
  if (limit_->size >= kMaxSize) limit_.reset();
}

}  // namespace keylease
