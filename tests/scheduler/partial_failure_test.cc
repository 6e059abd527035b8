// Workers that stay attached, or return, although they cannot do their part of a job.

#include <functional>
#include <list>
#include <set>

#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class PartialFailureTest : public SchedulerFixture {
 protected:
  using IsLost = std::function<bool(const std::string& producer, const std::string& reader)>;

  // Answers every task until the job completes. Returns the number of tasks that failed.
  int RunUntilCompleted(const IsLost& is_lost, const std::set<std::string>& cut_from_stores = {}) {
    int failure_count = 0;
    for (int round = 0; round < 100 && completions_.empty(); ++round) {
      for (const SentTask& sent : WaitForTasks()) {
        workers_by_task_[sent.task.task_id()] = sent.worker;
        uint64_t missing_id = 0;
        for (const auto& value : sent.task.intermediates()) {
          if (is_lost(workers_by_task_.at(value.task_id()), sent.worker))
            missing_id = value.task_id();
        }
        const bool has_failed = missing_id != 0 || cut_from_stores.contains(sent.worker);
        has_failed ? ReportError(sent, ErrorCode::kUnavailable, missing_id) : ReportSuccess(sent);
        failure_count += has_failed ? 1 : 0;
      }
    }
    return failure_count;
  }

  void ReportStores(const std::string& worker, const std::vector<uint32_t>& reachable_groups,
                    const std::vector<uint32_t>& unreachable_groups) {
    v1::WorkerReport report;
    v1::StoreReachability& stores = *report.add_store_reachability();
    stores.mutable_reachable_groups()->Add(reachable_groups.begin(), reachable_groups.end());
    stores.mutable_unreachable_groups()->Add(unreachable_groups.begin(), unreachable_groups.end());
    scheduler_->HandleReport(worker, report);
  }

  void ExpectSuccess() const {
    ASSERT_THAT(completions_, SizeIs(1));
    EXPECT_EQ(completions_[0].status, absl::OkStatus());
  }

  std::map<uint64_t, std::string> workers_by_task_;
  const SimulatedTenant single_ = MakeTestTenant("single", {MakeTestPlan({{}})});
  const SimulatedTenant chain_ = MakeTestTenant("chain", {MakeTestPlan({{}, {}})});
  const SimulatedTenant batch_ =
      MakeTestTenant("batch", {MakeTestPlan({{}, {.is_per_batch = true}})});
};

TEST_F(PartialFailureTest, AJobLeavesAWorkerThatCannotKeepValues) {
  AttachWorker("full-disk", 100, batch_, 0, 2);
  AttachWorker("healthy");
  AddJob(batch_, "job", 20);
  EXPECT_LE(RunUntilCompleted([](auto& producer, auto&) { return producer == "full-disk"; }), 3);
  ExpectSuccess();
}

TEST_F(PartialFailureTest, AJobLeavesAWorkerAsSoonAsThatReportsLostValues) {
  AttachWorker("full-disk", 100, batch_, 0, 2);
  AddJob(batch_, "job", 20);
  const std::vector<SentTask> tasks = WaitForTasks();
  AttachWorker("healthy");
  v1::WorkerReport report;
  for (const SentTask& sent : tasks) {
    workers_by_task_[sent.task.task_id()] = sent.worker;
    ReportSuccess(sent);
    report.add_lost_task_ids(sent.task.task_id());
  }
  scheduler_->HandleReport("full-disk", report);
  EXPECT_EQ(RunUntilCompleted([](auto& producer, auto&) { return producer == "full-disk"; }), 0);
  ExpectSuccess();
}

TEST_F(PartialFailureTest, ALateWorkerKeepsAJobThatAvoidsEveryOtherWorker) {
  AttachWorker("full-disk", 100, batch_, 0, 2);
  AddJob(batch_, "job", 20);
  v1::WorkerReport report;
  for (const SentTask& sent : WaitForTasks()) {
    ReportSuccess(sent);
    report.add_lost_task_ids(sent.task.task_id());
  }
  AttachWorker("healthy");
  scheduler_->HandleReport("full-disk", report);
  // Every task takes far longer than its estimate.
  size_t task_count = 0;
  for (std::vector<SentTask> tasks = WaitForTasks(); !tasks.empty(); tasks = WaitForTasks()) {
    std::ranges::move(AdvanceBy(5), std::back_inserter(tasks));
    for (const SentTask& sent : tasks) {
      ASSERT_EQ(sent.worker, "healthy");
      ReportSuccess(sent);
    }
    task_count += tasks.size();
  }
  EXPECT_EQ(task_count, 21);
  ExpectSuccess();
}

