// The centered remainder of a polynomial modulo the product of some of its primes. Key switches use
// remainders as digits, and divisions subtract them.
#pragma once

#include <span>
#include <vector>

#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/parallel_for.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

// A remainder modulo at most this many primes is held as a mixed-radix integer, which the first
// pass of a forward NTT reduces. A larger one is converted to each target prime beforehand.
inline constexpr size_t kMaxMixedRadixPrimeCount = 2;

struct RemainderRequest {
  const Polynomial* polynomial;
  // Not empty, and covered by the polynomial.
  PrimeSet divisor;
  // The primes that the remainder is transformed to. None is in `divisor`.
  PrimeSet targets;
};

class Remainder {
 public:
  Remainder() = default;
  // `trace` is from Observer::BeginRemainder.
  Remainder(const Context& context, const ParallelFor& parallel_for,
            const RemainderRequest& request, const Trace& trace = {});

  // The input of a forward NTT modulo one of the target primes.
  Coefficients GetCoefficients(size_t prime_index) const;
  const Trace& GetTrace() const { return trace_; }

 private:
  void ReportMixedRadixFractions() const;

  const Context* context_ = nullptr;
  PrimeSet divisor_;
  Trace trace_;
  // Not in NTT form. Either the centered digits by prime of the divisor, with the first least
  // significant, or the residues by target prime.
  Polynomial coefficients_;
};

std::vector<Remainder> ComputeRemainders(const Context& context, const ParallelFor& parallel_for,
                                         std::span<const RemainderRequest> requests);

// The limbs that a remainder holds. While it is computed, a converted one also holds a limb per
// prime of the divisor.
size_t CountRemainderLimbs(PrimeSet divisor, PrimeSet targets);

}  // namespace keylease::ckks
