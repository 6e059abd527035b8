// A tenant's calls for its circuits that need neither its keys nor its plans.
#pragma once

#include <string>

#include "client/gateway_pool.h"

namespace keylease::client {

// Deletes the name and its stored versions, or fails with NOT_FOUND. Accepted jobs finish, and
// results stay readable.
absl::Status DeleteCircuit(GatewayPool& gateways, const std::string& circuit_name);

}  // namespace keylease::client
