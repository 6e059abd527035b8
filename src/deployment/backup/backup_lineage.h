// Keeps the snapshots of one backup directory on one line of descent, because a restore takes the
// newest and an expiry keeps it.
#pragma once

#include "deployment/backup/backup_directory.h"
#include "deployment/cluster_client.h"

namespace keylease::deployment {

// Fails with FAILED_PRECONDITION unless the state of `cluster` descends from the newest intact
// snapshot of `directory`, directly or through restores. `next` describes that state, and needs no
// pages.
absl::Status CheckDescendsFromSnapshots(const ClusterClient& cluster,
                                        const BackupDirectory& directory,
                                        const v1::BackupIndex& next);

}  // namespace keylease::deployment
