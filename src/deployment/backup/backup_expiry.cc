#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/backup_directory.h"

namespace keylease::deployment {
namespace {

using Digests = absl::flat_hash_set<std::string>;

// Adds the digests of the snapshot's files, and verifies each file that `digests` lacked.
absl::Status AddFileDigests(const BackupDirectory& directory, const std::string& snapshot_id,
                            Digests& digests) {
  KL_ASSIGN_OR_RETURN(const v1::BackupIndex index, directory.ReadIndex(snapshot_id));
  for (const std::string& page_digest : index.page_digests()) {
    digests.insert(page_digest);
    KL_ASSIGN_OR_RETURN(const v1::BackupPage page, directory.ReadPage(page_digest));
    for (const v1::StoredObject& object : page.objects()) {
      const bool has_new_file =
          object.size() != object.content().size() && digests.insert(object.digest()).second;
      if (has_new_file) KL_RETURN_IF_ERROR(directory.ReadContent(object.digest()).status());
    }
  }
  return absl::OkStatus();
}

}  // namespace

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
  Digests digests;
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
        directory.MarkIfDamaged(AddFileDigests(directory, id, digests)),
        fmt::format("nothing was removed, because snapshot {} would be kept and is damaged; take a "
                    "new backup and keep fewer, or remove that file",
                    id)));
  }
  for (const std::string& id : expiry.removed_ids) KL_RETURN_IF_ERROR(directory.RemoveSnapshot(id));
  KL_RETURN_IF_ERROR(directory.RemoveContentExcept(digests));
  return expiry;
}

}  // namespace keylease::deployment
