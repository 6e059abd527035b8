#include "deployment/backup/snapshot_losses.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "absl/algorithm/container.h"
#include "base/status.h"
#include "store/client/object_kind.h"
#include "store/client/object_store.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

using store::ObjectKind;

// A block's name starts with its last sequence, so the blocks of later events do not precede this.
std::string FormatAuditBound(const std::string& tenant_id, uint64_t sequence) {
  return fmt::format("{}{:016x}", GetAuditPrefix(tenant_id), sequence);
}

// A job counts as lost unless its deletion is proved: by an audit event, by a tombstone of its own,
// or by the end of its retention period. A merged tombstone proves nothing, because it also covers
// the names of lost jobs. The tombstones of keys and circuits are never merged.
class SnapshotComparison {
 public:
  SnapshotComparison(const BackupContents& earlier, const BackupContents& later)
      : earlier_(earlier), later_(later) {
    for (const auto& usage : earlier.GetIndex().usage_snapshots()) {
      tenants_[usage.tenant_id()].first_deletion_sequence = usage.archived_audit_sequence() + 1;
    }
  }

  absl::StatusOr<std::vector<std::string>> DescribeLostObjects() {
    KL_RETURN_IF_ERROR(earlier_.VisitObjects(
        [&](uint32_t /*group*/, const v1::StoredObject& object) { return AddIfAbsent(object); }));
    KL_RETURN_IF_ERROR(later_.VisitObjects(
        [&](uint32_t /*group*/, const v1::StoredObject& object) { return RemoveAudited(object); }));
    std::vector<std::string> descriptions;
    for (const auto& [tenant_id, tenant] : tenants_) {
      const std::string_view note =
          IsExpired(tenant_id, tenant.first_deletion_sequence)
              ? " (which may have been deleted; that audit event would have expired)"
              : "";
      for (const std::string& job_id : tenant.job_ids) {
        descriptions.push_back(fmt::format("job {} of tenant {}{}", job_id, tenant_id, note));
      }
      if (tenant.sequences.empty()) continue;
      descriptions.push_back(
          fmt::format("{} audit events of tenant {}", tenant.sequences.size(), tenant_id));
    }
    descriptions.insert(descriptions.end(), definition_names_.begin(), definition_names_.end());
    return descriptions;
  }

 private:
  // The jobs and audit events of `earlier_` that have not been found in `later_`.
  struct Tenant {
    // No deletion of a job of `earlier_` has an earlier event.
    uint64_t first_deletion_sequence = 0;
    std::set<std::string> job_ids;
    std::set<uint64_t> sequences;
  };

  absl::Status AddIfAbsent(const v1::StoredObject& object) {
    const std::string& name = object.name();
    if (later_.HasName(name)) return absl::OkStatus();
    if (name.starts_with(kAuditRoot)) return AddAuditEvents(object);
    const std::string tenant_id = GetTenantOfObject(name);
    const auto record = later_.GetTenants().find(tenant_id);
    if (record != later_.GetTenants().end() && record->second.state() != v1::TENANT_STATE_ACTIVE) {
      return absl::OkStatus();
    }
    switch (store::GetObjectKind(name)) {
      case ObjectKind::kJobRecord: {
        Tenant& tenant = tenants_[tenant_id];
        if (IsExpired(tenant_id, tenant.first_deletion_sequence) &&
            (later_.HasOwnTombstone(name) || IsDeletedByRetention(object))) {
          break;
        }
        tenant.job_ids.insert(name.substr(GetJobRecordPrefix(tenant_id).size()));
        break;
      }
      case ObjectKind::kCircuit:
      case ObjectKind::kManifest:
      case ObjectKind::kKey:
      case ObjectKind::kStudy:
        if (!later_.IsRangeDeletedInAnyGroup(name, store::GetNameSuccessor(name))) {
          definition_names_.insert(name);
        }
        break;
      default:
        // A snapshot has the results and plans of its jobs, and newer copies of the records.
        break;
    }
    return absl::OkStatus();
  }

  // The retention would by now have deleted the job even if it had not been lost.
  bool IsDeletedByRetention(const v1::StoredObject& record) const {
    if (!later_.IsRecordOfDeletedJob(record.name())) return false;
    const uint64_t retention_ms =
        later_.GetTenants().at(GetTenantOfObject(record.name())).settings().retention_s() * 1000;
    if (retention_ms == 0) return false;
    const absl::StatusOr<v1::JobRecord> job = earlier_.ReadJobRecord(record);
    return job.ok() && job->finished_unix_ms() + retention_ms <= later_.GetIndex().start_unix_ms();
  }

  absl::Status AddAuditEvents(const v1::StoredObject& object) {
    const std::string tenant_id = GetTenantOfAuditBlock(object.name());
    KL_ASSIGN_OR_RETURN(const v1::AuditBlock block, ReadAuditBlock(earlier_, object));
    for (const v1::AuditEvent& event : block.events()) {
      if (IsExpired(tenant_id, event.sequence())) continue;
      tenants_[tenant_id].sequences.insert(event.sequence());
    }
    return absl::OkStatus();
  }

