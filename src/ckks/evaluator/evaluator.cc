#include "ckks/evaluator/evaluator.h"

#include <algorithm>
#include <cmath>

#include "ckks/errors.h"
#include "ckks/evaluator/key_switch.h"
#include "ckks/ring/limb_operations.h"

namespace keylease::ckks {
namespace {

absl::Status CheckCiphertext(const Context& context, const Ciphertext& ciphertext,
                             size_t min_polynomial_count = 2, size_t max_polynomial_count = 3) {
  const size_t count = ciphertext.polynomials.size();
  if (count < min_polynomial_count || count > max_polynomial_count) {
    return MakeArgumentError("the ciphertext has {} polynomials, but the operation takes {} to {}",
                             count, min_polynomial_count, max_polynomial_count);
  }
  for (const Polynomial& polynomial : ciphertext.polynomials) {
    if (polynomial.GetLimbSize() != context.GetRingDegree() ||
        polynomial.GetLimbCount() != ciphertext.GetLimbCount() ||
        polynomial.GetBasis() != ciphertext.GetBasis()) {
      return MakeArgumentError(
          "the ciphertext's polynomials differ in shape or lack ring_degree {}",
          context.GetRingDegree());
    }
  }
  return context.GetParameters().ValidateLimbCount(ciphertext.GetLimbCount());
}

absl::Status CheckPlaintext(const Context& context, const Plaintext& plaintext, size_t limb_count,
                            Basis basis) {
  const Polynomial& polynomial = plaintext.polynomial;
  if (polynomial.GetLimbSize() <= context.GetRingDegree() && polynomial.Covers(limb_count, basis)) {
    return absl::OkStatus();
  }
  return MakeArgumentError(
      "a plaintext of limb_count {} and limb size {} does not cover limb_count {} over {} at "
      "ring_degree {}",
      polynomial.GetLimbCount(), polynomial.GetLimbSize(), limb_count,
      basis == Basis::kQ ? "Q" : "QP", context.GetRingDegree());
}

absl::Status CheckEqualScales(double left, double right) {
  if (std::abs(left - right) <= kScaleTolerance * left) return absl::OkStatus();
  return MakeArgumentError("cannot add values of scale {} and scale {}", left, right);
}

absl::Status CheckKey(const Context& context, const BoundKey& key, bool has_expected_role,
                      size_t limb_count) {
  if (!has_expected_role ||
      key.GetHeader().identity().parameters_digest() != context.GetParameters().GetDigest()) {
    return FormatError(ErrorCode::kKeyMismatch,
                       "the {} has the wrong role for the operation, or is not of parameter set {}",
                       DescribeKeySlice(key.GetSlice()), context.GetParameters().GetName());
  }
  if (key.GetSlice().limb_count() >= limb_count) return absl::OkStatus();
  return FormatError(ErrorCode::kMissingKey, "the {} cannot switch a ciphertext on {} limbs",
                     DescribeKeySlice(key.GetSlice()), limb_count);
}

// Checks `terms` and returns the scale of each sum for an input of scale 1.
absl::StatusOr<std::vector<double>> GetSumScales(const Context& context,
                                                 std::span<const RotationTerm> terms,
                                                 size_t limb_count) {
  std::vector<const RotationTerm*> first_terms;
  std::vector<double> scales;
  for (const RotationTerm& term : terms) {
    if (term.key != nullptr) {
      const bool is_automorphism = term.key->GetSlice().galois_element() != 0;
      KL_RETURN_IF_ERROR(CheckKey(context, *term.key, is_automorphism, limb_count));
    }
    if (term.plaintext != nullptr) {
      KL_RETURN_IF_ERROR(CheckPlaintext(context, *term.plaintext, limb_count, Basis::kQP));
    }
    if (term.sum_index >= terms.size()) {
      return MakeArgumentError("sum_index {} is not below the term count {}", term.sum_index,
                               terms.size());
    }
    first_terms.resize(std::max(first_terms.size(), term.sum_index + 1));
    scales.resize(first_terms.size());
    const double scale = term.plaintext != nullptr ? term.plaintext->scale : 1;
    const RotationTerm*& first = first_terms[term.sum_index];
    if (first == nullptr) {
      first = &term;
      scales[term.sum_index] = scale;
    }
    if ((first->plaintext == nullptr) != (term.plaintext == nullptr)) {
      return MakeArgumentError("sum {} has terms with and without a plaintext", term.sum_index);
    }
    KL_RETURN_IF_ERROR(CheckEqualScales(scales[term.sum_index], scale));
  }
  const auto missing = std::find(first_terms.begin(), first_terms.end(), nullptr);
  if (missing == first_terms.end()) return scales;
  return MakeArgumentError("sum {} has no term", missing - first_terms.begin());
}

absl::StatusOr<Ciphertext> SwitchWithRole(const Context& context, const ParallelFor& parallel_for,
                                          const Ciphertext& input, const BoundKey& key,
                                          v1::KeyRole role,
                                          DigitWidth digit_width = DigitWidth::kOnePrime) {
  const size_t polynomial_count = role == v1::KEY_ROLE_RELINEARIZATION ? 3 : 2;
  KL_RETURN_IF_ERROR(CheckCiphertext(context, input, polynomial_count, polynomial_count));
  KL_RETURN_IF_ERROR(CheckKey(context, key, key.GetSlice().role() == role, input.GetLimbCount()));
  const Ciphertext* const inputs[] = {&input};
  const RotationTerm terms[] = {{.key = &key}};
  const double scales[] = {1};
  return std::move(SumKeySwitches(context, parallel_for, inputs, terms, scales, digit_width)[0][0]);
}

// Calls body(kernels, limb_index) for each limb of `shape`.
template <typename Body>
void ForEachLimb(const Context& context, const ParallelFor& parallel_for, const Ciphertext& shape,
                 const Body& body) {
  RunLoop(parallel_for, shape.polynomials.front().GetTotalLimbCount(),
          [&](size_t index) { body(context.GetKernels(index, shape.GetLimbCount()), index); });
}

// Writes left + integer * right. Each operand covers `output` or is over Q, and an operand
// that is null counts as zero.
void AddLifted(const Context& context, const Polynomial* left, const Polynomial* right,
               double integer, Polynomial& output) {
  const size_t degree = context.GetRingDegree();
  const size_t limb_count = output.GetLimbCount();
  for (size_t index = 0; index < output.GetTotalLimbCount(); ++index) {
    const LimbKernels& kernels = context.GetKernels(index, limb_count);
    const auto get_factor = [&](const Polynomial* operand) -> uint64_t {
      if (operand == nullptr) return 0;
      return operand->GetBasis() == Basis::kQ ? GetLiftFactor(context, kernels, output.GetBasis())
                                              : 1;
    };
    const uint64_t left_factor = get_factor(left);
    const Modulus& modulus = kernels.GetModulus();
    const uint64_t right_factor =
        modulus.Multiply(get_factor(right), modulus.ReduceDouble(integer));
    uint64_t* limb = output.GetLimb(index).data();
    if (left_factor == 0 && right_factor == 0) {
      std::fill_n(limb, degree, 0);
      continue;
    }
    // An operand with factor zero may have no such limb, so the other's stands in.
    const uint64_t* left_limb =
        (left_factor != 0 ? left : right)->GetMatchingLimb(index, limb_count);
    const uint64_t* right_limb =
        (right_factor != 0 ? right : left)->GetMatchingLimb(index, limb_count);
    if (left_factor == 1 && right_factor == 1) {
      kernels.Add(left_limb, right_limb, degree, limb);
    } else if (left_factor == 1 && right_factor == modulus.GetValue() - 1) {
      kernels.Subtract(left_limb, right_limb, degree, limb);
    } else {
      kernels.Combine(left_limb, left_factor, right_limb, right_factor, degree, limb);
    }
  }
}

// target += integer * operand, where `integer` has scale `scale`.
absl::Status AddCiphertext(const Context& context, const Ciphertext& operand, double integer,
                           double scale, Ciphertext& target) {
  KL_RETURN_IF_ERROR(CheckCiphertext(context, target));
  KL_RETURN_IF_ERROR(CheckCiphertext(context, operand));
  KL_RETURN_IF_ERROR(CheckEqualScales(target.scale, operand.scale * scale));
  const size_t limb_count = std::min(target.GetLimbCount(), operand.GetLimbCount());
  const Basis basis = std::max(target.GetBasis(), operand.GetBasis());
  const size_t old_count = target.polynomials.size();
  target.polynomials.resize(std::max(old_count, operand.polynomials.size()));
  for (size_t index = 0; index < target.polynomials.size(); ++index) {
    Polynomial& left = target.polynomials[index];
    const Polynomial* right =
        index < operand.polynomials.size() ? &operand.polynomials[index] : nullptr;
    if (left.Covers(limb_count, basis)) {
      left.Truncate(limb_count, basis);
      if (right != nullptr) AddLifted(context, &left, right, integer, left);
    } else {
      Polynomial sum(context.GetRingDegree(), limb_count, basis);
      AddLifted(context, index < old_count ? &left : nullptr, right, integer, sum);
      left = std::move(sum);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<double> RoundScalar(double value, double scale) {
  KL_RETURN_IF_ERROR(ValidateScale(scale));
  const double integer = std::round(value * scale);
  if (std::isfinite(integer)) return integer;
  return MakeArgumentError("the scalar {} is not finite at scale {}", value, scale);
}

void DivideCiphertext(const Context& context, const ParallelFor& parallel_for, size_t limb_count,
                      Ciphertext& target) {
  DivideAndRound(context, parallel_for, target.polynomials, limb_count, target.polynomials);
  for (Polynomial& polynomial : target.polynomials) polynomial.Truncate(limb_count, Basis::kQ);
}

}  // namespace

Evaluator::Evaluator(std::shared_ptr<const Context> context, ParallelFor parallel_for)
    : context_(std::move(context)), parallel_for_(std::move(parallel_for)) {}

absl::Status Evaluator::AddInPlace(Ciphertext& target, const Ciphertext& operand) const {
  return AddCiphertext(*context_, operand, 1, 1, target);
}

absl::Status Evaluator::AddMultipleInPlace(Ciphertext& target, const Ciphertext& operand,
                                           double value, double scale) const {
  KL_ASSIGN_OR_RETURN(const double integer, RoundScalar(value, scale));
  return AddCiphertext(*context_, operand, integer, scale, target);
}

absl::Status Evaluator::AddPlaintextInPlace(Ciphertext& target, const Plaintext& plaintext) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  const size_t limb_count = target.GetLimbCount();
  KL_RETURN_IF_ERROR(CheckPlaintext(*context_, plaintext, limb_count, Basis::kQ));
  KL_RETURN_IF_ERROR(CheckEqualScales(target.scale, plaintext.scale));
  const size_t degree = context_->GetRingDegree();
  const Block factors(degree * sizeof(uint64_t));
  for (size_t index = 0; index < limb_count; ++index) {
    const LimbKernels& kernels = context_->GetKernels(index, limb_count);
    std::fill_n(factors.GetData(), degree, GetLiftFactor(*context_, kernels, target.GetBasis()));
    const ProductTerm term =
        MakeProductTerm(*context_, plaintext, index, limb_count, factors.GetData(), nullptr);
    uint64_t* limb = target.polynomials[0].GetLimb(index).data();
    kernels.SumProducts({&term, 1, 1, {limb}, {limb}}, 0, degree / 2);
  }
  return absl::OkStatus();
}

absl::Status Evaluator::AddScalarInPlace(Ciphertext& target, double value) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  KL_ASSIGN_OR_RETURN(const double integer, RoundScalar(value, target.scale));
  ForEachLimb(*context_, nullptr, target, [&](const LimbKernels& kernels, size_t index) {
    const Modulus& modulus = kernels.GetModulus();
    const uint64_t addend = modulus.Multiply(modulus.ReduceDouble(integer),
                                             GetLiftFactor(*context_, kernels, target.GetBasis()));
    const std::span<uint64_t> limb = target.polynomials[0].GetLimb(index);
    kernels.Scale(limb.data(), 1, addend, limb.size(), limb.data());
  });
  return absl::OkStatus();
}

absl::Status Evaluator::MultiplyScalarInPlace(Ciphertext& target, double value,
                                              double scale) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  KL_ASSIGN_OR_RETURN(const double integer, RoundScalar(value, scale));
  ForEachLimb(*context_, nullptr, target, [&](const LimbKernels& kernels, size_t index) {
    const uint64_t factor = kernels.GetModulus().ReduceDouble(integer);
    for (Polynomial& polynomial : target.polynomials) {
      const std::span<uint64_t> limb = polynomial.GetLimb(index);
      kernels.Scale(limb.data(), factor, 0, limb.size(), limb.data());
    }
  });
  target.scale *= scale;
  return absl::OkStatus();
}

absl::StatusOr<Ciphertext> Evaluator::MultiplyPlaintext(const Ciphertext& ciphertext,
                                                        const Plaintext& plaintext) const {
  const PlaintextProduct products[] = {{&ciphertext, &plaintext}};
  return SumProducts(products);
}

absl::StatusOr<Ciphertext> Evaluator::SumProducts(
    std::span<const PlaintextProduct> products) const {
  if (products.empty()) return MakeArgumentError("a sum of products needs at least one product");
  const Ciphertext& first = *products[0].ciphertext;
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, first));
  CiphertextShape shape{first.GetLimbCount(), first.polynomials.size(), first.GetBasis()};
  const double scale = first.scale * products[0].plaintext->scale;
  for (const auto& [ciphertext, plaintext] : products) {
    KL_RETURN_IF_ERROR(
        CheckCiphertext(*context_, *ciphertext, shape.polynomial_count, shape.polynomial_count));
    KL_RETURN_IF_ERROR(CheckEqualScales(scale, ciphertext->scale * plaintext->scale));
    if (ciphertext->GetBasis() != shape.basis) {
      return MakeArgumentError("the ciphertexts of a sum of products differ in basis");
    }
    shape.limb_count = std::min(shape.limb_count, ciphertext->GetLimbCount());
  }
  for (const PlaintextProduct& product : products) {
    KL_RETURN_IF_ERROR(
        CheckPlaintext(*context_, *product.plaintext, shape.limb_count, shape.basis));
  }
  Ciphertext result = AllocateCiphertext(*context_, shape, scale);
  ForEachLimb(*context_, parallel_for_, result, [&](const LimbKernels& kernels, size_t index) {
    std::vector<ProductTerm> terms(products.size());
    // Polynomials 0 and 1 together, then polynomial 2 if there is one.
    for (size_t lower = 0; lower < shape.polynomial_count; lower += 2) {
      const size_t upper = std::min(lower + 1, shape.polynomial_count - 1);
      std::transform(products.begin(), products.end(), terms.begin(), [&](const auto& product) {
        const std::vector<Polynomial>& polynomials = product.ciphertext->polynomials;
        return MakeProductTerm(*context_, *product.plaintext, index, shape.limb_count,
                               polynomials[lower].GetMatchingLimb(index, shape.limb_count),
                               polynomials[upper].GetMatchingLimb(index, shape.limb_count));
      });
      uint64_t* const outputs[] = {result.polynomials[lower].GetLimb(index).data(),
                                   result.polynomials[upper].GetLimb(index).data()};
      SumManyProducts(kernels, terms, {outputs, upper - lower + 1}, 0,
                      context_->GetRingDegree() / 2);
    }
  });
  return result;
}

