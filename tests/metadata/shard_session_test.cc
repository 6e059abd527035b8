#include "metadata/shard_session.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>

#include "base/identifiers.h"
#include "base/status.h"
#include "keylease/v1/metadata.pb.h"
#include "metadata/stored_shard.h"
#include "net/grpc/rpc.h"
#include "tests/metadata/metadata_fixture.h"

namespace keylease::metadata {
namespace {

using testing::ElementsAre;
using testing::Pair;

using ShardSessionTest = MetadataFixture;

TEST_F(ShardSessionTest, AppliesCommitsInOrderAndReadsThemInPages) {
  constexpr int kCommitCount = 20'000;
  Snapshot expected;
  {
    const auto session = BecomeLeader("coordinator-0");
    EXPECT_EQ(session->GetEpoch(), 1);
    for (int index = 0; index < kCommitCount; ++index) {
      const std::string key = fmt::format("job/{}", index);
      const std::string shared_key = fmt::format("shared/{}", index % 7);
      const bool is_delete = index % 5 == 0;
      expected[key] = expected[shared_key] = key;
      if (is_delete) expected.erase(shared_key);
      session->Commit({Mutation::Put(key, key), Mutation::Put(shared_key, "overwritten"),
                       is_delete ? Mutation::Delete(shared_key) : Mutation::Put(shared_key, key)});
    }
    ASSERT_EQ(session->CommitAndWait({}), absl::OkStatus());
  }
  const auto successor = BecomeLeader("coordinator-1");
  EXPECT_GT(successor->GetEpoch(), 1);
  EXPECT_EQ(successor->TakeSnapshot(), expected);
}

TEST_F(ShardSessionTest, AcceptsACommitAtTheLimitsAndEndsAtALargerOne) {
  std::vector<Mutation> mutations;
  mutations.reserve(kMaxCommitMutationCount + 1);
  for (size_t index = 0; index < kMaxCommitMutationCount; ++index) {
    mutations.push_back(
        Mutation::Put(fmt::format("{:08}", index),
                      GenerateRandomBytes(kMaxCommitBytes / kMaxCommitMutationCount - 8)));
  }
  const auto session = BecomeLeader("coordinator-0");
  EXPECT_EQ(session->CommitAndWait(mutations), absl::OkStatus());
  mutations.push_back(Mutation::Delete("excess"));
  EXPECT_THAT(session->CommitAndWait(mutations).ToString(), testing::HasSubstr("exceeds"));
}

TEST_F(ShardSessionTest, TakesOverRecordsThatTogetherExceedOneMessage) {
  const std::string value = GenerateRandomBytes(size_t{1} << 20);
  const size_t record_count = kMaxMessageBytes / value.size() + 1;
  {
    const auto session = BecomeLeader("coordinator-0");
    for (size_t index = 0; index < record_count; ++index) {
      ASSERT_EQ(session->CommitAndWait({Mutation::Put(std::to_string(index), value)}),
                absl::OkStatus());
    }
  }
  EXPECT_EQ(BecomeLeader("coordinator-1")->TakeSnapshot().size(), record_count);
}

TEST_F(ShardSessionTest, SupersededSessionWritesNothing) {
  const auto first = BecomeLeader("coordinator-0");
  ASSERT_EQ(first->CommitAndWait({Mutation::Put("key", "first")}), absl::OkStatus());
  const auto second = BecomeLeader("coordinator-0");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(first->CommitAndWait({Mutation::Put("key", "stale")}).ToString(),
                testing::HasSubstr("another coordinator has taken over"));
  }
  EXPECT_GT(second->GetEpoch(), first->GetEpoch());
  EXPECT_THAT(ReadShard(), ElementsAre(Pair("key", "first")));
}

TEST_F(ShardSessionTest, StandbyTakesOverOnlyFromAStalledLeader) {
  CampaignConfig standby_config = MakeConfig("coordinator-1");
  standby_config.takeover_timeout = std::chrono::minutes(5);
  {
    const auto leader = BecomeLeader("coordinator-0");
    EXPECT_EQ(RunOnLoop(*runtime_, WithTimeout(*runtime_, std::chrono::seconds(1),
                                               Campaign(*runtime_, standby_config)))
                  .status(),
              MakeTimeoutError(std::chrono::seconds(1)));
  }
  // The resignation makes the long timeout irrelevant.
  standby_config.session.heartbeat_interval = std::chrono::hours(1);
  const auto stalled_leader = RunCampaign(standby_config).value();
  EXPECT_GT(BecomeLeader("coordinator-0")->GetEpoch(), stalled_leader->GetEpoch());
  EXPECT_FALSE(stalled_leader->CommitAndWait({}).ok());
}

TEST_F(ShardSessionTest, DuplicateOfATransactionIsNotApplied) {
  // A member stops if its periodic check finds a malformed leader record.
  v1::LeaderRecord record;
  record.set_epoch(1);
  record.set_content_checksum(ComputeKeyChecksum("records/key", "old"));
  const std::string first = EncodeLeaderRecord(record);
  record.set_epoch(2);
  record.set_content_checksum(ComputeKeyChecksum("records/key", "new"));
  const std::string second = EncodeLeaderRecord(record);
  ASSERT_EQ(CompareAndSwap("", first, {{"records/key", "old"}}), absl::OkStatus());
  EXPECT_EQ(CompareAndSwap("", first, {{"records/key", "retry"}}), absl::OkStatus());
  EXPECT_THAT(Await(ConnectToMember("metadata-0").ReadShard("main")).value().records,
              ElementsAre(Pair("key", "old")));
  ASSERT_EQ(CompareAndSwap(first, second, {{"records/key", "new"}}), absl::OkStatus());
  EXPECT_TRUE(HasErrorCode(CompareAndSwap("", first, {{"records/key", "old"}}),
                           ErrorCode::kFailedPrecondition));
  EXPECT_THAT(Await(ConnectToMember("metadata-0").ReadShard("main")).value().records,
              ElementsAre(Pair("key", "new")));
}

TEST_F(ShardSessionTest, OpensAShardOfFormatVersion1AndRaisesItsVersion) {
  v1::LeaderRecord record;
  record.set_format_version(1);
  record.set_epoch(7);
  CampaignConfig config = MakeConfig("coordinator-0");
  config.session.log_retention = {};
  ASSERT_EQ(CompareAndSwap("", record.SerializeAsString(),
                           {{"records/kept", "1"}, {"records/removed", "2"}}),
            absl::OkStatus());
  const auto session = RunCampaign(config).value();
  EXPECT_THAT(session->TakeSnapshot(), ElementsAre(Pair("kept", "1"), Pair("removed", "2")));
  ASSERT_TRUE(record.ParseFromString(ReadLeaderRecord()));
  EXPECT_EQ(record.format_version(), 4);
  ASSERT_EQ(session->CommitAndWait({Mutation::Delete("removed")}), absl::OkStatus());
  EXPECT_THAT(Await(ConnectToMember("metadata-0").ReadShard("main")).value().records,
              ElementsAre(Pair("kept", "1")));
}

TEST_F(ShardSessionTest, RefusesAnUnknownLeaderRecordVersion) {
  v1::LeaderRecord record;
  record.set_format_version(99);
  record.set_checksum(0);
  const std::string bytes = record.SerializeAsString();
  record.set_checksum(ComputeKeyChecksum(kLeaderKey, bytes.substr(0, bytes.size() - 8)));
  const CampaignConfig config = MakeConfig("coordinator-0");
  ASSERT_TRUE(CompareAndSwap("", record.SerializeAsString(), {}).ok());
  EXPECT_TRUE(HasErrorCode(RunCampaign(config).status(), ErrorCode::kFailedPrecondition));
}

TEST_F(ShardSessionTest, ReportsAMalformedLogSegmentInsteadOfRepeatingTheTakeover) {
  v1::LeaderRecord record;
  record.set_format_version(2);
  record.set_resigned(true);
  const CampaignConfig config = MakeConfig("coordinator-0");
  ASSERT_EQ(CompareAndSwap("", record.SerializeAsString(), {{"log/0-0", "damaged"}}),
            absl::OkStatus());
  const absl::Status status = RunCampaign(config).status();
  EXPECT_TRUE(HasErrorCode(status, ErrorCode::kDataLoss)) << status;
  EXPECT_THAT(status.ToString(), testing::HasSubstr("log/0-0"));
}

TEST_F(ShardSessionTest, ContinuesWhileAnyOneMemberIsPaused) {
  const auto session = BecomeLeader("coordinator-0");
  for (const std::string& name : members_) {
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode(name, SIGSTOP).ok());
    EXPECT_EQ(session->CommitAndWait({Mutation::Put(name, "value")}), absl::OkStatus());
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode(name, SIGCONT).ok());
  }
  EXPECT_EQ(ReadShard().size(), members_.size());
}

