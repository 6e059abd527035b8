// Chooses between two results of a search for a plan.
#pragma once

#include <utility>

#include "compiler/analysis/job_cost.h"
#include "compiler/compiler.h"

namespace keylease::compiler {

inline bool LacksKey(const absl::StatusOr<v1::Plan>& plan) {
  return HasErrorCode(plan.status(), ErrorCode::kMissingKey);
}

// A plan beats any failure. A missing key beats a refusal, because `keys extend` would fix it.
inline void KeepBetter(absl::StatusOr<v1::Plan> candidate, uint64_t record_count,
                       absl::StatusOr<v1::Plan>& best) {
  const bool is_better = best.ok()
                             ? candidate.ok() && EstimateJobMicroseconds(*candidate, record_count) <
                                                     EstimateJobMicroseconds(*best, record_count)
                             : candidate.ok() || !LacksKey(best);
  if (is_better) best = std::move(candidate);
}

}  // namespace keylease::compiler
