// How a worker runs the members of a batch.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "net/frames/channel.h"
#include "plan/merge/record_range.h"
#include "tenancy/input_digest.h"
#include "tests/compiler_support/merged_samples.h"
#include "tests/worker/bit_flip_injector.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/check_cache.h"

namespace keylease::test {
namespace {

using compiler::test::MergeKind;
using ::testing::ElementsAre;

class BatchTest : public WorkerTest, public testing::WithParamInterface<MergeKind> {
 protected:
  // Replaces `jobs_` and `tasks_` by a batch of four.
  void CreateBatch() {
    jobs_.clear();
    tasks_.clear();
    const v1::Plan& plan = squares_.GetPlan();
    uint32_t offset = 0;
    for (const uint32_t record_count : {1, 3, 2, 1}) {
      v1::JobHeader header;
      header.set_job_id(fmt::format("{:032x}", ++job_count_));
      *header.mutable_identity() = squares_.GetBoundPlan().identity;
      header.set_plan_digest(squares_.GetBoundPlan().digest);
      header.set_record_count(record_count);
      if (plan.record_ranges().has_client_offsets()) header.set_record_offset(offset);
      offset += plan::GetRangeWidth(plan, record_count);
      const auto& job = jobs_.emplace_back(
          compiler::test::EncryptSquareJob(plan, squares_.GetSecret(), header, job_count_));
      tasks_.push_back(
          squares_.CreateTask({job.header, {stores_.Put(job.part.SerializeAsString())}}));
    }
    FormBatch(tasks_, plan.merged_plans_size() - 1);
  }

  void StartBatch() {
    for (const v1::Task& task : tasks_) worker_.StartTask(task);
  }

  // Expects a success, which is correct if it was merged. Returns its `merged_job_count`.
  uint32_t WaitForMember(size_t index) {
    const v1::TaskResult result = worker_.WaitForResult(tasks_[index]);
    EXPECT_FALSE(result.trace().has_error()) << result.DebugString();
    EXPECT_EQ(result.result().name(), tasks_[index].result_name());
    if (result.trace().merged_job_count() > 0) ExpectCorrectMergedResult(index, result);
    return result.trace().merged_job_count();
  }

  void ExpectCorrectMergedResult(size_t index, const v1::TaskResult& result) {
    v1::JobPart part;
    EXPECT_TRUE(part.ParseFromString(stores_.GetContent(result.result())));
    EXPECT_LT(compiler::test::MeasureSquareError(squares_.GetPlan(), squares_.GetSecret(),
                                                 jobs_[index], part)
                  .value(),
              1e-6);
  }

  std::vector<uint32_t> WaitForMembers(const std::vector<size_t>& indexes = {0, 1, 2, 3}) {
    std::vector<uint32_t> counts;
    counts.reserve(indexes.size());
    for (const size_t index : indexes) counts.push_back(WaitForMember(index));
    return counts;
  }

  bool HasResult(const v1::Task& task) const {
    return std::ranges::count(worker_.GetReport().results(), task.task_id(),
                              &v1::TaskResult::task_id) > 0;
  }

