// Objects are created and deleted during a backup, so it copies each object before those that it
// refers to: job records before results, the tenants' records before manifests and circuits, and
// manifests and their entries before keys, and studies' messages before their payloads. The audit
// log comes last.
#include "deployment/backup/backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "absl/algorithm/container.h"
#include "absl/cleanup/cleanup.h"
#include "absl/time/clock.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/backup/backup_contents.h"
#include "deployment/backup/backup_lineage.h"
#include "deployment/backup/backup_writer.h"
#include "deployment/backup/file_verifier.h"
#include "deployment/backup/generation_evidence.h"
#include "deployment/backup/job_ranges.h"
#include "deployment/backup/page_repair.h"
#include "deployment/backup/snapshot_losses.h"
#include "deployment/backup/tenant_creations.h"
#include "deployment/disk_identities.h"
#include "deployment/store_connection.h"
#include "ledger/record_facts.h"
#include "runtime/blocking.h"
#include "store/client/object_kind.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

using store::ObjectKind;

// Exceeds every name, because names are UTF-8.
constexpr char kNameLimit[] = "\xff";
// Release 0.4.0 left an object here for each backup.
constexpr char kLegacyMarkerRoot[] = "~backups/";
// These three are in the cluster directory.
constexpr char kInheritedJobFile[] = "inherited-jobs.txt";
constexpr char kMissingObjectFile[] = "missing-objects.txt";
constexpr char kInventoryDirectory[] = "inventory";

NameRange GetPrefixRange(const std::string& prefix) { return {prefix, GetPrefixEnd(prefix)}; }

NameRanges GetComplement(NameRanges disjoint_ranges) {
  std::ranges::sort(disjoint_ranges);
  NameRanges complement;
  std::string begin;
  for (auto& [excluded_begin, excluded_end] : disjoint_ranges) {
    complement.emplace_back(std::exchange(begin, excluded_end), excluded_begin);
  }
  complement.emplace_back(begin, kNameLimit);
  return complement;
}

// BackupContents reads only objects of these kinds.
bool IsRecord(ObjectKind kind) {
  return IsJobRecord(kind) || kind == ObjectKind::kManifest || kind == ObjectKind::kOther;
}
bool IsAnything(ObjectKind /*kind*/) { return true; }

// Objects in a new group, and the records of a tenant that is between shards, may have been missed.
absl::Status CheckSameLocations(const v1::GetShardResponse& first,
                                const v1::GetShardResponse& last) {
  if (!std::ranges::equal(first.record().store_groups(), last.record().store_groups(), {},
                          &v1::StoreGroup::has_successor, &v1::StoreGroup::has_successor)) {
    return MakeError(ErrorCode::kUnavailable,
                     "a store group was added or decommissioned during the backup");
  }
  std::map<std::string, uint32_t> move_counts;
  for (const v1::TenantRecord& tenant : first.tenants()) {
    const bool is_owned = tenant.location().state() == v1::TenantLocation::OWNED;
    if (is_owned) move_counts[tenant.name()] = tenant.location().move_count();
  }
  for (const v1::TenantRecord& tenant : last.tenants()) {
    if (move_counts[tenant.name()] == tenant.location().move_count()) continue;
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("tenant {} moved between shards during the backup", tenant.name()));
  }
  return absl::OkStatus();
}

absl::Status CheckIsComplete(const BackupContents& backup, const ClusterDirectory& cluster) {
  KL_ASSIGN_OR_RETURN(std::vector<std::string> missing, backup.ListMissingObjects());
  absl::c_copy(backup.ListMissingPayloads(), std::back_inserter(missing));
  KL_ASSIGN_OR_RETURN(const std::string summary,
                      WriteReport(cluster.GetPath() / kMissingObjectFile, missing));
  if (summary.empty()) return absl::OkStatus();
  return MakeError(ErrorCode::kDataLoss,
                   fmt::format("no backup was saved, because the stores have lost {}. Restore an "
                               "earlier backup, or delete or replace what refers to them",
                               summary));
}

// Only the jobs of the reported tenants have been copied.
absl::Status CheckTenantsWereReported(const BackupContents& backup,
                                      const v1::GetShardResponse& last_shard) {
  for (const auto& [tenant_id, tenant] : backup.GetTenants()) {
    if (last_shard.tenant_shards().contains(tenant_id)) continue;
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("the stores have tenant {}, but no shard reports it; unless it is "
                                 "moving, restart all coordinators",
                                 tenant_id));
  }
  return absl::OkStatus();
}

