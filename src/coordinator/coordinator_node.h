// The coordinator role.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "absl/status/statusor.h"
#include "net/node.h"

namespace keylease::coordinator {

// Starts as a standby, and leads its shard whenever it wins the election.
absl::StatusOr<std::unique_ptr<Node>> StartCoordinator(const v1::NodeConfig& config);

}  // namespace keylease::coordinator