  TestTenant squares_{stores_, "south", compiler::test::MakeSquarePlan(GetParam())};
  TestWorker& worker_ = StartWorker();
  std::vector<compiler::test::SquareJob> jobs_;
  std::vector<v1::Task> tasks_;
  uint64_t job_count_ = 0;
};

TEST_P(BatchTest, EachMemberGetsItsOwnResultAndAnEqualPartOfTheTime) {
  for (int round = 0; round < 5; ++round) {
    CreateBatch();
    StartBatch();
    EXPECT_THAT(WaitForMembers(), ElementsAre(4, 4, 4, 4));
    const v1::TaskTrace first = worker_.WaitForResult(tasks_[0]).trace();
    const v1::TaskTrace last = worker_.WaitForResult(tasks_[3]).trace();
    EXPECT_EQ(first.compute_us(), last.compute_us());
    EXPECT_EQ(first.store_key_bytes() > 0, round == 0);
    EXPECT_EQ(last.store_key_bytes(), 0);
    EXPECT_EQ(last.ran_once(), round >= 3);
  }
  EXPECT_EQ(worker_.GetReport().computed_task_ids_size(), 20);
}

TEST_P(BatchTest, MembersWhoseInputsAreOnSeveralGatewaysMerge) {
  const Endpoint endpoint{worker_.GetPeer().address(), Role::kWorker, worker_.GetPeer().name()};
  std::array<net::Channel, 2> gateways = {
      net::Channel(simulator_.AddNode("gateway-0", Role::kGateway), endpoint),
      net::Channel(simulator_.AddNode("gateway-1", Role::kGateway), endpoint)};
  // The later rounds run under the linear check.
  for (int round = 0; round < 5; ++round) {
    CreateBatch();
    std::vector<std::string> results(tasks_.size());
    TaskGroup exchanges;
    for (size_t index = 0; index < tasks_.size(); ++index) {
      v1::ObjectReference& input = *tasks_[index].mutable_input();
      const std::string content = stores_.GetContent(input);
      input.set_name("held/" + tasks_[index].header().job_id());
      input.set_digest(ComputeHeldInputChecksum(tasks_[index].header().job_id(), content));
      v1::Placement placement;
      placement.set_input_name(input.name());
      exchanges.Spawn(
          ForwardResult(gateways[index % 2].Call({placement.SerializeAsString(), Buffer(content)}),
                        [&, index](const auto& response) {
                          results[index] = response.value().payload.GetView();
                        }));
    }
    StartBatch();
    EXPECT_THAT(WaitForMembers(), ElementsAre(4, 4, 4, 4));
    ASSERT_TRUE(simulator_.RunUntil([&] { return exchanges.GetTaskCount() == 0; }));
    for (size_t index = 0; index < tasks_.size(); ++index) {
      EXPECT_EQ(results[index], stores_.GetContent(worker_.WaitForResult(tasks_[index]).result()));
    }
  }
}

TEST_P(BatchTest, AMissingCorruptOrInvalidInputFailsOnlyItsJob) {
  for (size_t bad_index = 0; bad_index < 3; ++bad_index) {
    CreateBatch();
    v1::Task& bad = tasks_[bad_index];
    if (bad_index == 0) bad.mutable_input()->set_name("missing");
    if (bad_index == 1) stores_.GetContent(bad.input())[100] ^= 1;
    if (bad_index == 2) *bad.mutable_input() = stores_.Put("no part");
    StartBatch();
    for (size_t index = 0; index < tasks_.size(); ++index) {
      if (index != bad_index) EXPECT_EQ(WaitForMember(index), 3) << bad_index;
    }
    const v1::TaskResult result = worker_.WaitForResult(bad);
    EXPECT_TRUE(result.trace().has_error()) << bad_index;
    EXPECT_FALSE(stores_.HasObject(bad.result_name()));
    EXPECT_FALSE(worker_.GetUsage().is_on_probation()) << bad_index;
  }
}

TEST_P(BatchTest, ALateInputDelaysOnlyItsJob) {
  CreateBatch();
  stores_.PauseReads(tasks_[0].input());
  const auto start_time = simulator_.GetElapsedTime();
  StartBatch();
  EXPECT_THAT(WaitForMembers({1, 2, 3}), ElementsAre(3, 3, 3));
  EXPECT_LT(simulator_.GetElapsedTime() - start_time, std::chrono::seconds(1));
  stores_.ResumeReads();
  EXPECT_EQ(WaitForMember(0), 0);
}

TEST_P(BatchTest, CancellingTheFirstMemberSparesTheOthers) {
  CreateBatch();
  stores_.PauseReads(squares_.GetManifest().keys(0).object());
  StartBatch();
  ASSERT_TRUE(WaitForPausedRead());
  worker_.CancelTask(tasks_[0]);
  stores_.ResumeReads();
  EXPECT_THAT(WaitForMembers({1, 2, 3}), ElementsAre(3, 3, 3));
  EXPECT_FALSE(HasResult(tasks_[0]));
  EXPECT_FALSE(stores_.HasObject(tasks_[0].result_name()));
}

TEST_P(BatchTest, CancellingAllMembersReleasesTheirLease) {
  CreateBatch();
  stores_.PauseReads(squares_.GetManifest().keys(0).object());
  StartBatch();
  ASSERT_TRUE(WaitForPausedRead());
  for (const v1::Task& task : tasks_) worker_.CancelTask(task);
  stores_.ResumeReads();
  RunJob(worker_, tenant_);
  EXPECT_TRUE(std::ranges::none_of(tasks_, [&](const v1::Task& task) { return HasResult(task); }));
  EXPECT_EQ(worker_.GetUsage().leased_key_bytes(), 0);
}

TEST_P(BatchTest, ARetiredGenerationFailsEveryMember) {
  CreateBatch();
  stores_.PauseReads(squares_.GetManifest().keys(0).object());
  StartBatch();
  ASSERT_TRUE(WaitForPausedRead());
  worker_.ApplyMinimumGeneration("south", 2);
  for (const v1::Task& task : tasks_) {
    ExpectFailure(worker_.WaitForResult(task), ErrorCode::kStaleGeneration);
  }
}

TEST_P(BatchTest, JobsOfDifferentClientsNeverShareACiphertext) {
  CreateBatch();
  for (const size_t index : {2, 3}) tasks_[index].mutable_header()->set_merge_key("other");
  StartBatch();
  for (const uint32_t count : WaitForMembers()) EXPECT_LE(count, 2);
  CreateBatch();
  for (v1::Task& task : tasks_) task.mutable_header()->clear_merge_key();
  StartBatch();
  EXPECT_THAT(WaitForMembers(), ElementsAre(0, 0, 0, 0));
}

TEST_P(BatchTest, MembersRunAloneIfTheirMergedPlanDoesNotExist) {
  CreateBatch();
  for (v1::Task& task : tasks_) task.mutable_batch()->set_merged_plan_index(70);
  StartBatch();
  EXPECT_THAT(WaitForMembers(), ElementsAre(0, 0, 0, 0));
}

// A hardware fault in a merged task never reaches a stored result (P1).
class BatchCorruptionTest : public BatchTest {
 protected:
  BatchCorruptionTest() {
    CreateBatch();
    for (const v1::Task& task : tasks_) {
      lone_digests_.push_back(worker_.RunTask(CopyTask(task)).result().digest());
    }
  }