// The job avoids the worker "producer", whose values the worker "slow" could not read.
class SlowSubstituteTest : public PartialFailureTest {
 protected:
  void SetUp() override {
    AttachWorker("producer", 1, chain_, 0, 1);
    AttachWorker("slow", 1, chain_, 1, 2);
    AddJob(chain_, "job");
    for (int loss_count = 0; loss_count < 2; ++loss_count) {
      const SentTask first = WaitForTasks().at(0);
      ASSERT_EQ(first.worker, "producer");
      ReportSuccess(first);
      const SentTask second = WaitForTasks().at(0);
      ASSERT_EQ(second.worker, "slow");
      ReportError(second, ErrorCode::kUnavailable, first.task.task_id());
    }
    ASSERT_EQ(WaitForTasks().at(0).worker, "slow");
  }
};

TEST_F(SlowSubstituteTest, AJobReturnsToAWorkerThatWasOnlyCutOffFromItsPeer) {
  EXPECT_EQ(RunUntilCompleted([](auto& producer, auto& reader) { return producer != reader; }), 0);
  ExpectSuccess();
  EXPECT_THAT(workers_by_task_, testing::Each(testing::Pair(testing::_, "producer")));
}

TEST_F(SlowSubstituteTest, AJobThatIsLateOnBothWorkersReturnsToTheFirstAndStays) {
  ASSERT_EQ(WaitForTasks().at(0).worker, "producer");
  ASSERT_EQ(WaitForTasks().at(0).worker, "slow");
  EXPECT_THAT(AdvanceBy(20), testing::Each(testing::Field(&SentTask::worker, "slow")));
}

TEST_F(SlowSubstituteTest, FurtherExchangesFollowAtGrowingIntervals) {
  ASSERT_EQ(WaitForTasks().at(0).worker, "producer");
  ASSERT_EQ(WaitForTasks().at(0).worker, "slow");
  const auto is_on_producer = testing::Field(&SentTask::worker, "producer");
  EXPECT_THAT(AdvanceBy(45), testing::Contains(is_on_producer));
  EXPECT_THAT(AdvanceBy(40), testing::Each(is_on_producer));
}

TEST_F(SlowSubstituteTest, AJobLeavesThatWorkerAgainIfItCannotKeepValues) {
  RunUntilCompleted([](auto& producer, auto&) { return producer == "producer"; });
  ExpectSuccess();
}

// The small worker can run the job only by streaming its keys.
class ImpairedLargeWorkerTest : public PartialFailureTest {
 protected:
  ImpairedLargeWorkerTest() {
    AttachWorker("large", 100, chain_, 0, 2);
    AttachWorker("small", 1);
    ReportStores("small", {0, 1}, {});
    AddJob(chain_, "job");
  }
};

TEST_F(ImpairedLargeWorkerTest, ASmallWorkerReplacesAStalledOneUntilThatRecovers) {
  ASSERT_EQ(TakeOnlyTask().worker, "large");
  const SentTask hedge = WaitForTasks().at(0);
  ASSERT_EQ(hedge.worker, "small");
  ReportSuccess(hedge);
  AdvanceBy(60);
  ExpectSuccess();
  AddJob(chain_, "next");
  EXPECT_EQ(TakeOnlyTask().worker, "large");
}

TEST_F(ImpairedLargeWorkerTest, ASmallWorkerRetriesTheTaskOfOneThatLacksAStoreGroup) {
  ReportStores("large", {0}, {1});
  EXPECT_LE(RunUntilCompleted([](auto&, auto&) { return false; }, {"large"}), 2);
  ExpectSuccess();
}

TEST_F(PartialFailureTest, AJobFailsIfItsOnlyWorkerCannotKeepValues) {
  AttachWorker("full-disk");
  AddJob(batch_, "job", 3);
  RunUntilCompleted([](auto&, auto&) { return true; });
  ASSERT_THAT(completions_, SizeIs(1));
  EXPECT_THAT(completions_[0].status.ToString(), HasSubstr("full-disk keeps losing"));
}

class CutWorkerTest : public PartialFailureTest,
                      public testing::WithParamInterface<std::set<std::string>> {};

