// Placement, task contents and admission.
#include <fmt/format.h>

#include <array>

#include "tenancy/object_names.h"
#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class SchedulerTest : public SchedulerFixture {
 protected:
  const SimulatedTenant small_ = MakeTestTenant("small", {MakeTestPlan({{}})});
  const SimulatedTenant chain_ = MakeTestTenant("chain", {MakeTestPlan({{}, {}, {}})});
  const SimulatedTenant deep_ =
      MakeTestTenant("deep", {MakeTestPlan({{.key_count = 20}, {.key_count = 20}})});
};

TEST_F(SchedulerTest, RefusesUnknownPoliciesAndTuning) {
  EXPECT_THAT(Scheduler::Create({.policy = "random"}).status().ToString(),
              HasSubstr("is not one of schedule, bounded-hash"));
  EXPECT_THAT(Scheduler::Create({.tuning = {{"hedge", "on"}}}).status().ToString(),
              HasSubstr("hedging"));
  EXPECT_THAT(Scheduler::Create({.tuning = {{"hedging", "yes"}}}).status().ToString(),
              HasSubstr("is not one of off, on"));
  EXPECT_FALSE(Scheduler::Create({.tuning = {{"lookahead_s", "nan"}}}).ok());
  EXPECT_TRUE(Scheduler::Create({.tuning = {{"worker.key_storage", "words"}}}).ok());
}

TEST_F(SchedulerTest, PrefersTheWorkerThatHasTheKeysOnItsDisk) {
  AttachWorker("a");
  v1::WorkerHello hello;
  hello.set_name("b");
  hello.set_key_budget_bytes(GetWholeKeyBytes(100));
  hello.set_task_workspace_bytes(task_workspace_bytes_);
  hello.set_max_task_workspace_bytes(task_workspace_bytes_);
  hello.add_disk_key_digests(MakeSimulatedManifest(small_, 1).keys(0).key_digest());
  scheduler_->AttachWorker(hello);
  AttachWorker("c");
  AddJob(small_, "job");
  EXPECT_EQ(TakeOnlyTask().worker, "b");
}

TEST_F(SchedulerTest, CompletesAJobWithOneResultPerPart) {
  CreateScheduler({.epoch = 7});
  AttachWorker("a", 100, small_, 0, 1);
  AddJob(small_, "job", 2);
  AddJob(small_, "job", 2);
  EXPECT_FALSE(scheduler_->IsJobRunning("small", "job"));
  const std::vector<SentTask> tasks = AdvanceBy(0.12);
  ASSERT_THAT(tasks, SizeIs(2));
  EXPECT_EQ(tasks[1].task.result_name(),
            fmt::format("{}1-7-{}", GetResultPrefix("small", "job"), tasks[1].task.task_id()));
  ReportSuccess(tasks[1]);
  ReportSuccess(tasks[1]);
  EXPECT_TRUE(scheduler_->IsJobRunning("small", "job"));
  EXPECT_THAT(scheduler_->GetJobTraces("small", "job"), SizeIs(1));
  ReportSuccess(tasks[0]);
  AdvanceBy(0);
  ASSERT_THAT(completions_, SizeIs(1));
  EXPECT_TRUE(completions_[0].status.ok());
  EXPECT_FALSE(completions_[0].has_losing_attempts);
  ASSERT_THAT(completions_[0].results, SizeIs(2));
  EXPECT_EQ(completions_[0].results[0].name(), tasks[0].task.result_name());
  EXPECT_EQ(scheduler_->Advance(now_).wake_time, TimePoint::max());
}

TEST_F(SchedulerTest, WaitsForTheWorkersToReattachBeforeMovingKeys) {
  AddJob(small_, "job");
  EXPECT_THAT(AdvanceBy(5), IsEmpty());
  AttachWorker("empty");
  EXPECT_THAT(AdvanceBy(0.05), IsEmpty());
  AttachWorker("holder", 100, small_, 0, 1);
  EXPECT_EQ(TakeOnlyTask().worker, "holder");
}

TEST_F(SchedulerTest, SendsEachStageToTheWorkerWithItsKeys) {
  AttachWorker("second", 100, deep_, 20, 40);
  AttachWorker("first", 100, deep_, 0, 20);
  AddJob(deep_, "job");
  const SentTask first = TakeOnlyTask();
  EXPECT_EQ(first.worker, "first");
  EXPECT_THAT(first.task.kept_values(), ElementsAre(1));
  EXPECT_THAT(first.task.result_name(), IsEmpty());
  ReportSuccess(first);
  const SentTask second = TakeOnlyTask();
  EXPECT_EQ(second.worker, "second");
  EXPECT_FALSE(second.task.has_input());
  ASSERT_THAT(second.task.intermediates(), SizeIs(1));
  EXPECT_EQ(second.task.intermediates(0).peer().address(), "first:1");
  ReportSuccess(second);
  AdvanceBy(0);
  EXPECT_THAT(commands_["first"].released_task_ids(), ElementsAre(first.task.task_id()));
}

