#include "client/bound_plan.h"

#include "base/digest.h"
#include "base/status.h"
#include "plan/plan.h"

namespace keylease::client {

absl::StatusOr<BoundPlan> BoundPlan::Parse(std::string_view plan_bytes,
                                           v1::GenerationIdentity identity) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, plan::ParsePlan(plan_bytes));
  KL_ASSIGN_OR_RETURN(auto context, ckks::Context::FromProto(plan.parameters()));
  return BoundPlan{std::make_shared<const v1::Plan>(std::move(plan)), ComputeDigest(plan_bytes),
                   std::move(context), std::move(identity)};
}

}  // namespace keylease::client
