// Conversion between records and the coefficients of one block, for a plan with a
// CoefficientLayout.
//
// A changed coefficient affects one record only, so a known-answer record would not reveal it.
// Instead a checksum record follows the others. With it, the sum of all records, each with a
// pseudorandom sign, is a multiple of the known answer modulo the prime. The circuit is linear, so
// the same holds for its outputs. Signs and multiple depend on the chunk's index.
//
// A changed coefficient of c1 affects all records, and may cancel in the sums of a few columns. So
// guard records of zeros follow the checksum record if an output block is short.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Returns the coefficients to be encoded at `block.scale()`. Otherwise as PackInput.
absl::StatusOr<std::vector<double>> PackCoefficients(const v1::Plan& plan,
                                                     const v1::PlanInput& block,
                                                     std::span<const double> records,
                                                     uint64_t first_record_index);

// Returns the columns of the chunk's `record_count` records from all decrypted coefficients, or no
// value if they do not match the checksum and guard records. Reads no coefficient that did not
// travel.
std::optional<std::vector<double>> UnpackCoefficients(const v1::Plan& plan,
                                                      const v1::PlanOutput& block,
                                                      std::span<const double> coefficients,
                                                      uint64_t chunk_index, size_t record_count);

}  // namespace keylease::compiler
