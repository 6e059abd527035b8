#include "tests/simulation/fault_injector.h"

#include <gtest/gtest.h>

#include "store/disk/local_store.h"

namespace keylease::simulation {
namespace {

using std::chrono::milliseconds;

// Returns a disk from the other side of a restore, on which every name is deleted.
std::shared_ptr<store::SimulatedDisk> CreateForeignDisk(uint64_t restore_epoch) {
  auto disk = std::make_shared<store::SimulatedDisk>(restore_epoch);
  const auto store =
      store::LocalStore::Open({disk, "/data"}, /*group=*/0, /*incarnation=*/restore_epoch).value();
  v1::DiskIdentity identity;
  identity.set_cluster_id("derived");
  identity.set_restore_epoch(restore_epoch);
  EXPECT_EQ(store->RecordIdentity(identity), absl::OkStatus());
  std::array<store::Change, 1> changes = {store::MakeRange("a", "z")};
  EXPECT_EQ(store->Commit(changes).front(), absl::OkStatus());
  return disk;
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster),
      simulator_(cluster.GetSimulator()),
      bad_slot_(Draw(store::kReplicaCount)),
      old_disk_(cluster.GetStores().GetDisk(bad_slot_).Clone()) {
  if (const auto* group = cluster.GetSecondGroup())
    second_old_disk_ = group->GetDisk(bad_slot_).Clone();
}

void FaultInjector::InjectFault() {
  if (second_old_disk_ && Draw(10) == 0) {
    store::SimulatedGroup& group = *cluster_.GetSecondGroup();
    group.ReplaceDisk(bad_slot_, Draw(2) == 0 ? nullptr : second_old_disk_->Clone());
    const auto& nodes = cluster_.GetNodes();
    return cluster_.StartNode(
        *std::ranges::find(nodes, group.GetName(bad_slot_), &v1::NodeDescription::name));
  }
  const v1::NodeDescription& node = DrawNode();
  const v1::NodeDescription& other = DrawNode();
  const std::string& name = node.name();
  const milliseconds delay(Draw(1500));
  store::SimulatedGroup& stores = cluster_.GetStores();
  const std::function<void()> faults[] = {
      [&] { cluster_.CrashNode(node, Simulator::Crash::kProcess); },
      [&] { cluster_.CrashNode(node, Simulator::Crash::kPowerLoss); },
      [&] {
        cluster_.CrashNode(node, Simulator::Crash::kPowerLoss);
        cluster_.StartNode(node);
      },
      [&] { simulator_.PauseNode(name); }, [&] { IsolateNode(name); },
      [&] { simulator_.SetLink(name, other.name(), {.is_blocked = true}); },
      [&] {
        simulator_.SetLink(name, other.name(),
                           {.extra_latency = delay, .bytes_per_second = 50'000});
      },
      [&] { simulator_.RedirectAddress(node.address(), other.address()); },
      // A greater offset may end a drain early, which the guarantees permit.
      [&] { simulator_.SetClockOffset(name, milliseconds(Draw(40'000)) - milliseconds(20'000)); },
      [&] { simulator_.SetPoolDelay(name, Pool::kDisk, delay); },
      [&] { simulator_.SetPoolDelay(name, Pool::kCompute, delay); },
      [&] { cluster_.GetEtcd().SetQuorum(false); },
      [&] { cluster_.GetEtcd().SetReachable(name, false); },
      [&] { cluster_.GetEtcd().SetFaultPercent(Draw(30)); },
      [&] { stores.GetDisk(Draw(store::kReplicaCount)).FailWritesAfter(Draw(10)); },
      [&] { cluster_.GetEtcd().DamageMember(Draw(metadata::kMinMemberCount)); },
      [&] { simulator_.FailNextAccept(name); },
      [&] { stores.GetDisk(bad_slot_).FlipRandomBit(".segment"); },
      [&] { RestartStoreOnDisk(CreateForeignDisk(stores.GetDescription().restore_epoch() + 1)); },
      [&] { RestartStoreOnDisk(Draw(2) == 0 ? nullptr : old_disk_->Clone()); }};
  faults[Draw(std::size(faults))]();
}

void FaultInjector::RepairFaults() {
  simulator_.RepairNetwork();
  cluster_.GetEtcd().SetQuorum(true);
  cluster_.GetEtcd().SetFaultPercent(0);
  for (size_t slot = 0; slot < store::kReplicaCount; ++slot) {
    cluster_.GetStores().GetDisk(slot).FailWritesAfter(std::nullopt);
  }
  for (const v1::NodeDescription& node : cluster_.GetNodes()) {
    cluster_.GetEtcd().SetReachable(node.name(), true);
    for (const Pool pool : {Pool::kDisk, Pool::kCompute})
      simulator_.SetPoolDelay(node.name(), pool, {});
    cluster_.StartNode(node);
    simulator_.ResumeNode(node.name());
  }
}

void FaultInjector::CutPowerAndLoseDisk() {
  for (const v1::NodeDescription& node : cluster_.GetNodes()) {
    cluster_.CrashNode(node, Simulator::Crash::kPowerLoss);
  }
  cluster_.GetStores().ReplaceDisk(bad_slot_);
}

void FaultInjector::IsolateNode(const std::string& name) {
  for (const v1::NodeDescription& other : cluster_.GetNodes()) {
    simulator_.SetLink(name, other.name(), {.is_blocked = true});
    simulator_.SetLink(other.name(), name, {.is_blocked = true});
  }
}

void FaultInjector::RestartStoreOnDisk(std::shared_ptr<store::SimulatedDisk> disk) {
  cluster_.GetStores().ReplaceDisk(bad_slot_, std::move(disk));
  cluster_.GetStores().StartStore(bad_slot_);
}

}  // namespace keylease::simulation
