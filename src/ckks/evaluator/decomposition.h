// The digits of the polynomial that a key switch multiplies by a key.
#pragma once

#include <span>
#include <vector>

#include "ckks/evaluator/evaluator.h"
#include "ckks/ring/remainder.h"

namespace keylease::ckks {

// How a key switches a polynomial on some of its data primes. Keys with equal splits can share a
// decomposition.
struct DigitSplit {
  struct Digit {
    bool operator==(const Digit&) const = default;

    PrimeSet primes;
    // The digits of the key that it multiplies: one, or two under DigitWidth::kTwoPrimes.
    std::vector<size_t> key_digit_indices;
  };

  bool operator==(const DigitSplit&) const = default;

  // Of the result.
  Basis basis;
  std::vector<Digit> digits;
  // The key holds its source secret times the product of these primes.
  PrimeSet gadget_primes;
};

// Requires that the key's data primes contain `data`.
DigitSplit SplitForKey(const Parameters& parameters, const BoundKey& key, PrimeSet data,
                       DigitWidth digit_width);

class Decomposition {
 public:
  // Decomposes `polynomial`, divided by P if it is over QP. Both it and `split` must outlive the
  // object.
  Decomposition(const Context& context, const ParallelFor& parallel_for,
                const Polynomial& polynomial, const DigitSplit& split);

  const DigitSplit& GetSplit() const { return *split_; }
  const Remainder& GetRemainder(size_t digit_index) const { return remainders_[digit_index]; }
  // A limb of the decomposed polynomial. It is also the NTT of the digit that has this prime.
  const uint64_t* GetLimb(size_t prime_index) const {
    return GetDecomposed().GetLimb(prime_index).data();
  }
  const Polynomial& GetDecomposed() const {
    return adjusted_.GetPrimes().IsEmpty() ? *polynomial_ : adjusted_;
  }

 private:
  const Polynomial* polynomial_;
  const DigitSplit* split_;
  // The polynomial after its division or multiplication, or empty if it needs neither.
  Polynomial adjusted_;
  std::vector<Remainder> remainders_;
};

}  // namespace keylease::ckks
