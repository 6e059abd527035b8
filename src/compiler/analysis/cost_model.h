// Estimated cost of the evaluator's operations on `limb_count` limbs, in NTTs of one limb.
#pragma once

#include <cmath>
#include <cstddef>

namespace keylease::compiler {

// The digits times the limbs that a key switch reads. A slice's bytes are proportional to it.
constexpr double GetKeyLimbs(size_t limb_count) { return limb_count * (limb_count + 1.0); }

constexpr double GetDecompositionCost(size_t limb_count) { return GetKeyLimbs(limb_count); }
constexpr double GetKeyProductCost(size_t limb_count) { return 2 * GetKeyLimbs(limb_count); }
// A mod-down, a rescale, or both fused.
constexpr double GetDivisionCost(size_t limb_count) { return 3.3 * (limb_count + 1); }
// A plaintext product, or another pass over a ciphertext.
constexpr double GetElementwiseCost(size_t limb_count) { return limb_count + 1.0; }

// Writing a partial sum of products and adding it to an earlier one.
constexpr double GetAccumulationCost(size_t limb_count) {
  return 3 * GetElementwiseCost(limb_count);
}

// Includes the division of the switched polynomial, which is usually over QP.
constexpr double GetKeySwitchCost(size_t limb_count) {
  return GetDecompositionCost(limb_count) + GetKeyProductCost(limb_count) +
         GetDivisionCost(limb_count) / 2;
}

// Digits of two primes save half of the forward NTTs, but the others read twice the input.
constexpr double GetTwoPrimeSaving(size_t limb_count) {
  return 0.4 * GetDecompositionCost(limb_count);
}

// What the key-aware objective charges per key limb that a plan reads: the transfer, times the
// chance that a job must make it. See journal/rotation-schedules.md.
inline constexpr double kKeyLimbCost = 1.5;

inline double ConvertCostToMicroseconds(double cost, size_t ring_degree) {
  return cost * 0.055e-3 * ring_degree * std::log2(ring_degree);
}

}  // namespace keylease::compiler
