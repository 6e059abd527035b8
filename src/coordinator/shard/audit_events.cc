#include "coordinator/shard/audit_events.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"
#include "coordinator/shard/wire_fields.h"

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

RecentAuditEvents::RecentAuditEvents(Runtime& runtime, BatchLog& log, ShardRecords& records)
    : runtime_(runtime), log_(log) {
  for (auto& [name, events] : records.audit_events) {
    Tenant& tenant = tenants_[name];
    tenant.records = std::move(events);
    for (const AuditRecord& record : tenant.records) {
      tenant.last_sequence = record.last_sequence;
      tenant.event_count += record.event_count;
    }
  }
}

void RecentAuditEvents::AddEvent(const v1::TenantRecord& tenant_record, v1::AuditEvent& event) {
  auto& entry = *tenants_.try_emplace(tenant_record.name()).first;
  Tenant& tenant = entry.second;
  event.set_unix_ms(runtime_.GetUnixMilliseconds());
  tenant.last_sequence = std::max({tenant_record.archived_audit_sequence() + 1,
                                   tenant.last_sequence + 1, event.unix_ms() * 1000});
  event.set_sequence(tenant.last_sequence);
  ++tenant.event_count;
  AuditRecord& record = tenant.new_record;
  if (record.event_count++ == 0) {
    log_.JoinBatch();
    changed_tenants_.push_back(&entry);
    record.first_sequence = event.sequence();
    v1::AuditBlock version;
    version.set_format_version(kAuditBlockVersion);
    version.SerializeToString(&record.content);
  }
  record.last_sequence = event.sequence();
  const size_t previous_size = record.content.size();
  AppendMessageField(v1::AuditBlock::kEventsFieldNumber, event, record.content);
  log_.ReserveBytes(record.content.size() - previous_size);
}

void RecentAuditEvents::SaveNewEvents() {
  for (auto* entry : changed_tenants_) {
    auto& [name, tenant] = *entry;
    // The copy has no spare capacity, and the original keeps its buffer.
    AuditRecord& record = tenant.records.emplace_back(tenant.new_record);
    tenant.new_record.event_count = 0;
    log_.Put(MakeAuditKey(name, FormatAuditName(record)), record.content, record.position);
  }
  changed_tenants_.clear();
}

void RecentAuditEvents::RemoveOldestRecord(const std::string& tenant_name) {
  Tenant& tenant = tenants_[tenant_name];
  const AuditRecord& record = tenant.records.front();
  log_.Delete(MakeAuditKey(tenant_name, FormatAuditName(record)), record.position);
  tenant.event_count -= record.event_count;
  tenant.records.pop_front();
  if (tenant.event_count < kMaxRecentEventCount) tenant.excess_reads = {};
}

void RecentAuditEvents::CopyExpiringRecords(const std::string& tenant) {
  std::deque<AuditRecord>& records = tenants_[tenant].records;
  auto record = std::ranges::partition_point(
      records, [](const AuditRecord& entry) { return entry.position.has_own_key; });
  for (; record != records.end() && log_.IsExpiring(record->position); ++record) {
    log_.CopyRecord(MakeAuditKey(tenant, FormatAuditName(*record)), record->content,
                    record->position);
  }
}

absl::Status RecentAuditEvents::CheckCapacity(const std::string& tenant) {
  if (tenants_[tenant].event_count < kMaxRecentEventCount) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("the audit log of tenant {} has {} events that the stores have not "
                               "taken; delete jobs, or ask an operator to free space in the stores",
                               tenant, tenants_[tenant].event_count));
}

absl::StatusOr<bool> RecentAuditEvents::AdmitExcessRead(const std::string& tenant,
                                                        std::string_view certificate,
                                                        std::string_view job_id,
                                                        uint32_t part_index) {
  Tenant& state = tenants_[tenant];
  std::string key = fmt::format("{}/{}/{}", certificate, job_id, part_index);
  if (state.excess_reads.contains(key)) return false;
  if (state.event_count >= 2 * kMaxRecentEventCount) return CheckCapacity(tenant);
  state.excess_reads.insert(std::move(key));
  return true;
}

}  // namespace keylease::coordinator
