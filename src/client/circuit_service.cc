#include "client/circuit_service.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "base/identifiers.h"

namespace keylease::client {
namespace {

using Calls = GatewayPool::Calls;

}  // namespace

absl::Status DeleteCircuit(GatewayPool& gateways, const std::string& circuit_name) {
  KL_RETURN_IF_ERROR(ValidateName("circuit name", circuit_name));
  // The deletion itself is idempotent, so it cannot tell a wrong name from a repetition.
  KL_ASSIGN_OR_RETURN(const auto tenant, gateways.Call(&Calls::GetTenant, v1::GetTenantRequest()));
  v1::DeleteCircuitRequest request;
  request.set_circuit_name(circuit_name);
  KL_RETURN_IF_ERROR(gateways.Call(&Calls::DeleteCircuit, request).status());
  if (absl::c_linear_search(tenant.circuit_names(), circuit_name)) return absl::OkStatus();
  return MakeError(ErrorCode::kNotFound, fmt::format("tenant {} has no circuit {}", tenant.tenant(),
                                                     QuoteText(circuit_name)));
}

}  // namespace keylease::client
