#include "plan/check/linear_check.h"

#include "ckks/ring/modulus.h"

namespace keylease::plan {

Phase GetPhase(uint64_t residue, uint64_t prime) {
  return static_cast<Phase>((ckks::Uint128{residue} << 64) / prime);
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
