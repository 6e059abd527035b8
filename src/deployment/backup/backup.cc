// Objects are created and deleted during a backup, so it copies each object before those that it
// refers to: job records before results, the tenants' records before manifests and circuits, and
// manifests and their entries before keys. The audit log comes last.
#include "deployment/backup/backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "absl/algorithm/container.h"
#include "absl/cleanup/cleanup.h"
#include "absl/hash/hash.h"
#include "absl/time/clock.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/backup/backup_contents.h"
#include "deployment/backup/backup_lineage.h"
#include "deployment/backup/generation_evidence.h"
#include "deployment/backup/snapshot_losses.h"
#include "deployment/disk_identities.h"
#include "deployment/store_connection.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"
#include "store/client/object_kind.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

using store::ObjectKind;

constexpr int kMaxAttemptCount = 20;
// Exceeds every name, because names are UTF-8.
constexpr char kNameLimit[] = "\xff";
// Release 0.4.0 left an object here for each backup.
constexpr char kLegacyMarkerRoot[] = "~backups/";
// These two are in the cluster directory.
constexpr char kMissingObjectFile[] = "missing-objects.txt";
constexpr char kInventoryDirectory[] = "inventory";

// The names in [first, second).
using NameRange = std::pair<std::string, std::string>;
using NameRanges = std::vector<NameRange>;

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

bool IsJobRecord(ObjectKind kind) { return kind == ObjectKind::kJobRecord; }
bool IsResult(ObjectKind kind) { return kind == ObjectKind::kResult; }
bool IsKey(ObjectKind kind) { return kind == ObjectKind::kKey; }
bool IsDefinition(ObjectKind kind) { return !IsJobRecord(kind) && !store::IsPayload(kind); }
bool IsDefinitionExceptKey(ObjectKind kind) { return IsDefinition(kind) && !IsKey(kind); }
bool IsNothing(ObjectKind /*kind*/) { return false; }

// One scan of some ranges in every group.
struct Pass {
  // Selects the objects to copy. All tombstones are copied.
  bool (*is_selected)(ObjectKind kind);
  // Has the page digests and the counts.
  v1::BackupIndex index;
  // The sum of the tombstones' hashes, which changes with the deletion of any definition.
  size_t tombstone_hash = 0;
};

// BackupContents reads only objects of these kinds.
bool IsRecord(ObjectKind kind) {
  return IsJobRecord(kind) || kind == ObjectKind::kManifest || kind == ObjectKind::kOther;
}
bool IsAnything(ObjectKind /*kind*/) { return true; }

class BackupWriter {
 public:
  // An object for which `needs_content` is false is only listed.
  BackupWriter(const StoreConnection& connection, const BackupDirectory& directory,
               bool (*needs_content)(ObjectKind))
      : runtime_(connection.GetRuntime()),
        stores_(connection.GetStores()),
        directory_(directory),
        needs_content_(needs_content) {}

  Task<absl::Status> AddRanges(NameRanges ranges, bool (*is_selected)(ObjectKind)) {
    KL_CO_ASSIGN_OR_RETURN(Pass pass, co_await RunPass(std::move(ranges), is_selected));
    AddPass(pass);
    co_return absl::OkStatus();
  }

