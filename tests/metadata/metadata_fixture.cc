#include "tests/metadata/metadata_fixture.h"

#include "net/node.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

Task<absl::Status> WaitForCommit(ShardSession& session) {
  co_await session.WaitUntilDurable();
  co_return absl::OkStatus();
}

}  // namespace

BlockingSession::BlockingSession(Runtime& runtime, std::unique_ptr<ShardSession> session)
    : runtime_(runtime),
      session_(std::move(session)),
      epoch_(CallOnLoop(runtime, [this] { return session_->GetEpoch(); })) {}

BlockingSession::~BlockingSession() {
  CallOnLoop(runtime_, [this] { session_->Close(absl::CancelledError("the test is done")); });
  RunOnLoop(runtime_, session_->WaitUntilEnded()).IgnoreError();
  CallOnLoop(runtime_, [this] { session_ = nullptr; });
}

Snapshot BlockingSession::TakeSnapshot() {
  return CallOnLoop(runtime_, [this] { return session_->TakeSnapshot(); });
}

void BlockingSession::Commit(std::vector<Mutation> mutations) {
  CallOnLoop(runtime_, [&] { session_->Commit(std::move(mutations)); });
}

absl::Status BlockingSession::CommitAndWait(std::vector<Mutation> mutations) {
  Commit(std::move(mutations));
  return RunOnLoop(runtime_,
                   WhenAny(runtime_, WaitForCommit(*session_), session_->WaitUntilEnded()));
}

v1::TlsFiles MetadataFixture::IssueFiles(Role role) const {
  const std::string stem = EncodeHex(GenerateRandomBytes(8));
  v1::TlsFiles files;
  files.set_authority_certificate(cluster_.GetScratchDirectory() / (stem + "-authority.pem"));
  files.set_identity(cluster_.GetScratchDirectory() / (stem + "-identity.pem"));
  EXPECT_TRUE(cluster_.GetDirectory().IssueIdentity({role, "test"}, files).ok());
  return files;
}

EtcdClient& MetadataFixture::ConnectToMember(const std::string& name, Role role) const {
  return clients_.emplace_back(*runtime_, TlsContext::Load(IssueFiles(role)).value(),
                               cluster_.GetDirectory().FindNode(name).value());
}

CampaignConfig MetadataFixture::MakeConfig(const std::string& node_name) const {
  v1::NodeConfig node;
  *node.mutable_tls() = IssueFiles(Role::kCoordinator);
  for (const v1::NodeDescription& member : cluster_.GetDirectory().GetNodes(Role::kMetadata)) {
    *node.add_peers() = member;
  }
  return {.members = ConnectToEtcd(*runtime_, node).value(),
          .shard_name = "main",
          .node_name = node_name,
          .session = {.commit_timeout = std::chrono::seconds(90)}};
}

absl::StatusOr<std::unique_ptr<BlockingSession>> MetadataFixture::RunCampaign(
    CampaignConfig config) const {
  KL_ASSIGN_OR_RETURN(auto session, RunOnLoop(*runtime_, Campaign(*runtime_, std::move(config))));
  return std::make_unique<BlockingSession>(*runtime_, std::move(session));
}

void MetadataFixture::WriteRecord(const std::string& key) const {
  EXPECT_EQ(BecomeLeader("coordinator-0")->CommitAndWait({Mutation::Put(key, "value")}),
            absl::OkStatus());
}

absl::Status MetadataFixture::CompareAndSwap(const std::string& expected, const std::string& next,
                                             WriteSet writes, Duration timeout) const {
  ShardStorage storage(*runtime_, MakeConfig("writer").members, "main");
  return RunOnLoop(*runtime_, storage.CompareAndSwap(expected, next, std::move(writes), timeout))
      .status();
}

std::string MetadataFixture::ReadLeaderRecord() const {
  return Await(ConnectToMember("metadata-0")
                   .ReadValue(GetShardPrefix("main") + kLeaderKey, std::chrono::seconds(30)))
      .value();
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

}  // namespace keylease::metadata
