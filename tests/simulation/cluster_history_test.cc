// Seeded histories of a whole cluster under load and random faults.
//
// KEYLEASE_SEEDS=FIRST,COUNT selects the seeds of the first test, such as one that has failed, and
// KEYLEASE_LOG_LEVEL=info shows the nodes' logs.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdio>
#include <optional>
#include <sstream>

#include "base/logging.h"
#include "net/node.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/simulated_auditor.h"
#include "tests/simulation/simulated_operator.h"
#include "tests/simulation/simulated_tenant.h"

namespace keylease::simulation {
namespace {

using std::chrono::milliseconds;

constexpr int kFaultCount = 20;
constexpr int kJobLoopsPerTenant = 2;
constexpr std::chrono::seconds kRecoveryTimeout{120};
constexpr uint64_t kTestCount = 10;
// A sanitizer makes a history about ten times slower.
constexpr uint64_t kSeedsPerTest = KEYLEASE_HAS_SANITIZER ? 5 : 100;
constexpr uint64_t kMergingSeedsPerTest = kSeedsPerTest * 2 / 5;
constexpr uint64_t kResizingSeedsPerTest = kSeedsPerTest * 3 / 5;

class ClusterHistory {
 public:
  // With `merges_jobs`, the two lasting tenants also send bursts of jobs that merge. With
  // `is_resized`, the shards are added at run time, and store group 1 and shard 1 are
  // decommissioned during the faults.
  explicit ClusterHistory(uint64_t seed, bool merges_jobs = false, bool is_resized = false)
      : merges_jobs_(merges_jobs),
        shard_count_(1 + seed % 3),
        cluster_(seed, {shard_count_, seed % 2, key_budget_bytes_, is_resized}) {
    if (is_resized) {
      tasks_.Spawn(operator_.emplace(cluster_, report_).PublishDirectory());
      if (!FinishTasks("the addition of the shards")) return;
    }
    for (SimulatedTenant& tenant : tenants_) tasks_.Spawn(tenant.SetUp());
    if (simulator_.DrawInteger(4) == 0) {
      tasks_.Spawn(departing_tenant_.emplace(cluster_, "west", departing_report_).SetUp());
    }
    if (!FinishTasks("the set-up")) return;
    FaultInjector faults(cluster_);
    RunLoadWithFaults(faults);
    if (!FinishTasks("the load")) return;
    if (simulator_.DrawInteger(4) == 0) cluster_.DelayStoreDisks(milliseconds(400));
    for (SimulatedTenant& tenant : tenants_) tasks_.Spawn(tenant.CheckAdmissions());
    if (!FinishTasks("the submissions under a quota of one job")) return;
    cluster_.DelayStoreDisks({});
    // Archival and collection get time to do damage.
    simulator_.RunFor(milliseconds(simulator_.DrawInteger(20'000)));
    tasks_.Spawn(tenants_[0].CheckAllJobs("south"));
    tasks_.Spawn(tenants_[1].CheckAllJobs("north"));
    if (!FinishTasks("the final reads")) return;
    for (const SimulatedTenant& tenant : tenants_) tasks_.Spawn(auditor_.CheckRecords(tenant));
    if (!FinishTasks("the audit")) return;
    tasks_.Spawn(WaitUntilEtcdHasNoJob());
    if (!FinishTasks("archival (G6)")) return;
    CheckEtcdKeys();
    if (cluster_.GetPeakKeyBytes() > key_budget_bytes_) {
      report_.violations.push_back(fmt::format("P5: a worker held {} key bytes of {}",
                                               cluster_.GetPeakKeyBytes(), key_budget_bytes_));
    }
    for (const SimulatedTenant& tenant : tenants_)
      tasks_.Spawn(auditor_.DeleteTenant(tenant.GetName()));
    if (FinishTasks("the deletion of the tenants") &&
        !simulator_.RunUntil([this] { return !cluster_.HasResidentKeys(); }, kRecoveryTimeout)) {
      report_.violations.push_back("G10: a worker keeps keys of a deleted tenant");
    }
  }

  const HistoryReport& GetReport() const { return report_; }
  uint64_t GetTraceDigest() const { return simulator_.GetTraceDigest(); }
  uint64_t GetEventCount() const { return simulator_.GetEventCount(); }

 private:
  void RunLoadWithFaults(FaultInjector& faults) {
    for (SimulatedTenant& tenant : tenants_) {
      for (int loop = 0; loop < kJobLoopsPerTenant; ++loop)
        tasks_.Spawn(tenant.RunJobs(is_stopping_));
      if (merges_jobs_) tasks_.Spawn(tenant.RunBursts(is_stopping_));
      tasks_.Spawn(tenant.RegenerateKeys(is_stopping_));
      if (shard_count_ > 1) tasks_.Spawn(tenant.MoveBetweenShards(shard_count_, is_stopping_));
    }
    tasks_.Spawn(auditor_.RunAlongside(tenants_[0].GetName(), is_stopping_));
    if (departing_tenant_) tasks_.Spawn(DeleteTenantUnderLoad());
    if (operator_) tasks_.Spawn(operator_->DecommissionSecondGroup());
    if (operator_ && shard_count_ > 1) tasks_.Spawn(operator_->DecommissionShard(GetShardName(1)));
    for (int count = 0; count < kFaultCount; ++count) {
      faults.InjectFault();
      // Short faults race with the calls in flight, and long ones outlast the failure detectors.
      simulator_.RunFor(
          milliseconds(simulator_.DrawInteger(simulator_.DrawInteger(8) == 0 ? 8000 : 600)));
      if (simulator_.DrawInteger(2) == 0) faults.RepairFaults();
    }
    faults.CutPowerAndLoseDisk();
    faults.RepairFaults();
    is_stopping_ = true;
  }

  Task<void> DeleteTenantUnderLoad() {
    tasks_.Spawn(departing_tenant_->RunJobs(has_departed_));
    tasks_.Spawn(departing_tenant_->RegenerateKeys(has_departed_));
    if (shard_count_ > 1)
      tasks_.Spawn(departing_tenant_->MoveBetweenShards(shard_count_, has_departed_));
    co_await cluster_.GetClientRuntime().Sleep(milliseconds(simulator_.DrawInteger(12'000)));
    std::ranges::copy(departing_report_.violations, std::back_inserter(report_.violations));
    co_await auditor_.DeleteTenant(departing_tenant_->GetName());
    has_departed_ = true;
  }

  Task<void> WaitUntilEtcdHasNoJob() {
    while (true) {
      const auto shard =
          co_await cluster_.CallOperator(&coordinator::Term::GetShard, v1::GetShardRequest());
      if (shard.ok() && shard->recent_job_count() == 0) {
        report_.has_used_spare = shard->record().store_groups(0).epoch() > 0;
        for (const SimulatedTenant& tenant : tenants_) tenant.CheckRecord(*shard);
        co_return;
      }
      co_await cluster_.GetClientRuntime().Sleep(milliseconds(500));
    }
  }

  // The coordinator no longer counts any job, so a checkpoint must remove the last record.
  void CheckEtcdKeys() {
    const auto is_job = [](const auto& entry) {
      return entry.first.find("/jobs/") != std::string::npos;
    };
    for (int second = 0; std::ranges::any_of(cluster_.GetEtcd().GetKeys(), is_job); ++second) {
      if (second == kRecoveryTimeout.count())
        return report_.violations.push_back("G6: etcd keeps a finished job");
      simulator_.RunFor(std::chrono::seconds(1));
    }
  }

  // Returns whether the history has no violation so far.
  bool FinishTasks(std::string_view phase) {
    const auto is_done = [this] {
      return tasks_.GetTaskCount() == 0 || !report_.violations.empty();
    };
    if (!simulator_.RunUntil(is_done, kRecoveryTimeout)) {
      report_.violations.push_back(fmt::format("G7: {} did not finish within {} s without faults",
                                               phase, kRecoveryTimeout.count()));
    }
    return report_.violations.empty();
  }

  const bool merges_jobs_;
  // A worker cannot hold the keys of both tenants.
  const uint64_t key_budget_bytes_ = SimulatedTenant::GetKeyBytesOfJob(merges_jobs_) * 3 / 4;
  const uint32_t shard_count_;
  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.GetSimulator();
  HistoryReport report_;
  std::array<SimulatedTenant, 2> tenants_{
      {{cluster_, "north", report_, merges_jobs_}, {cluster_, "south", report_, merges_jobs_}}};
  SimulatedAuditor auditor_{cluster_, report_};
  std::optional<SimulatedOperator> operator_;
  // It is deleted during the faults, and then reports its refused calls as violations.
  HistoryReport departing_report_;
  std::optional<SimulatedTenant> departing_tenant_;
  bool has_departed_ = false;
  bool is_stopping_ = false;
  TaskGroup tasks_;
};

// Returns the first seed and the count. The first test takes those of KEYLEASE_SEEDS, and the
// others then have none. Also applies KEYLEASE_LOG_LEVEL.
std::pair<uint64_t, uint64_t> SelectSeeds(uint64_t first_seed, uint64_t seed_count) {
  if (const char* seeds = std::getenv("KEYLEASE_SEEDS")) {
    if (first_seed != 0) return {0, 0};
    char comma = 0;
    std::istringstream(seeds) >> first_seed >> comma >> seed_count;
  }
  if (const char* level = std::getenv("KEYLEASE_LOG_LEVEL")) {
    EXPECT_EQ(InitializeLogging("simulation", level), absl::OkStatus());
  }
  return {first_seed, seed_count};
}

class ClusterHistoryTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ClusterHistoryTest, KeepsEveryPromise) {
  const auto [first_seed, seed_count] = SelectSeeds(GetParam(), kSeedsPerTest);
  if (seed_count == 0) GTEST_SKIP() << "the first test runs KEYLEASE_SEEDS";
  HistoryReport total;
  size_t spare_count = 0;
  uint64_t event_count = 0;
  uint64_t digest = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const ClusterHistory history(seed);
    const HistoryReport& report = history.GetReport();
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
    total.verified_job_count += report.verified_job_count;
    total.failed_job_count += report.failed_job_count;
    total.generation_count += report.generation_count;
    total.move_count += report.move_count;
    spare_count += report.has_used_spare ? 1 : 0;
    event_count += history.GetEventCount();
    digest ^= history.GetTraceDigest();
  }
  fmt::print(
      "{} histories: {} verified and {} failed or cancelled jobs, {} generations, {} moves, {} "
      "with a spare store in use, "
      "{} events, digest {:x}\n",
      seed_count, total.verified_job_count, total.failed_job_count, total.generation_count,
      total.move_count, spare_count, event_count, digest);
  // A cluster that failed every job would break no promise.
  EXPECT_GT(total.verified_job_count, total.failed_job_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClusterHistoryTest,
                         testing::Range(uint64_t{0}, kTestCount* kSeedsPerTest, kSeedsPerTest));

class MergingHistoryTest : public testing::TestWithParam<uint64_t> {};

TEST_P(MergingHistoryTest, KeepsEveryPromise) {
  const auto [first_seed, seed_count] = SelectSeeds(GetParam(), kMergingSeedsPerTest);
  if (seed_count == 0) GTEST_SKIP() << "the first test runs KEYLEASE_SEEDS";
  size_t verified_count = 0;
  size_t merged_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const HistoryReport report = ClusterHistory(seed, /*merges_jobs=*/true).GetReport();
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
    verified_count += report.verified_job_count;
    merged_count += report.merged_job_count;
  }
  fmt::print("{} histories: {} verified jobs, {} of them merged\n", seed_count, verified_count,
             merged_count);
  EXPECT_GT(merged_count, verified_count / 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MergingHistoryTest,
                         testing::Range(uint64_t{0}, 4 * kMergingSeedsPerTest,
                                        kMergingSeedsPerTest));

class ResizingHistoryTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ResizingHistoryTest, KeepsEveryPromise) {
  const auto [first_seed, seed_count] = SelectSeeds(GetParam(), kResizingSeedsPerTest);
  if (seed_count == 0) GTEST_SKIP() << "the first test runs KEYLEASE_SEEDS";
  size_t verified_count = 0;
  size_t failed_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const HistoryReport report =
        ClusterHistory(seed, /*merges_jobs=*/false, /*is_resized=*/true).GetReport();
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
    verified_count += report.verified_job_count;
    failed_count += report.failed_job_count;
  }
  fmt::print("{} histories: {} verified and {} failed or cancelled jobs\n", seed_count,
             verified_count, failed_count);
  EXPECT_GT(verified_count, failed_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResizingHistoryTest,
                         testing::Range(uint64_t{0}, 3 * kResizingSeedsPerTest,
                                        kResizingSeedsPerTest));

// A long search reported this seed (journal/bugs/testing/simulated-operator-misses-leader.md).
TEST(ReportedSeedTest, KeepsEveryPromise) {
  EXPECT_THAT(ClusterHistory(337097).GetReport().violations, testing::IsEmpty());
}

// Runs this program's tests that match `filter`. `environment` has the shell's assignments.
std::string RunTestsInAnotherProcess(std::string_view environment, std::string_view filter) {
  const std::string command = fmt::format(
      "unset GTEST_TOTAL_SHARDS GTEST_SHARD_INDEX; {} /proc/{}/exe --gtest_print_time=0 "
      "--gtest_filter='{}'",
      environment, getpid(), filter);
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "r"), pclose);
  std::string text;
  for (int character = 0; (character = std::fgetc(output.get())) != EOF;)
    text += static_cast<char>(character);
  return text;
}

// Addresses and the order of hash tables differ between processes.
TEST(ClusterReplayTest, AnotherProcessReplaysTheSameHistories) {
  constexpr uint64_t kSeedCount = 20;
  uint64_t digest = 0;
  // The other process runs the seeds in the opposite order, so no history may depend on an earlier
  // one.
  for (uint64_t seed = kSeedCount; seed-- > 0;) digest ^= ClusterHistory(seed).GetTraceDigest();

  EXPECT_THAT(RunTestsInAnotherProcess(fmt::format("KEYLEASE_SEEDS=0,{}", kSeedCount),
                                       "*/ClusterHistoryTest.*/0"),
              testing::HasSubstr(fmt::format("digest {:x}\n", digest)));
}

TEST(ClusterReplayTest, TwoProcessesRunDirectedTestsAndMergingHistoriesAlike) {
  const auto run_tests = [] {
    return RunTestsInAnotherProcess(
        "KEYLEASE_PRINT_TRACE_DIGESTS=1 KEYLEASE_SEEDS=0,4",
        "*/MergingHistoryTest.*/0:ProvisionalJobTest.JobsFinishWhileNoGatewayReachesAWorker");
  };
  const std::string output = run_tests();
  EXPECT_THAT(output, testing::HasSubstr("trace digest"));
  EXPECT_THAT(output, testing::HasSubstr("PASSED  ] 2 tests"));
  EXPECT_EQ(run_tests(), output);
}

}  // namespace
}  // namespace keylease::simulation