TEST_F(SchedulerTest, MergesTheStagesWhoseKeysOneWorkerHolds) {
  AttachWorker("partial", 100, deep_, 0, 20);
  AttachWorker("whole", 100, deep_, 0, 40);
  AddJob(deep_, "job");
  EXPECT_THAT(TakeOnlyTask().task.stages(), ElementsAre(0, 1));
}

TEST_F(SchedulerTest, BindsLateAndSendsWaitingTasksInBatches) {
  const SimulatedTenant slow = MakeTestTenant("slow", {MakeTestPlan({{.cost_s = 1}})});
  for (const auto& [batching, expected_count] : {std::pair("off", 2), {"on", 4}}) {
    CreateScheduler({.tuning = {{"batching", batching}}});
    AttachWorker("a", 100, slow, 0, 1);
    AddJob(slow, "job", 100);
    EXPECT_THAT(AdvanceBy(0.2), SizeIs(expected_count));
  }
}

TEST_F(SchedulerTest, PrefetchesTheNextGeneration) {
  AttachWorker("a", 100, small_, 0, 1);
  AddJob(small_, "job");
  ReportSuccess(TakeOnlyTask());
  v1::ObjectReference reference;
  reference.set_digest("next manifest");
  scheduler_->PrefetchGeneration(std::make_shared<v1::Manifest>(MakeSimulatedManifest(small_, 2)),
                                 reference);
  const v1::GenerationIdentity identity = MakeSimulatedManifest(small_, 2).identity();
  EXPECT_TRUE(scheduler_->IsLoadingKeys(identity));
  AdvanceBy(0);
  ASSERT_THAT(commands_["a"].prefetches(), SizeIs(1));
  EXPECT_EQ(commands_["a"].prefetches(0).identity().generation(), 2);
  EXPECT_TRUE(scheduler_->IsLoadingKeys(identity));

  v1::WorkerReport report;
  report.add_finished_prefetch_ids(commands_["a"].prefetches(0).prefetch_id());
  scheduler_->HandleReport("a", report);
  EXPECT_FALSE(scheduler_->IsLoadingKeys(identity));
}

TEST_F(SchedulerTest, PrefetchesAGenerationOnlyOnceAWorkerIsIdle) {
  AttachWorker("a", 100, small_, 0, 1);
  AddJob(small_, "job");
  const SentTask running = TakeOnlyTask();
  const auto manifest = std::make_shared<v1::Manifest>(MakeSimulatedManifest(small_, 2));
  scheduler_->PrefetchGeneration(manifest, {});
  AdvanceBy(0.05);
  EXPECT_THAT(commands_["a"].prefetches(), SizeIs(0));
  EXPECT_TRUE(scheduler_->IsLoadingKeys(manifest->identity()));
  ReportSuccess(running);
  AdvanceBy(0);
  EXPECT_THAT(commands_["a"].prefetches(), SizeIs(1));
}

TEST_F(SchedulerTest, RetriesAGenerationPrefetchWhileNoWorkerHasSpaceForIt) {
  const SimulatedTenant tenant = MakeTestTenant("north", {MakeTestPlan({{.key_count = 6}})});
  const SimulatedTenant other = MakeTestTenant("south", {MakeTestPlan({{.key_count = 8}})});
  AttachWorker("a", 13, tenant, 0, 6);
  AddJob(tenant, "first");
  ReportSuccess(TakeOnlyTask());
  AddJob(other, "loading");
  const SentTask loading = TakeOnlyTask();
  const auto manifest = std::make_shared<v1::Manifest>(MakeSimulatedManifest(tenant, 2));
  scheduler_->PrefetchGeneration(manifest, {});
  AdvanceBy(0.05);
  EXPECT_TRUE(scheduler_->IsLoadingKeys(manifest->identity()));
  ReportSuccess(loading);
  AdvanceBy(0.05);
  EXPECT_THAT(commands_["a"].prefetches(), SizeIs(1));
}

