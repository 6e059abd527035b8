#include "tests/store_fakes/test_group.h"

#include <sys/stat.h>

#include <fstream>

#include "base/digest.h"
#include "runtime/blocking.h"
#include "store/client/identity_assignment.h"

namespace keylease::store {
namespace {

Task<Reply> CallOnNewChannel(Runtime& runtime, v1::StoreGroup group, size_t slot,
                             v1::StoreRequest request, Buffer payload) {
  ReplicaChannel channel(runtime, group, slot);
  co_return co_await channel.Call(request, std::move(payload));
}

}  // namespace

std::string GetOutcome(const absl::Status& status) {
  return status.ok() ? "OK" : std::string(GetErrorCodeName(GetErrorCode(status)));
}

void CorruptFiles(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::string bytes = ReadFile(entry.path()).value();
    for (size_t index = 0; index < bytes.size(); index += 1000) bytes[index] = ~bytes[index];
    std::ofstream(entry.path(), std::ios::in | std::ios::binary) << bytes;
  }
}

void FlipBit(const std::filesystem::path& path, uint64_t bit_index) {
  std::string bytes = ReadFile(path).value();
  char& byte = bytes.at(bit_index / 8);
  byte = static_cast<char>(byte ^ (1 << bit_index % 8));
  std::ofstream(path, std::ios::in | std::ios::binary) << bytes;
}

uint64_t GetAllocatedBytes(const std::filesystem::path& directory) {
  uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    struct stat attributes{};
    if (stat(entry.path().c_str(), &attributes) == 0) byte_count += attributes.st_blocks * 512;
  }
  return byte_count;
}

TestGroup::TestGroup(const StoreOptions& options, std::filesystem::path root) : options_(options) {
  if (root.empty()) root = directory_.GetPath();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    v1::NodeDescription& node = *configs_[slot].mutable_node();
    node.set_name("store-" + std::to_string(slot));
    node.set_role("store");
    node.set_address(test::PickLoopbackAddress());
    configs_[slot].set_data_directory(root / node.name());
    *configs_[slot].mutable_tls() = authority_.IssueFiles(Role::kStore, node.name());
    for (v1::NodeConfig& config : configs_) *config.add_peers() = node;
  }
  runtime_ = AsioRuntime::Create({TlsCredentials::Load(configs_[0].tls()).value()});
  operator_runtime_ = AsioRuntime::Create(
      {TlsCredentials::Load(authority_.IssueFiles(Role::kOperator, "operator")).value()});
  client_ = CreateClient(std::chrono::seconds(60));
}

void TestGroup::StartAllNodes() {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (nodes_[slot]) continue;
    ASSERT_EQ(StartNode(slot), absl::OkStatus());
  }
  ASSERT_EQ(AssignMissingIdentities(), absl::OkStatus());
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    ASSERT_TRUE(test::WaitUntil([&] { return GetStatus(slot).serving(); }))
        << GetStatus(slot).detail();
  }
}

absl::Status TestGroup::AssignMissingIdentities() {
  const std::string& cluster_id = configs_[0].cluster_id();
  AssignmentOptions options{.stores = GetPeers(configs_[0], Role::kStore),
                            .registered_groups = GetStoreGroups(configs_[0]),
                            .configured_cluster_id = cluster_id,
                            .timeout = std::chrono::seconds(60)};
  Runtime& runtime = *operator_runtime_;
  absl::StatusOr<ClusterDisks> disks;
  if (!test::WaitUntil(
          [&] { return (disks = RunOnLoop(runtime, FetchDisks(runtime, options.stores))).ok(); })) {
    return disks.status();
  }
  std::multiset<uint64_t> epochs;
  for (const auto& [name, state] : disks->begin()->second) {
    if (state.has_identity()) epochs.insert(state.identity().restore_epoch());
  }
  if (epochs.size() >= 2 && *epochs.begin() != 0 && *epochs.begin() == *epochs.rbegin()) {
    return absl::OkStatus();
  }
  options.new_identity.set_cluster_id(cluster_id.empty() ? "derived" : cluster_id);
  options.new_identity.set_restore_epoch(GenerateNonzeroNumber());
  KL_ASSIGN_OR_RETURN(restore_epoch_,
                      RunOnLoop(runtime, AssignIdentities(runtime, std::move(options))));
  return absl::OkStatus();
}

