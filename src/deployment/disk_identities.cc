#include "deployment/disk_identities.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "absl/strings/str_split.h"
#include "base/digest.h"
#include "base/history.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/backup/backup.h"
#include "deployment/store_connection.h"
#include "migration/restored_histories.h"
#include "runtime/blocking.h"
#include "store/client/identity_assignment.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{50};

// Runs the task that `make_task(runtime)` returns, as the operator, once `stores` respond. Repeats
// it while its error is retryable.
template <typename Value, typename MakeTask>
absl::StatusOr<Value> RunAsOperator(const ClusterClient& cluster,
                                    const std::vector<v1::NodeDescription>& stores,
                                    std::chrono::seconds timeout, MakeTask make_task) {
  KL_RETURN_IF_ERROR(cluster.WaitUntilResponding(stores, timeout));
  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(cluster.GetDirectory().GetOperatorTlsFiles(), {}));
  Runtime& runtime = connection->GetRuntime();
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
    absl::StatusOr<Value> value = RunOnLoop(runtime, make_task(runtime));
    if (!IsRetryable(value.status()) || std::chrono::steady_clock::now() >= deadline) return value;
    std::this_thread::sleep_for(kRetryInterval);
  }
}

absl::StatusOr<store::ClusterDisks> FetchAllDisks(const ClusterClient& cluster,
                                                  std::chrono::seconds timeout) {
  const std::vector<v1::NodeDescription> stores = cluster.GetDirectory().GetNodes(Role::kStore);
  return RunAsOperator<store::ClusterDisks>(cluster, stores, timeout, [&](Runtime& runtime) {
    return store::FetchDisks(runtime, stores);
  });
}

absl::StatusOr<v1::DiskState> CallDisk(const ClusterClient& cluster,
                                       const v1::NodeDescription& node,
                                       const v1::StoreRequest& request,
                                       std::chrono::seconds timeout) {
  return RunAsOperator<v1::DiskState>(cluster, {node}, timeout, [&](Runtime& runtime) {
    return store::CallDisk(runtime, node, request);
  });
}

absl::Status ClaimDirectory(const ClusterClient& cluster, const std::string& name,
                            std::chrono::seconds timeout) {
  const std::vector<std::string> parts = absl::StrSplit(name, '/', absl::SkipEmpty());
  const auto node = cluster.GetDirectory().FindNode(parts.empty() ? "" : parts.front());
  if (parts.size() != 3 || parts[1] != kSetAsideDirectory || !node.ok() ||
      node->role() != GetRoleName(Role::kStore)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} does not have the form STORE/{}/NNNNNN", QuoteText(name),
                                 kSetAsideDirectory));
  }
  v1::StoreRequest request;
  request.set_claim_directory(parts[2]);
  return CallDisk(cluster, *node, request, timeout).status();
}

bool HasStampedDisk(const store::DiskStates& states) {
  return std::ranges::any_of(
      states, [](const auto& entry) { return entry.second.identity().restore_epoch() != 0; });
}

// Returns the history with which the group serves before its stamp, if it has one.
std::optional<v1::History> FindLegacyHistory(const store::DiskStates& states) {
  if (HasStampedDisk(states)) return std::nullopt;
  std::map<std::string, v1::History> histories;
  for (const auto& [name, state] : states) {
    if (state.is_used() && store::HasSlot(name, state)) {
      histories[name] = store::ConvertToHistory(state.identity());
    }
  }
  return FindMajorityHistory(histories).value_or(std::nullopt);
}

absl::Status MakeUpgradeRefusal(std::string_view reason) {
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("the disks were not upgraded, because {}", reason));
}

