// The data directories of a local cluster's decommissioned stores.
#pragma once

#include <string>
#include <vector>

#include "deployment/cluster_directory.h"

namespace keylease::deployment {

// Erases those of `removed_names`, and those of `group` that an interrupted call has left, whose
// nodes it adds to `removed_names`. The group must be merged, and its nodes stopped.
absl::Status EraseRemovedDisks(const ClusterDirectory& directory, uint32_t group,
                               std::vector<std::string>& removed_names);

}  // namespace keylease::deployment
