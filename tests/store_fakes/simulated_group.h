// Three real stores and their spares in a simulation, each on a SimulatedDisk.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "store/client/protocol.h"
#include "store/replica/store_node.h"
#include "tests/simulation/etcd_model/etcd_model.h"
#include "tests/simulation/simulator/simulator.h"
#include "tests/store_fakes/simulated_disk.h"

namespace keylease::store {

// Declare it after the simulator. The destructor crashes the stores.
class SimulatedGroup {
 public:
  using Crash = simulation::Simulator::Crash;

  // Starts the stores on disks that `cluster init` has given an identity. They are named store-3i
  // to store-3i+2 in group i. The spares follow them: `slot` below is a store's index, whichever
  // slot it holds at present. Two metadata nodes keep the in-sync record in `etcd`, or in a model
  // of the group's own.
  SimulatedGroup(simulation::Simulator& simulator, uint32_t index, const StoreOptions& options = {},
                 size_t spare_count = 0, simulation::EtcdModel* etcd = nullptr);
  ~SimulatedGroup();

  size_t GetStoreCount() const { return stores_.size(); }
  // As in the topology, with the restore epoch that etcd would have.
  const v1::StoreGroup& GetDescription() const { return description_; }
  const v1::NodeDescription& GetNode(size_t slot) const { return stores_[slot].config.node(); }
  const std::string& GetName(size_t slot) const { return GetNode(slot).name(); }
  SimulatedDisk& GetDisk(size_t slot) const { return *stores_[slot].disk; }
  // A change takes effect at the next start.
  v1::NodeConfig& GetConfig(size_t slot) { return stores_[slot].config; }

  // Has no effect on a running store. A start that fails is repeated, as by systemd.
  void StartStore(size_t slot);
  void CrashStore(size_t slot, Crash crash = Crash::kPowerLoss);
  // Crashes the store. A null `disk` is an empty one.
  void ReplaceDisk(size_t slot, std::shared_ptr<SimulatedDisk> disk = nullptr);

  // Starts the crashed stores, and does what `cluster init` does while etcd has `restore_epoch`, or
  // none if that is 0. Without `is_registered`, etcd lacks this group.
  absl::Status Initialize(uint64_t restore_epoch, bool is_registered = true);

  // Runs a SpareManager on a node of its own, in place of a coordinator.
  void StartSpareManager(Duration timeout);
  // The same with a timeout that never expires.
  void StartCoordinator() { StartSpareManager(std::chrono::days(1000)); }
  void StopSpareManager();
  // What that manager has committed.
  v1::StoreGroup& GetMembership() { return membership_; }

  simulation::EtcdModel& GetEtcd() const { return etcd_; }
  const std::vector<std::string>& GetMetadataNames() const { return metadata_names_; }
  // Makes the metadata nodes respond as those of release 0.5.0, which set no `was_in_sync`.
  void OmitPreviousInSyncSlots() { omits_previous_in_sync_slots_ = true; }
  // As the record of the latest restore epoch has them, such as "02".
  std::string GetInSyncSlots() const;
  // Returns whether GetInSyncSlots came to be `slots` within a minute.
  [[nodiscard]] bool RunUntilInSync(const std::string& slots = "012");

  // A store that is not running does not serve.
  v1::NodeStatus GetStatus(size_t slot) const;
  // Starts the crashed stores, and returns whether all came to serve.
  [[nodiscard]] bool RunUntilServing();

 private:
  struct Store {
    v1::NodeConfig config;
    std::shared_ptr<SimulatedDisk> disk;
    const HostedNode* node = nullptr;
  };

  Task<void> RunStore(Runtime& runtime, Store& store);
  Task<void> RunMetadataNode(std::string name, Runtime& runtime);
  Task<void> RunSpareManager(Runtime& runtime, Duration timeout);
  Task<absl::Status> CommitMembership(Runtime& runtime, v1::StoreGroup membership);
  std::string GetManagerName() const { return "manager-" + std::to_string(description_.index()); }

  simulation::Simulator& simulator_;
  const StoreOptions options_;
  const std::unique_ptr<simulation::EtcdModel> own_etcd_;
  simulation::EtcdModel& etcd_;
  std::vector<std::string> metadata_names_;
  v1::StoreGroup description_;
  v1::StoreGroup membership_;
  Runtime* operator_runtime_ = nullptr;
  uint64_t term_ = 0;
  bool omits_previous_in_sync_slots_ = false;
  std::deque<Store> stores_;
};

}  // namespace keylease::store
