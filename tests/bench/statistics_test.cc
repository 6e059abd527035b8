#include <gtest/gtest.h>

#include <cmath>

#include "bench/driver/rate_search.h"
#include "bench/driver/run_report.h"
#include "client/reference_rows.h"

namespace keylease::bench {
namespace {

const std::vector<WorkloadTenant> kTenants = {{"tenant", {{"circuit", ""}}}};
const LatencyTarget kTarget{.start_s = 10, .end_s = 70, .p99_limit_s = 1};

// Ten jobs a second for 70 s, each with a latency of 0.1 s.
RunRecord MakeSteadyRecord() {
  RunRecord record;
  for (int i = 0; i < 700; ++i) {
    record.jobs.push_back({.arrival_s = i / 10.0,
                           .submit_s = i / 10.0,
                           .finish_s = (i + 1) / 10.0,
                           .outcome = JobOutcome::kVerified});
  }
  record.samples = {
      {0, 0, {{"worker", 0}}}, {10, 5000, {{"worker", 1}}}, {70, 11010, {{"worker", 7.01}}}};
  return record;
}

TEST(RunReportTest, ExcludesTheWarmUp) {
  RunRecord record = MakeSteadyRecord();
  for (int i = 0; i < 50; ++i) record.jobs[i].finish_s = 9;
  const Json report = BuildRunReport(record, kTenants, kTarget);
  EXPECT_NEAR(report["jobs_per_minute"], 600, 1e-6);
  EXPECT_NEAR(report["p99_s"], 0.1, 1e-6);
  EXPECT_NEAR(report["key_bytes_per_job"], 10, 1e-6);
  EXPECT_NEAR(report["core_seconds_per_job"], 0.01, 1e-6);
  EXPECT_EQ(report["verified_count"], 700);
  EXPECT_EQ(report["meets_limit"], true);
}

TEST(RunReportTest, RefusedAndFailedJobsHaveInfiniteLatency) {
  RunRecord record = MakeSteadyRecord();
  for (int i = 0; i < 6; ++i) record.jobs[300 + i].outcome = JobOutcome::kRefused;
  EXPECT_EQ(BuildRunReport(record, kTenants, kTarget)["meets_limit"], true);
  record.jobs[400].outcome = JobOutcome::kFailed;
  const Json report = BuildRunReport(record, kTenants, kTarget);
  EXPECT_TRUE(std::isinf(report["p99_s"].get<double>()));
  EXPECT_EQ(report["meets_limit"], false);
  EXPECT_EQ(report["refused_count"], 6);
  EXPECT_EQ(report["failed_count"], 1);
}

TEST(RunReportTest, OneWrongResultFailsTheRun) {
  RunRecord record = MakeSteadyRecord();
  record.jobs[0].outcome = JobOutcome::kWrong;
  EXPECT_EQ(BuildRunReport(record, kTenants, kTarget)["meets_limit"], false);
}

TEST(RunReportTest, GrowingBacklogFailsTheRunWithinTheLimit) {
  RunRecord record = MakeSteadyRecord();
  for (JobSample& job : record.jobs) job.finish_s += job.arrival_s / 100;
  const Json report = BuildRunReport(record, kTenants, kTarget);
  EXPECT_LT(report["p99_s"], 1);
  EXPECT_EQ(report["meets_limit"], false);
}

TEST(MeasuredErrorTest, ComparesEachOutputWithItsOwnBound) {
  v1::Plan plan;
  for (const double bound : {0.5, 0.125}) {
    v1::PlanOutput& output = *plan.add_outputs();
    output.add_columns("y");
    output.set_error_bound(bound);
  }
  const std::vector<double> expected = {1, 2, 3, 4};
  const auto measure = [&](const std::vector<double>& actual) {
    client::MeasuredError error;
    error.AddRows(plan, actual, expected);
    return error.bound_fraction;
  };
  EXPECT_EQ(measure({1, 2, 3.25, 4}), 0.5);
  EXPECT_EQ(measure({1, 2, 3, 4.25}), 2);
  EXPECT_EQ(measure({1, NAN, 3, 4}), kInfinity);
  EXPECT_EQ(measure({1, 2}), kInfinity);
}

TEST(RateSearchTest, ReturnsARateThatPassedAtFullLength) {
  for (const double initial_rate : {100, 1000000}) {
    const auto probe = [](double rate, ProbeLength length) {
      return rate <= (length == ProbeLength::kShort ? 10000 : 9000);
    };
    const double rate = FindMaxRate(initial_rate, 0.02, probe).value();
    EXPECT_LE(rate, 9000);
    EXPECT_GT(rate, 8300);
  }
  EXPECT_EQ(FindMaxRate(1000, 0.05, [](double, ProbeLength) { return false; }).value(), 0);
}

}  // namespace
}  // namespace keylease::bench
