#include "client/bound_plan.h"

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "plan/plan.h"

namespace keylease::client {

absl::StatusOr<BoundPlan> BoundPlan::Parse(std::string_view plan_bytes,
                                           v1::GenerationIdentity identity) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, plan::ParsePlan(plan_bytes));
  KL_ASSIGN_OR_RETURN(v1::Plan plan_copy, plan::ParsePlan(plan_bytes));
  plan_copy.mutable_constants()->DeleteSubrange(0, plan_copy.constants_size());
  for (v1::Plan& merged_plan : *plan_copy.mutable_merged_plans()) {
    merged_plan.mutable_constants()->DeleteSubrange(0, merged_plan.constants_size());
  }
  KL_ASSIGN_OR_RETURN(auto context, ckks::Context::FromProto(plan.parameters()));
  const uint32_t first_record_offset = GenerateNonzeroNumber() * plan.record_ranges().alignment();
  return BoundPlan{
      .plan = std::make_shared<const v1::Plan>(std::move(plan)),
      .digest = ComputeDigest(plan_bytes),
      .context = std::move(context),
      .identity = std::move(identity),
      .plan_copy = std::make_shared<const v1::Plan>(std::move(plan_copy)),
      .next_record_offset = std::make_shared<std::atomic<uint32_t>>(first_record_offset)};
}

}  // namespace keylease::client
