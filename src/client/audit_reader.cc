#include "client/audit_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <tuple>

#include "absl/strings/ascii.h"
#include "base/identifiers.h"

namespace keylease::client {
namespace {

// The last event of a page. Events are in order of sequence, and then of tenant.
struct Position {
  uint64_t sequence = 0;
  std::string tenant_id;
};

absl::StatusOr<Position> ParsePageToken(const std::string& token) {
  Position position;
  if (token.empty()) return position;
  const char* const end = token.data() + token.size();
  const auto [separator, error] = std::from_chars(token.data(), end, position.sequence);
  if (error != std::errc() || position.sequence == 0 || separator == end || *separator != '-') {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("{} is not the next_page_token of an audit listing", QuoteText(token)));
  }
  position.tenant_id.assign(separator + 1, end);
  return position;
}

// Appends the tenant's events after `position`, until it has more than the query's limit.
absl::Status ReadTenantEvents(GatewayPool& gateways, const AuditQuery& query,
                              const std::string& tenant_id, const Position& position,
                              std::vector<TenantAuditEvent>& events) {
  // No event's sequence is below its time in microseconds.
  const uint64_t first_sequence =
      std::max<uint64_t>({1, query.since_unix_ms * 1000,
                          position.sequence + (tenant_id <= position.tenant_id ? 1 : 0)});
  v1::ListAuditEventsRequest request;
  request.set_tenant(tenant_id);
  request.set_start_after_sequence(first_sequence - 1);
  const size_t first_index = events.size();
  for (bool has_more = true; has_more;) {
    KL_ASSIGN_OR_RETURN(auto page, gateways.Call(&GatewayPool::Calls::ListAuditEvents, request));
    for (v1::AuditEvent& event : *page.mutable_events()) {
      request.set_start_after_sequence(event.sequence());
      if (event.unix_ms() >= query.since_unix_ms)
        events.push_back({page.tenant(), std::move(event)});
    }
    has_more = page.has_more() &&
               (query.max_event_count == 0 || events.size() - first_index <= query.max_event_count);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<AuditPage> ListAuditEvents(GatewayPool& gateways, const AuditQuery& query) {
  KL_ASSIGN_OR_RETURN(const Position position, ParsePageToken(query.page_token));
  AuditPage page;
  for (const std::string& tenant_id :
       query.tenant_ids.empty() ? std::vector<std::string>(1) : query.tenant_ids) {
    const auto previous_count = std::ssize(page.events);
    KL_RETURN_IF_ERROR(ReadTenantEvents(gateways, query, tenant_id, position, page.events));
    std::ranges::inplace_merge(
        page.events, page.events.begin() + previous_count, {}, [](const TenantAuditEvent& entry) {
          return std::tuple<uint64_t, const std::string&>(entry.event.sequence(), entry.tenant_id);
        });
    if (query.max_event_count == 0 || page.events.size() <= query.max_event_count) continue;
    page.events.resize(query.max_event_count);
    const TenantAuditEvent& last = page.events.back();
    page.next_page_token = fmt::format("{}-{}", last.event.sequence(), last.tenant_id);
  }
  return page;
}

std::string GetActionName(v1::AuditAction action) {
  constexpr std::string_view kPrefix = "AUDIT_ACTION_";
  if (!v1::AuditAction_IsValid(action)) return fmt::format("action_{}", static_cast<int>(action));
  return absl::AsciiStrToLower(v1::AuditAction_Name(action).substr(kPrefix.size()));
}

}  // namespace keylease::client