  v1::Task CopyTask(const v1::Task& task) const {
    return squares_.CreateTask({task.header(), {task.input()}});
  }

  std::vector<v1::TaskResult> RunBatch(TestWorker& worker) {
    for (v1::Task& task : tasks_) task = CopyTask(task);
    FormBatch(tasks_, squares_.GetPlan().merged_plans_size() - 1);
    for (const v1::Task& task : tasks_) worker.StartTask(task);
    std::vector<v1::TaskResult> results;
    results.reserve(tasks_.size());
    for (const v1::Task& task : tasks_) results.push_back(worker.WaitForResult(task));
    return results;
  }

  // Returns whether any member has left the batch. It decrypts, so no fault may be active.
  bool ExpectNoWrongResult(const std::vector<v1::TaskResult>& results) {
    for (size_t index = 0; index < results.size(); ++index) {
      const v1::TaskResult& result = results[index];
      if (result.trace().has_error()) {
        ExpectFailure(result, ErrorCode::kDataLoss);
      } else if (result.trace().merged_job_count() == 0) {
        EXPECT_EQ(result.result().digest(), lone_digests_[index]);
      } else {
        ExpectCorrectMergedResult(index, result);
      }
    }
    return results.front().trace().merged_job_count() != results.size();
  }

  TestWorker& StartWorkerWithHistory(size_t batch_count) {
    workers_.resize(1);
    TestWorker& worker = StartWorker();
    for (size_t count = 0; count < batch_count; ++count) RunBatch(worker);
    return worker;
  }

