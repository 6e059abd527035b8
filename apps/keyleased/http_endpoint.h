// A node's Prometheus metrics and health check over HTTP.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "net/node.h"

namespace keylease::daemon {

// GET /metrics returns the Prometheus text format. GET /health returns 200 while the node serves,
// and otherwise 503 with the reason.
class HttpEndpoint {
 public:
  // Binds the port of the node's `metrics_address`. `node` must outlive the endpoint. Call it
  // once per process.
  static absl::StatusOr<std::unique_ptr<HttpEndpoint>> Start(const v1::NodeConfig& config,
                                                             const Node& node);
  // Later requests get 503. The server itself ends with the process, because stopping it would
  // delay every shutdown by up to its polling interval of 2 s.
  ~HttpEndpoint();

 private:
  class RequestHandler;

  RequestHandler* handler_ = nullptr;
};

}  // namespace keylease::daemon
