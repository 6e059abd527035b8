// Rebuilds the damaged pages of a backup's earlier snapshots.
#pragma once

#include "deployment/backup/backup_directory.h"

namespace keylease::deployment {

// Whether the object's content belongs in its page, and differs from its digest.
bool LacksContent(const v1::StoredObject& object);

// Returns the page with the contents that its listing or its damaged file still has. Without an
// intact listing, its names and tombstones may be corrupt.
v1::BackupPage SalvagePage(const BackupDirectory& directory, const std::string& digest);

// Rebuilds each missing or corrupt page from its listing, from what remains of its file, and from
// the objects of `source`, whose pages must be intact. A page is written only if it has its digest
// again. It stays damaged if none of the three has one of its objects.
absl::Status RepairPages(const BackupDirectory& directory, const v1::BackupIndex& source);

}  // namespace keylease::deployment
