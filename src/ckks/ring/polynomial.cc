#include "ckks/ring/polynomial.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <cstdlib>

#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/seed_expander.h"
#include "ckks/ring/automorphism.h"

namespace keylease::ckks {
namespace {

void CheckShape(const Context& context, const Polynomial& polynomial) {
  CheckPrecondition(polynomial.GetLimbSize() == context.GetRingDegree() &&
                        polynomial.GetLimbCount() <= context.GetParameters().GetMaxLimbCount(),
                    "a polynomial has the context's ring degree and at most its limb count");
}

// Calls body(kernels, limb_index, limb) for each limb of `target`.
template <typename Body>
void ForEachLimb(const Context& context, Polynomial& target, Body body) {
  CheckShape(context, target);
  for (size_t index = 0; index < target.GetTotalLimbCount(); ++index) {
    body(context.GetKernels(index, target.GetLimbCount()), index, target.GetLimb(index).data());
  }
}

const uint64_t* GetOperandLimb(const Polynomial& operand, const Polynomial& target,
                               size_t limb_index) {
  CheckPrecondition(operand.GetLimbSize() == target.GetLimbSize() &&
                        operand.Covers(target.GetLimbCount(), target.GetBasis()),
                    "an operand covers its target");
  return operand.GetMatchingLimb(limb_index, target.GetLimbCount());
}

void StoreProduct(const Context& context, const Polynomial& left, const Polynomial& right,
                  bool accumulates, Polynomial& target) {
  ForEachLimb(context, target, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    const ProductTerm term{GetOperandLimb(left, target, index),
                           {GetOperandLimb(right, target, index)}};
    kernels.SumProducts({&term, 1, 1, {accumulates ? limb : nullptr}, {limb}}, 0,
                        target.GetLimbSize() / 2);
  });
}

}  // namespace

Polynomial::Polynomial(size_t limb_size, size_t limb_count, Basis basis)
    : limbs_(CountTotalLimbs(limb_count, basis)), limb_size_(limb_size), basis_(basis) {
  for (Block& limb : limbs_) limb = Block(limb_size * sizeof(uint64_t));
}

Polynomial Polynomial::Clone(size_t max_limb_count) const {
  Polynomial copy(limb_size_, std::min(GetLimbCount(), max_limb_count), basis_);
  for (size_t index = 0; index < copy.limbs_.size(); ++index) {
    std::copy_n(GetMatchingLimb(index, copy.GetLimbCount()), limb_size_,
                copy.limbs_[index].GetData());
  }
  return copy;
}

Checksum Polynomial::ComputeChecksum() const {
  Checksum checksum;
  for (const Block& limb : limbs_) checksum.Update(limb);
  return checksum;
}

void Polynomial::Truncate(size_t limb_count, Basis basis) {
  CheckPrecondition(Covers(limb_count, basis), "Truncate only removes limbs");
  limbs_.erase(limbs_.begin() + limb_count, limbs_.end() - (basis == Basis::kQP ? 1 : 0));
  basis_ = basis;
}

void Polynomial::Wipe() {
  for (const Block& limb : limbs_) OPENSSL_cleanse(limb.GetData(), limb_size_ * sizeof(uint64_t));
}

Polynomial TransformCoefficients(const Context& context, std::span<const int64_t> coefficients,
                                 size_t limb_count, Basis basis) {
  // An upper bound that needs no comparison, so that its time does not depend on a secret.
  uint64_t magnitude = 0;
  for (const int64_t coefficient : coefficients) magnitude |= std::abs(coefficient);
  CheckPrecondition(magnitude >> 62 == 0, "coefficients are below 2^62");
  Polynomial result(coefficients.size(), limb_count, basis);
  ForEachLimb(context, result, [&](const LimbKernels& kernels, size_t /*index*/, uint64_t* limb) {
    kernels.ForwardNtt(coefficients.data(), magnitude, coefficients.size(), Reduction::kCanonical,
                       limb);
  });
  return result;
}

std::vector<int64_t> GetCenteredCoefficients(const Context& context, const Polynomial& polynomial,
                                             size_t limb_index) {
  CheckShape(context, polynomial);
  CheckPrecondition(limb_index < polynomial.GetTotalLimbCount(), "the polynomial has the limb");
  std::vector<int64_t> coefficients(context.GetRingDegree());
  context.GetKernels(limb_index, polynomial.GetLimbCount())
      .InverseNtt(polynomial.GetLimb(limb_index).data(), coefficients.data());
  return coefficients;
}

Polynomial ExpandSeed(const Context& context, std::string_view seed, size_t digit_index,
                      size_t limb_count, Basis basis) {
  const size_t degree = context.GetRingDegree();
  SeedExpander expander(context, seed);
  const Block packed(degree * sizeof(uint64_t));
  Polynomial result(degree, limb_count, basis);
  ForEachLimb(context, result, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    expander.ExpandLimb(digit_index, index, limb_count, packed.GetData<uint8_t>());
    kernels.Unpack(packed.GetData<uint8_t>(), degree, limb);
  });
  return result;
}

void AddPolynomial(const Context& context, const Polynomial& operand, Polynomial& target) {
  ForEachLimb(context, target, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    kernels.Add(limb, GetOperandLimb(operand, target, index), target.GetLimbSize(), limb);
  });
}

void SubtractPolynomial(const Context& context, const Polynomial& operand, Polynomial& target) {
  ForEachLimb(context, target, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    kernels.Subtract(limb, GetOperandLimb(operand, target, index), target.GetLimbSize(), limb);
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

void AddGadgetTerm(const Context& context, const Polynomial& source, size_t digit_index,
                   Polynomial& target) {
  CheckShape(context, source);
  CheckShape(context, target);
  CheckPrecondition(digit_index < std::min(source.GetLimbCount(), target.GetLimbCount()),
                    "source and target have limb digit_index");
  const LimbKernels& kernels = context.GetKernels(digit_index, target.GetLimbCount());
  const uint64_t factor =
      context.GetParameters().GetSpecialPrime() % kernels.GetModulus().GetValue();
  uint64_t* limb = target.GetLimb(digit_index).data();
  kernels.Combine(limb, 1, source.GetLimb(digit_index).data(), factor, target.GetLimbSize(), limb);
}

Polynomial ApplyAutomorphism(const Context& context, const Polynomial& polynomial,
                             uint32_t galois_element) {
  const size_t degree = polynomial.GetLimbSize();
  const std::vector<uint16_t> source_indices = ComputeSourceIndices(degree, galois_element);
  Polynomial result(degree, polynomial.GetLimbCount(), polynomial.GetBasis());
  ForEachLimb(context, result, [&](const LimbKernels& kernels, size_t index, uint64_t* limb) {
    kernels.Permute(polynomial.GetLimb(index).data(), source_indices.data(), degree, limb);
  });
  return result;
}

}  // namespace keylease::ckks
