// The keys of a shard's records in etcd, and their parsing.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "metadata/mutation.h"

namespace keylease::coordinator {

// The key PREFIX TENANT[/NAME].
struct RecordKey {
  size_t GetSize() const {
    return prefix.size() + tenant.size() + (name.empty() ? 0 : 1 + name.size());
  }
  void AppendTo(std::string& text) const;
  std::string Format() const;

  std::string_view prefix;
  std::string_view tenant;
  std::string_view name;
};

// Where etcd has a record that BatchLog writes.
struct LogPosition {
  // The oldest batch on which its value depends, or 0.
  uint64_t batch_index = 0;
  bool has_own_key = false;
};

// Consecutive events of one tenant.
struct AuditRecord {
  uint64_t first_sequence = 0;
  uint64_t last_sequence = 0;
  size_t event_count = 0;
  // A serialized v1::AuditBlock.
  std::string content;
  LogPosition position;
};

// Everything that a term recovers.
struct ShardRecords {
  v1::ShardRecord shard;
  // These three are by tenant.
  std::map<std::string, v1::TenantRecord> tenants;
  std::map<std::string, v1::WatermarkRecord> watermarks;
  // No archived job has a greater identifier, apart from those with a time in the future.
  std::map<std::string, std::string> greatest_archived_ids;
  // By tenant, the revision of the last PutTenant.
  std::map<std::string, uint64_t> full_revisions;
  // The tenants whose `result_bytes` has not been recounted since a loss of metadata.
  std::set<std::string> pending_recounts;
  std::vector<v1::JobRecord> jobs;
  // By tenant, in order of sequence.
  std::map<std::string, std::deque<AuditRecord>> audit_events;
};

absl::StatusOr<v1::JobRecord> ParseJobRecord(std::string_view bytes);
// `snapshot` must have no batch; see ExpandBatches.
absl::StatusOr<ShardRecords> ParseShardRecords(const metadata::Snapshot& snapshot);
// Returns an empty record if the snapshot has none.
absl::StatusOr<v1::ShardRecord> ParseShardRecord(const metadata::Snapshot& snapshot);

// A shard's records, divided by the state of their tenant.
struct PartitionedRecords {
  ShardRecords owned;
  // The frozen tenants and the stubs, by name.
  std::map<std::string, v1::TenantRecord> departed_tenants;
  // What an interrupted import or release has left: keys of a tenant that is absent or a stub.
  std::vector<std::string> orphaned_keys;
};
absl::StatusOr<PartitionedRecords> PartitionRecords(metadata::Snapshot snapshot);
// Returns the tenant's records other than its TenantRecord. Their keys are KIND/TENANT[/...].
metadata::Snapshot SelectTenantRecords(metadata::Snapshot snapshot, const std::string& tenant);

// Widens the record's range of future identifiers, or starts a new one if the last has passed.
void AddFutureId(const std::string& job_id, const std::string& greatest_archived_id,
                 v1::WatermarkRecord& record);

RecordKey MakeJobKey(std::string_view tenant, std::string_view job_id);
// `name` comes from FormatAuditName.
RecordKey MakeAuditKey(std::string_view tenant, std::string_view name);
std::string FormatAuditName(const AuditRecord& record);
RecordKey MakeUsageKey(std::string_view tenant);
// Only the fields that jobs change. They override those of the last PutTenant.
std::string SerializeUsage(const v1::TenantRecord& tenant);
// The CRC-32C of those fields, and of the others.
uint32_t ComputeUsageChecksum(const v1::TenantRecord& tenant);
uint32_t ComputeChecksumWithoutUsage(v1::TenantRecord tenant);

// Each returns the mutation that stores its argument.
metadata::Mutation PutShard(const v1::ShardRecord& shard);
metadata::Mutation PutTenant(const v1::TenantRecord& tenant);
metadata::Mutation PutWatermark(const std::string& tenant, v1::WatermarkRecord record);
metadata::Mutation PutGreatestArchivedId(const std::string& tenant, const std::string& job_id);
metadata::Mutation PutPendingRecount(const std::string& tenant);
metadata::Mutation DeletePendingRecount(const std::string& tenant);

// These three are for a takeover. Later, the shard's BatchLog writes such records.
metadata::Mutation PutJob(const v1::JobRecord& job);
metadata::Mutation DeleteJobRecord(const v1::JobRecord& job);
// Sets `result_bytes` to `byte_count`, and returns the mutations that end the tenant's recount.
std::vector<metadata::Mutation> FinishRecount(uint64_t byte_count, v1::TenantRecord& tenant);

inline const std::string& GetTenantName(const v1::JobRecord& job) {
  return job.header().identity().tenant();
}
inline bool IsStub(const v1::TenantRecord& tenant) {
  return tenant.location().state() == v1::TenantLocation::STUB;
}
inline bool HasOutcome(const v1::JobRecord& job) { return job.state() != v1::JOB_STATE_QUEUED; }

}  // namespace keylease::coordinator
