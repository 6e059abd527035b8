// A defect that repeats in every call of the encoder never reaches a stored result (P1).
#include <gmock/gmock.h>

#include "plan/task_memory.h"
#include "tests/worker/bit_flip_injector.h"
#include "tests/worker/test_worker.h"

namespace keylease::test {
namespace {

class EncoderDefectTest : public WorkerTest, public testing::WithParamInterface<DefectSite> {
 protected:
  void ExpectDefectIsDetected(const TestTenant& tenant, const Budgets& budgets = {}) {
    TestWorker& worker = StartWorker(budgets);
    const TestJob job = tenant.CreateJob(kRecordCount);
    {
      const RepeatingDefect defect(GetParam());
      ExpectFailure(worker.RunTask(tenant.CreateTask(job)), ErrorCode::kDataLoss);
    }
    tenant.ExpectCorrect(job, {worker.RunTask(tenant.CreateTask(job))});
  }
};

TEST_P(EncoderDefectTest, IsDetectedInACachedConstant) { ExpectDefectIsDetected(tenant_); }

TEST_P(EncoderDefectTest, IsDetectedInAConstantThatIsEncodedForEachOperation) {
  const TestTenant tenant(stores_, "south", MakeDeepNetworkCircuit());
  const v1::Task task = tenant.CreateTask(tenant.CreateJob(kRecordCount));
  const uint64_t min_bytes = plan::GetTaskMemory(tenant.GetPlan(), task.stages(), 2).GetMinBytes();
  // Tasks get three quarters of the budget, and a worker needs less than the plan states.
  ExpectDefectIsDetected(tenant, {.workspace_bytes = min_bytes});
  EXPECT_EQ(workers_.back()->GetUsage().workspace_bytes(), 0) << "constants were cached";
}

TEST_P(EncoderDefectTest, IsDetectedInAMask) {
  ExpectDefectIsDetected(TestTenant(stores_, "south", MakeMeanCircuit()));
}

INSTANTIATE_TEST_SUITE_P(Sites, EncoderDefectTest,
                         testing::Values(DefectSite::kEncoderNtt, DefectSite::kEncoderFft));

}  // namespace
}  // namespace keylease::test
