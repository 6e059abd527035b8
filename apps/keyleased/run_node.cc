#include "apps/keyleased/run_node.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>

#include "apps/keyleased/http_endpoint.h"
#include "apps/keyleased/log_rotation.h"
#include "apps/keyleased/process_setup.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/status.h"
#include "coordinator/coordinator_node.h"
#include "deployment/topology/pid_file.h"
#include "gateway/gateway_node.h"
#include "metadata/metadata_node.h"
#include "migration/retired_tuning.h"
#include "net/credential_monitor.h"
#include "store/replica/store_node.h"
#include "worker/worker_node.h"

namespace keylease::daemon {
namespace {

// SIGALRM ends a process whose shutdown takes longer. Every role tolerates a crash.
constexpr unsigned kShutdownTimeoutSeconds = 10;

absl::StatusOr<v1::NodeConfig> LoadConfig(const DaemonOptions& options) {
  v1::NodeConfig config;
  KL_RETURN_IF_ERROR(ReadProtoJson(options.config_path, config));
  KL_RETURN_IF_ERROR(CheckFormatVersion(options.config_path.string(), config.format_version(),
                                        kNodeConfigVersion));
  migration::RemoveRetiredTuning(*config.mutable_settings()->mutable_tuning());
  if (config.node().role() != options.role) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} configures the role {}, not {}", options.config_path.string(),
                                 QuoteText(config.node().role()), options.role));
  }
  const std::filesystem::path base = std::filesystem::canonical(options.config_path).parent_path();
  for (std::string* path :
       {config.mutable_data_directory(), config.mutable_tls()->mutable_identity(),
        config.mutable_tls()->mutable_authority_certificate()}) {
    if (path->empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("{} must set data_directory and both files of tls",
                                   options.config_path.string()));
    }
    *path = (base / *path).lexically_normal();
  }
  if (!config.generation_log_directory().empty()) {
    config.set_generation_log_directory(
        (base / config.generation_log_directory()).lexically_normal());
  }
  return config;
}

absl::StatusOr<std::unique_ptr<Node>> StartRole(Role role, const v1::NodeConfig& config) {
  switch (role) {
    case Role::kCoordinator:
      return coordinator::StartCoordinator(config);
    case Role::kGateway:
      return gateway::StartGateway(config);
    case Role::kStore:
      return store::StartStore(config);
    case Role::kWorker:
      return worker::StartWorker(config);
    case Role::kMetadata:
      return metadata::StartMetadata(config);
    default:
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("{} is not a server role", GetRoleName(role)));
  }
}

}  // namespace

absl::Status RunNode(const DaemonOptions& options) {
  KL_ASSIGN_OR_RETURN(const v1::NodeConfig config, LoadConfig(options));
  std::function<void()> report_start = [] {};
  if (options.detach) {
    KL_ASSIGN_OR_RETURN(report_start, Detach());
  }
  KL_RETURN_IF_ERROR(PrepareProcess(config.node()));
  if (!options.pid_path.empty()) KL_RETURN_IF_ERROR(deployment::LockPidFile(options.pid_path));
  KL_RETURN_IF_ERROR(InitializeLogging(config.node().name(), config.settings().log_level()));
  KL_RETURN_IF_ERROR(CreateDirectories(config.data_directory(), S_IRWXU));

  CredentialMonitor credential_monitor(config.tls(), *ParseRole(options.role));
  KL_RETURN_IF_ERROR(LoadRevocationList(config.tls()));
  KL_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node,
                      StartRole(*ParseRole(options.role), config));
  std::unique_ptr<HttpEndpoint> endpoint;
  if (!config.node().metrics_address().empty()) {
    KL_ASSIGN_OR_RETURN(endpoint, HttpEndpoint::Start(config, *node));
  }
  LogEvent(LogLevel::kInfo, "node_started",
           {{"role", options.role}, {"address", config.node().address()}, {"pid", getpid()}});
  report_start();

  while (!WaitForShutdown(options.watched_pid)) {
    credential_monitor.Poll(std::chrono::steady_clock::now());
    if (options.log_path.empty()) continue;
    if (const absl::Status status = RotateLogIfFull(options.log_path); !status.ok()) {
      LogEvent(LogLevel::kWarning, "log_rotation_failed", {{"error", status}});
    }
  }
  LogEvent(LogLevel::kInfo, "node_stopping");
  alarm(kShutdownTimeoutSeconds);
  return absl::OkStatus();
}

}  // namespace keylease::daemon
