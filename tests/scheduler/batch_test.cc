// Which jobs the scheduler merges, and what happens to the members of a batch.
#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using JobIds = std::vector<std::string>;

class BatchTest : public SchedulerFixture {
 protected:
  void AddMergeableJob(const SimulatedTenant& tenant, const std::string& job_id,
                       uint64_t record_count = 1, const std::string& merge_key = "client") {
    JobSubmission submission = MakeSubmission(tenant, job_id);
    const auto record = std::make_shared<v1::JobRecord>(*submission.record);
    record->mutable_header()->set_record_count(record_count);
    record->mutable_header()->set_merge_key(merge_key);
    submission.record = record;
    scheduler_->AddJob(std::move(submission));
  }

  void AddMergeableJobs(const SimulatedTenant& tenant, int count) {
    for (int index = 0; index < count; ++index) AddMergeableJob(tenant, std::to_string(next_id_++));
  }

  // The job identifiers of each batch or lone task.
  static std::vector<JobIds> GroupByBatch(const std::vector<SentTask>& tasks) {
    std::vector<JobIds> batches;
    for (const SentTask& sent : tasks) {
      if (!sent.task.has_batch() || sent.task.batch().task_id() == sent.task.task_id()) {
        batches.emplace_back();
      }
      batches.back().push_back(sent.task.header().job_id());
    }
    return batches;
  }

  // Lets every task succeed, until none is sent.
  std::vector<JobIds> RunAllTasks() {
    std::vector<SentTask> all_tasks;
    for (auto tasks = AdvanceBy(0.12); !tasks.empty(); tasks = AdvanceBy(0.02)) {
      for (const SentTask& sent : tasks) ReportSuccess(sent);
      all_tasks.insert(all_tasks.end(), tasks.begin(), tasks.end());
    }
    return GroupByBatch(all_tasks);
  }

  const SimulatedTenant tenant_ = MakeTestTenant("a", {MakeMergeablePlan({{.cost_s = 0.5}})});
  int next_id_ = 0;
};

TEST_F(BatchTest, AJobOnAnIdlePoolRunsAtOnceAndAlone) {
  AttachWorker("worker", 100, tenant_, 0, 1);
  AdvanceBy(1);
  AddMergeableJobs(tenant_, 1);
  EXPECT_FALSE(TakeOnlyTask(0).task.has_batch());
}

TEST_F(BatchTest, TakesTheOldestJobWithAllLaterOnesThatFit) {
  AttachWorker("worker", 100, tenant_, 0, 1);
  for (const int record_count : {4, 6, 3, 2, 1, 8, 1}) {
    AddMergeableJob(tenant_, std::to_string(next_id_++), record_count);
  }
  EXPECT_THAT(RunAllTasks(),
              ElementsAre(JobIds{"0", "2", "4"}, JobIds{"1", "3"}, JobIds{"5"}, JobIds{"6"}));
  EXPECT_THAT(completions_, SizeIs(7));
  const v1::PoolSnapshot snapshot = scheduler_->GetSnapshot();
  EXPECT_EQ(snapshot.dispatched_task_count(), 4);
  EXPECT_EQ(snapshot.merged_task_count(), 2);
  EXPECT_EQ(snapshot.merged_job_count(), 5);
}

TEST_F(BatchTest, ABatchMayExceedASmallWorkspaceIfTheWorkerSharesItsKeyBudget) {
  const auto plan = std::make_shared<v1::Plan>(*MakeMergeablePlan({{.cost_s = 0.5}}));
  plan->mutable_merged_plans(0)->mutable_stages(0)->set_workspace_bytes(GetWholeKeyBytes(20));
  const SimulatedTenant tenant = MakeTestTenant("b", {plan});
  task_workspace_bytes_ = GetWholeKeyBytes(20);
  max_task_workspace_bytes_ = task_workspace_bytes_ + GetWholeKeyBytes(100);
  for (const bool shares_key_budget : {false, true}) {
    shares_key_budget_ = shares_key_budget;
    AttachWorker("worker", 100, tenant, 0, 1);
    AddMergeableJobs(tenant, 2);
    EXPECT_THAT(RunAllTasks(), SizeIs(shares_key_budget ? 1 : 2));
    ++incarnation_;
  }
}

TEST_F(BatchTest, PrefersWideJobsAfterTheOldest) {
  AttachWorker("worker", 100, tenant_, 0, 1);
  for (const int record_count : {3, 1, 2, 5, 5}) {
    AddMergeableJob(tenant_, std::to_string(next_id_++), record_count);
  }
  // In the order of arrival, each of the last two would run alone.
  EXPECT_THAT(RunAllTasks(), ElementsAre(JobIds{"0", "3"}, JobIds{"1", "4", "2"}));
}

