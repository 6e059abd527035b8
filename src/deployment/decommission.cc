#include "deployment/decommission.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/byte_size.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/backup/generation_evidence.h"
#include "deployment/cluster_client.h"
#include "deployment/directory_lock.h"
#include "deployment/removed_disks.h"
#include "deployment/store_connection.h"
#include "deployment/topology/local_cluster.h"
#include "net/node.h"
#include "runtime/blocking.h"
#include "store/client/group_merge.h"
#include "store/client/succession.h"

namespace keylease::deployment {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRetryInterval{200};
// Covers the copy of a large group over a slow link.
constexpr std::chrono::days kCertificateValidity{7};
// In this time, the other nodes learn that a group is merged, and finish their reads of it.
constexpr std::chrono::seconds kPublicationDelay{1};
// In the cluster directory. It has an empty file for each shard whose decommissioning has begun
// with this copy of the directory, until the shard's coordinators have handed over their disks.
constexpr char kDrainingShardDirectory[] = "draining-shards";

// Repeats `step`, a function of group_merge.h, while it makes progress.
absl::StatusOr<store::MergeProgress> RunMergeStep(decltype(&store::MergeStoreGroup) step,
                                                  const StoreConnection& connection,
                                                  const v1::StoreGroup& group,
                                                  std::chrono::seconds timeout) {
  store::MergeProgress progress;
  for (Clock::time_point deadline = Clock::now() + timeout;;) {
    const std::string previous_name = progress.next_name;
    absl::Status status =
        RunOnLoop(connection.GetRuntime(),
                  step(connection.GetStores(), group.index(), group.successor(), progress));
    if (status.ok()) return progress;
    if (progress.next_name != previous_name) deadline = Clock::now() + timeout;
    if (!IsRetryable(status) || Clock::now() >= deadline) return status;
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// Zero for a group without a quorum.
Task<uint64_t> ReadWritableBytes(store::ObjectStore& stores, uint32_t group) {
  if (!(co_await stores.List(group, {.limit = 1})).ok()) co_return 0;
  co_return stores.GetGroupHealth(group).writable_bytes.value_or(0);
}

// Sets the successor of `change` unless it has one, and checks all that could stop the merge.
absl::Status PlanMerge(const StoreConnection& connection, const std::vector<v1::StoreGroup>& groups,
                       std::chrono::seconds timeout, v1::StoreGroup& change) {
  const auto read_writable_bytes = [&](uint32_t group) {
    return RunOnLoop(connection.GetRuntime(), ReadWritableBytes(connection.GetStores(), group));
  };
  if (!change.has_successor()) {
    std::pair<uint64_t, uint32_t> best = {0, 0};
    for (const v1::StoreGroup& group : groups) {
      if (group.index() == change.index() || group.has_successor()) continue;
      const uint64_t byte_count = read_writable_bytes(group.index());
      if (byte_count > best.first) best = {byte_count, group.index()};
    }
    change.set_successor(best.second);
  }
  KL_RETURN_IF_ERROR(store::CheckSuccession(groups, change));
  KL_ASSIGN_OR_RETURN(const store::MergeProgress size,
                      RunMergeStep(store::MeasureMerge, connection, change, timeout));
  const uint64_t writable_bytes = read_writable_bytes(change.successor());
  if (size.byte_count < writable_bytes) return absl::OkStatus();
  return MakeError(
      ErrorCode::kDiskFull,
      fmt::format("store group {} has {} to copy, but group {} can take only {}; add a "
                  "larger group, or delete results",
                  change.index(), FormatByteSize(size.byte_count), change.successor(),
                  FormatByteSize(writable_bytes)));
}

// An operator's certificate cannot write objects.
absl::StatusOr<std::unique_ptr<StoreConnection>> ConnectForMerge(
    const ClusterDirectory& directory, const std::vector<v1::StoreGroup>& groups,
    std::chrono::seconds timeout, FileDescriptor& identity) {
  KL_ASSIGN_OR_RETURN(const auto lock,
                      LockClusterDirectory(directory.GetPath(), LockMode::kShared, timeout));
  KL_ASSIGN_OR_RETURN(identity, directory.GetAuthority().IssueTransientIdentity(
                                    {Role::kRestore, "restore", {}, kCertificateValidity}));
  v1::TlsFiles tls = directory.GetOperatorTlsFiles();
  tls.set_identity(fmt::format("/proc/self/fd/{}", identity.Get()));
  return StoreConnection::Open(tls, groups, {.ignores_successors = true});
}

// The coordinators in `names` may have the only copy of a ledger entry, of a generation log entry
// or of a SEAL fingerprint.
absl::Status HandOverCoordinatorDisks(const ClusterDirectory& directory,
                                      const std::vector<std::string>& names,
                                      std::chrono::seconds timeout) {
  if (directory.IsLocal()) {
    KL_ASSIGN_OR_RETURN(const auto cluster,
                        LocalCluster::Open(directory.GetPath(), {.timeout = timeout}));
    KL_RETURN_IF_ERROR(cluster->StartNodes(names));
  }
  KL_RETURN_IF_ERROR(SynchronizeLedger(directory, {.read_names = names}).status());
  // This exchange gives the others what the first has found.
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, SynchronizeLedger(directory));
  std::vector<std::string> tenant_ids;
  for (const auto& [tenant_id, facts] : ledger.tenants()) {
    if (!facts.is_deleted()) tenant_ids.push_back(tenant_id);
  }
  KL_RETURN_IF_ERROR(SaveRemovedGenerationLogs(directory, names));
  return HandOverFingerprints(directory, names, tenant_ids);
}

std::filesystem::path GetDrainingMarkPath(const ClusterDirectory& directory, uint32_t shard_index) {
  return directory.GetPath() / kDrainingShardDirectory / GetShardName(shard_index);
}

// Marks a shard that the metadata still has.
absl::Status MarkShardDraining(const ClusterClient& cluster, uint32_t index) {
  const std::filesystem::path path = GetDrainingMarkPath(cluster.GetDirectory(), index);
  std::error_code ignored;
  if (exists(path, ignored)) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  if (std::ranges::count(shard.record().directory().removed_shards(), GetShardName(index)) > 0) {
    return absl::OkStatus();
  }
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  return WriteFileAtomically(path, "");
}

// Returns the names of the removed nodes, which are the store group's or the shard's. The caller
// has the directory's exclusive lock.
absl::StatusOr<std::vector<std::string>> RemoveNodes(const std::filesystem::path& path,
                                                     const ClusterDirectory::Removal& removal,
                                                     std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory, ClusterDirectory::Open(path));
  std::vector<std::string> names;
  for (const v1::TopologyNode& node : directory.GetTopology().nodes()) {
    if (removal.Includes(node)) names.push_back(node.name());
  }
  if (removal.role == Role::kCoordinator) {
    const std::filesystem::path mark_path = GetDrainingMarkPath(directory, removal.index);
    const absl::Status status = HandOverCoordinatorDisks(directory, names, timeout);
    // Without the mark, a later copy of the directory has removed the shard, whose hosts may be
    // gone. A restore notices that it lacks their logs.
    std::error_code error;
    if (!IsRetryable(status)) KL_RETURN_IF_ERROR(status);
    if (exists(mark_path, error) || error) {
      KL_RETURN_IF_ERROR(AddContext(
          status, fmt::format("cannot read the shard's coordinators (remove {} only if another "
                              "copy of the cluster directory has finished this decommissioning)",
                              QuoteText(mark_path.string()))));
    }
    std::filesystem::remove(mark_path, error);
  }
  if (directory.IsLocal()) {
    KL_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(path, {.timeout = timeout}));
    KL_RETURN_IF_ERROR(cluster->StopNodes(names));
  }
  KL_RETURN_IF_ERROR(directory.RemoveNodes(removal));
  if (directory.IsLocal() && removal.role == Role::kStore) {
    KL_RETURN_IF_ERROR(EraseRemovedDisks(directory, removal.index, names));
  }
  return names;
}

}  // namespace