absl::StatusOr<Ciphertext> Evaluator::Multiply(const Ciphertext& left,
                                               const Ciphertext& right) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, left, 2, 2));
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, right, 2, 2));
  if (left.GetBasis() != Basis::kQ || right.GetBasis() != Basis::kQ) {
    return MakeArgumentError("Multiply takes ciphertexts over Q; call ModDownInPlace first");
  }
  Ciphertext result =
      AllocateCiphertext(*context_, {std::min(left.GetLimbCount(), right.GetLimbCount()), 3},
                         left.scale * right.scale);
  const size_t degree = context_->GetRingDegree();
  const size_t tile_size = GetTileSize(degree);
  ForEachLimb(*context_, parallel_for_, result, [&](const LimbKernels& kernels, size_t index) {
    const auto get_limb = [index](auto& ciphertext, size_t polynomial_index) {
      return ciphertext.polynomials[polynomial_index].GetLimb(index).data();
    };
    const ProductTerm lower{get_limb(left, 0), {get_limb(right, 0), get_limb(right, 1)}};
    const ProductTerm upper{get_limb(left, 1), {get_limb(right, 0), get_limb(right, 1)}};
    uint64_t* middle = get_limb(result, 1);
    for (size_t begin = 0; begin < degree / 2; begin += tile_size / 2) {
      const size_t end = begin + tile_size / 2;
      kernels.SumProducts({&lower, 1, 2, {}, {get_limb(result, 0), middle}}, begin, end);
      kernels.SumProducts({&upper, 1, 2, {middle}, {middle, get_limb(result, 2)}}, begin, end);
    }
  });
  return result;
}

