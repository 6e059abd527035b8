// A leader whose loop cannot keep up refuses the tenants that have a backlog, and only those.
#include "base/metrics.h"
#include "runtime/combinators.h"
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

  absl::Status RequestAdmission(const std::string& tenant, bool starts_upload = true) {
    v1::TenantRequest request =
        SimulatedShard::MakeAdmission(shard_.MakeHeader(tenant), starts_upload ? 0 : 1);
    request.set_starts_upload(starts_upload);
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

TEST_F(OverloadTest, TheGatewayRepeatsARefusalExceptForAPayload) {
  PauseLeader(milliseconds(100), 30);
  for (int count = 0; count < 5; ++count) {
    ASSERT_THAT(RequestAdmission(kTenant), HasCode(ErrorCode::kOverloaded));
  }
  const Duration refusal_time = shard_.simulator.GetElapsedTime();
  EXPECT_THAT(RequestAdmission(kTenant), HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(shard_.simulator.GetElapsedTime(), refusal_time);
  EXPECT_THAT(RequestAdmission(kTenant, /*starts_upload=*/false), HasCode(ErrorCode::kOverloaded));
  EXPECT_GT(shard_.simulator.GetElapsedTime(), refusal_time);
}

TEST_F(OverloadTest, MostOfABurstBeforeTheFirstRefusalDoesNotReachTheLeader) {
  const auto& refused_count = GetCounter("jobs_refused_total", "Refusals for lack of capacity");
  const double initial_count = refused_count.Value();
  PauseLeader(milliseconds(100), 30);
  std::vector<Task<SimulatedShard::Response>> calls;
  for (int count = 0; count < 1000; ++count) {
    v1::TenantRequest request = SimulatedShard::MakeAdmission(shard_.MakeHeader(), 0);
    request.set_starts_upload(true);
    calls.push_back(shard_.Send(kTenant, request));
  }
  Runtime& runtime = shard_.simulator.AddNode("client", Role::kTenant);
  for (const auto& response : shard_.simulator.RunTask(WhenAll(runtime, std::move(calls)))) {
    ASSERT_THAT(response.status(), HasCode(ErrorCode::kOverloaded));
  }
  EXPECT_LE(refused_count.Value() - initial_count, 50);
}

}  // namespace
}  // namespace keylease::coordinator
