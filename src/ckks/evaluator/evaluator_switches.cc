// The key switches of Evaluator, which evaluator.h declares.

#include <algorithm>
#include <optional>

#include "absl/container/inlined_vector.h"
#include "ckks/errors.h"
#include "ckks/evaluator/evaluator.h"
#include "ckks/evaluator/key_switch.h"
#include "ckks/evaluator/limb_operations.h"
#include "ckks/evaluator/operand_checks.h"

namespace keylease::ckks {
namespace {

// Checks the keys and inputs of one operation against each other, and finds their digits.
class SplitFinder {
 public:
  SplitFinder(const Context& context, PrimeSet data, DigitWidth digit_width)
      : parameters_(context.GetParameters()), data_(data), digit_width_(digit_width) {}

  absl::Status AddKey(const BoundKey& key, bool has_expected_role) {
    if (!has_expected_role ||
        !IsKeyRingOf(key.GetHeader().identity(), key.GetSlice(), parameters_)) {
      return FormatError(
          ErrorCode::kKeyMismatch,
          "the {} has the wrong role for the operation, or is not of parameter set {}",
          DescribeKeySlice(key.GetSlice()), parameters_.GetName());
    }
    if (!key.GetShape().GetBasis().data.Contains(data_)) {
      return FormatError(ErrorCode::kMissingKey, "the {} cannot switch a ciphertext on primes {}",
                         DescribeKeySlice(key.GetSlice()), DescribePrimes(data_));
    }
    DigitSplit split = SplitForKey(parameters_, key, data_, digit_width_);
    if (split_ && split != *split_) {
      return FormatError(ErrorCode::kKeyMismatch,
                         "the {} differs in shape from the other keys of the operation",
                         DescribeKeySlice(key.GetSlice()));
    }
    split_ = std::move(split);
    return absl::OkStatus();
  }

  // Adds the rotation or conjugation key of a term, which may be null.
  absl::Status AddAutomorphismKey(const BoundKey* key) {
    return key == nullptr ? absl::OkStatus() : AddKey(*key, key->GetSlice().galois_element() != 0);
  }

  // Without any key, the result has `default_special` as its special primes.
  absl::StatusOr<DigitSplit> Finish(std::span<const Ciphertext* const> inputs,
                                    PrimeSet default_special = {}) {
    if (!split_) split_ = {.basis = {data_, default_special}};
    KL_RETURN_IF_ERROR(parameters_.ValidateBasis(split_->basis));
    for (const Ciphertext* input : inputs) {
      if (input->GetBasis() == split_->basis || input->GetBasis() == Basis{data_}) continue;
      return MakeArgumentError("a key switch to {} cannot take a ciphertext on {}",
                               DescribeBasis(split_->basis), DescribeBasis(input->GetBasis()));
    }
    return *std::move(split_);
  }