absl::Status Evaluator::DropLimbsInPlace(Ciphertext& target, size_t limb_count) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  if (limb_count == 0 || limb_count > target.GetLimbCount()) {
    return MakeArgumentError("cannot drop a ciphertext from limb_count {} to {}",
                             target.GetLimbCount(), limb_count);
  }
  for (Polynomial& polynomial : target.polynomials) {
    polynomial.Truncate(limb_count, polynomial.GetBasis());
  }
  return absl::OkStatus();
}

void Evaluator::ModDownInPlace(Ciphertext& target) const {
  CheckPrecondition(CheckCiphertext(*context_, target).ok(), "ModDownInPlace takes a ciphertext");
  if (target.GetBasis() == Basis::kQ) return;
  DivideCiphertext(*context_, parallel_for_, target.GetLimbCount(), target);
}

absl::Status Evaluator::RescaleInPlace(Ciphertext& target) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  const size_t limb_count = target.GetLimbCount() - 1;
  if (limb_count == 0) return MakeArgumentError("cannot rescale a ciphertext of limb_count 1");
  DivideCiphertext(*context_, parallel_for_, limb_count, target);
  target.scale /= context_->GetParameters().GetDataPrimes()[limb_count];
  return absl::OkStatus();
}

absl::StatusOr<Ciphertext> Evaluator::Relinearize(const Ciphertext& input, const BoundKey& key,
                                                  DigitWidth digit_width) const {
  return SwitchWithRole(*context_, parallel_for_, input, key, v1::KEY_ROLE_RELINEARIZATION,
                        digit_width);
}

