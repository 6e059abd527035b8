#include "ckks/ring/polynomial.h"

#include <algorithm>

#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/seed_expander.h"
#include "ckks/ring/automorphism.h"

namespace keylease::ckks {
namespace {

void CheckShape(const Context& context, const Polynomial& polynomial) {
  CheckPrecondition(polynomial.GetLimbSize() == context.GetRingDegree() &&
                        context.GetParameters().GetPool().Contains(polynomial.GetPrimes()),
                    "a polynomial has the context's ring degree and primes");
}

// Calls body(kernels, prime_index, limb) for each limb of `target`.
template <typename Body>
void ForEachLimb(const Context& context, Polynomial& target, Body body) {
  CheckShape(context, target);
  for (const size_t index : target.GetPrimes()) {
    body(context.GetKernels(index), index, target.GetLimb(index).data());
  }
}

void StoreProduct(const Context& context, const Polynomial& left, const Polynomial& right,
                  bool accumulates, Polynomial& target) {
  CheckShape(context, left);
  CheckShape(context, right);
  ForEachLimb(context, target, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    const ProductTerm term{{left.GetLimb(index).data()}, {right.GetLimb(index).data()}};
    kernels.SumProducts({&term, 1, 1, {accumulates ? limb : nullptr}, {limb}}, 0,
                        target.GetLimbSize() / 2);
  });
}

}  // namespace

Polynomial::Polynomial(size_t limb_size, const Basis& basis, BlockUse use)
    : limbs_(basis.GetPrimes().GetCount()), limb_size_(limb_size), basis_(basis), use_(use) {
  for (Block& limb : limbs_) limb = Block(limb_size * sizeof(uint64_t), use);
}

Polynomial Polynomial::Clone(const Basis& basis, BlockUse use) const {
  Polynomial copy(limb_size_, basis, use);
  copy.trace_ = trace_;
  for (const size_t index : basis.GetPrimes()) {
    std::copy_n(GetData(index), limb_size_, copy.GetData(index));
  }
  return copy;
}

uint64_t* Polynomial::GetData(size_t prime_index) const {
  CheckPrecondition(GetPrimes().Contains(prime_index), "the polynomial has a limb for the prime");
  return limbs_[GetPrimes().GetPosition(prime_index)].GetData();
}

Checksum Polynomial::ComputeChecksum() const {
  Checksum checksum;
  for (const Block& limb : limbs_) checksum.Update(limb);
  return checksum;
}

void Polynomial::Truncate(const Basis& basis) {
  CheckPrecondition(Covers(basis.GetPrimes()), "Truncate only removes limbs");
  size_t kept_count = 0;
  for (const size_t index : basis.GetPrimes()) {
    std::swap(limbs_[kept_count++], limbs_[GetPrimes().GetPosition(index)]);
  }
  limbs_.resize(kept_count);
  basis_ = basis;
}

Polynomial TransformCoefficients(const Context& context, std::span<const int64_t> coefficients,
                                 uint64_t magnitude, const Basis& basis, BlockUse use) {
  CheckPrecondition(magnitude >> 62 == 0, "coefficients are below 2^62");
  Polynomial result(coefficients.size(), basis, use);
  ForEachLimb(context, result, [&](const LimbKernels& kernels, size_t /*index*/, uint64_t* limb) {
    kernels.ForwardNtt(coefficients.data(), magnitude, coefficients.size(), Reduction::kCanonical,
                       limb);
  });
  return result;
}

std::vector<int64_t> GetCenteredCoefficients(const Context& context, const Polynomial& polynomial,
                                             size_t prime_index) {
  CheckShape(context, polynomial);
  std::vector<int64_t> coefficients(context.GetRingDegree());
  const uint64_t* limb = polynomial.GetLimb(prime_index).data();
  context.GetKernels(prime_index).InverseNtt(limb, coefficients.data());
  return coefficients;
}

Polynomial ExpandSeed(const Context& context, std::string_view seed, size_t digit_index,
                      const Basis& basis) {
  const size_t degree = context.GetRingDegree();
  SeedExpander expander(context, seed);
  Polynomial result(degree, basis);
  ForEachLimb(context, result, [&](const LimbKernels& /*kernels*/, size_t index, uint64_t* limb) {
    expander.ExpandResidues(digit_index, index, limb);
  });
  return result;
}

void AddPolynomial(const Context& context, const Polynomial& operand, Polynomial& target) {
  CheckShape(context, operand);
  ForEachLimb(context, target, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    kernels.Add(limb, operand.GetLimb(index).data(), target.GetLimbSize(), limb);
  });
}

void MultiplyPolynomial(const Context& context, const Polynomial& operand, Polynomial& target) {
  StoreProduct(context, operand, target, /*accumulates=*/false, target);
}

void NegatePolynomial(const Context& context, Polynomial& target) {
  ForEachLimb(context, target, [&](const LimbKernels& kernels, size_t /*index*/, uint64_t* limb) {
    kernels.Scale(limb, kernels.GetModulus().Negate(1), 0, target.GetLimbSize(), limb);
  });
}

void AddProduct(const Context& context, const Polynomial& left, const Polynomial& right,
                Polynomial& target) {
  StoreProduct(context, left, right, /*accumulates=*/true, target);
}

Polynomial ApplyAutomorphism(const Context& context, const Polynomial& polynomial,
                             uint32_t galois_element) {
  const size_t degree = polynomial.GetLimbSize();
  const std::vector<uint16_t> source_indices =
      ComputeSourceIndices(context.GetParameters(), galois_element);
  Polynomial result(degree, polynomial.GetBasis(), polynomial.GetUse());
  ForEachLimb(context, result, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    kernels.Permute(polynomial.GetLimb(index).data(), source_indices.data(), degree, limb);
  });
  return result;
}

}  // namespace keylease::ckks