TEST_F(BatchTest, MergesOnlyJobsOfOneTenantGenerationPlanAndClient) {
  AttachWorker("worker", 100, tenant_, 0, 1);
  const SimulatedTenant other_tenant = MakeTestTenant("b", tenant_.plans);
  for (const std::string suffix : {"1", "2"}) {
    AddMergeableJob(tenant_, "first" + suffix);
    AddMergeableJob(tenant_, "client" + suffix, 1, "other client");
    AddMergeableJob(tenant_, "alone" + suffix, 1, "");
    AddMergeableJob(other_tenant, "tenant" + suffix);
    for (const std::string kind : {"plan", "generation"}) {
      JobSubmission submission = MakeSubmission(tenant_, kind + suffix);
      const auto record = std::make_shared<v1::JobRecord>(*submission.record);
      record->mutable_header()->set_merge_key("client");
      (kind == "plan" ? record->mutable_plan() : record->mutable_manifest())->set_digest("other");
      submission.record = record;
      scheduler_->AddJob(std::move(submission));
    }
  }
  EXPECT_THAT(RunAllTasks(), ::testing::UnorderedElementsAre(
                                 JobIds{"first1", "first2"}, JobIds{"client1", "client2"},
                                 JobIds{"alone1"}, JobIds{"alone2"}, JobIds{"tenant1", "tenant2"},
                                 JobIds{"plan1", "plan2"}, JobIds{"generation1", "generation2"}));
}

TEST_F(BatchTest, TheSwitchTurnsMergingOff) {
  CreateScheduler({.tuning = {{"merging", "off"}}});
  AttachWorker("worker", 100, tenant_, 0, 1);
  AddMergeableJobs(tenant_, 8);
  EXPECT_THAT(RunAllTasks(), SizeIs(8));
}

TEST_F(BatchTest, ABatchOccupiesItsWorkerUntilItsLastMemberHasComputed) {
  AttachWorker("worker", 100, tenant_, 0, 1);
  AddMergeableJobs(tenant_, 24);
  const std::vector<SentTask> tasks = AdvanceBy(0.12);
  ASSERT_THAT(GroupByBatch(tasks), ElementsAre(SizeIs(8), SizeIs(8)));
  for (int index = 0; index < 7; ++index) ReportSuccess(tasks[index]);
  EXPECT_THAT(AdvanceBy(0.02), IsEmpty());
  ReportSuccess(tasks[7]);
  EXPECT_THAT(AdvanceBy(0.02), SizeIs(8));
}

TEST_F(BatchTest, CancellingOrFailingOneMemberSparesTheOthers) {
  AttachWorker("worker", 100, tenant_, 0, 1);
  AddMergeableJobs(tenant_, 4);
  const std::vector<SentTask> tasks = AdvanceBy(0.12);
  ASSERT_THAT(GroupByBatch(tasks), ElementsAre(SizeIs(4)));
  ASSERT_TRUE(scheduler_->RemoveJob("a", "0"));
  ReportError(tasks[1], ErrorCode::kInvalidInput);
  ReportSuccess(tasks[2]);
  ReportSuccess(tasks[3]);
  EXPECT_THAT(AdvanceBy(1), IsEmpty());
  EXPECT_THAT(commands_["worker"].cancelled_task_ids(), ElementsAre(tasks[0].task.task_id()));
  ASSERT_THAT(completions_, SizeIs(3));
  EXPECT_TRUE(HasErrorCode(completions_[0].status, ErrorCode::kInvalidInput));
  for (const int index : {2, 3}) {
    EXPECT_EQ(completions_[index - 1].results.at(0).name(), tasks[index].task.result_name());
    EXPECT_EQ(completions_[index - 1].compute_us, 2000);
  }
  EXPECT_EQ(scheduler_->GetSnapshot().workers(0).task_count(), 0);
}

TEST_F(BatchTest, MembersRunAloneAfterACrash) {
  AttachWorker("crashing", 100, tenant_, 0, 1);
  AddMergeableJobs(tenant_, 4);
  ASSERT_THAT(GroupByBatch(AdvanceBy(0.12)), ElementsAre(SizeIs(4)));
  AttachWorker("other", 100, tenant_, 0, 1);
  scheduler_->DetachWorker("crashing");
  AddMergeableJobs(tenant_, 2);
  EXPECT_THAT(RunAllTasks(), ::testing::UnorderedElementsAre(JobIds{"0"}, JobIds{"1"}, JobIds{"2"},
                                                             JobIds{"3"}, JobIds{"4", "5"}));
}

TEST_F(BatchTest, MembersMergeAgainAfterATransientError) {
  AttachWorker("worker", 100, tenant_, 0, 1);
  AddMergeableJobs(tenant_, 4);
  for (const SentTask& sent : AdvanceBy(0.12)) ReportError(sent, ErrorCode::kUnavailable);
  EXPECT_THAT(RunAllTasks(), ElementsAre(SizeIs(4)));
}

TEST_F(BatchTest, TheFirstTaskOfAMissIsABatchIfThatNeedsNoFurtherKey) {
  AttachWorker("worker");
  AddMergeableJobs(tenant_, 8);
  EXPECT_THAT(RunAllTasks(), ElementsAre(SizeIs(8)));
}

