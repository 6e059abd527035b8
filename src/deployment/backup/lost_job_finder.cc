#include "deployment/backup/lost_job_finder.h"

#include "absl/hash/hash.h"
#include "base/status.h"
#include "keylease/v1/audit.pb.h"
#include "store/client/object_kind.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

// For the duration of a backup, and for the difference between the clocks.
constexpr uint64_t kAuditRetentionMarginMs = uint64_t{24} * 60 * 60 * 1000;

size_t HashName(const std::string& name) { return absl::Hash<std::string>()(name); }

bool IsJobRecord(const v1::StoredObject& object) {
  return store::GetObjectKind(object.name()) == store::ObjectKind::kJobRecord;
}

}  // namespace

absl::Status LostJobFinder::AddKeptSnapshot(const std::string& snapshot_id) {
  KL_ASSIGN_OR_RETURN(BackupContents contents, LoadSnapshot(snapshot_id));
  KL_RETURN_IF_ERROR(contents.VisitObjects(
      [&](uint32_t /*group*/, const v1::StoredObject& object) -> absl::Status {
        const std::string& name = object.name();
        if (IsJobRecord(object)) record_hashes_.insert(HashName(name));
        if (!name.starts_with(kAuditRoot) || !block_digests_.insert(object.digest()).second) {
          return absl::OkStatus();
        }
        const std::string prefix = GetJobRecordPrefix(
            name.substr(kAuditRoot.size(), name.find('/', kAuditRoot.size()) - kAuditRoot.size()));
        // An unreadable block shows no deletion, which only keeps more snapshots.
        const v1::AuditBlock block = contents.ReadAuditBlock(object).value_or(v1::AuditBlock());
        for (const v1::AuditEvent& event : block.events()) {
          if (event.action() != v1::AUDIT_ACTION_DELETE_JOB) continue;
          record_hashes_.insert(HashName(prefix + event.target()));
        }
        return absl::OkStatus();
      }));
  if (!newest_) newest_ = std::move(contents);
  return absl::OkStatus();
}

absl::StatusOr<bool> LostJobFinder::HasLostJob(const std::string& snapshot_id) const {
  KL_ASSIGN_OR_RETURN(const BackupContents contents, LoadSnapshot(snapshot_id));
  bool has_lost_job = false;
  KL_RETURN_IF_ERROR(contents.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    has_lost_job |= IsJobRecord(object) && !record_hashes_.contains(HashName(object.name())) &&
                    !IsDeletedWithoutEvent(object.name(), contents.GetIndex().start_unix_ms());
    return absl::OkStatus();
  }));
  return has_lost_job;
}

absl::StatusOr<BackupContents> LostJobFinder::LoadSnapshot(const std::string& snapshot_id) const {
  KL_ASSIGN_OR_RETURN(v1::BackupIndex index, directory_.ReadIndex(snapshot_id));
  return BackupContents::Load(directory_, std::move(index));
}

// A tenant's deletion has no event per job, and a short audit retention may have removed the event.
bool LostJobFinder::IsDeletedWithoutEvent(const std::string& record_name,
                                          uint64_t snapshot_unix_ms) const {
  const auto entry = newest_->GetTenants().find(GetTenantOfObject(record_name));
  if (entry == newest_->GetTenants().end()) return false;
  if (entry->second.state() != v1::TENANT_STATE_ACTIVE) return true;
  const uint64_t retention_ms = entry->second.settings().audit_retention_s() * 1000;
  return retention_ms != 0 &&
         snapshot_unix_ms + retention_ms <
             newest_->GetIndex().start_unix_ms() + kAuditRetentionMarginMs &&
         newest_->IsRecordOfDeletedJob(record_name);
}

}  // namespace keylease::deployment