absl::StatusOr<DecommissionReport> DecommissionStoreGroup(const std::filesystem::path& path,
                                                          uint32_t index,
                                                          std::optional<uint32_t> successor,
                                                          std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(path));
  KL_RETURN_IF_ERROR(cluster->GetDirectory().CheckNoUnfinishedRestore());
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster->GetShard());
  const std::vector<v1::StoreGroup> groups(shard.record().store_groups().begin(),
                                           shard.record().store_groups().end());
  const auto known = std::ranges::find(groups, index, &v1::StoreGroup::index);
  v1::StoreGroup change = known != groups.end() ? *known : v1::StoreGroup();
  change.set_index(index);
  const bool has_started = change.has_successor();
  if (successor) change.set_successor(*successor);

  DecommissionReport report;
  if (!change.is_merged()) {
    FileDescriptor identity;
    KL_ASSIGN_OR_RETURN(const auto connection,
                        ConnectForMerge(cluster->GetDirectory(), groups, timeout, identity));
    if (!has_started) KL_RETURN_IF_ERROR(PlanMerge(*connection, groups, timeout, change));
    KL_RETURN_IF_ERROR(cluster->DecommissionStoreGroup(change));
    const auto merge = [&] {
      return RunMergeStep(store::MergeStoreGroup, *connection, change, timeout);
    };
    const absl::StatusOr<store::MergeProgress> progress = merge();
    KL_RETURN_IF_ERROR(AddContext(progress.status(),
                                  fmt::format("store group {} is partly copied, and still needed; "
                                              "repeat this command once this is resolved",
                                              index)));
    report.object_count = progress->object_count;
    report.byte_count = progress->byte_count;
    // The first pass may miss a write that only one store took before the seal. The second has it
    // if a reader has seen it since, or the stores have exchanged it.
    std::this_thread::sleep_for(kPublicationDelay);
    KL_RETURN_IF_ERROR(RunMergeStep(store::MarkFinalPass, *connection, change, timeout).status());
    KL_ASSIGN_OR_RETURN(const store::MergeProgress listing,
                        RunMergeStep(store::HashSourceNames, *connection, change, timeout));
    if (listing.name_hash != progress->name_hash) KL_RETURN_IF_ERROR(merge().status());
    change.set_is_merged(true);
  }
  KL_RETURN_IF_ERROR(cluster->DecommissionStoreGroup(change));
  std::this_thread::sleep_for(kPublicationDelay);
  report.successor = change.successor();
  KL_ASSIGN_OR_RETURN(const auto lock, LockClusterDirectory(path, LockMode::kExclusive, timeout));
  KL_ASSIGN_OR_RETURN(report.removed_names,
                      RemoveNodes(path, {Role::kStore, index, change.successor()}, timeout));
  return report;
}

