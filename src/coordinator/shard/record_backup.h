// Copies the records of the shard and its tenants to the stores, for the recovery from a loss of
// metadata. See takeover.h.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "coordinator/shard/registry.h"
#include "coordinator/shard/shard_context.h"

namespace keylease::coordinator {

// Every shard has this group.
inline constexpr uint32_t kBackupGroup = 0;
// A copy's name is one of these prefixes followed by the epoch and a revision. The greatest name
// under a prefix is the latest copy. An empty `tenant` gives the prefix of all tenants.
std::string GetShardBackupPrefix(std::string_view shard_name);
std::string GetTenantBackupPrefix(std::string_view shard_name, std::string_view tenant);

// Returns an empty record if there is no copy.
Task<absl::StatusOr<v1::ShardRecord>> ReadShardBackup(store::ObjectStore& stores,
                                                      std::string shard_name);

// If `copy` is later than etcd's `shard`, etcd has lost commits.
inline bool IsLaterShard(const v1::ShardRecord& copy, const v1::ShardRecord& shard) {
  return std::pair(copy.epoch(), copy.shard_time_ms()) >
         std::pair(shard.epoch(), shard.shard_time_ms());
}

// Whether `shard`, which is from etcd, precedes the upgrade that recorded the restore epoch of
// `copy`. A restore may then lie between them, and nothing shows whether it does.
inline bool PrecedesRestoreEpoch(const v1::ShardRecord& copy, const v1::ShardRecord& shard) {
  return !shard.store_groups().empty() && shard.store_groups(0).restore_epoch() == 0 &&
         !copy.store_groups().empty() && copy.store_groups(0).restore_epoch() != 0;
}

// Replaces the copies under `prefix`. Within an epoch, equal revisions must have equal content.
Task<absl::Status> WriteBackup(store::ObjectStore& stores, std::string prefix, uint64_t epoch,
                               uint64_t revision, std::string content);

// Copies a tenant's changed record at once, and its usage every few seconds.
class RecordBackup {
 public:
  RecordBackup(const ShardContext& context, Registry& registry);

  // Finishes once the tenant's present record is durable, in etcd and in the stores. Whatever a
  // restore from old metadata must not undo waits for this.
  Task<void> WaitUntilCopied(const v1::TenantRecord& tenant);

 private:
  bool IsCopied(const std::string& tenant, uint64_t revision) const;
  Task<void> RunRounds();
  Task<absl::Status> CopyRecords(std::set<std::string> tenant_names);
  Task<absl::Status> CopyTenant(v1::TenantRecord tenant, uint64_t shard_revision);

  const ShardContext& context_;
  Registry& registry_;
  // The revisions in the stores, by tenant.
  std::map<std::string, uint64_t> copied_revisions_;
  Condition copied_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
