#include "tenancy/congestion_window.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace keylease {
namespace {

constexpr std::chrono::milliseconds kMinGrowthInterval{500};
// From the last time that the window was full, and besides the growth interval.
constexpr std::chrono::seconds kLimitLifetime{5};
constexpr std::chrono::milliseconds kMinRetryHint{10};
constexpr std::chrono::milliseconds kMaxRetryHint{1000};
// Beyond the growth interval. It covers the time that a gateway holds a call before its refusal.
constexpr std::chrono::seconds kRefusalSeriesGap{3};
constexpr std::chrono::milliseconds kFullWindowRetryHint{100};
// The first increment is this fraction of the size, which bounds the fraction of refused calls.
constexpr size_t kIncrementDivisor = 32;
constexpr size_t kIncrementFactor = 4;
// Bounds the slots that move to a window before its refusal arrives.
constexpr std::chrono::milliseconds kMinMoveInterval{25};

}  // namespace

size_t CongestionWindow::GetSize(TimePoint now) const {
  if (!limit_ || now - limit_->full_time >= limit_->growth_interval + kLimitLifetime)
    return kMaxSize;
  const auto elapsed_time = now - limit_->change_time;
  const size_t interval_count = elapsed_time / limit_->growth_interval;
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
  if (HasErrorCode(status, ErrorCode::kOverloaded)) return RecordRefusal(status, now);
  if (!limit_) return;
  limit_->has_ended_call = true;
  if (limit_->unconfirmed_count > 0) --limit_->unconfirmed_count;
  if (limit_->unconfirmed_count > 0 || now - limit_->change_time < limit_->growth_interval) return;
  limit_->size = std::max(GetSize(now), limit_->size + limit_->next_increment);
  limit_->change_time = now;
  // A second increment follows sooner.
  limit_->growth_interval = std::max(limit_->growth_interval / 2, kMinGrowthInterval);
  limit_->next_increment *= kIncrementFactor;
  limit_->unconfirmed_count = call_count_ + 1;
  if (limit_->size >= kMaxSize) limit_.reset();
}

bool CongestionWindow::CanMoveSlot(const CongestionWindow& other, TimePoint now) const {
  return GetSize(now) < kMaxSize && limit_->size > other.GetSize(now) + 1 &&
         now >= other.limit_->next_move_time;
}

void CongestionWindow::MoveSlot(CongestionWindow& other, TimePoint now) {
  --limit_->size;
  ++other.limit_->size;
  other.limit_->next_move_time = now + kMinMoveInterval;
}

void CongestionWindow::RecordRefusal(const absl::Status& refusal, TimePoint now) {
  std::chrono::milliseconds retry_delay =
      std::clamp(GetRetryAfter(refusal), kMinRetryHint, kMaxRetryHint);
  std::chrono::milliseconds interval = std::max(retry_delay, kMinGrowthInterval);
  if (limit_ && now - limit_->refusal_time < limit_->retry_delay) {
    // This call began before the last refusal.
    retry_delay = limit_->retry_delay;
    interval = limit_->growth_interval;
  } else if (limit_ && now - limit_->refusal_time < kRefusalSeriesGap + limit_->growth_interval &&
             (call_count_ > 0 || !limit_->has_ended_call)) {
    // Not for calls that end at their acceptance. Their window is zero after every refusal.
    retry_delay = std::max(retry_delay, 2 * limit_->retry_delay);
    interval = std::max(interval, retry_delay);
  }
  limit_ = {.refusal = refusal,
            .refusal_time = now,
            .growth_interval = std::min(interval, max_growth_interval_),
            .retry_delay = std::min(retry_delay, max_growth_interval_),
            .size = call_count_,
            .change_time = now,
            .next_increment = std::max<size_t>(1, call_count_ / kIncrementDivisor),
            .unconfirmed_count = call_count_ + 1,
            .full_time = now,
            // Before the next increment, whose refusal would delay it again.
            .next_move_time = now + std::min(interval, max_growth_interval_) / 2};
}

}  // namespace keylease
