// Live metadata nodes, and sessions on them.
#pragma once

#include <gtest/gtest.h>

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "metadata/campaign.h"
#include "metadata/etcd_client.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tests/support/test_cluster.h"

namespace keylease::metadata {

// Lets a test's thread use a session. The destructor resigns.
class BlockingSession {
 public:
  BlockingSession(Runtime& runtime, std::unique_ptr<ShardSession> session);
  ~BlockingSession();

  uint64_t GetEpoch() const { return epoch_; }
  Snapshot TakeSnapshot();
  // Does not wait for etcd.
  void Commit(std::vector<Mutation> mutations);
  // Returns the reason if the session ends first.
  absl::Status CommitAndWait(std::vector<Mutation> mutations);

 private:
  Runtime& runtime_;
  std::unique_ptr<ShardSession> session_;
  const uint64_t epoch_;
};

class MetadataFixture : public testing::Test {
 protected:
  explicit MetadataFixture(deployment::LocalClusterOptions options = {})
      : cluster_(std::move(options), test::StartedRoles::kMetadataOnly) {}

  v1::TlsFiles IssueFiles(Role role) const;
  // The client lives as long as the fixture.
  EtcdClient& ConnectToMember(const std::string& name, Role role = Role::kCoordinator) const;
  template <typename T>
  T Await(Task<T> task) const {
    return RunOnLoop(*runtime_, std::move(task));
  }
  CampaignConfig MakeConfig(const std::string& node_name) const;
  absl::StatusOr<std::unique_ptr<BlockingSession>> RunCampaign(CampaignConfig config) const;
  std::unique_ptr<BlockingSession> BecomeLeader(const std::string& node_name) const {
    return RunCampaign(MakeConfig(node_name)).value();
  }
  // Takes over the shard and returns its records.
  Snapshot ReadShard() const { return BecomeLeader("coordinator-0")->TakeSnapshot(); }
  // Commits one record in a session of its own.
  void WriteRecord(const std::string& key) const;
  // Runs one transaction outside any session.
  absl::Status CompareAndSwap(const std::string& expected, const std::string& next, WriteSet writes,
                              Duration timeout = std::chrono::seconds(90)) const;
  std::string ReadLeaderRecord() const;

  void KillMembers(const std::vector<std::string>& names) const;
  void StartMembers(const std::vector<std::string>& names) const;
  void WaitUntilServing(const std::vector<std::string>& names) const;
  // Waits until the member's status has a detail that contains `text`.
  void WaitForDetail(const std::string& name, const std::string& text) const;

  // These require a stopped member.
  void EraseDisk(const std::string& name) const;
  void SaveDisk(const std::string& name) const;
  void RestoreDisk(const std::string& name) const;

  const std::unique_ptr<AsioRuntime> runtime_ = AsioRuntime::Create({});
  mutable std::list<EtcdClient> clients_;
  const test::TestCluster cluster_;
  const std::vector<std::string> members_ = {"metadata-0", "metadata-1", "metadata-2"};
};

}  // namespace keylease::metadata
