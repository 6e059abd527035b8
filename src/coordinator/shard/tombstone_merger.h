// Bounds the space that deleted jobs occupy on the stores.
#pragma once

#include <string>
#include <vector>

#include "coordinator/shard/job_table.h"
#include "coordinator/shard/registry.h"
#include "coordinator/shard/state_index.h"

namespace keylease::coordinator {

// A deleted job leaves tombstones for its record and results. They cannot merge with those of other
// jobs while a new job may take an identifier between them. So each tenant has a watermark in etcd,
// below which no job is accepted. Once it is durable, the names below it that belong to no job can
// never be referenced, and are deleted as ranges that replace the tombstones inside them.
//
// No tombstone is ever dropped, so late writes and old disks restore nothing, and a range that a
// paused leader deletes late still holds no job. The clock only chooses the watermark, and any
// watermark is safe.
class TombstoneMerger {
 public:
  TombstoneMerger(const ShardContext& context, Registry& registry, JobTable& table,
                  StateIndex& states);

 private:
  // A pass visits one tenant at a time, which limits the load on the stores.
  Task<void> RunPasses();
  // These two return whether they have changed the record enough to commit it.
  bool ObserveClock(uint64_t window_ms, uint64_t shard_time_ms, v1::WatermarkRecord& record) const;
  bool RaiseWatermark(uint64_t window_ms, uint64_t shard_time_ms,
                      v1::WatermarkRecord& record) const;
  Task<absl::Status> MergeTombstones(const v1::TenantRecord& tenant);
  // Deletes the names of [begin, end) that belong to none of `records`. The bounds are identifiers.
  Task<absl::Status> DeleteUnusedNames(const v1::TenantRecord& tenant, const std::string& begin,
                                       const std::string& end,
                                       const std::vector<store::Object>& records);

  const ShardContext& context_;
  Registry& registry_;
  JobTable& table_;
  StateIndex& states_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
