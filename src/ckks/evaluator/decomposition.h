// The digits of the polynomial that a key switch multiplies by a key.
#pragma once

#include <span>
#include <vector>

#include "ckks/evaluator/evaluator.h"
#include "ckks/ring/remainder.h"

namespace keylease::ckks {

class Decomposition {
 public:
  struct Digit {
    DigitPrimes primes;
    Remainder remainder;
  };

  // Decomposes the last polynomial of `input`, divided by P if it is over QP. `input` must outlive
  // the object.
  Decomposition(const Context& context, const ParallelFor& parallel_for, const Ciphertext& input,
                DigitWidth digit_width);

  const Ciphertext& GetInput() const { return *input_; }
  std::span<const Digit> GetDigits() const { return digits_; }
  // A limb of the decomposed polynomial. It is also the NTT of the digit that has this prime.
  const uint64_t* GetLimb(size_t index) const;

 private:
  const Ciphertext* input_;
  // Empty for an input over Q.
  Polynomial divided_;
  std::vector<Digit> digits_;
};

}  // namespace keylease::ckks
