// Which slots a spare may take in a cluster with zones.
#pragma once

#include <string>
#include <vector>

#include "keylease/v1/node.pb.h"

namespace keylease {

// Returns false if replacing `lost_name` with `spare` would give the spare's zone a majority of
// `member_names`, and more of them than any zone has now. Nothing would reverse that after the lost
// node's return. `nodes` has the members' zones.
bool KeepsZoneSpread(const std::vector<v1::NodeDescription>& nodes,
                     const google::protobuf::RepeatedPtrField<std::string>& member_names,
                     const std::string& lost_name, const v1::NodeDescription& spare);

}  // namespace keylease