// `histories` are those of the disks, by group. Group 0 has the records of its restores.
absl::Status CheckNoRestoreBetween(const std::map<uint32_t, v1::History>& histories,
                                   const StoreInventory& inventory) {
  std::map<uint32_t, v1::History> restored_histories;
  if (!inventory.restores.empty()) {
    restored_histories = migration::ReadRestoredHistories(inventory.restores.rbegin()->second);
  }
  for (const auto& [index, history] : histories) {
    const auto restored = restored_histories.find(index);
    const bool is_restored = restored != restored_histories.end();
    if (is_restored && IsSameHistory(history, restored->second)) continue;
    const bool precedes_restore =
        is_restored && history.creation_unix_ms() <= restored->second.creation_unix_ms();
    // Disks that were added, or that replaced lost ones, have no earlier tenant's creation.
    const auto first_tenant = inventory.first_tenant_unix_ms_by_group.find(index);
    const bool follows_other_restore =
        first_tenant != inventory.first_tenant_unix_ms_by_group.end() &&
        first_tenant->second < history.creation_unix_ms();
    if (!precedes_restore && !follows_other_restore) continue;
    return MakeUpgradeRefusal(fmt::format(
        "a restore lies between those of store groups 0 and {}; stop the cluster, and put back the "
        "data directories that belong together. To keep this combination, back it up and restore "
        "that backup",
        index));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<uint64_t> AssignDiskIdentities(const ClusterClient& cluster,
                                              const std::vector<v1::StoreGroup>& registered_groups,
                                              bool includes_new_groups,
                                              std::chrono::seconds timeout) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  store::AssignmentOptions options{.stores = directory.GetNodes(Role::kStore),
                                   .registered_groups = registered_groups,
                                   .configured_cluster_id = directory.GetClusterId(),
                                   .timeout = timeout};
  std::erase_if(options.registered_groups, std::mem_fn(&v1::StoreGroup::is_merged));
  std::erase_if(options.stores, [&](const v1::NodeDescription& node) {
    return !includes_new_groups && std::ranges::count(options.registered_groups, node.store_group(),
                                                      &v1::StoreGroup::index) == 0;
  });
  options.new_identity.set_cluster_id(directory.GetDiskClusterId());
  options.new_identity.set_restore_epoch(GenerateNonzeroNumber());
  options.new_identity.set_issue_unix_ms(GetUnixMilliseconds());
  return RunAsOperator<uint64_t>(cluster, options.stores, timeout, [&](Runtime& runtime) {
    return store::AssignIdentities(runtime, options);
  });
}

absl::StatusOr<bool> ServesFromLegacyDisks(const ClusterClient& cluster,
                                           std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(store::ClusterDisks disks, FetchAllDisks(cluster, timeout));
  const std::optional<v1::History> history = FindLegacyHistory(disks[0]);
  const std::string& cluster_id = cluster.GetDirectory().GetClusterId();
  return history && (cluster_id.empty() || history->cluster_id() == cluster_id) &&
         std::ranges::none_of(disks,
                              [](const auto& group) { return HasStampedDisk(group.second); });
}

absl::Status CheckLegacyDisksBelongTogether(const ClusterClient& cluster,
                                            const std::vector<v1::StoreGroup>& registered_groups,
                                            std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(store::ClusterDisks disks, FetchAllDisks(cluster, timeout));
  std::map<uint32_t, v1::History> histories;
  for (const v1::StoreGroup& group : registered_groups) {
    const std::optional<v1::History> history = FindLegacyHistory(disks[group.index()]);
    // Either an interrupted stamp has passed this check, or the group serves only after the stamp.
    if (!history) return absl::OkStatus();
    histories[group.index()] = *history;
  }
  KL_ASSIGN_OR_RETURN(const StoreInventory inventory, TakeStoreInventory(cluster));
  KL_RETURN_IF_ERROR(CheckNoRestoreBetween(histories, inventory));
  if (!inventory.missing_summary.empty()) {
    return MakeUpgradeRefusal(fmt::format(
        "the stores lack {}. If a restore lies between some of the stores' and metadata nodes' "
        "disks, stop the cluster, and put back the data directories that belong together. "
        "Otherwise restore a backup, or delete or replace what refers to those objects, and repeat "
        "this command",
        inventory.missing_summary));
  }
  if (inventory.inherited_job_summary.empty()) return absl::OkStatus();
  return MakeUpgradeRefusal(
      fmt::format("a store group has jobs from before their tenants were created again, as after "
                  "an undone restore: {}. Delete them, and repeat this command",
                  inventory.inherited_job_summary));
}

absl::Status CheckRestoreEpochRecorded(const v1::StoreGroup& group) {
  if (group.restore_epoch() != 0) return absl::OkStatus();
  return MakeError(ErrorCode::kDiskFull,
                   "a store's disk of an earlier release has no space for its identity; free some");
}

absl::Status CheckNoDiskIsRecorded(const ClusterClient& cluster) {
  v1::StoreRequest request;
  request.set_describe_disk(true);
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes(Role::kStore)) {
    const absl::StatusOr<v1::DiskState> disk = CallDisk(cluster, node, request, /*timeout=*/{});
    if (!disk.ok() || !disk->identity().is_recorded()) continue;
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("the metadata is from before an upgrade that the disk of {} has "
                                 "had; run `keylease cluster init`",
                                 node.name()));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> AssignRestoreIdentity(const ClusterClient& cluster,
                                               std::chrono::seconds timeout) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const store::ClusterDisks disks, FetchAllDisks(cluster, timeout));
  uint64_t restore_epoch = directory.ReadPendingRestoreEpoch();
  const auto has_epoch = [&](const auto& entry) {
    return !store::CollectIdentity(entry.second, restore_epoch).cluster_id().empty();
  };
  if (restore_epoch == 0 || std::ranges::none_of(disks, has_epoch)) {
    restore_epoch = GenerateNonzeroNumber();
  }
  std::vector<v1::StoreGroup> groups = cluster.GetConfiguredStoreGroups();
  for (v1::StoreGroup& group : groups) {
    group.set_restore_epoch(restore_epoch);
    const store::DiskStates& states = disks.at(group.index());
    const auto others =
        store::ListOtherHolders(states, store::CollectIdentity(states, restore_epoch), group);
    if (others.size() <= 1) continue;
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("store group {} is not empty ({}). Move the stores' data "
                                 "directories away first",
                                 group.index(), DescribeHistories(others)));
  }
  KL_RETURN_IF_ERROR(directory.WritePendingRestoreEpoch(restore_epoch));
  return AssignDiskIdentities(cluster, groups, /*includes_new_groups=*/false, timeout);
}

absl::StatusOr<bool> HasDiskIdentities(const ClusterClient& cluster, std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(const store::ClusterDisks disks, FetchAllDisks(cluster, timeout));
  return std::ranges::all_of(disks, [](const auto& group) {
    return std::ranges::any_of(group.second,
                               [](const auto& entry) { return entry.second.has_identity(); });
  });
}

absl::StatusOr<std::vector<std::string>> ClaimSetAsideDirectories(
    const ClusterClient& cluster, const std::vector<std::string>& claimed_names,
    std::chrono::seconds timeout) {
  for (const std::string& name : claimed_names) {
    KL_RETURN_IF_ERROR(ClaimDirectory(cluster, name, timeout));
  }
  v1::StoreRequest request;
  request.set_list_unidentified_directories(true);
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes(Role::kStore)) {
    KL_ASSIGN_OR_RETURN(const v1::DiskState disk, CallDisk(cluster, node, request, timeout));
    for (const std::string& name : disk.unidentified_directories()) {
      names.push_back(fmt::format("{}/{}/{}", node.name(), kSetAsideDirectory, name));
    }
  }
  return names;
}

}  // namespace keylease::deployment
