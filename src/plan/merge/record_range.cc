#include "plan/merge/record_range.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "plan/plan.h"

namespace keylease::plan {

uint32_t GetRangeWidth(const v1::Plan& plan, uint64_t record_count) {
  const uint32_t capacity = GetRecordCapacity(plan);
  if (!plan.has_record_ranges() || record_count > plan.records_per_chunk()) return capacity;
  const uint64_t alignment = plan.record_ranges().alignment();
  const uint64_t index_count = record_count + plan.record_ranges().known_answer_count();
  return std::min<uint64_t>(capacity, (index_count + alignment - 1) / alignment * alignment);
}

absl::Status ValidateRecordOffset(const v1::Plan& plan, const v1::JobHeader& header) {
  const RecordRange range = GetRecordRange(plan, header);
  const v1::RecordRanges& ranges = plan.record_ranges();
  if (range.offset == 0 || (ranges.has_client_offsets() && range.offset % ranges.alignment() == 0 &&
                            range.GetEnd() <= GetRecordCapacity(plan))) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidInput,
                   fmt::format("the plan does not allow record_offset {} for {} records",
                               range.offset, header.record_count()));
}

absl::Status CheckRecordCounts(const v1::JobHeader& header, const v1::JobPart& part,
                               ErrorCode code) {
  for (const v1::EncryptedValue& value : part.values()) {
    if (value.record_count() == 0 || value.record_count() == header.record_count()) continue;
    return MakeError(code,
                     fmt::format("the job has record_count {}, but its input was encrypted for {}",
                                 header.record_count(), value.record_count()));
  }
  return absl::OkStatus();
}

absl::StatusOr<RecordRange> FindResultRange(const v1::Plan& plan, const v1::JobHeader& header,
                                            const v1::MergedRange& merged_range) {
  const RecordRange range{merged_range.offset(), GetRangeWidth(plan, header.record_count())};
  const auto gives_offset = [&](const v1::Merging::Position& position) {
    return uint64_t{position.offset()} + header.record_offset() == range.offset;
  };
  const uint32_t index = merged_range.merged_plan_index();
  if (std::cmp_less(index, plan.merged_plans_size()) &&
      header.record_count() <= plan.records_per_chunk() &&
      range.GetEnd() <= GetRecordCapacity(plan.merged_plans(index)) &&
      std::ranges::any_of(plan.merged_plans(index).merging().positions(), gives_offset)) {
    return range;
  }
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("merged plan {} of {} has no range at offset {} for a job of {} records", index,
                  plan.merged_plans_size(), range.offset, header.record_count()));
}

}  // namespace keylease::plan
