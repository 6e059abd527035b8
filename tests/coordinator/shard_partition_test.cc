// Calls between shards whose leaders do not reach each other.
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

// kTenant starts in shard 1.
class ShardPartitionTest : public testing::Test {
 protected:
  ShardPartitionTest() {
    EXPECT_EQ(shard_.RunJob(header_), absl::OkStatus());
    shard_.simulator.RunFor(seconds(5));
  }

  absl::Status RequestMove(const std::string& shard) {
    v1::MoveTenantRequest request;
    request.set_name(kTenant);
    request.set_shard(shard);
    return shard_.simulator.RunTask(shard_.RequestMove(request));
  }

  void ExpectMoveToShard2() {
    ASSERT_EQ(RequestMove("shard-2"), absl::OkStatus());
    EXPECT_EQ(shard_.GetShard().tenant_shards().at(kTenant), "shard-2");
    EXPECT_EQ(shard_.CheckOutcome(header_), absl::OkStatus());
    // The stubs of the main shard and of shard 1 forward this.
    v1::TenantSettings settings;
    settings.set_open_job_quota(7);
    shard_.UpdateSettings(settings);
    EXPECT_EQ(shard_.ReadTenant().settings().open_job_quota(), 7);
  }

  void ExpectMainHandoverAfterCut(const std::string& shard_leader) {
    const std::string main_leader = shard_.WaitForLeader();
    shard_.CutLink(shard_leader, main_leader);
    shard_.simulator.RunFor(seconds(30));
    ASSERT_NE(shard_.WaitForLeader(), main_leader);
    EXPECT_EQ(shard_.WaitForLeader(1), shard_leader);
    EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  }

  SimulatedShard shard_{1, 3};
  const v1::JobHeader header_ = shard_.MakeHeader();
};

TEST_F(ShardPartitionTest, AMoveCrossesACutBetweenTheLeaders) {
  shard_.CutLink(shard_.WaitForLeader(1), shard_.WaitForLeader(2));
  ExpectMoveToShard2();
}

TEST_F(ShardPartitionTest, AMoveCrossesACutBetweenAllCoordinatorsOfTheShards) {
  for (const char* source : {"coordinator-2", "coordinator-3"}) {
    for (const char* target : {"coordinator-4", "coordinator-5"}) shard_.CutLink(source, target);
  }
  ExpectMoveToShard2();
}

TEST_F(ShardPartitionTest, AStandbyWithoutEtcdDoesNotHideACutFromTheScheduler) {
  const std::string leader = shard_.WaitForLeader(1);
  shard_.etcd.SetReachable(leader == "coordinator-2" ? "coordinator-3" : "coordinator-2", false);
  ExpectMainHandoverAfterCut(leader);
}

TEST_F(ShardPartitionTest, AStandbyWithoutGatewaysDoesNotHideACutFromTheScheduler) {
  const std::string leader = shard_.WaitForLeader(1);
  shard_.CutLink(leader == "coordinator-2" ? "coordinator-3" : "coordinator-2", kGateway);
  ExpectMainHandoverAfterCut(leader);
}

TEST_F(ShardPartitionTest, AMoveToAShardThatIsDownLeavesTheTenantInService) {
  for (const char* name : {"coordinator-4", "coordinator-5"}) shard_.simulator.CrashNode(name);
  EXPECT_THAT(RequestMove("shard-2"), HasCode(ErrorCode::kUnavailable));
  v1::TenantRequest request;
  request.mutable_read_job()->set_job_id(header_.job_id());
  EXPECT_EQ(shard_.simulator.RunTask(shard_.Send(kTenant, request)).status(), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::coordinator
