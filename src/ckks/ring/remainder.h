// The centered remainder of a polynomial modulo one or two primes. Key switches use remainders as
// digits, and divisions subtract them.
#pragma once

#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/context.h"
#include "ckks/ring/memory_pool.h"

namespace keylease::ckks {

// Its coefficients are low + high * low_prime.
class Remainder {
 public:
  Remainder() = default;
  // The remainder modulo the prime of `kernels`, where the polynomial has the NTT `limb`.
  Remainder(const LimbKernels& kernels, const uint64_t* limb, size_t ring_degree);

  // Multiplies the modulus by a second prime. It works on coefficients, to save a forward NTT.
  void Extend(const LimbKernels& kernels, const uint64_t* limb);

  // The input of a forward NTT modulo any prime.
  Coefficients GetCoefficients() const;
  // The product of the primes, modulo `modulus`.
  uint64_t ReduceDivisor(const Modulus& modulus) const;

 private:
  size_t ring_degree_ = 0;
  Block low_;
  uint64_t low_prime_ = 0;
  Block high_;
  uint64_t high_prime_ = 1;
};

}  // namespace keylease::ckks
