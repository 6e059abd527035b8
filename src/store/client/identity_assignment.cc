#include "store/client/identity_assignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/digest.h"
#include "base/history.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "store/client/identity_discovery.h"
#include "store/client/replica_channel.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{20};

// After an interruption in this order, DiscoverIdentity finds the same disks again.
enum Phase { kJoinedDisks, kMatchingDisks, kOtherDisks, kPhaseCount };

struct AssignmentPlan {
  uint64_t restore_epoch = 0;
  // By node name.
  std::array<std::map<std::string, v1::IdentityAssignment>, kPhaseCount> phases;
};

// By the index of the store group.
using GroupIdentities = std::map<uint32_t, DiscoveredIdentity>;

absl::StatusOr<DiscoveredIdentity> FindRecordedIdentity(const DiskStates& states,
                                                        const v1::StoreGroup& group) {
  v1::DiskIdentity identity = CollectIdentity(states, group.restore_epoch());
  const auto others =
      ListOtherHolders(states, identity, FindLatestMembership(states, identity, group));
  if (others.size() > 1) return MakeOtherDisksError(others);
  if (identity.cluster_id().empty()) return DiscoveredIdentity();
  return DiscoveredIdentity{std::move(identity)};
}

// The stamp depends on every group of an earlier release, so it tells whether a group without one
// was part of an interrupted upgrade, or is from the other side of a restore.
uint64_t DeriveStampEpoch(const GroupIdentities& groups) {
  std::string text;
  for (const auto& [index, group] : groups) {
    if (!group.identity || group.identity->legacy_ids().empty()) continue;
    text += fmt::format("{}:{} ", index, std::ranges::min(group.identity->legacy_ids()));
  }
  uint64_t restore_epoch = 0;
  for (const char byte : ComputeDigest(text).substr(0, sizeof(restore_epoch))) {
    restore_epoch = restore_epoch << 8 | static_cast<uint8_t>(byte);
  }
  return restore_epoch | 1;
}

// Returns the identity without the legacy identifiers, which differ between the groups.
absl::StatusOr<v1::DiskIdentity> ChooseClusterIdentity(const GroupIdentities& groups,
                                                       v1::DiskIdentity identity) {
  std::map<std::string, v1::History> histories;
  std::set<uint64_t> restore_epochs;
  const uint64_t stamp_epoch = DeriveStampEpoch(groups);
  for (const auto& [index, group] : groups) {
    if (!group.identity) continue;
    histories[fmt::format("store group {}", index)] = ConvertToHistory(*group.identity);
    if (group.identity->restore_epoch() != 0) {
      identity = *group.identity;
    } else {
      identity.set_restore_epoch(stamp_epoch);
    }
    restore_epochs.insert(identity.restore_epoch());
  }
  if (restore_epochs.size() > 1) return MakeHistoryConflictError(histories);
  identity.clear_legacy_ids();
  return identity;
}

absl::StatusOr<AssignmentPlan> PlanAssignments(const ClusterDisks& disks,
                                               const AssignmentOptions& options) {
  GroupIdentities groups;
  v1::DiskIdentity new_identity = options.new_identity;
  bool is_recorded = false;
  for (const v1::StoreGroup& group : options.registered_groups) {
    const auto states = disks.find(group.index());
    if (states == disks.end()) continue;
    is_recorded = group.restore_epoch() != 0;
    if (is_recorded) new_identity.set_restore_epoch(group.restore_epoch());
    KL_ASSIGN_OR_RETURN(groups[group.index()],
                        is_recorded
                            ? FindRecordedIdentity(states->second, group)
                            : DiscoverIdentity(states->second, options.configured_cluster_id));
  }
  KL_ASSIGN_OR_RETURN(const v1::DiskIdentity cluster_identity,
                      ChooseClusterIdentity(groups, std::move(new_identity)));
  AssignmentPlan plan{cluster_identity.restore_epoch()};
  for (const auto& [index, states] : disks) {
    const DiscoveredIdentity& group = groups[index];
    v1::DiskIdentity identity = group.identity.value_or(v1::DiskIdentity());
    MergeIdentity(cluster_identity, identity);
    if (is_recorded) identity.set_is_recorded(true);
    for (const auto& [name, state] : states) {
      const Phase phase = group.joined_names.contains(name)            ? kJoinedDisks
                          : IsSameIdentity(state.identity(), identity) ? kMatchingDisks
                                                                       : kOtherDisks;
      v1::IdentityAssignment& assignment = plan.phases[phase][name];
      *assignment.mutable_identity() = identity;
      if (phase == kJoinedDisks) *assignment.mutable_replaced_identity() = state.identity();
    }
  }
  return plan;
}

