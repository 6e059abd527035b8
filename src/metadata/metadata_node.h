// The metadata role.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "absl/status/statusor.h"
#include "net/node.h"

namespace keylease::metadata {

// Starts the supervisor of one etcd member. The node serves while its member has a quorum.
absl::StatusOr<std::unique_ptr<Node>> StartMetadata(const v1::NodeConfig& config);

}  // namespace keylease::metadata
