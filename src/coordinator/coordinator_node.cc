#include "coordinator/coordinator_node.h"

#include <fmt/format.h>

#include "coordinator/coordinator.h"
#include "metadata/etcd_client.h"
#include "net/node_host.h"
#include "runtime/blocking.h"
#include "store/client/quorum_store.h"

namespace keylease::coordinator {
namespace {

Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateNode(v1::NodeConfig config,
                                                             Runtime& runtime) {
  CoordinatorEnvironment environment;
  KL_CO_ASSIGN_OR_RETURN(environment.etcd_members, metadata::ConnectToEtcd(runtime, config));
  environment.create_store_client = [](Runtime& client_runtime, bool is_background) {
    return store::CreateQuorumStore(client_runtime, {.is_background = is_background});
  };
  co_return Coordinator::Create(runtime, std::move(config), std::move(environment));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartCoordinator(const v1::NodeConfig& config) {
  return HostNode(config, {}, std::bind_front(CreateNode, config));
}

}  // namespace keylease::coordinator
