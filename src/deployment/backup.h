// Backup and restore of a cluster. The stores hold a copy of all metadata but the unfinished jobs,
// so a backup is a copy of the stores, and a restore refills them and creates an empty etcd.
#pragma once

#include <filesystem>

#include "deployment/cluster_client.h"
#include "deployment/node_launcher.h"
#include "keylease/v1/backup.pb.h"

namespace keylease::deployment {

// Fails unless the cluster has every store of the backup, because records name a store by its
// address.
absl::Status CheckSameStores(const ClusterDirectory& directory, const v1::BackupIndex& index);

// Copies a running cluster to `output_directory`, and replaces the backup that is there. Objects
// that it already has are not transferred again. Refuses to replace the backup of another cluster,
// or one with a tenant that this cluster has lost.
absl::StatusOr<v1::BackupIndex> BackUpCluster(const ClusterClient& cluster,
                                              const std::filesystem::path& output_directory);

// Verifies every file of a backup, and fails with DATA_LOSS if one is missing or corrupt.
absl::StatusOr<v1::BackupIndex> VerifyBackup(const std::filesystem::path& backup_directory);

// Refuses a cluster that has data of its own, and may be repeated after an interruption. A local
// cluster must be stopped, and serves afterwards. Any other must run all nodes but its gateways.
absl::StatusOr<v1::BackupIndex> RestoreCluster(const ClusterClient& cluster,
                                               const std::filesystem::path& input_directory,
                                               const LaunchOptions& launch);

}  // namespace keylease::deployment
