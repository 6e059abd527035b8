#include "deployment/backup/restore_stores.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/deterministic_serialization.h"
#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/tenant_facts.h"
#include "deployment/backup/generation_evidence.h"
#include "deployment/store_connection.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"
#include "store/client/object_kind.h"
#include "tenancy/key_restrictions.h"
#include "tenancy/object_names.h"
#include "tenancy/stored_bytes.h"
#include "tenancy/tenant_usage.h"

namespace keylease::deployment {
namespace {

// Covers the restore of a large cluster over a slow link.
constexpr std::chrono::days kRestoreCertificateValidity{7};
constexpr size_t kMaxConcurrentPageCount = 4;
// Bounds the objects in progress that have files of their own in the backup.
constexpr uint64_t kMaxTransferBytes = uint64_t{64} << 20;
constexpr uint64_t kMinTransferCostBytes = kMaxTransferBytes / 1024;
constexpr uint32_t kRestoreRecordGroup = 0;
constexpr std::chrono::milliseconds kPollInterval{200};
// The disks may have no space to spare, and a store frees its temporary data within about a second.
constexpr int kMaxFullDiskAttemptCount = 4;
constexpr std::chrono::seconds kFullDiskRetryInterval{1};

// The content of the objects that a restore adds or changes, by name.
using ChangedObjects = std::map<std::string, std::string>;

// Covers the damage, so that a restore reports every object that an interrupted one has omitted.
std::string GetBackupId(const BackupContents& backup) {
  v1::BackupIndex index = backup.GetIndex();
  // The operator may accept a loss before repeating a restore.
  index.clear_losses();
  return EncodeHex(ComputeDigest(fmt::format("{}{}", SerializeDeterministically(index),
                                             fmt::join(backup.ListDamagedObjects(), "\n"))));
}

std::string GetRestoreRecordName(const v1::RestoreRecord& record) {
  return fmt::format("{}{:016x}", kRestoreRoot, record.start_unix_ms());
}

// The restore needs every coordinator later, so it waits for one that is starting. A log that
// cannot be read gives empty evidence, which proves nothing.
absl::StatusOr<GenerationEvidence> WaitForEvidence(const ClusterDirectory& directory,
                                                   std::chrono::seconds timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
    absl::StatusOr<GenerationEvidence> evidence = ReadGenerationEvidence(directory);
    if (!IsRetryable(evidence.status())) return std::move(evidence).value_or(GenerationEvidence());
    if (std::chrono::steady_clock::now() >= deadline) return evidence;
    std::this_thread::sleep_for(kPollInterval);
  }
}

bool LacksManifest(const BackupContents& backup, const v1::TenantRecord& tenant) {
  const v1::ObjectReference& manifest = tenant.current().manifest();
  return tenant.state() == v1::TENANT_STATE_ACTIVE && tenant.has_current() &&
         !backup.HasObject(manifest.name(), manifest.digest());
}

// If the coordinators' logs may lack entries, the time bounds the generations that followed the
// backup: they count up from 1 or from an earlier restore's time, and each takes over a
// millisecond.
v1::RestoreRecord MakeRestoreRecord(const BackupContents& backup, GenerationEvidence evidence,
                                    const v1::Ledger& ledger) {
  v1::RestoreRecord record;
  record.set_format_version(kRestoreRecordVersion);
  record.set_backup_id(GetBackupId(backup));
  record.set_backup_start_unix_ms(backup.GetIndex().start_unix_ms());
  *record.mutable_backup_position() = backup.GetIndex().position();
  record.set_start_unix_ms(GetUnixMilliseconds());
  for (const auto& [name, restore] : backup.GetRestores()) {
    record.set_start_unix_ms(std::max(record.start_unix_ms(), restore.start_unix_ms() + 1));
  }
  record.mutable_key_restrictions()->insert(evidence.key_restrictions.begin(),
                                            evidence.key_restrictions.end());
  const bool is_complete = AreLogsComplete(evidence, backup, ledger);
  for (const auto& [tenant_id, tenant] : backup.GetTenants()) {
    const uint64_t current = tenant.current().identity().generation();
    const uint64_t highest = std::max(
        {current, evidence.generations[tenant_id], is_complete ? 0 : record.start_unix_ms()});
    if (is_complete && highest == current && !LacksManifest(backup, tenant)) continue;
    (*record.mutable_min_generations())[tenant_id] = std::max(highest + 1, tenant.min_generation());
  }
  return record;
}

// An upload or a prepared generation may have been activated and retired after the backup.
void AbandonUploads(v1::TenantRecord& tenant) {
  for (const v1::KeyUpload& upload : tenant.uploads()) {
    tenant.add_collectable_secret_key_ids(upload.identity().secret_key_id());
  }
  if (tenant.has_prepared()) {
    tenant.add_collectable_secret_key_ids(tenant.prepared().identity().secret_key_id());
  }
  tenant.clear_uploads();
  tenant.clear_prepared();
}

// Empty stores have the topology's membership, whichever slots spares had taken at the backup.
absl::StatusOr<std::string> ResetMemberships(const BackupContents& backup,
                                             const v1::StoredObject& shard_copy,
                                             const std::vector<v1::StoreGroup>& groups) {
  KL_ASSIGN_OR_RETURN(const std::string bytes, backup.ReadObject(shard_copy));
  KL_ASSIGN_OR_RETURN(auto shard,
                      ParseVersioned<v1::ShardRecord, kShardRecordVersion>("shard record", bytes));
  shard.clear_store_groups();
  for (const v1::StoreGroup& group : groups) {
    const auto is_restored_here = [&](const v1::StoreGroup& saved) {
      return backup.ResolveGroup(saved.index()) == group.index();
    };
    if (std::ranges::any_of(backup.GetIndex().groups(), is_restored_here)) {
      *shard.add_store_groups() = group;
    }
  }
  for (const v1::StoreGroup& saved : backup.GetIndex().groups()) {
    if (!saved.has_successor()) continue;
    v1::StoreGroup& merged = *shard.add_store_groups();
    merged.set_index(saved.index());
    merged.set_restore_epoch(groups.front().restore_epoch());
    merged.set_successor(backup.ResolveGroup(saved.index()));
    merged.set_is_merged(true);
  }
  // The restore then publishes the present ones.
  if (shard.has_directory()) {
    shard.mutable_directory()->clear_coordinators();
    shard.mutable_directory()->clear_gateway_addresses();
  }
  return SerializeDeterministically(shard);
}

// Adds the jobs that finished after their tenant's snapshot, and of which `backup` has only a
// tombstone. Their batches cannot be submitted again.
absl::Status AddUsageOfDeletedJobs(
    const BackupContents& backup,
    std::map<std::string, v1::BackupIndex::UsageSnapshot>& snapshots_by_tenant) {
  // Audit blocks may overlap.
  absl::flat_hash_set<std::string> counted_names;
  return backup.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    const std::string& name = object.name();
    if (!name.starts_with(kAuditRoot)) return absl::OkStatus();
    const auto entry = snapshots_by_tenant.find(GetTenantOfAuditBlock(name));
    if (entry == snapshots_by_tenant.end()) return absl::OkStatus();
    auto& [tenant_id, snapshot] = *entry;
    // Earlier events may have revisions from before another restore. A block's name starts with its
    // last sequence.
    const uint64_t sequence = snapshot.archived_audit_sequence();
    if (name < fmt::format("{}{:016x}", GetAuditPrefix(tenant_id), sequence)) {
      return absl::OkStatus();
    }
    KL_ASSIGN_OR_RETURN(const v1::AuditBlock block, backup.ReadAuditBlock(object));
    for (const v1::AuditEvent& event : block.events()) {
      if (event.sequence() <= sequence || event.usage_revision() <= snapshot.revision()) continue;
      const std::string record_name = GetJobRecordPrefix(tenant_id) + event.target();
      if (backup.IsRecordOfDeletedJob(record_name) && counted_names.insert(record_name).second) {
        AddUsage(event.job_usage(), *snapshot.mutable_usage());
      }
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<ChangedObjects> MakeChangedObjects(const v1::Ledger& ledger,
                                                  const BackupContents& backup,
                                                  const std::vector<v1::StoreGroup>& groups,
                                                  const v1::RestoreRecord& restore) {
  ChangedObjects objects = {{GetRestoreRecordName(restore), SerializeDeterministically(restore)}};
  // A record was copied after the jobs, so its counts include jobs that the backup lacks.
  std::map<std::string, uint64_t> result_bytes_by_tenant;
  std::map<std::string, v1::BackupIndex::UsageSnapshot> snapshots_by_tenant;
  for (const auto& snapshot : backup.GetIndex().usage_snapshots()) {
    snapshots_by_tenant[snapshot.tenant_id()] = snapshot;
  }
  const auto& listed_ids = backup.GetIndex().tenant_ids();
  for (const auto& [tenant_id, tenant] : backup.GetTenants()) {
    // It was created during the backup, which has none of its jobs, so it starts from zero.
    if (backup.GetIndex().has_position() && std::ranges::count(listed_ids, tenant_id) == 0) {
      snapshots_by_tenant.try_emplace(tenant_id);
    }
  }
  KL_RETURN_IF_ERROR(AddUsageOfDeletedJobs(backup, snapshots_by_tenant));
  std::map<std::string, v1::TenantRecord> copies_by_name;
  // A job's record may be in several of its tenant's home groups.
  absl::flat_hash_set<std::string> counted_names;
  KL_RETURN_IF_ERROR(backup.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    if (store::GetObjectKind(object.name()) == store::ObjectKind::kJobRecord) {
      const auto tenant = backup.GetTenants().find(GetTenantOfObject(object.name()));
      if (tenant != backup.GetTenants().end() && !tenant->second.overflow_groups().empty() &&
          !counted_names.insert(object.name()).second) {
        return absl::OkStatus();
      }
      KL_ASSIGN_OR_RETURN(const v1::JobRecord job, backup.ReadJobRecord(object));
      result_bytes_by_tenant[GetTenantOfObject(object.name())] += GetStoredBytes(job);
      const auto snapshot = snapshots_by_tenant.find(GetTenantOfObject(object.name()));
      if (snapshot != snapshots_by_tenant.end() &&
          job.usage_revision() > snapshot->second.revision()) {
        AddUsage(job, *snapshot->second.mutable_usage());
      }
    } else if (IsTenantRecordCopy(object.name())) {
      KL_ASSIGN_OR_RETURN(copies_by_name[object.name()], backup.ReadTenantRecord(object));
    } else if (IsShardRecordCopy(object.name())) {
      KL_ASSIGN_OR_RETURN(objects[object.name()], ResetMemberships(backup, object, groups));
    }
    return absl::OkStatus();
  }));
  for (auto& [name, tenant] : copies_by_name) {
    if (tenant.location().state() == v1::TenantLocation::STUB) continue;
    ExtendRetention(ledger, tenant);
    if (tenant.state() == v1::TENANT_STATE_ACTIVE) {
      *tenant.mutable_overflow_groups() = backup.GetTenants().at(tenant.name()).overflow_groups();
      tenant.set_is_restoring(true);
      tenant.set_restore_unix_ms(restore.start_unix_ms());
      tenant.set_restored_generation(tenant.current().identity().generation());
      tenant.set_result_bytes(result_bytes_by_tenant[tenant.name()]);
      if (snapshots_by_tenant.contains(tenant.name())) {
        *tenant.mutable_usage() = snapshots_by_tenant.at(tenant.name()).usage();
      }
      if (restore.key_restrictions().contains(tenant.name())) {
        MergeCommittedRestrictions(restore.key_restrictions().at(tenant.name()),
                                   *tenant.mutable_key_restrictions());
      }
      if (restore.min_generations().contains(tenant.name())) {
        tenant.set_min_generation(restore.min_generations().at(tenant.name()));
        AbandonUploads(tenant);
      }
      // Each of the tenant's commands, even the one that replaces its keys, loads the manifest.
      if (tenant.has_current() && LacksManifest(backup, backup.GetTenants().at(tenant.name()))) {
        tenant.add_collectable_secret_key_ids(tenant.current().identity().secret_key_id());
        tenant.clear_current();
      }
    }
    objects[name] = SerializeDeterministically(tenant);
  }
  return objects;
}

absl::Status MakeNotEmptyError(uint32_t group, std::string_view content) {
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("store group {} is not empty: it has {}. Move the stores' data "
                               "directories away first",
                               group, content));
}

