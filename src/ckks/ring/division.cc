#include "ckks/ring/division.h"

#include "ckks/ring/observer.h"
#include "ckks/ring/remainder.h"

namespace keylease::ckks {
namespace {

// Writes (limb - remainder) * inverse. `scratch` holds one limb.
void DivideLimb(const LimbKernels& kernels, std::span<const uint64_t> limb,
                const Coefficients& remainder, uint64_t inverse, uint64_t* scratch,
                uint64_t* output) {
  const size_t degree = limb.size();
  const size_t tile_size = GetTileSize(degree);
  for (size_t offset = 0; offset < degree; offset += tile_size) {
    const auto* begin = reinterpret_cast<const uint8_t*>(&limb[offset]);
    const ByteRange range{begin, begin + tile_size * sizeof(uint64_t)};
    PrefetchQueue queue(&range, 1, kPrefetchingPassCount * tile_size);
    if (offset == 0) kernels.BeginForwardNtt(remainder, degree, scratch, queue);
    // Every finished tile replaces the first, which is still cached.
    kernels.FinishForwardNtt(scratch, degree, offset / tile_size, Reduction::kLazy, scratch, queue);
    kernels.ScaleLazyDifference(&limb[offset], scratch, inverse, tile_size, output + offset);
  }
}

}  // namespace

void DivideAndRound(const Context& context, const ParallelFor& parallel_for,
                    std::span<const Polynomial> inputs, PrimeSet kept,
                    std::span<Polynomial> outputs) {
  const PrimeSet divisor = inputs.front().GetPrimes() - kept;
  std::vector<RemainderRequest> requests;
  for (const Polynomial& input : inputs) requests.push_back({&input, divisor, kept});
  const std::vector<Remainder> remainders = ComputeRemainders(context, parallel_for, requests);
  const auto get_inverse = [&](size_t prime_index) {
    return context.GetKernels(prime_index)
        .GetModulus()
        .Invert(context.GetParameters().ReduceProduct(divisor, prime_index));
  };
  const auto get_negated_inverse = [&](size_t prime_index) {
    return context.GetKernels(prime_index).GetModulus().Negate(get_inverse(prime_index));
  };
  for (size_t index = 0; index < inputs.size(); ++index) {
    outputs[index].SetTrace(TraceSum(kept, {{&inputs[index].GetTrace(), get_inverse},
                                            {&remainders[index].GetTrace(), get_negated_inverse}}));
  }
  // All polynomials use one prime's twiddle factors in a row, while those are cached.
  ForEachPrime(parallel_for, kept, [&](size_t prime_index) {
    const LimbKernels& kernels = context.GetKernels(prime_index);
    const uint64_t inverse = get_inverse(prime_index);
    const Block scratch(context.GetRingDegree() * sizeof(uint64_t));
    for (size_t index = 0; index < inputs.size(); ++index) {
      DivideLimb(kernels, inputs[index].GetLimb(prime_index),
                 remainders[index].GetCoefficients(prime_index), inverse, scratch.GetData(),
                 outputs[index].GetLimb(prime_index).data());
    }
  });
}

}  // namespace keylease::ckks
