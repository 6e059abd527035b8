// The plans that a gateway selects for small workers.
#include "gateway/compilation.h"

#include <gtest/gtest.h>

#include "base/file_io.h"
#include "compiler/compiler.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::gateway {
namespace {

TEST(CompilationTest, ALargeBatchKeepsItsTenantsKeysOnWorkersThatAreTooSmallForItsPlan) {
  constexpr uint64_t kRecordCount = 30'000;
  // Its large batches have a plan in columns, with other keys than any plan of whole records.
  const std::string json = ReadFile(KEYLEASE_MODEL_DIRECTORY "/ckd_epi.json").value();
  const compiler::Circuit circuit = compiler::ParseCircuit(json).value();
  const ckks::ParameterChoice choice;
  const std::vector<v1::KeySlice> keys = compiler::SelectKeys({&circuit, 1}, choice).value();
  v1::CompilationRequest request;
  request.set_circuit_json(json);
  *request.mutable_parameters() = choice.ToProto();
  request.mutable_keys()->Assign(keys.begin(), keys.end());
  // Clients ask for the plan of an unknown batch size before every job.
  request.mutable_plan()->set_batch_class(0);
  const uint64_t workspace_bytes =
      plan::GetUncutWorkspaceBytes(plan::ParsePlan(ExecuteCompilation(request).plan()).value(), 1);

  request.mutable_plan()->set_workspace_bytes(workspace_bytes);
  const v1::CompilationResponse response = ExecuteCompilation(request);
  ASSERT_EQ(response.error().message(), "");
  const v1::Plan plan = plan::ParsePlan(response.plan()).value();
  EXPECT_LT(plan::GetUncutWorkspaceBytes(plan, 1), workspace_bytes);
  EXPECT_GE(plan.max_records(), kRecordCount);

  request.clear_keys();
  EXPECT_EQ(ExecuteCompilation(request).error().code(), "MISSING_KEY");
}

}  // namespace
}  // namespace keylease::gateway
