// A bit that flips while a task runs never reaches a stored result (P1).
#include <gmock/gmock.h>

#include "tests/worker/bit_flip_injector.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/check_cache.h"

namespace keylease::test {
namespace {

class RunningTaskCorruptionTest : public WorkerTest,
                                  public testing::WithParamInterface<v1::LeaseMode> {
 protected:
  // Runs the job as a chain of tasks that end at `end_stages`. Returns the first failure, or else
  // the last task's result.
  static v1::TaskResult RunTasks(TestWorker& worker, const TestTenant& tenant, const TestJob& job,
                                 const std::vector<int>& end_stages) {
    std::vector<v1::Task> tasks;
    v1::TaskResult result;
    int begin = 0;
    for (const int end : end_stages) {
      v1::Task task = tenant.CreateTask(job, 0, std::exchange(begin, end), end);
      task.set_lease_mode(GetParam());
      for (const v1::Task& producer : tasks) AddSource(producer, worker.GetPeer(), task);
      result = worker.RunTask(tasks.emplace_back(task));
      if (result.trace().has_error()) break;
    }
    return result;
  }

  // Flips one bit in each of up to `max_trial_count` new workers, at evenly spaced events. Each
  // flip may fail one attempt, and every other attempt must store the bytes of an undisturbed one.
  void ExpectFlipsAreDetected(const TestTenant& tenant, InjectionPoint point,
                              size_t max_trial_count, const std::vector<int>& end_stages = {-1}) {
    const TestJob job = tenant.CreateJob(kRecordCount);
    v1::TaskResult expected;
    size_t first_event_index = 0;
    size_t event_count = 0;
    {
      const BitFlipInjector counter(point, SIZE_MAX);
      TestWorker& worker = StartWorker();
      for (size_t count = 0; count < earlier_job_count_; ++count)
        RunTasks(worker, tenant, job, end_stages);
      first_event_index = counter.GetEventCount();
      expected = RunTasks(worker, tenant, job, end_stages);
      event_count = counter.GetEventCount() - first_event_index;
      EXPECT_EQ(expected.trace().ran_once(),
                earlier_job_count_ >= worker::CheckCache::kMinUseCount);
    }
    tenant.ExpectCorrect(job, {expected});
    const size_t trial_count = std::min(event_count, max_trial_count);
    size_t detected_count = 0;
    for (size_t trial = 0; trial < trial_count; ++trial) {
      const size_t event_index = first_event_index + trial * event_count / trial_count;
      SCOPED_TRACE(testing::Message() << "event " << event_index << " of " << event_count);
      workers_.clear();
      TestWorker& worker = StartWorker();
      const BitFlipInjector injector(point, event_index);
      for (size_t count = 0; count < earlier_job_count_; ++count)
        RunTasks(worker, tenant, job, end_stages);
      size_t failure_count = 0;
      for (int attempt = 0; attempt < 2; ++attempt) {
        const v1::TaskResult result = RunTasks(worker, tenant, job, end_stages);
        if (result.trace().has_error()) {
          ExpectFailure(result, ErrorCode::kDataLoss);
          ++failure_count;
        } else {
          ASSERT_TRUE(result.result().digest() == expected.result().digest());
        }
      }
      EXPECT_LE(failure_count, 1);
      detected_count += failure_count;
    }
    EXPECT_GT(detected_count, 0);
  }

  // The undisturbed runs of the job on each worker before its flip.
  size_t earlier_job_count_ = 0;
};

TEST_P(RunningTaskCorruptionTest, DetectsAFlipInASerializedResult) {
  ExpectFlipsAreDetected(TestTenant(stores_, "south", MakeMeanCircuit()),
                         InjectionPoint::kSerialization, 8);
}

TEST_P(RunningTaskCorruptionTest, DetectsAFlipInAnyLiveBlock) {
  ExpectFlipsAreDetected(tenant_, InjectionPoint::kBlockAllocation, 60);
}

TEST_P(RunningTaskCorruptionTest, DetectsAFlipInATaskThatKeepsOrReadsValues) {
  ExpectFlipsAreDetected(tenant_, InjectionPoint::kBlockAllocation, 40,
                         {tenant_.GetPlan().stages_size() / 2, -1});
}

TEST_P(RunningTaskCorruptionTest, DetectsAFlipBeforeAChecksumIsTaken) {
  ExpectFlipsAreDetected(tenant_, InjectionPoint::kChecksum, 60);
}

TEST_P(RunningTaskCorruptionTest, DetectsAFlipInAPlanThatIsBeingLoaded) {
  ExpectFlipsAreDetected(tenant_, InjectionPoint::kPlanParsing, 2);
}

TEST_P(RunningTaskCorruptionTest, DetectsAFlipInTheRecordCount) {
  TestWorker& worker = StartWorker();
  const TestJob job = tenant_.CreateJob(kRecordCount);
  const int cut = tenant_.GetPlan().stages_size() / 2;
  const v1::Task producer = tenant_.CreateTask(job, 0, 0, cut);
  ASSERT_FALSE(worker.RunTask(producer).trace().has_error());
  v1::Task consumer = tenant_.CreateTask(job, 0, cut);
  AddSource(producer, worker.GetPeer(), consumer);
  consumer.clear_input();
  for (auto [task, code] : {std::pair(tenant_.CreateTask(job), ErrorCode::kDataLoss),
                            {consumer, ErrorCode::kUnavailable}}) {
    task.set_lease_mode(GetParam());
    task.mutable_header()->set_record_count(kRecordCount ^ 1);
    ExpectFailure(worker.RunTask(task), code);
  }
}

// The flips also hit the cached keys, constants and weights of the check.
class CheckedTaskCorruptionTest : public RunningTaskCorruptionTest {
 protected:
  CheckedTaskCorruptionTest() { earlier_job_count_ = worker::CheckCache::kMinUseCount; }
};

TEST_P(CheckedTaskCorruptionTest, DetectsAFlipInASerializedResult) {
  ExpectFlipsAreDetected(TestTenant(stores_, "south", MakeMeanCircuit()),
                         InjectionPoint::kSerialization, 8);
}

TEST_P(CheckedTaskCorruptionTest, DetectsAFlipInAnyLiveBlock) {
  ExpectFlipsAreDetected(tenant_, InjectionPoint::kBlockAllocation, 60);
}

TEST_P(CheckedTaskCorruptionTest, DetectsAFlipInATaskThatKeepsOrReadsValues) {
  ExpectFlipsAreDetected(tenant_, InjectionPoint::kBlockAllocation, 40,
                         {tenant_.GetPlan().stages_size() / 2, -1});
}

TEST_P(CheckedTaskCorruptionTest, TellsAFlipInAnInputFromABadInput) {
  for (const uint32_t job_count : {0U, worker::CheckCache::kMinUseCount}) {
    earlier_job_count_ = job_count;
    ExpectFlipsAreDetected(tenant_, InjectionPoint::kInputParsing, 4);
  }
}

TEST_P(CheckedTaskCorruptionTest, DetectsAFlipInAMask) {
  ExpectFlipsAreDetected(TestTenant(stores_, "south", MakeMeanCircuit()), InjectionPoint::kChecksum,
                         60);
}

TEST_P(CheckedTaskCorruptionTest, DetectsAFlipWhileTheCheckIsBuilt) {
  earlier_job_count_ = worker::CheckCache::kMinUseCount - 1;
  ExpectFlipsAreDetected(tenant_, InjectionPoint::kBlockAllocation, 100);
}

INSTANTIATE_TEST_SUITE_P(LeaseModes, CheckedTaskCorruptionTest,
                         testing::Values(v1::LEASE_MODE_SLICES));

INSTANTIATE_TEST_SUITE_P(LeaseModes, RunningTaskCorruptionTest,
                         testing::Values(v1::LEASE_MODE_SLICES, v1::LEASE_MODE_STREAMED));

}  // namespace
}  // namespace keylease::test
