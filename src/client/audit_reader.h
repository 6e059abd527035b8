// Reads the audit logs of one or more tenants in one order.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/connection/gateway_pool.h"
#include "keylease/v1/audit.pb.h"

namespace keylease::client {

struct AuditQuery {
  // Tenant identifiers. Without any, the query is for the caller's own tenant.
  std::vector<std::string> tenant_ids;
  uint64_t since_unix_ms = 0;
  // Continues after the page that had this token.
  std::string page_token;
  // Zero means no limit.
  size_t max_event_count = 0;
};

struct TenantAuditEvent {
  std::string tenant_id;
  v1::AuditEvent event;
};

struct AuditPage {
  // Oldest first.
  std::vector<TenantAuditEvent> events;
  // Empty after the last page.
  std::string next_page_token;
};

absl::StatusOr<AuditPage> ListAuditEvents(GatewayPool& gateways, const AuditQuery& query);

// As in "read_result".
std::string GetActionName(v1::AuditAction action);

}  // namespace keylease::client