absl::StatusOr<Ciphertext> Evaluator::Rotate(const Ciphertext& input, const BoundKey& key,
                                             DigitWidth digit_width) const {
  return SwitchWithRole(*context_, parallel_for_, input, key, v1::KEY_ROLE_ROTATION, digit_width);
}

absl::StatusOr<Ciphertext> Evaluator::Conjugate(const Ciphertext& input,
                                                const BoundKey& key) const {
  return SwitchWithRole(*context_, parallel_for_, input, key, v1::KEY_ROLE_CONJUGATION);
}

absl::StatusOr<Ciphertext> Evaluator::SwitchKey(const Ciphertext& input,
                                                const BoundKey& key) const {
  return SwitchWithRole(*context_, parallel_for_, input, key, v1::KEY_ROLE_SWITCH);
}

absl::StatusOr<std::vector<Ciphertext>> Evaluator::SumRotations(
    const Ciphertext& input, std::span<const RotationTerm> terms) const {
  const Ciphertext* const inputs[] = {&input};
  KL_ASSIGN_OR_RETURN(auto results, SumRotationsOfBatch(inputs, terms));
  return std::move(results[0]);
}

absl::StatusOr<std::vector<std::vector<Ciphertext>>> Evaluator::SumRotationsOfBatch(
    std::span<const Ciphertext* const> inputs, std::span<const RotationTerm> terms,
    DigitWidth digit_width) const {
  if (inputs.empty() || terms.empty()) {
    return MakeArgumentError("SumRotations needs an input and a term, but has {} and {}",
                             inputs.size(), terms.size());
  }
  for (const Ciphertext* input : inputs) {
    KL_RETURN_IF_ERROR(CheckCiphertext(*context_, *input, 2, 2));
    if (input->GetLimbCount() != inputs[0]->GetLimbCount()) {
      return MakeArgumentError("the inputs of a batch have limb_count {} and {}",
                               inputs[0]->GetLimbCount(), input->GetLimbCount());
    }
  }
  KL_ASSIGN_OR_RETURN(const std::vector<double> scales,
                      GetSumScales(*context_, terms, inputs[0]->GetLimbCount()));
  return SumKeySwitches(*context_, parallel_for_, inputs, terms, scales, digit_width);
}

}  // namespace keylease::ckks
