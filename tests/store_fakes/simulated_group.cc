#include "tests/store_fakes/simulated_group.h"

#include <fmt/format.h>

namespace keylease::store {

SimulatedGroup::SimulatedGroup(simulation::Simulator& simulator, uint32_t index,
                               const StoreOptions& options)
    : simulator_(simulator), options_(options) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    v1::NodeDescription& node = *stores_[slot].config.mutable_node();
    node.set_name(fmt::format("store-{}", kReplicaCount * index + slot));
    node.set_role("store");
    node.set_address(node.name() + ":7430");
    node.set_store_group(index);
    stores_[slot].config.set_data_directory("/data");
    stores_[slot].disk = std::make_shared<SimulatedDisk>(simulator.DrawInteger(UINT64_MAX));
    for (Store& store : stores_) *store.config.add_peers() = node;
  }
  description_ = GetStoreGroups(stores_.front().config).front();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) StartStore(slot);
}

SimulatedGroup::~SimulatedGroup() {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) CrashStore(slot);
}

void SimulatedGroup::StartStore(size_t slot) {
  if (simulator_.IsRunning(GetName(slot))) return;
  simulator_.StartNode(GetName(slot), Role::kStore,
                       [this, slot](Runtime& runtime) { return RunStore(runtime, stores_[slot]); });
}

void SimulatedGroup::CrashStore(size_t slot, Crash crash) {
  if (simulator_.IsRunning(GetName(slot))) simulator_.CrashNode(GetName(slot), crash);
  stores_[slot].node = nullptr;
  if (crash == Crash::kPowerLoss) stores_[slot].disk->LoseUnsynchronizedData();
}

void SimulatedGroup::ReplaceDisk(size_t slot, std::shared_ptr<SimulatedDisk> disk) {
  CrashStore(slot);
  stores_[slot].disk =
      disk ? std::move(disk) : std::make_shared<SimulatedDisk>(simulator_.DrawInteger(UINT64_MAX));
}

v1::NodeStatus SimulatedGroup::GetStatus(size_t slot) const {
  return stores_[slot].node != nullptr ? stores_[slot].node->GetStatus() : v1::NodeStatus();
}

bool SimulatedGroup::RunUntilServing() {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) StartStore(slot);
  for (int count = 0; count < 6000; ++count) {
    if (GetStatus(0).serving() && GetStatus(1).serving() && GetStatus(2).serving()) return true;
    simulator_.RunFor(std::chrono::milliseconds(20));
  }
  return false;
}

Task<void> SimulatedGroup::RunStore(Runtime& runtime, Store& store) {
  while (true) {
    const auto node = co_await CreateStore(runtime, store.config, store.disk, options_);
    store.node = node.ok() ? node->get() : nullptr;
    co_await (node.ok() ? WaitUntilCancelled() : runtime.Sleep(std::chrono::milliseconds(100)));
  }
}

}  // namespace keylease::store
