// The operator's steps that concern the identity of the stores' disks
// (store/client/disk_identity.h).
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "deployment/cluster_client.h"

namespace keylease::deployment {

// store::AssignIdentities for the stores of `registered_groups`, and with `includes_new_groups` for
// all stores of the topology.
absl::StatusOr<uint64_t> AssignDiskIdentities(const ClusterClient& cluster,
                                              const std::vector<v1::StoreGroup>& registered_groups,
                                              bool includes_new_groups,
                                              std::chrono::seconds timeout);

// Whether store group 0 serves from disks of an earlier release, and no disk has a restore epoch.
absl::StatusOr<bool> ServesFromLegacyDisks(const ClusterClient& cluster,
                                           std::chrono::seconds timeout);

// Precedes the first stamp of `registered_groups`, after which no other disk of an earlier release
// can take the position of one. Fails with FAILED_PRECONDITION if the last restore has replaced a
// group's disks, or if a record refers to an object that the stores lack.
absl::Status CheckLegacyDisksBelongTogether(const ClusterClient& cluster,
                                            const std::vector<v1::StoreGroup>& registered_groups,
                                            std::chrono::seconds timeout);

// Fails with DISK_FULL unless `group`, as etcd has it after ReconcileDiskIdentities, has a restore
// epoch.
absl::Status CheckRestoreEpochRecorded(const v1::StoreGroup& group);

// For metadata without a restore epoch. Fails with FAILED_PRECONDITION if a store that responds has
// belonged to metadata with one.
absl::Status CheckNoDiskIsRecorded(const ClusterClient& cluster);

// Gives empty stores a new restore epoch, or keeps that of an interrupted restore, and returns it.
// Fails with FAILED_PRECONDITION if a group has other data on several disks.
absl::StatusOr<uint64_t> AssignRestoreIdentity(const ClusterClient& cluster,
                                               std::chrono::seconds timeout);

// Whether a disk of each store group has an identity.
absl::StatusOr<bool> HasDiskIdentities(const ClusterClient& cluster, std::chrono::seconds timeout);

// Records that the set-aside directories `claimed_names` are of this cluster, so that the deletions
// of tenants apply to them. Returns those that are still unidentified. Each name has the form
// NODE/set-aside/NNNNNN. A directory that is identified already may be claimed again.
absl::StatusOr<std::vector<std::string>> ClaimSetAsideDirectories(
    const ClusterClient& cluster, const std::vector<std::string>& claimed_names,
    std::chrono::seconds timeout);

}  // namespace keylease::deployment
