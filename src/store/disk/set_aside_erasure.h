// Applies the deletions of tenants to a store's set-aside data.
#pragma once

#include <string>
#include <vector>

#include "keylease/v1/store.pb.h"
#include "store/disk/data_directory.h"

namespace keylease::store {

// Returns the set-aside directories of `directory` that name no cluster, and that are not known to
// be of the cluster of its `identity`. Only earlier releases wrote such data.
absl::StatusOr<std::vector<DataDirectory>> ListUnidentifiedDirectories(
    const DataDirectory& directory, const v1::DiskIdentity& identity);

// Returns each tenant's first and last audit block, job record and result. They contain times and
// random numbers, so another cluster creates none with the same name and digest. A corrupt index
// gives fewer.
std::vector<v1::StoredObject> SampleObjects(const DataDirectory& set_aside, uint64_t incarnation);

// Records durably that `set_aside` is of the cluster `cluster_id`.
absl::Status ClaimDirectory(const DataDirectory& set_aside, const std::string& cluster_id);

// Erases the objects and inputs of `tenants` from the set-aside directories of `directory` that are
// of the cluster of its `identity`. In another cluster, the same identifier is another tenant. No
// other tombstone may be applied there: those of jobs and keys also cover what a restore has lost.
// Idempotent; a failure in one directory does not stop the rest.
absl::Status EraseTenantsFromSetAsideData(const DataDirectory& directory,
                                          const v1::DiskIdentity& identity,
                                          const std::vector<std::string>& tenants,
                                          uint64_t incarnation);

}  // namespace keylease::store
