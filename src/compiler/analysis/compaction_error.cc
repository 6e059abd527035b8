#include "compiler/analysis/compaction_error.h"

#include <algorithm>
#include <cmath>

#include "ckks/evaluator/compaction.h"
#include "compiler/analysis/noise_model.h"

namespace keylease::compiler {

double GetCompactionVariance(uint64_t prime, uint32_t bit_count) {
  return std::pow(ckks::GetCompactionErrorBound(prime, bit_count), 2) / 3;
}

OutputError AddCompactionError(OutputError output, const ResultShape& shape,
                               const v1::CompactFormat& format) {
  const double scale = shape.scale * std::max<uint64_t>(1, format.multiplier());
  const double degree = shape.parameters.GetExpansionFactor();
  // Each nonzero coefficient of the secret selects one error of c1.
  const double coefficient_variance =
      (GetCompactionVariance(shape.prime, format.c0_bit_count()) +
       GetCompactionVariance(shape.prime, format.c1_bit_count()) * 2 * degree / 3) /
      scale / scale;
  double variance = coefficient_variance;
  double bound = kCoefficientTailFactor * std::sqrt(variance);
  if (!shape.is_in_coefficients) {
    // A slot sums the coefficients that travel, and its real part has half of their variance.
    const NoiseModel model(shape.parameters);
    const double slot_variance = model.GetSlotVariance(shape.variance_gain * variance) /
                                 std::max(1U, format.repetition_count());
    variance = slot_variance / 2;
    bound = model.MakeProductNoise(slot_variance).bound;
  }
  const bool fits = 2 * scale * (output.magnitude + bound) < static_cast<double>(shape.prime);
  output.error.parts[kCompaction] += fits ? bound : INFINITY;
  output.noise_bound += bound;
  output.noise_stddev = std::sqrt(output.noise_stddev * output.noise_stddev + variance);
  return output;
}

}  // namespace keylease::compiler