TEST_P(CutWorkerTest, AJobAvoidsTheCutLinksBetweenWorkers) {
  AttachWorker("first", 1, chain_, 0, 1);
  AttachWorker("second", 1, chain_, 1, 2);
  AttachWorker("third", 1, chain_, 1, 2);
  AddJob(chain_, "job");
  const int failure_count = RunUntilCompleted([](auto& producer, auto& reader) {
    return producer != reader && (GetParam().contains(producer) || GetParam().contains(reader));
  });
  EXPECT_LE(failure_count, 4);
  ExpectSuccess();
}

INSTANTIATE_TEST_SUITE_P(Workers, CutWorkerTest,
                         testing::Values(std::set<std::string>{"first"},
                                         std::set<std::string>{"second"},
                                         std::set<std::string>{"first", "second", "third"}));

TEST_F(PartialFailureTest, ATaskReachesTheOnlyWorkerThatReachesTheStores) {
  const std::set<std::string> cut_names = {"a", "b", "c"};
  for (const std::string& name : cut_names) AttachWorker(name, 100, single_, 0, 1);
  AttachWorker("healthy");
  AddJob(single_, "job");
  EXPECT_LE(RunUntilCompleted([](auto&, auto&) { return false; }, cut_names), 4);
  ExpectSuccess();
}

TEST_F(PartialFailureTest, TasksLeaveWorkersThatReportTheLossOfAStoreGroup) {
  for (const char* name : {"a", "b", "c"}) AttachWorker(name, 100, single_, 0, 1);
  AttachWorker("healthy");
  AddJob(single_, "job");
  ASSERT_NE(TakeOnlyTask().worker, "healthy");
  ReportStores("healthy", {0, 1}, {});
  ReportStores("a", {}, {0, 1});
  ReportStores("b", {0}, {1});
  ReportStores("c", {1}, {0});
  const SentTask sent = TakeOnlyTask();
  EXPECT_EQ(sent.worker, "healthy");
  ReportSuccess(sent);
  ReportStores("b", {0, 1}, {});
  scheduler_->SetWorkerDraining("healthy", true);
  AddJob(single_, "next");
  EXPECT_EQ(TakeOnlyTask().worker, "b");
}

TEST_F(PartialFailureTest, AWorkerThatLacksAStoreGroupGetsTasksUnlessAnotherCanReplaceIt) {
  AttachWorker("holder", 100, single_, 0, 1);
  ReportStores("holder", {0}, {1});
  for (const char* name : {"starting", "same-outage", "other-outage", "draining"})
    AttachWorker(name);
  ReportStores("same-outage", {0}, {1});
  ReportStores("other-outage", {1}, {0});
  ReportStores("draining", {0, 1}, {});
  scheduler_->SetWorkerDraining("draining", true);
  AttachWorker("small", 50);
  ReportStores("small", {0, 1}, {});
  AddJob(single_, "job");
  EXPECT_EQ(TakeOnlyTask().worker, "holder");
}

TEST_F(PartialFailureTest, AJobReturnsToAnAvoidedWorkerIfAllOthersFail) {
  AttachWorker("healthy", 1, chain_, 0, 1);
  for (const char* name : {"a", "b"}) AttachWorker(name, 1, chain_, 1, 2);
  AddJob(chain_, "job");
  RunUntilCompleted([](auto& producer, auto& reader) { return producer != reader; }, {"a", "b"});
  ExpectSuccess();
}

TEST_F(PartialFailureTest, AWorkerThatWasAlreadySilentDidNotCrashOnItsTask) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) AttachWorker(name);
  AddJob(single_, "job");
  for (int count = 0; count < 5; ++count) {
    const std::vector<SentTask> tasks = WaitForTasks();
    ASSERT_THAT(tasks, SizeIs(1));
    scheduler_->DetachWorker(tasks[0].worker, std::chrono::seconds(10));
  }
  RunUntilCompleted([](auto&, auto&) { return false; });
  ExpectSuccess();
}

TEST_F(PartialFailureTest, WorkersThatAreKilledTogetherDoNotFailAJob) {
  AddJob(single_, "job");
  for (int round = 0; round < 2; ++round) {
    std::set<std::string> names = {"a", "b", "c", "d", "e", "f"};
    ++incarnation_;
    for (const std::string& name : names) AttachWorker(name);
    // Their connections close one by one, and always that of the worker with the task.
    for (std::vector<SentTask> tasks = WaitForTasks(); !names.empty(); tasks = AdvanceBy(0.15)) {
      scheduler_->DetachWorker(
          names.extract(tasks.empty() ? *names.begin() : tasks[0].worker).value());
    }
  }
  AttachWorker("restarted");
  RunUntilCompleted([](auto&, auto&) { return false; });
  ExpectSuccess();
}

