#include "gateway/limits/submission_limiter.h"

#include <gtest/gtest.h>

#include "runtime/combinators.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

const SubmissionFlow kFlow = {"north", "plan", 0};
constexpr milliseconds kJobDuration{100};

// The shard holds `capacity_` jobs, each for `job_duration_`, and refuses others.
class SubmissionLimiterTest : public testing::Test {
 protected:
  Task<absl::Status> SubmitJob(SubmissionFlow flow) {
    KL_CO_ASSIGN_OR_RETURN(auto permit, co_await limiter_.AcquirePermit(std::move(flow)));
    co_await runtime_.Sleep(milliseconds(1));
    if (open_count_ >= capacity_) {
      ++refusal_count_;
      const absl::Status refusal = MakeError(ErrorCode::kOverloaded, "full", milliseconds(100));
      permit.RecordStatus(refusal);
      co_return refusal;
    }
    ++open_count_;
    co_await runtime_.Sleep(job_duration_);
    --open_count_;
    ++success_count_;
    co_return absl::OkStatus();
  }

  // Offers 2,000 jobs a second.
  void StartLoad() {
    tasks_.Spawn(RunPeriodically(runtime_, std::chrono::microseconds(500),
                                 [this] { tasks_.Spawn(IgnoreResult(SubmitJob(kFlow))); }));
  }

  void MeasureTenSeconds() {
    success_count_ = refusal_count_ = 0;
    simulator_.RunFor(seconds(10));
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  SubmissionLimiter limiter_{runtime_};
  int capacity_ = 20;
  Duration job_duration_ = kJobDuration;
  int open_count_ = 0;
  int success_count_ = 0;
  int refusal_count_ = 0;
  TaskGroup tasks_;
};

TEST_F(SubmissionLimiterTest, TenTimesTheCapacityCostsTheShardFewRefusals) {
  StartLoad();
  MeasureTenSeconds();
  EXPECT_GE(success_count_, 1900);
  EXPECT_LE(refusal_count_, 25);
}

TEST_F(SubmissionLimiterTest, TheWindowFollowsARisingCapacityWithinSeconds) {
  StartLoad();
  simulator_.RunFor(seconds(10));
  capacity_ = 1000;
  simulator_.RunFor(seconds(4));
  MeasureTenSeconds();
  EXPECT_GE(success_count_, 19'000);
}

TEST_F(SubmissionLimiterTest, TheWindowGrowsSlowlyWhileTheShardDoesNotRespond) {
  StartLoad();
  simulator_.RunFor(seconds(5));
  capacity_ = 100'000;
  job_duration_ = seconds(60);
  simulator_.RunFor(seconds(20));
  EXPECT_LE(open_count_, 70);
}

TEST_F(SubmissionLimiterTest, AnotherFlowDoesNotWait) {
  StartLoad();
  simulator_.RunFor(seconds(5));
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_TRUE(simulator_.RunTask(limiter_.AcquirePermit({"north", "plan", 1})).ok());
  EXPECT_EQ(runtime_.GetTime(), start_time);
}

TEST_F(SubmissionLimiterTest, WaitersGetTheShardsRefusalAfterTheMaximumWait) {
  capacity_ = 0;
  ASSERT_FALSE(simulator_.RunTask(SubmitJob(kFlow)).ok());
  const TimePoint start_time = runtime_.GetTime();
  std::vector<Task<absl::Status>> submissions;
  while (submissions.size() < 1000) submissions.push_back(SubmitJob(kFlow));
  for (const absl::Status& status : simulator_.RunTask(WhenAll(runtime_, std::move(submissions)))) {
    ASSERT_EQ(status.message(), "full");
  }
  EXPECT_LE(runtime_.GetTime() - start_time, SubmissionLimiter::kMaxWaitDuration + kJobDuration);
  EXPECT_LE(refusal_count_, 25);
}

TEST_F(SubmissionLimiterTest, CancelledCallsFreeTheirSlots) {
  StartLoad();
  simulator_.RunFor(seconds(5));
  tasks_.CancelTasks();
  open_count_ = 0;
  simulator_.RunFor(milliseconds(1));
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_TRUE(simulator_.RunTask(limiter_.AcquirePermit(kFlow)).ok());
  EXPECT_EQ(runtime_.GetTime(), start_time);
}

}  // namespace
}  // namespace keylease::gateway
