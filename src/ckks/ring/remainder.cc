#include "ckks/ring/remainder.h"

#include <algorithm>

namespace keylease::ckks {

Remainder::Remainder(const LimbKernels& kernels, const uint64_t* limb, size_t ring_degree)
    : ring_degree_(ring_degree),
      low_(ring_degree * sizeof(int64_t)),
      low_prime_(kernels.GetModulus().GetValue()) {
  kernels.InverseNtt(limb, low_.GetData<int64_t>());
}

void Remainder::Extend(const LimbKernels& kernels, const uint64_t* limb) {
  const Modulus& modulus = kernels.GetModulus();
  high_ = Block(ring_degree_ * sizeof(int64_t));
  high_prime_ = modulus.GetValue();
  kernels.InverseNtt(limb, high_.GetData<int64_t>());
  kernels.ScaleDifference(high_.GetData<int64_t>(), low_.GetData<int64_t>(), low_prime_ / 2,
                          modulus.Invert(low_prime_), high_.GetData<int64_t>());
}

Coefficients Remainder::GetCoefficients() const {
  return {.low = low_.GetData<int64_t>(),
          .magnitude = std::max(low_prime_, high_prime_) / 2,
          .high = high_.GetData<int64_t>(),
          .high_factor = low_prime_};
}

uint64_t Remainder::ReduceDivisor(const Modulus& modulus) const {
  return modulus.Multiply(low_prime_, high_prime_);
}

}  // namespace keylease::ckks
