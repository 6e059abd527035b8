#include "compiler/passes/result_compaction.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "compiler/passes/acceptance.h"
#include "plan/basis.h"
#include "plan/merge/split.h"
#include "plan/plan.h"

namespace keylease::compiler {

std::optional<v1::CompactFormat> SelectResultFormat(const Circuit& circuit,
                                                    const OutputError& output,
                                                    const ResultShape& shape,
                                                    size_t c0_coefficient_count,
                                                    v1::CompactFormat format) {
  const double max_error = std::max(circuit.max_error, output.rounding_gap);
  const double multiplier =
      std::floor(shape.prime / (2 * shape.scale * (output.magnitude + max_error)));
  if (multiplier > 1 && multiplier < shape.prime) format.set_multiplier(multiplier);
  const auto is_sufficient = [&](uint32_t c0_bit_count, uint32_t c1_bit_count) {
    format.set_c0_bit_count(c0_bit_count);
    format.set_c1_bit_count(c1_bit_count);
    return IsAcceptable(circuit, AddCompactionError(output, shape, format),
                        shape.parameters.GetRingDegree());
  };
  const uint32_t exact_bit_count = std::bit_width(shape.prime);
  std::optional<v1::CompactFormat> best;
  size_t best_size = SIZE_MAX;
  // Fewer bits of c1 never allow fewer bits of c0.
  for (uint32_t c0_bit_count = 1, c1_bit_count = exact_bit_count;
       c0_bit_count <= exact_bit_count && c1_bit_count > 0;) {
    if (!is_sufficient(c0_bit_count, c1_bit_count)) {
      ++c0_bit_count;
      continue;
    }
    const size_t size =
        c0_bit_count * c0_coefficient_count + c1_bit_count * shape.parameters.GetRingDegree();
    if (size < best_size) {
      best = format;
      best_size = size;
    }
    --c1_bit_count;
  }
  return best;
}

OutputError CompactSlotResult(const Circuit& circuit, const ckks::Parameters& parameters,
                              const v1::Plan& plan, OutputError output, size_t repetition_count,
                              v1::PlanOutput& block) {
  const ckks::PrimeSet primes = plan::GetPrimes(plan, block);
  const size_t degree = parameters.GetRingDegree();
  v1::CompactFormat repeated;
  // With fewer, the client's check of all slots would too often accept a wrong key.
  constexpr size_t kMinCoefficientCount = 32;
  repeated.set_repetition_count(std::min(repetition_count, degree / kMinCoefficientCount));
  if (primes.GetCount() > 1) {
    // Only one prime can be rounded. SEAL decodes through doubles, in which the omitted
    // coefficients of several primes would drown the others.
    if (parameters.IsCatalogPool() && repetition_count > 1)
      *block.mutable_compact_format() = repeated;
    return output;
  }
  ResultShape shape{parameters.GetPrime(primes.GetFirst()), parameters, block.scale()};
  if (const auto& weights = block.lane_weights(); !weights.empty()) {
    shape.variance_gain = std::inner_product(weights.begin(), weights.end(), weights.begin(), 0.0);
  }
  if (block.has_split()) {
    // The client divides by the rounded mask.
    const double mask_error =
        plan::GetMaskErrorBound(plan::GetRecordCapacity(plan), block.split().mask_scale());
    shape.variance_gain /= std::pow(1 - mask_error, 2);
  }
  // SEAL decodes only at a scale below the modulus, which limits the multiplier.
  if (!parameters.IsCatalogPool()) output.magnitude = std::max(output.magnitude, 1.0);
  const std::optional<v1::CompactFormat> format =
      SelectResultFormat(circuit, output, shape, degree / repeated.repetition_count(), repeated);
  if (!format) return output;
  *block.mutable_compact_format() = *format;
  return AddCompactionError(output, shape, *format);
}

}  // namespace keylease::compiler
