#include "apps/keyleased/http_endpoint.h"

#include <CivetServer.h>
#include <fmt/format.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "absl/synchronization/mutex.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/metrics.h"
#include "base/status.h"
#include "net/hosted_node.h"
#include "net/pki.h"

namespace keylease::daemon {

class HttpEndpoint::RequestHandler final : public CivetHandler {
 public:
  RequestHandler(const v1::NodeConfig& config, const Node& node)
      : identity_path_(config.tls().identity()), node_(&node) {}

  void ReleaseNode() {
    const absl::MutexLock lock(&mutex_);
    node_ = nullptr;
  }

  bool handleGet(CivetServer* /*server*/, mg_connection* connection) override {
    const std::string response = HandleRequest(mg_get_request_info(connection)->local_uri);
    mg_write(connection, response.data(), response.size());
    return true;
  }

 private:
  static std::string FormatResponse(std::string_view status, const std::string& body) {
    return fmt::format(
        "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
        "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
        status, body.size(), body);
  }

  std::string HandleRequest(std::string_view path) {
    constexpr std::string_view kUnavailable = "503 Service Unavailable";
    const absl::MutexLock lock(&mutex_);
    if (node_ == nullptr) return FormatResponse(kUnavailable, "stopping\n");
    v1::NodeStatus status;
    node_->FillStatus(status);
    const int64_t expiry_unix_seconds =
        GetExpiryUnixSeconds(ReadFile(identity_path_).value_or("")).value_or(0);
    if (expiry_unix_seconds * 1000 <= static_cast<int64_t>(GetUnixMilliseconds())) {
      ReportProblem(status,
                    "the certificate in " + identity_path_ + " has expired or is unreadable");
    }
    if (path == "/metrics") {
      UpdateProcessMetrics(status, expiry_unix_seconds);
      return FormatResponse("200 OK",
                            prometheus::TextSerializer().Serialize(GetMetricRegistry()->Collect()));
    }
    if (path != "/health")
      return FormatResponse("404 Not Found", "the paths are /metrics and /health\n");
    if (status.is_degraded()) {
      return FormatResponse(kUnavailable, "degraded: " + status.detail() + "\n");
    }
    return status.serving() ? FormatResponse("200 OK", "serving\n")
                            : FormatResponse(kUnavailable, "recovering: " + status.detail() + "\n");
  }

  static void UpdateProcessMetrics(const v1::NodeStatus& status, int64_t expiry_unix_seconds) {
    GetGauge("node_serving", "1 while the node serves, 0 while it recovers.").Set(status.serving());
    GetGauge("node_degraded", "1 while the node serves but cannot do all of its job.")
        .Set(status.is_degraded());
    GetGauge("node_leader", "1 on the active coordinator and the etcd leader.")
        .Set(status.leader());
    GetGauge("process_cpu_seconds", "User and system time of the process.")
        .Set(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    double virtual_page_count = 0;
    double resident_page_count = 0;
    std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
    GetGauge("process_resident_bytes", "Resident set size of the process.")
        .Set(resident_page_count * getpagesize());
    GetGauge("certificate_expiry_unix_seconds", "When the node's certificate expires.")
        .Set(expiry_unix_seconds);
  }

  const std::string identity_path_;

  absl::Mutex mutex_;
  const Node* node_ ABSL_GUARDED_BY(mutex_);
};

absl::StatusOr<std::unique_ptr<HttpEndpoint>> HttpEndpoint::Start(const v1::NodeConfig& config,
                                                                  const Node& node) {
  const std::string address = GetBindAddress(config, config.node().metrics_address());
  static CivetServer* server = nullptr;
  try {
    server = new CivetServer(std::vector<std::string>{"listening_ports", address, "num_threads",
                                                      "2", "request_timeout_ms", "3000"});
  } catch (const CivetException&) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("cannot listen on {}: the address is in use or not local", address));
  }
  auto endpoint = std::make_unique<HttpEndpoint>();
  endpoint->handler_ = new RequestHandler(config, node);
  server->addHandler("", endpoint->handler_);
  return endpoint;
}

HttpEndpoint::~HttpEndpoint() { handler_->ReleaseNode(); }

}  // namespace keylease::daemon
