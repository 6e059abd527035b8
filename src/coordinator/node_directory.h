// Changes of the NodeDirectory, and the routes that keep a shard from being removed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/coordinator.pb.h"

namespace keylease::coordinator {

// Returns `current` with the coordinators and gateways of `published`. A removed shard returns if
// it has a coordinator there. Fails if `published` lacks a shard that is not removed.
absl::StatusOr<v1::NodeDirectory> ReplaceNodes(v1::NodeDirectory current,
                                               const v1::NodeDirectory& published);

// Has no effect unless `shard` is draining.
v1::NodeDirectory RemoveDrainingShard(v1::NodeDirectory directory, const std::string& shard);

// `parts` has each shard's response to GetShard, by name. Once every shard knows that `shard` is
// draining, no tenant's route can come to include it. So it may be removed if the result has no
// tenant. The tenants that it owns are divided among `target_shards`, which must not be empty.
v1::DecommissionShardResponse ListTenantsRoutedThrough(
    const std::string& shard, const std::map<std::string, v1::GetShardResponse>& parts,
    const std::vector<std::string>& target_shards);

}  // namespace keylease::coordinator
