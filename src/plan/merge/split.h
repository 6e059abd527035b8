// The plaintexts that cut one member's result from the outputs of a merged plan.
#pragma once

#include <complex>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/evaluator/encoder.h"
#include "keylease/v1/plan.pb.h"
#include "plan/merge/record_range.h"

namespace keylease::plan {

// Bounds the distance of a rounded mask from 0 or 1. `capacity` is that of the merged plan.
inline double GetMaskErrorBound(uint32_t capacity, double mask_scale) {
  return capacity / mask_scale + 2 * ckks::kEncoderRelativeError;
}

// For each record index of `merged_plan`, the factor by which the split of `block` multiplies it.
// The client divides the slots of `range` by these, which removes the error of the mask's rounding.
std::vector<std::complex<double>> ComputeRoundedMask(const ckks::Context& context,
                                                     const v1::Plan& merged_plan,
                                                     const v1::PlanOutput& block,
                                                     RecordRange range);

// One in `range`, and zero at the other record indices. The plaintext is compact, and its slots are
// exactly real, as a folded input requires.
absl::StatusOr<ckks::Plaintext> EncodeRangeMask(const ckks::Context& context,
                                                const v1::Plan& merged_plan, RecordRange range,
                                                const ckks::EncodingOptions& options);
// Not compact. Zero in `range`, and elsewhere a pseudorandom function of `seed` and the block's
// value index.
absl::StatusOr<ckks::Plaintext> EncodePadding(const ckks::Context& context,
                                              const v1::Plan& merged_plan,
                                              const v1::PlanOutput& block, RecordRange range,
                                              std::string_view seed, ckks::EncodingPath path);

}  // namespace keylease::plan
