// Backup and restore of a cluster. The stores hold a copy of all metadata but the unfinished jobs,
// so a backup is a copy of the stores, and a restore refills them and creates an empty etcd.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "deployment/cluster_client.h"
#include "deployment/topology/node_launcher.h"
#include "keylease/v1/backup.pb.h"
#include "store/client/object_store.h"

namespace keylease::deployment {

// A record copy or an audit block replaces its predecessors with a tombstone that ends at its own
// name. A page may have that tombstone without the object, because the two were read at different
// times or from different replicas. Returns the least such name, or else the end of the page.
std::string FindMissedSuccessor(const store::ScanResult& scan);

// Fails unless the cluster has every store of the backup, because records name a store by its
// address.
absl::Status CheckSameStores(const ClusterDirectory& directory, const v1::BackupIndex& index);

// Adds a snapshot of a running cluster to `output_directory`, and removes nothing. Objects that it
// already has are not transferred again, and unchanged ranges of jobs and audit blocks are read
// only in the directory. It repairs the damaged files that it or a verification has found. Fails
// with FAILED_PRECONDITION if the cluster does not descend from the newest snapshot there, and with
// DATA_LOSS if the stores lack an object that a record refers to. The result's `losses` name what
// else the stores have lost.
absl::StatusOr<v1::BackupIndex> BackUpCluster(const ClusterClient& cluster,
                                              const std::filesystem::path& output_directory);

struct StoreInventory {
  // Describes the objects that a record refers to and the stores lack. Empty if there are none.
  std::string missing_summary;
  // As in BackupContents.
  std::map<std::string, v1::RestoreRecord> restores;
  // As in TenantCreations.
  std::map<uint32_t, uint64_t> first_tenant_unix_ms_by_group;
  // Describes TenantCreations::inherited_jobs. Empty if there are none.
  std::string inherited_job_summary;
};

// Scans a running cluster as a backup does, but reads only the records, and keeps no copy.
absl::StatusOr<StoreInventory> TakeStoreInventory(const ClusterClient& cluster);

struct BackupExpiry {
  // Oldest first.
  std::vector<std::string> removed_ids;
  std::vector<std::string> kept_ids;
  // Those of `kept_ids` that are kept because the `losses` of the newest snapshot name them.
  std::vector<std::string> irreplaceable_ids;
};

// Removes all but the newest `kept_count` snapshots and the irreplaceable ones, and then the
// content that no snapshot has. Fails with DATA_LOSS, and removes nothing, if a file of a kept
// snapshot is missing or corrupt. It may be repeated after an interruption.
absl::StatusOr<BackupExpiry> ExpireBackup(const std::filesystem::path& backup_directory,
                                          size_t kept_count);

// Fails with DATA_LOSS if a file of the snapshot is missing or corrupt, or if it lacks an object
// that one of its records refers to. Here and below, an empty `snapshot_id` selects the newest,
// and fails with DATA_LOSS if that has `losses`. Here it also verifies all earlier snapshots.
absl::StatusOr<v1::BackupIndex> VerifyBackup(const std::filesystem::path& backup_directory,
                                             const std::string& snapshot_id = {});

// Earlier releases saved a backup even if it lacked objects that its records refer to. kAccept also
// accepts the `losses` of the newest snapshot, and omits the objects of damaged files.
enum class MissingObjects { kRefuse, kAccept };

struct RestoreReport {
  v1::BackupIndex index;
  // Describes each snapshot and coordinator whose copy of the ledger could not be read.
  std::vector<std::string> unread_ledger_copies;
  // Whether the coordinators have kept their disks since the backup. Otherwise every copy of the
  // ledger may lack later facts.
  bool has_complete_logs = false;
  // Describes what MissingObjects::kAccept has left out, or is empty. It names the file that lists
  // all of that.
  std::string unrestored_summary;
};

// Refuses a cluster that has data of its own, and may be repeated after an interruption. A local
// cluster must be stopped, and serves afterwards. Any other must run all nodes but its gateways.
absl::StatusOr<RestoreReport> RestoreCluster(
    const ClusterClient& cluster, const std::filesystem::path& input_directory,
    const LaunchOptions& launch, MissingObjects missing_objects = MissingObjects::kRefuse,
    const std::string& snapshot_id = {});

}  // namespace keylease::deployment
