#include "tests/store_fakes/simulated_group.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "metadata/in_sync_service.h"
#include "net/frames/server.h"
#include "store/client/identity_assignment.h"
#include "store/client/spare_manager.h"
#include "store/disk/data_directory.h"

namespace keylease::store {
namespace {

v1::DiskIdentity MakeIdentity(const std::string& cluster_id, uint64_t restore_epoch) {
  v1::DiskIdentity identity;
  identity.set_cluster_id(cluster_id.empty() ? "derived" : cluster_id);
  identity.set_restore_epoch(restore_epoch);
  return identity;
}

Task<net::Message> ClearPreviousInSyncSlots(Task<net::Message> handler) {
  net::Message message = co_await std::move(handler);
  v1::InSyncResponse response;
  if (response.ParseFromString(message.header) && response.has_record()) {
    for (auto& slot : *response.mutable_record()->mutable_slots()) slot.clear_was_in_sync();
    message.header = response.SerializeAsString();
  }
  co_return message;
}

}  // namespace

SimulatedGroup::SimulatedGroup(simulation::Simulator& simulator, uint32_t index,
                               const StoreOptions& options, size_t spare_count,
                               simulation::EtcdModel* etcd)
    : simulator_(simulator),
      options_(options),
      own_etcd_(etcd != nullptr ? nullptr
                                : std::make_unique<simulation::EtcdModel>(
                                      simulator, fmt::format("etcd-of-group-{}", index))),
      etcd_(etcd != nullptr ? *etcd : *own_etcd_),
      stores_(kReplicaCount + spare_count) {
  for (size_t slot = 0; slot < stores_.size(); ++slot) {
    v1::NodeDescription& node = *stores_[slot].config.mutable_node();
    node.set_is_spare(slot >= kReplicaCount);
    node.set_name(node.is_spare() ? fmt::format("spare-{}-{}", index, slot - kReplicaCount)
                                  : fmt::format("store-{}", kReplicaCount * index + slot));
    node.set_role("store");
    node.set_address(node.name() + ":7430");
    node.set_store_group(index);
    stores_[slot].config.set_data_directory("/data");
    stores_[slot].disk = std::make_shared<SimulatedDisk>(simulator.DrawInteger(UINT64_MAX));
    for (Store& store : stores_) *store.config.add_peers() = node;
    const DataDirectory directory(stores_[slot].disk, "/data");
    EXPECT_EQ(directory.GetDisk().CreateDirectories("/data"), absl::OkStatus());
    EXPECT_EQ(directory.WriteDiskIdentity(MakeIdentity("", /*restore_epoch=*/1)), absl::OkStatus());
  }
  while (metadata_names_.size() < 2) {
    v1::NodeDescription node;
    node.set_name(fmt::format("metadata-{}-of-group-{}", metadata_names_.size(), index));
    node.set_role("metadata");
    node.set_address(node.name() + ":7440");
    for (Store& store : stores_) *store.config.add_peers() = node;
    metadata_names_.push_back(node.name());
    simulator.StartNode(node.name(), Role::kMetadata,
                        std::bind_front(&SimulatedGroup::RunMetadataNode, this, node.name()));
  }
  description_ = GetStoreGroups(stores_.front().config).front();
  description_.set_restore_epoch(1);
  membership_ = description_;
  for (size_t slot = 0; slot < stores_.size(); ++slot) StartStore(slot);
}

SimulatedGroup::~SimulatedGroup() {
  StopSpareManager();
  for (size_t slot = 0; slot < stores_.size(); ++slot) CrashStore(slot);
  for (const std::string& name : metadata_names_) simulator_.CrashNode(name);
}

Task<void> SimulatedGroup::RunMetadataNode(std::string name, Runtime& runtime) {
  const auto member = etcd_.Connect(runtime, name).front();
  const auto handle_request = [&](const Identity& /*store*/, net::Message request) {
    Task<net::Message> response =
        metadata::HandleInSyncRequest(runtime, *member, std::move(request));
    return omits_previous_in_sync_slots_ ? ClearPreviousInSyncSlots(std::move(response))
                                         : std::move(response);
  };
  const net::Server server(runtime, runtime.Listen(name + ":7440").value(),
                           {.allowed_roles = {Role::kStore}, .handle_request = handle_request});
  co_await WaitUntilCancelled();
}

std::string SimulatedGroup::GetInSyncSlots() const {
  const auto entry = etcd_.GetKeys().find(fmt::format(
      "{}{}/{:016x}", metadata::kInSyncRoot, description_.index(), description_.restore_epoch()));
  v1::InSyncRecord record;
  if (entry == etcd_.GetKeys().end() || !record.ParseFromString(entry->second)) return "";
  std::string slots;
  for (int slot = 0; slot < record.slots_size(); ++slot) {
    if (record.slots(slot).exclusion_id() == 0) slots += std::to_string(slot);
  }
  return slots;
}

bool SimulatedGroup::RunUntilInSync(const std::string& slots) {
  for (int count = 0; count < 600 && GetInSyncSlots() != slots; ++count) {
    simulator_.RunFor(std::chrono::milliseconds(100));
  }
  return GetInSyncSlots() == slots;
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

absl::Status SimulatedGroup::Initialize(uint64_t restore_epoch, bool is_registered) {
  for (size_t slot = 0; slot < stores_.size(); ++slot) StartStore(slot);
  if (operator_runtime_ == nullptr) {
    operator_runtime_ = &simulator_.AddNode("operator-of-" + GetName(0), Role::kOperator);
  }
  const v1::NodeConfig& config = stores_.front().config;
  AssignmentOptions options{
      .stores = GetPeers(config, Role::kStore),
      .registered_groups = {membership_},
      .configured_cluster_id = config.cluster_id(),
      .new_identity = MakeIdentity(config.cluster_id(), 2 + simulator_.DrawInteger(INT64_MAX)),
      .timeout = std::chrono::seconds(60)};
  options.new_identity.set_issue_unix_ms(operator_runtime_->GetUnixMilliseconds());
  options.registered_groups.front().set_restore_epoch(restore_epoch);
  if (!is_registered) {
    options.registered_groups.clear();
    options.new_identity.set_restore_epoch(restore_epoch);
  }
  KL_ASSIGN_OR_RETURN(restore_epoch,
                      simulator_.RunTask(AssignIdentities(*operator_runtime_, std::move(options))));
  description_.set_restore_epoch(restore_epoch);
  membership_.set_restore_epoch(restore_epoch);
  return absl::OkStatus();
}

void SimulatedGroup::StartSpareManager(Duration timeout) {
  if (simulator_.IsRunning(GetManagerName())) return;
  simulator_.StartNode(GetManagerName(), Role::kCoordinator, [this, timeout](Runtime& runtime) {
    return RunSpareManager(runtime, timeout);
  });
}

void SimulatedGroup::StopSpareManager() {
  if (simulator_.IsRunning(GetManagerName())) simulator_.CrashNode(GetManagerName());
}

Task<void> SimulatedGroup::RunSpareManager(Runtime& runtime, Duration timeout) {
  const SpareManager manager(
      runtime, {.stores = GetPeers(stores_.front().config, Role::kStore),
                .timeout = timeout,
                .term = ++term_,
                .get_groups = [this] { return std::vector{membership_}; },
                .commit_group =
                    std::bind_front(&SimulatedGroup::CommitMembership, this, std::ref(runtime))});
  co_await WaitUntilCancelled();
}

Task<absl::Status> SimulatedGroup::CommitMembership(Runtime& runtime, v1::StoreGroup membership) {
  co_await runtime.Sleep(simulator_.DrawDelay(std::chrono::milliseconds(10)));
  membership.set_restore_epoch(membership_.restore_epoch());
  membership_ = std::move(membership);
  co_return absl::OkStatus();
}

v1::NodeStatus SimulatedGroup::GetStatus(size_t slot) const {
  return stores_[slot].node != nullptr ? stores_[slot].node->GetStatus() : v1::NodeStatus();
}

bool SimulatedGroup::RunUntilServing() {
  for (size_t slot = 0; slot < stores_.size(); ++slot) StartStore(slot);
  for (int count = 0; count < 6000; ++count) {
    const auto is_serving = [](const Store& store) {
      return store.node != nullptr && store.node->GetStatus().serving();
    };
    if (std::ranges::all_of(stores_, is_serving)) return true;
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
