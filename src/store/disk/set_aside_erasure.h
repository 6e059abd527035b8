// Applies the deletions of tenants to a store's set-aside data.
#pragma once

#include <string>
#include <vector>

#include "keylease/v1/store.pb.h"
#include "store/disk/data_directory.h"

namespace keylease::store {

// Set-aside data without a cluster identifier, which is not known to be of this cluster.
struct UnidentifiedData {
  DataDirectory directory;
  v1::History history;
  // Each tenant's first and last audit block, job record and result. They contain times and random
  // numbers, so another cluster creates none with the same name and digest.
  std::vector<v1::StoredObject> sample_objects;
};

// `history` is that of `directory`. Omits the data whose history cannot be read.
absl::StatusOr<std::vector<UnidentifiedData>> ListUnidentifiedData(const DataDirectory& directory,
                                                                   const v1::History& history,
                                                                   uint64_t incarnation);
// Records durably that `data` is of the cluster of `history`.
absl::Status RecordRelatedHistory(const UnidentifiedData& data, const v1::History& history);

// Erases the objects and inputs of `tenants` from the set-aside directories of `directory` whose
// history has `cluster_id`. In another cluster, the same identifier is another tenant, so an empty
// `cluster_id` also needs RecordRelatedHistory. No other tombstone may be applied there: those of
// jobs and keys also cover what a restore has lost. Idempotent; a failure in one directory does not
// stop the rest.
absl::Status EraseTenantsFromSetAsideData(const DataDirectory& directory,
                                          const std::string& cluster_id,
                                          const std::vector<std::string>& tenants,
                                          uint64_t incarnation);

}  // namespace keylease::store
