// Finds the identity of a store group that etcd has not recorded: at an upgrade, or at `cluster
// init` after the loss of all metadata.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "store/client/disk_identity.h"

namespace keylease::store {

struct DiscoveredIdentity {
  // Absent if no disk has data of the cluster.
  std::optional<v1::DiskIdentity> identity;
  // The disks of an earlier release that belong to it, although a power loss has left them no
  // common legacy identifier.
  std::set<std::string> joined_names;
};

// `states` has every store of the group, and the configured `cluster_id` may be empty. Two disks
// that agree decide, or else the only one with data. Fails with FAILED_PRECONDITION if that is
// ambiguous.
absl::StatusOr<DiscoveredIdentity> DiscoverIdentity(const DiskStates& states,
                                                    const std::string& cluster_id);

}  // namespace keylease::store