// Another tombstone would refuse an object of the backup, or a later write.
absl::Status CheckNoOtherData(const StoreConnection& connection, uint32_t group,
                              const BackupContents& backup, const ChangedObjects& changed_objects) {
  const std::string end = GetPrefixEnd("");
  for (std::string begin; begin < end;) {
    KL_ASSIGN_OR_RETURN(
        const store::ScanResult page,
        RunOnLoop(connection.GetRuntime(),
                  connection.GetStores().Scan(group, begin, end, store::kMaxListLimit)));
    for (const auto& [reference, content] : page.objects) {
      // An interrupted RestoreFingerprints may have written it.
      const std::string tenant_id(GetTenantOfObject(reference.name()));
      if (reference.name().starts_with(GetFingerprintPrefix(tenant_id))) continue;
      const auto changed = changed_objects.find(reference.name());
      const bool is_expected = changed != changed_objects.end()
                                   ? ComputeDigest(changed->second) == reference.digest()
                                   : backup.HasObject(reference.name(), reference.digest());
      if (!is_expected) return MakeNotEmptyError(group, QuoteText(reference.name()));
    }
    for (const auto& [deleted_begin, deleted_end] : page.tombstones) {
      if (backup.IsRangeDeleted(group, deleted_begin, deleted_end)) continue;
      return MakeNotEmptyError(group, "the tombstone of " + QuoteText(deleted_begin));
    }
    begin = page.end;
  }
  return absl::OkStatus();
}