Task<absl::Status> SendAssignment(Runtime& runtime, v1::NodeDescription store,
                                  v1::IdentityAssignment assignment) {
  v1::StoreRequest request;
  *request.mutable_assign_identity() = std::move(assignment);
  co_return (co_await CallDisk(runtime, std::move(store), std::move(request))).status();
}

Task<absl::StatusOr<uint64_t>> TryAssignIdentities(Runtime& runtime,
                                                   const AssignmentOptions& options) {
  KL_CO_ASSIGN_OR_RETURN(const ClusterDisks disks, co_await FetchDisks(runtime, options.stores));
  KL_CO_ASSIGN_OR_RETURN(const AssignmentPlan plan, PlanAssignments(disks, options));
  uint64_t restore_epoch = plan.restore_epoch;
  for (const auto& assignments : plan.phases) {
    std::vector<Task<absl::Status>> calls;
    for (const v1::NodeDescription& store : options.stores) {
      const auto assignment = assignments.find(store.name());
      if (assignment == assignments.end()) continue;
      calls.push_back(SendAssignment(runtime, store, assignment->second));
    }
    for (const absl::Status& status : co_await WhenAll(runtime, std::move(calls))) {
      if (&assignments == &plan.phases[kMatchingDisks] &&
          HasErrorCode(status, ErrorCode::kDiskFull)) {
        restore_epoch = 0;
        continue;
      }
      KL_CO_RETURN_IF_ERROR(status);
    }
  }
  co_return restore_epoch;
}

}  // namespace

Task<absl::StatusOr<v1::DiskState>> CallDisk(Runtime& runtime, v1::NodeDescription store,
                                             v1::StoreRequest request) {
  ReplicaChannel channel(runtime, GetEndpoint(store), store.store_group());
  Reply reply = co_await channel.Call(request);
  KL_CO_RETURN_IF_ERROR(AddContext(reply.status, store.name()));
  co_return std::move(*reply.response.mutable_disk());
}

Task<absl::StatusOr<ClusterDisks>> FetchDisks(Runtime& runtime,
                                              std::vector<v1::NodeDescription> stores) {
  v1::StoreRequest request;
  request.set_describe_disk(true);
  std::vector<Task<absl::StatusOr<v1::DiskState>>> calls;
  calls.reserve(stores.size());
  for (const v1::NodeDescription& store : stores)
    calls.push_back(CallDisk(runtime, store, request));
  auto states = co_await WhenAll(runtime, std::move(calls));
  ClusterDisks disks;
  for (size_t index = 0; index < stores.size(); ++index) {
    KL_CO_ASSIGN_OR_RETURN(disks[stores[index].store_group()][stores[index].name()],
                           std::move(states[index]));
  }
  co_return disks;
}

Task<absl::StatusOr<uint64_t>> AssignIdentities(Runtime& runtime, AssignmentOptions options) {
  for (const TimePoint deadline = runtime.GetTime() + options.timeout;;) {
    // A store that sets its data aside responds with UNAVAILABLE, and is then empty.
    absl::StatusOr<uint64_t> restore_epoch = co_await TryAssignIdentities(runtime, options);
    if (!IsRetryable(restore_epoch.status()) || runtime.GetTime() >= deadline) {
      co_return restore_epoch;
    }
    co_await runtime.Sleep(kRetryInterval);
  }
}

}  // namespace keylease::store