// `first_shard` precedes the flush, so the backup has every job that its usage counts. A tenant
// that only `flushed_shard` has starts from zero.
void AddUsageSnapshots(const v1::GetShardResponse& first_shard,
                       const v1::GetShardResponse& flushed_shard, v1::BackupIndex& index) {
  std::map<std::string, v1::BackupIndex::UsageSnapshot> snapshots;
  for (const v1::TenantRecord& tenant : first_shard.tenants()) {
    snapshots[tenant.name()].set_revision(tenant.revision());
    snapshots[tenant.name()].set_archived_audit_sequence(tenant.archived_audit_sequence());
    *snapshots[tenant.name()].mutable_usage() = tenant.usage();
  }
  for (const v1::TenantRecord& tenant : flushed_shard.tenants()) {
    snapshots[tenant.name()].set_tenant_id(tenant.name());
    *index.add_usage_snapshots() = snapshots[tenant.name()];
  }
}

absl::Status CheckNoTenantIsRestoring(const v1::GetShardResponse& shard) {
  if (absl::c_none_of(shard.tenants(), std::mem_fn(&v1::TenantRecord::is_restoring))) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   "the cluster has an unfinished restore; repeat `keylease cluster restore`");
}

void AddTenantIds(const v1::GetShardResponse& shard, v1::BackupIndex& index) {
  for (const auto* tenants : {&shard.inactive_tenants(), &shard.tenants()}) {
    for (const v1::TenantRecord& tenant : *tenants) index.add_tenant_ids(tenant.name());
  }
}

// Of the newest snapshot.
struct ShareableRanges {
  JobRanges jobs;
  AuditRanges audit_log;
};

// `shard` is the response to a flush, and `ranges.jobs` are unchanged. Returns the state after the
// copy.
absl::StatusOr<v1::GetShardResponse> CopyStores(const ClusterClient& cluster,
                                                const v1::GetShardResponse& shard,
                                                const ShareableRanges& ranges, Runtime& runtime,
                                                BackupWriter& writer) {
  const NameRange records = GetPrefixRange(std::string(kRecordCopyRoot));
  const NameRange audit_log = GetPrefixRange(std::string(kAuditRoot));
  NameRanges others = {records, audit_log, GetPrefixRange(std::string(kInputRoot)),
                       GetPrefixRange(kLegacyMarkerRoot)};
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    others.push_back(GetPrefixRange(GetJobRecordPrefix(tenant.name())));
    others.push_back(GetPrefixRange(GetTenantResultPrefix(tenant.name())));
    // The shard builds it again after a restore.
    others.push_back(GetPrefixRange(GetStateIndexPrefix(tenant.name())));
  }

  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRefusedObjects(shard, IsJobRecord)));
  KL_RETURN_IF_ERROR(RunOnLoop(
      runtime, writer.AddJobs({shard.tenants().begin(), shard.tenants().end()}, ranges.jobs)));
  // A job whose result was deleted after its record had been copied must be restored as deleted.
  KL_RETURN_IF_ERROR(cluster.FlushToStores(/*returns_refused_objects=*/true).status());
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.FinishJobs(ranges.jobs)));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddDefinitions(records, GetComplement(others))));
  // A record reaches the stores before the audit event of its change. A restore also needs the
  // event of each job's tombstone, for the job's usage.
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse audit_shard,
                      cluster.FlushToStores(/*returns_refused_objects=*/true));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRefusedObjects(audit_shard, IsDefinition)));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddAuditLog(audit_log, ranges.audit_log)));
  return cluster.GetShard();
}

// Returns the intact ranges of the newest snapshot, unless something makes them worth copying
// again.
ShareableRanges ListShareableRanges(const BackupDirectory& directory,
                                    const v1::GetShardResponse& shard) {
  absl::StatusOr<v1::BackupIndex> newest = directory.ReadIndex();
  if (!newest.ok() || !RemoveAcceptedLosses(directory, *newest).ok() || !newest->losses().empty() ||
      !shard.refused_objects().empty()) {
    return {};
  }
  PageDigests page_digests;
  AddPageDigests(newest->job_ranges(), page_digests);
  AddPageDigests(newest->audit_ranges(), page_digests);
  FileVerifier verifier(directory, FileVerifier::Listings::kWrite);
  verifier.VerifyPages({page_digests.begin(), page_digests.end()}).IgnoreError();
  const auto has_pages = [&](const auto& range) {
    return verifier.ArePagesIntact(range.page_digests());
  };
  ShareableRanges ranges;
  for (const v1::JobRange& range : newest->job_ranges()) {
    if (std::ranges::count(shard.tenants(), range.tenant_id(), &v1::TenantRecord::name) > 0 &&
        has_pages(range)) {
      ranges.jobs.push_back(range);
    }
  }
  absl::c_copy_if(newest->audit_ranges(), std::back_inserter(ranges.audit_log), has_pages);
  return ranges;
}