Task<absl::Status> PutObject(const StoreConnection& connection, uint32_t group, std::string name,
                             std::string content, std::string digest = {}) {
  store::ObjectStore& stores = connection.GetStores();
  const Buffer bytes(std::move(content));
  for (int attempt = 1;; ++attempt) {
    const absl::Status status = (co_await stores.Put(group, name, bytes, digest)).status();
    if (!HasErrorCode(status, ErrorCode::kDiskFull)) co_return status;
    // A full store may also refuse an object that an interrupted restore has written.
    // CheckNoOtherData has compared its digest.
    if ((co_await stores.StatReplicated(group, name)).ok()) co_return absl::OkStatus();
    if (attempt == kMaxFullDiskAttemptCount) co_return status;
    co_await connection.GetRuntime().Sleep(kFullDiskRetryInterval);
  }
}

Task<absl::Status> RestoreObject(const StoreConnection& connection, const BackupContents& backup,
                                 Semaphore& transfer_bytes, uint32_t group,
                                 v1::StoredObject object) {
  Semaphore::Permit permit;
  if (object.size() != object.content().size()) {
    permit = co_await transfer_bytes.Acquire(std::max(object.size(), kMinTransferCostBytes));
    KL_CO_ASSIGN_OR_RETURN(
        *object.mutable_content(),
        co_await RunOnPool(connection.GetRuntime(), Pool::kDisk,
                           [&backup, object] { return backup.ReadObject(object); }));
  }
  co_return co_await PutObject(connection, group, object.name(),
                               std::move(*object.mutable_content()), object.digest());
}

