// The policies' behaviour under load, in simulated time.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "tests/scheduler/test_plans.h"

namespace keylease::scheduler {
namespace {

using Kind = SimulatedEvent::Kind;
using Events = std::vector<SimulatedEvent>;

std::vector<SimulatedTenant> MakeTenants(size_t count, const std::vector<TestStage>& stages) {
  std::vector<SimulatedTenant> tenants;
  const auto plan = MakeTestPlan(stages);
  while (tenants.size() < count) {
    tenants.push_back(MakeTestTenant(fmt::format("tenant-{}", tenants.size()), {plan}));
  }
  return tenants;
}

// Tenant i submits in proportion to 1 / (i + 1).
Events MakeZipfJobs(size_t tenant_count, double jobs_per_s, double duration_s) {
  std::vector<double> weights;
  while (weights.size() < tenant_count) weights.push_back(1.0 / (weights.size() + 1));
  std::mt19937 generator(1);
  std::discrete_distribution<uint32_t> tenants(weights.begin(), weights.end());
  Events events;
  while (events.size() < jobs_per_s * duration_s) {
    events.push_back({.time_s = events.size() / jobs_per_s, .tenant_index = tenants(generator)});
  }
  return events;
}

void InsertEvent(const SimulatedEvent& event, Events& events) {
  events.insert(std::partition_point(
                    events.begin(), events.end(),
                    [&](const SimulatedEvent& other) { return other.time_s <= event.time_s; }),
                event);
}

// Keys are packed, as `budget_key_count` counts them, unless `scheduler` selects a storage.
SimulationOptions MakeOptions(uint32_t worker_count, double budget_key_count,
                              SchedulerOptions scheduler = {}) {
  scheduler.tuning.try_emplace("worker.key_storage", "packed");
  return {.scheduler = std::move(scheduler),
          .worker_count = worker_count,
          .key_budget_bytes = GetWholeKeyBytes(budget_key_count),
          .costs = {.compute_factor = 1,
                    .two_run_factor = 1,
                    .checked_run_factor = 1,
                    .check_build_factor = 0,
                    .key_receive_s_per_resident_byte = 2e-9,
                    .key_send_s_per_resident_byte = 1e-9}};
}

SchedulerOptions WithTuning(const std::string& name, const std::string& value) {
  return {.tuning = {{name, value}}};
}

double GetMaxLatency(const SimulationResult& result, size_t first_index = 0) {
  return *std::max_element(result.latencies_s.begin() + first_index, result.latencies_s.end());
}

uint64_t GetKeyBytes(const SimulationResult& result) {
  return result.store_key_bytes + result.peer_key_bytes;
}

TEST(SimulationTest, IsDeterministic) {
  const auto simulate = [] {
    return Simulate(MakeTenants(20, {{.key_count = 4}, {.key_count = 4}}), MakeZipfJobs(20, 300, 3),
                    MakeOptions(6, 20));
  };
  EXPECT_EQ(simulate().value().latencies_s, simulate().value().latencies_s);
}

TEST(SimulationTest, ScheduleMovesFewerKeyBytesThanEveryBaseline) {
  const auto tenants = MakeTenants(24, {{.key_count = 8, .limb_count = 12}});
  const Events events = MakeZipfJobs(24, 150, 20);
  const auto count_key_bytes = [&](const std::string& policy) {
    return GetKeyBytes(Simulate(tenants, events, MakeOptions(8, 16, {.policy = policy})).value());
  };
  for (const std::string& policy : ListPolicyNames()) {
    if (policy != "schedule") {
      EXPECT_LT(2 * count_key_bytes("schedule"), count_key_bytes(policy)) << policy;
    }
  }
}

TEST(SimulationTest, CopiesFollowDemand) {
  const auto tenants = MakeTenants(1, {{.key_count = 4, .cost_s = 0.01}});
  const auto count_copies = [&](double jobs_per_s, const SchedulerOptions& scheduler = {}) {
    return GetKeyBytes(
               Simulate(tenants, MakeZipfJobs(1, jobs_per_s, 3), MakeOptions(16, 100, scheduler))
                   .value()) /
           GetWholeKeyBytes(4);
  };
  EXPECT_EQ(count_copies(20), 1);
  EXPECT_THAT(count_copies(400), ::testing::AllOf(::testing::Ge(5), ::testing::Le(12)));
  EXPECT_EQ(count_copies(400, WithTuning("replication", "off")), 1);
}

TEST(SimulationTest, CopiesDoNotEvictEachOtherUnderOverload) {
  const auto tenants = MakeTenants(30, {{.key_count = 8, .cost_s = 0.04}});
  const SimulationResult result =
      Simulate(tenants, MakeZipfJobs(30, 200, 30), MakeOptions(10, 17)).value();
  EXPECT_LT(result.transfer_core_s / result.compute_core_s, 0.4);
}

TEST(SimulationTest, MissesWaitForTheirTurnWhenTheStoresAreTheLimit) {
  const auto tenants = MakeTenants(60, {{.key_count = 8, .cost_s = 0.01}});
  const auto simulate = [&](const SchedulerOptions& scheduler) {
    SimulationOptions options = MakeOptions(6, 26, scheduler);
    options.thread_count = 4;
    options.drain_s = 10;
    options.costs.store_key_bytes_per_s = 10 * GetWholeKeyBytes(8);
    return Simulate(tenants, MakeZipfJobs(60, 200, 12), options).value();
  };
  // The stores deliver the keys of all tenants in 6 s.
  EXPECT_LT(GetMaxLatency(simulate({})), 6);
  EXPECT_GT(GetMaxLatency(simulate(WithTuning("miss_batching", "off"))), 12);
}

TEST(SimulationTest, SplittingAnOversizedJobKeepsItsKeysResidentAndStreamingDoesNot) {
  const auto tenants = MakeTenants(1, std::vector<TestStage>(12));
  const auto simulate = [&](const std::string& mode) {
    SimulationResult result =
        Simulate(tenants, MakeZipfJobs(1, 1, 10), MakeOptions(4, 5, WithTuning("oversized", mode)))
            .value();
    EXPECT_LT(GetMaxLatency(result), 1);
    return GetKeyBytes(result);
  };
  EXPECT_EQ(simulate("split"), GetWholeKeyBytes(12));
  EXPECT_GT(simulate("stream"), GetWholeKeyBytes(60));
}

TEST(SimulationTest, SharesThePoolByWeight) {
  std::vector<SimulatedTenant> tenants = MakeTenants(2, {{.cost_s = 0.01}});
  tenants[1].options.weight = 3;
  const Events events = {{.record_count = 1000}, {.tenant_index = 1, .record_count = 1000}};
  const SimulationResult result = Simulate(tenants, events, MakeOptions(1, 100)).value();
  // The second has three quarters of the core, so it finishes at two thirds of the total time.
  EXPECT_NEAR(result.latencies_s[1] / result.latencies_s[0], 2.0 / 3, 0.05);
}

TEST(SimulationTest, ATenantsShareDoesNotDependOnItsJobSizes) {
  const auto tenants = MakeTenants(2, {{.cost_s = 0.01}});
  for (const double later_start_s : {0, 1}) {
    // The second tenant has 20 core-seconds in each of three size classes.
    Events events = {{.record_count = 2000}, {.tenant_index = 1, .record_count = 2000}};
    events.insert(events.end(), 20,
                  {.time_s = later_start_s, .tenant_index = 1, .record_count = 100});
    events.insert(events.end(), 400,
                  {.time_s = later_start_s, .tenant_index = 1, .record_count = 5});
    SimulationOptions options = MakeOptions(1, 100, WithTuning("max_backlog_s", "1000"));
    options.drain_s = 200;
    const SimulationResult result = Simulate(tenants, events, options).value();
    // With half of the core, the first finishes a quarter of all work in half of the time.
    EXPECT_NEAR(result.latencies_s[0] / GetMaxLatency(result), 0.5, 0.05) << later_start_s;
  }
}

TEST(SimulationTest, SmallJobsCountTowardTheShareOfTheirTenantsBacklog) {
  for (const double jobs_per_s : {0.5, 20.0}) {
    Events events = {{.record_count = 2000}, {.tenant_index = 1, .record_count = 2000}};
    for (int index = 0; index < 30 * jobs_per_s; ++index) {
      events.push_back({.time_s = index / jobs_per_s, .tenant_index = 1});
    }
    const SimulationResult result =
        Simulate(MakeTenants(2, {{.cost_s = 0.01}}), events, MakeOptions(1, 100)).value();
    // The first tenant has 2,000 parts, and half of the core until they end.
    EXPECT_NEAR(result.latencies_s[0] / result.latencies_s[1], 4000.0 / (3998 + events.size()),
                0.04)
        << jobs_per_s;
    EXPECT_LT(GetMaxLatency(result, 2), 0.5) << jobs_per_s;
  }
}

TEST(SimulationTest, ABacklogWithoutArithmeticDelaysOnlyItsTenant) {
  std::vector<SimulatedTenant> tenants = MakeTenants(2, {{.cost_s = 0.002}});
  tenants[0].plans = {MakeTestPlan({{.key_count = 0, .cost_s = 0}})};
  Events events(3, {.record_count = 2000});
  events.push_back({.time_s = 1, .tenant_index = 1});
  events.push_back({.time_s = 2, .record_count = 1});
  SimulationOptions options = MakeOptions(1, 100);
  options.costs.task_overhead_s = 0.002;
  const SimulationResult result = Simulate(tenants, events, options).value();
  EXPECT_GT(result.latencies_s[2], 10);
  EXPECT_LT(GetMaxLatency(result, 3), 0.6);
}

TEST(SimulationTest, ANoisyTenantDelaysOnlyItself) {
  const auto tenants = MakeTenants(2, {{.cost_s = 0.01}});
  Events events(2000);
  while (events.size() < 2020) events.push_back({.time_s = 2, .tenant_index = 1});
  EXPECT_LT(GetMaxLatency(Simulate(tenants, events, MakeOptions(2, 100)).value(), 2000), 0.5);
  const SimulationOptions unfair = MakeOptions(2, 100, WithTuning("fair_queueing", "off"));
  EXPECT_GT(GetMaxLatency(Simulate(tenants, events, unfair).value(), 2000), 5);
}

TEST(SimulationTest, SmallerJobsOvertakeTheirTenantsHugeJob) {
  const Events events = {{.record_count = 2000},
                         {.time_s = 5, .record_count = 60},
                         {.time_s = 6, .record_count = 1},
                         {.time_s = 20, .tenant_index = 1}};
  const SimulationResult result =
      Simulate(MakeTenants(2, {{.cost_s = 0.05}}), events, MakeOptions(2, 100)).value();
  EXPECT_GT(result.latencies_s[0], 50);
  EXPECT_LT(result.latencies_s[1], 5);
  EXPECT_LT(result.latencies_s[2], 0.5);
  // Overtaking has not raised the huge job's priority over other tenants.
  EXPECT_LT(result.latencies_s[3], 0.5);
}

TEST(SimulationTest, ASmallJobOvertakesItsTenantsBacklogOfLargerOnes) {
  for (const uint32_t record_count : {10, 80, 400, 3000}) {
    Events events(80'000 / std::max(record_count, 40U), {.record_count = record_count});
    events.push_back({.time_s = 2, .record_count = 1});
    const SimulationResult result =
        Simulate(MakeTenants(1, {{.cost_s = 0.002}}), events, MakeOptions(4, 100)).value();
    EXPECT_GT(GetMaxLatency(result), 5) << record_count;
    EXPECT_LT(result.latencies_s.back(), 0.5) << record_count;
  }
}

TEST(SimulationTest, AnIdleTenantOvertakesBacklogsOfShortJobsWhileKeysAreScarce) {
  for (const double cost_s : {0.0005, 0.002, 0.005}) {
    // Twelve tenants queue 3,000 jobs, on workers that hold the keys of four or eight.
    for (const double budget_key_count : {5, 9}) {
      Events events;
      for (uint32_t index = 0; index < 3000; ++index) {
        events.push_back({.time_s = index / 1500.0, .tenant_index = index % 12});
      }
      events.push_back({.time_s = 2, .tenant_index = 12});
      SimulationOptions options = MakeOptions(4, budget_key_count);
      options.costs.task_overhead_s = 0.006;
      const SimulationResult result =
          Simulate(MakeTenants(13, {{.key_count = 4, .cost_s = cost_s}}), events, options).value();
      EXPECT_GT(GetMaxLatency(result), 3) << cost_s << " " << budget_key_count;
      EXPECT_LT(result.latencies_s.back(), 1) << cost_s << " " << budget_key_count;
    }
  }
}

TEST(SimulationTest, AnotherTenantGetsCopiesWhileABacklogOccupiesEveryWorker) {
  const auto tenants = MakeTenants(2, {{.key_count = 4, .cost_s = 0.02}});
  constexpr size_t kBacklogJobCount = 4000;
  Events events(kBacklogJobCount);
  // The second tenant needs three of the eight workers.
  for (size_t index = 0; index < 600; ++index) {
    events.push_back({.time_s = 2 + index / 150.0, .tenant_index = 1});
  }
  const SimulationResult result = Simulate(tenants, events, MakeOptions(8, 100)).value();
  EXPECT_LT(GetMaxLatency(result, kBacklogJobCount), 0.6);
}

TEST(SimulationTest, AddsCopiesEvenIfATransferTakesSeconds) {
  const auto tenants = MakeTenants(1, {{.key_count = 40, .cost_s = 0.1}});
  SimulationOptions options = MakeOptions(2, 100);
  options.costs.key_receive_s_per_resident_byte = 1.5 / GetWholeKeyBytes(40);
  const SimulationResult result = Simulate(tenants, MakeZipfJobs(1, 14, 60), options).value();
  EXPECT_LT(result.latencies_s.back(), 1);
}

TEST(SimulationTest, APrefetchedGenerationDelaysNoJob) {
  const auto tenants = MakeTenants(1, {{.key_count = 40}});
  Events events = MakeZipfJobs(1, 20, 6);
  InsertEvent({.time_s = 3, .kind = Kind::kNewGeneration}, events);
  const auto get_max_latency = [&](const std::string& prefetch) {
    const SimulationOptions options = MakeOptions(4, 100, WithTuning("prefetch", prefetch));
    return GetMaxLatency(Simulate(tenants, events, options).value(), events.size() / 3);
  };
  EXPECT_LT(5 * get_max_latency("on"), get_max_latency("off"));
}

TEST(SimulationTest, PrefetchingAGenerationLeavesWorkersToTheCurrentOne) {
  const auto tenants = MakeTenants(1, {{.key_count = 40, .cost_s = 0.1}});
  Events events = MakeZipfJobs(1, 22, 90);
  InsertEvent({.time_s = 70, .kind = Kind::kNewGeneration}, events);
  SimulationOptions options = MakeOptions(4, 100);
  options.costs.key_receive_s_per_resident_byte = 2.0 / GetWholeKeyBytes(40);
  EXPECT_LT(GetMaxLatency(Simulate(tenants, events, options).value(), events.size() * 3 / 4), 0.5);
}

TEST(SimulationTest, SeededStorageKeepsTwiceTheKeysResident) {
  const auto tenants = MakeTenants(8, {{.key_count = 4}});
  const auto count_key_bytes = [&](const std::string& storage) {
    const SimulationOptions options =
        MakeOptions(2, 8.5, WithTuning("worker.key_storage", storage));
    return GetKeyBytes(Simulate(tenants, MakeZipfJobs(8, 10, 20), options).value());
  };
  EXPECT_LE(count_key_bytes("seeded"), GetWholeKeyBytes(36));
  EXPECT_LE(count_key_bytes("auto"), GetWholeKeyBytes(36));
  EXPECT_GT(count_key_bytes("packed"), GetWholeKeyBytes(100));
}

TEST(SimulationTest, EveryPolicyAdaptsItsStorageToTheBudget) {
  const auto tenants = MakeTenants(1, std::vector<TestStage>(4));
  for (const std::string& policy : ListPolicyNames()) {
    const auto simulate = [&](double budget_key_count) {
      SimulationOptions options = MakeOptions(1, budget_key_count);
      options.scheduler = {.policy = policy};
      return Simulate(tenants, MakeZipfJobs(1, 10, 2), options).value();
    };
    EXPECT_EQ(simulate(4).peak_key_bytes, GetWholeKeyBytes(4)) << policy;
    EXPECT_EQ(simulate(3).peak_key_bytes, GetWholeKeyBytes(2)) << policy;
    EXPECT_EQ(GetKeyBytes(simulate(2)), GetWholeKeyBytes(4)) << policy;
  }
}

std::vector<SimulatedTenant> MakeMergingTenants(size_t count, const TestStage& stage,
                                                const TestMerging& merging) {
  std::vector<SimulatedTenant> tenants = MakeTenants(count, {stage});
  const auto plan = MakeMergeablePlan({stage}, {merging});
  for (SimulatedTenant& tenant : tenants) tenant = MakeTestTenant(tenant.name, {plan});
  return tenants;
}

TEST(SimulationTest, EveryPolicyServesSixTimesTheJobsByMerging) {
  const auto tenants = MakeMergingTenants(6, {.key_count = 2, .cost_s = 0.1},
                                          {.max_member_count = 32, .extra_key_count = 2});
  // Alone, the jobs would need 24 cores.
  const Events events = MakeZipfJobs(6, 240, 20);
  for (const std::string& policy : ListPolicyNames()) {
    const SimulationResult result =
        Simulate(tenants, events, MakeOptions(4, 100, {.policy = policy})).value();
    // The first jobs were charged as lone ones, which must not delay them for long.
    EXPECT_LT(GetMaxLatency(result), policy == "schedule" ? 1.5 : 4) << policy;
    EXPECT_LT(GetMaxLatency(result, events.size() / 2), 1) << policy;
    EXPECT_EQ(result.remaining_operation_count, 0) << policy;
  }
}

TEST(SimulationTest, FlowsBelowTheirShareMergeWhileAnotherHasABacklog) {
  std::vector<SimulatedTenant> tenants = MakeMergingTenants(11, {.cost_s = 0.02}, {});
  tenants[0] = MakeTestTenant("large", {MakeTestPlan({{.cost_s = 0.1}})});
  // The first tenant needs 2.5 of the 4 cores, and each other one 0.3 if its jobs run alone.
  Events events;
  for (uint32_t index = 0; index < 175 * 30; ++index) {
    events.push_back(
        {.time_s = index / 175.0, .tenant_index = index % 7 == 0 ? 0 : 1 + index % 10});
  }
  const auto simulate = [&](const SchedulerOptions& scheduler) {
    return Simulate(tenants, events, MakeOptions(4, 100, scheduler)).value();
  };
  EXPECT_LT(GetMaxLatency(simulate({})), 1.5);
  EXPECT_GT(GetMaxLatency(simulate(WithTuning("batch_yield_factor", "0.001"))), 5);
}

TEST(SimulationTest, PartialBatchesYieldLongerWhileFullOnesWait) {
  const auto tenants = MakeMergingTenants(9, {.cost_s = 0.4}, {});
  // Full batches would need 3.6 of the 4 cores. A tenant but the first fills one in 2 s.
  Events events;
  for (uint32_t index = 0; index < 60 * 60; ++index) {
    events.push_back({.time_s = index / 60.0, .tenant_index = index % 17 < 8 ? 0 : index % 17 - 8});
  }
  SimulationOptions options = MakeOptions(1, 100);
  options.thread_count = 4;
  EXPECT_LT(GetMaxLatency(Simulate(tenants, events, options).value()), 6);
}

TEST(SimulationTest, ABurstOfShortJobsDoesNotEndTheYieldingOfManyPartialBatches) {
  std::vector<SimulatedTenant> tenants = MakeMergingTenants(9, {.cost_s = 0.2}, {});
  tenants[0] = MakeTestTenant("short", {MakeTestPlan({{.cost_s = 0.003}})});
  // The first tenant needs 1.5 of the 4 cores, and starts with a backlog. The others need 1.8 if
  // their batches fill for 0.8 s, and over 3 after 0.3 s.
  Events events(1000);
  for (uint32_t index = 0; index < 532 * 40; ++index) {
    const uint32_t remainder = index % 133;
    events.push_back(
        {.time_s = index / 532.0, .tenant_index = remainder % 17 == 0 ? 1 + remainder / 17 : 0});
  }
  SimulationOptions options = MakeOptions(1, 100);
  options.thread_count = 4;
  EXPECT_LT(GetMaxLatency(Simulate(tenants, events, options).value(), events.size() * 3 / 4), 2);
}

TEST(SimulationTest, ASaturatedPoolAddsFewCopies) {
  const auto tenants = MakeMergingTenants(24, {.key_count = 4, .cost_s = 0.03}, {});
  SimulationOptions options = MakeOptions(8, 100);
  options.thread_count = 2;
  options.costs = {.compute_factor = 1};
  const SimulationResult result = Simulate(tenants, MakeZipfJobs(24, 1800, 20), options).value();
  EXPECT_LT(GetKeyBytes(result) / GetWholeKeyBytes(4), 30);
  EXPECT_LT(GetMaxLatency(result), 3);
}

TEST(SimulationTest, ATenantThatBecomesBusyInASaturatedPoolGetsCopies) {
  std::vector<SimulatedTenant> tenants = MakeMergingTenants(24, {.cost_s = 0.1}, {});
  SimulationOptions options = MakeOptions(8, 100);
  options.thread_count = 2;
  options.costs = {.compute_factor = 1};
  // The first 23 tenants fill the pool with more than their shares. The last needs three workers.
  Events events;
  for (uint32_t index = 0; index < 1000 * 25; ++index) {
    const bool is_late_tenant = index >= 10'000 && index % 5 == 0;
    events.push_back({.time_s = index / 1000.0, .tenant_index = is_late_tenant ? 23 : index % 23});
  }
  tenants[23].options.weight = 10;
  const SimulationResult result = Simulate(tenants, events, options).value();
  double max_latency_s = 0;
  for (size_t index = 10'000; index < events.size(); index += 5) {
    max_latency_s = std::max(max_latency_s, result.latencies_s[index]);
  }
  EXPECT_LT(max_latency_s, 6);
}

TEST(SimulationTest, AClientRepeatsRefusedJobsAndATakeoverLosesNone) {
  Events events = MakeZipfJobs(4, 400, 10);
  InsertEvent({.time_s = 4, .kind = Kind::kTakeover}, events);
  SimulationOptions options = MakeOptions(2, 100, WithTuning("max_backlog_s", "2"));
  options.gateway_count = 2;
  const SimulationResult result =
      Simulate(MakeTenants(4, {{.cost_s = 0.005}}), events, options).value();
  EXPECT_GT(result.overloaded_count, 0);
  EXPECT_THAT(GetMaxLatency(result), ::testing::AllOf(::testing::Gt(2.8), ::testing::Lt(20)));
  EXPECT_EQ(result.remaining_operation_count, 0);
}

TEST(SimulationTest, OnlyTheChecksThatFitAreKept) {
  const auto tenants = MakeTenants(4, {{.cost_s = 0.1}});
  const auto get_checked_fraction = [&](uint64_t workspace_budget_bytes) {
    SimulationOptions options = MakeOptions(1, 4);
    options.workspace_budget_bytes = workspace_budget_bytes;
    options.costs.check_bytes_per_s = 0.95e9;
    const SimulationResult result = Simulate(tenants, MakeZipfJobs(4, 5, 40), options).value();
    return result.checked_run_s / result.run_s;
  };
  // Each tenant runs three of the 200 tasks twice. A check takes 95 MB, and keys fill their budget.
  EXPECT_NEAR(get_checked_fraction(800'000'000), 0.94, 0.001);
  EXPECT_LT(get_checked_fraction(250'000'000), 0.8);
}

TEST(SimulationTest, MergingDelaysNoJobOnAnIdlePool) {
  const auto tenants = MakeMergingTenants(3, {.cost_s = 0.1}, {.extra_key_count = 2});
  const auto simulate = [&](const SchedulerOptions& scheduler) {
    return Simulate(tenants, MakeZipfJobs(3, 5, 20), MakeOptions(4, 100, scheduler)).value();
  };
  EXPECT_EQ(simulate({}).latencies_s, simulate(WithTuning("merging", "off")).latencies_s);
}

TEST(SimulationTest, ABacklogOfMergedJobsDelaysOnlyItsTenant) {
  const auto tenants = MakeMergingTenants(2, {.cost_s = 0.05}, {.max_member_count = 16});
  Events events;
  for (int index = 0; index < 20'000; ++index) events.push_back({.time_s = index / 1000.0});
  for (int index = 0; index < 100; ++index) {
    InsertEvent({.time_s = 5 + index / 10.0, .tenant_index = 1}, events);
  }
  const SimulationResult result = Simulate(tenants, events, MakeOptions(2, 100)).value();
  EXPECT_GT(GetMaxLatency(result), 5);
  for (size_t index = 0; index < events.size(); ++index) {
    if (events[index].tenant_index == 1) ASSERT_LT(result.latencies_s[index], 0.5) << index;
  }
}

TEST(SimulationTest, DeclinesMergesWhoseKeysWouldCauseMoreMissesThanTheySave) {
  const auto tenants = MakeMergingTenants(16, {.key_count = 2, .cost_s = 0.01},
                                          {.max_member_count = 2, .extra_key_count = 8});
  const auto simulate = [&](double budget_key_count, const SchedulerOptions& scheduler = {}) {
    return Simulate(tenants, MakeZipfJobs(16, 360, 30), MakeOptions(4, budget_key_count, scheduler))
        .value();
  };
  // The tenants' own keys just fit, and a merged plan's would displace four tenants.
  const SimulationResult scarce = simulate(11);
  EXPECT_LT(scarce.pool.merged_job_count(), simulate(100).pool.merged_job_count() / 2);
  const SimulationResult unmerged = simulate(11, WithTuning("merging", "off"));
  EXPECT_LT(scarce.compute_core_s + scarce.transfer_core_s,
            1.02 * (unmerged.compute_core_s + unmerged.transfer_core_s));
}

TEST(SimulationTest, AShortJobOvertakesALongOne) {
  std::vector<SimulatedTenant> tenants = MakeTenants(2, {{.key_count = 0}});
  tenants[0].plans = {MakeTestPlan(std::vector<TestStage>(100, {.key_count = 0, .cost_s = 0.01}))};
  const Events events = {{}, {.time_s = 0.1, .tenant_index = 1}};
  EXPECT_LT(Simulate(tenants, events, MakeOptions(1, 100)).value().latencies_s[1], 0.1);
}

TEST(SimulationTest, HedgingHidesAPausedWorker) {
  const auto tenants = MakeTenants(8, {{}});
  Events events = MakeZipfJobs(8, 500, 6);
  InsertEvent({.time_s = 2, .kind = Kind::kPauseWorker}, events);
  EXPECT_LT(GetMaxLatency(Simulate(tenants, events, MakeOptions(8, 100)).value()), 0.6);
  const SimulationOptions unhedged = MakeOptions(8, 100, WithTuning("hedging", "off"));
  EXPECT_GT(GetMaxLatency(Simulate(tenants, events, unhedged).value()), 2);
}

// Inputs of 1 MB and results of 0.4 MB, on eight workers of four threads at 60% of their capacity.
SimulationResult SimulateFault(Kind kind, double time_s) {
  const auto plan = std::make_shared<v1::Plan>(*MakeTestPlan({{.cost_s = 0.1}}));
  plan->mutable_values(0)->set_wire_bytes(1'000'000);
  plan->mutable_values(1)->set_wire_bytes(400'000);
  plan->add_outputs()->set_value_index(1);
  Events events = MakeZipfJobs(1, 190, 20);
  InsertEvent({.time_s = time_s, .kind = kind}, events);
  SimulationOptions options = MakeOptions(8, 100);
  options.thread_count = 4;
  return Simulate({MakeTestTenant("north", {plan})}, events, options).value();
}

TEST(SimulationTest, RoutesAroundAWorkerWithASlowLinkOrSlowCores) {
  for (const Kind kind : {Kind::kSlowWorkerLink, Kind::kSlowWorkerCores}) {
    for (const double time_s : {5.0, 5.3, 7.0}) {
      EXPECT_LT(GetMaxLatency(SimulateFault(kind, time_s), 900), 2) << time_s;
    }
  }
}

TEST(SimulationTest, ResultsThatTrickleOverASlowLinkAreNoProgress) {
  for (const double time_s : {5.1, 5.5, 5.8}) {
    EXPECT_LT(GetMaxLatency(SimulateFault(Kind::kSlowWorkerLink, time_s), 900), 1.7) << time_s;
  }
}

TEST(SimulationTest, PrefersFastWorkersWhileTheyAreIdle) {
  const auto tenants = MakeTenants(1, {{.cost_s = 0.1}});
  // The burst gives every worker the keys.
  Events events(200);
  for (size_t index = 0; index < 100; ++index) events.push_back({.time_s = 20 + index * 0.08});
  SimulationOptions options = MakeOptions(4, 100);
  options.worker_slowdowns = {3, 1};
  EXPECT_LT(GetMaxLatency(Simulate(tenants, events, options).value(), 200), 0.15);
}

size_t GenerateBelow(size_t end) { return *rc::gen::resize(100, rc::gen::inRange<size_t>(0, end)); }

// Every stage feeds the last one, directly or through others.
std::vector<TestStage> GenerateStages() {
  std::vector<TestStage> stages(GenerateBelow(6) + 1);
  const size_t first_batch_stage = GenerateBelow(2 * stages.size()) + 1;
  for (uint32_t index = 0; index < stages.size(); ++index) {
    stages[index] = {.key_count = static_cast<uint32_t>(GenerateBelow(3)),
                     .limb_count = static_cast<uint32_t>(kTestLimbCount - GenerateBelow(8)),
                     .cost_s = 0.001 + 0.01 * GenerateBelow(3),
                     .reads_input = index < first_batch_stage && GenerateBelow(3) == 0,
                     .is_per_batch = index >= first_batch_stage};
    if (index + 1 == stages.size() || index == first_batch_stage) {
      for (uint32_t earlier = 0; earlier < index; ++earlier) {
        stages[index].dependencies.push_back(earlier);
      }
    }
  }
  return stages;
}

RC_GTEST_PROP(SimulationTest, EveryJobSucceedsDespiteFaultsAndNothingLeaks, ()) {
  std::vector<SimulatedTenant> tenants;
  for (const std::string name : {"a", "b", "c"}) {
    tenants.push_back(MakeTestTenant(name, {MakeTestPlan(GenerateStages())}));
  }
  for (const std::string name : {"d", "e"}) {
    std::vector<TestStage> stages = GenerateStages();
    for (TestStage& stage : stages) stage.is_per_batch = false;
    const std::vector<TestMerging> mergings = {
        {.max_member_count = 4}, {.extra_key_count = static_cast<uint32_t>(GenerateBelow(4))}};
    tenants.insert(tenants.begin(), MakeTestTenant(name, {MakeMergeablePlan(stages, mergings)}));
  }
  Events events = MakeZipfJobs(tenants.size(), 120, 1);
  for (SimulatedEvent& event : events) event.record_count = GenerateBelow(3) + 1;
  for (const Kind kind : {Kind::kKillWorker, Kind::kPauseWorker, Kind::kSlowWorkerLink,
                          Kind::kSlowWorkerCores, Kind::kNewGeneration}) {
    InsertEvent({.time_s = GenerateBelow(100) / 100.0, .kind = kind}, events);
  }
  SimulationOptions options = MakeOptions(GenerateBelow(6) + 1, GenerateBelow(20) + 2,
                                          {.policy = ListPolicyNames()[GenerateBelow(9) % 6]});
  options.thread_count = GenerateBelow(2) + 1;
  options.drain_s = 600;
  // One worker with slow cores would reach the default limit, and jobs would be refused.
  options.scheduler.tuning["max_backlog_s"] = "3600";
  if (GenerateBelow(2) == 0) {
    options.scheduler.tuning["worker.key_storage"] = "auto";
    options.key_budget_bytes /= 2;
  }
  for (const std::string name :
       {"eviction_cost", "replication", "prefetch", "stage_splitting", "late_binding", "hedging"}) {
    if (GenerateBelow(4) == 0) options.scheduler.tuning[name] = "off";
  }
  const SimulationResult result = Simulate(tenants, events, options).value();
  RC_ASSERT(std::isfinite(GetMaxLatency(result)));
  RC_ASSERT(result.peak_key_bytes <= options.key_budget_bytes);
  RC_ASSERT(result.remaining_operation_count == 0U);
  RC_ASSERT(result.pool.tenants().empty());
}

// Simulate fails if InvariantChecker finds a violation.
RC_GTEST_PROP(SimulationTest, TasksOfAnyLengthKeepTheInvariants, ()) {
  std::vector<SimulatedTenant> tenants;
  for (const double cost_factor : {0, 1, 1, 50, 500}) {
    std::vector<TestStage> stages = GenerateStages();
    for (TestStage& stage : stages) stage.cost_s *= cost_factor;
    tenants.push_back(MakeTestTenant(std::to_string(tenants.size()), {MakeTestPlan(stages)}));
  }
  Events events;
  for (size_t count = 0; count < 20; ++count) {
    InsertEvent({.time_s = GenerateBelow(1000) / 100.0,
                 .tenant_index = static_cast<uint32_t>(GenerateBelow(tenants.size())),
                 .record_count = GenerateBelow(6) + 1},
                events);
  }
  for (const Kind kind : {Kind::kKillWorker, Kind::kPauseWorker, Kind::kSlowWorkerCores}) {
    if (GenerateBelow(2) == 0)
      InsertEvent({.time_s = GenerateBelow(100) / 10.0, .kind = kind}, events);
  }
  SimulationOptions options = MakeOptions(GenerateBelow(4) + 1, GenerateBelow(40) + 2,
                                          WithTuning("max_backlog_s", "36000"));
  options.thread_count = GenerateBelow(4) + 1;
  options.drain_s = 36'000;
  const absl::StatusOr<SimulationResult> result = Simulate(tenants, events, options);
  RC_ASSERT(result.status().ToString() == "OK");
  RC_ASSERT(std::isfinite(GetMaxLatency(*result)));
  RC_ASSERT(result->remaining_operation_count == 0U);
}

}  // namespace
}  // namespace keylease::scheduler