  // Removes the events that `object` has, and the jobs whose deletion it has.
  absl::Status RemoveAudited(const v1::StoredObject& object) {
    if (!object.name().starts_with(kAuditRoot)) return absl::OkStatus();
    const std::string tenant_id = GetTenantOfAuditBlock(object.name());
    Tenant& tenant = tenants_[tenant_id];
    const uint64_t first_sequence =
        std::min(tenant.job_ids.empty() ? UINT64_MAX : tenant.first_deletion_sequence,
                 tenant.sequences.empty() ? UINT64_MAX : *tenant.sequences.begin());
    if (object.name() < FormatAuditBound(tenant_id, first_sequence)) return absl::OkStatus();
    KL_ASSIGN_OR_RETURN(const v1::AuditBlock block, ReadAuditBlock(later_, object));
    for (const v1::AuditEvent& event : block.events()) {
      tenant.sequences.erase(event.sequence());
      if (event.action() == v1::AUDIT_ACTION_DELETE_JOB) tenant.job_ids.erase(event.target());
    }
    return absl::OkStatus();
  }

  // A damaged block has no events, so that the snapshot's other objects are still compared.
  static absl::StatusOr<v1::AuditBlock> ReadAuditBlock(const BackupContents& contents,
                                                       const v1::StoredObject& object) {
    absl::StatusOr<v1::AuditBlock> block = contents.ReadAuditBlock(object);
    const bool is_damaged = HasErrorCode(block.status(), ErrorCode::kDataLoss) ||
                            HasErrorCode(block.status(), ErrorCode::kInvalidArgument);
    return is_damaged ? v1::AuditBlock() : block;
  }

  // Only the audit retention deletes a range that starts at the tenant's prefix.
  bool IsExpired(const std::string& tenant_id, uint64_t sequence) const {
    return later_.IsRangeDeletedInAnyGroup(GetAuditPrefix(tenant_id),
                                           FormatAuditBound(tenant_id, sequence));
  }

  const BackupContents& earlier_;
  const BackupContents& later_;
  std::map<std::string, Tenant> tenants_;
  std::set<std::string> definition_names_;
};

// Returns nothing for a snapshot that lacks a page, or both its index and the index's copy.
absl::StatusOr<std::optional<BackupContents>> LoadIfIntact(const BackupDirectory& directory,
                                                           const std::string& snapshot_id,
                                                           const PageDigests& omitted_pages) {
  absl::StatusOr<v1::BackupIndex> index = ReadIndexOrCopy(directory, snapshot_id);
  absl::StatusOr<BackupContents> contents =
      index.ok() ? BackupContents::Load(directory, OmitPages(*std::move(index), omitted_pages))
                 : index.status();
  if (HasErrorCode(contents.status(), ErrorCode::kDataLoss)) return std::nullopt;
  KL_RETURN_IF_ERROR(contents.status());
  return *std::move(contents);
}

}  // namespace

absl::StatusOr<std::vector<v1::SnapshotLoss>> FindLosses(const BackupDirectory& directory,
                                                         const BackupContents& next,
                                                         const PageDigests& shared_pages) {
  KL_ASSIGN_OR_RETURN(std::vector<std::string> ids, directory.ListSnapshots());
  std::ranges::reverse(ids);
  std::vector<v1::SnapshotLoss> losses;
  std::optional<v1::BackupIndex> newest;
  for (const std::string& id : ids) {
    const bool is_repeated = newest.has_value();
    if (is_repeated &&
        std::ranges::count(newest->losses(), id, &v1::SnapshotLoss::snapshot_id) == 0) {
      continue;
    }
    KL_ASSIGN_OR_RETURN(const auto earlier, LoadIfIntact(directory, id, shared_pages));
    if (!earlier && is_repeated) {
      // The operator may still repair its files.
      losses.push_back(*std::ranges::find(newest->losses(), id, &v1::SnapshotLoss::snapshot_id));
    }
    if (!earlier) continue;
    if (!newest) newest = earlier->GetIndex();
    KL_ASSIGN_OR_RETURN(const std::vector<std::string> descriptions,
                        SnapshotComparison(*earlier, next).DescribeLostObjects());
    if (descriptions.empty()) continue;
    losses.emplace_back().set_snapshot_id(id);
    losses.back().set_summary(SummarizeDescriptions(descriptions));
  }
  return losses;
}

absl::Status RemoveAcceptedLosses(const BackupDirectory& directory, v1::BackupIndex& index) {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> ids, directory.ListSnapshots());
  for (const v1::SnapshotLoss& loss : std::exchange(*index.mutable_losses(), {})) {
    if (absl::c_linear_search(ids, loss.snapshot_id())) *index.add_losses() = loss;
  }
  return absl::OkStatus();
}

std::string DescribeLosses(const v1::BackupIndex& index) {
  std::vector<std::string> descriptions;
  for (const v1::SnapshotLoss& loss : index.losses()) {
    descriptions.push_back(fmt::format("snapshot {} has {}", loss.snapshot_id(), loss.summary()));
  }
  return fmt::format("snapshot {} lacks data that nobody has deleted: {}", index.snapshot_id(),
                     fmt::join(descriptions, "; "));
}

}  // namespace keylease::deployment
