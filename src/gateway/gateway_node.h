// The gateway role.
#pragma once

#include <memory>

#include "net/node.h"

namespace keylease::gateway {

absl::StatusOr<std::unique_ptr<Node>> StartGateway(const v1::NodeConfig& config);

}  // namespace keylease::gateway
