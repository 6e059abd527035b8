#include "worker/catalog.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/generation_identity.h"
#include "plan/plan.h"
#include "runtime/status_join.h"

namespace keylease::worker {
namespace {

// Stored sizes.
constexpr size_t kPlanCacheBytes = size_t{24} << 20;
constexpr size_t kManifestCacheBytes = size_t{4} << 20;

absl::StatusOr<Program> ValidateProgram(const v1::GenerationIdentity& identity, Program program) {
  if (!IsSameGeneration(identity, program.keyset->GetIdentity())) {
    return MakeError(ErrorCode::kKeyMismatch,
                     fmt::format("the manifest is of {}, but the job is of {}",
                                 DescribeGeneration(program.keyset->GetIdentity()),
                                 DescribeGeneration(identity)));
  }
  const ckks::Parameters& parameters = program.keyset->GetContext()->GetParameters();
  if (program.plan && program.plan->parameters_digest != parameters.GetDigest()) {
    return MakeError(ErrorCode::kPlanMismatch,
                     fmt::format("the plan is for parameters '{}', but the keys are for '{}'",
                                 program.plan->message.parameters().name(), parameters.GetName()));
  }
  return program;
}

}  // namespace

absl::StatusOr<LoadedPlan> LoadedPlan::Parse(std::string_view bytes) {
  LoadedPlan plan;
  KL_ASSIGN_OR_RETURN(plan.message, plan::ParsePlan(bytes));
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::Parameters::FromProto(plan.message.parameters()));
  plan.digest = ComputeDigest(bytes);
  plan.parameters_digest = parameters.GetDigest();
  for (const v1::PlanValue& value : plan.message.values()) {
    plan.is_batch_value.push_back(value.is_summed_over_batch());
  }
  for (const v1::Stage& stage : plan.message.stages()) {
    Hasher hasher;
    for (const uint32_t index : stage.constants()) {
      hasher.Update(plan.message.constants(index).digest());
    }
    plan.constant_set_digests.push_back(hasher.Finish());
    if (!stage.is_per_batch()) continue;
    for (const uint32_t index : stage.output_values()) plan.is_batch_value[index] = true;
  }
  return plan;
}

Catalog::Catalog(const Environment& environment)
    : environment_(environment),
      plans_(kPlanCacheBytes, LoadedPlan::Parse),
      keysets_(kManifestCacheBytes,
               [storage = environment.options.key_storage](std::string_view bytes) {
                 return Keyset::Parse(bytes, storage);
               }) {}

void Catalog::Load(const v1::GenerationIdentity& identity, const v1::ObjectReference& manifest,
                   const v1::ObjectReference& plan,
                   std::function<void(absl::StatusOr<Program>)> done) {
  struct Objects {
    store::StoredMessage<LoadedPlan> plan;
    store::StoredMessage<Keyset> keyset;
  };
  const auto objects = std::make_shared<Objects>();
  StatusJoin join(
      [this, identity, objects, done = std::move(done)](const absl::Status& status) mutable {
        const Program program{objects->plan.message, objects->keyset.message};
        environment_.strand.Post(
            [done = std::move(done),
             result = status.ok() ? ValidateProgram(identity, program) : status] { done(result); });
      });
  keysets_.Load(environment_.stores, manifest, objects->keyset, join);
  if (!plan.name().empty()) plans_.Load(environment_.stores, plan, objects->plan, join);
}

}  // namespace keylease::worker