// The objects that may not use a disk's reserve come first, because the others may have entered it.
enum class RestorePass { kOutsideReserve, kOtherObjects };

RestorePass GetRestorePass(const v1::StoredObject& object) {
  return store::MayUseReserve(store::GetObjectKind(object.name())) ? RestorePass::kOtherObjects
                                                                   : RestorePass::kOutsideReserve;
}

Task<absl::Status> RestorePage(const StoreConnection& connection, const BackupContents& backup,
                               const ChangedObjects& changed_objects, RestorePass pass,
                               Semaphore& transfer_bytes, int page_index) {
  KL_CO_ASSIGN_OR_RETURN(
      v1::BackupPage page,
      co_await RunOnPool(connection.GetRuntime(), Pool::kDisk,
                         [&backup, page_index] { return backup.ReadPage(page_index); }));
  std::vector<Task<absl::Status>> writes;
  for (const v1::NameRange& range : page.tombstones()) {
    if (pass != RestorePass::kOtherObjects || !backup.IsRestorable(range)) continue;
    writes.push_back(connection.GetStores().DeleteRange(page.group(), range.begin(), range.end()));
  }
  for (v1::StoredObject& object : *page.mutable_objects()) {
    if (GetRestorePass(object) != pass || !backup.IsRestorable(page.group(), object)) continue;
    const auto changed = changed_objects.find(object.name());
    writes.push_back(
        changed != changed_objects.end()
            ? PutObject(connection, page.group(), object.name(), changed->second)
            : RestoreObject(connection, backup, transfer_bytes, page.group(), std::move(object)));
  }
  co_return co_await WhenAllSucceed(connection.GetRuntime(), std::move(writes),
                                    store::kMaxListLimit);
}

