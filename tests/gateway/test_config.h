// The configuration of a simulated gateway.
#pragma once

#include "net/node.h"

namespace keylease::gateway {

// Its only peer is the node "coordinator" of the main shard.
inline v1::NodeConfig MakeGatewayConfig() {
  v1::NodeConfig config;
  v1::NodeDescription& coordinator = *config.add_peers();
  coordinator.set_cell(kMainShard);
  coordinator.set_name("coordinator");
  coordinator.set_role("coordinator");
  coordinator.set_address("coordinator");
  return config;
}

}  // namespace keylease::gateway
