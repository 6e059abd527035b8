#include "metadata/metadata_node.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "metadata/supervisor.h"
#include "net/frames/server.h"
#include "net/node_host.h"

namespace keylease::metadata {
namespace {

// On a hung disk, two monitors, a write, a read of the log and a read for each member may each keep
// one.
constexpr size_t kDiskThreadCount = 5 + kMaxMemberCount;

class MetadataNode final : public HostedNode, public v1::Supervisor::CallbackService {
 public:
  using Context = grpc::CallbackServerContext;
  using Reactor = grpc::ServerUnaryReactor;

  MetadataNode(Runtime& runtime, const v1::NodeConfig& config, const TlsContext& tls,
               std::filesystem::path etcd_program, std::unique_ptr<Listener> listener)
      : HostedNode(config.node()),
        runtime_(runtime),
        supervisor_(runtime, config, tls, std::move(etcd_program)),
        server_(runtime, std::move(listener),
                {.allowed_roles = {Role::kStore},
                 .handle_request =
                     [this](const Identity& /*store*/, net::Message request) {
                       return supervisor_.HandleStoreRequest(std::move(request));
                     },
                 .get_status = [this] { return GetStatus(); }}) {}

  void FillStatus(v1::NodeStatus& status) const override { supervisor_.FillStatus(status); }
  Task<void> PrepareToStop() override { return supervisor_.Stop(); }
  std::vector<grpc::Service*> GetGrpcServices() override { return {this}; }

  Reactor* GetMemberState(Context* call, const v1::GetMemberStateRequest* request,
                          v1::MemberState* response) override {
    if (!request->peer_name().empty()) {
      return net::ServeUnaryCall(*call, {Role::kMetadata}, runtime_, calls_,
                                 RelayState(request->peer_name(), *response));
    }
    // Reading the log is slow, and only the operator's override needs it.
    if (request->read_log()) return ServeOperator(*call, ReadState(true, *response));
    return net::ServeUnaryCall(*call, {Role::kMetadata, Role::kOperator}, runtime_, calls_,
                               ReadState(false, *response));
  }

  Reactor* ReadLogEntries(Context* call, const v1::ReadLogEntriesRequest* request,
                          v1::LogEntries* response) override {
    return net::ServeUnaryCall(*call, {Role::kMetadata}, runtime_, calls_,
                               ReadEntries(*request, *response));
  }

  Reactor* PermitBootstrap(Context* call, const v1::SupervisorRequest* /*request*/,
                           v1::SupervisorResponse* /*response*/) override {
    return ServeOperator(*call, supervisor_.PermitBootstrap());
  }

  Reactor* ForceRecovery(Context* call, const v1::SupervisorRequest* /*request*/,
                         v1::SupervisorResponse* /*response*/) override {
    return ServeOperator(*call, supervisor_.RequestForcedRecovery());
  }

  Reactor* RaiseClusterVersion(Context* call, const v1::RaiseClusterVersionRequest* request,
                               v1::RaiseClusterVersionResponse* response) override {
    return ServeOperator(*call, CommitVersion(request->cluster_version(), *response));
  }

  Reactor* IdentifyPeer(Context* call, const v1::IdentifyPeerRequest* request,
                        v1::IdentifyPeerResponse* response) override {
    return net::ServeUnaryCall(*call, {Role::kMetadata}, runtime_, calls_,
                               FetchInstanceId(request->name(), *response));
  }

 private:
  Reactor* ServeOperator(Context& call, Task<absl::Status> handler) {
    return net::ServeUnaryCall(call, {Role::kOperator}, runtime_, calls_, std::move(handler));
  }

  Task<absl::Status> ReadState(bool reads_log, v1::MemberState& response) {
    response = reads_log ? co_await supervisor_.ReadStateWithLog() : supervisor_.GetState();
    co_return absl::OkStatus();
  }

  Task<absl::Status> RelayState(std::string name, v1::MemberState& response) {
    KL_CO_ASSIGN_OR_RETURN(response, co_await supervisor_.FetchPeerState(std::move(name)));
    co_return absl::OkStatus();
  }

  Task<absl::Status> ReadEntries(v1::ReadLogEntriesRequest request, v1::LogEntries& response) {
    KL_CO_ASSIGN_OR_RETURN(response, co_await supervisor_.ReadEntries(std::move(request)));
    co_return absl::OkStatus();
  }

  Task<absl::Status> CommitVersion(uint32_t version, v1::RaiseClusterVersionResponse& response) {
    KL_CO_ASSIGN_OR_RETURN(const uint32_t previous_version,
                           co_await supervisor_.RaiseClusterVersion(version));
    response.set_previous_version(previous_version);
    co_return absl::OkStatus();
  }

  Task<absl::Status> FetchInstanceId(std::string name, v1::IdentifyPeerResponse& response) {
    KL_CO_ASSIGN_OR_RETURN(const uint64_t id, co_await supervisor_.IdentifyPeer(std::move(name)));
    response.set_instance_id(id);
    co_return absl::OkStatus();
  }

  Runtime& runtime_;
  Supervisor supervisor_;
  TaskGroup calls_;
  net::Server server_;
};

Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateNode(v1::NodeConfig config,
                                                             std::filesystem::path etcd_program,
                                                             Runtime& runtime) {
  KL_CO_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
  // Binding the port first keeps a second process with this configuration from touching etcd.
  KL_CO_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener,
                         runtime.Listen(GetBindAddress(config, config.node().address())));
  co_return std::make_unique<MetadataNode>(runtime, config, tls, std::move(etcd_program),
                                           std::move(listener));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartMetadata(const v1::NodeConfig& config) {
  const std::vector<v1::NodeDescription> members = GetPeers(config, Role::kMetadata);
  const auto own_count = absl::c_count_if(members, [&](const v1::NodeDescription& member) {
    return member.name() == config.node().name();
  });
  const auto member_count = std::ranges::count(members, false, &v1::NodeDescription::is_spare);
  if ((member_count != kMinMemberCount && member_count != kMaxMemberCount) || own_count != 1) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "peers has {} metadata nodes besides spares, but must have {} or {}, and include {}",
            member_count, kMinMemberCount, kMaxMemberCount, config.node().name()));
  }
  KL_ASSIGN_OR_RETURN(const std::filesystem::path etcd_program, EtcdProcess::FindProgram());
  return HostNode(config, {.runtime = {.disk_thread_count = kDiskThreadCount}},
                  std::bind_front(CreateNode, config, etcd_program));
}

}  // namespace keylease::metadata
