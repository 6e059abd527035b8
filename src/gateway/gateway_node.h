// The gateway role: it authenticates tenants, enforces their limits, validates what they send and
// moves it to and from the stores. It keeps no state that a restart would lose.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "net/node.h"

namespace keylease::gateway {

absl::StatusOr<std::unique_ptr<Node>> StartGateway(const v1::NodeConfig& config);

}  // namespace keylease::gateway
