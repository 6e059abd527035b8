// The placement of replicas in zones, and the losses that a topology survives.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "keylease/v1/topology.pb.h"

namespace keylease::deployment {

// Gives a group to each store that has a zone but no `store_group`: the one in `fixed_groups`,
// which is by node name, or else one that has the fewest stores of that zone.
v1::Topology AssignStoreGroups(v1::Topology topology,
                               const std::map<std::string, uint32_t>& fixed_groups);

// Returns the stores to which a new cluster directory would give another group than `configured`,
// which is the result of AssignStoreGroups for `file_topology`.
std::vector<std::string> ListStoresNeedingGroup(const v1::Topology& file_topology,
                                                const v1::Topology& configured);

// The other functions require a topology that DescribeNodes accepts.

// Fails if the loss of one zone would stop the metadata nodes, a store group or a shard, and a more
// even placement has fewer of its nodes there. The nodes in `exempt_names` cannot be moved.
absl::Status CheckZoneSpread(const v1::Topology& topology,
                             const std::set<std::string>& exempt_names);

// By zone or host, why its loss stops jobs, as in "2 of the 3 stores of group 0". The list is empty
// if the cluster survives that loss.
using OutageCauses = std::map<std::string, std::vector<std::string>>;
OutageCauses FindZoneOutages(const v1::Topology& topology);
OutageCauses FindHostOutages(const v1::Topology& topology);

}  // namespace keylease::deployment
