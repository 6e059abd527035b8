// Tasks whose job is not accepted yet.
#include <gmock/gmock.h>

#include "tests/support/wait_until.h"
#include "tests/worker/test_worker.h"

namespace keylease::test {
namespace {

class EarlyTaskTest : public WorkerTest {
 protected:
  v1::Task CreateEarlyTask() {
    v1::Task task = tenant_.CreateTask(job_);
    task.set_awaits_acceptance(true);
    return task;
  }

  v1::Task ComputeEarlyTask() {
    v1::Task task = CreateEarlyTask();
    worker_.StartTask(task);
    EXPECT_TRUE(WaitUntil([this] { return worker_.GetReport().computed_task_ids_size() == 1; }));
    return task;
  }

  bool IsResultStored(const v1::Task& task) {
    worker_.ApplyMinimumGeneration("unrelated", 1);
    return stores_->Stat(task.result_group(), task.result_name()).ok();
  }

  static v1::CoordinatorToWorker MakeAcceptance(const v1::Task& task) {
    v1::CoordinatorToWorker message;
    message.mutable_command()->add_accepted_task_ids(task.task_id());
    return message;
  }

  TestWorker& worker_ = StartWorker();
  const TestJob job_ = tenant_.CreateJob(kRecordCount);
};

TEST_F(EarlyTaskTest, StoresItsResultOnlyAfterTheAcceptance) {
  const v1::Task task = ComputeEarlyTask();
  EXPECT_FALSE(IsResultStored(task));
  worker_.Send(MakeAcceptance(task));
  tenant_.ExpectCorrect(job_, {worker_.WaitForResult(task)});
}

TEST_F(EarlyTaskTest, MayBeAcceptedBeforeItComputes) {
  const v1::Task task = CreateEarlyTask();
  v1::CoordinatorToWorker message = MakeAcceptance(task);
  *message.mutable_command()->add_tasks() = task;
  worker_.Send(message);
  tenant_.ExpectCorrect(job_, {worker_.WaitForResult(task)});
}

TEST_F(EarlyTaskTest, CancellationDiscardsTheResultAndFreesItsMemory) {
  RunJob(worker_, tenant_);
  const uint64_t idle_bytes = worker_.Reattach().usage().workspace_bytes();
  const v1::Task task = CreateEarlyTask();
  worker_.StartTask(task);
  EXPECT_TRUE(WaitUntil([this] { return worker_.GetReport().computed_task_ids_size() == 2; }));
  worker_.CancelTask(task);
  worker_.Send(MakeAcceptance(task));
  EXPECT_FALSE(IsResultStored(task));
  EXPECT_EQ(worker_.Reattach().usage().workspace_bytes(), idle_bytes);
}

TEST_F(EarlyTaskTest, AnInputThatNeverArrivesIsATransientError) {
  v1::Task task = CreateEarlyTask();
  task.mutable_input()->set_name("never-written");
  ExpectFailure(worker_.RunTask(task), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace keylease::test
