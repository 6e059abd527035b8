// Rebuilds the damaged pages of a backup's earlier snapshots.
#pragma once

#include "deployment/backup/backup_directory.h"

namespace keylease::deployment {

// Rebuilds each missing or corrupt page from its listing, from what remains of its file, and from
// the objects of `source`, whose pages must be intact. A page is written only if it has its digest
// again. It stays damaged if none of the three has one of its objects.
absl::Status RepairPages(const BackupDirectory& directory, const v1::BackupIndex& source);

}  // namespace keylease::deployment
