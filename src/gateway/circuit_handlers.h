// The gateway's calls for the tenant, its circuits and their plans. They block.
#pragma once

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// Completes `commit` with the pending circuits that its manifest can run. Returns MISSING_KEY if a
// circuit that runs now would stop.
absl::Status CheckCircuits(const CallContext& call, const v1::TenantRecord& tenant,
                           v1::TenantRequest::CommitManifest& commit);

absl::Status GetTenant(const CallContext& call, const v1::GetTenantRequest& request,
                       v1::GetTenantResponse& response);
absl::Status RegisterCircuit(const CallContext& call, const v1::RegisterCircuitRequest& request,
                             v1::RegisterCircuitResponse& response);
absl::Status GetCircuit(const CallContext& call, const v1::GetCircuitRequest& request,
                        v1::GetCircuitResponse& response);
absl::Status GetPlan(const CallContext& call, const v1::GetPlanRequest& request,
                     v1::GetPlanResponse& response);

}  // namespace keylease::gateway
