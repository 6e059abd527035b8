#include "coordinator/coordinator_node.h"

#include <fmt/format.h>

#include "coordinator/coordinator.h"
#include "metadata/etcd_client.h"
#include "net/node_host.h"
#include "runtime/blocking.h"
#include "store/client/quorum_store.h"

namespace keylease::coordinator {
namespace {

// The leader's own loop is the limit well before this.
constexpr uint32_t kMaxShardCount = 16;

absl::StatusOr<std::shared_ptr<Runtime>> CreateShardRuntime(const v1::TlsFiles& tls) {
  KL_ASSIGN_OR_RETURN(auto credentials, TlsCredentials::Load(tls));
  const auto delete_runtime = [](AsioRuntime* runtime) {
    // The last term has posted the destruction of its shard.
    CallOnLoop(*runtime, [] {});
    delete runtime;
  };
  return std::shared_ptr<Runtime>(
      AsioRuntime::Create({.credentials = std::move(credentials)}).release(), delete_runtime);
}

Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateNode(v1::NodeConfig config,
                                                             Runtime& runtime) {
  CoordinatorEnvironment environment;
  KL_CO_ASSIGN_OR_RETURN(environment.etcd_members, metadata::ConnectToEtcd(runtime, config));
  environment.create_store_client = [](Runtime& client_runtime, bool is_background) {
    return store::CreateQuorumStore(client_runtime, {.is_background = is_background});
  };
  const uint32_t shard_count = config.settings().shard_count();
  while (shard_count > 1 && environment.shard_runtimes.size() < shard_count) {
    KL_CO_ASSIGN_OR_RETURN(environment.shard_runtimes.emplace_back(),
                           CreateShardRuntime(config.tls()));
  }
  co_return Coordinator::Create(runtime, std::move(config), std::move(environment));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartCoordinator(const v1::NodeConfig& config) {
  if (config.settings().shard_count() > kMaxShardCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("shard_count {} exceeds the limit of {}",
                                 config.settings().shard_count(), kMaxShardCount));
  }
  return HostNode(config, {}, std::bind_front(CreateNode, config));
}

}  // namespace keylease::coordinator
