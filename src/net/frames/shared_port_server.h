// A node's gRPC services and its frame handler on one port.
#pragma once

#include <memory>
#include <vector>

#include "base/status.h"
#include "net/frames/frame_server.h"
#include "net/node.h"

namespace keylease::net {

// Use it like NodeServer.
class SharedPortServer {
 public:
  // `listener` comes from ListenOnAddress. `options.handle_other_protocol` is set here.
  static absl::StatusOr<std::unique_ptr<SharedPortServer>> Start(
      const v1::NodeConfig& config, const TlsContext& tls, const Node& node,
      std::vector<grpc::Service*> services, FileDescriptor listener, FrameServer::Options options) {
    auto server = std::make_unique<SharedPortServer>();
    KL_ASSIGN_OR_RETURN(
        server->grpc_server_,
        NodeServer::Start(config, tls, node, std::move(services), {&server->grpc_acceptor_}));
    options.handle_other_protocol = [acceptor = server->grpc_acceptor_.get(),
                                     listener_descriptor = listener.Get()](FileDescriptor socket) {
      ConnectionAcceptor::NewConnectionParameters parameters{listener_descriptor, socket.Release()};
      acceptor->HandleNewConnection(&parameters);
    };
    server->frame_server_ = std::make_unique<FrameServer>(std::move(listener), std::move(options));
    return server;
  }

 private:
  std::unique_ptr<ConnectionAcceptor> grpc_acceptor_;
  std::unique_ptr<NodeServer> grpc_server_;
  std::unique_ptr<FrameServer> frame_server_;
};

}  // namespace keylease::net
