// The step of a restore that writes a backup's objects to empty stores.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>

#include "deployment/backup/backup_contents.h"
#include "deployment/cluster_client.h"
#include "store/client/quorum_store.h"

namespace keylease::deployment {

// Returns the restores that the data in `groups` has been through, by object name and so in order.
absl::StatusOr<std::map<std::string, v1::RestoreRecord>> ListRestoreRecords(
    const ClusterClient& cluster, const std::vector<v1::StoreGroup>& groups,
    const store::QuorumOptions& options = {});

// Returns the record that a restore of this backup has written to the stores, if there is one.
absl::StatusOr<std::optional<v1::RestoreRecord>> FindRestoreRecord(const ClusterClient& cluster,
                                                                   const BackupContents& backup,
                                                                   std::chrono::seconds timeout);

// Refuses stores that hold anything but what an interrupted call has written. Each active tenant's
// record is written with `is_restoring`, any `min_generation` and the size of its restored jobs, so
// no coordinator ever has it without them. `timeout` limits each wait for a coordinator or a store.
// `ledger` is the union of all copies.
absl::StatusOr<v1::RestoreRecord> RefillStores(const ClusterClient& cluster,
                                               const BackupContents& backup,
                                               const v1::Ledger& ledger, uint64_t restore_epoch,
                                               std::chrono::seconds timeout);

}  // namespace keylease::deployment