TEST_F(ShardSessionTest, LeaderGivesUpWithoutAQuorum) {
  CampaignConfig config = MakeConfig("coordinator-0");
  config.session.commit_timeout = std::chrono::seconds(2);
  const auto session = RunCampaign(config).value();
  KillMembers({"metadata-0", "metadata-1"});
  EXPECT_TRUE(HasErrorCode(session->CommitAndWait({}), ErrorCode::kUnavailable));
}

TEST_F(ShardSessionTest, EtcdAcceptsOnlyCoordinatorAndMetadataCertificates) {
  for (const Role role : {Role::kCoordinator, Role::kMetadata, Role::kTenant, Role::kWorker,
                          Role::kGateway, Role::kStore, Role::kOperator}) {
    EXPECT_EQ(
        Await(ConnectToMember("metadata-0", role).ReadRevision(std::chrono::seconds(30))).ok(),
        role == Role::kCoordinator || role == Role::kMetadata)
        << GetRoleName(role);
  }
}

TEST_F(ShardSessionTest, ACoordinatorCannotAdministerEtcd) {
  EtcdClient& client = ConnectToMember("metadata-0");
  etcd::TxnRequest request;
  request.add_success()->mutable_request_put()->set_key(kRecoveryMarkerKey);
  for (const absl::Status& status :
       {Await(client.RunTransaction(request, std::chrono::seconds(30))).status(),
        Await(client.RemoveMember(Await(client.GetStatus()).value().header().member_id())),
        Await(client.AddLearner("https://127.0.0.1:1")).status()}) {
    EXPECT_THAT(status.ToString(), testing::HasSubstr("permission denied"));
  }
}

}  // namespace
}  // namespace keylease::metadata
