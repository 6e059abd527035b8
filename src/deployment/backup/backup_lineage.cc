#include "deployment/backup/backup_lineage.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/status.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/backup_contents.h"
#include "deployment/backup/backup_damage.h"
#include "deployment/backup/restore_stores.h"
#include "deployment/backup/shared_pages.h"

namespace keylease::deployment {
namespace {

// Several times the interval at which a leader commits the shard time, from which the next one
// counts.
constexpr uint64_t kMaxShardTimeLossMs = 60'000;

// Old disks give later terms too, but an earlier time.
bool IsNotLater(const v1::BackupPosition& position, const v1::BackupPosition& other) {
  return std::pair(position.term_epoch(), position.shard_time_ms()) <=
             std::pair(other.term_epoch(), other.shard_time_ms()) &&
         position.shard_time_ms() <= other.shard_time_ms() + kMaxShardTimeLossMs;
}

absl::Status MakeRefusal(std::string_view reason) {
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("{}; it is unchanged. Restore it, or keep it and back up to an empty directory",
                  reason));
}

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

// `restores` are those that the cluster has been through, oldest first.
absl::Status CheckIsAncestor(const BackupContents& previous, const v1::BackupIndex& next,
                             const std::map<std::string, v1::RestoreRecord>& restores) {
  for (const auto& [name, restore] : previous.GetRestores()) {
    if (!restores.contains(name))
      return MakeRefusal("the backup follows a restore that was undone");
  }
  const v1::BackupIndex& index = previous.GetIndex();
  // Each later restore's snapshot has the record of this one, and so follows it.
  const auto first = std::ranges::find_if(
      restores, [&](const auto& entry) { return !previous.GetRestores().contains(entry.first); });
  const bool is_restored = first != restores.end();
  const v1::BackupPosition& position = index.position();
  const v1::BackupPosition& successor =
      is_restored ? first->second.backup_position() : next.position();
  if (position.restore_epoch() != 0 && successor.restore_epoch() != 0 &&
      position.restore_epoch() != successor.restore_epoch()) {
    return MakeRefusal("the backup is of data that the cluster has replaced");
  }
  // Only two snapshots of earlier releases are ordered by the operator's clock.
  const bool is_ancestor = !is_restored || position.term_epoch() != 0 || successor.term_epoch() != 0
                               ? IsNotLater(position, successor)
                               : index.start_unix_ms() <= first->second.backup_start_unix_ms();
  if (is_ancestor) return absl::OkStatus();
  return MakeRefusal(is_restored
                         ? "the backup is newer than the one from which the cluster was restored"
                         : "the cluster has returned to disks from before the backup");
}

}  // namespace

absl::Status CheckDescendsFromSnapshots(const ClusterClient& cluster,
                                        const BackupDirectory& directory,
                                        const v1::BackupIndex& next) {
  KL_ASSIGN_OR_RETURN(std::vector<std::string> ids, directory.ListSnapshots());
  std::ranges::reverse(ids);
  for (const std::string& id : ids) {
    absl::StatusOr<v1::BackupIndex> index = ReadIndexOrCopy(directory, id);
    if (HasErrorCode(index.status(), ErrorCode::kDataLoss)) continue;
    KL_RETURN_IF_ERROR(index.status());
    KL_RETURN_IF_ERROR(CheckSameStores(cluster.GetDirectory(), *index));
    KL_RETURN_IF_ERROR(CheckSameCluster(*index, next));
    PageDigests range_pages;
    AddPageDigests(index->job_ranges(), range_pages);
    AddPageDigests(index->audit_ranges(), range_pages);
    const absl::StatusOr<BackupContents> previous =
        BackupContents::Load(directory, OmitPages(*index, range_pages));
    if (HasErrorCode(previous.status(), ErrorCode::kDataLoss)) continue;
    KL_RETURN_IF_ERROR(previous.status());
    KL_ASSIGN_OR_RETURN(const auto restores,
                        ListRestoreRecords(cluster, {next.groups().begin(), next.groups().end()}));
    return CheckIsAncestor(*previous, next, restores);
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
