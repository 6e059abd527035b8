// The noise, time and memory of the evaluator's operations, from their shapes alone.
#pragma once

#include <optional>

#include "ckks/keys/key_id.h"

namespace keylease::ckks {

// Of the error of a key or of a fresh ciphertext, in one coefficient.
inline constexpr double kErrorVariance = 10.5;

// Variances are those of one coefficient of the decryption, at scale 1. A complex slot has N times
// as much.

// What one key switch adds after its division by P, without the rounding of that division. Outside
// the catalog it allows for a key that is summed from a chain key.
double GetKeyNoiseVariance(const Parameters& parameters, const KeySwitchShape& shape);
// What one division adds.
double GetRoundingVariance(const Parameters& parameters);

// Estimated times on one core with AVX-512, with keys and plaintexts in main memory.

// One decomposition and `key_count` hoisted key products, without the division.
double EstimateKeySwitchMicroseconds(const Parameters& parameters, const KeySwitchShape& shape,
                                     size_t key_count);
// Evaluator::DivideInPlace.
double EstimateDivisionMicroseconds(const Parameters& parameters, const Basis& basis, PrimeSet kept,
                                    size_t polynomial_count);
// An element-wise operation that writes `limb_count` limbs in total.
double EstimatePassMicroseconds(const Parameters& parameters, size_t limb_count);

// The fastest shape on the primes `data`, for `key_count` hoisted keys and a division to `kept`,
// that has at most `max_noise_variance`. Empty if the pool has none.
std::optional<KeySwitchShape> SelectKeySwitchShape(const Parameters& parameters, PrimeSet data,
                                                   PrimeSet kept, double max_noise_variance,
                                                   size_t key_count);

// These bound the memory that one evaluator call on one input holds besides its operands and
// results. `key_count` is the number of distinct keys in the call, and `thread_count` that of
// ParallelFor. RelinearizeCubic takes twice the figure for one key.
size_t GetWorkspaceBytes(const Parameters& parameters, const KeySwitchShape& shape,
                         size_t key_count = 1, size_t thread_count = 1);
size_t GetDivisionWorkspaceBytes(const Parameters& parameters, const Basis& basis, PrimeSet kept,
                                 size_t polynomial_count, size_t thread_count = 1);
// For any call with chain keys on `limb_count` limbs, at either digit width. Stored plans state
// this figure.
size_t GetWorkspaceBytes(const Parameters& parameters, size_t limb_count, size_t key_count = 1,
                         size_t thread_count = 1);

}  // namespace keylease::ckks
