#include "net/node.h"

#include <unistd.h>

#include <ctime>
#include <map>

#include "base/status.h"
#include "keylease/v1/node.grpc.pb.h"
#include "net/frames/server.h"
#include "net/grpc/message_stream.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"

namespace keylease {
namespace {

class StatusService final : public v1::NodeService::CallbackService {
 public:
  StatusService(v1::NodeDescription description, const Node& node)
      : description_(std::move(description)), node_(node) {}

  grpc::ServerUnaryReactor* GetNodeStatus(grpc::CallbackServerContext* context,
                                          const v1::GetNodeStatusRequest* /*request*/,
                                          v1::NodeStatus* response) override {
    const absl::Status status = Authorize(*context, {Role::kOperator}).status();
    if (status.ok()) {
      response->set_name(description_.name());
      response->set_role(description_.role());
      response->set_pid(getpid());
      response->set_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
      node_.FillStatus(*response);
    }
    grpc::ServerUnaryReactor* reactor = context->DefaultReactor();
    reactor->Finish(ToGrpcStatus(status));
    return reactor;
  }

 private:
  const v1::NodeDescription description_;
  const Node& node_;
};

}  // namespace

// Accepts connections for gRPC, whose own listener stops for good at the limit on open file
// descriptors, and serves message streams on the same port.
class NodeServer::SharedPort {
 public:
  explicit SharedPort(const TlsContext& tls)
      : runtime_(AsioRuntime::Create({tls.GetFrameCredentials()})) {}
  ~SharedPort() { Close(); }

  absl::Status Open(const std::string& address, StreamService* stream_service) {
    return CallOnLoop(*runtime_, [&]() -> absl::Status {
      KL_ASSIGN_OR_RETURN(auto listener, runtime_->Listen(address));
      runtime_->SetOtherProtocolHandler([this](FileDescriptor socket) {
        ConnectionAcceptor::NewConnectionParameters parameters{.fd = socket.Release()};
        acceptor->HandleNewConnection(&parameters);
      });
      net::Server::Options options;
      if (stream_service != nullptr) {
        options = {.allowed_roles = {Role::kGateway, Role::kWorker},
                   .handle_stream = std::bind_front(&StreamService::ServeStream, stream_service,
                                                    std::ref(*runtime_))};
      }
      server_.emplace(*runtime_, std::move(listener), std::move(options));
      return absl::OkStatus();
    });
  }
  void Close() {
    CallOnLoop(*runtime_, [this] { server_.reset(); });
  }

  std::unique_ptr<ConnectionAcceptor> acceptor;

 private:
  const std::unique_ptr<AsioRuntime> runtime_;
  std::optional<net::Server> server_;
};

absl::StatusOr<std::unique_ptr<NodeServer>> NodeServer::Start(const v1::NodeConfig& config,
                                                              const TlsContext& tls,
                                                              const Node& node,
                                                              std::vector<grpc::Service*> services,
                                                              const ServerOptions& options) {
  auto server = std::make_unique<NodeServer>();
  server->status_service_ = std::make_unique<StatusService>(config.node(), node);
  services.push_back(server->status_service_.get());
  StreamService* stream_service = nullptr;
  for (grpc::Service* service : services) {
    if (auto* match = dynamic_cast<StreamService*>(service)) stream_service = match;
  }
  std::erase(services, stream_service);
  const std::string address = GetBindAddress(config, config.node().address());
  ServerOptions grpc_options = options;
  if (options.acceptor == nullptr) {
    server->port_ = std::make_unique<SharedPort>(tls);
    grpc_options.acceptor = &server->port_->acceptor;
  }
  KL_ASSIGN_OR_RETURN(server->server_, tls.StartServer(address, services, grpc_options));
  if (server->port_) KL_RETURN_IF_ERROR(server->port_->Open(address, stream_service));
  return server;
}

NodeServer::NodeServer() = default;

NodeServer::~NodeServer() {
  if (port_) port_->Close();
  if (server_) StopServer(*server_);
}

std::string GetBindAddress(const v1::NodeConfig& config, const std::string& address) {
  const std::string& listen_address = config.listen_address();
  if (listen_address.empty()) return address;
  return listen_address.substr(0, listen_address.rfind(':') + 1) +
         address.substr(address.rfind(':') + 1);
}

std::vector<v1::NodeDescription> GetPeers(const v1::NodeConfig& config, Role role) {
  std::vector<v1::NodeDescription> peers;
  for (const v1::NodeDescription& peer : config.peers()) {
    if (peer.role() == GetRoleName(role)) peers.push_back(peer);
  }
  return peers;
}

Endpoint GetEndpoint(const v1::NodeDescription& node) {
  return {node.address(), ParseRole(node.role()).value(), node.name()};
}

Endpoint GetEtcdEndpoint(const v1::NodeDescription& node) {
  return {node.etcd_client_address(), Role::kMetadata, node.name()};
}

std::vector<Endpoint> GetCoordinatorEndpoints(const v1::NodeConfig& config,
                                              const std::string& cell) {
  std::vector<Endpoint> endpoints;
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kCoordinator)) {
    if (peer.cell() == cell) endpoints.push_back(GetEndpoint(peer));
  }
  return endpoints;
}

std::vector<v1::StoreGroup> GetStoreGroups(const v1::NodeConfig& config) {
  std::map<uint32_t, v1::StoreGroup> groups_by_index;
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kStore)) {
    v1::StoreGroup& group = groups_by_index[peer.store_group()];
    group.set_index(peer.store_group());
    group.add_addresses(peer.address());
    group.add_node_names(peer.name());
  }
  std::vector<v1::StoreGroup> groups;
  groups.reserve(groups_by_index.size());
  for (auto& entry : groups_by_index) groups.push_back(std::move(entry.second));
  return groups;
}

}  // namespace keylease