  // Repeats the copy until no definition is deleted during it. It then has every object that its
  // records refer to.
  Task<absl::Status> AddDefinitions(NameRange records, NameRanges definitions) {
    const NameRanges record_ranges = {records};
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      KL_CO_ASSIGN_OR_RETURN(const Pass before, co_await RunPass(definitions, IsNothing));
      KL_CO_ASSIGN_OR_RETURN(const Pass first, co_await RunPass(record_ranges, IsDefinition));
      KL_CO_ASSIGN_OR_RETURN(const Pass second,
                             co_await RunPass(definitions, IsDefinitionExceptKey));
      KL_CO_ASSIGN_OR_RETURN(const Pass third, co_await RunPass(definitions, IsKey));
      // A key can be deleted between the scan of `third` and its copy.
      KL_CO_ASSIGN_OR_RETURN(const Pass after, co_await RunPass(definitions, IsNothing));
      if (before.tombstone_hash != after.tombstone_hash) continue;
      AddPass(first);
      AddPass(second);
      AddPass(third);
      co_return absl::OkStatus();
    }
    co_return MakeError(ErrorCode::kUnavailable,
                        fmt::format("keys or circuits were deleted during each of {} attempts to "
                                    "copy them",
                                    kMaxAttemptCount));
  }

  // Adds the selected `refused_objects` of `shard`. Later scans omit the stores' copies of them.
  Task<absl::Status> AddRefusedObjects(const v1::GetShardResponse& shard,
                                       bool (*is_selected)(ObjectKind)) {
    Pass pass{is_selected};
    std::map<uint32_t, v1::BackupPage> pages_by_group;
    for (const v1::RefusedObject& refused : shard.refused_objects()) {
      if (!is_selected(store::GetObjectKind(refused.name()))) continue;
      refused_names_.insert(refused.name());
      v1::BackupPage& page = pages_by_group[refused.group()];
      page.set_group(refused.group());
      page.set_is_from_coordinators(true);
      store::Object object;
      object.reference.set_name(refused.name());
      object.reference.set_size(refused.content().size());
      object.reference.set_digest(ComputeDigest(refused.content()));
      if (refused.content().size() > store::kMaxListedContentSize) {
        KL_CO_RETURN_IF_ERROR(co_await WriteContent(object.reference.digest(),
                                                    Buffer(std::string(refused.content()))));
      } else {
        object.content = refused.content();
      }
      AddObject(std::move(object), page, pass);
      if (std::cmp_less(page.objects_size(), store::kMaxListLimit)) continue;
      KL_CO_RETURN_IF_ERROR(co_await WritePage(page, pass));
      pages_by_group.erase(refused.group());
    }
    for (const auto& [group, page] : pages_by_group) {
      KL_CO_RETURN_IF_ERROR(co_await WritePage(page, pass));
    }
    AddPass(pass);
    co_return absl::OkStatus();
  }

  // Has the fields of the index that depend on the objects.
  const v1::BackupIndex& GetIndex() const { return total_.index; }

 private:
  void AddPass(const Pass& pass) {
    v1::BackupIndex& index = total_.index;
    index.mutable_page_digests()->MergeFrom(pass.index.page_digests());
    index.set_object_count(index.object_count() + pass.index.object_count());
    index.set_byte_count(index.byte_count() + pass.index.byte_count());
  }

  Task<absl::StatusOr<Pass>> RunPass(NameRanges ranges, bool (*is_selected)(ObjectKind)) {
    Pass pass{is_selected};
    std::vector<Task<absl::Status>> groups;
    for (const uint32_t group : stores_.GetGroupIndexes()) {
      groups.push_back(CopyGroup(group, ranges, pass));
    }
    KL_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(runtime_, std::move(groups)));
    co_return pass;
  }

  Task<absl::Status> CopyGroup(uint32_t group, NameRanges ranges, Pass& pass) {
    for (auto& [begin, end] : ranges) {
      while (begin < end) {
        KL_CO_ASSIGN_OR_RETURN(store::ScanResult scan,
                               co_await stores_.Scan(group, begin, end, store::kMaxListLimit,
                                                     pass.is_selected != IsNothing));
        KL_CO_ASSIGN_OR_RETURN(begin, co_await CopyPage(group, std::move(scan), pass));
      }
    }
    co_return absl::OkStatus();
  }

  // Returns the name at which to continue.
  Task<absl::StatusOr<std::string>> CopyPage(uint32_t group, store::ScanResult scan, Pass& pass) {
    v1::BackupPage page;
    page.set_group(group);
    if (pass.is_selected == IsDefinition) scan.end = FindMissedSuccessor(scan);
    for (const auto& [begin, end] : scan.tombstones) {
      // The definitions' ranges include the jobs of a tenant that is newer than the backup.
      if (IsDefinition(store::GetObjectKind(begin))) {
        pass.tombstone_hash += absl::Hash<NameRange>()({begin, end});
      }
      v1::NameRange& tombstone = *page.add_tombstones();
      tombstone.set_begin(begin);
      tombstone.set_end(end);
    }
    std::vector<Task<absl::Status>> copies;
    uint64_t max_size = 0;
    for (store::Object& object : scan.objects) {
      const std::string& name = object.reference.name();
      if (name >= scan.end || !pass.is_selected(store::GetObjectKind(name))) continue;
      if (refused_names_.contains(name)) continue;
      max_size = std::max(max_size, object.reference.size());
      copies.push_back(CopyObject(std::move(object), page, pass, scan.end));
    }
    KL_CO_RETURN_IF_ERROR(
        co_await WhenAllSucceed(runtime_, std::move(copies), GetTransferConcurrency(max_size)));
    if (page.objects().empty() && page.tombstones().empty()) co_return scan.end;
    KL_CO_RETURN_IF_ERROR(co_await WritePage(page, pass));
    co_return scan.end;
  }

  Task<absl::Status> WritePage(const v1::BackupPage& page, Pass& pass) {
    Buffer bytes(page.SerializeAsString());
    std::string digest = ComputeDigest(bytes.GetView());
    pass.index.add_page_digests(digest);
    return WriteContent(std::move(digest), std::move(bytes));
  }

  Task<absl::Status> CopyObject(store::Object object, v1::BackupPage& page, Pass& pass,
                                std::string& next_name) {
    const v1::ObjectReference& reference = object.reference;
    if (reference.size() > store::kMaxListedContentSize &&
        needs_content_(store::GetObjectKind(reference.name()))) {
      const absl::StatusOr<bool> is_copied = co_await CopyContent(reference);
      // ListMissingObjects reports it if a record refers to it.
      if (is_copied.ok() && !*is_copied) co_return absl::OkStatus();
      const absl::Status& status = is_copied.status();
      const bool is_deleted = HasErrorCode(status, ErrorCode::kDeleted);
      // A record or an audit block is replaced by a greater name, which the page may lack.
      if (is_deleted && pass.is_selected == IsDefinition)
        next_name = std::min(next_name, reference.name());
      // A restore must know that the object was deleted.
      if (is_deleted && pass.is_selected != IsDefinition) {
        v1::NameRange& tombstone = *page.add_tombstones();
        tombstone.set_begin(reference.name());
        tombstone.set_end(store::GetNameSuccessor(reference.name()));
      }
      if (!status.ok()) co_return is_deleted ? absl::OkStatus() : status;
    }
    AddObject(std::move(object), page, pass);
    co_return absl::OkStatus();
  }

  static void AddObject(store::Object object, v1::BackupPage& page, Pass& pass) {
    const v1::ObjectReference& reference = object.reference;
    v1::StoredObject& stored = *page.add_objects();
    stored.set_name(reference.name());
    stored.set_size(reference.size());
    stored.set_digest(reference.digest());
    stored.set_content(std::move(object.content));
    pass.index.set_object_count(pass.index.object_count() + 1);
    pass.index.set_byte_count(pass.index.byte_count() + reference.size());
  }

  // Returns false if two replicas lack the object. A scan also lists what only one has kept of a
  // refused or unfinished write.
  Task<absl::StatusOr<bool>> CopyContent(v1::ObjectReference reference) {
    const std::string& digest = reference.digest();
    if (verified_digests_.contains(digest)) co_return true;
    const bool is_intact = co_await RunOnPool(
        runtime_, Pool::kDisk,
        [&directory = directory_, digest] { return directory.ReadContent(digest).ok(); });
    if (!is_intact) {
      absl::StatusOr<Buffer> content = co_await stores_.Get(reference);
      if (HasErrorCode(content.status(), ErrorCode::kNotFound)) co_return false;
      KL_CO_RETURN_IF_ERROR(content.status());
      KL_CO_RETURN_IF_ERROR(co_await WriteContent(digest, *std::move(content)));
    }
    verified_digests_.insert(digest);
    co_return true;
  }

  Task<absl::Status> WriteContent(std::string digest, Buffer content) {
    return RunOnPool(
        runtime_, Pool::kDisk,
        [&directory = directory_, digest = std::move(digest), content = std::move(content)] {
          return directory.WriteContent(digest, content.GetView());
        });
  }

  Runtime& runtime_;
  store::ObjectStore& stores_;
  const BackupDirectory& directory_;
  bool (*const needs_content_)(ObjectKind);
  absl::flat_hash_set<std::string> verified_digests_;
  absl::flat_hash_set<std::string> refused_names_;
  Pass total_{};
};

