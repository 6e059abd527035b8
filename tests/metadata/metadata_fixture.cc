#include "tests/metadata/metadata_fixture.h"

#include <future>

#include "net/node.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {

TlsContext MetadataFixture::IssueContext(Role role) const {
  const std::string stem = EncodeHex(GenerateRandomBytes(8));
  v1::TlsFiles files;
  files.set_authority_certificate(cluster_.GetScratchDirectory() / (stem + "-authority.pem"));
  files.set_identity(cluster_.GetScratchDirectory() / (stem + "-identity.pem"));
  EXPECT_TRUE(cluster_.GetDirectory().IssueIdentity({role, "test"}, files).ok());
  return TlsContext::Load(files).value();
}

EtcdClient MetadataFixture::ConnectToMember(const std::string& name, Role role) const {
  return EtcdClient(IssueContext(role).CreateChannel(
      cluster_.GetDirectory().FindNode(name).value().etcd_client_address(), Role::kMetadata));
}

CampaignConfig MetadataFixture::MakeConfig(const std::string& node_name) const {
  CampaignConfig config{.cell_name = "main", .node_name = node_name};
  config.commit_timeout = std::chrono::seconds(90);
  const TlsContext tls = IssueContext(Role::kCoordinator);
  for (const v1::NodeDescription& member : cluster_.GetDirectory().GetNodes(Role::kMetadata)) {
    config.member_channels.push_back(
        tls.CreateChannel(member.etcd_client_address(), Role::kMetadata));
  }
  return config;
}

std::unique_ptr<CellSession> MetadataFixture::BecomeLeader(const std::string& node_name,
                                                           const StatusCallback& on_lost) const {
  return Campaign(MakeConfig(node_name), on_lost, {}).value();
}

void MetadataFixture::WriteRecord(const std::string& key) const {
  EXPECT_EQ(CommitAndWait(*BecomeLeader("coordinator-0"), {Mutation::Put(key, "value")}),
            absl::OkStatus());
}

void MetadataFixture::KillMembers(const std::vector<std::string>& names) const {
  test::ThrowIfError(cluster_.GetProcesses().KillNodes(names));
}

void MetadataFixture::StartMembers(const std::vector<std::string>& names) const {
  test::ThrowIfError(cluster_.GetProcesses().StartNodes(names));
}

void MetadataFixture::WaitUntilServing(const std::vector<std::string>& names) const {
  for (const std::string& name : names) {
    test::ThrowIfError(cluster_.GetClient().WaitUntilServing(
        {cluster_.GetDirectory().FindNode(name).value()}, deployment::kDefaultStartTimeout));
  }
}

void MetadataFixture::WaitForDetail(const std::string& name, const std::string& text) const {
  std::string detail;
  EXPECT_TRUE(test::WaitUntil([&] {
    const v1::NodeDescription node = cluster_.GetDirectory().FindNode(name).value();
    detail = cluster_.GetClient().GetNodeReports({node})[0].status.detail();
    return detail.find(text) != std::string::npos;
  })) << detail;
}

void MetadataFixture::EraseDisk(const std::string& name) const {
  std::filesystem::remove_all(cluster_.GetDirectory().GetDataDirectory(name));
}

void MetadataFixture::SaveDisk(const std::string& name) const {
  const std::filesystem::path copy = cluster_.GetScratchDirectory() / name;
  std::filesystem::remove_all(copy);
  std::filesystem::copy(cluster_.GetDirectory().GetDataDirectory(name), copy,
                        std::filesystem::copy_options::recursive);
}

void MetadataFixture::RestoreDisk(const std::string& name) const {
  EraseDisk(name);
  std::filesystem::rename(cluster_.GetScratchDirectory() / name,
                          cluster_.GetDirectory().GetDataDirectory(name));
}

absl::Status CommitAndWait(CellSession& session, std::vector<Mutation> mutations) {
  const auto result = std::make_shared<std::promise<absl::Status>>();
  session.Commit(std::move(mutations),
                 [result](const absl::Status& status) { result->set_value(status); });
  return result->get_future().get();
}

}  // namespace keylease::metadata
