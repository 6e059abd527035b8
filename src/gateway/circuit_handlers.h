// The gateway's calls for the tenant, its circuits and their plans.
#pragma once

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// Completes `commit` with the pending circuits that its manifest can run. Returns MISSING_KEY if a
// circuit that runs now would stop.
Task<absl::Status> CheckCircuits(Backend& backend, const v1::TenantRecord& tenant,
                                 v1::TenantRequest::CommitManifest& commit);

Task<absl::StatusOr<v1::GetTenantResponse>> GetTenant(Call& call, v1::GetTenantRequest request);
Task<absl::StatusOr<v1::RegisterCircuitResponse>> RegisterCircuit(
    Call& call, v1::RegisterCircuitRequest request);
Task<absl::StatusOr<v1::GetCircuitResponse>> GetCircuit(Call& call, v1::GetCircuitRequest request);
Task<absl::StatusOr<v1::GetPlanResponse>> GetPlan(Call& call, v1::GetPlanRequest request);

}  // namespace keylease::gateway
