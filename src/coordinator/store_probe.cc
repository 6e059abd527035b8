#include "coordinator/store_probe.h"

#include "runtime/combinators.h"
#include "store/client/disk_identity.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr Duration kProbeInterval = milliseconds(500);
constexpr Duration kProbeTimeout = milliseconds(2500);

}  // namespace

StoreProbe::StoreProbe(Runtime& runtime, std::unique_ptr<store::ObjectStore> stores)
    : runtime_(runtime), stores_(std::move(stores)) {
  // Probes overlap, so that one that hangs does not hide a recovery.
  tasks_.Spawn(RunPeriodically(runtime, kProbeInterval, [this] {
    for (const auto& [index, group] : groups_) tasks_.Spawn(ProbeGroup(index));
  }));
}

void StoreProbe::AddGroups(const std::vector<v1::StoreGroup>& groups) {
  stores_->SetGroups(groups);
  for (const v1::StoreGroup& group : groups) groups_.try_emplace(group.index(), runtime_.GetTime());
}

bool StoreProbe::IsReachable(uint32_t group) const {
  return groups_.contains(group) && groups_.at(group).has_responded &&
         runtime_.GetTime() - groups_.at(group).response_time < 2 * kProbeInterval;
}

bool StoreProbe::IsUnreachable(uint32_t group) const {
  return groups_.contains(group) &&
         runtime_.GetTime() - groups_.at(group).response_time > kProbeTimeout;
}

Task<void> StoreProbe::ProbeGroup(uint32_t index) {
  const auto response =
      co_await WithTimeout(runtime_, kProbeTimeout, stores_->Stat(index, store::kProbeName));
  if (!IsRetryable(response.status())) groups_.at(index) = {runtime_.GetTime(), true};
}

}  // namespace keylease::coordinator
