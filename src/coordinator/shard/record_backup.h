// Copies the records of the cell and its tenants to the stores, for the recovery from a loss of
// metadata. See takeover.h.
#pragma once

#include <map>
#include <string>

#include "coordinator/shard/registry.h"
#include "coordinator/shard/shard_context.h"

namespace keylease::coordinator {

// Every cell has this group.
inline constexpr uint32_t kBackupGroup = 0;
// A copy's name is one of these prefixes followed by the epoch and a counter. The greatest name
// under a prefix is the latest copy. An empty `tenant` gives the prefix of all tenants.
std::string GetCellBackupPrefix(std::string_view cell_name);
std::string GetTenantBackupPrefix(std::string_view cell_name, std::string_view tenant);

// Returns an empty record if there is no copy.
Task<absl::StatusOr<v1::CellRecord>> ReadCellBackup(store::ObjectStore& stores,
                                                    std::string cell_name);

// Copies a changed record at once, and a tenant's usage and the cell time every few seconds.
class RecordBackup {
 public:
  RecordBackup(const ShardContext& context, Registry& registry);

  // Finishes once the tenant's present record is durable, in etcd and in the stores. Whatever a
  // restore from old metadata must not undo waits for this.
  Task<void> WaitUntilCopied(const v1::TenantRecord& tenant);

  // Finishes once the stores have shown that etcd is not older than they are, which is usually
  // before the term starts. Whatever deletes results waits for this.
  Task<void> WaitUntilCompared();

 private:
  Task<void> CompareWithStores();
  bool IsCopied(const std::string& tenant, uint64_t revision) const;
  Task<void> RunRounds();
  Task<absl::Status> CopyRecords(Registry::Changes changes);
  Task<absl::Status> CopyTenant(v1::TenantRecord tenant);
  Task<absl::Status> WriteCopy(std::string prefix, std::string content);

  const ShardContext& context_;
  Registry& registry_;
  // The revisions in the stores, by tenant.
  std::map<std::string, uint64_t> copied_revisions_;
  uint64_t copy_count_ = 0;
  Condition copied_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
