// Runs a HostedNode in production.
#pragma once

#include "net/grpc/rpc.h"
#include "net/hosted_node.h"
#include "net/node.h"
#include "runtime/asio/asio_runtime.h"

namespace keylease {

struct NodeHostOptions {
  // HostNode sets `credentials`.
  RuntimeOptions runtime;
  // HostNode sets `acceptor`.
  ServerOptions grpc;
};

// Creates a runtime, awaits `create_node` on its loop and serves the node's gRPC services, if it
// has any. The result reports a loop that does not respond as a problem. Its destructor awaits
// PrepareToStop, ends the gRPC calls, destroys the node on the loop and waits for the pools.
absl::StatusOr<std::unique_ptr<Node>> HostNode(const v1::NodeConfig& config,
                                               NodeHostOptions options,
                                               const NodeFactory& create_node);

}  // namespace keylease
