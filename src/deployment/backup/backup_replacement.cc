#include "deployment/backup/backup_replacement.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "absl/hash/hash.h"
#include "base/digest.h"
#include "base/status.h"
#include "deployment/backup/backup_markers.h"
#include "deployment/backup/backup_order.h"
#include "deployment/backup/restore_stores.h"
#include "keylease/v1/audit.pb.h"
#include "store/client/object_kind.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

absl::Status MakeRefusal(std::string_view reason) {
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("{}; it is unchanged. Restore it, or keep it and back up to an empty directory",
                  reason));
}

// A restore abandons whatever followed its backup. The restored cluster deletes unused names in
// ranges, so its tombstones prove nothing about the objects of that time.
// Returns whether `previous` is proven to precede each backup that was restored after it. Times
// prove nothing: they only cause a refusal where the order is unknown.
absl::StatusOr<bool> CheckIsAncestor(const ClusterDirectory& cluster,
                                     const BackupContents& previous, const BackupContents& next) {
  // Each later restore's backup has the record of the first one, and so follows it.
  const v1::RestoreRecord* first = nullptr;
  for (const auto& [name, restore] : next.GetRestores()) {
    if (previous.GetRestores().contains(name)) continue;
    if (first == nullptr || restore.start_unix_ms() < first->start_unix_ms()) first = &restore;
  }
  const std::string previous_id = GetBackupId(previous.GetIndex());
  if (first == nullptr || first->backup_id() == previous_id ||
      IsEarlierBackup(cluster, previous_id, first->backup_id())) {
    return true;
  }
  if (IsEarlierBackup(cluster, first->backup_id(), previous_id) ||
      first->backup_start_unix_ms() < previous.GetIndex().start_unix_ms()) {
    return MakeRefusal("the backup is newer than the one from which the cluster was restored");
  }
  return false;
}

// Empty or old disks lack the marker, and so does the restore of a backup of such disks.
bool HasLostMarker(const BackupContents& previous, const BackupContents& next, uint32_t group) {
  return !previous.GetIndex().marker_id().empty() &&
         !HasMarker(next.GetIndex(), group, previous.GetIndex());
}

// Returns the groups whose data has passed from `previous` to `next` on disks or through restores.
// In any other, a tombstone may cover a lost name, because unused names are deleted in ranges.
std::set<uint32_t> ListIntactGroups(const BackupContents& previous, const BackupContents& next) {
  std::set<uint32_t> groups;
  for (const v1::StoreGroup& group : previous.GetIndex().groups()) {
    if (!HasLostMarker(previous, next, group.index())) groups.insert(group.index());
  }
  return groups;
}

bool IsDeletionProven(const BackupContents& next, const std::set<uint32_t>& intact_groups,
                      uint32_t group, const std::string& name) {
  if (intact_groups.contains(group) && next.IsDeleted(group, name)) return true;
  // The record of a deleted tenant precedes the tombstones of its objects.
  const auto tenant = next.GetTenants().find(GetTenantOfObject(name));
  return tenant != next.GetTenants().end() && tenant->second.state() != v1::TENANT_STATE_ACTIVE;
}

// Whether `name` belongs to an unfinished upload of keys, or may belong to an unfinished extension.
bool MayBeOfUnfinishedUpload(const v1::TenantRecord& tenant, const std::string& name) {
  const auto is_of_generation = [&](const v1::GenerationIdentity& identity) {
    const std::string& secret_key_id = identity.secret_key_id();
    return name.starts_with(GetGenerationPrefix(tenant.name(), secret_key_id)) ||
           name == GetFingerprintPrefix(tenant.name()) + EncodeHex(secret_key_id);
  };
  if (!is_of_generation(tenant.current().identity())) {
    return !is_of_generation(tenant.prepared().identity()) &&
           std::ranges::any_of(tenant.uploads(), is_of_generation, &v1::KeyUpload::identity);
  }
  const std::string& secret_key_id = tenant.current().identity().secret_key_id();
  return name.starts_with(GetManifestEntryPrefix(tenant.name(), secret_key_id)) ||
         (name.starts_with(GetManifestName(tenant.name(), secret_key_id, "")) &&
          name != tenant.current().manifest().name());
}

