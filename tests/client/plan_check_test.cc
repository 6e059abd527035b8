#include "client/jobs/plan_check.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/status.h"
#include "compiler/compiler.h"

namespace keylease::client {
namespace {

std::string MakeCircuitJson(double threshold) {
  return fmt::format(R"({{"name": "c", "outputs": ["y"],
      "inputs": [{{"name": "x", "length": 1, "min": 0, "max": 4, "resolution": 1}}],
      "nodes": [{{"name": "y", "op": "greater", "inputs": ["x"], "constant": {}}}]}})",
                     threshold);
}

absl::Status CheckPlan(double threshold, bool is_from_earlier_release) {
  const std::string json = MakeCircuitJson(threshold);
  v1::Plan plan = compiler::Compile(compiler::ParseCircuit(json).value(),
                                    ckks::Parameters::FromName("model-256").value())
                      .value();
  if (is_from_earlier_release) plan.clear_is_compared_with_circuit();
  testing::MockFunction<absl::StatusOr<std::string>()> get_circuit;
  EXPECT_CALL(get_circuit, Call)
      .Times(is_from_earlier_release ? 1 : 0)
      .WillRepeatedly(testing::Return(json));
  return CheckServedPlan(plan, get_circuit.AsStdFunction());
}

TEST(CheckServedPlan, RefusesOnlyAnAffectedPlanOfAnEarlierRelease) {
  EXPECT_TRUE(HasErrorCode(CheckPlan(2 - 1e-13, true), ErrorCode::kFailedPrecondition));
  EXPECT_EQ(CheckPlan(2, true), absl::OkStatus());
  EXPECT_EQ(CheckPlan(2 - 1e-13, false), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::client