// Whether `next` is complete and has lost nothing, as far as that is certain without
// `shared_pages`, which it omits. The jobs of `shared_ranges` refer only to their own results and
// to plans.
absl::StatusOr<bool> IsCompleteWithSharedRanges(const BackupDirectory& directory,
                                                const BackupContents& next,
                                                const JobRanges& shared_ranges,
                                                const PageDigests& shared_pages) {
  KL_ASSIGN_OR_RETURN(const v1::BackupIndex index, directory.ReadIndex());
  KL_ASSIGN_OR_RETURN(const auto previous,
                      BackupContents::Load(directory, OmitPages(index, shared_pages)));
  bool has_all_plans = true;
  KL_RETURN_IF_ERROR(previous.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    if (store::GetObjectKind(object.name()) == ObjectKind::kPlan &&
        !next.HasObject(object.name(), object.digest()) &&
        std::ranges::count(shared_ranges, GetTenantOfObject(object.name()),
                           &v1::JobRange::tenant_id) > 0) {
      has_all_plans = false;
    }
    return absl::OkStatus();
  }));
  KL_ASSIGN_OR_RETURN(const auto missing, next.ListMissingObjects());
  KL_ASSIGN_OR_RETURN(const auto losses, FindLosses(directory, next, shared_pages));
  return has_all_plans && missing.empty() && losses.empty();
}

// Returns nothing, only if `may_share_ranges`, where the outcome depends on the shared pages.
absl::StatusOr<std::optional<v1::BackupIndex>> TryBackUpCluster(
    const ClusterClient& cluster, const std::filesystem::path& output_directory,
    bool may_share_ranges) {
  KL_RETURN_IF_ERROR(cluster.GetDirectory().CheckNoUnfinishedRestore());
  v1::BackupIndex index;
  index.set_format_version(kBackupVersion);
  index.set_start_unix_ms(absl::ToUnixMillis(absl::Now()));
  index.set_cluster_id(cluster.GetDirectory().GetClusterId());
  KL_ASSIGN_OR_RETURN(*index.mutable_ledger(), FetchLatestLedger(cluster.GetDirectory()));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse first_shard, cluster.GetShard());
  // The restore of an earlier snapshot reads only the ledger of this one.
  for (const auto* tenants : {&first_shard.tenants(), &first_shard.inactive_tenants()}) {
    for (const v1::TenantRecord& tenant : *tenants) {
      ledger::AddRecordFacts(tenant, index.start_unix_ms(), *index.mutable_ledger());
    }
  }
  // Without the identifiers, a restore makes every tenant replace its keys.
  if (const auto log_ids = ListGenerationLogIds(cluster.GetDirectory()); log_ids.ok()) {
    index.mutable_generation_log_ids()->Add(log_ids->begin(), log_ids->end());
  }
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard,
                      cluster.FlushToStores(/*returns_refused_objects=*/true));
  KL_RETURN_IF_ERROR(CheckNoTenantIsRestoring(shard));
  AddUsageSnapshots(first_shard, shard, index);
  *index.mutable_groups() = shard.record().store_groups();
  index.mutable_position()->set_restore_epoch(index.groups(0).restore_epoch());
  if (index.position().restore_epoch() == 0) KL_RETURN_IF_ERROR(CheckNoDiskIsRecorded(cluster));
  index.mutable_position()->set_term_epoch(shard.epoch());
  index.mutable_position()->set_shard_time_ms(shard.record().shard_time_ms());
  AddTenantIds(shard, index);

  KL_ASSIGN_OR_RETURN(const auto directory, BackupDirectory::OpenForWriting(output_directory));
  KL_RETURN_IF_ERROR(
      AddContext(CheckDescendsFromSnapshots(cluster, directory, index),
                 "cannot add a snapshot to " + QuoteText(output_directory.string())));
  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(cluster.GetDirectory().GetOperatorTlsFiles(),
                                            {index.groups().begin(), index.groups().end()}));
  Runtime& runtime = connection->GetRuntime();
  BackupWriter writer(*connection, directory, IsAnything);
  ShareableRanges ranges;
  if (may_share_ranges) ranges = ListShareableRanges(directory, shard);
  KL_ASSIGN_OR_RETURN(
      ranges.jobs, RunOnLoop(runtime, SelectUnchangedRanges(connection->GetStores(), ranges.jobs)));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse last_shard,
                      CopyStores(cluster, shard, ranges, runtime, writer));
  KL_RETURN_IF_ERROR(CheckSameLocations(first_shard, last_shard));

  index.MergeFrom(writer.GetIndex());
  // The stores' hellos have told it.
  CallOnLoop(runtime, [&] { index.set_cluster_version(runtime.GetClusterVersion()); });
  if (directory.IsMarkedDamaged()) KL_RETURN_IF_ERROR(RepairPages(directory, index));
  const PageDigests& shared_pages = writer.GetSharedPages();
  KL_ASSIGN_OR_RETURN(const auto backup,
                      BackupContents::Load(directory, OmitPages(index, shared_pages)));
  if (!shared_pages.empty() &&
      !IsCompleteWithSharedRanges(directory, backup, ranges.jobs, shared_pages).value_or(false)) {
    writer.RemoveNewContent();
    return std::nullopt;
  }
  absl::Status status = CheckTenantsWereReported(backup, last_shard);
  if (status.ok()) status = CheckIsComplete(backup, cluster.GetDirectory());
  if (!status.ok()) {
    writer.RemoveNewContent();
    return status;
  }
  if (shared_pages.empty()) {
    KL_ASSIGN_OR_RETURN(const auto losses, FindLosses(directory, backup));
    index.mutable_losses()->Add(losses.begin(), losses.end());
  }
  KL_ASSIGN_OR_RETURN(*index.mutable_snapshot_id(), directory.AddSnapshot(index));
  directory.RemoveDamageMark();
  // The stores cache these digests, so the next backup's cost depends only on its own changes.
  JobRanges copied_ranges;
  absl::c_copy_if(
      index.job_ranges(), std::back_inserter(copied_ranges),
      [&](const v1::JobRange& range) { return !shared_pages.contains(range.page_digests(0)); });
  RunOnLoop(runtime, SelectUnchangedRanges(connection->GetStores(), std::move(copied_ranges)))
      .IgnoreError();
  return index;
}

}  // namespace

