// The order of a cluster's latest backups, which must not depend on the operator's clock.
//
// DIR/backup-order has one line per backup, in the order in which their copies ended: its
// identifier, and that of the last line at its start. A lost line only leaves an order unknown.
#pragma once

#include <string>

#include "deployment/cluster_directory.h"

namespace keylease::deployment {

// Empty if no backup is recorded.
std::string ReadLatestBackupId(const ClusterDirectory& directory);

// `predecessor_id` is the result of ReadLatestBackupId at the start of the backup.
absl::Status RecordBackup(const ClusterDirectory& directory, const std::string& backup_id,
                          const std::string& predecessor_id);

// Whether `earlier_id` is known to have ended before `later_id` started.
bool IsEarlierBackup(const ClusterDirectory& directory, const std::string& earlier_id,
                     const std::string& later_id);

}  // namespace keylease::deployment
