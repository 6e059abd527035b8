// Three live metadata nodes, and sessions on them.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "metadata/cell_session.h"
#include "metadata/etcd_client.h"
#include "tests/support/test_cluster.h"

namespace keylease::metadata {

class MetadataFixture : public testing::Test {
 protected:
  TlsContext IssueContext(Role role) const;
  EtcdClient ConnectToMember(const std::string& name, Role role = Role::kCoordinator) const;
  CampaignConfig MakeConfig(const std::string& node_name) const;
  std::unique_ptr<CellSession> BecomeLeader(const std::string& node_name,
                                            const StatusCallback& on_lost = {}) const;
  // Takes over the cell and returns its records.
  Snapshot ReadCell() const { return BecomeLeader("coordinator-0")->TakeSnapshot(); }
  // Commits one record in a session of its own.
  void WriteRecord(const std::string& key) const;

  void KillMembers(const std::vector<std::string>& names) const;
  void StartMembers(const std::vector<std::string>& names) const;
  void WaitUntilServing(const std::vector<std::string>& names) const;
  // Waits until the member's status has a detail that contains `text`.
  void WaitForDetail(const std::string& name, const std::string& text) const;

  // These require a stopped member.
  void EraseDisk(const std::string& name) const;
  void SaveDisk(const std::string& name) const;
  void RestoreDisk(const std::string& name) const;

  const test::TestCluster cluster_{{}, test::StartedRoles::kMetadataOnly};
  const std::vector<std::string> members_ = {"metadata-0", "metadata-1", "metadata-2"};
};

absl::Status CommitAndWait(CellSession& session, std::vector<Mutation> mutations);

}  // namespace keylease::metadata
