// The record indices of a ciphertext that belong to one job.
#pragma once

#include <cstdint>

#include "absl/status/statusor.h"
#include "base/status.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// The job's records, and then its known answers.
struct RecordRange {
  bool operator==(const RecordRange&) const = default;
  uint64_t GetEnd() const { return uint64_t{offset} + width; }
  bool Contains(uint64_t index) const { return index >= offset && index < GetEnd(); }
  bool Overlaps(RecordRange other) const {
    return offset < other.GetEnd() && other.offset < GetEnd();
  }

  uint32_t offset = 0;
  uint32_t width = 0;
};

inline bool RepeatsRanges(const v1::Plan& plan) { return plan.record_ranges().mask_scale() > 0; }

// The record index in `range` that holds a job's record or known answer `entry`.
inline uint32_t GetEntryIndex(const v1::Plan& plan, RecordRange range, uint32_t entry) {
  if (!RepeatsRanges(plan)) return range.offset + entry;
  return range.offset + (entry + range.width - range.offset % range.width) % range.width;
}

// The width of a job's range. It is the capacity if `plan` has no RecordRanges, or the job has
// several chunks.
uint32_t GetRangeWidth(const v1::Plan& plan, uint64_t record_count);

// Of the job's inputs, and of its result unless that is merged.
inline RecordRange GetRecordRange(const v1::Plan& plan, const v1::JobHeader& header) {
  return {header.record_offset(), GetRangeWidth(plan, header.record_count())};
}

// Returns INVALID_INPUT unless `plan` allows the header's `record_offset`.
absl::Status ValidateRecordOffset(const v1::Plan& plan, const v1::JobHeader& header);

// Returns `code` if a value of `part` states another `record_count` than `header`. Values of early
// releases state none.
absl::Status CheckRecordCounts(const v1::JobHeader& header, const v1::JobPart& part,
                               ErrorCode code);

// The job's range in the outputs of the merged plan that its result names. Returns INVALID_INPUT
// unless that plan exists and has a position that puts the job there.
absl::StatusOr<RecordRange> FindResultRange(const v1::Plan& plan, const v1::JobHeader& header,
                                            const v1::MergedRange& merged_range);

}  // namespace keylease::plan
