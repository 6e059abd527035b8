#include "store/client/store_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kSuspicionTimeout{700};
constexpr std::chrono::seconds kFailureTimeout{5};
constexpr Backoff::Options kProbeBackoff{.max_delay = std::chrono::milliseconds(200)};

}  // namespace

StoreMonitor::StoreMonitor(Runtime& runtime, ObjectStore& stores, Duration probe_interval)
    : runtime_(runtime), stores_(stores) {
  tasks_.Spawn(RunPeriodically(runtime, probe_interval, [this] {
    for (const uint32_t group : stores_.GetGroupIndexes()) {
      if (!start_times_[group]) tasks_.Spawn(ProbeGroup(group));
    }
  }));
}

absl::Status StoreMonitor::CheckEveryGroup() const {
  for (const auto& [group, start_time] : start_times_) {
    if (GetWaitingTime(start_time) <= kSuspicionTimeout) continue;
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("the gateway has reached no quorum of store group {} for {:.1f} s",
                                 group, ToSeconds(GetWaitingTime(start_time))));
  }
  return absl::OkStatus();
}

absl::Status StoreMonitor::CheckAnyGroup() const {
  const auto has_failed = [this](const auto& entry) {
    return GetWaitingTime(entry.second) > kFailureTimeout;
  };
  if (start_times_.empty() || !std::ranges::all_of(start_times_, has_failed))
    return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, "the gateway reaches no quorum of any store group");
}

std::vector<uint32_t> StoreMonitor::ListReachableGroups() const {
  std::vector<uint32_t> groups;
  for (const uint32_t group : responded_groups_) {
    if (GetWaitingTime(start_times_.at(group)) <= kSuspicionTimeout) groups.push_back(group);
  }
  return groups;
}

std::vector<uint32_t> StoreMonitor::ListUnreachableGroups(Duration timeout) const {
  std::vector<uint32_t> groups;
  for (const auto& [group, start_time] : start_times_) {
    if (GetWaitingTime(start_time) > timeout) groups.push_back(group);
  }
  return groups;
}

Duration StoreMonitor::GetWaitingTime(const std::optional<TimePoint>& start_time) const {
  return start_time ? runtime_.GetTime() - *start_time : Duration();
}

Task<void> StoreMonitor::ProbeGroup(uint32_t group) {
  start_times_[group] = runtime_.GetTime();
  // No tenant has this name, so the listing is empty.
  const ListRequest request{.prefix = GetPlanName("-", ""), .limit = 1};
  for (Backoff backoff(runtime_, kProbeBackoff); !(co_await stores_.List(group, request)).ok();) {
    co_await backoff.Wait();
  }
  start_times_[group].reset();
  responded_groups_.insert(group);
}

}  // namespace keylease::store
