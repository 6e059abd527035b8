#include "ckks/limb_operations.h"

#include <algorithm>
#include <bit>

namespace keylease::ckks {
namespace {

// The centered remainder of a polynomial modulo one or two primes: low + high * low_prime.
struct Remainder {
  Block low;
  uint64_t low_prime = 0;
  Block high;
  uint64_t high_prime = 1;
};

// Writes (limb - remainder) / (low_prime * high_prime). `scratch` holds one limb.
void DivideLimb(const LimbKernels& kernels, const uint64_t* limb, const Remainder& remainder,
                size_t degree, uint64_t* scratch, uint64_t* output) {
  const Modulus& modulus = kernels.GetModulus();
  const int64_t* coefficients = remainder.low.GetData<int64_t>();
  uint64_t magnitude = std::max(remainder.low_prime, remainder.high_prime) / 2;
  if (remainder.high_prime != 1) {
    kernels.ReduceSigned(coefficients, remainder.high.GetData<int64_t>(),
                         remainder.low_prime % modulus.GetValue(), magnitude, degree, scratch);
    coefficients = reinterpret_cast<const int64_t*>(scratch);
    magnitude = modulus.GetValue();
  }
  kernels.ForwardNtt(coefficients, magnitude, degree, Reduction::kLazy, scratch);
  const uint64_t inverse =
      modulus.Invert(modulus.Multiply(remainder.low_prime, remainder.high_prime));
  kernels.Combine(limb, inverse, scratch, modulus.Negate(inverse), degree, output);
}

// Extends `remainder` by the prime of `limb`, working on coefficients to save a forward NTT.
void ExtendRemainder(const LimbKernels& kernels, const uint64_t* limb, size_t degree,
                     Remainder& remainder) {
  const Modulus& modulus = kernels.GetModulus();
  remainder.high = Block(degree * sizeof(uint64_t));
  remainder.high_prime = modulus.GetValue();
  uint64_t* high = remainder.high.GetData();
  kernels.InverseNtt(limb, remainder.high.GetData<int64_t>());
  kernels.ReduceSigned(remainder.high.GetData<int64_t>(), remainder.low.GetData<int64_t>(),
                       modulus.Negate(1), std::max(remainder.low_prime, remainder.high_prime) / 2,
                       degree, high);
  const uint64_t half = remainder.high_prime / 2;
  kernels.Scale(high, modulus.Invert(remainder.low_prime), half, degree, high);
  for (size_t index = 0; index < degree; ++index) high[index] -= half;
}

}  // namespace

Ciphertext AllocateCiphertext(const Context& context, const CiphertextShape& shape, double scale) {
  Ciphertext ciphertext{std::vector<Polynomial>(shape.polynomial_count), scale};
  for (Polynomial& polynomial : ciphertext.polynomials) {
    polynomial = Polynomial(context.GetRingDegree(), shape.limb_count, shape.basis);
  }
  return ciphertext;
}

uint64_t GetLiftFactor(const Context& context, const LimbKernels& kernels, Basis basis) {
  if (basis == Basis::kQ) return 1;
  return context.GetParameters().GetSpecialPrime() % kernels.GetModulus().GetValue();
}

ProductTerm MakeProductTerm(const Context& context, const Plaintext& plaintext, size_t limb_index,
                            size_t limb_count, const uint64_t* first, const uint64_t* second) {
  const Polynomial& polynomial = plaintext.polynomial;
  const int size_shift =
      std::countr_zero(context.GetRingDegree()) - std::countr_zero(polynomial.GetLimbSize());
  return {.factor = polynomial.GetMatchingLimb(limb_index, limb_count),
          .operands = {first, second},
          .is_compact = size_shift > 0,
          .repeat_shift = std::max(size_shift - 1, 0)};
}

void SumManyProducts(const LimbKernels& kernels, std::span<const ProductTerm> terms,
                     std::span<uint64_t* const> outputs, size_t begin, size_t end) {
  ProductSum sum{.output_count = outputs.size(), .outputs = {outputs.front(), outputs.back()}};
  for (size_t first = 0; first < terms.size(); first += kMaxTermCount) {
    sum.terms = &terms[first];
    sum.term_count = std::min(kMaxTermCount, terms.size() - first);
    kernels.SumProducts(sum, begin, end);
    std::copy(outputs.begin(), outputs.end(), sum.addends);
  }
}

void DivideAndRound(const Context& context, const ParallelFor& parallel_for,
                    const Polynomial& input, size_t limb_count, Polynomial& output) {
  const size_t degree = context.GetRingDegree();
  const size_t last_index = input.GetTotalLimbCount() - 1;
  const LimbKernels& last_kernels = context.GetKernels(last_index, input.GetLimbCount());
  Remainder remainder{Block(degree * sizeof(uint64_t)), last_kernels.GetModulus().GetValue()};
  last_kernels.InverseNtt(input.GetLimb(last_index).data(), remainder.low.GetData<int64_t>());
  if (last_index > limb_count) {
    ExtendRemainder(context.GetKernels(limb_count, last_index), input.GetLimb(limb_count).data(),
                    degree, remainder);
  }
  RunLoop(parallel_for, limb_count, [&](size_t index) {
    const Block scratch(degree * sizeof(uint64_t));
    DivideLimb(context.GetKernels(index, limb_count), input.GetLimb(index).data(), remainder,
               degree, scratch.GetData(), output.GetLimb(index).data());
  });
}

}  // namespace keylease::ckks
