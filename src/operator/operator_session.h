// An operator's connections to a cluster's coordinators and gateways.
#pragma once

#include <memory>
#include <string>

#include "client/connection/gateway_pool.h"
#include "deployment/cluster_client.h"

namespace keylease {

struct OperatorSession {
  static absl::StatusOr<OperatorSession> Open(const std::string& cluster_directory);

  std::unique_ptr<deployment::ClusterClient> cluster;
  // With the operator's certificate.
  std::unique_ptr<client::GatewayPool> gateways;
};

}  // namespace keylease