 private:
  const Parameters& parameters_;
  const PrimeSet data_;
  const DigitWidth digit_width_;
  std::optional<DigitSplit> split_;
};

// Checks `terms` and returns the scale of each sum for an input of scale 1.
absl::StatusOr<std::vector<double>> GetSumScales(const Context& context,
                                                 std::span<const RotationTerm> terms,
                                                 PrimeSet primes) {
  std::vector<const RotationTerm*> first_terms;
  std::vector<double> scales;
  for (const RotationTerm& term : terms) {
    if (term.plaintext != nullptr) {
      KL_RETURN_IF_ERROR(CheckPlaintext(context, *term.plaintext, primes));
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

absl::Status CheckAddends(const Context& context, std::span<const Ciphertext> addends,
                          const Basis& basis, size_t sum_count) {
  for (const Ciphertext& addend : addends) {
    KL_RETURN_IF_ERROR(CheckCiphertext(context, addend, 2, 2));
    if (addends.size() == sum_count && addend.GetBasis() == basis) continue;
    return MakeArgumentError("{} addends on {} do not match {} sums on {}", addends.size(),
                             DescribeBasis(addend.GetBasis()), sum_count, DescribeBasis(basis));
  }
  return absl::OkStatus();
}

SwitchSchedule ScheduleOneKey(const Context& context, const BoundKey* key) {
  const RotationTerm term{.key = key};
  return {{&term, 1}, context.GetParameters()};
}

// Omits what would displace a rotation's own operands from the L2 cache.
absl::InlinedVector<ByteRange, 8> ListPlaintextLimbs(std::span<const PlaintextProduct> products) {
  constexpr size_t kMaxByteCount = 256 << 10;
  absl::InlinedVector<ByteRange, 8> ranges;
  size_t byte_count = 0;
  for (const PlaintextProduct& product : products) {
    const Polynomial& polynomial = product.plaintext->polynomial;
    byte_count += polynomial.GetByteCount();
    if (byte_count > kMaxByteCount) break;
    for (const size_t index : polynomial.GetPrimes()) {
      const std::span<const uint64_t> limb = polynomial.GetLimb(index);
      const auto* const bytes = reinterpret_cast<const uint8_t*>(limb.data());
      ranges.push_back({bytes, bytes + limb.size_bytes()});
    }
  }
  return ranges;
}

struct KeyWithRole {
  const BoundKey* key;
  v1::KeyRole role;
};

// Switches the last polynomials of `input`, one per key, and adds the others.
absl::StatusOr<Ciphertext> SwitchPolynomials(const Context& context,
                                             const ParallelFor& parallel_for,
                                             const Ciphertext& input,
                                             std::initializer_list<KeyWithRole> keys,
                                             DigitWidth digit_width = DigitWidth::kOnePrime) {
  const size_t addend_count = keys.begin()->role == v1::KEY_ROLE_RELINEARIZATION ? 2 : 1;
  const size_t polynomial_count = addend_count + keys.size();
  KL_RETURN_IF_ERROR(CheckCiphertext(context, input, polynomial_count, polynomial_count));
  SplitFinder finder(context, input.GetBasis().data, digit_width);
  std::vector<SwitchSchedule> schedules;
  for (const auto& [key, role] : keys) {
    KL_RETURN_IF_ERROR(finder.AddKey(*key, key->GetSlice().role() == role));
    schedules.push_back(ScheduleOneKey(context, key));
  }
  const Ciphertext* const inputs[] = {&input};
  KL_ASSIGN_OR_RETURN(const DigitSplit split, finder.Finish(inputs));
  Ciphertext result = AllocateCiphertext(context, split.basis, 2, input.scale);
  std::vector<SwitchTask> tasks;
  tasks.reserve(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    tasks.push_back({.switched = &input.polynomials[addend_count + index],
                     .schedule = &schedules[index],
                     .sums = {&result, 1},
                     .accumulates = index > 0});
  }
  for (size_t index = 0; index < addend_count; ++index) {
    tasks.front().addends[index] = &input.polynomials[index];
  }
  RunSwitchTasks(context, parallel_for, split, tasks);
  return result;
}

}  // namespace

absl::StatusOr<Ciphertext> Evaluator::Relinearize(const Ciphertext& input, const BoundKey& key,
                                                  DigitWidth digit_width) const {
  return SwitchPolynomials(*context_, parallel_for_, input, {{&key, v1::KEY_ROLE_RELINEARIZATION}},
                           digit_width);
}

absl::StatusOr<Ciphertext> Evaluator::RelinearizeCubic(const Ciphertext& input,
                                                       const BoundKey& square_key,
                                                       const BoundKey& cube_key) const {
  return SwitchPolynomials(*context_, parallel_for_, input,
                           {{&square_key, v1::KEY_ROLE_RELINEARIZATION},
                            {&cube_key, v1::KEY_ROLE_CUBIC_RELINEARIZATION}});
}

absl::StatusOr<Ciphertext> Evaluator::Rotate(const Ciphertext& input, const BoundKey& key,
                                             DigitWidth digit_width) const {
  return SwitchPolynomials(*context_, parallel_for_, input, {{&key, v1::KEY_ROLE_ROTATION}},
                           digit_width);
}

absl::StatusOr<Ciphertext> Evaluator::SumRotatedProducts(std::span<const PlaintextProduct> products,
                                                         size_t group_size,
                                                         const BoundKey& key) const {
  if (group_size == 0 || products.size() < 2 * group_size || products.size() % group_size != 0) {
    return MakeArgumentError("{} products are not two or more groups of {}", products.size(),
                             group_size);
  }
  KL_ASSIGN_OR_RETURN(Ciphertext sum, SumProducts(products.last(group_size)));
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, sum, 2, 2));
  SplitFinder finder(*context_, sum.GetBasis().data, DigitWidth::kOnePrime);
  KL_RETURN_IF_ERROR(finder.AddKey(key, key.GetSlice().role() == v1::KEY_ROLE_ROTATION));
  const Ciphertext* const inputs[] = {&sum};
  KL_ASSIGN_OR_RETURN(const DigitSplit split, finder.Finish(inputs));
  const SwitchSchedule schedule = ScheduleOneKey(*context_, &key);
  for (size_t end = products.size() - group_size; end > 0; end -= group_size) {
    const std::span<const PlaintextProduct> group = products.first(end).last(group_size);
    const auto plaintext_limbs = ListPlaintextLimbs(group);
    Ciphertext rotated = AllocateCiphertext(*context_, split.basis, 2, sum.scale);
    const SwitchTask task{.switched = &sum.polynomials.back(),
                          .addends = {&sum.polynomials.front()},
                          .schedule = &schedule,
                          .sums = {&rotated, 1},
                          .next_operands = plaintext_limbs};
    RunSwitchTasks(*context_, parallel_for_, split, {&task, 1});
    sum = std::move(rotated);
    KL_RETURN_IF_ERROR(AddLiftedProducts(sum, group));
  }
  return sum;
}

absl::StatusOr<Ciphertext> Evaluator::Conjugate(const Ciphertext& input,
                                                const BoundKey& key) const {
  return SwitchPolynomials(*context_, parallel_for_, input, {{&key, v1::KEY_ROLE_CONJUGATION}});
}

absl::StatusOr<Ciphertext> Evaluator::SwitchKey(const Ciphertext& input,
                                                const BoundKey& key) const {
  const bool is_to_sparse = key.GetSlice().role() == v1::KEY_ROLE_TO_SPARSE;
  return SwitchPolynomials(*context_, parallel_for_, input,
                           {{&key, is_to_sparse ? v1::KEY_ROLE_TO_SPARSE : v1::KEY_ROLE_SWITCH}});
}

absl::StatusOr<std::vector<Ciphertext>> Evaluator::SumRotations(
    const Ciphertext& input, std::span<const RotationTerm> terms) const {
  const Ciphertext* const inputs[] = {&input};
  KL_ASSIGN_OR_RETURN(auto results, SumRotationsOfBatch(inputs, terms));
  return std::move(results[0]);
}

absl::StatusOr<std::vector<std::vector<Ciphertext>>> Evaluator::SumRotationsOfBatch(
    std::span<const Ciphertext* const> inputs, std::span<const RotationTerm> terms,
    DigitWidth digit_width, std::vector<std::vector<Ciphertext>> addends) const {
  if (inputs.empty() || terms.empty()) {
    return MakeArgumentError("SumRotations needs an input and a term, but has {} and {}",
                             inputs.size(), terms.size());
  }
  for (const Ciphertext* input : inputs)
    KL_RETURN_IF_ERROR(CheckCiphertext(*context_, *input, 2, 2));
  const Basis& input_basis = inputs.front()->GetBasis();
  SplitFinder finder(*context_, input_basis.data, digit_width);
  for (const RotationTerm& term : terms) KL_RETURN_IF_ERROR(finder.AddAutomorphismKey(term.key));
  const Plaintext* const plaintext = terms.front().plaintext;
  const bool follows_plaintext = input_basis.special.IsEmpty() && plaintext != nullptr;
  KL_ASSIGN_OR_RETURN(
      const DigitSplit split,
      finder.Finish(inputs,
                    (follows_plaintext ? plaintext->polynomial.GetBasis() : input_basis).special));
  KL_ASSIGN_OR_RETURN(const std::vector<double> scales,
                      GetSumScales(*context_, terms, split.basis.GetPrimes()));

  const SwitchSchedule schedule(terms, context_->GetParameters());
  std::vector<std::vector<Ciphertext>> results = std::move(addends);
  results.resize(inputs.size());
  std::vector<SwitchTask> tasks;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const Ciphertext& input = *inputs[index];
    std::vector<Ciphertext>& sums = results[index];
    const bool accumulates = !sums.empty();
    KL_RETURN_IF_ERROR(CheckAddends(*context_, sums, split.basis, scales.size()));
    while (sums.size() < scales.size()) {
      sums.push_back(
          AllocateCiphertext(*context_, split.basis, 2, input.scale * scales[sums.size()]));
    }
    tasks.push_back(
        {&input.polynomials.back(), {&input.polynomials.front()}, &schedule, sums, accumulates});
  }
  RunSwitchTasks(*context_, parallel_for_, split, tasks);
  return results;
}

}  // namespace keylease::ckks
