#include "tests/simulation/simulated_operator.h"

#include "net/node.h"
#include "store/client/group_merge.h"
#include "store/client/quorum_store.h"

namespace keylease::simulation {
namespace {

using coordinator::Term;
using std::chrono::milliseconds;

}  // namespace

SimulatedOperator::SimulatedOperator(SimulatedCluster& cluster, HistoryReport& report)
    : cluster_(cluster),
      report_(report),
      runtime_(cluster.GetClientRuntime()),
      stores_(store::CreateQuorumStore(cluster.GetSimulator().AddNode("copier", Role::kRestore),
                                       {.is_bulk = true, .ignores_successors = true})) {}

Task<void> SimulatedOperator::PublishDirectory() {
  v1::NodeDirectory directory;
  for (const v1::NodeDescription& node : cluster_.GetNodes()) {
    if (node.role() != GetRoleName(Role::kCoordinator) || node.cell() == kMainShard) continue;
    v1::NodeDirectory::Coordinator& coordinator = *directory.add_coordinators();
    coordinator.set_name(node.name());
    coordinator.set_address(node.address());
    coordinator.set_shard(node.cell());
  }
  while (!(co_await cluster_.CallOperator(&Term::PublishDirectory, directory)).ok()) {
    co_await runtime_.Sleep(milliseconds(100));
  }
}

Task<void> SimulatedOperator::RepeatCommand(std::function<Task<absl::Status>()> run_command) {
  Simulator& simulator = cluster_.GetSimulator();
  co_await runtime_.Sleep(milliseconds(simulator.DrawInteger(12'000)));
  while (true) {
    const milliseconds lifetime(
        simulator.DrawInteger(simulator.DrawInteger(2) == 0 ? 100 : 20'000));
    const absl::Status status = co_await WithTimeout(runtime_, lifetime, run_command());
    if (status.ok()) co_return;
    if (!IsRetryable(status)) {
      co_return report_.violations.push_back("G7: a decommissioning failed: " + status.ToString());
    }
    co_await runtime_.Sleep(milliseconds(simulator.DrawInteger(1500)));
  }
}

Task<absl::Status> SimulatedOperator::MergeSecondGroup() {
  v1::StoreGroup change;
  change.set_index(1);
  change.set_successor(0);
  KL_CO_ASSIGN_OR_RETURN(const v1::ShardRecord shard,
                         co_await cluster_.CallOperator(&Term::DecommissionStoreGroup, change));
  stores_->SetGroups({shard.store_groups().begin(), shard.store_groups().end()});
  for (int pass = 0; pass < 2 && !shard.store_groups(1).is_merged(); ++pass) {
    store::MergeProgress progress;
    if (pass == 1) KL_CO_RETURN_IF_ERROR(co_await store::MarkFinalPass(*stores_, 1, 0, progress));
    KL_CO_RETURN_IF_ERROR(co_await store::MergeStoreGroup(*stores_, 1, 0, progress));
  }
  change.set_is_merged(true);
  co_return (co_await cluster_.CallOperator(&Term::DecommissionStoreGroup, change)).status();
}

Task<void> SimulatedOperator::DecommissionSecondGroup() {
  co_await RepeatCommand([this] { return MergeSecondGroup(); });
  cluster_.RemoveNodes([](const v1::NodeDescription& node) { return node.store_group() == 1; });
}

Task<absl::Status> SimulatedOperator::DrainShard(std::string shard) {
  v1::DecommissionShardRequest request;
  request.set_shard(shard);
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(const v1::DecommissionShardResponse response,
                           co_await cluster_.CallOperator(&Term::DecommissionShard, request));
    if (response.tenants().empty()) co_return absl::OkStatus();
    for (const auto& tenant : response.tenants()) {
      for (const std::string& next_shard : {std::string(kMainShard), tenant.next_shard()}) {
        v1::MoveTenantRequest move;
        move.set_name(tenant.name());
        move.set_shard(next_shard);
        KL_CO_RETURN_IF_ERROR((co_await cluster_.CallOperator(&Term::MoveTenant, move)).status());
      }
    }
  }
}

Task<void> SimulatedOperator::DecommissionShard(std::string shard) {
  co_await RepeatCommand([&] { return DrainShard(shard); });
  cluster_.RemoveNodes([&](const v1::NodeDescription& node) { return node.cell() == shard; });
}

}  // namespace keylease::simulation
