// Stores tenants' circuits, and compiles them into stored plans.
#pragma once

#include <string>
#include <vector>

#include "compiler/compiler.h"
#include "gateway/call.h"
#include "keylease/v1/compilation.pb.h"

namespace keylease::gateway {

struct CircuitSummary {
  std::string name;
  std::string digest;
  bool has_switch_key = false;
};

// A tenant's turn to compile, and its charge for the memory. Pool work captures it, because a
// cancellation does not stop the compiler.
struct CompilationReservation {
  WeightedQueue::Permit permit;
  MemoryQuota::Charge charge;
};

Task<absl::StatusOr<CompilationReservation>> ReserveCompilation(Backend& backend,
                                                                std::string tenant,
                                                                uint64_t json_size);

enum class CompilerRuns {
  kOne,
  // For a response that is stored. A flipped bit in the compiler can give a plausible wrong plan.
  kTwoThatAgree,
};

// Runs the compiler in the turn that `reservation` holds. An error is transient. A refusal, also
// for lack of memory, is in the response.
Task<absl::StatusOr<v1::CompilationResponse>> RunCompiler(Backend& backend, std::string tenant,
                                                          CompilationReservation reservation,
                                                          v1::CompilationRequest request,
                                                          CompilerRuns runs = CompilerRuns::kOne);

// What selects one of a circuit's plans, besides the keys.
struct PlanVariant {
  compiler::Objective objective = compiler::Objective::kKeyAware;
  // From plan::GetBatchClass.
  uint64_t batch_class = 0;
};

// Parses `json` in the caller's turn to compile, and fails as compiler::ParseCircuit does.
Task<absl::StatusOr<CircuitSummary>> SummarizeCircuit(Call& call, Buffer json);

// Returns all of the tenant's circuits or plans with `prefix`, except those that are being deleted.
Task<absl::StatusOr<std::vector<v1::ObjectReference>>> ListDefinitions(
    Backend& backend, const v1::TenantRecord& tenant, std::string prefix);

// Stores `content` unless it is new and exceeds the tenant's
// circuit quota.
Task<absl::StatusOr<v1::ObjectReference>> PutWithinQuota(Backend& backend,
                                                         const v1::TenantRecord& tenant,
                                                         std::string name, Buffer content);

// Returns the stored plan of the circuit `source` for the tenant's current keys. All calls that
// wait for it share its compilation, and the gateway remembers a refusal too. Other gateways, and
// later generations with the same set of keys, find the plan without a compilation.
Task<absl::StatusOr<v1::ObjectReference>> GetOrCompilePlan(Backend& backend,
                                                           const v1::TenantRecord& tenant,
                                                           const v1::ObjectReference& source,
                                                           PlanVariant variant);

// Stores the plan of `header` if one of the tenant's circuits compiles to it for the current keys,
// and returns whether one does. It stores no other plan.
Task<absl::StatusOr<bool>> RecompilePlan(Backend& backend, const v1::TenantRecord& tenant,
                                         const v1::JobHeader& header);

// Fails as compiler::CheckEarlierPlan does if the stored `plan` of the tenant needs that check. The
// gateway remembers the outcome.
Task<absl::Status> CheckEarlierPlan(Backend& backend, std::string tenant_name, const v1::Plan& plan,
                                    const v1::ObjectReference& reference, Buffer plan_bytes);

// Whether the circuit `source` compiles for the keys of `manifest`, and is not a withdrawn model.
// Stores no plan.
Task<absl::StatusOr<bool>> CanRun(Backend& backend, const v1::TenantRecord& tenant,
                                  const v1::ObjectReference& source,
                                  const v1::ObjectReference& manifest);

}  // namespace keylease::gateway
