// Random records that a circuit's input accepts.
#pragma once

#include <cstddef>
#include <random>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::bench {

// Returns row-major records as a user has them, before client::PreprocessRecords. A column without
// preprocessing or resolution is uniform over its range. Fails with INVALID_CIRCUIT if it finds no
// valid value for a column.
absl::StatusOr<std::vector<double>> DrawRecords(const v1::PlanInput& input, size_t record_count,
                                                std::mt19937_64& random);

}  // namespace keylease::bench
