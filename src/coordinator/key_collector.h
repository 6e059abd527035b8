// Deletes the keys of retired generations and abandoned uploads.
#pragma once

#include <set>
#include <string>

#include "coordinator/record_backup.h"
#include "coordinator/registry.h"
#include "coordinator/term_context.h"

namespace keylease::coordinator {

// Marks the keys of the tenant's first upload as collectable. The caller commits the tenant.
void AbandonOldestUpload(v1::TenantRecord& tenant);

class KeyCollector {
 public:
  KeyCollector(TermContext& context, Registry& registry, RecordBackup& backup);

 private:
  void CollectKeys();
  void DeleteGeneration(v1::TenantRecord& tenant, const std::string& secret_key_id);

  TermContext& context_;
  Registry& registry_;
  RecordBackup& backup_;
  // The prefixes whose deletion is in progress.
  std::set<std::string> deleting_prefixes_;
};

}  // namespace keylease::coordinator