// Objects in a new group, and the records of a tenant that is between shards, may have been missed.
absl::Status CheckSameLocations(const v1::GetShardResponse& first,
                                const v1::GetShardResponse& last) {
  if (first.record().store_groups_size() != last.record().store_groups_size()) {
    return MakeError(ErrorCode::kUnavailable, "a store group was added during the backup");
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

// Returns a summary of the objects that `backup` lacks, or the empty string, and writes the list.
absl::StatusOr<std::string> ReportMissingObjects(const BackupContents& backup,
                                                 const ClusterDirectory& cluster) {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> missing, backup.ListMissingObjects());
  const std::filesystem::path path = cluster.GetPath() / kMissingObjectFile;
  if (missing.empty()) {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
    return "";
  }
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, fmt::format("{}\n", fmt::join(missing, "\n"))));
  return fmt::format("{}; {} lists all", SummarizeDescriptions(missing), QuoteText(path.string()));
}

absl::Status CheckIsComplete(const BackupContents& backup, const ClusterDirectory& cluster) {
  KL_ASSIGN_OR_RETURN(const std::string summary, ReportMissingObjects(backup, cluster));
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

// Copies the groups of `index`, to which it adds the pages. `shard` is the response to a flush.
// Returns the state after the copy.
absl::StatusOr<v1::GetShardResponse> CopyStores(const ClusterClient& cluster,
                                                const v1::GetShardResponse& shard,
                                                bool (*needs_content)(ObjectKind),
                                                const BackupDirectory& directory,
                                                v1::BackupIndex& index) {
  NameRanges jobs;
  NameRanges results;
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    jobs.push_back(GetPrefixRange(GetJobRecordPrefix(tenant.name())));
    results.push_back(GetPrefixRange(GetTenantResultPrefix(tenant.name())));
  }
  const NameRange records = GetPrefixRange(std::string(kRecordCopyRoot));
  const NameRange audit_log = GetPrefixRange(std::string(kAuditRoot));
  NameRanges others = {records, audit_log, GetPrefixRange(std::string(kInputRoot)),
                       GetPrefixRange(kLegacyMarkerRoot)};
  others.insert(others.end(), jobs.begin(), jobs.end());
  others.insert(others.end(), results.begin(), results.end());

  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(cluster.GetDirectory().GetOperatorTlsFiles(),
                                            {index.groups().begin(), index.groups().end()}));
  Runtime& runtime = connection->GetRuntime();
  BackupWriter writer(*connection, directory, needs_content);
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRefusedObjects(shard, IsJobRecord)));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRanges(jobs, IsJobRecord)));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRanges(results, IsResult)));
  // A job whose result was deleted after its record had been copied must be restored as deleted.
  KL_RETURN_IF_ERROR(cluster.FlushToStores(/*returns_refused_objects=*/true).status());
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRanges(jobs, IsNothing)));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddDefinitions(records, GetComplement(others))));
  // A record reaches the stores before the audit event of its change. A restore also needs the
  // event of each job's tombstone, for the job's usage.
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse audit_shard,
                      cluster.FlushToStores(/*returns_refused_objects=*/true));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRefusedObjects(audit_shard, IsDefinition)));
  KL_RETURN_IF_ERROR(RunOnLoop(runtime, writer.AddRanges({audit_log}, IsDefinition)));
  index.MergeFrom(writer.GetIndex());
  return cluster.GetShard();
}

}  // namespace

