// Decides whether a new backup may replace the one in its directory. A scheduled backup of a
// cluster that has lost data must not destroy the only copy of that data.
#pragma once

#include <string>

#include "deployment/backup/backup_contents.h"
#include "deployment/cluster_directory.h"

namespace keylease::deployment {

// The part of the check that needs no object. `next` has its cluster, groups and tenants.
absl::Status CheckSameCluster(const v1::BackupIndex& previous, const v1::BackupIndex& next);

struct BackupReplacement {
  // Unless it is empty, the previous backup may have the only copy of an object, and must be
  // preserved. These are the digests of all its files.
  absl::flat_hash_set<std::string> preserved_digests;
};

// Fails with FAILED_PRECONDITION unless `next`, which is in `directory` but not committed, has each
// object of the previous backup, or that object may have been deleted or refused. `used_digests`
// are those of its files.
absl::StatusOr<BackupReplacement> CheckNothingIsLost(
    const ClusterDirectory& cluster, const BackupDirectory& directory, const BackupContents& next,
    const absl::flat_hash_set<std::string>& used_digests);

}  // namespace keylease::deployment
