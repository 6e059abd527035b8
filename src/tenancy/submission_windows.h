// The congestion windows of a client or gateway, with the submissions that wait for them.
#pragma once

#include <bit>
#include <map>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "keylease/v1/job.pb.h"
#include "tenancy/congestion_window.h"

namespace keylease {

// Jobs of similar cost share a window, so that a small job does not wait behind large ones: the
// tenant, the plan's digest and the order of magnitude of the record count.
using SubmissionFlow = std::tuple<std::string, std::string, int>;

inline SubmissionFlow GetSubmissionFlow(const v1::JobHeader& header) {
  return {header.identity().tenant(), header.plan_digest(),
          (std::bit_width(header.record_count()) + 2) / 4};
}

// Has no I/O. While HasFlows, call Poll every kPollInterval. Not thread-safe.
template <typename Waiter>
class SubmissionWindows {
 public:
  using TimePoint = CongestionWindow::TimePoint;
  // A waiter that has left its queue. With OK its call has begun, and otherwise it has expired.
  using Decisions = std::vector<std::pair<Waiter, absl::Status>>;

  static constexpr std::chrono::milliseconds kPollInterval{50};

  // See CongestionWindow.
  explicit SubmissionWindows(std::chrono::milliseconds max_growth_interval)
      : max_growth_interval_(max_growth_interval) {}

  bool HasFlows() const { return !flows_.empty(); }
  bool HasCallsOrWaiters(const SubmissionFlow& key) const {
    const auto entry = flows_.find(key);
    return entry != flows_.end() &&
           (entry->second.window.HasCalls() || !entry->second.waiters.empty());
  }

  // Begins a call, unless the window is full or has waiters.
  bool TryBeginCall(const SubmissionFlow& key, TimePoint now) {
    Flow& flow = flows_.try_emplace(key, CongestionWindow(max_growth_interval_)).first->second;
    if (!flow.waiters.empty() || flow.window.IsFull(now)) return false;
    flow.window.BeginCall(now);
    return true;
  }

  // May follow a failed TryBeginCall. Fails with OVERLOADED if `max_waiter_count` are waiting.
  // Waiters begin in the order of `expiry_time`.
  absl::Status AddWaiter(const SubmissionFlow& key, Waiter waiter, TimePoint now,
                         TimePoint expiry_time, size_t max_waiter_count = SIZE_MAX) {
    Flow& flow = flows_.at(key);
    if (flow.waiters.size() >= max_waiter_count) return flow.window.GetRefusal(now);
    flow.waiters.emplace_hint(flow.waiters.end(), expiry_time, std::move(waiter));
    return absl::OkStatus();
  }

  Decisions EndCall(const SubmissionFlow& key, const absl::Status& status, TimePoint now) {
    const auto entry = flows_.find(key);
    entry->second.window.EndCall(status, now);
    Decisions decisions;
    if (status.ok()) MaybeMoveSlot(entry, now, decisions);
    UpdateFlow(entry, now, decisions);
    return decisions;
  }

  Decisions Poll(TimePoint now) {
    Decisions decisions;
    for (auto entry = flows_.begin(); entry != flows_.end();) UpdateFlow(entry++, now, decisions);
    return decisions;
  }

  // Removes all waiters.
  std::vector<Waiter> TakeWaiters() {
    std::vector<Waiter> waiters;
    for (auto& [key, flow] : flows_) {
      for (auto& [time, waiter] : flow.waiters) waiters.push_back(std::move(waiter));
      flow.waiters.clear();
    }
    return waiters;
  }

 private:
  struct Flow {
    TimePoint GetFirstExpiryTime() const {
      return waiters.empty() ? TimePoint::max() : waiters.begin()->first;
    }

    CongestionWindow window;
    // By expiry time.
    std::multimap<TimePoint, Waiter> waiters;
  };
  using Flows = std::map<SubmissionFlow, Flow>;

  // A tenant's flows share its quotas and its share of the pool. If each only replaced its own
  // calls, one with a small window would never catch up. So the slot that `source` has just freed
  // goes to the tenant's first waiter behind a smaller window, unless `source` has an earlier one.
  void MaybeMoveSlot(Flows::iterator source, TimePoint now, Decisions& decisions) {
    CongestionWindow& window = source->second.window;
    if (window.GetSize(now) == CongestionWindow::kMaxSize || window.IsFull(now)) return;
    const std::string& tenant = std::get<0>(source->first);
    auto first = source;
    for (auto entry = flows_.lower_bound({tenant, "", 0});
         entry != flows_.end() && std::get<0>(entry->first) == tenant; ++entry) {
      if (entry->second.GetFirstExpiryTime() < first->second.GetFirstExpiryTime() &&
          window.CanMoveSlot(entry->second.window, now)) {
        first = entry;
      }
    }
    if (first == source) return;
    window.MoveSlot(first->second.window, now);
    UpdateFlow(first, now, decisions);
  }

  // May erase `entry`.
  void UpdateFlow(Flows::iterator entry, TimePoint now, Decisions& decisions) {
    auto& [window, waiters] = entry->second;
    for (; !waiters.empty(); waiters.erase(waiters.begin())) {
      auto& [expiry_time, waiter] = *waiters.begin();
      if (!window.IsFull(now)) {
        window.BeginCall(now);
        decisions.emplace_back(std::move(waiter), absl::OkStatus());
      } else if (expiry_time <= now) {
        decisions.emplace_back(std::move(waiter), window.GetRefusal(now));
      } else {
        return;
      }
    }
    if (window.IsIdle(now)) flows_.erase(entry);
  }

  const std::chrono::milliseconds max_growth_interval_;
  Flows flows_;
};

}  // namespace keylease
