// Jobs that run from a gateway's memory, with faults between every two of their steps.
#include <gmock/gmock.h>

#include "base/metrics.h"
#include "tests/simulation/simulated_auditor.h"

namespace keylease::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint32_t kLongWaitMs = 5000;

double CountRuns() {
  return GetCounter("provisional_runs_total", "Runs from a gateway's memory").Value();
}

double CountPromotions() {
  return GetCounter("provisional_promotions_total", "Provisional jobs whose input had to be stored")
      .Value();
}

class ProvisionalJobTest : public testing::Test {
 protected:
  ProvisionalJobTest() {
    simulator_.RunTask(tenant_.SetUp());
    WarmUpGateways();
  }

  // A gateway holds an input only once it has the plan. Calls go to a random one.
  void WarmUpGateways() {
    for (int index = 0; index < 6; ++index) RunJob();
  }

  Duration RunJob() {
    const Duration start_time = simulator_.GetElapsedTime();
    simulator_.RunTask(tenant_.SubmitWaitingJob(kLongWaitMs));
    return simulator_.GetElapsedTime() - start_time;
  }

  std::vector<const v1::NodeDescription*> ListNodes(Role role) const {
    std::vector<const v1::NodeDescription*> nodes;
    for (const v1::NodeDescription& node : cluster_.GetNodes()) {
      if (node.role() == GetRoleName(role)) nodes.push_back(&node);
    }
    return nodes;
  }

  void DelayWorkers(Duration delay) {
    for (const v1::NodeDescription* worker : ListNodes(Role::kWorker)) {
      simulator_.SetPoolDelay(worker->name(), Pool::kCompute, delay);
    }
  }

  // Restarts all gateways after the first event of one job, the second event of the next, and so
  // on, until ten jobs in a row have been accepted before that. Returns the number of restarts.
  uint64_t CrashGatewaysAtEveryStep(uint32_t wait_ms) {
    uint64_t step_count = 0;
    for (int early_count = 0; early_count < 10 && report_.violations.empty();) {
      TaskGroup job;
      const uint64_t crash_event_count = simulator_.GetEventCount() + ++step_count;
      job.Spawn(tenant_.SubmitWaitingJob(wait_ms));
      simulator_.RunUntil([&] { return simulator_.GetEventCount() >= crash_event_count; });
      early_count = job.GetTaskCount() == 0 ? early_count + 1 : 0;
      for (const v1::NodeDescription* gateway : ListNodes(Role::kGateway)) {
        cluster_.CrashNode(*gateway, step_count % 2 == 0 ? Simulator::Crash::kProcess
                                                         : Simulator::Crash::kPowerLoss);
        cluster_.StartNode(*gateway);
      }
      EXPECT_TRUE(simulator_.RunUntil([&] { return job.GetTaskCount() == 0; }, seconds(60)));
      WarmUpGateways();
    }
    return step_count;
  }

  // Every job has one correct result, one audit event and one count of usage.
  void CheckHistory() {
    simulator_.RunTask(tenant_.CheckAllJobs("south"));
    simulator_.RunTask(auditor_.CheckRecords(tenant_));
    EXPECT_THAT(report_.violations, testing::IsEmpty());
    EXPECT_EQ(report_.verified_job_count, tenant_.SummarizeJobs().size());
  }

  SimulatedCluster cluster_{1, {.key_budget_bytes = 2 * SimulatedTenant::GetKeyBytesOfJob()}};
  Simulator& simulator_ = cluster_.GetSimulator();
  HistoryReport report_;
  SimulatedTenant tenant_{cluster_, "north", report_};
  SimulatedAuditor auditor_{cluster_, report_};
};

TEST_F(ProvisionalJobTest, AWaitingJobIsNotDelayedByItsGatewaysLinksToTheStores) {
  for (const v1::NodeDescription* gateway : ListNodes(Role::kGateway)) {
    for (const v1::NodeDescription* store : ListNodes(Role::kStore)) {
      simulator_.SetLink(gateway->name(), store->name(), {.extra_latency = milliseconds(400)});
    }
  }
  // A call with a short timeout is repeated, and then stores its input.
  std::vector<Duration> durations;
  while (durations.size() < 21) durations.push_back(RunJob());
  std::ranges::sort(durations);
  EXPECT_LT(durations[10], milliseconds(100));
  CheckHistory();
}

TEST_F(ProvisionalJobTest, SurvivesAGatewayCrashAtEveryStep) {
  const double initial_run_count = CountRuns();
  const uint64_t crash_count = CrashGatewaysAtEveryStep(kLongWaitMs);
  EXPECT_GT(crash_count, 50);
  EXPECT_GT(CountRuns() - initial_run_count, crash_count);
  CheckHistory();
}

TEST_F(ProvisionalJobTest, SurvivesAGatewayCrashAtEveryStepOfItsPromotion) {
  DelayWorkers(milliseconds(20));
  const double initial_promotion_count = CountPromotions();
  const uint64_t crash_count = CrashGatewaysAtEveryStep(/*wait_ms=*/1);
  EXPECT_GT(crash_count, 50);
  EXPECT_GT(CountPromotions() - initial_promotion_count, crash_count / 2);
  CheckHistory();
}

TEST_F(ProvisionalJobTest, ConcurrentSubmissionsOfOneJobReturnTheSameResult) {
  for (int index = 0; index < 100; ++index) {
    simulator_.RunTask(tenant_.SubmitWaitingJob(kLongWaitMs, /*submission_count=*/3));
  }
  CheckHistory();
}

TEST_F(ProvisionalJobTest, AHeldInputNeverServesAJobThatWasAcceptedWithOtherRecords) {
  DelayWorkers(milliseconds(5));
  for (int index = 0; index < 100; ++index) {
    simulator_.RunTask(tenant_.SubmitConflictingJob(/*first_wait_ms=*/index % 2,
                                                    std::chrono::microseconds(200 * index)));
  }
  CheckHistory();
}

TEST_F(ProvisionalJobTest, UsageCountsTheJobOfAClientThatDisconnects) {
  simulator_.RunTask(tenant_.AbandonWaitingJob(kLongWaitMs));
  // Without its promotion, this run would be abandoned before it finishes.
  DelayWorkers(seconds(7));
  simulator_.RunTask(tenant_.AbandonWaitingJob(/*wait_ms=*/100));
  CheckHistory();
}

TEST_F(ProvisionalJobTest, JobsFinishWhileNoGatewayReachesAWorker) {
  for (const v1::NodeDescription* gateway : ListNodes(Role::kGateway)) {
    for (const v1::NodeDescription* worker : ListNodes(Role::kWorker)) {
      simulator_.SetLink(gateway->name(), worker->name(), {.is_blocked = true});
    }
  }
  const Duration end_time = simulator_.GetElapsedTime() + seconds(60);
  std::vector<Duration> durations;
  while (simulator_.GetElapsedTime() < end_time && durations.size() < 200) {
    durations.push_back(RunJob());
  }
  EXPECT_EQ(durations.size(), 200);
  EXPECT_LT(std::ranges::max(durations), seconds(4));
  CheckHistory();
}

}  // namespace
}  // namespace keylease::simulation
