#include "gateway/audit_handlers.h"

#include <fmt/format.h>

#include "base/identifiers.h"
#include "tenancy/tenant_id.h"

namespace keylease::gateway {

Task<absl::StatusOr<v1::ListAuditEventsResponse>> ListAuditEvents(
    Call& call, v1::ListAuditEventsRequest request) {
  const std::string tenant = request.tenant().empty() ? call.caller.name : request.tenant();
  if (tenant != call.caller.name && call.caller.role != Role::kOperator) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        fmt::format("tenant {} cannot read the audit log of {}", call.caller.name,
                                    QuoteText(tenant)));
  }
  KL_CO_RETURN_IF_ERROR(ValidateTenantId(tenant));
  v1::TenantRequest listing;
  listing.set_tenant(tenant);
  listing.set_list_audit_events(request.start_after_sequence());
  KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(listing)));
  co_return std::move(*reply.mutable_audit_page());
}

}  // namespace keylease::gateway
