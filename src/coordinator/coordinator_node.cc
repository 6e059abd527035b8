#include "coordinator/coordinator_node.h"

#include <algorithm>

#include "base/digest.h"
#include "base/machine.h"
#include "coordinator/coordinator.h"
#include "metadata/etcd_client.h"
#include "net/node.h"
#include "net/node_host.h"
#include "runtime/sent_bytes.h"
#include "store/client/quorum_store.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kMaxIoThreadCount = 3;
// Well below the work that the scheduler keeps outstanding on a worker, Tuning::lookahead_s.
constexpr std::chrono::milliseconds kLoadedWakeUpInterval{2};

Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateNode(v1::NodeConfig config,
                                                             Runtime& runtime) {
  CoordinatorEnvironment environment;
  KL_CO_ASSIGN_OR_RETURN(environment.etcd_members, metadata::ConnectToEtcd(runtime, config));
  environment.create_store_client = [](Runtime& client_runtime, bool is_background) {
    // The other client only probes each group's own stores.
    return store::CreateQuorumStore(
        client_runtime, {.is_background = is_background, .ignores_successors = !is_background});
  };
  environment.generation_log = std::make_shared<GenerationLog>(
      config.generation_log_directory().empty() ? config.data_directory()
                                                : config.generation_log_directory(),
      runtime.GenerateRandomBytes(kDigestSize));
  environment.get_sent_bytes = [] { return static_cast<uint64_t>(GetSentBytesCounter().Value()); };
  co_return Coordinator::Create(runtime, std::move(config), std::move(environment));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartCoordinator(const v1::NodeConfig& config) {
  NodeHostOptions options;
  options.runtime.loaded_wake_up_interval = kLoadedWakeUpInterval;
  // Nearly every task, report and response is a system call of its own, and those would take a
  // third of the scheduler's loop.
  if (config.node().cell() == kMainShard) {
    options.runtime.io_thread_count = std::min(GetAllowedCpus().size() / 2, kMaxIoThreadCount);
  }
  return HostNode(config, options, std::bind_front(CreateNode, config));
}

}  // namespace keylease::coordinator