// Adds the fingerprints of the SEAL secrets that were imported after the backup.
absl::Status RestoreFingerprints(const ClusterDirectory& directory,
                                 const StoreConnection& connection, const BackupContents& backup,
                                 const v1::RestoreRecord& restore,
                                 const GenerationEvidence& evidence,
                                 const std::vector<v1::StoreGroup>& groups) {
  std::vector<std::string> tenant_ids;
  for (const auto& [tenant_id, generation] : evidence.generations) {
    if (!backup.GetTenants().contains(tenant_id)) tenant_ids.push_back(tenant_id);
  }
  for (const auto& [tenant_id, tenant] : backup.GetTenants()) {
    if (tenant.state() == v1::TENANT_STATE_ACTIVE &&
        restore.min_generations().contains(tenant_id)) {
      tenant_ids.push_back(tenant_id);
    }
  }
  return VisitArchivedFingerprints(
      directory, tenant_ids,
      [&](const std::string& tenant_id, const v1::SealFingerprint& fingerprint) {
        const auto tenant = backup.GetTenants().find(tenant_id);
        const std::string name =
            GetFingerprintPrefix(tenant_id) + EncodeHex(fingerprint.identity().secret_key_id());
        for (const v1::StoreGroup& group : groups) {
          // A tenant that the backup lacks may get any home group when it is created again.
          if (tenant != backup.GetTenants().end() &&
              backup.ResolveGroup(tenant->second.home_group()) != group.index()) {
            continue;
          }
          const absl::Status status = RunOnLoop(
              connection.GetRuntime(),
              PutObject(connection, group.index(), name, fingerprint.SerializeAsString()));
          if (!HasErrorCode(status, ErrorCode::kAlreadyExists)) KL_RETURN_IF_ERROR(status);
        }
        return absl::OkStatus();
      });
}

}  // namespace

absl::StatusOr<std::map<std::string, v1::RestoreRecord>> ListRestoreRecords(
    const ClusterClient& cluster, const std::vector<v1::StoreGroup>& groups,
    const store::QuorumOptions& options) {
  KL_ASSIGN_OR_RETURN(
      const auto connection,
      StoreConnection::Open(cluster.GetDirectory().GetOperatorTlsFiles(), groups, options));
  std::map<std::string, v1::RestoreRecord> records;
  for (store::ListRequest request{.prefix = std::string(kRestoreRoot)};;) {
    KL_ASSIGN_OR_RETURN(const std::vector<store::Object> objects,
                        RunOnLoop(connection->GetRuntime(),
                                  connection->GetStores().List(kRestoreRecordGroup, request)));
    for (const store::Object& object : objects) {
      KL_ASSIGN_OR_RETURN(
          const Buffer bytes,
          RunOnLoop(connection->GetRuntime(), connection->GetStores().Get(object.reference)));
      KL_ASSIGN_OR_RETURN(auto record, ParseVersioned<v1::RestoreRecord, kRestoreRecordVersion>(
                                           "restore record", bytes.GetView()));
      records[object.reference.name()] = std::move(record);
    }
    if (objects.size() < request.limit) return records;
    request.start_after = objects.back().reference.name();
  }
}