absl::StatusOr<DecommissionReport> DecommissionShard(const std::filesystem::path& path,
                                                     uint32_t index, std::chrono::seconds timeout) {
  if (index == 0) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "cannot decommission shard 0: it runs the scheduler");
  }
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(path));
  KL_RETURN_IF_ERROR(cluster->GetDirectory().CheckNoUnfinishedRestore());
  DecommissionReport report;
  FileDescriptor lock;
  for (Clock::time_point deadline = Clock::now() + timeout;;) {
    // The call that returns no tenant commits the removal. A command that read the topology between
    // that call and RemoveNodes would publish the shard again.
    KL_ASSIGN_OR_RETURN(lock, LockClusterDirectory(path, LockMode::kExclusive, timeout));
    const absl::Status marking = MarkShardDraining(*cluster, index);
    const auto response = marking.ok() ? cluster->DecommissionShard(GetShardName(index)) : marking;
    if (response.ok() && response->tenants().empty()) break;
    lock = FileDescriptor();
    absl::Status status = response.status();
    for (int position = 0; status.ok() && position < response->tenants_size(); ++position) {
      const auto& tenant = response->tenants(position);
      status = cluster->MoveTenant(tenant.name(), kMainShard);
      if (status.ok() && tenant.next_shard() != kMainShard) {
        status = cluster->MoveTenant(tenant.name(), tenant.next_shard());
      }
      if (!status.ok()) break;
      ++report.moved_tenant_count;
      deadline = Clock::now() + timeout;
    }
    if (!status.ok() && (!IsRetryable(status) || Clock::now() >= deadline)) return status;
  }
  KL_ASSIGN_OR_RETURN(report.removed_names,
                      RemoveNodes(path, {Role::kCoordinator, index}, timeout));
  return report;
}

}  // namespace keylease::deployment
