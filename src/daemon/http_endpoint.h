// A node's Prometheus metrics and health check over HTTP.
#pragma once

#include <memory>

#include "common/node.h"

class CivetHandler;
class CivetServer;

namespace keylease::daemon {

// GET /metrics returns the Prometheus text format. GET /health returns 200 while the node serves,
// and otherwise 503 with the reason.
class HttpEndpoint {
 public:
  // Binds the port of the node's `metrics_address`. `node` must outlive the endpoint.
  static absl::StatusOr<std::unique_ptr<HttpEndpoint>> Start(const v1::NodeConfig& config,
                                                             const Node& node);
  ~HttpEndpoint();

 private:
  std::unique_ptr<CivetHandler> handler_;
  std::unique_ptr<CivetServer> server_;
};

}  // namespace keylease::daemon
