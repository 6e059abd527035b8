#include "store/replica/store_node.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "net/frames/server.h"
#include "net/node_host.h"
#include "runtime/backoff.h"
#include "store/client/membership.h"
#include "store/disk/posix_disk.h"
#include "store/replica/replica.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kReleasePollInterval{10};
constexpr Backoff::Options kReopenBackoff{std::chrono::milliseconds(100), std::chrono::seconds(2)};

// Returns the topology's membership of the node's group.
absl::StatusOr<v1::StoreGroup> GetInitialMembership(const v1::NodeConfig& config) {
  const v1::NodeDescription& node = config.node();
  v1::StoreGroup membership;
  for (const v1::StoreGroup& group : GetStoreGroups(config)) {
    if (group.index() == node.store_group()) membership = group;
  }
  if (IsValidGroup(membership) &&
      node.is_spare() != FindHeldSlot(membership, node.name()).has_value()) {
    return membership;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("peers lists [{}] as the stores of group {}, but must list {} "
                               "different ones, among them {} unless it is a spare",
                               fmt::join(membership.node_names(), ", "), node.store_group(),
                               kReplicaCount, node.name()));
}

struct OpenedStore {
  std::shared_ptr<LocalStore> store;
  std::optional<v1::StoreGroup> membership;
};

struct OpenOptions {
  // Why the previous incarnation was closed.
  absl::Status failure;
  bool has_obsolete_objects = false;
};

absl::StatusOr<OpenedStore> OpenStore(const DataDirectory& directory, const v1::NodeConfig& config,
                                      uint64_t incarnation, const OpenOptions& options) {
  const uint32_t group = config.node().store_group();
  if (directory.IsOfOtherGroupAndCluster(group, config.cluster_id())) {
    KL_RETURN_IF_ERROR(directory.StartSettingDataAside());
  }
  if (options.has_obsolete_objects) {
    // The store may have become a candidate while it was being closed.
    KL_ASSIGN_OR_RETURN(const auto membership, directory.ReadMembership());
    if (membership && HasLostSlot(*membership, config.node().name())) {
      KL_RETURN_IF_ERROR(directory.EraseObjects());
    }
  }
  const auto is_index_corrupt = [&](const absl::Status& failure) {
    return HasErrorCode(failure, ErrorCode::kDataLoss) ||
           (HasErrorCode(failure, ErrorCode::kIoError) && directory.HasUnreadableIndex());
  };
  auto store = LocalStore::Open(directory, group, incarnation, is_index_corrupt(options.failure));
  if (HasErrorCode(store.status(), ErrorCode::kIoError) && is_index_corrupt(store.status())) {
    store = LocalStore::Open(directory, group, incarnation, /*is_index_corrupt=*/true);
  }
  OpenedStore opened;
  KL_ASSIGN_OR_RETURN(opened.store, std::move(store));
  KL_ASSIGN_OR_RETURN(opened.membership, directory.ReadMembership());
  return opened;
}

// Serves requests from a Replica, and replaces it with a new incarnation when its storage fails.
class StoreNode final : public HostedNode {
 public:
  StoreNode(Runtime& runtime, v1::NodeConfig config, v1::StoreGroup initial_membership,
            std::shared_ptr<Disk> disk, const StoreOptions& options)
      : HostedNode(config.node()),
        runtime_(runtime),
        config_(std::move(config)),
        initial_membership_(std::move(initial_membership)),
        options_(options),
        directory_(std::move(disk), config_.data_directory()) {}

