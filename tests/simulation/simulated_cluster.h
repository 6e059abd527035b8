// A whole cluster in one thread: real gateways, coordinators, workers and stores, on simulated
// machines and disks and a model of etcd.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "gateway/call.h"
#include "tests/simulation/etcd_model/etcd_model.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/support/test_authority.h"

namespace keylease::simulation {

// A gateway's response, with the payload that gRPC would have sent inside it.
template <typename Response>
struct GatewayResponse {
  Response message;
  Buffer attachment;
};

class SimulatedCluster {
 public:
  struct Options {
    uint32_t shard_count = 1;
    size_t spare_store_count = 0;
    uint64_t key_budget_bytes = 0;
    // Adds store group 1. The main shard and the gateways start without the other shards in their
    // configuration.
    bool is_resized = false;
  };

  // Starts every node.
  SimulatedCluster(uint64_t seed, const Options& options);
  ~SimulatedCluster();

  Simulator& GetSimulator() { return simulator_; }
  EtcdModel& GetEtcd() { return etcd_; }
  store::SimulatedGroup& GetStores() { return stores_; }
  // Null unless `is_resized`.
  store::SimulatedGroup* GetSecondGroup() { return second_group_ ? &*second_group_ : nullptr; }
  // The runtime of the tenants and the operator, on which no fault acts.
  Runtime& GetClientRuntime() { return client_runtime_; }
  const std::vector<v1::NodeDescription>& GetNodes() const { return nodes_; }

  // Crashes the selected nodes for good.
  void RemoveNodes(const std::function<bool(const v1::NodeDescription&)>& is_removed);
  // Has no effect on a running or removed node.
  void StartNode(const v1::NodeDescription& node);
  void CrashNode(const v1::NodeDescription& node, Simulator::Crash crash);

  // Each operation on a store's disk takes `delay` longer.
  void DelayStoreDisks(Duration delay);

  // The most resident key bytes that any worker has had.
  uint64_t GetPeakKeyBytes() const;
  bool HasResidentKeys() const;

  // Runs `handle(call, arguments...)` on a random gateway. As over gRPC, the call fails if that
  // gateway crashes, and the handler is cancelled at the call's timeout.
  template <typename Response, typename... Arguments>
  Task<absl::StatusOr<GatewayResponse<Response>>> CallGatewayAs(
      Identity caller, Task<absl::StatusOr<Response>> (*handle)(gateway::Call&, Arguments...),
      std::type_identity_t<Arguments>... arguments) {
    using Result = absl::StatusOr<GatewayResponse<Response>>;
    const std::string& name = gateway_names_[simulator_.DrawInteger(gateway_names_.size())];
    const Duration timeout = DrawCallTimeout();
    if (!gateways_.contains(name)) co_return MakeError(ErrorCode::kUnavailable, name + " is down");
    Gateway& gateway = *gateways_.at(name);
    Runtime& runtime = gateway.backend.GetRuntime();
    Future<Result> result(client_runtime_);
    gateway.calls.Spawn(SendResult(WithTimeout(runtime, timeout,
                                               RunHandler(gateway.backend, std::move(caller),
                                                          handle, std::move(arguments)...)),
                                   result.GetPromise()));
    co_return co_await WithTimeout(client_runtime_, timeout, AwaitFuture(std::move(result)));
  }

  // The same with an admin certificate of `tenant`.
  template <typename Handler, typename... Arguments>
  auto CallGateway(std::string tenant, Handler handle, Arguments... arguments) {
    return CallGatewayAs({Role::kTenant, std::move(tenant), "1"}, handle, std::move(arguments)...);
  }

  // As ClusterClient does, calls the coordinators in turn until the outcome is not retryable. The
  // first is random, and each fails with UNAVAILABLE unless it leads the main shard.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallOperator(
      Task<absl::StatusOr<Response>> (coordinator::Term::*method)(Request), Request request) {
    absl::StatusOr<Response> response = MakeError(ErrorCode::kUnavailable, "no coordinator runs");
    if (coordinators_.empty()) co_return response;
    const size_t first_index = simulator_.DrawInteger(coordinators_.size());
    // `coordinators_` can change during a call.
    for (size_t offset = 0; offset < coordinators_.size(); ++offset) {
      const auto index = static_cast<ptrdiff_t>((first_index + offset) % coordinators_.size());
      coordinator::Coordinator* const node = std::next(coordinators_.begin(), index)->second;
      response = co_await WithTimeout(client_runtime_, std::chrono::seconds(4),
                                      node->CallTerm(method, request));
      if (!IsRetryable(response.status())) break;
    }
    co_return response;
  }

 private:
  struct Gateway {
    gateway::Backend backend;
    TaskGroup calls;
  };

  template <typename Response, typename... Arguments>
  static Task<absl::StatusOr<GatewayResponse<Response>>> RunHandler(
      gateway::Backend& backend, Identity caller,
      Task<absl::StatusOr<Response>> (*handle)(gateway::Call&, Arguments...),
      Arguments... arguments) {
    // A paused gateway gets no further than this.
    co_await Yield(backend.GetRuntime());
    gateway::Call call(backend, std::move(caller));
    KL_CO_RETURN_IF_ERROR(backend.GetLimits().AdmitCall(call.caller));
    KL_CO_ASSIGN_OR_RETURN(Response response, co_await handle(call, std::move(arguments)...));
    co_return GatewayResponse<Response>{std::move(response), call.attachment.content};
  }

  template <typename Result>
  static Task<void> SendResult(Task<Result> handler, Promise<Result> promise) {
    Result result = MakeError(ErrorCode::kUnavailable, "the gateway has crashed");
    const absl::Cleanup send = [&] { promise.SetValue(std::move(result)); };
    result = co_await std::move(handler);
  }

  // The last step of `cluster init`.
  Task<void> RecordRestoreEpoch();
  // Returns the store's group, and its index there.
  std::pair<store::SimulatedGroup&, size_t> FindStore(const v1::NodeDescription& node);
  Duration DrawCallTimeout();
  void AddNodes(Role role, uint32_t count);
  v1::NodeConfig MakeConfig(const v1::NodeDescription& node) const;
  Task<void> RunGateway(v1::NodeConfig config, Runtime& runtime);
  Task<void> RunCoordinator(v1::NodeConfig config, Runtime& runtime);
  Task<void> RunWorker(v1::NodeConfig config, Runtime& runtime);

  const uint64_t key_budget_bytes_;
  const test::TemporaryDirectory directory_;
  Simulator simulator_;
  EtcdModel etcd_{simulator_};
  store::SimulatedGroup stores_;
  std::optional<store::SimulatedGroup> second_group_;
  std::set<std::string> removed_names_;
  Runtime& client_runtime_ = simulator_.AddNode("client", Role::kTenant);
  // The stores come first, in the order of their slots.
  std::vector<v1::NodeDescription> nodes_;
  std::vector<std::string> gateway_names_;
  // The running nodes, by name.
  std::map<std::string, Gateway*> gateways_;
  std::map<std::string, coordinator::Coordinator*> coordinators_;
  std::map<std::string, const HostedNode*> workers_;
  // Of the workers that have crashed.
  uint64_t peak_key_bytes_ = 0;
  TaskGroup initialization_;
};

}  // namespace keylease::simulation
