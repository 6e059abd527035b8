#include "store/replica/store_node.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "net/frames/server.h"
#include "net/node_host.h"
#include "runtime/backoff.h"
#include "store/disk/posix_disk.h"
#include "store/replica/replica.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kReleasePollInterval{10};
constexpr Backoff::Options kReopenBackoff{std::chrono::milliseconds(100), std::chrono::seconds(2)};

absl::StatusOr<ReplicaConfig> MakeReplicaConfig(const v1::NodeConfig& config,
                                                const StoreOptions& options) {
  ReplicaConfig replica{.options = options};
  for (const v1::StoreGroup& group : GetStoreGroups(config)) {
    if (group.index() == config.node().store_group()) replica.group = group;
  }
  const auto& names = replica.group.node_names();
  replica.slot = std::ranges::find(names, config.node().name()) - names.begin();
  if (names.size() == kReplicaCount &&
      std::set(names.begin(), names.end()).size() == kReplicaCount &&
      replica.slot < kReplicaCount) {
    return replica;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("peers lists [{}] as the stores of group {}, but must list {} "
                               "different ones, among them {}",
                               fmt::join(names, ", "), config.node().store_group(), kReplicaCount,
                               config.node().name()));
}

// Serves requests from a Replica, and replaces it with a new incarnation when its storage fails.
class StoreNode final : public HostedNode {
 public:
  StoreNode(Runtime& runtime, const v1::NodeDescription& description, ReplicaConfig config,
            DataDirectory directory)
      : HostedNode(description),
        runtime_(runtime),
        config_(std::move(config)),
        directory_(std::move(directory)) {}

  Task<absl::Status> Start(std::unique_ptr<Listener> listener) {
    co_await OpenReplica(/*is_index_corrupt=*/false);
    if (!HasErrorCode(failure_, ErrorCode::kDiskFull)) KL_CO_RETURN_IF_ERROR(failure_);
    task_.Spawn(KeepReplicaOpen());
    server_.emplace(
        runtime_, std::move(listener),
        net::Server::Options{.allowed_roles = {Role::kGateway, Role::kCoordinator, Role::kWorker,
                                               Role::kStore, Role::kOperator},
                             .handle_request = std::bind_front(&StoreNode::HandleRequest, this),
                             .get_status = [this] { return GetStatus(); }});
    co_return absl::OkStatus();
  }

  void FillStatus(v1::NodeStatus& status) const override {
    replica_ ? replica_->FillStatus(status)
             : ReportProblem(status, std::string(failure_.message()));
  }

 private:
  // Sets `replica_` or `failure_`.
  Task<void> OpenReplica(bool is_index_corrupt) {
    const uint64_t incarnation = std::max<uint64_t>(runtime_.GenerateRandom(), 1);
    auto store = co_await RunOnPool(
        runtime_, Pool::kDisk,
        [directory = directory_, group = config_.group.index(), incarnation, is_index_corrupt] {
          return LocalStore::Open(directory, group, incarnation, is_index_corrupt);
        });
    failure_ = store.status();
    if (!store.ok()) co_return;
    store_ = *std::move(store);
    replica_ = std::make_shared<Replica>(runtime_, config_, store_);
  }

  Task<void> CloseReplica() {
    replica_ = nullptr;
    // Requests and disk calls in progress finish first.
    while (store_.use_count() > 1) co_await runtime_.Sleep(kReleasePollInterval);
    co_await RunOnPool(runtime_, Pool::kDisk,
                       [store = std::move(store_)]() mutable { store.reset(); });
  }

  Task<void> KeepReplicaOpen() {
    for (Backoff backoff(runtime_, kReopenBackoff);;) {
      bool is_index_corrupt = false;
      if (replica_) {
        failure_ = co_await replica_->RunUntilFailure();
        LogEvent(LogLevel::kError, "store_reopening", {{"error", failure_}});
        is_index_corrupt = HasErrorCode(failure_, ErrorCode::kDataLoss);
        co_await CloseReplica();
      }
      co_await backoff.Wait();
      co_await OpenReplica(is_index_corrupt);
    }
  }

  absl::Status CheckRequest(const Identity& caller, const v1::StoreRequest& request) const {
    if (request.group() != config_.group.index() || request.slot() != config_.slot) {
      return MakeError(
          ErrorCode::kUnavailable,
          fmt::format("a request for slot {} of store group {} reached slot {} of group {}",
                      request.slot(), request.group(), config_.slot, config_.group.index()));
    }
    if (caller.role == Role::kStore &&
        std::ranges::count(config_.group.node_names(), caller.name) == 0) {
      return MakeError(ErrorCode::kPermissionDenied,
                       fmt::format("{} is not in store group {}", caller.name, request.group()));
    }
    KL_RETURN_IF_ERROR(config_.options.check_access(caller, request));
    if (replica_) return absl::OkStatus();
    const bool is_disk_full = HasErrorCode(failure_, ErrorCode::kDiskFull);
    return MakeError(is_disk_full ? ErrorCode::kDiskFull : ErrorCode::kUnavailable,
                     std::string(failure_.message()));
  }

  Task<net::Message> HandleRequest(const Identity& caller, net::Message message) const {
    v1::StoreRequest request;
    const absl::Status status =
        request.ParseFromString(message.header)
            ? CheckRequest(caller, request)
            : MakeError(ErrorCode::kInvalidArgument,
                        fmt::format("a request of {} bytes is malformed", message.header.size()));
    if (status.ok()) {
      const std::shared_ptr<Replica> replica = replica_;
      co_return co_await replica->HandleRequest(std::move(request), std::move(message.payload));
    }
    v1::StoreResponse response;
    *response.mutable_error() = ToErrorProto(status);
    response.mutable_incarnations()->Resize(kReplicaCount, 0);
    co_return net::Message{response.SerializeAsString()};
  }

  Runtime& runtime_;
  const ReplicaConfig config_;
  const DataDirectory directory_;
  std::shared_ptr<LocalStore> store_;
  // Null while the store is closed, because of `failure_`.
  std::shared_ptr<Replica> replica_;
  absl::Status failure_;
  TaskGroup task_;
  std::optional<net::Server> server_;
};

}  // namespace

Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateStore(Runtime& runtime,
                                                              v1::NodeConfig config,
                                                              std::shared_ptr<Disk> disk,
                                                              StoreOptions options) {
  KL_CO_ASSIGN_OR_RETURN(ReplicaConfig replica_config, MakeReplicaConfig(config, options));
  // The port is bound first, so that a second process never touches the data directory.
  KL_CO_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener,
                         runtime.Listen(GetBindAddress(config, config.node().address())));
  auto node = std::make_unique<StoreNode>(runtime, config.node(), std::move(replica_config),
                                          DataDirectory(std::move(disk), config.data_directory()));
  KL_CO_RETURN_IF_ERROR(co_await node->Start(std::move(listener)));
  co_return node;
}

absl::StatusOr<std::unique_ptr<Node>> StartStore(const v1::NodeConfig& config,
                                                 const StoreOptions& options) {
  return HostNode(
      config, {.runtime = {.disk_thread_count = AsyncStore::kDiskThreadCount}},
      [&](Runtime& runtime) { return CreateStore(runtime, config, CreatePosixDisk(), options); });
}

}  // namespace keylease::store