TEST_F(SchedulerTest, PrefetchesAGenerationWhoseCurrentKeysAreNotResidentAtThatMoment) {
  AttachWorker("a");
  AddJob(small_, "job");
  ReportSuccess(TakeOnlyTask());
  scheduler_->PrefetchGeneration(std::make_shared<v1::Manifest>(MakeSimulatedManifest(small_, 2)),
                                 {});
  AdvanceBy(0.05);
  EXPECT_THAT(commands_["a"].prefetches(), SizeIs(1));
}

TEST_F(SchedulerTest, DelaysALoadThatWouldEvictTheKeysOfAnEarlierTask) {
  const auto plan = MakeTestPlan({{.key_count = 6}});
  const SimulatedTenant resident = MakeTestTenant("resident", {plan});
  AttachWorker("a", 10, resident, 0, 6);
  AddJob(resident, "first");
  const SentTask first = TakeOnlyTask();
  AddJob(MakeTestTenant("other", {MakeTestPlan({{.key_count = 6, .cost_s = 1}})}), "second");
  EXPECT_THAT(AdvanceBy(0.1), SizeIs(0));
  ReportSuccess(first);
  EXPECT_EQ(TakeOnlyTask().task.header().job_id(), "second");
}

TEST_F(SchedulerTest, NamesAPeerAsTheSourceAndAvoidsADrainingWorker) {
  AttachWorker("holder", 100, small_, 0, 1);
  AttachWorker("other");
  scheduler_->SetWorkerDraining("holder", true);
  AddJob(small_, "job");
  const SentTask sent = TakeOnlyTask();
  EXPECT_EQ(sent.worker, "other");
  ASSERT_THAT(sent.task.key_sources(), SizeIs(1));
  EXPECT_EQ(sent.task.key_sources(0).peer().address(), "holder:1");
}

TEST_F(SchedulerTest, SumsEveryPartIntoThePerBatchTask) {
  const SimulatedTenant tenant =
      MakeTestTenant("batch", {MakeTestPlan({{}, {.is_per_batch = true}})});
  AttachWorker("a", 100, tenant, 0, 2);
  AddJob(tenant, "job", 2);
  for (const SentTask& sent : AdvanceBy(0.12)) ReportSuccess(sent);
  const SentTask last = TakeOnlyTask();
  EXPECT_THAT(last.task.intermediates(), SizeIs(2));
  ReportSuccess(last);
  AdvanceBy(0);
  ASSERT_THAT(completions_, SizeIs(1));
  EXPECT_THAT(completions_[0].results, SizeIs(1));
}

TEST_F(SchedulerTest, RemovingAJobCancelsItsTasks) {
  AttachWorker("a");
  AddJob(small_, "job");
  const SentTask sent = TakeOnlyTask();
  EXPECT_TRUE(scheduler_->RemoveJob("small", "job").value().has_losing_attempts);
  EXPECT_FALSE(scheduler_->RemoveJob("small", "job"));
  ReportSuccess(sent);
  AdvanceBy(1);
  EXPECT_THAT(commands_["a"].cancelled_task_ids(), ElementsAre(sent.task.task_id()));
  EXPECT_THAT(completions_, IsEmpty());
  EXPECT_THAT(scheduler_->GetSnapshot().tenants(), IsEmpty());
}

TEST_F(SchedulerTest, BaselinesUseTheirLeaseModes) {
  for (const auto& [policy, mode] : {std::pair("bounded-hash", v1::LEASE_MODE_WHOLE_KEYS),
                                     {"bounded-hash-slices", v1::LEASE_MODE_SLICES},
                                     {"least-loaded-holder", v1::LEASE_MODE_SLICES},
                                     {"pinned", v1::LEASE_MODE_WHOLE_KEYS},
                                     {"least-loaded", v1::LEASE_MODE_WHOLE_KEYSET}}) {
    CreateScheduler({.policy = policy});
    AttachWorker("a");
    AddJob(deep_, "job");
    const v1::Task task = TakeOnlyTask().task;
    EXPECT_EQ(task.lease_mode(), mode) << policy;
    EXPECT_THAT(task.stages(), ElementsAre(0, 1));
    EXPECT_EQ(UsesWholeKeys(policy), mode != v1::LEASE_MODE_SLICES);
  }
}

TEST_F(SchedulerTest, RefusesOnlyASliceThatFitsNoWorker) {
  AttachWorker("tiny", 0.5);
  EXPECT_TRUE(HasErrorCode(CheckAdmission(chain_), ErrorCode::kExceedsBudget));
  AttachWorker("one-key", 1);
  EXPECT_TRUE(CheckAdmission(chain_).ok());
}

