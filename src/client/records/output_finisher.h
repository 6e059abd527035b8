// The last steps from decrypted columns to the values that a user gets.
#pragma once

#include <span>
#include <vector>

#include "compiler/analysis/interval.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// Applies an output's link or softmax, rounds to its grid, and clamps to the range of the exact
// result. None of these takes a value out of the output's error bound.
class OutputFinisher {
 public:
  // `output` must outlive the finisher.
  explicit OutputFinisher(const v1::PlanOutput& output);

  // `columns` are those of one record, with their added noise. NaN stays NaN.
  void FinishRecord(std::span<double> columns) const;

 private:
  const v1::PlanOutput& output_;
  // Per column: the block to whose grid it is rounded, and limits on that grid.
  std::vector<const v1::PlanOutput*> rounding_blocks_;
  std::vector<compiler::Interval> limits_;
};

}  // namespace keylease::client
