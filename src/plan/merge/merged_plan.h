// Queries on the merged plans of a plan. See Merging in plan.proto.
#pragma once

#include <cstdint>

#include "keylease/v1/plan.pb.h"
#include "plan/task_memory.h"

namespace keylease::plan {

inline constexpr int kMaxMergedPlanCount = 64;

// Whether the record ranges, positions and splits of `plan` stay within its slots and arrays.
bool HasValidMerging(const v1::Plan& plan);

// The workspace of a merged task: `shared`, and `per_member` for each member.
struct MergedTaskMemory {
  TaskMemory GetTotal(size_t member_count) const;

  TaskMemory shared;
  TaskMemory per_member;
};

// For a merged plan of `plan`. A task holds the inputs of all its members until it has computed.
MergedTaskMemory GetMergedTaskMemory(const v1::Plan& plan, const v1::Plan& merged_plan);

}  // namespace keylease::plan
