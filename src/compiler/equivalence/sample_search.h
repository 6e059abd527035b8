// Selects the valid inputs on which a plan is compared with its circuit.
#pragma once

#include <cstdint>
#include <vector>

#include "compiler/frontend/reference.h"

namespace keylease::compiler {

struct SampleRecord {
  // The columns of all inputs, one after another.
  std::vector<double> columns;
  // A statistic's batch has the record this many times.
  uint64_t repetition_count = 1;

  auto operator<=>(const SampleRecord&) const = default;
};

// Divides the columns of one record among the inputs of `circuit`, which have as many in all.
std::vector<Records> SplitColumns(const Circuit& circuit, const std::vector<double>& columns);

// Returns the ends of the ranges, random records, and for each comparison adjacent records on both
// sides of its threshold. Reads only `circuit`, and is deterministic. The search ends after
// `max_evaluation_count` evaluations, where each result counts as `sample_cost` of them.
std::vector<SampleRecord> SelectSamples(const Circuit& circuit, double max_evaluation_count,
                                        double sample_cost);

}  // namespace keylease::compiler
