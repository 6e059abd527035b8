#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "bench/driver/rate_search.h"
#include "bench/driver/run_report.h"
#include "bench/driver/shard.h"
#include "client/records/reference_rows.h"
#include "tests/support/test_authority.h"

namespace keylease::bench {
namespace {

const LatencyTarget kTarget{.start_s = 10, .end_s = 70, .p99_limit_s = 1};

// Ten jobs a second for 70 s, each with a latency of 0.1 s.
RunRecord MakeSteadyRecord() {
  RunRecord record{.circuit_names = {{"circuit"}}};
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
  const Json report = BuildRunReport(record, kTarget);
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
  EXPECT_EQ(BuildRunReport(record, kTarget)["meets_limit"], true);
  record.jobs[400].outcome = JobOutcome::kFailed;
  const Json report = BuildRunReport(record, kTarget);
  EXPECT_TRUE(std::isinf(report["p99_s"].get<double>()));
  EXPECT_EQ(report["meets_limit"], false);
  EXPECT_EQ(report["refused_count"], 6);
  EXPECT_EQ(report["failed_count"], 1);
}

TEST(RunReportTest, AttributesTheSlowestJobsToTheirPhaseAndWorker) {
  RunRecord record = MakeSteadyRecord();
  for (JobSample& job : record.jobs) {
    job.tasks = {.compute_s = 0.02, .task_share = 0.25, .last_worker = "fast"};
  }
  for (int i = 694; i < 700; ++i) {
    record.jobs[i].finish_s += 5;
    record.jobs[i].tasks.fetch_s = 5;
    record.jobs[i].tasks.last_worker = "slow";
  }
  const Json report = BuildRunReport(record, kTarget);
  EXPECT_NEAR(report["phases"]["compute"]["typical_s"], 0.08, 1e-6);
  EXPECT_NEAR(report["phases"]["other"]["typical_s"], 0.02, 1e-6);
  EXPECT_NEAR(report["phases"]["fetch"]["typical_s"], 0, 1e-6);
  EXPECT_NEAR(report["phases"]["fetch"]["mean_s"], 0.05, 1e-6);
  EXPECT_NEAR(report["phases"]["fetch"]["slowest_s"], 5, 1e-6);
  EXPECT_EQ(report["slowest_jobs"]["by_worker"],
            Json({{"slow", {{"fraction", 1.0}, {"fraction_of_all", 0.01}}}}));
  EXPECT_NEAR(report["workers"]["last_result_s"]["p50"], 59.4, 1e-6);
  EXPECT_NEAR(report["workers"]["last_result_s"]["max"], 65, 1e-6);
  EXPECT_NEAR(report["workers"]["computing_thread_count"]["max"], 594 * 0.02 / 60, 1e-6);
}

TEST(RunReportTest, ALimitPerTenantFailsOnOneLightTenant) {
  RunRecord record = MakeSteadyRecord();
  record.circuit_names.push_back({"circuit"});
  record.jobs[300].tenant_index = 1;
  record.jobs[300].finish_s += 5;
  LatencyTarget target = kTarget;
  EXPECT_EQ(BuildRunReport(record, target)["meets_limit"], true);
  target.has_limit_per_tenant = true;
  const Json report = BuildRunReport(record, target);
  EXPECT_NEAR(report["worst_tenant_p99_s"], 5.1, 1e-6);
  EXPECT_NEAR(report["tenants"][0]["p99_s"], 0.1, 1e-6);
  EXPECT_EQ(report["meets_limit"], false);
}

TEST(RunReportTest, BulkJobsHaveOnlyTheirOwnLimit) {
  RunRecord record = MakeSteadyRecord();
  for (int i = 600; i < 620; ++i) {
    record.jobs[i].is_bulk = true;
    record.jobs[i].finish_s = record.jobs[i].arrival_s + 100;
  }
  LatencyTarget target = kTarget;
  target.bulk_limit_s = 120;
  const Json report = BuildRunReport(record, target);
  EXPECT_NEAR(report["p99_s"], 0.1, 1e-6);
  EXPECT_NEAR(report["jobs_per_minute"], 580, 1e-6);
  EXPECT_EQ(report["circuits"]["circuit (bulk)"]["job_count"], 20);
  EXPECT_EQ(report["meets_limit"], true);
  record.jobs[600].finish_s += 21;
  EXPECT_EQ(BuildRunReport(record, target)["meets_limit"], false);
}

TEST(RunReportTest, FindsTheLongestTimeWithoutAResult) {
  RunRecord record = MakeSteadyRecord();
  for (int i = 0; i < 90; ++i) record.jobs[i].finish_s = 9;
  EXPECT_NEAR(BuildRunReport(record, kTarget)["longest_gap_s"], 0.1, 1e-6);
  for (int i = 300; i < 330; ++i) record.jobs[i].finish_s = 33;
  EXPECT_NEAR(BuildRunReport(record, kTarget)["longest_gap_s"], 3, 1e-6);
}

TEST(RunReportTest, OneWrongResultFailsTheRun) {
  RunRecord record = MakeSteadyRecord();
  record.jobs[0].outcome = JobOutcome::kWrong;
  EXPECT_EQ(BuildRunReport(record, kTarget)["meets_limit"], false);
}

TEST(RunReportTest, RunWithoutMeasuredJobsDoesNotMeetTheLimit) {
  RunRecord record = MakeSteadyRecord();
  record.jobs.resize(50);
  EXPECT_EQ(BuildRunReport(record, kTarget)["meets_limit"], false);
}

TEST(RunReportTest, GrowingBacklogFailsTheRunWithinTheLimit) {
  RunRecord record = MakeSteadyRecord();
  for (JobSample& job : record.jobs) job.finish_s += job.arrival_s / 100;
  const Json report = BuildRunReport(record, kTarget);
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
    EXPECT_GT(rate, 9000 / 1.021);
  }
  EXPECT_EQ(FindMaxRate(1000, 0.05, [](double, ProbeLength) { return false; }).value(), 0);
}

TEST(RateSearchTest, AFailedShortProbeDoesNotCapTheRate) {
  const auto probe = [](double rate, ProbeLength length) {
    return rate <= (length == ProbeLength::kShort ? 7000 : 9000);
  };
  EXPECT_GT(FindMaxRate(5000, 0.05, probe).value(), 8500);
}

TEST(RateSearchTest, FindsPassingRatesAboveFailingLowOnes) {
  const auto probe = [](double rate, ProbeLength) { return rate >= 5000 && rate <= 8000; };
  EXPECT_GT(FindMaxRate(60000, 0.05, probe).value(), 7500);
}

TEST(RateSearchTest, DoesNotDescendToVeryLowRates) {
  double lowest_rate = kInfinity;
  const auto probe = [&](double rate, ProbeLength) {
    lowest_rate = std::min(lowest_rate, rate);
    return false;
  };
  EXPECT_EQ(FindMaxRate(32000, 0.05, probe).value(), 0);
  EXPECT_GE(lowest_rate, 1000);
  EXPECT_LT(lowest_rate, 1500);
}

std::vector<ShardRecord> SplitRecord(const RunRecord& whole, uint32_t shard_count) {
  std::vector<ShardRecord> shards;
  for (uint32_t index = 0; index < shard_count; ++index) {
    RunRecord record{.circuit_names = whole.circuit_names, .samples = {{}}};
    if (index == 0) record.samples = whole.samples;
    for (size_t i = index; i < whole.jobs.size(); i += shard_count) {
      record.jobs.push_back(whole.jobs[i]);
    }
    shards.push_back({{index, shard_count}, {{"seed", 1}}, kTarget, record});
  }
  return shards;
}

TEST(ShardTest, MergedFilesGiveTheReportOfTheWholeRun) {
  RunRecord whole = MakeSteadyRecord();
  for (size_t i = 0; i < whole.jobs.size(); ++i) whole.jobs[i].finish_s += i % 97 / 100.0;
  whole.jobs[301] = {.arrival_s = 30.1, .outcome = JobOutcome::kFailed};
  const test::TemporaryDirectory directory;
  std::vector<ShardRecord> shards;
  for (const ShardRecord& shard : SplitRecord(whole, 3)) {
    ASSERT_TRUE(WriteShardRecord(shard, directory.GetPath() / "record").ok());
    shards.insert(shards.begin(), ReadShardRecord(directory.GetPath() / "record").value());
  }
  const ShardRecord merged = MergeShardRecords(shards).value();
  EXPECT_EQ(BuildRunReport(merged.record, merged.target), BuildRunReport(whole, kTarget));
}

TEST(ShardTest, RefusesMissingRepeatedAndForeignShards) {
  std::vector<ShardRecord> shards = SplitRecord(MakeSteadyRecord(), 2);
  const auto get_error = [](const std::vector<ShardRecord>& records) {
    return std::string(MergeShardRecords(records).status().message());
  };
  EXPECT_EQ(get_error({shards[0]}), "shard 1/2 is missing; give the records of all 2 drivers");
  EXPECT_EQ(get_error({shards[1]}), "shard 0/2 is missing; give the records of all 2 drivers");
  EXPECT_EQ(get_error({shards[0], shards[0]}), "shard 0/2 is given more than once");
  EXPECT_EQ(get_error({shards[0], SplitRecord(MakeSteadyRecord(), 3)[1]}),
            "shard 0/2 is of another run than shard 1/3");
  shards[1].setup["seed"] = 2;
  EXPECT_FALSE(MergeShardRecords(shards).ok());
}

TEST(ShardTest, ATenantStaysOnOneShardUnlessItExceedsThatShardsPart) {
  std::vector<Event> even(3000);
  std::vector<Event> skewed(3000);
  for (uint32_t i = 0; i < even.size(); ++i) even[i].tenant_index = i % 6;
  for (uint32_t index = 0; index < 3; ++index) {
    for (const Event& event : SelectShardEvents(even, {index, 3})) {
      EXPECT_EQ(event.tenant_index % 3, index);
    }
    EXPECT_NEAR(SelectShardEvents(skewed, {index, 3}).size(), 1000, 20);
  }
}

TEST(ShardTest, EachEventGoesToOneShardAndARotatingTenantToTheFirst) {
  std::vector<Event> events = {{.kind = EventKind::kRotateKeys, .tenant_index = 2}};
  for (uint32_t i = 1; i < 300; ++i) events.push_back({.time_s = 1.0 * i, .tenant_index = i % 5});
  std::set<double> times;
  for (uint32_t index = 0; index < 3; ++index) {
    const std::vector<Event> selected = SelectShardEvents(events, {index, 3});
    EXPECT_NEAR(selected.size(), 100, 20);
    for (const Event& event : selected) {
      EXPECT_TRUE(times.insert(event.time_s).second);
      EXPECT_TRUE(index == 0 || event.tenant_index != 2);
    }
  }
  EXPECT_EQ(times.size(), events.size());
}

}  // namespace
}  // namespace keylease::bench
