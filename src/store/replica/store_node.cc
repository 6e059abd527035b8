#include "store/replica/store_node.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "net/frames/shared_port_server.h"
#include "net/frames/socket.h"
#include "runtime/periodic_thread.h"
#include "store/replica/replica.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kHealthInterval{500};
constexpr std::chrono::milliseconds kReleasePollInterval{1};

absl::StatusOr<ReplicaConfig> MakeReplicaConfig(const v1::NodeConfig& config,
                                                const StoreOptions& options) {
  ReplicaConfig replica{.data_directory = config.data_directory(), .options = options};
  for (const v1::StoreGroup& group : GetStoreGroups(config)) {
    if (group.index() == config.node().store_group()) replica.group = group;
  }
  const auto& addresses = replica.group.addresses();
  replica.slot =
      std::find(addresses.begin(), addresses.end(), config.node().address()) - addresses.begin();
  if (addresses.size() != kReplicaCount || replica.slot >= kReplicaCount) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("peers lists {} stores of group {}, but must list {}, among them {}",
                    addresses.size(), config.node().store_group(), kReplicaCount,
                    config.node().address()));
  }
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kStore)) {
    if (peer.store_group() == replica.group.index()) replica.member_names.insert(peer.name());
  }
  KL_ASSIGN_OR_RETURN(replica.credentials, net::TlsCredentials::Load(config.tls()));
  return replica;
}

// Serves requests from a Replica, and replaces it with a new incarnation when its storage fails.
class StoreNode final : public Node {
 public:
  explicit StoreNode(ReplicaConfig config) : config_(std::move(config)) {}

  absl::Status Start(const v1::NodeConfig& config) {
    // The port is bound first, so that a second process never touches the data directory.
    KL_ASSIGN_OR_RETURN(FileDescriptor listener,
                        net::ListenOnAddress(GetBindAddress(config, config.node().address())));
    absl::Status status = OpenReplica();
    if (!status.ok() && !HasErrorCode(status, ErrorCode::kDiskFull)) return status;
    KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
    KL_ASSIGN_OR_RETURN(server_,
                        net::SharedPortServer::Start(
                            config, tls, *this, {}, std::move(listener),
                            {.credentials = config_.credentials,
                             .allowed_roles = {Role::kGateway, Role::kCoordinator, Role::kWorker,
                                               Role::kStore, Role::kOperator},
                             .handle_request = std::bind_front(&StoreNode::HandleFrame, this)}));
    health_thread_ = StartPeriodicThread([this](const std::stop_token&) {
      MaybeReopenReplica();
      return kHealthInterval;
    });
    return absl::OkStatus();
  }

  void FillStatus(v1::NodeStatus& status) const override {
    const auto replica = GetReplica();
    if (replica.ok()) return (*replica)->FillStatus(status);
    status.set_detail(std::string(replica.status().message()));
  }

 private:
  using ReplicaOrError = absl::StatusOr<std::shared_ptr<Replica>>;

  ReplicaOrError GetReplica() const {
    const std::lock_guard lock(mutex_);
    return replica_;
  }

  void SetReplica(ReplicaOrError replica) {
    const std::lock_guard lock(mutex_);
    replica_ = std::move(replica);
  }

  absl::Status OpenReplica() {
    const ReplicaOrError replica = Replica::Open(config_, std::exchange(is_index_corrupt_, false));
    SetReplica(replica);
    return replica.status();
  }

  absl::Status CheckRequest(const Identity& caller, const v1::StoreRequest& request) const {
    if (request.group() != config_.group.index() || request.slot() != config_.slot) {
      return MakeError(
          ErrorCode::kUnavailable,
          fmt::format("a request for slot {} of store group {} reached slot {} of group {}",
                      request.slot(), request.group(), config_.slot, config_.group.index()));
    }
    if (caller.role == Role::kStore && !config_.member_names.contains(caller.name)) {
      return MakeError(ErrorCode::kPermissionDenied,
                       fmt::format("{} is not in store group {}", caller.name, request.group()));
    }
    return config_.options.check_access(caller, request);
  }

  void MaybeReopenReplica() {
    if (ReplicaOrError replica = GetReplica(); replica.ok()) {
      const absl::Status health = (*replica)->MaintainDisk();
      if (health.ok()) return;
      LogEvent(LogLevel::kError, "store_reopening", {{"error", health}});
      SetReplica(health);
      while (replica->use_count() > 1) std::this_thread::sleep_for(kReleasePollInterval);
      replica->reset();
      is_index_corrupt_ = HasErrorCode(health, ErrorCode::kDataLoss);
    }
    // FillStatus reports a failure, and the next health check retries.
    OpenReplica().IgnoreError();
  }

  void HandleFrame(const std::shared_ptr<net::FrameConnection>& connection,
                   net::Frame frame) const {
    auto respond = [connection, call_id = frame.call_id](const v1::StoreResponse& response,
                                                         StreamedPayload payload) {
      connection->SendStreamed(call_id, response.SerializeAsString(), std::move(payload));
    };
    v1::StoreRequest request;
    if (!request.ParseFromString(frame.header)) return connection->Close();
    const auto replica = GetReplica();
    absl::Status status = CheckRequest(connection->GetPeer(), request);
    if (status.ok() && replica.ok()) {
      return (*replica)->HandleRequest(request, std::move(frame.payload), std::move(respond));
    }
    const bool is_disk_full = HasErrorCode(replica.status(), ErrorCode::kDiskFull);
    status.Update(MakeError(is_disk_full ? ErrorCode::kDiskFull : ErrorCode::kUnavailable,
                            std::string(replica.status().message())));
    v1::StoreResponse response;
    *response.mutable_error() = ToErrorProto(status);
    response.mutable_incarnations()->Resize(kReplicaCount, 0);
    respond(response, {});
  }

  const ReplicaConfig config_;
  bool is_index_corrupt_ = false;
  mutable std::mutex mutex_;
  // Guarded by `mutex_`.
  ReplicaOrError replica_;
  std::unique_ptr<net::SharedPortServer> server_;
  std::jthread health_thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartStore(const v1::NodeConfig& config) {
  return StartStoreWithOptions(config, {});
}

absl::StatusOr<std::unique_ptr<Node>> StartStoreWithOptions(const v1::NodeConfig& config,
                                                            const StoreOptions& options) {
  KL_ASSIGN_OR_RETURN(ReplicaConfig replica_config, MakeReplicaConfig(config, options));
  auto node = std::make_unique<StoreNode>(std::move(replica_config));
  KL_RETURN_IF_ERROR(node->Start(config));
  return node;
}

}  // namespace keylease::store