  // At evenly spaced events of a task that runs twice, one that builds the check, and one that runs
  // once. Returns the least fraction of the flips that were detected.
  double InjectFlips(InjectionPoint point, size_t max_trial_count) {
    constexpr size_t kBuildIndex = worker::CheckCache::kMinUseCount - 1;
    double least_fraction = 1;
    for (const size_t batch_count : {kBuildIndex - 1, kBuildIndex, kBuildIndex + 1}) {
      const auto run_trial = [&](size_t event_offset) {
        std::optional<BitFlipInjector> injector(std::in_place, point, SIZE_MAX);
        TestWorker& worker = StartWorkerWithHistory(batch_count);
        const size_t first_index = injector->GetEventCount();
        injector->ScheduleFlip(first_index + event_offset, event_offset);
        const std::vector<v1::TaskResult> results = RunBatch(worker);
        const size_t event_count = injector->GetEventCount() - first_index;
        injector.reset();
        const bool is_detected = ExpectNoWrongResult(results);
        // A fault may stay in a cache.
        return std::pair(ExpectNoWrongResult(RunBatch(worker)) || is_detected, event_count);
      };
      const size_t event_count = run_trial(SIZE_MAX / 2).second;
      const size_t trial_count = std::min(event_count, max_trial_count);
      double detected_count = 0;
      for (size_t trial = 0; trial < trial_count; ++trial) {
        SCOPED_TRACE(testing::Message() << "trial " << trial << " after " << batch_count);
        detected_count += run_trial(trial * event_count / trial_count).first ? 1 : 0;
      }
      least_fraction = std::min(least_fraction, detected_count / std::max<size_t>(trial_count, 1));
    }
    return least_fraction;
  }

  std::vector<std::string> lone_digests_;
};

TEST_P(BatchCorruptionTest, DetectsAFlipInAnyLiveBlock) {
  EXPECT_GT(InjectFlips(InjectionPoint::kBlockAllocation, 40), 0);
}

TEST_P(BatchCorruptionTest, DetectsEveryFlipInTheFftOfAMaskOrPadding) {
  EXPECT_EQ(InjectFlips(InjectionPoint::kEncoderFft, 24), 1);
}

TEST_P(BatchCorruptionTest, DetectsAFlipInAnEncodedMaskOrPadding) {
  EXPECT_GT(InjectFlips(InjectionPoint::kChecksum, 30), 0);
}

TEST_P(BatchCorruptionTest, DetectsEveryFlipInAnInput) {
  EXPECT_EQ(InjectFlips(InjectionPoint::kInputParsing, 8), 1);
}

TEST_P(BatchCorruptionTest, AFlipInAnInputStartsAProbation) {
  BitFlipInjector injector(InjectionPoint::kInputParsing, SIZE_MAX);
  TestWorker& worker = StartWorkerWithHistory(worker::CheckCache::kMinUseCount);
  ASSERT_FALSE(worker.GetUsage().is_on_probation());
  injector.ScheduleFlip(injector.GetEventCount(), 1);
  ExpectNoWrongResult(RunBatch(worker));
  EXPECT_TRUE(worker.GetUsage().is_on_probation());
}

// The lone plan may have no check, and two runs of it would repeat the defect.
TEST_P(BatchCorruptionTest, ADefectFailsEveryMemberInsteadOfRunningItAlone) {
  for (const uint32_t batch_count : {1U, worker::CheckCache::kMinUseCount}) {
    TestWorker& worker = StartWorkerWithHistory(batch_count);
    std::optional<RepeatingDefect> defect(DefectSite::kEncoderFft);
    const std::vector<v1::TaskResult> results = RunBatch(worker);
    defect.reset();
    for (const v1::TaskResult& result : results) ExpectFailure(result, ErrorCode::kDataLoss);
  }
}

constexpr std::array kKinds = {MergeKind::kAddition, MergeKind::kRotation, MergeKind::kSelection,
                               MergeKind::kWeights};
INSTANTIATE_TEST_SUITE_P(Kinds, BatchTest, testing::ValuesIn(kKinds));
INSTANTIATE_TEST_SUITE_P(Kinds, BatchCorruptionTest, testing::ValuesIn(kKinds));

}  // namespace
}  // namespace keylease::test
