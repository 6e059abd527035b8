// Builds audit events, and holds them from their commit until AuditArchive has stored them.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "coordinator/shard/records.h"
#include "keylease/v1/audit.pb.h"
#include "runtime/runtime.h"

namespace keylease::coordinator {

// The values of AuditEvent.certificate that are not serial numbers.
inline constexpr char kOperatorCertificate[] = "operator";
inline constexpr char kServiceCertificate[] = "service";

v1::AuditEvent MakeEvent(v1::AuditAction action, std::string_view certificate, std::string target,
                         std::string detail = {});
v1::AuditEvent MakeCircuitEvent(v1::AuditAction action, std::string_view certificate,
                                const std::string& name, const std::string& digest);

// An event is one etcd record in the commit of the change that it describes, or in the commit that
// a read waits for. So a crash loses it only together with that change, and before any response.
class RecentAuditEvents {
 public:
  // Moves the events out of `records`.
  RecentAuditEvents(Runtime& runtime, ShardRecords& records)
      : runtime_(runtime), events_(std::move(records.audit_events)) {}

  // Gives `event` its sequence and time. The caller commits the result before it suspends.
  [[nodiscard]] metadata::Mutation AddEvent(const v1::TenantRecord& tenant, v1::AuditEvent event);

  // In order of sequence. The reference stays valid.
  std::deque<AuditRecord>& GetEvents(const std::string& tenant) { return events_[tenant]; }

  // Bounds etcd's size while the tenant's home group takes no writes. Fails with UNAVAILABLE.
  absl::Status CheckCapacity(const std::string& tenant);

 private:
  Runtime& runtime_;
  // By tenant.
  std::map<std::string, std::deque<AuditRecord>> events_;
};

}  // namespace keylease::coordinator