absl::StatusOr<std::optional<v1::RestoreRecord>> FindRestoreRecord(const ClusterClient& cluster,
                                                                   const BackupContents& backup,
                                                                   std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(
      const auto records,
      ListRestoreRecords(cluster, cluster.GetConfiguredStoreGroups(), {.timeout = timeout}));
  const std::string backup_id = GetBackupId(backup);
  for (const auto& [name, record] : records) {
    if (record.backup_id() == backup_id) return record;
  }
  return std::nullopt;
}

absl::StatusOr<v1::RestoreRecord> RefillStores(const ClusterClient& cluster,
                                               const BackupContents& backup,
                                               const v1::Ledger& ledger, uint64_t restore_epoch,
                                               std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(const auto interrupted, FindRestoreRecord(cluster, backup, timeout));
  KL_ASSIGN_OR_RETURN(const GenerationEvidence evidence,
                      WaitForEvidence(cluster.GetDirectory(), timeout));
  v1::RestoreRecord restore = interrupted.value_or(MakeRestoreRecord(backup, evidence, ledger));
  std::vector<v1::StoreGroup> groups = cluster.GetConfiguredStoreGroups();
  for (v1::StoreGroup& group : groups) group.set_restore_epoch(restore_epoch);
  KL_ASSIGN_OR_RETURN(const ChangedObjects changed_objects,
                      MakeChangedObjects(ledger, backup, groups, restore));

  // This identity may write and delete any object, so it never reaches a disk.
  KL_ASSIGN_OR_RETURN(const FileDescriptor identity,
                      cluster.GetDirectory().GetAuthority().IssueTransientIdentity(
                          {Role::kRestore, "restore", {}, kRestoreCertificateValidity}));
  v1::TlsFiles tls = cluster.GetDirectory().GetOperatorTlsFiles();
  tls.set_identity(fmt::format("/proc/self/fd/{}", identity.Get()));
  // Without metadata no store can be excluded, so each write waits for one that restarts.
  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(tls, groups, {.timeout = timeout}));
  for (const v1::StoreGroup& group : groups) {
    KL_RETURN_IF_ERROR(CheckNoOtherData(*connection, group.index(), backup, changed_objects));
  }
  KL_RETURN_IF_ERROR(cluster.GetDirectory().MarkRestoreStarted(restore.backup_id()));
  Runtime& runtime = connection->GetRuntime();
  KL_RETURN_IF_ERROR(
      RunOnLoop(runtime, PutObject(*connection, kRestoreRecordGroup, GetRestoreRecordName(restore),
                                   SerializeDeterministically(restore))));
  Semaphore transfer_bytes(runtime, kMaxTransferBytes);
  for (const RestorePass pass : {RestorePass::kOutsideReserve, RestorePass::kOtherObjects}) {
    std::vector<Task<absl::Status>> pages;
    pages.reserve(backup.GetIndex().page_digests_size());
    for (int index = 0; index < backup.GetIndex().page_digests_size(); ++index) {
      pages.push_back(
          RestorePage(*connection, backup, changed_objects, pass, transfer_bytes, index));
    }
    KL_RETURN_IF_ERROR(
        RunOnLoop(runtime, WhenAllSucceed(runtime, std::move(pages), kMaxConcurrentPageCount)));
  }
  KL_RETURN_IF_ERROR(
      RestoreFingerprints(cluster.GetDirectory(), *connection, backup, restore, evidence, groups));
  return restore;
}

}  // namespace keylease::deployment