TEST_F(PartialFailureTest, ARefusalIsTemporaryWhileALargeWorkerMayReturn) {
  AttachWorker("tiny", 0.5);
  AttachWorker("large");
  AdvanceBy(1);
  scheduler_->DetachWorker("large");
  EXPECT_TRUE(HasErrorCode(CheckAdmission(single_), ErrorCode::kUnavailable));
  AdvanceBy(100);
  EXPECT_TRUE(HasErrorCode(CheckAdmission(single_), ErrorCode::kUnavailable));
  AdvanceBy(30);
  EXPECT_TRUE(HasErrorCode(CheckAdmission(single_), ErrorCode::kExceedsBudget));
}

TEST_F(PartialFailureTest, ATenantWithoutJobsIsAdmittedBesideTheBacklogOfOthers) {
  AttachWorker("a");
  std::list<SimulatedTenant> tenants;
  for (int index = 0; index < 8; ++index) {
    const SimulatedTenant& tenant =
        tenants.emplace_back(MakeTestTenant("tenant-" + std::to_string(index), single_.plans));
    int job_count = 0;
    while (CheckAdmission(tenant).ok()) AddJob(tenant, std::to_string(job_count++));
    EXPECT_GT(job_count, 0) << index;
  }
}

TEST_F(PartialFailureTest, TasksReturnToTheHolderOfTheirKeysAfterAnOutage) {
  // Fails every task for `outage_s`, and counts the later tasks of the worker without keys.
  const auto count_misplaced_tasks = [&](int outage_s) {
    CreateScheduler({.tuning = {{"replication", "off"}}});
    AttachWorker("holder", 100, single_, 0, 1);
    AttachWorker("other");
    for (int index = 0; index < 400; ++index) AddJob(single_, std::to_string(index));
    int task_count = 0;
    for (int step = 0; step < 100 * (outage_s + 15); ++step) {
      for (const SentTask& sent : AdvanceBy(0.01)) {
        const bool has_failed = step < 100 * outage_s;
        has_failed ? ReportError(sent, ErrorCode::kUnavailable) : ReportSuccess(sent);
        task_count += !has_failed && sent.worker == "other" ? 1 : 0;
      }
    }
    EXPECT_THAT(std::exchange(completions_, {}), SizeIs(400));
    return task_count;
  };
  EXPECT_EQ(count_misplaced_tasks(0), 0);
  const int misplaced_count = count_misplaced_tasks(30);
  EXPECT_LE(misplaced_count, 10);
}

TEST_F(PartialFailureTest, AnOutageOfAnyLengthStartsFewKeyTransfers) {
  for (const int outage_s : {1, 2, 5, 10}) {
    CreateScheduler({.tuning = {{"replication", "off"}, {"hedging", "off"}}});
    AttachWorker("holder", 100, single_, 0, 1);
    for (const char* name : {"a", "b", "c"}) AttachWorker(name);
    for (int index = 0; index < 2000; ++index) AddJob(single_, std::to_string(index));
    int load_count = 0;
    for (int step = 0; step < 100 * (outage_s + 15); ++step) {
      for (const SentTask& sent : AdvanceBy(0.01)) {
        step < 100 * outage_s ? ReportError(sent, ErrorCode::kUnavailable) : ReportSuccess(sent);
        load_count += sent.worker == "holder" ? 0 : 1;
      }
    }
    EXPECT_THAT(std::exchange(completions_, {}), SizeIs(2000));
    // Each worker without the keys is tried once a second. One may also replace the stalled holder.
    EXPECT_LE(load_count, 3 * (outage_s + 2) + 10) << outage_s;
  }
}

TEST_F(PartialFailureTest, TasksLeaveAHolderOnWhichOnlyTheyFail) {
  CreateScheduler({.tuning = {{"replication", "off"}}});
  AttachWorker("holder", 100, single_, 0, 1);
  AttachWorker("other");
  for (int index = 0; index < 200; ++index) AddJob(single_, std::to_string(index));
  for (int step = 0; step < 1000; ++step) {
    for (const SentTask& sent : AdvanceBy(0.01)) {
      sent.worker == "holder" && std::stoi(sent.task.header().job_id()) % 4 == 0
          ? ReportError(sent, ErrorCode::kUnavailable)
          : ReportSuccess(sent);
    }
  }
  EXPECT_THAT(completions_, SizeIs(200));
}

}  // namespace
}  // namespace keylease::scheduler
