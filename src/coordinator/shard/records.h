// The keys of a shard's records in etcd, and their parsing.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "metadata/mutation.h"

namespace keylease::coordinator {

struct AuditRecord {
  uint64_t sequence;
  // A serialized v1::AuditBlock of one event.
  std::string content;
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

// Each returns the mutation that stores its argument.
metadata::Mutation PutShard(const v1::ShardRecord& shard);
metadata::Mutation PutTenant(const v1::TenantRecord& tenant);
// Stores only the fields that jobs change. They override those of the last PutTenant.
metadata::Mutation PutTenantUsage(const v1::TenantRecord& tenant);
metadata::Mutation PutWatermark(const std::string& tenant, v1::WatermarkRecord record);
metadata::Mutation PutGreatestArchivedId(const std::string& tenant, const std::string& job_id);
metadata::Mutation PutPendingRecount(const std::string& tenant);
metadata::Mutation DeletePendingRecount(const std::string& tenant);
metadata::Mutation PutJob(const v1::JobRecord& job);
metadata::Mutation DeleteJobRecord(const v1::JobRecord& job);
metadata::Mutation PutAuditRecord(const std::string& tenant, const AuditRecord& record);
metadata::Mutation DeleteAuditRecord(const std::string& tenant, const AuditRecord& record);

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