// Whether `name` may be one store's copy of a refused write, which disappears with that store's
// disk. The caller's completeness check requires the plan of each job that is kept.
bool MayBeRefusedWrite(const BackupContents& previous, const std::string& name) {
  // Without a marker, an earlier version of a circuit that old disks lack would look the same.
  if (previous.GetIndex().marker_id().empty()) return false;
  const store::ObjectKind kind = store::GetObjectKind(name);
  if (kind == store::ObjectKind::kManifest) {
    const auto tenant = previous.GetTenants().find(GetTenantOfObject(name));
    return tenant != previous.GetTenants().end() && MayBeOfUnfinishedUpload(tenant->second, name);
  }
  if (kind != store::ObjectKind::kCircuit) return kind == store::ObjectKind::kPlan;
  const auto is_circuit_source = [&](const auto& circuit) { return circuit.second.name() == name; };
  const auto is_model_source = [&](const auto& model) { return model.source().name() == name; };
  return absl::c_none_of(previous.GetTenants(), [&](const auto& entry) {
    const v1::TenantRecord& tenant = entry.second;
    return absl::c_any_of(tenant.circuits(), is_circuit_source) ||
           absl::c_any_of(tenant.pending_circuits(), is_circuit_source) ||
           absl::c_any_of(tenant.models(), is_model_source);
  });
}

// Whether `name` may be of a refused key upload, although it looks like an acknowledged object: the
// fingerprint of an expired upload like that of a retired secret, for example.
bool MayBeRefusedKeyRecord(const BackupContents& previous, const std::string& name) {
  const auto tenant = previous.GetTenants().find(GetTenantOfObject(name));
  if (previous.GetIndex().marker_id().empty() || tenant == previous.GetTenants().end() ||
      store::GetObjectKind(name) != store::ObjectKind::kManifest) {
    return false;
  }
  const auto precedes_commit = [&](const v1::GenerationRecord& generation) {
    return name == generation.manifest().name() ||
           name == GetFingerprintPrefix(tenant->first) +
                       EncodeHex(generation.identity().secret_key_id());
  };
  return !precedes_commit(tenant->second.current()) && !precedes_commit(tenant->second.retiring());
}

// Returns a hash of each event of the audit block `object`, together with its tenant.
absl::StatusOr<std::vector<size_t>> HashAuditEvents(const BackupContents& backup,
                                                    const v1::StoredObject& object) {
  KL_ASSIGN_OR_RETURN(const v1::AuditBlock block, backup.ReadAuditBlock(object));
  const std::string prefix = object.name().substr(0, object.name().rfind('/') + 1);
  std::vector<size_t> hashes;
  hashes.reserve(block.events_size());
  for (const v1::AuditEvent& event : block.events()) {
    hashes.push_back(absl::Hash<std::string>()(prefix + event.SerializeAsString()));
  }
  return hashes;
}

// Appends to `lost` each of `blocks` that has an event which `next` lacks. The coordinator writes
// the events of a refused block again under another name.
absl::Status AppendLostAuditBlocks(const BackupContents& previous, const BackupContents& next,
                                   const std::vector<v1::StoredObject>& blocks,
                                   std::vector<std::string>& lost) {
  if (blocks.empty()) return absl::OkStatus();
  std::map<size_t, std::string_view> names_by_event_hash;
  for (const v1::StoredObject& block : blocks) {
    const auto hashes = HashAuditEvents(previous, block);
    if (!hashes.ok()) {
      lost.push_back(block.name());
      continue;
    }
    for (const size_t hash : *hashes) names_by_event_hash.emplace(hash, block.name());
  }
  KL_RETURN_IF_ERROR(next.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    if (!object.name().starts_with(kAuditRoot)) return absl::OkStatus();
    for (const size_t hash : HashAuditEvents(next, object).value_or(std::vector<size_t>())) {
      names_by_event_hash.erase(hash);
    }
    return absl::OkStatus();
  }));
  std::set<std::string> names;
  for (const auto& [hash, name] : names_by_event_hash) names.emplace(name);
  lost.insert(lost.end(), names.begin(), names.end());
  return absl::OkStatus();
}

