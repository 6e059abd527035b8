// A task with bootstraps or long columns runs once from its first use, and no flipped bit reaches
// its result (P1).
#include <gmock/gmock.h>

#include "compiler/compiler.h"
#include "tests/compiler_support/random_trees.h"
#include "tests/worker/bit_flip_injector.h"
#include "tests/worker/bootstrapped_plans.h"
#include "tests/worker/test_worker.h"

namespace keylease::test {
namespace {

class SegmentedTaskTest : public WorkerTest {
 protected:
  static inline const Budgets kBudgets{.key_bytes = uint64_t{1} << 30};

  explicit SegmentedTaskTest(const v1::Plan& plan = CompileReluNetwork())
      : network_(stores_, "south", plan) {}

  void SetUp() override {
    Budgets budgets = kBudgets;
    budgets.uses_linear_checks = false;
    const v1::TaskResult result = StartWorker(budgets).RunTask(network_.CreateTask(job_));
    ASSERT_FALSE(result.trace().has_error() || result.trace().ran_once());
    expected_digest_ = result.result().digest();
    workers_.clear();
  }

  // Flips one bit in each of `trial_count` new workers. Each flip may fail one attempt, and every
  // other attempt must give the expected bytes. Returns the count of failures.
  size_t CountDetectedFlips(InjectionPoint point, size_t trial_count) {
    size_t event_count = 0;
    {
      const BitFlipInjector counter(point, SIZE_MAX);
      StartWorker(kBudgets).RunTask(network_.CreateTask(job_));
      event_count = counter.GetEventCount();
    }
    size_t failure_count = 0;
    for (size_t trial = 0; trial < trial_count; ++trial) {
      const size_t event_index = (2 * trial + 1) * event_count / (2 * trial_count);
      SCOPED_TRACE(testing::Message() << "event " << event_index << " of " << event_count);
      workers_.clear();
      TestWorker& worker = StartWorker(kBudgets);
      const BitFlipInjector injector(point, event_index);
      v1::TaskResult result = worker.RunTask(network_.CreateTask(job_));
      if (result.trace().has_error()) {
        ExpectFailure(result, ErrorCode::kDataLoss);
        ++failure_count;
        result = worker.RunTask(network_.CreateTask(job_));
      }
      EXPECT_TRUE(result.result().digest() == expected_digest_);
    }
    return failure_count;
  }

  const TestTenant network_;
  const TestJob job_ = network_.CreateJob(1);
  std::string expected_digest_;
};

TEST_F(SegmentedTaskTest, TheFirstTaskRunsOnceWithAnyKeyStorage) {
  for (const char* const storage : {"auto", "words", "packed", "seeded"}) {
    Budgets budgets = kBudgets;
    budgets.key_storage = storage;
    budgets.thread_count = 1 + workers_.size();
    const v1::TaskResult result = StartWorker(budgets).RunTask(network_.CreateTask(job_));
    EXPECT_TRUE(result.trace().ran_once()) << storage;
    EXPECT_TRUE(result.result().digest() == expected_digest_) << storage;
  }
}

TEST_F(SegmentedTaskTest, ATaskMayStartAndEndWithinASegment) {
  const int stage_count = network_.GetPlan().stages_size();
  for (int cut = stage_count / 2; cut < stage_count / 2 + 24; cut += 5) {
    workers_.clear();
    TestWorker& worker = StartWorker(kBudgets);
    const v1::Task producer = network_.CreateTask(job_, 0, 0, cut);
    ASSERT_FALSE(worker.RunTask(producer).trace().has_error()) << cut;
    v1::Task consumer = network_.CreateTask(job_, 0, cut);
    AddSource(producer, worker.GetPeer(), consumer);
    const v1::TaskResult result = worker.RunTask(consumer);
    EXPECT_FALSE(result.trace().has_error()) << cut;
    EXPECT_TRUE(result.trace().ran_once()) << cut;
  }
}

TEST_F(SegmentedTaskTest, AStreamedTaskRunsTwice) {
  v1::Task task = network_.CreateTask(job_);
  task.set_lease_mode(v1::LEASE_MODE_STREAMED);
  const v1::TaskResult result = StartWorker(kBudgets).RunTask(task);
  EXPECT_FALSE(result.trace().has_error() || result.trace().ran_once());
}

// Most of those blocks are keys and constants, which its checks trust until the end.
TEST_F(SegmentedTaskTest, DetectsAFlipInAnyLiveBlock) {
  EXPECT_GT(CountDetectedFlips(InjectionPoint::kBlockAllocation, 16), 8);
}

TEST_F(SegmentedTaskTest, DetectsAFlipInEitherCopyOfItsInput) {
  EXPECT_EQ(CountDetectedFlips(InjectionPoint::kInputParsing, 2), 2);
}

TEST_F(SegmentedTaskTest, RunsTwiceAfterAFault) {
  TestWorker& worker = StartWorker(kBudgets);
  {
    const BitFlipInjector injector(InjectionPoint::kInputParsing, 0);
    ExpectFailure(worker.RunTask(network_.CreateTask(job_)), ErrorCode::kDataLoss);
  }
  const v1::TaskResult result = worker.RunTask(network_.CreateTask(job_));
  EXPECT_FALSE(result.trace().ran_once());
  EXPECT_TRUE(result.result().digest() == expected_digest_);
}

// Columns of small trees in the catalog, with the estimated time of large ones.
v1::Plan CompileLongColumns() {
  const compiler::test::TreeShape shape{
      .tree_count = 4, .depth = 5, .split_count = 16, .feature_count = 2, .max_rank = 60};
  const compiler::Circuit circuit =
      compiler::ParseCircuit(compiler::test::MakeTreeCircuit(shape, 1).dump()).value();
  v1::Plan plan =
      compiler::Compile(circuit, ckks::ParameterChoice(), {.record_count = 8192}).value();
  plan.mutable_stages(0)->set_cost_us(2e6);
  return plan;
}

class SegmentedColumnsTest : public SegmentedTaskTest {
 protected:
  SegmentedColumnsTest() : SegmentedTaskTest(CompileLongColumns()) {}
};

TEST_F(SegmentedColumnsTest, EveryTaskRunsOnce) {
  TestWorker& worker = StartWorker(kBudgets);
  for (int index = 0; index < 4; ++index) {
    const v1::TaskResult result = worker.RunTask(network_.CreateTask(job_));
    EXPECT_TRUE(result.trace().ran_once()) << index;
    EXPECT_TRUE(result.result().digest() == expected_digest_) << index;
  }
}

TEST_F(SegmentedColumnsTest, DetectsAFlipInAnyLiveBlock) {
  EXPECT_GT(CountDetectedFlips(InjectionPoint::kBlockAllocation, 8), 3);
}

}  // namespace
}  // namespace keylease::test
