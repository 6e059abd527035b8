// Three real stores in a simulation, each on a SimulatedDisk.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "store/client/protocol.h"
#include "store/replica/store_node.h"
#include "tests/simulation/simulator/simulator.h"
#include "tests/store_fakes/simulated_disk.h"

namespace keylease::store {

// Declare it after the simulator. The destructor crashes the stores.
class SimulatedGroup {
 public:
  using Crash = simulation::Simulator::Crash;

  // Starts the stores, which are named store-3i to store-3i+2 in group i.
  SimulatedGroup(simulation::Simulator& simulator, uint32_t index,
                 const StoreOptions& options = {});
  ~SimulatedGroup();

  const v1::StoreGroup& GetDescription() const { return description_; }
  const std::string& GetName(size_t slot) const { return stores_[slot].config.node().name(); }
  SimulatedDisk& GetDisk(size_t slot) const { return *stores_[slot].disk; }

  // Has no effect on a running store. A start that fails is repeated, as by systemd.
  void StartStore(size_t slot);
  void CrashStore(size_t slot, Crash crash = Crash::kPowerLoss);
  // Crashes the store. A null `disk` is an empty one.
  void ReplaceDisk(size_t slot, std::shared_ptr<SimulatedDisk> disk = nullptr);

  // A store that is not running does not serve.
  v1::NodeStatus GetStatus(size_t slot) const;
  // Starts the crashed stores, and returns whether all three came to serve.
  [[nodiscard]] bool RunUntilServing();

 private:
  struct Store {
    v1::NodeConfig config;
    std::shared_ptr<SimulatedDisk> disk;
    const HostedNode* node = nullptr;
  };

  Task<void> RunStore(Runtime& runtime, Store& store);

  simulation::Simulator& simulator_;
  const StoreOptions options_;
  v1::StoreGroup description_;
  std::array<Store, kReplicaCount> stores_;
};

}  // namespace keylease::store
