// Random faults of a simulated cluster, within the assumptions of docs/guarantees.md.
#pragma once

#include "tests/simulation/simulated_cluster.h"

namespace keylease::simulation {

// Only one disk of each group ever loses or corrupts data. Any number of other faults may coincide.
class FaultInjector {
 public:
  // Call it while the stores serve.
  explicit FaultInjector(SimulatedCluster& cluster);

  void InjectFault();
  // Ends every fault that can end, and starts the crashed nodes.
  void RepairFaults();
  // Every machine loses power, and the bad store its disk.
  void CutPowerAndLoseDisk();

 private:
  uint64_t Draw(uint64_t limit) { return simulator_.DrawInteger(limit); }
  const v1::NodeDescription& DrawNode() {
    return cluster_.GetNodes()[Draw(cluster_.GetNodes().size())];
  }
  void IsolateNode(const std::string& name);
  void RestartStoreOnDisk(std::shared_ptr<store::SimulatedDisk> disk);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const size_t bad_slot_;
  const std::shared_ptr<store::SimulatedDisk> old_disk_;
  // Of the same slot in the second group, if there is one.
  std::shared_ptr<store::SimulatedDisk> second_old_disk_;
};

}  // namespace keylease::simulation
