#include "tests/simulation/simulated_cluster.h"

#include <fmt/format.h>

#include "net/node.h"
#include "store/client/quorum_store.h"
#include "worker/worker_node.h"

namespace keylease::simulation {
namespace {

constexpr uint64_t kWorkspaceBudgetBytes = uint64_t{256} << 20;

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, const Options& options)
    : key_budget_bytes_(options.key_budget_bytes),
      simulator_(seed),
      stores_(simulator_, 0, {}, options.spare_store_count, &etcd_) {
  for (size_t index = 0; index < stores_.GetStoreCount(); ++index)
    nodes_.push_back(stores_.GetNode(index));
  if (options.is_resized) {
    second_group_.emplace(simulator_, 1);
    for (size_t slot = 0; slot < store::kReplicaCount; ++slot) {
      nodes_.push_back(second_group_->GetNode(slot));
    }
  }
  AddNodes(Role::kCoordinator, 2 * options.shard_count);
  AddNodes(Role::kGateway, 2);
  AddNodes(Role::kWorker, 3);
  for (const v1::NodeDescription& node : nodes_) StartNode(node);
  initialization_.Spawn(RecordRestoreEpoch());
}

Task<void> SimulatedCluster::RecordRestoreEpoch() {
  while (
      !(co_await CallOperator(&coordinator::Term::AddStoreGroup, stores_.GetDescription())).ok()) {
    co_await client_runtime_.Sleep(std::chrono::milliseconds(100));
  }
}

SimulatedCluster::~SimulatedCluster() {
  initialization_.CancelTasks();
  for (const v1::NodeDescription& node : nodes_) CrashNode(node, Simulator::Crash::kPowerLoss);
}

std::pair<store::SimulatedGroup&, size_t> SimulatedCluster::FindStore(
    const v1::NodeDescription& node) {
  const size_t index = std::distance(std::as_const(nodes_).data(), &node);
  if (node.store_group() == 0) return {stores_, index};
  return {*second_group_, index - stores_.GetStoreCount()};
}

void SimulatedCluster::RemoveNodes(
    const std::function<bool(const v1::NodeDescription&)>& is_removed) {
  for (const v1::NodeDescription& node : nodes_) {
    if (!is_removed(node)) continue;
    removed_names_.insert(node.name());
    CrashNode(node, Simulator::Crash::kPowerLoss);
  }
}

void SimulatedCluster::StartNode(const v1::NodeDescription& node) {
  if (simulator_.IsRunning(node.name()) || removed_names_.contains(node.name())) return;
  const Role role = ParseRole(node.role()).value();
  if (role == Role::kStore) {
    const auto [group, index] = FindStore(node);
    return group.StartStore(index);
  }
  const auto run = role == Role::kGateway       ? &SimulatedCluster::RunGateway
                   : role == Role::kCoordinator ? &SimulatedCluster::RunCoordinator
                                                : &SimulatedCluster::RunWorker;
  simulator_.StartNode(node.name(), role, std::bind_front(run, this, MakeConfig(node)));
}

void SimulatedCluster::CrashNode(const v1::NodeDescription& node, Simulator::Crash crash) {
  if (node.role() == GetRoleName(Role::kStore)) {
    const auto [group, index] = FindStore(node);
    return group.CrashStore(index, crash);
  }
  peak_key_bytes_ = GetPeakKeyBytes();
  simulator_.CrashNode(node.name(), crash);
}

void SimulatedCluster::DelayStoreDisks(Duration delay) {
  for (const v1::NodeDescription& node : nodes_) {
    if (node.role() == GetRoleName(Role::kStore))
      simulator_.SetPoolDelay(node.name(), Pool::kDisk, delay);
  }
}

uint64_t SimulatedCluster::GetPeakKeyBytes() const {
  uint64_t byte_count = peak_key_bytes_;
  for (const auto& [name, worker] : workers_) {
    byte_count = std::max(byte_count, worker->GetStatus().peak_key_bytes());
  }
  return byte_count;
}

bool SimulatedCluster::HasResidentKeys() const {
  return std::ranges::any_of(workers_, [](const auto& entry) {
    return entry.second->GetStatus().resident_key_bytes() > 0;
  });
}

// The short timeouts cancel handlers at every step.
Duration SimulatedCluster::DrawCallTimeout() {
  if (simulator_.DrawInteger(8) != 0) return std::chrono::seconds(8);
  return std::chrono::microseconds(simulator_.DrawInteger(30'000));
}

void SimulatedCluster::AddNodes(Role role, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    v1::NodeDescription& node = nodes_.emplace_back();
    node.set_name(fmt::format("{}-{}", GetRoleName(role), index));
    node.set_role(std::string(GetRoleName(role)));
    node.set_address(node.name() + ":7400");
    node.set_cell(GetShardName(role == Role::kCoordinator ? index / 2 : 0));
    if (role == Role::kGateway) gateway_names_.push_back(node.name());
    if (role != Role::kWorker) continue;
    node.set_key_budget_bytes(key_budget_bytes_);
    node.set_workspace_budget_bytes(kWorkspaceBudgetBytes);
    node.set_thread_count(1);
  }
}

v1::NodeConfig SimulatedCluster::MakeConfig(const v1::NodeDescription& node) const {
  v1::NodeConfig config;
  *config.mutable_node() = node;
  for (const v1::NodeDescription& peer : nodes_) {
    const bool is_added_later = !peer.cell().empty() && peer.cell() != kMainShard;
    if (!second_group_ || !is_added_later || node.cell() != kMainShard) *config.add_peers() = peer;
  }
  config.mutable_settings()->set_allow_insecure_parameters(true);
  config.mutable_settings()->set_spare_timeout_s(1);
  // A worker writes there only to spill values, which its workspace never requires here.
  config.set_data_directory(directory_.GetPath() / node.name());
  return config;
}

Task<void> SimulatedCluster::RunGateway(v1::NodeConfig config, Runtime& runtime) {
  Gateway gateway{{runtime, config, store::CreateQuorumStore(runtime)}};
  gateways_[config.node().name()] = &gateway;
  const absl::Cleanup unregister = [&] { gateways_.erase(config.node().name()); };
  co_await WaitUntilCancelled();
}

Task<void> SimulatedCluster::RunCoordinator(v1::NodeConfig config, Runtime& runtime) {
  const std::string& name = config.node().name();
  const auto create_store_client = [](Runtime& client_runtime, bool is_background) {
    return store::CreateQuorumStore(
        client_runtime, {.is_background = is_background, .ignores_successors = !is_background});
  };
  const auto node = coordinator::Coordinator::Create(
                        runtime, config, {etcd_.Connect(runtime, name), create_store_client})
                        .value();
  coordinators_[name] = node.get();
  const absl::Cleanup unregister = [&] { coordinators_.erase(name); };
  co_await WaitUntilCancelled();
}

Task<void> SimulatedCluster::RunWorker(v1::NodeConfig config, Runtime& runtime) {
  const auto node =
      (co_await worker::CreateWorker(runtime, config, store::CreateQuorumStore(runtime))).value();
  workers_[config.node().name()] = node.get();
  const absl::Cleanup unregister = [&] { workers_.erase(config.node().name()); };
  co_await WaitUntilCancelled();
}

}  // namespace keylease::simulation
