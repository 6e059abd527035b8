#include "coordinator/shard/audit_events.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kMaxRecentEventCount = 500'000;

}  // namespace

v1::AuditEvent MakeEvent(v1::AuditAction action, std::string_view certificate, std::string target,
                         std::string detail) {
  v1::AuditEvent event;
  event.set_action(action);
  event.set_certificate(std::string(certificate));
  event.set_target(std::move(target));
  if (!detail.empty()) event.set_detail(std::move(detail));
  return event;
}

v1::AuditEvent MakeCircuitEvent(v1::AuditAction action, std::string_view certificate,
                                const std::string& name, const std::string& digest) {
  v1::AuditEvent event = MakeEvent(action, certificate, name);
  event.set_circuit_name(name);
  event.set_circuit_digest(digest);
  return event;
}

metadata::Mutation RecentAuditEvents::AddEvent(const v1::TenantRecord& tenant,
                                               v1::AuditEvent event) {
  std::deque<AuditRecord>& events = events_[tenant.name()];
  const uint64_t previous_sequence =
      std::max(tenant.archived_audit_sequence(), events.empty() ? 0 : events.back().sequence);
  event.set_unix_ms(runtime_.GetUnixMilliseconds());
  const uint64_t sequence = std::max(previous_sequence + 1, event.unix_ms() * 1000);
  event.set_sequence(sequence);
  v1::AuditBlock block;
  block.set_format_version(kAuditBlockVersion);
  *block.add_events() = std::move(event);
  return PutAuditRecord(tenant.name(), events.emplace_back(sequence, block.SerializeAsString()));
}

absl::Status RecentAuditEvents::CheckCapacity(const std::string& tenant) {
  if (events_[tenant].size() < kMaxRecentEventCount) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("the audit log of tenant {} has {} events that the stores have not "
                               "taken; only deletions are served until they do",
                               tenant, kMaxRecentEventCount));
}

}  // namespace keylease::coordinator
