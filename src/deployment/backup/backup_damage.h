// What a restore can still read of a snapshot that has missing, corrupt or unreadable files.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "deployment/backup/backup_directory.h"
#include "deployment/backup/file_verifier.h"

namespace keylease::deployment {

// Whether `status` is that of a missing or corrupt file, or of an unreadable sector.
bool IsFileDamage(const absl::Status& status);

// Reads the index's copy if the index is damaged. Without a copy, returns the index's error.
absl::StatusOr<v1::BackupIndex> ReadIndexOrCopy(const BackupDirectory& directory,
                                                const std::string& snapshot_id);

struct BackupDamage {
  // Of the damaged pages, and of the damaged files of objects.
  absl::flat_hash_set<std::string> file_digests;
  // The name and the digest of each object whose content is lost.
  std::set<std::pair<std::string, std::string>> lost_objects;
  // Of the damaged pages that have no intact listing, so that even their objects' names are lost.
  std::set<std::string> unlisted_page_digests;
};

// Reads the files of `index` that `verifier` has not found intact.
absl::StatusOr<BackupDamage> FindDamage(const BackupDirectory& directory,
                                        const v1::BackupIndex& index, const FileVerifier& verifier);

// Returns the page without the objects whose content `damage` has destroyed. Everything in the
// result is covered by a digest: that of the page, of its listing or of the object.
absl::StatusOr<v1::BackupPage> ReadRemainingPage(const BackupDirectory& directory,
                                                 const BackupDamage& damage,
                                                 const std::string& digest);

}  // namespace keylease::deployment
