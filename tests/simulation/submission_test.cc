// Submissions that share an admission, wait for one, or leave it behind.
#include <gmock/gmock.h>

#include "tests/simulation/simulated_tenant.h"

namespace keylease::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class SubmissionTest : public testing::Test {
 protected:
  SubmissionTest() {
    simulator_.RunTask(tenant_.SetUp());
    simulator_.RunTask(tenant_.SubmitWaitingJob(5000));
  }

  void TearDown() override {
    simulator_.RunTask(tenant_.CheckAllJobs("south"));
    EXPECT_THAT(report_.violations, testing::IsEmpty());
  }

  bool FinishTasks(Duration timeout) {
    return simulator_.RunUntil([this] { return tasks_.GetTaskCount() == 0; }, timeout);
  }

  SimulatedCluster cluster_{/*seed=*/1, {.key_budget_bytes = SimulatedTenant::GetKeyBytesOfJob()}};
  Simulator& simulator_ = cluster_.GetSimulator();
  HistoryReport report_;
  SimulatedTenant tenant_{cluster_, "north", report_};
  TaskGroup tasks_;
};

TEST_F(SubmissionTest, ConcurrentSubmissionsNearTheInputQuotaFinishWhileTheStoresAreSlow) {
  cluster_.DelayStoreDisks(milliseconds(700));
  tasks_.Spawn(tenant_.CheckAdmissions(/*submission_count=*/40));
  EXPECT_TRUE(FinishTasks(seconds(20)));
  cluster_.DelayStoreDisks({});
}

TEST_F(SubmissionTest, CallsThatEndBeforeTheirAdmissionHoldNoQuota) {
  for (const char* name : {"coordinator-0", "coordinator-1"}) simulator_.PauseNode(name);
  for (int count = 0; count < 8; ++count) tasks_.Spawn(tenant_.AbandonCall(milliseconds(100)));
  simulator_.RunFor(milliseconds(300));
  for (const char* name : {"coordinator-0", "coordinator-1"}) simulator_.ResumeNode(name);
  tasks_.Spawn(tenant_.CheckAdmissions());
  EXPECT_TRUE(FinishTasks(seconds(8)));
}

TEST_F(SubmissionTest, TheCallsOfALostGatewayHoldNoQuota) {
  for (const char* name : {"coordinator-0", "coordinator-1"}) simulator_.PauseNode(name);
  for (int count = 0; count < 8; ++count) tasks_.Spawn(tenant_.AbandonCall(seconds(5)));
  simulator_.RunFor(milliseconds(100));
  for (const char* name : {"gateway-0", "gateway-1"}) simulator_.PauseNode(name);
  for (const char* name : {"coordinator-0", "coordinator-1"}) simulator_.ResumeNode(name);
  simulator_.RunFor(milliseconds(100));
  for (const v1::NodeDescription& node : cluster_.GetNodes()) {
    if (node.role() != GetRoleName(Role::kGateway)) continue;
    cluster_.CrashNode(node, Simulator::Crash::kPowerLoss);
    cluster_.StartNode(node);
  }
  tasks_.Spawn(tenant_.CheckAdmissions());
  EXPECT_TRUE(FinishTasks(seconds(40)));
}

}  // namespace
}  // namespace keylease::simulation
