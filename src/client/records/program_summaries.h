// Applies the checks of summary_row_check.h to a table of Python or C++.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

struct ProgramColumn {
  // If an input reads the column as numbers: that of the first row, and the distance to the next.
  const double* numbers = nullptr;
  size_t stride = 0;
  // Otherwise one per row. A missing cell is empty.
  std::vector<std::string> texts;
  // If an input reads the column as categories: that input, and its index of the column.
  const v1::PlanInput* input = nullptr;
  size_t input_column_index = 0;
  // Whether it is a level of a data frame's index. Those precede the other columns.
  bool is_row_index = false;
};

// Fails with INVALID_INPUT if a row may be a summary. Without `is_per_batch`, only the index and
// the first other column matter, and only if they have texts.
absl::Status CheckProgramSummaries(std::span<const ProgramColumn> columns, size_t row_count,
                                   bool is_per_batch);

}  // namespace keylease::client
