#include "ckks/evaluator/decomposition.h"

#include "ckks/ring/limb_operations.h"

namespace keylease::ckks {

std::vector<DigitPrimes> ListDigits(size_t limb_count, DigitWidth digit_width) {
  std::vector<DigitPrimes> digits;
  for (size_t begin = 0; begin < limb_count; begin = digits.back().end) {
    const bool is_pair = digit_width == DigitWidth::kTwoPrimes && (limb_count - begin) % 2 == 0;
    digits.push_back({begin, begin + (is_pair ? 2 : 1)});
  }
  return digits;
}

Decomposition::Decomposition(const Context& context, const ParallelFor& parallel_for,
                             const Ciphertext& input, DigitWidth digit_width)
    : input_(&input) {
  const size_t limb_count = input.GetLimbCount();
  if (input.GetBasis() == Basis::kQP) {
    divided_ = Polynomial(context.GetRingDegree(), limb_count, Basis::kQ);
    DivideAndRound(context, parallel_for, {&input.polynomials.back(), 1}, limb_count,
                   {&divided_, 1});
  }
  for (const DigitPrimes primes : ListDigits(limb_count, digit_width)) {
    digits_.push_back({primes});
  }
  RunLoop(parallel_for, digits_.size(), [&](size_t index) {
    const auto [first, end] = digits_[index].primes;
    Remainder& remainder = digits_[index].remainder;
    remainder = {context.GetKernels(first, limb_count), GetLimb(first), context.GetRingDegree()};
    if (first + 1 < end) {
      remainder.Extend(context.GetKernels(first + 1, limb_count), GetLimb(first + 1));
    }
  });
}

const uint64_t* Decomposition::GetLimb(size_t index) const {
  const bool is_divided = input_->GetBasis() == Basis::kQP;
  return (is_divided ? divided_ : input_->polynomials.back()).GetLimb(index).data();
}

}  // namespace keylease::ckks
