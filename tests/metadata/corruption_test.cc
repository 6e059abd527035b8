// Flipped bits in the database of one member, and etcd's alarms.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "base/file_io.h"
#include "metadata/etcd_process.h"
#include "tests/metadata/metadata_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

using testing::HasSubstr;

constexpr char kKey[] = "tenants/north";
constexpr char kValue[] = "retention of 24 days";
constexpr char kWriter[] = "coordinator-writer";

class CorruptionTest : public MetadataFixture {
 protected:
  // Stores the record as an etcd key of its own, in the database of every member.
  CorruptionTest() {
    CampaignConfig config = MakeConfig(kWriter);
    config.session.log_retention = {};
    EXPECT_EQ(RunCampaign(config).value()->CommitAndWait({Mutation::Put(kKey, kValue)}),
              absl::OkStatus());
    for (const std::string& name : members_) {
      EXPECT_TRUE(test::WaitUntil(
          [&] { return ReadFile(GetDatabasePath(name))->find(kValue) != std::string::npos; }));
    }
  }

  std::filesystem::path GetDatabasePath(const std::string& name) const {
    return cluster_.GetDirectory().GetDataDirectory(name) / "etcd/member/snap/db";
  }

  // Flips one bit in each copy of `text`, since the file also has unused pages.
  void FlipBit(const std::string& name, const std::string& text) const {
    const std::string bytes = ReadFile(GetDatabasePath(name)).value();
    std::fstream file(GetDatabasePath(name), std::ios::in | std::ios::out | std::ios::binary);
    for (size_t offset = bytes.find(text); offset != std::string::npos;
         offset = bytes.find(text, offset + 1)) {
      file.seekp(static_cast<std::streamoff>(offset + text.size() - 1)).put(text.back() ^ 2);
    }
  }

  // A running member may still hold the text in its write buffer, or be moving it to another page.
  void DamageRunningMember(const std::string& name, const std::string& text) const {
    EtcdClient& member = ConnectToMember(name);
    ASSERT_TRUE(test::WaitUntil([&] {
      FlipBit(name, text);
      const auto shard = Await(member.ReadShard("main"));
      return HasErrorCode(shard.ok() ? VerifyShard(*shard).status() : shard.status(),
                          ErrorCode::kDataLoss);
    }));
  }

  void ExpectRepair() const {
    for (const std::string& name : members_) {
      EtcdClient& member = ConnectToMember(name);
      EXPECT_TRUE(test::WaitUntil([&] {
        const auto shard = Await(member.ReadShard("main"));
        return shard.ok() && VerifyShard(*shard).ok() && shard->records == expected_records_;
      })) << name;
    }
    WaitUntilServing(members_);
  }

  const Snapshot expected_records_ = {{kKey, kValue}};
};

// The parameter is text in a value, in a key, or in the leader record.
class FlippedBitTest : public CorruptionTest, public testing::WithParamInterface<const char*> {};

TEST_P(FlippedBitTest, ATakeoverAfterARestartReadsTheIntactCopy) {
  KillMembers(members_);
  // Of equal logs, a restart prefers this member's, and a coordinator reads it first.
  const std::string intact_bytes = ReadFile(GetDatabasePath("metadata-0")).value();
  FlipBit("metadata-0", GetParam());
  ASSERT_TRUE(ReadFile(GetDatabasePath("metadata-0")) != absl::StatusOr<std::string>(intact_bytes));
  StartMembers(members_);
  EXPECT_EQ(ReadShard(), expected_records_);
  ExpectRepair();
}

TEST_P(FlippedBitTest, ARunningLeaderIsNamedAndRepaired) {
  const std::string name = cluster_.WaitForLeader(Role::kMetadata);
  DamageRunningMember(name, GetParam());
  EXPECT_EQ(ReadShard(), expected_records_);
  EXPECT_TRUE(test::WaitUntil([&] {
    const std::string log = ReadFile(cluster_.GetDirectory().GetLogPath(name)).value();
    return log.find("the database of " + name + " is damaged") != std::string::npos;
  }));
  ExpectRepair();
}

INSTANTIATE_TEST_SUITE_P(Location, FlippedBitTest, testing::Values(kValue, kKey, kWriter));

TEST_F(CorruptionTest, TwoMembersWithEqualDamageDoNotOutvoteTheIntactOne) {
  DamageRunningMember("metadata-0", kValue);
  DamageRunningMember("metadata-1", kValue);
  EXPECT_EQ(ReadShard(), expected_records_);
  ExpectRepair();
}

