#include "coordinator/shard/records.h"

#include <fmt/format.h>

#include "base/crc32c.h"
#include "base/deterministic_serialization.h"
#include "base/format_version.h"
#include "coordinator/message_checksum.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

using metadata::Mutation;

constexpr char kShardKey[] = "cell";
constexpr char kTenantPrefix[] = "tenants/";
// Sorts after kTenantPrefix, so that the tenant is parsed first.
constexpr char kUsagePrefix[] = "usage/";
constexpr char kWatermarkPrefix[] = "horizons/";
constexpr char kArchivedPrefix[] = "archived/";
constexpr char kRecountPrefix[] = "recounts/";
constexpr char kJobPrefix[] = "jobs/";
constexpr char kAuditPrefix[] = "audit/";

std::string FormatJobKey(const v1::JobRecord& job) {
  return MakeJobKey(GetTenantName(job), job.header().job_id()).Format();
}

absl::StatusOr<AuditRecord> ParseAuditRecord(const std::string& content) {
  KL_ASSIGN_OR_RETURN(const auto block,
                      ParseVersioned<v1::AuditBlock, kAuditBlockVersion>("audit record", content));
  if (block.events().empty()) return MakeError(ErrorCode::kDataLoss, "audit record has no event");
  return AuditRecord{.first_sequence = block.events(0).sequence(),
                     .last_sequence = block.events().rbegin()->sequence(),
                     .event_count = static_cast<size_t>(block.events_size()),
                     .content = content,
                     .position = {.has_own_key = true}};
}

void CopyUsage(const v1::TenantRecord& source, v1::TenantRecord& target) {
  target.set_revision(source.revision());
  target.set_result_bytes(source.result_bytes());
  *target.mutable_secret_usage() = source.secret_usage();
  *target.mutable_usage() = source.usage();
  target.set_archived_audit_sequence(source.archived_audit_sequence());
}

absl::Status AddRecord(const std::string& key, const std::string& value, ShardRecords& records) {
  const std::string name = key.substr(key.find('/') + 1);
  if (key == kShardKey) {
    KL_ASSIGN_OR_RETURN(
        records.shard, ParseVersioned<v1::ShardRecord, kShardRecordVersion>("shard record", value));
  } else if (key.starts_with(kTenantPrefix) || key.starts_with(kUsagePrefix)) {
    KL_ASSIGN_OR_RETURN(const auto record, ParseVersioned<v1::TenantRecord, kTenantRecordVersion>(
                                               "tenant record", value));
    const auto [tenant, is_new] = records.tenants.try_emplace(name, record);
    if (is_new) records.full_revisions[name] = record.revision();
    if (!is_new && record.revision() > tenant->second.revision()) CopyUsage(record, tenant->second);
  } else if (key.starts_with(kWatermarkPrefix)) {
    KL_ASSIGN_OR_RETURN(
        records.watermarks[name],
        ParseVersioned<v1::WatermarkRecord, kWatermarkRecordVersion>("watermark record", value));
  } else if (key.starts_with(kArchivedPrefix)) {
    records.greatest_archived_ids[name] = value;
  } else if (key.starts_with(kRecountPrefix)) {
    records.pending_recounts.insert(name);
  } else if (key.starts_with(kAuditPrefix)) {
    KL_ASSIGN_OR_RETURN(records.audit_events[name.substr(0, name.find('/'))].emplace_back(),
                        ParseAuditRecord(value));
  } else if (key.starts_with(kJobPrefix)) {
    KL_ASSIGN_OR_RETURN(records.jobs.emplace_back(), ParseJobRecord(value));
  }
  return absl::OkStatus();
}

// Returns an empty name for the shard record.
std::string_view GetTenantOfKey(std::string_view key) {
  const size_t separator = key.find('/');
  if (separator == std::string_view::npos) return {};
  key.remove_prefix(separator + 1);
  return key.substr(0, key.find('/'));
}

}  // namespace

absl::StatusOr<v1::JobRecord> ParseJobRecord(std::string_view bytes) {
  return ParseVersioned<v1::JobRecord, kJobRecordVersion>("job record", bytes);
}

absl::StatusOr<v1::ShardRecord> ParseShardRecord(const metadata::Snapshot& snapshot) {
  const auto [begin, end] = snapshot.equal_range(kShardKey);
  KL_ASSIGN_OR_RETURN(ShardRecords records, ParseShardRecords({begin, end}));
  return std::move(records.shard);
}

absl::StatusOr<PartitionedRecords> PartitionRecords(metadata::Snapshot snapshot) {
  KL_ASSIGN_OR_RETURN(const ShardRecords all,
                      ParseShardRecords({snapshot.lower_bound(kTenantPrefix),
                                         snapshot.lower_bound(GetPrefixEnd(kTenantPrefix))}));
  PartitionedRecords records;
  for (auto entry = snapshot.begin(); entry != snapshot.end();) {
    const std::string name(GetTenantOfKey(entry->first));
    const auto tenant = all.tenants.find(name);
    const v1::TenantLocation::State state =
        tenant == all.tenants.end() ? v1::TenantLocation::STUB : tenant->second.location().state();
    if (name.empty() || state == v1::TenantLocation::OWNED) {
      ++entry;
      continue;
    }
    if (entry->first.starts_with(kTenantPrefix)) {
      records.departed_tenants.insert(*tenant);
    } else if (state == v1::TenantLocation::STUB) {
      records.orphaned_keys.push_back(entry->first);
    }
    entry = snapshot.erase(entry);
  }
  KL_ASSIGN_OR_RETURN(records.owned, ParseShardRecords(snapshot));
  return records;
}

