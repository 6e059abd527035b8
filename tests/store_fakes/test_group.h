// Three store nodes and a client in the test's process.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "runtime/asio/asio_runtime.h"
#include "store/client/protocol.h"
#include "store/client/replica_channel.h"
#include "store/replica/store_node.h"
#include "tests/support/blocking_store.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease::store {

using test::BlockingStore;

// Returns "OK" or the error code, such as "NOT_FOUND".
std::string GetOutcome(const absl::Status& status);
template <typename Value>
std::string GetOutcome(const absl::StatusOr<Value>& result) {
  return GetOutcome(result.status());
}

// Inverts every 1000th byte of the files below `directory`.
void CorruptFiles(const std::filesystem::path& directory);

void FlipBit(const std::filesystem::path& path, uint64_t bit_index);

// Returns the bytes of the disk blocks that the files below `directory` occupy.
uint64_t GetAllocatedBytes(const std::filesystem::path& directory);

// Lets one client play every role.
inline absl::Status AllowAllAccess(const Identity& /*caller*/,
                                   const v1::StoreRequest& /*request*/) {
  return absl::OkStatus();
}

// Without anti-entropy and scrubbing, so that a test controls what each replica has.
inline constexpr StoreOptions kNoBackgroundRepair{
    .anti_entropy_delay = std::chrono::hours(1),
    .anti_entropy_interval = std::chrono::milliseconds(50),
    .scrub_interval = std::chrono::hours(1),
    .check_access = AllowAllAccess};
inline constexpr StoreOptions kFastBackgroundRepair{
    .anti_entropy_delay = std::chrono::milliseconds(0),
    .anti_entropy_interval = std::chrono::milliseconds(50),
    .scrub_interval = std::chrono::milliseconds(100),
    .check_access = AllowAllAccess};

class TestGroup {
 public:
  // Creates no node. `root` is the parent of the data directories; empty means a temporary one.
  explicit TestGroup(const StoreOptions& options, std::filesystem::path root = {});

  // Starts the nodes that are stopped and waits until all serve. Unless their disks have one
  // identity, it first does what `cluster init` does without metadata.
  void StartAllNodes();
  absl::Status StartNode(size_t slot);
  void StopNode(size_t slot);
  v1::NodeStatus GetStatus(size_t slot) const;

  v1::NodeConfig& GetConfig(size_t slot) { return configs_[slot]; }
  std::filesystem::path GetDataDirectory(size_t slot) const;
  const test::TestAuthority& GetAuthority() const { return authority_; }

  BlockingStore& GetClient() { return *client_; }
  std::unique_ptr<BlockingStore> CreateClient(std::chrono::milliseconds timeout,
                                              Role role = Role::kGateway) const;

  // Tells the store the restore epoch that StartAllNodes has assigned.
  void PollAsCoordinator(size_t slot);
  // Returns the unidentified set-aside directories, after claiming any `claimed_name`.
  std::vector<std::string> ClaimDirectory(size_t slot, const std::string& claimed_name = {});

  // These bypass the quorum. The default of `digest` is that of `content`.
  absl::Status PutAtReplica(size_t slot, const std::string& name, const std::string& content,
                            const std::string& digest = {});
  // Returns 0 while the store has no open replica.
  uint64_t GetIncarnation(size_t slot);
  absl::Status DeleteAtReplica(size_t slot, const std::string& name);
  // Returns whether the replica returns exactly `content`, without asking it for a repair.
  bool ReplicaHas(size_t slot, const std::string& name, const std::string& content);
  // Stores the object on every replica.
  v1::ObjectReference PutEverywhere(const std::string& name, const std::string& content);

 private:
  absl::Status AssignMissingIdentities();
  Reply CallReplica(size_t slot, v1::StoreRequest request, const std::string& payload);

  const StoreOptions options_;
  const test::TestAuthority authority_;
  const test::TemporaryDirectory directory_;
  std::array<v1::NodeConfig, kReplicaCount> configs_;
  std::array<std::unique_ptr<Node>, kReplicaCount> nodes_;
  std::unique_ptr<AsioRuntime> runtime_;
  std::unique_ptr<AsioRuntime> operator_runtime_;
  std::unique_ptr<AsioRuntime> coordinator_runtime_;
  std::unique_ptr<BlockingStore> client_;
  uint64_t restore_epoch_ = 0;
};

}  // namespace keylease::store
