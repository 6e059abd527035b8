#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/backup_directory.h"
#include "deployment/backup/file_verifier.h"

namespace keylease::deployment {

absl::StatusOr<BackupExpiry> ExpireBackup(const std::filesystem::path& backup_directory,
                                          size_t kept_count) {
  if (kept_count == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "at least 1 snapshot must be kept, not 0");
  }
  KL_ASSIGN_OR_RETURN(const auto directory, BackupDirectory::OpenForExpiry(backup_directory));
  // This fails for a directory without snapshots, whose content may be all that is left of them.
  KL_ASSIGN_OR_RETURN(const v1::BackupIndex newest, directory.ReadIndex());
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> ids, directory.ListSnapshots());
  BackupExpiry expiry;
  FileVerifier verifier(directory);
  for (size_t index = 0; index < ids.size(); ++index) {
    const std::string& id = ids[index];
    if (ids.size() - index > kept_count) {
      if (std::ranges::count(newest.losses(), id, &v1::SnapshotLoss::snapshot_id) == 0) {
        expiry.removed_ids.push_back(id);
        continue;
      }
      expiry.irreplaceable_ids.push_back(id);
    }
    expiry.kept_ids.push_back(id);
    KL_RETURN_IF_ERROR(AddContext(
        verifier.VerifySnapshot(id),
        fmt::format("nothing was removed, because snapshot {0} would be kept and is damaged; the "
                    "next backup repairs what the cluster still has. Otherwise keep fewer, or "
                    "remove snapshots/{0}",
                    id)));
  }
  for (const std::string& id : expiry.removed_ids) KL_RETURN_IF_ERROR(directory.RemoveSnapshot(id));
  KL_RETURN_IF_ERROR(directory.RemoveContentExcept(verifier.GetIntactDigests()));
  return expiry;
}

}  // namespace keylease::deployment
