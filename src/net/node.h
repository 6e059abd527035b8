// What every server role has in common.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "keylease/v1/common.pb.h"
#include "keylease/v1/node.pb.h"
#include "net/grpc/rpc.h"

namespace keylease {

// A running role. Its destructor stops it.
class Node {
 public:
  virtual ~Node() = default;
  // Sets `serving` and the fields of this role. Thread-safe and quick.
  virtual void FillStatus(v1::NodeStatus& status) const = 0;
};

// A node's gRPC server: the role's services and v1::NodeService. Declare it as the node's last
// member, so that it stops first. Its destructor cancels calls and waits for their handlers.
class NodeServer {
 public:
  static absl::StatusOr<std::unique_ptr<NodeServer>> Start(const v1::NodeConfig& config,
                                                           const TlsContext& tls, const Node& node,
                                                           std::vector<grpc::Service*> services,
                                                           const ServerOptions& options = {});
  NodeServer();
  ~NodeServer();

 private:
  class SharedPort;

  std::unique_ptr<SharedPort> port_;
  std::unique_ptr<grpc::Service> status_service_;
  std::unique_ptr<grpc::Server> server_;
};

// Returns the port of `address`, one of the node's own, on the host that the node binds.
std::string GetBindAddress(const v1::NodeConfig& config, const std::string& address);

std::vector<v1::NodeDescription> GetPeers(const v1::NodeConfig& config, Role role);
// Requires a valid role.
Endpoint GetEndpoint(const v1::NodeDescription& node);
// The client port of the etcd that a metadata node runs, with that node's certificate.
Endpoint GetEtcdEndpoint(const v1::NodeDescription& node);
std::vector<Endpoint> GetCoordinatorEndpoints(const v1::NodeConfig& config,
                                              const std::string& cell);
// In order of index.
std::vector<v1::StoreGroup> GetStoreGroups(const v1::NodeConfig& config);

}  // namespace keylease
