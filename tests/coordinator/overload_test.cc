// A leader whose loop cannot keep up refuses the tenants that have a backlog, and only those.
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// kTenant has a backlog that only an overloaded leader takes for large.
class OverloadTest : public testing::Test {
 protected:
  OverloadTest() {
    shard_.AddTenant("idle");
    shard_.AddTenant("light");
    shard_.StopWorkers();
    for (int count = 0; count < 400; ++count) {
      EXPECT_EQ(shard_.Submit(shard_.MakeHeader()), absl::OkStatus());
    }
    EXPECT_EQ(shard_.Submit(shard_.MakeHeader("light")), absl::OkStatus());
  }

  void PauseLeader(Duration duration, int pause_count) {
    for (int count = 0; count < pause_count; ++count) {
      shard_.simulator.PauseNode(leader_);
      shard_.simulator.RunFor(duration);
      shard_.simulator.ResumeNode(leader_);
      shard_.simulator.RunFor(milliseconds(1));
    }
  }

  absl::Status RequestAdmission(const std::string& tenant) {
    v1::TenantRequest request = SimulatedShard::MakeAdmission(shard_.MakeHeader(tenant), 0);
    request.set_starts_upload(true);
    return shard_.simulator.RunTask(shard_.Send(tenant, request)).status();
  }

  SimulatedShard shard_;
  const std::string leader_ = shard_.WaitForLeader();
};

TEST_F(OverloadTest, OnlyATenantWithABacklogIsRefusedAndOnlyDuringTheOverload) {
  PauseLeader(milliseconds(100), 30);
  EXPECT_THAT(RequestAdmission(kTenant), HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(RequestAdmission("idle"), absl::OkStatus());
  EXPECT_EQ(RequestAdmission("light"), absl::OkStatus());
  shard_.simulator.RunFor(seconds(2));
  EXPECT_EQ(RequestAdmission(kTenant), absl::OkStatus());
}

TEST_F(OverloadTest, AdmissionsCountBeforeTheirJobsAreAcceptedButNotForLong) {
  PauseLeader(milliseconds(100), 30);
  int admitted_count = 0;
  while (admitted_count < 1000 && RequestAdmission("idle").ok()) ++admitted_count;
  EXPECT_THAT(admitted_count, testing::AllOf(testing::Gt(100), testing::Lt(300)));
  PauseLeader(milliseconds(100), 30);
  EXPECT_EQ(RequestAdmission("idle"), absl::OkStatus());
}

TEST_F(OverloadTest, OnePauseIsNoOverload) {
  PauseLeader(seconds(1), 1);
  EXPECT_EQ(RequestAdmission(kTenant), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::coordinator
