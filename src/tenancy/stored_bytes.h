// The rule by which finished jobs count toward the result quota.
#pragma once

#include <cstdint>

#include "keylease/v1/job.pb.h"

namespace keylease {

// What a finished job adds to its tenant's `result_bytes`. A record without a shard time was stored
// before that count existed.
inline uint64_t GetStoredBytes(const v1::JobRecord& job) {
  constexpr uint64_t kRecordBytes = 1000;
  if (job.deleted() || job.finished_shard_time_ms() == 0) return 0;
  uint64_t byte_count = kRecordBytes;
  for (const v1::ObjectReference& result : job.results()) byte_count += result.size();
  return byte_count;
}

}  // namespace keylease