std::string FindMissedSuccessor(const store::ScanResult& scan) {
  std::string missed_name = scan.end;
  for (const NameRange& tombstone : scan.tombstones) {
    const std::string& name = tombstone.second;
    // An expiry of audit blocks ends just after the last one's name.
    const bool is_replacement =
        (name.starts_with(kRecordCopyRoot) || name.starts_with(kAuditRoot)) && name.back() != '\0';
    const auto has_name = [&](const store::Object& object) {
      return object.reference.name() == name;
    };
    const auto covers_name = [&](const NameRange& other) {
      return other.first <= name && name < other.second;
    };
    if (is_replacement && name < missed_name && absl::c_none_of(scan.objects, has_name) &&
        absl::c_none_of(scan.tombstones, covers_name)) {
      missed_name = name;
    }
  }
  return missed_name;
}

absl::Status CheckSameStores(const ClusterDirectory& directory, const v1::BackupIndex& index) {
  const std::vector<v1::NodeDescription> stores = directory.GetNodes(Role::kStore);
  for (const v1::StoreGroup& group : index.groups()) {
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
  KL_RETURN_IF_ERROR(cluster.GetDirectory().CheckNoUnfinishedRestore());
  v1::BackupIndex index;
  index.set_format_version(kBackupVersion);
  index.set_start_unix_ms(absl::ToUnixMillis(absl::Now()));
  index.set_cluster_id(cluster.GetDirectory().GetClusterId());
  KL_ASSIGN_OR_RETURN(*index.mutable_ledger(), FetchLatestLedger(cluster.GetDirectory()));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse first_shard, cluster.GetShard());
  // Without the identifiers, a restore makes every tenant replace its keys.
  if (const auto evidence = ReadGenerationEvidence(cluster.GetDirectory()); evidence.ok()) {
    index.mutable_generation_log_ids()->Add(evidence->log_ids.begin(), evidence->log_ids.end());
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
  KL_ASSIGN_OR_RETURN(const auto previous_digests, directory.ListContent());
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse last_shard,
                      CopyStores(cluster, shard, IsAnything, directory, index));
  KL_RETURN_IF_ERROR(CheckSameLocations(first_shard, last_shard));
  KL_ASSIGN_OR_RETURN(const auto backup, BackupContents::Load(directory, index));
  absl::Status status = CheckTenantsWereReported(backup, last_shard);
  if (status.ok()) status = CheckIsComplete(backup, cluster.GetDirectory());
  if (!status.ok()) {
    // Otherwise each refused backup would enlarge the directory.
    directory.RemoveContentExcept(previous_digests).IgnoreError();
    return status;
  }
  KL_ASSIGN_OR_RETURN(const auto losses, FindLosses(directory, backup));
  index.mutable_losses()->Add(losses.begin(), losses.end());
  KL_ASSIGN_OR_RETURN(*index.mutable_snapshot_id(), directory.AddSnapshot(index));
  return index;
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
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse last_shard,
                      CopyStores(cluster, shard, IsRecord, directory, index));
  KL_RETURN_IF_ERROR(CheckSameLocations(shard, last_shard));
  KL_ASSIGN_OR_RETURN(const auto contents, BackupContents::Load(directory, std::move(index)));
  StoreInventory inventory{.restores = contents.GetRestores()};
  KL_ASSIGN_OR_RETURN(inventory.missing_summary,
                      ReportMissingObjects(contents, cluster.GetDirectory()));
  return inventory;
}

}  // namespace keylease::deployment
