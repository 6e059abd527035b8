// The deletion of circuits, and the model catalog as a tenant uses it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/identifiers.h"
#include "client/connection/gateway_pool.h"
#include "keylease/v1/plan.pb.h"
#include "tenancy/circuit_revisions.h"

namespace keylease::client {

// Sends a registration, subscription or deletion so that no delayed attempt undoes a later change.
template <typename Request, typename Response>
absl::StatusOr<Response> ChangeCircuit(GatewayPool& gateways,
                                       GatewayPool::Method<Request, Response> method,
                                       Request request) {
  request.set_request_id(GenerateNonzeroNumber());
  absl::StatusOr<Response> response;
  do {
    KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant,
                        gateways.Call(&GatewayPool::Calls::GetTenant, v1::GetTenantRequest()));
    // The refusal had another cause than a concurrent change.
    if (GetSeenRevision(request) == tenant.circuit_revision()) break;
    request.set_seen_circuit_revision(tenant.circuit_revision());
    response = gateways.Call(method, request);
  } while (HasErrorCode(response.status(), ErrorCode::kFailedPrecondition));
  return response;
}

// Deletes the name and its stored versions, or fails with NOT_FOUND. Accepted jobs finish, and
// results stay readable.
absl::Status DeleteCircuit(GatewayPool& gateways, const std::string& circuit_name);

absl::StatusOr<v1::ModelList> ListCatalog(GatewayPool& gateways);

// A `version` of zero is as in ModelSelector.
absl::StatusOr<v1::ModelSelector> MakeModelSelector(const std::string& name, uint32_t version);

// Makes `name` mean this version of the catalog's model, or the newest one if `version` is zero. As
// with a registration, a version that the current keys cannot run waits for KeyService to add keys.
absl::StatusOr<v1::CatalogModel> SubscribeCircuit(GatewayPool& gateways, const std::string& name,
                                                  uint32_t version);

// The report of `circuit compile` for what a subscriber has of a plan, with its known answers.
absl::StatusOr<nlohmann::json> DescribeInterface(const v1::Plan& interface);

}  // namespace keylease::client