  Task<absl::Status> Start(std::unique_ptr<Listener> listener) {
    co_await OpenReplica({});
    if (!HasErrorCode(failure_, ErrorCode::kDiskFull)) KL_CO_RETURN_IF_ERROR(failure_);
    task_.Spawn(KeepReplicaOpen());
    server_.emplace(
        runtime_, std::move(listener),
        net::Server::Options{.allowed_roles = {Role::kGateway, Role::kCoordinator, Role::kWorker,
                                               Role::kStore, Role::kOperator, Role::kRestore},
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
  Task<void> OpenReplica(OpenOptions options) {
    const uint64_t incarnation = std::max<uint64_t>(runtime_.GenerateRandom(), 1);
    const absl::StatusOr<OpenedStore> opened =
        co_await RunOnPool(runtime_, Pool::kDisk,
                           std::bind_front(OpenStore, directory_, config_, incarnation, options));
    failure_ = opened.status();
    if (!opened.ok()) co_return;
    store_ = opened->store;
    replica_ = std::make_shared<Replica>(runtime_, config_, initial_membership_,
                                         opened->membership.value_or(initial_membership_), store_,
                                         options_);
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
      OpenOptions options;
      if (replica_) {
        failure_ = co_await replica_->RunUntilFailure();
        LogEvent(LogLevel::kError, "store_reopening", {{"error", failure_}});
        options = {.failure = failure_, .has_obsolete_objects = replica_->HasObsoleteObjects()};
        co_await CloseReplica();
      }
      co_await backoff.Wait();
      co_await OpenReplica(options);
    }
  }

  // A spare may have been added after this node read its configuration.
  bool IsInGroup(const std::string& name) const {
    const auto peer = std::ranges::find(config_.peers(), name, &v1::NodeDescription::name);
    return (peer != config_.peers().end() && peer->store_group() == initial_membership_.index()) ||
           FindHeldSlot(replica_->GetMembership(), name) ||
           IsCandidate(replica_->GetMembership(), name);
  }

  absl::Status CheckRequest(const Identity& caller, const v1::StoreRequest& request) const {
    if (request.group() != initial_membership_.index()) {
      return MakeError(ErrorCode::kUnavailable,
                       fmt::format("a request for store group {} reached a store of group {}",
                                   request.group(), initial_membership_.index()));
    }
    KL_RETURN_IF_ERROR(options_.check_access(caller, request));
    if (!replica_) {
      const bool is_disk_full = HasErrorCode(failure_, ErrorCode::kDiskFull);
      return MakeError(is_disk_full ? ErrorCode::kDiskFull : ErrorCode::kUnavailable,
                       std::string(failure_.message()));
    }
    if (caller.role != Role::kStore || request.has_describe_disk() || IsInGroup(caller.name)) {
      return absl::OkStatus();
    }
    return MakeError(ErrorCode::kPermissionDenied,
                     fmt::format("{} is not in store group {}", caller.name, request.group()));
  }

  Task<net::Message> HandleRequest(const Identity& caller, net::Message message) const {
    v1::StoreRequest request;
    const bool is_parsed = request.ParseFromString(message.header);
    if (is_parsed && request.has_echo() && options_.check_access(caller, request).ok()) {
      co_return net::Message{.payload = std::move(message.payload)};
    }
    const absl::Status status =
        is_parsed
            ? CheckRequest(caller, request)
            : MakeError(ErrorCode::kInvalidArgument,
                        fmt::format("a request of {} bytes is malformed", message.header.size()));
    if (status.ok()) {
      const std::shared_ptr<Replica> replica = replica_;
      co_return co_await replica->HandleRequest(caller.role, std::move(request),
                                                std::move(message.payload));
    }
    v1::StoreResponse response;
    *response.mutable_error() = ToErrorProto(status);
    response.mutable_incarnations()->Resize(kReplicaCount, 0);
    co_return net::Message{response.SerializeAsString()};
  }

  Runtime& runtime_;
  const v1::NodeConfig config_;
  const v1::StoreGroup initial_membership_;
  const StoreOptions options_;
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
  KL_CO_ASSIGN_OR_RETURN(v1::StoreGroup membership, GetInitialMembership(config));
  // The port is bound first, so that a second process never touches the data directory.
  KL_CO_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener,
                         runtime.Listen(GetBindAddress(config, config.node().address())));
  auto node = std::make_unique<StoreNode>(runtime, std::move(config), std::move(membership),
                                          std::move(disk), options);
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