metadata::Snapshot SelectTenantRecords(metadata::Snapshot snapshot, const std::string& tenant) {
  std::erase_if(snapshot, [&](const auto& entry) {
    return GetTenantOfKey(entry.first) != tenant || entry.first.starts_with(kTenantPrefix);
  });
  return snapshot;
}

absl::StatusOr<ShardRecords> ParseShardRecords(const metadata::Snapshot& snapshot) {
  ShardRecords records;
  records.shard.set_format_version(kShardRecordVersion);
  for (const auto& [key, value] : snapshot) {
    KL_RETURN_IF_ERROR(AddContext(AddRecord(key, value, records), key));
  }
  return records;
}

void AddFutureId(const std::string& job_id, const std::string& greatest_archived_id,
                 v1::WatermarkRecord& record) {
  const bool has_range = record.greatest_future_id() > greatest_archived_id;
  if (!has_range || job_id < record.least_future_id()) record.set_least_future_id(job_id);
  if (job_id > record.greatest_future_id()) record.set_greatest_future_id(job_id);
}

void RecordKey::AppendTo(std::string& text) const {
  text.append(prefix).append(tenant);
  if (!name.empty()) text.append(1, '/').append(name);
}

std::string RecordKey::Format() const {
  std::string text;
  text.reserve(GetSize());
  AppendTo(text);
  return text;
}

RecordKey MakeJobKey(std::string_view tenant, std::string_view job_id) {
  return {kJobPrefix, tenant, job_id};
}

RecordKey MakeAuditKey(std::string_view tenant, std::string_view name) {
  return {kAuditPrefix, tenant, name};
}

std::string FormatAuditName(const AuditRecord& record) {
  return fmt::format("{:016x}", record.last_sequence);
}

RecordKey MakeUsageKey(std::string_view tenant) { return {kUsagePrefix, tenant}; }

std::string SerializeUsage(const v1::TenantRecord& tenant) {
  v1::TenantRecord usage;
  usage.set_format_version(kTenantRecordVersion);
  CopyUsage(tenant, usage);
  return usage.SerializeAsString();
}

// Each job calls this, so it avoids the copy of SerializeUsage.
uint32_t ComputeUsageChecksum(const v1::TenantRecord& tenant) {
  uint32_t checksum = 0;
  const auto add_value = [&](uint64_t value) {
    checksum = ExtendCrc32c(checksum, {reinterpret_cast<const char*>(&value), sizeof(value)});
  };
  add_value(tenant.revision());
  add_value(tenant.result_bytes());
  for (const v1::SecretUsage& usage : tenant.secret_usage())
    add_value(ComputeMessageChecksum(usage));
  add_value(ComputeMessageChecksum(tenant.usage()));
  add_value(tenant.archived_audit_sequence());
  return checksum;
}

uint32_t ComputeChecksumWithoutUsage(v1::TenantRecord tenant) {
  CopyUsage(v1::TenantRecord::default_instance(), tenant);
  return ComputeMessageChecksum(tenant);
}

Mutation PutShard(const v1::ShardRecord& shard) {
  return Mutation::Put(kShardKey, shard.SerializeAsString());
}

Mutation PutTenant(const v1::TenantRecord& tenant) {
  return Mutation::Put(kTenantPrefix + tenant.name(), SerializeDeterministically(tenant));
}

Mutation PutWatermark(const std::string& tenant, v1::WatermarkRecord record) {
  record.set_format_version(kWatermarkRecordVersion);
  return Mutation::Put(kWatermarkPrefix + tenant, record.SerializeAsString());
}

Mutation PutGreatestArchivedId(const std::string& tenant, const std::string& job_id) {
  return Mutation::Put(kArchivedPrefix + tenant, job_id);
}

Mutation PutPendingRecount(const std::string& tenant) {
  return Mutation::Put(kRecountPrefix + tenant, "1");
}

Mutation DeletePendingRecount(const std::string& tenant) {
  return Mutation::Delete(kRecountPrefix + tenant);
}

std::vector<Mutation> FinishRecount(uint64_t byte_count, v1::TenantRecord& tenant) {
  if (byte_count == tenant.result_bytes()) return {DeletePendingRecount(tenant.name())};
  tenant.set_result_bytes(byte_count);
  tenant.set_revision(tenant.revision() + 1);
  return {Mutation::Put(MakeUsageKey(tenant.name()).Format(), SerializeUsage(tenant)),
          DeletePendingRecount(tenant.name())};
}

Mutation PutJob(const v1::JobRecord& job) {
  return Mutation::Put(FormatJobKey(job), job.SerializeAsString());
}

Mutation DeleteJobRecord(const v1::JobRecord& job) { return Mutation::Delete(FormatJobKey(job)); }

}  // namespace keylease::coordinator
