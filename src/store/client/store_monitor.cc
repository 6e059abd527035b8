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

StoreMonitor::StoreMonitor(Runtime& runtime, ObjectStore& stores, Duration probe_interval,
                           std::function<Duration()> get_max_interval)
    : runtime_(runtime),
      stores_(stores),
      probe_interval_(probe_interval),
      get_max_interval_(std::move(get_max_interval)),
      prefix_(GetPlanName("-", runtime.GenerateRandomBytes(4))) {
  tasks_.Spawn(RunPeriodically(runtime, probe_interval, [this] {
    AreProbesDue() ? StartProbes() : responded_groups_.clear();
  }));
}

bool StoreMonitor::AreProbesDue() const {
  const Duration max_interval = get_max_interval_ ? get_max_interval_() : Duration();
  const auto is_unconfirmed = [this](uint32_t group) {
    return !start_times_.contains(group) || start_times_.at(group).has_value();
  };
  return max_interval <= probe_interval_ ||
         runtime_.GetTime() >= last_probe_time_ + max_interval * next_interval_percent_ / 100 ||
         std::ranges::any_of(stores_.GetGroupIndexes(), is_unconfirmed);
}

void StoreMonitor::StartProbes() {
  last_probe_time_ = runtime_.GetTime();
  next_interval_percent_ = 50 + static_cast<int64_t>(runtime_.GenerateRandom() % 51);
  for (const uint32_t group : stores_.GetGroupIndexes()) {
    if (!start_times_[group]) tasks_.Spawn(ProbeGroup(group));
  }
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
  const ListRequest request{.prefix = prefix_, .limit = 1};
  for (Backoff backoff(runtime_, kProbeBackoff); !(co_await stores_.List(group, request)).ok();) {
    co_await backoff.Wait();
  }
  start_times_[group].reset();
  responded_groups_.insert(group);
}

}  // namespace keylease::store