TEST_F(SchedulerTest, CountsSeededSizesUnderAutomaticStorage) {
  CreateScheduler({.tuning = {{"worker.key_storage", "auto"}}});
  AttachWorker("tiny", 0.49);
  EXPECT_TRUE(HasErrorCode(CheckAdmission(chain_), ErrorCode::kExceedsBudget));
  AttachWorker("one-seeded-key", 0.5);
  EXPECT_TRUE(CheckAdmission(chain_).ok());
}

TEST_F(SchedulerTest, RefusesTheNoisyTenantFirst) {
  CreateScheduler({.tuning = {{"max_backlog_s", "1"}}});
  AttachWorker("a");
  AddJob(deep_, "quiet job");
  AddJob(small_, "large job", 1000);
  AdvanceBy(0.12);
  const absl::Status refusal = CheckAdmission(small_, 1000);
  EXPECT_TRUE(HasErrorCode(refusal, ErrorCode::kOverloaded));
  EXPECT_GT(GetRetryAfter(refusal).count(), 0);
  EXPECT_TRUE(CheckAdmission(deep_).ok());
}

TEST_F(SchedulerTest, AdmitsASmallJobBesideItsTenantsHugeJob) {
  CreateScheduler({.tuning = {{"max_backlog_s", "1"}}});
  AttachWorker("a");
  AddJob(small_, "huge job", 2000);
  AdvanceBy(0.12);
  EXPECT_TRUE(CheckAdmission(small_).ok());
  for (int index = 0; index < 500; ++index) AddJob(small_, std::to_string(index));
  AdvanceBy(0);
  EXPECT_TRUE(HasErrorCode(CheckAdmission(small_), ErrorCode::kOverloaded));
}

TEST_F(SchedulerTest, JobsOfSeveralSizesShareTheirTenantsAdmissionLimit) {
  CreateScheduler({.tuning = {{"max_backlog_s", "100"}}});
  AttachWorker("a");
  const auto plan = MakeTestPlan({{.cost_s = 0.1}});
  const SimulatedTenant uniform = MakeTestTenant("uniform", {plan});
  const SimulatedTenant mixed = MakeTestTenant("mixed", {plan});
  std::map<std::string, double> part_counts;
  for (int index = 0; index < 3000; ++index) {
    const SimulatedTenant& tenant = index % 2 == 0 ? uniform : mixed;
    const uint32_t part_count = index % 2 == 0 ? 4 : std::array{1, 2, 11}[index % 3];
    if (!CheckAdmission(tenant, part_count).ok()) continue;
    AddJob(tenant, std::to_string(index), part_count);
    AdvanceBy(index == 0 ? 0.12 : 0);
    part_counts[tenant.name] += part_count;
  }
  EXPECT_LT(part_counts["mixed"], 1.5 * part_counts["uniform"]);
}

TEST_F(SchedulerTest, DescribesThePool) {
  AttachWorker("b", 100, deep_, 0, 3);
  AttachWorker("a");
  const v1::PoolSnapshot snapshot = scheduler_->GetSnapshot();
  ASSERT_THAT(snapshot.workers(), SizeIs(2));
  ASSERT_THAT(snapshot.workers(1).tenants(), SizeIs(1));
  EXPECT_EQ(snapshot.workers(1).tenants(0).tenant(), "deep");
  EXPECT_EQ(snapshot.workers(1).tenants(0).key_bytes(), GetWholeKeyBytes(3));
}

TEST_F(SchedulerTest, AnIdleTenantOvertakesABacklogOfVeryShortJobs) {
  // Counts the tasks that precede the job of an idle tenant, after 12 tenants have queued 480.
  const auto count_preceding_tasks = [&](double cost_s) {
    CreateScheduler({});
    completions_.clear();
    AttachWorker("worker");
    const auto plan = MakeTestPlan({{.key_count = 0, .cost_s = cost_s}});
    for (int index = 0; index < 480; ++index) {
      AddJob(MakeTestTenant("busy-" + std::to_string(index % 12), {plan}), std::to_string(index));
    }
    AddJob(MakeTestTenant("idle", {plan}), "job");
    for (int step = 0; step < 1000; ++step) {
      for (const SentTask& sent : AdvanceBy(0.02)) ReportSuccess(sent);
    }
    EXPECT_EQ(completions_.size(), 481);
    return std::ranges::find(completions_, "idle", &JobCompletion::tenant) - completions_.begin();
  };
  EXPECT_LT(count_preceding_tasks(0.02), 100);
  EXPECT_LT(count_preceding_tasks(0.002), 100);
  EXPECT_LT(count_preceding_tasks(0.0002), 100);
}

}  // namespace
}  // namespace keylease::scheduler