// Returns whether `next` lacks an object of which neither the loss nor the deletion can be proven.
absl::StatusOr<bool> CheckObjectsAreKept(const BackupContents& previous, const BackupContents& next,
                                         const std::set<uint32_t>& intact_groups) {
  bool has_unproven_removal = false;
  std::vector<std::string> lost;
  for (const auto& [tenant_id, tenant] : previous.GetTenants()) {
    if (!next.GetTenants().contains(tenant_id)) lost.push_back("the record of tenant " + tenant_id);
  }
  std::set<uint32_t> reverted_groups;
  for (const v1::StoreGroup& group : previous.GetIndex().groups()) {
    if (HasLostMarker(previous, next, group.index())) reverted_groups.insert(group.index());
  }
  std::vector<v1::StoredObject> audit_blocks;
  KL_RETURN_IF_ERROR(previous.VisitObjects([&](uint32_t group, const v1::StoredObject& object) {
    // A restore changes the content of the record copies. Old disks have earlier records, whose
    // retention may have deleted results in the other groups.
    if ((!object.name().starts_with(kRecordCopyRoot) || reverted_groups.contains(group)) &&
        !next.HasObject(object.name(), object.digest()) &&
        !IsDeletionProven(next, intact_groups, group, object.name()) &&
        (!intact_groups.contains(group) || !MayBeRefusedWrite(previous, object.name()))) {
      if (object.name().starts_with(kAuditRoot)) {
        audit_blocks.push_back(object);
      } else if (intact_groups.contains(group) && MayBeRefusedKeyRecord(previous, object.name())) {
        has_unproven_removal = true;
      } else {
        lost.push_back(object.name());
      }
    }
    return absl::OkStatus();
  }));
  KL_RETURN_IF_ERROR(AppendLostAuditBlocks(previous, next, audit_blocks, lost));
  if (lost.empty()) return has_unproven_removal;
  return MakeRefusal(fmt::format("the backup has {}, which the cluster neither has nor has deleted",
                                 SummarizeDescriptions(lost)));
}

// Whether `next` lacks data of `previous` other than a deleted tenant's objects.
absl::StatusOr<bool> DropsData(const BackupContents& previous, const BackupContents& next) {
  bool drops_object = false;
  std::vector<v1::StoredObject> audit_blocks;
  KL_RETURN_IF_ERROR(previous.VisitObjects([&](uint32_t group, const v1::StoredObject& object) {
    if (object.name().starts_with(kRecordCopyRoot) ||
        next.HasObject(object.name(), object.digest()) ||
        IsDeletionProven(next, /*intact_groups=*/{}, group, object.name())) {
      return absl::OkStatus();
    }
    if (object.name().starts_with(kAuditRoot)) {
      audit_blocks.push_back(object);
    } else {
      drops_object = true;
    }
    return absl::OkStatus();
  }));
  if (drops_object) return true;
  std::vector<std::string> lost;
  KL_RETURN_IF_ERROR(AppendLostAuditBlocks(previous, next, audit_blocks, lost));
  return !lost.empty();
}

// Whether `next` lacks a job that `previous` has from the coordinators, and the audit event of its
// deletion. The job may have been lost with the metadata, which no marker shows.
absl::StatusOr<bool> DropsUnarchivedJob(const BackupContents& previous,
                                        const BackupContents& next) {
  std::set<std::pair<std::string, std::string>> audit_prefixes_and_job_ids;
  KL_RETURN_IF_ERROR(previous.VisitPages([&](const v1::BackupPage& page) {
    if (!page.is_from_coordinators()) return absl::OkStatus();
    for (const v1::StoredObject& object : page.objects()) {
      const std::string& name = object.name();
      if (store::GetObjectKind(name) == store::ObjectKind::kJobRecord &&
          previous.IsRestorable(page.group(), object) && !next.HasObject(name, object.digest()) &&
          !IsDeletionProven(next, /*intact_groups=*/{}, page.group(), name)) {
        audit_prefixes_and_job_ids.emplace(GetAuditPrefix(GetTenantOfObject(name)),
                                           name.substr(name.rfind('/') + 1));
      }
    }
    return absl::OkStatus();
  }));
  if (audit_prefixes_and_job_ids.empty()) return false;
  KL_RETURN_IF_ERROR(next.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    if (!object.name().starts_with(kAuditRoot)) return absl::OkStatus();
    const std::string prefix = object.name().substr(0, object.name().rfind('/') + 1);
    const v1::AuditBlock block = next.ReadAuditBlock(object).value_or(v1::AuditBlock());
    for (const v1::AuditEvent& event : block.events()) {
      if (event.action() != v1::AUDIT_ACTION_DELETE_JOB) continue;
      audit_prefixes_and_job_ids.erase({prefix, event.target()});
    }
    return absl::OkStatus();
  }));
  return !audit_prefixes_and_job_ids.empty();
}

