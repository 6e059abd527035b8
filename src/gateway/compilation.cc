#include "gateway/compilation.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/identifiers.h"
#include "compiler/compiler.h"
#include "compiler/equivalence/earlier_plans.h"
#include "gateway/catalog.h"
#include "net/grpc/rpc.h"
#include "plan/plan.h"

namespace keylease::gateway {
namespace {

constexpr uint64_t kFallbackBatchClasses[] = {256, plan::kSmallestBatchClass};

absl::Status CompilePlan(const compiler::Circuit& circuit, const ckks::ParameterChoice& parameters,
                         const std::vector<v1::KeySlice>& keys,
                         const v1::CompilationRequest::PlanOptions& options, std::string& bytes) {
  // A worker keeps up to 30% of its workspace for transfers and caches.
  const uint64_t max_task_bytes =
      options.workspace_bytes() == 0 ? UINT64_MAX : options.workspace_bytes() / 10 * 7;
  const auto compile = [&](uint64_t batch_class, uint64_t task_bytes) {
    return compiler::Compile(
        circuit, parameters,
        {.available_keys = keys,
         .objective = options.conventional() ? compiler::Objective::kConventional
                                             : compiler::Objective::kKeyAware,
         .record_count = batch_class,
         .max_task_bytes = task_bytes});
  };
  absl::StatusOr<v1::Plan> plan = compile(options.batch_class(), max_task_bytes);
  // Keys are selected for workers of any size, so `keys extend` would add none for a layout that
  // only small workers need. The plan of a smaller batch then runs on more chunks.
  if (HasErrorCode(plan.status(), ErrorCode::kMissingKey) && max_task_bytes != UINT64_MAX &&
      compile(options.batch_class(), UINT64_MAX).ok()) {
    for (const uint64_t batch_class : kFallbackBatchClasses) {
      // The plan for an unknown batch size is that of a large batch.
      if (plan.ok() || (options.batch_class() > 0 && batch_class >= options.batch_class()))
        continue;
      if (auto smaller = compile(batch_class, max_task_bytes); smaller.ok())
        plan = std::move(smaller);
    }
  }
  KL_RETURN_IF_ERROR(RedactModelError(circuit, parameters.GetName(), plan.status()));
  if (const size_t size = plan->ByteSizeLong(); size >= kMaxMessageBytes - 1024) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the plan of circuit {} has {} bytes, above the limit of {}",
                                 QuoteText(circuit.name), size, kMaxMessageBytes));
  }
  bytes = plan->SerializeAsString();
  return absl::OkStatus();
}

absl::Status FillResponse(const v1::CompilationRequest& request,
                          v1::CompilationResponse& response) {
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit,
                      ParseStoredCircuit(request.source(), request.circuit_json()));
  // Both compilations of a plan read one copy of the text.
  if (!request.source().digest().empty() && circuit.digest != request.source().digest()) {
    return MakeError(ErrorCode::kDataLoss, "the circuit's text does not have its stored digest");
  }
  if (!request.stored_plan().empty()) {
    KL_ASSIGN_OR_RETURN(const v1::Plan plan, plan::ParsePlan(request.stored_plan()));
    // An empty response would stand for a crash of the process.
    response.set_plan_digest(ComputeDigest(request.stored_plan()));
    return compiler::CheckEarlierPlan(circuit, plan);
  }
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(request.parameters()));
  std::vector<v1::KeySlice> keys(request.keys().begin(), request.keys().end());
  if (request.has_plan()) {
    KL_RETURN_IF_ERROR(
        CompilePlan(circuit, parameters, keys, request.plan(), *response.mutable_plan()));
    response.set_plan_digest(ComputeDigest(response.plan()));
    return absl::OkStatus();
  }
  const auto added_keys = compiler::SelectKeys(std::span(&circuit, 1), parameters, keys);
  KL_RETURN_IF_ERROR(RedactModelError(circuit, parameters.GetName(), added_keys.status()));
  response.mutable_selection()->mutable_keys()->Assign(added_keys->begin(), added_keys->end());
  response.mutable_selection()->set_needs_public_keys(circuit.allows_public_key);
  return absl::OkStatus();
}

}  // namespace

v1::CompilationResponse ExecuteCompilation(const v1::CompilationRequest& request) {
  v1::CompilationResponse response;
  const absl::Status status = FillResponse(request, response);
  if (!status.ok()) *response.mutable_error() = ToErrorProto(status);
  return response;
}

}  // namespace keylease::gateway
