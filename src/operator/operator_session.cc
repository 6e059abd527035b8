#include "operator/operator_session.h"

#include <vector>

namespace keylease {

absl::StatusOr<OperatorSession> OperatorSession::Open(const std::string& cluster_directory) {
  OperatorSession session;
  KL_ASSIGN_OR_RETURN(session.cluster, deployment::ClusterClient::Open(cluster_directory));
  const deployment::ClusterDirectory& directory = session.cluster->GetDirectory();
  std::vector<client::GatewayRoute> routes;
  for (const v1::NodeDescription& gateway : directory.GetNodes(Role::kGateway)) {
    routes.push_back({gateway.address()});
  }
  KL_ASSIGN_OR_RETURN(session.gateways,
                      client::GatewayPool::Create(directory.GetOperatorTlsFiles(), routes, {}));
  return session;
}

}  // namespace keylease
