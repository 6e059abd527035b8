// Steps that several evaluator operations share. They do not validate their arguments.
#pragma once

#include <span>

#include "ckks/evaluator/ciphertext.h"
#include "ckks/evaluator/encoder.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

// A ciphertext with uninitialized residues.
Ciphertext AllocateCiphertext(const Context& context, const Basis& basis, size_t polynomial_count,
                              double scale);

// The factor by which a value over `source` enters one limb of `target`: the product of the special
// primes that only `target` has. It is zero in the limbs of those primes.
uint64_t GetLiftFactor(const Context& context, const Basis& source, const Basis& target,
                       size_t prime_index);

// One limb of a plaintext, which may be compact.
Factor GetPlaintextFactor(const Context& context, const Plaintext& plaintext, size_t prime_index);

// LimbKernels::SumProducts for any number of terms. With `accumulates`, it adds to the outputs,
// and may have another `multiplier`.
void SumManyProducts(const LimbKernels& kernels, std::span<const ProductTerm> terms,
                     std::span<uint64_t* const> outputs, bool accumulates, size_t begin, size_t end,
                     uint64_t multiplier = 1);

}  // namespace keylease::ckks