absl::Status CheckSameStores(const ClusterDirectory& directory, const v1::BackupIndex& index) {
  const std::vector<v1::NodeDescription> stores = directory.GetNodes(Role::kStore);
  for (const v1::StoreGroup& group : index.groups()) {
    if (group.has_successor() ||
        directory.GetTopology().store_group_successors().contains(group.index())) {
      continue;
    }
    for (const std::string& address : group.addresses()) {
      if (absl::c_none_of(stores, [&](const v1::NodeDescription& store) {
            return store.address() == address && store.store_group() == group.index();
          })) {
        return MakeError(
            ErrorCode::kFailedPrecondition,
            fmt::format(
                "the backup is of a cluster with a store of group {} at {}, which {} does not have",
                group.index(), address, QuoteText(directory.GetPath().string())));
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::BackupIndex> BackUpCluster(const ClusterClient& cluster,
                                              const std::filesystem::path& output_directory) {
  for (bool may_share_ranges = true;; may_share_ranges = false) {
    KL_ASSIGN_OR_RETURN(auto index, TryBackUpCluster(cluster, output_directory, may_share_ranges));
    if (index) return *std::move(index);
  }
}

absl::StatusOr<StoreInventory> TakeStoreInventory(const ClusterClient& cluster) {
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard,
                      cluster.FlushToStores(/*returns_refused_objects=*/true));
  v1::BackupIndex index;
  *index.mutable_groups() = shard.record().store_groups();
  AddTenantIds(shard, index);
  const std::filesystem::path path = cluster.GetDirectory().GetPath() / kInventoryDirectory;
  KL_ASSIGN_OR_RETURN(const auto directory, BackupDirectory::OpenForWriting(path));
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  };
  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(cluster.GetDirectory().GetOperatorTlsFiles(),
                                            {index.groups().begin(), index.groups().end()}));
  BackupWriter writer(*connection, directory, IsRecord);
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse last_shard,
                      CopyStores(cluster, shard, {}, connection->GetRuntime(), writer));
  index.MergeFrom(writer.GetIndex());
  KL_RETURN_IF_ERROR(CheckSameLocations(shard, last_shard));
  KL_ASSIGN_OR_RETURN(const auto contents, BackupContents::Load(directory, std::move(index)));
  StoreInventory inventory{.restores = contents.GetRestores()};
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> missing, contents.ListMissingObjects());
  KL_ASSIGN_OR_RETURN(inventory.missing_summary,
                      WriteReport(cluster.GetDirectory().GetPath() / kMissingObjectFile, missing));
  KL_ASSIGN_OR_RETURN(TenantCreations creations, ReadTenantCreations(contents));
  inventory.first_tenant_unix_ms_by_group = std::move(creations.first_unix_ms_by_group);
  KL_ASSIGN_OR_RETURN(
      inventory.inherited_job_summary,
      WriteReport(cluster.GetDirectory().GetPath() / kInheritedJobFile, creations.inherited_jobs));
  return inventory;
}

}  // namespace keylease::deployment
