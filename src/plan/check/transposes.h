// The transposes of the ring's own maps, on weights as in linear_check.h.
//
// They rest on <w, NTT(x)> = N <R(InverseNtt(w)), x>, where R maps X to 1 / X. In the real ring,
// R doubles every coefficient but the first.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/parallel_for.h"
#include "ckks/ring/polynomial.h"

namespace keylease::plan {

// The weights of one polynomial in NTT form. A limb that nothing was added to is zero.
class Weights {
 public:
  // Threads may add to different limbs of `primes` at once.
  explicit Weights(const ckks::Context& context, ckks::PrimeSet primes = {});

  bool IsZero() const;
  // Null if the limb is zero.
  const uint64_t* FindLimb(size_t prime_index) const;
  // Empty if the limb is zero, which it is afterwards.
  ckks::Block TakeLimb(size_t prime_index);

  // `limb` is canonical.
  void AddMultiple(size_t prime_index, const uint64_t* limb, uint64_t scalar = 1);
  // The same, but it keeps `limb` instead of a copy if it can.
  void AddMultiple(size_t prime_index, ckks::Block limb, uint64_t scalar = 1);
  void AddProduct(size_t prime_index, const uint64_t* limb, const ckks::Factor& factor);

 private:
  // Empty if the limb is zero.
  ckks::Block& GetEntry(size_t prime_index);
  // Returns the limb, and whether it is newly allocated.
  std::pair<uint64_t*, bool> GetOrAllocateLimb(size_t prime_index);

  const ckks::Context* context_;
  std::map<size_t, ckks::Block> limbs_;
};

// The indices with which LimbKernels::Permute transposes an automorphism. Zero is the identity.
std::vector<uint16_t> ComputeTransposedIndices(const ckks::Parameters& parameters,
                                               uint32_t galois_element);

// Converts canonical weights of a limb's NTT form into those of its coefficients, and back.
void ConvertWeights(const ckks::Context& context, size_t prime_index, ckks::LimbForm target_form,
                    uint64_t* weights);

// `weights` apply to the remainder r of a polynomial modulo the product D of `divisor`. Adds to
// that polynomial's `source_weights`, and returns the real weights of r / D that remain.
ckks::Block TransposeRemainder(const ckks::Context& context, const ckks::ParallelFor& parallel_for,
                               Weights weights, ckks::PrimeSet targets, ckks::PrimeSet divisor,
                               Weights& source_weights);

}  // namespace keylease::plan
