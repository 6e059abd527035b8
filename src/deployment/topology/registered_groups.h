// Compares the topology's store groups with those of the metadata. They differ after an undone
// restore, and in a new or old copy of the cluster directory.
#pragma once

#include <vector>

#include "deployment/cluster_directory.h"
#include "keylease/v1/store.pb.h"

namespace keylease::deployment {

// Fails with FAILED_PRECONDITION if the topology lacks a group that the metadata uses, or reuses
// the number of a merged one. Adds to the directory's topology each decommissioning that it lacks.
absl::Status CompareStoreGroups(const ClusterDirectory& directory,
                                const std::vector<v1::StoreGroup>& registered_groups);

// The groups that `directory` lacks, and that the metadata used at the last comparison. A topology
// may have their stores again, even if `directory` has them as decommissioned.
std::vector<v1::StoreGroup> ListMissingGroups(const ClusterDirectory& directory);

}  // namespace keylease::deployment
