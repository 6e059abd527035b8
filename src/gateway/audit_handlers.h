// The gateway's call for the audit log.
#pragma once

#include "gateway/call.h"
#include "keylease/v1/audit.pb.h"

namespace keylease::gateway {

Task<absl::StatusOr<v1::ListAuditEventsResponse>> ListAuditEvents(
    Call& call, v1::ListAuditEventsRequest request);

}  // namespace keylease::gateway
