#include "ckks/evaluator/decomposition.h"

#include "ckks/ring/division.h"
#include "ckks/ring/observer.h"

namespace keylease::ckks {

std::vector<DigitPrimes> ListDigits(size_t limb_count, DigitWidth digit_width) {
  std::vector<DigitPrimes> digits;
  for (size_t begin = 0; begin < limb_count; begin = digits.back().end) {
    const bool is_pair = digit_width == DigitWidth::kTwoPrimes && (limb_count - begin) % 2 == 0;
    digits.push_back({begin, begin + (is_pair ? 2 : 1)});
  }
  return digits;
}

DigitSplit SplitForKey(const Parameters& parameters, const BoundKey& key, PrimeSet data,
                       DigitWidth digit_width) {
  const KeySwitchShape& shape = key.GetShape();
  std::vector<size_t> used_indices;
  for (size_t index = 0; index < shape.digits.size(); ++index) {
    if (!(shape.digits[index] & data).IsEmpty()) used_indices.push_back(index);
  }
  DigitSplit split{.basis = {data, shape.special},
                   .gadget_primes = key.GetHeader().is_summed()
                                        ? PrimeSet{parameters.GetMaxLimbCount()}
                                        : shape.special};
  if (key.GetSlice().has_shape()) digit_width = DigitWidth::kOnePrime;
  for (const auto [begin, end] : ListDigits(used_indices.size(), digit_width)) {
    DigitSplit::Digit& digit = split.digits.emplace_back();
    digit.key_digit_indices.assign(used_indices.begin() + begin, used_indices.begin() + end);
    for (const size_t index : digit.key_digit_indices) {
      digit.primes = digit.primes | (shape.digits[index] & data);
    }
  }
  return split;
}

Decomposition::Decomposition(const Context& context, const ParallelFor& parallel_for,
                             const Polynomial& polynomial, const DigitSplit& split)
    : polynomial_(&polynomial), split_(&split) {
  if (split.digits.empty()) return;
  const size_t degree = context.GetRingDegree();
  const Basis& basis = split.basis;
  const bool is_divided = !polynomial.GetBasis().special.IsEmpty();
  const bool is_multiplied = split.gadget_primes != basis.special;
  if (is_divided || is_multiplied) adjusted_ = Polynomial(degree, {basis.data});
  if (is_divided) {
    DivideAndRound(context, parallel_for, {&polynomial, 1}, basis.data, {&adjusted_, 1});
  }
  // The key multiplies by the gadget primes, and the result must be multiplied by P.
  const auto get_factor = [&](size_t index) {
    const Parameters& parameters = context.GetParameters();
    const Modulus& modulus = context.GetKernels(index).GetModulus();
    return modulus.Multiply(parameters.ReduceProduct(basis.special, index),
                            modulus.Invert(parameters.ReduceProduct(split.gadget_primes, index)));
  };
  if (is_multiplied) {
    const Polynomial& source = is_divided ? adjusted_ : polynomial;
    for (const size_t index : basis.data) {
      context.GetKernels(index).Scale(source.GetLimb(index).data(), get_factor(index), 0, degree,
                                      adjusted_.GetLimb(index).data());
    }
    adjusted_.SetTrace(TraceSum(basis.data, {{&source.GetTrace(), get_factor}}));
  }
  std::vector<RemainderRequest> requests;
  requests.reserve(split.digits.size());
  for (const DigitSplit::Digit& digit : split.digits) {
    requests.push_back({&GetDecomposed(), digit.primes, basis.GetPrimes() - digit.primes});
  }
  remainders_ = ComputeRemainders(context, parallel_for, requests);
}

}  // namespace keylease::ckks
