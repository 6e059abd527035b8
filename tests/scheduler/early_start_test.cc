// Jobs that compute before they are accepted.
#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class EarlyStartTest : public SchedulerFixture {
 protected:
  SentTask StartJobEarly() {
    AttachWorker("a", 100, tenant_, 0, 1);
    EXPECT_TRUE(scheduler_->CanStartJobEarly());
    scheduler_->StartJobEarly(MakeSubmission(tenant_, "job"));
    SentTask sent = TakeOnlyTask();
    EXPECT_TRUE(sent.task.awaits_acceptance());
    return sent;
  }

  void ExpectOrdinaryRun() {
    const SentTask sent = TakeOnlyTask();
    EXPECT_FALSE(sent.task.awaits_acceptance());
    EXPECT_THAT(commands_["a"].accepted_task_ids(), IsEmpty());
    EXPECT_THAT(completions_, IsEmpty());
    ReportSuccess(sent);
    AdvanceBy(0);
    ASSERT_THAT(completions_, SizeIs(1));
    EXPECT_EQ(completions_[0].results.at(0).name(), sent.task.result_name());
  }

  const SimulatedTenant tenant_ = MakeTestTenant("north", {MakeTestPlan({{}})});
};

TEST_F(EarlyStartTest, AcceptanceReleasesTheRunningTask) {
  const SentTask sent = StartJobEarly();
  EXPECT_FALSE(scheduler_->CanStartJobEarly());
  AddJob(tenant_, "job");
  EXPECT_THAT(AdvanceBy(0), IsEmpty());
  EXPECT_THAT(commands_["a"].accepted_task_ids(), ElementsAre(sent.task.task_id()));
  ReportSuccess(sent);
  AdvanceBy(0);
  ASSERT_THAT(completions_, SizeIs(1));
  EXPECT_TRUE(completions_[0].status.ok());
}

TEST_F(EarlyStartTest, AcceptanceOfAnotherInputDiscardsTheWork) {
  const SentTask sent = StartJobEarly();
  scheduler_->AddJob(MakeSubmission(tenant_, "job", 1, "another digest"));
  ExpectOrdinaryRun();
  EXPECT_THAT(commands_["a"].cancelled_task_ids(), ElementsAre(sent.task.task_id()));
}

TEST_F(EarlyStartTest, AFailureBeforeAcceptanceIsNoOutcome) {
  ReportError(StartJobEarly(), ErrorCode::kInvalidInput);
  AddJob(tenant_, "job");
  ExpectOrdinaryRun();
}

TEST_F(EarlyStartTest, AJobThatIsNotAcceptedInTimeIsDropped) {
  const SentTask sent = StartJobEarly();
  AdvanceBy(1);
  EXPECT_THAT(commands_["a"].cancelled_task_ids(), testing::Contains(sent.task.task_id()));
  EXPECT_FALSE(scheduler_->IsJobRunning("north", "job"));
  EXPECT_THAT(completions_, IsEmpty());
}

TEST_F(EarlyStartTest, RetiringTheGenerationDropsTheJob) {
  const SentTask sent = StartJobEarly();
  scheduler_->StartJobEarly(MakeSubmission(tenant_, "undispatched"));
  scheduler_->DropGeneration("north", 1);
  EXPECT_THAT(AdvanceBy(1), IsEmpty());
  EXPECT_THAT(commands_["a"].cancelled_task_ids(), ElementsAre(sent.task.task_id()));
  EXPECT_THAT(completions_, IsEmpty());
}

}  // namespace
}  // namespace keylease::scheduler