absl::StatusOr<absl::flat_hash_set<std::string>> ListFileDigests(const BackupContents& backup) {
  const auto& page_digests = backup.GetIndex().page_digests();
  absl::flat_hash_set<std::string> digests(page_digests.begin(), page_digests.end());
  KL_RETURN_IF_ERROR(backup.VisitPages([&](const v1::BackupPage& page) {
    for (const v1::StoredObject& object : page.objects()) {
      if (object.size() != object.content().size()) digests.insert(object.digest());
    }
    return absl::OkStatus();
  }));
  return digests;
}

// Without its index or a page, nothing shows what a file of the backup is.
absl::Status CheckIntactFilesAreKept(const BackupDirectory& directory,
                                     const absl::flat_hash_set<std::string>& used_digests,
                                     const absl::Status& damage) {
  KL_ASSIGN_OR_RETURN(const auto digests, directory.ListContent());
  for (const std::string& digest : digests) {
    if (used_digests.contains(digest)) continue;
    const absl::Status status = directory.ReadContent(digest).status();
    if (HasErrorCode(status, ErrorCode::kDataLoss)) continue;
    KL_RETURN_IF_ERROR(status);
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("{}, so the backup may have data that the cluster has lost; back "
                                 "up to an empty directory",
                                 std::string(damage.message())));
  }
  return absl::OkStatus();
}

absl::StatusOr<BackupReplacement> CompareWithPrevious(const ClusterDirectory& cluster,
                                                      const BackupDirectory& directory,
                                                      const BackupContents& next) {
  KL_ASSIGN_OR_RETURN(v1::BackupIndex index, directory.ReadIndex());
  KL_ASSIGN_OR_RETURN(const auto previous, BackupContents::Load(directory, std::move(index)));
  KL_ASSIGN_OR_RETURN(const bool is_ancestor, CheckIsAncestor(cluster, previous, next));
  const auto intact_groups = is_ancestor ? ListIntactGroups(previous, next) : std::set<uint32_t>();
  KL_ASSIGN_OR_RETURN(bool must_preserve, CheckObjectsAreKept(previous, next, intact_groups));
  // Without a marker, tombstones may have followed old disks or an earlier release's restore.
  if (!must_preserve && previous.GetIndex().marker_id().empty()) {
    KL_ASSIGN_OR_RETURN(must_preserve, DropsData(previous, next));
  }
  if (!must_preserve) {
    KL_ASSIGN_OR_RETURN(must_preserve, DropsUnarchivedJob(previous, next));
  }
  BackupReplacement replacement;
  if (must_preserve) {
    KL_ASSIGN_OR_RETURN(replacement.preserved_digests, ListFileDigests(previous));
  }
  return replacement;
}

}  // namespace

absl::Status CheckSameCluster(const v1::BackupIndex& previous, const v1::BackupIndex& next) {
  if (!previous.cluster_id().empty() && previous.cluster_id() != next.cluster_id()) {
    return MakeRefusal("the backup is of another cluster");
  }
  for (const std::string& tenant_id : previous.tenant_ids()) {
    if (absl::c_linear_search(next.tenant_ids(), tenant_id)) continue;
    return MakeRefusal(
        fmt::format("the backup has tenant {}, which the cluster has lost", tenant_id));
  }
  return absl::OkStatus();
}

absl::StatusOr<BackupReplacement> CheckNothingIsLost(
    const ClusterDirectory& cluster, const BackupDirectory& directory, const BackupContents& next,
    const absl::flat_hash_set<std::string>& used_digests) {
  if (directory.IsNew()) return BackupReplacement();
  absl::StatusOr<BackupReplacement> replacement = CompareWithPrevious(cluster, directory, next);
  if (!HasErrorCode(replacement.status(), ErrorCode::kDataLoss)) return replacement;
  KL_RETURN_IF_ERROR(CheckIntactFilesAreKept(directory, used_digests, replacement.status()));
  return BackupReplacement();
}

}  // namespace keylease::deployment
