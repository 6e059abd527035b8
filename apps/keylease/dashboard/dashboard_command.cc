// `keylease cluster dashboard`: a read-only page on loopback.

#include <CivetServer.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <map>
#include <optional>

#include "apps/keylease/cluster_options.h"
#include "apps/keylease/cluster_views.h"
#include "apps/keylease/commands.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

constexpr double kSampleIntervalSeconds = 1;

struct DashboardOptions {
  std::string directory;
  uint16_t port = 0;
  bool prints_json = false;
};

struct HttpResponse {
  int status_code;
  std::string content_type;
  std::string body;
};

HttpResponse MakeJsonResponse(const CommandResult& result) {
  if (!result.ok()) return {503, "text/plain", std::string(result.status().message())};
  return {200, "application/json",
          result->json.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

// Another site can make its own name resolve to loopback, and then read the page under that name.
bool IsLoopbackHost(const char* host_header) {
  const std::string_view host = host_header != nullptr ? host_header : "";
  const std::string_view name = host.substr(0, host.rfind(':'));
  return name == "127.0.0.1" || name == "localhost";
}

// civetweb refuses every method but GET.
class DashboardHandler final : public CivetHandler {
 public:
  explicit DashboardHandler(std::string directory) : directory_(std::move(directory)) {}

  bool handleGet(CivetServer* /*server*/, mg_connection* connection) override {
    // CivetWeb's stacks have 100 KiB, and gRPC runs handshakes on the thread of any blocking call.
    const HttpResponse response =
        IsLoopbackHost(mg_get_header(connection, "Host"))
            ? std::async(std::launch::async, &DashboardHandler::HandleRequest, this,
                         mg_get_request_info(connection)->local_uri)
                  .get()
            : HttpResponse{403, "text/plain", "the Host header must be 127.0.0.1 or localhost"};
    const std::string bytes = fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: {}\r\n"
        "Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"
        "X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n{}",
        response.status_code, mg_get_response_code_text(connection, response.status_code),
        response.content_type, response.body.size(), response.body);
    mg_write(connection, bytes.data(), bytes.size());
    return true;
  }

 private:
  HttpResponse HandleRequest(const std::string& path) const {
    if (path == "/pool.json" || path == "/nodes.json") {
      // Each request reads the directory, so added nodes and renewed certificates take effect.
      const auto cluster = deployment::ClusterClient::Open(directory_);
      if (!cluster.ok()) return MakeJsonResponse(cluster.status());
      return MakeJsonResponse(path == "/pool.json" ? SampleShard(**cluster, kSampleIntervalSeconds)
                                                   : DescribeNodes(**cluster));
    }
    if (path == "/") return {200, "text/html", assets_.at("index")};
    if (path == "/script.js") return {200, "text/javascript", assets_.at("script")};
    if (path == "/style.css") return {200, "text/css", assets_.at("style")};
    return {404, "text/plain", "no such page"};
  }

  const std::string directory_;
  const std::map<std::string, std::string> assets_ = {
#include "dashboard_assets.inc"
  };
};

CommandResult RunDashboard(const DashboardOptions& options) {
  KL_RETURN_IF_ERROR(deployment::ClusterClient::Open(options.directory).status());
  std::signal(SIGPIPE, SIG_IGN);
  DashboardHandler handler(options.directory);
  std::optional<CivetServer> server;
  try {
    server.emplace(std::vector<std::string>{
        "listening_ports", fmt::format("127.0.0.1:{}", options.port), "num_threads", "16"});
  } catch (const CivetException&) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("cannot listen on 127.0.0.1:{}; choose another --port", options.port));
  }
  server->addHandler("", handler);
  const std::string url = fmt::format("http://127.0.0.1:{}/", server->getListeningPorts().front());
  fmt::print("{}\n", options.prints_json ? Json{{"url", url}}.dump() : url);
  std::fflush(stdout);
  while (true) pause();
}

}  // namespace

void RegisterDashboardCommand(CommandRegistry& registry) {
  const auto command = registry.AddCommand(
      "cluster", "dashboard", "Serve a read-only page on loopback until interrupted", RunDashboard);
  AddDirectoryArgument(command.app, command.options.directory);
  command.app.add_option("--port", command.options.port, "Default: any free port");
  command.app.callback(
      [command] { command.options.prints_json = command.app.count("--json") > 0; });
}

}  // namespace keylease::cli
