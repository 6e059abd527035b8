#include "plan/check/transposes.h"

#include <algorithm>

#include "ckks/evaluator/limb_operations.h"
#include "ckks/ring/automorphism.h"
#include "ckks/ring/observer.h"
#include "ckks/ring/remainder.h"

namespace keylease::plan {
namespace {

// Applies R to coefficients.
template <typename Coefficient>
void ApplyDualMap(const ckks::Parameters& parameters, std::span<Coefficient> coefficients) {
  if (parameters.IsRealRing()) {
    for (Coefficient& coefficient : coefficients.subspan(1)) coefficient *= 2;
    return;
  }
  std::reverse(coefficients.begin() + 1, coefficients.end());
  for (Coefficient& coefficient : coefficients.subspan(1)) coefficient = -coefficient;
}

class FractionWriter final : public ckks::Observer {
 public:
  explicit FractionWriter(double* output) : output_(output) {}

  void ObserveFractions(uint32_t /*remainder*/, const ckks::LimbKernels& kernels,
                        const ckks::Fractions& fractions, size_t offset) override {
    kernels.StoreFractions(fractions, output_ + offset);
  }

 private:
  double* const output_;
};

void TransformRemainder(const ckks::LimbKernels& kernels, const ckks::Coefficients& coefficients,
                        std::span<uint64_t> limb) {
  ckks::PrefetchQueue no_prefetch;
  kernels.BeginForwardNtt(coefficients, limb.size(), limb.data(), no_prefetch);
  const size_t tile_size = ckks::GetTileSize(limb.size());
  for (size_t tile = 0; tile < limb.size() / tile_size; ++tile) {
    kernels.FinishForwardNtt(limb.data(), limb.size(), tile, ckks::Reduction::kCanonical,
                             &limb[tile * tile_size], no_prefetch);
  }
}

}  // namespace

Weights::Weights(const ckks::Context& context, ckks::PrimeSet primes) : context_(&context) {
  for (const size_t prime_index : primes) limbs_.try_emplace(limbs_.end(), prime_index);
}

bool Weights::IsZero() const {
  return std::ranges::all_of(limbs_,
                             [](const auto& entry) { return entry.second.GetData() == nullptr; });
}

ckks::Block& Weights::GetEntry(size_t prime_index) {
  const auto found = limbs_.find(prime_index);
  return found != limbs_.end() ? found->second : limbs_[prime_index];
}

std::pair<uint64_t*, bool> Weights::GetOrAllocateLimb(size_t prime_index) {
  ckks::Block& limb = GetEntry(prime_index);
  const bool is_new = limb.GetData() == nullptr;
  if (is_new) limb = ckks::Block(context_->GetRingDegree() * sizeof(uint64_t));
  return {limb.GetData(), is_new};
}

const uint64_t* Weights::FindLimb(size_t prime_index) const {
  const auto found = limbs_.find(prime_index);
  return found != limbs_.end() ? found->second.GetData() : nullptr;
}

ckks::Block Weights::TakeLimb(size_t prime_index) {
  const auto found = limbs_.find(prime_index);
  return found == limbs_.end() ? ckks::Block() : std::move(found->second);
}

void Weights::AddMultiple(size_t prime_index, const uint64_t* limb, uint64_t scalar) {
  if (scalar == 0) return;
  const size_t degree = context_->GetRingDegree();
  const ckks::LimbKernels& kernels = context_->GetKernels(prime_index);
  const auto [sum, is_new] = GetOrAllocateLimb(prime_index);
  if (is_new) return kernels.Scale(limb, scalar, 0, degree, sum);
  if (scalar == 1) return kernels.Add(sum, limb, degree, sum);
  kernels.Combine(sum, 1, limb, scalar, degree, sum);
}

void Weights::AddMultiple(size_t prime_index, ckks::Block limb, uint64_t scalar) {
  if (scalar == 0 || FindLimb(prime_index) != nullptr) {
    return AddMultiple(prime_index, limb.GetData(), scalar);
  }
  if (scalar != 1) {
    context_->GetKernels(prime_index)
        .Scale(limb.GetData(), scalar, 0, context_->GetRingDegree(), limb.GetData());
  }
  GetEntry(prime_index) = std::move(limb);
}

void Weights::AddProduct(size_t prime_index, const uint64_t* limb, const ckks::Factor& factor) {
  const size_t degree = context_->GetRingDegree();
  const auto [sum, is_new] = GetOrAllocateLimb(prime_index);
  const ckks::ProductTerm term{factor, {limb}};
  uint64_t* const outputs[] = {sum};
  ckks::SumManyProducts(context_->GetKernels(prime_index), {&term, 1}, outputs, !is_new, 0,
                        degree / 2);
}

std::vector<uint16_t> ComputeTransposedIndices(const ckks::Parameters& parameters,
                                               uint32_t galois_element) {
  const uint32_t element = std::max(galois_element, 1U);
  // Newton's iteration doubles the correct bits of the inverse, from three.
  uint32_t inverse = element;
  for (int step = 0; step < 3; ++step) inverse *= 2 - element * inverse;
  return ckks::ComputeSourceIndices(parameters, inverse % parameters.GetRootOrder());
}

void ConvertWeights(const ckks::Context& context, size_t prime_index, ckks::LimbForm target_form,
                    uint64_t* weights) {
  const ckks::Parameters& parameters = context.GetParameters();
  const size_t degree = context.GetRingDegree();
  const ckks::LimbKernels& kernels = context.GetKernels(prime_index);
  const ckks::Modulus& modulus = kernels.GetModulus();
  const std::span coefficients(reinterpret_cast<int64_t*>(weights), degree);
  if (target_form == ckks::LimbForm::kNtt) {
    // The inverse of R is R itself, or in the real ring half of what doubles the first coefficient.
    if (parameters.IsRealRing()) {
      weights[0] = modulus.Multiply(weights[0], 2);
    } else {
      ApplyDualMap(parameters, coefficients);
    }
    kernels.ForwardNtt(coefficients.data(), modulus.GetValue(), degree, ckks::Reduction::kCanonical,
                       weights);
    kernels.Scale(weights, modulus.Invert(parameters.GetExpansionFactor()), 0, degree, weights);
    return;
  }
  kernels.InverseNtt(weights, coefficients.data());
  ApplyDualMap(parameters, coefficients);
  kernels.ReduceSigned(coefficients.data(), nullptr, 0, modulus.GetValue(), degree, weights);
  kernels.Scale(weights, degree, 0, degree, weights);
}

// The coefficients of r have real weights G, which are fractions over the product T of `targets`.
// G D is an integer V plus a centered fraction f, so <G, r> = <V, r> / D + <f, r / D>. The first
// term depends only on r modulo D. Both V and f come from the remainder of G D T modulo T.
ckks::Block TransposeRemainder(const ckks::Context& context, const ckks::ParallelFor& parallel_for,
                               Weights weights, ckks::PrimeSet targets, ckks::PrimeSet divisor,
                               Weights& source_weights) {
  const size_t degree = context.GetRingDegree();
  // N D T over the prime, modulo it.
  const auto get_cofactor = [&](size_t prime_index) {
    const ckks::PrimeSet others = (targets | divisor) - ckks::PrimeSet{prime_index};
    return context.GetKernels(prime_index)
        .GetModulus()
        .Multiply(degree, context.GetParameters().ReduceProduct(others, prime_index));
  };
  ckks::Polynomial numerators(degree, {targets});
  ckks::ForEachPrime(parallel_for, targets, [&](size_t prime_index) {
    const std::span<uint64_t> limb = numerators.GetLimb(prime_index);
    const ckks::Block source = weights.TakeLimb(prime_index);
    if (source.GetData() == nullptr) {
      std::ranges::fill(limb, 0);
    } else {
      context.GetKernels(prime_index)
          .Scale(source.GetData(), get_cofactor(prime_index), 0, degree, limb.data());
    }
  });
  ckks::Block fractions(degree * sizeof(double));
  FractionWriter writer(fractions.GetData<double>());
  const ckks::Remainder remainder(context, parallel_for, {&numerators, targets, divisor},
                                  {&writer});
  ApplyDualMap(context.GetParameters(), std::span(fractions.GetData<double>(), degree));
  numerators = {};
  ckks::ForEachPrime(parallel_for, divisor, [&](size_t prime_index) {
    ckks::Block limb(degree * sizeof(uint64_t));
    const ckks::LimbKernels& kernels = context.GetKernels(prime_index);
    TransformRemainder(kernels, remainder.GetCoefficients(prime_index), {limb.GetData(), degree});
    const ckks::Modulus& modulus = kernels.GetModulus();
    source_weights.AddMultiple(prime_index, std::move(limb),
                               modulus.Negate(modulus.Invert(get_cofactor(prime_index))));
  });
  return fractions;
}

}  // namespace keylease::plan
