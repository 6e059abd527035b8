// Bounds the space that deleted jobs occupy on the stores.
#pragma once

#include <string>
#include <vector>

#include "coordinator/job_table.h"
#include "coordinator/registry.h"

namespace keylease::coordinator {

// A deleted job leaves tombstones for its record and results. They cannot merge with those of other
// jobs while a new job may take an identifier between them. So each tenant has a watermark in etcd,
// below which no job is accepted. Once it is durable, the names below it that belong to no job can
// never be referenced, and are deleted as ranges that replace the tombstones inside them.
//
// No tombstone is ever dropped, so late writes and old disks restore nothing, and a range that a
// paused leader deletes late still holds no job. The clock only chooses the watermark, and any
// watermark is safe. See journal/tombstone-merging.md.
class TombstoneMerger {
 public:
  TombstoneMerger(TermContext& context, Registry& registry, JobTable& table);

 private:
  // A pass visits one tenant at a time, which limits the load on the stores.
  void StartPass();
  void VisitNextTenant();
  // Returns whether the watermark in memory has changed.
  bool RaiseWatermark(const v1::TenantRecord& tenant);
  // Requires that the tenant's watermark is durable.
  void StartMerge(const v1::TenantRecord& tenant);
  void MergeNextPage(const v1::TenantRecord& tenant);
  void DeleteUnusedNames(const v1::TenantRecord& tenant, const store::ScanResult& page);
  void PostponeTenant(const v1::TenantRecord& tenant, const absl::Status& error);

  TermContext& context_;
  Registry& registry_;
  JobTable& table_;
  bool is_pass_running_ = false;
  std::vector<const v1::TenantRecord*> unvisited_tenants_;
  // The visited tenant's watermark, or its first recent job if that is lower. So every job between
  // the merged identifiers and this one is in the archive.
  std::string merge_limit_;
};

}  // namespace keylease::coordinator
