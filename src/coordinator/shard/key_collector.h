// Deletes the keys of retired generations and abandoned uploads.
#pragma once

#include <set>
#include <string>

#include "coordinator/shard/record_backup.h"
#include "coordinator/shard/registry.h"

namespace keylease::coordinator {

// Marks the keys of the tenant's first upload as collectable. The caller commits the tenant.
void AbandonOldestUpload(v1::TenantRecord& tenant);

class KeyCollector {
 public:
  KeyCollector(const ShardContext& context, Registry& registry, RecordBackup& backup);

 private:
  void CollectKeys();
  Task<void> DeleteKeys(v1::TenantRecord& tenant, std::string secret_key_id);

  const ShardContext& context_;
  Registry& registry_;
  RecordBackup& backup_;
  // The prefixes whose deletion is in progress.
  std::set<std::string> deleting_prefixes_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
