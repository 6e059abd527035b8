#include "client/jobs/plan_check.h"

#include <fmt/format.h>

#include "base/status.h"
#include "compiler/equivalence/earlier_plans.h"

namespace keylease::client {

absl::Status CheckServedPlan(const v1::Plan& plan,
                             const std::function<absl::StatusOr<std::string>()>& get_circuit) {
  if (!compiler::NeedsCircuitCheck(plan) || plan.has_private_weights()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const std::string json, get_circuit());
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json));
  const absl::Status status = compiler::CheckEarlierPlan(circuit, plan);
  if (status.ok()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("ask the operator to upgrade the gateways: {}", std::string(status.message())));
}

}  // namespace keylease::client