void TestGroup::PollAsCoordinator(size_t slot) {
  if (!coordinator_runtime_) {
    coordinator_runtime_ = AsioRuntime::Create(
        {TlsCredentials::Load(authority_.IssueFiles(Role::kCoordinator, "coordinator")).value()});
  }
  v1::StoreRequest request;
  request.set_restore_epoch(restore_epoch_);
  RunOnLoop(*coordinator_runtime_,
            CallOnNewChannel(*coordinator_runtime_, GetStoreGroups(configs_[0]).front(), slot,
                             std::move(request), {}));
}

std::vector<std::string> TestGroup::ClaimDirectory(size_t slot, const std::string& claimed_name) {
  v1::StoreRequest request;
  request.set_list_unidentified_directories(true);
  if (!claimed_name.empty()) request.set_claim_directory(claimed_name);
  absl::StatusOr<v1::DiskState> disk;
  EXPECT_TRUE(test::WaitUntil([&] {
    disk =
        RunOnLoop(*operator_runtime_, CallDisk(*operator_runtime_, configs_[slot].node(), request));
    return disk.ok();
  })) << disk.status();
  const auto& names = disk.value().unidentified_directories();
  return {names.begin(), names.end()};
}

absl::Status TestGroup::StartNode(size_t slot) {
  KL_ASSIGN_OR_RETURN(nodes_[slot], StartStore(configs_[slot], options_));
  return absl::OkStatus();
}

void TestGroup::StopNode(size_t slot) { nodes_[slot].reset(); }

v1::NodeStatus TestGroup::GetStatus(size_t slot) const {
  v1::NodeStatus status;
  nodes_[slot]->FillStatus(status);
  return status;
}

std::filesystem::path TestGroup::GetDataDirectory(size_t slot) const {
  return configs_[slot].data_directory();
}

std::unique_ptr<BlockingStore> TestGroup::CreateClient(std::chrono::milliseconds timeout,
                                                       Role role) const {
  auto client = std::make_unique<BlockingStore>(authority_.IssueFiles(role, "client"),
                                                QuorumOptions{timeout});
  client->SetGroups(GetStoreGroups(configs_[0]));
  return client;
}

absl::Status TestGroup::PutAtReplica(size_t slot, const std::string& name,
                                     const std::string& content, const std::string& digest) {
  v1::StoreRequest request;
  v1::StoredObject& object = *request.mutable_write()->add_changes()->mutable_put();
  object.set_name(name);
  object.set_size(content.size());
  object.set_digest(digest.empty() ? ComputeDigest(content) : digest);
  return CallReplica(slot, request, content).status;
}

uint64_t TestGroup::GetIncarnation(size_t slot) {
  return CallReplica(slot, {}, "").response.incarnations(static_cast<int>(slot));
}

absl::Status TestGroup::DeleteAtReplica(size_t slot, const std::string& name) {
  v1::StoreRequest request;
  *request.mutable_write()->add_changes()->mutable_delete_range() = MakeRange(name);
  return CallReplica(slot, request, "").status;
}

bool TestGroup::ReplicaHas(size_t slot, const std::string& name, const std::string& content) {
  v1::StoreRequest request;
  request.mutable_read()->set_name(name);
  request.mutable_read()->set_digest(ComputeDigest(content));
  request.mutable_read()->set_length(content.size());
  const Reply reply = CallReplica(slot, request, "");
  return reply.status.ok() && reply.payload.GetView() == content;
}

v1::ObjectReference TestGroup::PutEverywhere(const std::string& name, const std::string& content) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    EXPECT_EQ(PutAtReplica(slot, name, content), absl::OkStatus());
  }
  return client_->Stat(0, name).value();
}

Reply TestGroup::CallReplica(size_t slot, v1::StoreRequest request, const std::string& payload) {
  return RunOnLoop(*runtime_, CallOnNewChannel(*runtime_, GetStoreGroups(configs_[0]).front(), slot,
                                               std::move(request), Buffer(payload)));
}

}  // namespace keylease::store