TEST_F(CorruptionTest, DamageOnEveryMemberIsReported) {
  // A supervisor could repair the first member before the last is damaged. Its etcd keeps running.
  for (const deployment::NodeReport& report :
       cluster_.GetClient().GetNodeReports(cluster_.GetDirectory().GetNodes(Role::kMetadata))) {
    ASSERT_NE(report.status.pid(), 0);
    ASSERT_EQ(kill(static_cast<pid_t>(report.status.pid()), SIGSTOP), 0);
  }
  for (const std::string& name : members_) DamageRunningMember(name, kValue);
  EXPECT_THAT(RunCampaign(MakeConfig("coordinator-0")).status().ToString(),
              HasSubstr("damaged on every metadata node"));
}

TEST_F(CorruptionTest, TheHashFindsDamageOutsideTheShards) {
  const std::string text = "a value without a checksum";
  etcd::TxnRequest request;
  etcd::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(kRecoveryMarkerKey);
  put.set_value(text);
  EtcdClient& member = ConnectToMember("metadata-2", Role::kMetadata);
  const std::chrono::seconds timeout(10);
  ASSERT_EQ(Await(member.RunTransaction(request, timeout)).status(), absl::OkStatus());
  ASSERT_TRUE(test::WaitUntil([&] {
    FlipBit("metadata-2", text);
    return Await(member.ReadValue(kRecoveryMarkerKey, timeout)).value_or(text) != text;
  }));
  EXPECT_TRUE(test::WaitUntil([&] {
    return ReadFile(cluster_.GetDirectory().GetLogPath("metadata-2"))->find("its hash differs") !=
               std::string::npos &&
           Await(member.ReadValue(kRecoveryMarkerKey, timeout)).value_or("") == text;
  }));
}

TEST_F(CorruptionTest, AlarmsAreDisarmed) {
  EtcdClient& member = ConnectToMember("metadata-0", Role::kMetadata);
  for (const etcd::AlarmType alarm : {etcd::NOSPACE, etcd::CORRUPT}) {
    etcd::AlarmRequest request;
    request.set_action(etcd::AlarmRequest::ACTIVATE);
    request.set_member_id(Await(member.GetStatus()).value().header().member_id());
    request.set_alarm(alarm);
    ASSERT_TRUE(
        Await(member.Call(&EtcdClient::MaintenanceCalls::Alarm, request, std::chrono::seconds(30)))
            .ok());
    ASSERT_TRUE(test::WaitUntil([&] {
      const auto status = Await(member.GetStatus());
      return status.ok() && status->errors().empty();
    }));
    WriteRecord(etcd::AlarmType_Name(alarm));
  }
  EXPECT_EQ(ReadShard().size(), 3);
}

TEST(LeaderRecordTest, EveryFlippedBitIsOutvotedByOneIntactCopy) {
  v1::LeaderRecord record;
  record.set_epoch(3);
  record.set_sequence(70);
  record.set_node_name("coordinator-0");
  record.set_content_checksum(12345);
  const std::string intact = EncodeLeaderRecord(record);
  for (size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    std::string damaged = intact;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(ParseLeaderRecord(damaged).ok()) << bit;
    EXPECT_EQ(ChooseLeaderRecord({damaged, intact}), intact) << bit;
  }
  EXPECT_EQ(ChooseLeaderRecord({intact}), std::nullopt);
  EXPECT_EQ(ChooseLeaderRecord({"", intact}), intact);
}

TEST(EtcdVersionTest, OnlyTheTestedSeriesIsAccepted) {
  EXPECT_EQ(CheckEtcdVersion("etcd Version: 3.4.23\nGit SHA: none\n"), absl::OkStatus());
  EXPECT_EQ(CheckEtcdVersion("etcd Version: 3.4.37\n"), absl::OkStatus());
  EXPECT_EQ(CheckEtcdVersion("etcd Version: 3.5.16\n"), absl::OkStatus());
  for (const char* output :
       {"etcd Version: 3.4.9\n", "etcd Version: 3.5.15\n", "etcd Version: 3.6.23\n", ""}) {
    EXPECT_THAT(CheckEtcdVersion(output).ToString(), HasSubstr("needs etcd 3.4.23"));
  }
}

}  // namespace
}  // namespace keylease::metadata
