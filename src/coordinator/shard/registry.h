// The records of a shard's tenants.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "coordinator/message_checksum.h"
#include "coordinator/shard/audit_events.h"
#include "coordinator/shard/records.h"
#include "coordinator/shard/shard_context.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

// Returns `settings` with a value in every field.
v1::TenantSettings AddDefaults(const v1::TenantSettings& settings);
// Whether no operator has chosen the tenant's quotas of stored inputs and results.
bool HasDefaultStorageQuotas(const v1::TenantRecord& tenant);

// Each mutating method queues the commit of its change. Records keep their addresses.
class Registry {
 public:
  using UsageChecksum = MessageChecksum<v1::TenantRecord, ComputeUsageChecksum>;

  // Moves the tenants out of `records`. They must be durable, and have complete settings.
  Registry(const ShardContext& context, ShardRecords& records);
  ~Registry() { log_.SealBatch(); }

  // These three concern the changes other than the usage of jobs.
  void MarkChanged(const std::string& tenant);
  Task<void> WaitForChanges();
  std::set<std::string> TakeChangedTenants() { return std::exchange(changed_tenants_, {}); }

  std::map<std::string, v1::TenantRecord>& GetTenants() { return tenants_; }
  const std::map<std::string, v1::TenantRecord>& GetTenants() const { return tenants_; }
  absl::StatusOr<v1::TenantRecord*> FindTenant(const std::string& name);
  // Also refuses a deleted tenant, an invalid certificate and an operation beyond its role.
  absl::StatusOr<v1::TenantRecord*> AuthorizeTenant(const v1::TenantRequest& request);
  // The part of AuthorizeTenant that can change while a tenant's request waits.
  static absl::Status CheckCertificate(const v1::TenantRecord& tenant, std::string_view serial);
  absl::StatusOr<v1::TenantRecord*> CreateTenant(const v1::CreateTenantRequest& request);
  absl::StatusOr<v1::TenantRecord*> UpdateTenant(const v1::UpdateTenantRequest& request);
  // Raises the periods of each record that has been rolled back to the acknowledged ones.
  void ReapplyAcknowledgedRetention();
  // Exhausts each target under which the ledger shows published outputs that the record lacks.
  void ReapplyPublishedTargets();
  // Ends the session if the record has changed since its last commit or ChangeUsage, so
  // that a flipped bit does not become durable. Call it before each change that CommitTenant
  // follows, and before the record is saved elsewhere or decides a deletion.
  void VerifyTenant(const v1::TenantRecord& tenant);
  // `events` describe the change, and are part of its commit.
  void CommitTenant(v1::TenantRecord& tenant, std::vector<v1::AuditEvent> events = {});

  // Increments the tenant's revision, and adds the fields that jobs change to the open batch, as
  // they are at its seal. They may change for as long as the result exists.
  UsageChecksum::Change ChangeUsage(v1::TenantRecord& tenant);
  // For BatchLog::Checkpoint: the usage and the audit events.
  void CopyExpiringRecords();

  RecentAuditEvents& GetAuditEvents() { return audit_events_; }
  BatchLog& GetBatchLog() { return log_; }

 private:
  struct UsageRecord {
    LogPosition position;
    bool is_in_open_batch = false;
    size_t published_target_count = 0;
  };
  struct Checksums {
    explicit Checksums(v1::TenantRecord& tenant) : usage(tenant), other_fields(tenant) {}

    UsageChecksum usage;
    MessageChecksum<v1::TenantRecord, ComputeChecksumWithoutUsage> other_fields;
  };

  // Ends the session unless `is_intact`.
  void CheckIntact(const v1::TenantRecord& tenant, bool is_intact);
  // Refuses a revocation or a deletion that the records lack if etcd has been rolled back.
  absl::Status CheckLedger(const v1::TenantRequest& request) const;
  void AddLastChanges();
  void DeleteTenant(v1::TenantRecord& tenant);
  // `set` is the result of `request`. The caller commits it, with the `events` that remain.
  void ReplaceCertificates(v1::TenantRecord& tenant, v1::CertificateSet set,
                           const v1::UpdateTenantRequest& request,
                           std::vector<v1::AuditEvent>& events);
  void RaiseRetentionRevision(v1::TenantRecord& tenant) const;

  const ShardContext& context_;
  std::map<std::string, v1::TenantRecord> tenants_;
  absl::flat_hash_map<const v1::TenantRecord*, UsageRecord> usage_records_;
  absl::node_hash_map<const v1::TenantRecord*, Checksums> checksums_;
  std::vector<const v1::TenantRecord*> tenants_with_new_usage_;
  BatchLog log_{context_.runtime, context_.session, [this] { AddLastChanges(); }};
  RecentAuditEvents audit_events_;
  std::set<std::string> changed_tenants_;
  Condition changed_;
};

}  // namespace keylease::coordinator