TEST_F(BatchTest, UsesTheBestMergedPlanWhoseKeysTheWorkerHas) {
  const SimulatedTenant tenant = MakeTestTenant(
      "a",
      {MakeMergeablePlan({{.cost_s = 0.5}}, {{.max_member_count = 2}, {.extra_key_count = 2}})});
  for (const auto& [budget_key_count, key_count, member_count, is_loaded] :
       {std::tuple(100, 3, 8, false), std::tuple(100, 1, 2, true), std::tuple(2, 1, 2, false)}) {
    CreateScheduler({});
    commands_.clear();
    AttachWorker("worker", budget_key_count, tenant, 0, key_count);
    AddMergeableJobs(tenant, 32);
    EXPECT_THAT(GroupByBatch(AdvanceBy(0.12)),
                ElementsAre(SizeIs(member_count), SizeIs(member_count)));
    EXPECT_THAT(commands_["worker"].prefetches(), SizeIs(is_loaded ? 1 : 0));
  }
}

TEST_F(BatchTest, ABatchRunsAllGroupsOfAPlanThatIsCut) {
  const SimulatedTenant tenant =
      MakeTestTenant("a", {MakeMergeablePlan({{.key_count = 4, .cost_s = 0.2},
                                              {.key_count = 4, .cost_s = 0.2, .reads_input = true},
                                              {.key_count = 0, .dependencies = {0, 1}}})});
  AttachWorker("worker", 10, tenant, 0, 8);
  for (const int job_count : {8, 1}) {
    AddMergeableJobs(tenant, job_count);
    const std::vector<SentTask> tasks = AdvanceBy(0.12);
    ASSERT_THAT(GroupByBatch(tasks), ElementsAre(SizeIs(job_count)));
    for (const SentTask& sent : tasks) {
      EXPECT_THAT(sent.task.stages(), ElementsAre(0, 1, 2));
      ReportSuccess(sent);
    }
  }
  AdvanceBy(0.02);
  EXPECT_THAT(completions_, SizeIs(9));
}

TEST_F(BatchTest, AMissMergesBecauseAPlanThatFitsIsNotCut) {
  const SimulatedTenant tenant = MakeTestTenant(
      "a", {MakeMergeablePlan({{.key_count = 4, .cost_s = 0.2}, {.key_count = 4, .cost_s = 0.2}})});
  AttachWorker("worker", 20);
  AddMergeableJobs(tenant, 8);
  EXPECT_THAT(GroupByBatch(AdvanceBy(0.12)), ElementsAre(SizeIs(8)));
}

TEST_F(BatchTest, APartialBatchIsNotSentAheadOfALongTask) {
  const SimulatedTenant tenant = MakeTestTenant("a", {MakeMergeablePlan({{.cost_s = 0.3}})});
  AttachWorker("worker", 100, tenant, 0, 1);
  AddMergeableJobs(tenant, 8);
  const std::vector<SentTask> tasks = AdvanceBy(0.12);
  for (int index = 0; index < 4; ++index) {
    AddMergeableJobs(tenant, 1);
    EXPECT_THAT(AdvanceBy(0.05), IsEmpty());
  }
  for (const SentTask& sent : tasks) ReportSuccess(sent);
  EXPECT_THAT(GroupByBatch(AdvanceBy(0)), ElementsAre(SizeIs(4)));
}

TEST_F(BatchTest, JobsThatPackPoorlyWaitForOthers) {
  const SimulatedTenant tenant = MakeTestTenant("a", {MakeMergeablePlan({{.cost_s = 0.3}})});
  AttachWorker("worker", 100, tenant, 0, 1);
  AddMergeableJobs(tenant, 8);
  ASSERT_THAT(AdvanceBy(0.12), SizeIs(8));
  // Together they exceed the capacity of 8, but each would run alone.
  AddMergeableJob(tenant, "first", 5);
  AddMergeableJob(tenant, "second", 5);
  EXPECT_THAT(AdvanceBy(0.05), IsEmpty());
  AddMergeableJob(tenant, "third", 3);
  EXPECT_THAT(GroupByBatch(AdvanceBy(0)), ElementsAre(JobIds{"first", "third"}));
}

TEST_F(BatchTest, TheAdmissionLimitCountsWhatMergedJobsCost) {
  const auto count_admitted_jobs = [&](const std::string& merge_key) {
    CreateScheduler({});
    AttachWorker("worker", 100, tenant_, 0, 1);
    AdvanceBy(1);
    for (int index = 0; index < 160; ++index) {
      AddMergeableJob(tenant_, "early" + std::to_string(index), 1, merge_key);
    }
    for (auto tasks = AdvanceBy(0); !tasks.empty(); tasks = AdvanceBy(0)) {
      for (const SentTask& sent : tasks) ReportError(sent, ErrorCode::kInvalidInput);
    }
    int job_count = 0;
    for (; CheckAdmission(tenant_).ok(); AdvanceBy(0)) {
      AddMergeableJob(tenant_, std::to_string(job_count++), 1, merge_key);
    }
    return job_count;
  };
  const int lone_count = count_admitted_jobs("");
  EXPECT_NEAR(lone_count, 60, 1);
  EXPECT_GT(count_admitted_jobs("client"), 4 * lone_count);
}

}  // namespace
}  // namespace keylease::scheduler
