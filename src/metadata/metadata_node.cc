#include "metadata/metadata_node.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "base/status.h"
#include "metadata/supervisor.h"

namespace keylease::metadata {
namespace {

constexpr size_t kMemberCount = 3;

class MetadataNode final : public Node, public v1::Supervisor::Service {
 public:
  MetadataNode(const v1::NodeConfig& config, const TlsContext& tls) : supervisor_(config, tls) {}

  absl::Status Start(const v1::NodeConfig& config, const TlsContext& tls) {
    // Binding the port first keeps a second process with this configuration from touching etcd.
    KL_ASSIGN_OR_RETURN(server_, NodeServer::Start(config, tls, *this, {this}));
    supervisor_.Start();
    return absl::OkStatus();
  }

  void FillStatus(v1::NodeStatus& status) const override { supervisor_.FillStatus(status); }

  grpc::Status GetMemberState(grpc::ServerContext* context,
                              const v1::GetMemberStateRequest* request,
                              v1::MemberState* response) override {
    const absl::Status status = Authorize(*context, {Role::kMetadata, Role::kOperator}).status();
    if (status.ok()) *response = supervisor_.GetState(request->read_log());
    return ToGrpcStatus(status);
  }

  grpc::Status PermitBootstrap(grpc::ServerContext* context,
                               const v1::SupervisorRequest* /*request*/,
                               v1::SupervisorResponse* /*response*/) override {
    const absl::Status status = Authorize(*context, {Role::kOperator}).status();
    if (status.ok()) supervisor_.PermitBootstrap();
    return ToGrpcStatus(status);
  }

  grpc::Status ForceRecovery(grpc::ServerContext* context, const v1::SupervisorRequest* /*request*/,
                             v1::SupervisorResponse* /*response*/) override {
    const absl::Status status = Authorize(*context, {Role::kOperator}).status();
    return ToGrpcStatus(status.ok() ? supervisor_.RequestForcedRecovery() : status);
  }

 private:
  Supervisor supervisor_;
  std::unique_ptr<NodeServer> server_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartMetadata(const v1::NodeConfig& config) {
  const std::vector<v1::NodeDescription> members = GetPeers(config, Role::kMetadata);
  const auto own_count = absl::c_count_if(members, [&](const v1::NodeDescription& member) {
    return member.name() == config.node().name();
  });
  if (members.size() != kMemberCount || own_count != 1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("peers has {} metadata nodes, but must have {}, including {}",
                                 members.size(), kMemberCount, config.node().name()));
  }
  KL_RETURN_IF_ERROR(EtcdProcess::FindProgram().status());
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
  auto node = std::make_unique<MetadataNode>(config, tls);
  KL_RETURN_IF_ERROR(node->Start(config, tls));
  return node;
}

}  // namespace keylease::metadata
