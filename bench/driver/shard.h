// The division of one schedule among several drivers, and the merging of their measurements.
#pragma once

#include <filesystem>
#include <vector>

#include "bench/driver/run_report.h"

namespace keylease::bench {

struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;
};

// Returns the events of `shard`. A tenant's jobs go to one shard, as far as all shards still get
// equal parts at all times. Shard 0 gets every other event, and all jobs of a tenant that rotates
// keys, because only it has the new secret.
std::vector<Event> SelectShardEvents(const std::vector<Event>& events, const Shard& shard);

// What one driver measured.
struct ShardRecord {
  Shard shard;
  // The report's fields that describe the run. They are equal in all shards of a run.
  Json setup;
  LatencyTarget target;
  RunRecord record;
};

// The file is CBOR, of about 80 bytes per job.
absl::Status WriteShardRecord(const ShardRecord& record, const std::filesystem::path& path);
absl::StatusOr<ShardRecord> ReadShardRecord(const std::filesystem::path& path);

// Returns the record of the whole run. Fails unless `shards` has each shard of one run once.
absl::StatusOr<ShardRecord> MergeShardRecords(std::vector<ShardRecord> shards);

// Returns the fields of `setup`, followed by those of BuildRunReport.
Json BuildShardReport(const ShardRecord& record);

}  // namespace keylease::bench
