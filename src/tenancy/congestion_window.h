// Limits a sender's concurrent submissions to the number that the receiver accepts.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>

#include "absl/status/status.h"

namespace keylease {

// A refusal sets the size to the count of calls still in progress, so each later call replaces one
// that has ended. The size then grows by one call per interval, and exponentially only while the
// receiver confirms each increment. So it refuses a few calls per second at any offered rate, even
// if its responses are late. Not thread-safe.
class CongestionWindow {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  // The size without a recent refusal.
  static constexpr size_t kMaxSize = 8192;

  // At most `max_growth_interval` after a refusal, the size exceeds the count of calls that were
  // then in progress. The interval doubles up to that while each increment is refused.
  explicit CongestionWindow(std::chrono::milliseconds max_growth_interval)
      : max_growth_interval_(max_growth_interval) {}

  size_t GetSize(TimePoint now) const;
  bool IsFull(TimePoint now) const { return call_count_ >= GetSize(now); }
  bool HasCalls() const { return call_count_ > 0; }
  // Whether it is equivalent to a new window.
  bool IsIdle(TimePoint now) const { return call_count_ == 0 && GetSize(now) == kMaxSize; }
  // The OVERLOADED error for a call that does not fit.
  absl::Status GetRefusal(TimePoint now) const;

  void BeginCall(TimePoint now);
  // A `status` of OVERLOADED is a refusal.
  void EndCall(const absl::Status& status, TimePoint now);

  // Whether this window is limited and larger than `other`, which has neither had a refusal nor
  // received a slot just now.
  bool CanMoveSlot(const CongestionWindow& other, TimePoint now) const;
  // Makes this window smaller by one, and `other` larger. Requires CanMoveSlot.
  void MoveSlot(CongestionWindow& other, TimePoint now);

 private:
  struct Limit {
    absl::Status refusal;
    TimePoint refusal_time;
    std::chrono::milliseconds growth_interval{};
    // Until a size of zero becomes one.
    std::chrono::milliseconds retry_delay{};
    // As of `change_time`, which is that of the refusal or of the last increment.
    size_t size = 0;
    TimePoint change_time;
    size_t next_increment = 0;
    // The calls that must end before one that began after `change_time` is known to have ended.
    size_t unconfirmed_count = 0;
    // When the window was last full.
    TimePoint full_time;
    // The earliest time for another MoveSlot to this window.
    TimePoint next_move_time;
    // Without a refusal.
    bool has_ended_call = false;
  };

  void RecordRefusal(const absl::Status& refusal, TimePoint now);

  const std::chrono::milliseconds max_growth_interval_;
  size_t call_count_ = 0;
  std::optional<Limit> limit_;
};

}  // namespace keylease
