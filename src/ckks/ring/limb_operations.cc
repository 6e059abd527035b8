#include "ckks/ring/limb_operations.h"

#include <algorithm>
#include <bit>

#include "ckks/ring/remainder.h"

namespace keylease::ckks {
namespace {

// Writes (limb - remainder) * inverse. `scratch` holds one limb.
void DivideLimb(const LimbKernels& kernels, const uint64_t* limb, const Remainder& remainder,
                uint64_t inverse, size_t degree, uint64_t* scratch, uint64_t* output) {
  const size_t tile_size = GetTileSize(degree);
  for (size_t offset = 0; offset < degree; offset += tile_size) {
    const auto* begin = reinterpret_cast<const uint8_t*>(limb + offset);
    const ByteRange range{begin, begin + tile_size * sizeof(uint64_t)};
    PrefetchQueue queue(&range, 1, kPrefetchingPassCount * tile_size);
    if (offset == 0) kernels.BeginForwardNtt(remainder.GetCoefficients(), degree, scratch, queue);
    // Every finished tile replaces the first, which is still cached.
    kernels.FinishForwardNtt(scratch, degree, offset / tile_size, Reduction::kLazy, scratch, queue);
    kernels.Combine(limb + offset, inverse, scratch, kernels.GetModulus().Negate(inverse),
                    tile_size, output + offset);
  }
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
                    std::span<const Polynomial> inputs, size_t limb_count,
                    std::span<Polynomial> outputs) {
  // All polynomials use one prime's twiddle factors in a row, while those are cached.
  const size_t degree = context.GetRingDegree();
  const size_t last_index = inputs.front().GetTotalLimbCount() - 1;
  std::vector<Remainder> remainders;
  remainders.reserve(inputs.size());
  for (const Polynomial& input : inputs) {
    remainders.emplace_back(context.GetKernels(last_index, input.GetLimbCount()),
                            input.GetLimb(last_index).data(), degree);
  }
  for (size_t index = 0; index < inputs.size() && last_index > limb_count; ++index) {
    remainders[index].Extend(context.GetKernels(limb_count, last_index),
                             inputs[index].GetLimb(limb_count).data());
  }
  RunLoop(parallel_for, limb_count, [&](size_t limb_index) {
    const LimbKernels& kernels = context.GetKernels(limb_index, limb_count);
    const Modulus& modulus = kernels.GetModulus();
    const uint64_t inverse = modulus.Invert(remainders.front().ReduceDivisor(modulus));
    const Block scratch(degree * sizeof(uint64_t));
    for (size_t index = 0; index < inputs.size(); ++index) {
      DivideLimb(kernels, inputs[index].GetLimb(limb_index).data(), remainders[index], inverse,
                 degree, scratch.GetData(), outputs[index].GetLimb(limb_index).data());
    }
  });
}

}  // namespace keylease::ckks
