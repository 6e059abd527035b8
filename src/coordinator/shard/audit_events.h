// Builds audit events, and holds them from their commit until AuditArchive has stored them.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/container/node_hash_map.h"
#include "coordinator/shard/batch_log.h"
#include "keylease/v1/audit.pb.h"

namespace keylease::coordinator {

// The values of AuditEvent.certificate that are not serial numbers.
inline constexpr char kOperatorCertificate[] = "operator";
inline constexpr char kServiceCertificate[] = "service";

v1::AuditEvent MakeEvent(v1::AuditAction action, std::string_view certificate, std::string target,
                         std::string detail = {});
v1::AuditEvent MakeCircuitEvent(v1::AuditAction action, std::string_view certificate,
                                const std::string& name, const std::string& digest);

// An event is in the commit of the change that it describes, or in the commit that a read waits
// for. So a crash loses it only together with that change, and before any response. A tenant's
// events of one batch are one record.
class RecentAuditEvents {
 public:
  // Moves the events out of `records`.
  RecentAuditEvents(Runtime& runtime, BatchLog& log, ShardRecords& records);

  // Gives `event` its sequence and time, and adds it to the open batch.
  void AddEvent(const v1::TenantRecord& tenant_record, v1::AuditEvent& event);
  // Call it before each seal.
  void SaveNewEvents();

  // Those of sealed batches, in order of sequence. The reference stays valid.
  const std::deque<AuditRecord>& GetRecords(const std::string& tenant) {
    return tenants_[tenant].records;
  }
  void RemoveOldestRecord(const std::string& tenant_name);
  // For BatchLog::Checkpoint.
  void CopyExpiringRecords(const std::string& tenant);

  // Bounds etcd's size while the tenant's home group takes no writes. Fails with UNAVAILABLE.
  // Only the calls that add an event and free no space need it.
  absl::Status CheckCapacity(const std::string& tenant);
  // For a read of a result that CheckCapacity refuses. Returns whether it needs an event, which a
  // certificate's repeated read of one part does not. Fails with UNAVAILABLE at twice the capacity.
  absl::StatusOr<bool> AdmitExcessRead(const std::string& tenant, std::string_view certificate,
                                       std::string_view job_id, uint32_t part_index);

 private:
  struct Tenant {
    std::deque<AuditRecord> records;
    // Its events in the open batch.
    AuditRecord new_record;
    // These two include `new_record`.
    uint64_t last_sequence = 0;
    size_t event_count = 0;
    // The arguments of AdmitExcessRead since the tenant was last below its capacity.
    absl::flat_hash_set<std::string> excess_reads;
  };

  Runtime& runtime_;
  BatchLog& log_;
  // By name.
  absl::node_hash_map<std::string, Tenant> tenants_;
  // Those with events in the open batch.
  std::vector<std::pair<const std::string, Tenant>*> changed_tenants_;
};

}  // namespace keylease::coordinator
