#include "plan/check/linear_check.h"

#include <cmath>

#include "ckks/ring/modulus.h"

namespace keylease::plan {

Phase GetPhase(uint64_t residue, uint64_t prime) {
  return static_cast<Phase>((ckks::Uint128{residue} << 64) / prime);
}

Phase GetProductPhase(const ckks::LimbKernels& kernels, uint64_t dot_product, uint64_t scalar) {
  if (scalar == 0) return 0;
  const ckks::Modulus& modulus = kernels.GetModulus();
  return GetPhase(modulus.Multiply(dot_product, scalar), modulus.GetValue());
}

std::optional<Phase> ConvertToPhase(double sum, size_t fraction_count) {
  if (!(std::abs(sum) <= static_cast<double>(fraction_count))) return std::nullopt;
  const double fraction = sum - static_cast<double>(static_cast<int64_t>(sum));
  return static_cast<Phase>(static_cast<int64_t>(fraction * 0x1p62)) << 2;
}

uint64_t LinearCheck::GetByteCount() const {
  uint64_t byte_count = table.GetByteCount();
  for (const CheckSection& section : sections) {
    for (const ckks::Block& weights : section.remainder_weights)
      byte_count += weights.GetByteCount();
    for (const InputCheck& input : section.inputs) {
      for (const LimbWeights& limb : input.limbs) byte_count += limb.weights.GetByteCount();
    }
    for (const ProductCheck& product : section.products) {
      for (const ProductCheck::Limb& limb : product.limbs) {
        for (const LimbWeights& result : limb.results) byte_count += result.weights.GetByteCount();
      }
    }
  }
  return byte_count;
}

}  // namespace keylease::plan
