#include "plan/check/checked_run.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "base/status.h"
#include "plan/position_tag.h"

namespace keylease::plan {
namespace {

using ckks::LimbForm;
using ckks::PrimeSet;

// Converts a limb with canonical residues to the other form.
void ConvertLimb(const ckks::LimbKernels& kernels, LimbForm target_form, std::span<uint64_t> limb) {
  auto* const coefficients = reinterpret_cast<int64_t*>(limb.data());
  const uint64_t prime = kernels.GetModulus().GetValue();
  if (target_form == LimbForm::kNtt) {
    kernels.ForwardNtt(coefficients, prime, limb.size(), ckks::Reduction::kCanonical, limb.data());
    return;
  }
  kernels.InverseNtt(limb.data(), coefficients);
  kernels.ReduceSigned(coefficients, nullptr, 0, prime / 2, limb.size(), limb.data());
}

}  // namespace

// Sums the terms of one run of a section. A trace's node is an index into the section's lists.
class CheckedRun::SectionRun final : public ckks::Observer {
 public:
  SectionRun(const CheckedRun& owner, const LinearCheck& check, SectionIndex index)
      : owner_(owner),
        context_(owner.context_),
        table_(check.table.GetData()),
        index_(index),
        section_(check.sections[index]),
        sum_(section_.offset) {}

  bool IsSplit() const { return index_ == kSplitSection; }
  const std::vector<InputCheck>& GetInputs() const { return section_.inputs; }

  void AddInputLimb(const InputCheck& input, size_t polynomial_index, size_t prime_index,
                    LimbForm form, std::span<uint64_t> limb) {
    const PrimeSet primes = input.basis.GetPrimes();
    const LimbWeights& weights =
        input.limbs[polynomial_index * primes.GetCount() + primes.GetPosition(prime_index)];
    if (weights.scalar == 0) return;
    const ckks::LimbKernels& kernels = context_.GetKernels(prime_index);
    // The jobs of one plan may come from clients that serialize differently.
    if (form != input.forms[polynomial_index])
      ConvertLimb(kernels, input.forms[polynomial_index], limb);
    const uint8_t* const packed = weights.weights.GetData<uint8_t>();
    sum_ += GetTerm(packed == nullptr ? kernels.ComputeDotProduct(table_, limb.data())
                                      : kernels.ComputePackedDotProduct(packed, limb.data()),
                    weights.scalar, prime_index);
  }

  uint32_t BeginRemainder(const ckks::Trace& /*operand*/, PrimeSet /*divisor*/,
                          PrimeSet /*targets*/) override {
    return remainder_count_++;
  }

  void ObserveFractions(uint32_t remainder, const ckks::LimbKernels& kernels,
                        const ckks::Fractions& fractions, size_t offset) override {
    if (remainder >= section_.remainder_weights.size()) return;
    const double* const weights = section_.remainder_weights[remainder].GetData<double>();
    if (weights == nullptr) return;
    const std::optional<Phase> term = ConvertToPhase(
        kernels.SumFractions(fractions, weights + offset, kMaxFraction), fractions.count);
    if (!term) has_violation_ = true;
    sum_ += term.value_or(0);
  }

  uint32_t BeginProduct(std::span<const ckks::Polynomial> left,
                        std::span<const ckks::Polynomial> right, PrimeSet primes) override {
    return CountProduct(primes, left.size(), std::max<size_t>(right.size(), 1));
  }

  // The relation takes the check's own coefficients, so it also shows a flip in the run's.
  uint32_t BeginCubic(
      std::span<const ckks::Polynomial> operand, PrimeSet primes,
      absl::FunctionRef<ckks::CubicCoefficients(size_t)> /*get_coefficients*/) override {
    return CountProduct(primes, operand.size(), 0);
  }

  void ObserveProductLimb(uint32_t product, size_t prime_index,
                          const ckks::TensorProduct& limbs) override {
    if (has_violation_) return;
    const ProductCheck& check = section_.products[product];
    const size_t position = check.primes.GetPosition(prime_index);
    const ProductCheck::Limb& limb = check.limbs[position];
    ckks::ProductReading reading{limbs, check.right_count, check.is_square, table_};
    if (check.right_count == 0)
      reading.cubic_coefficients = check.cubic_coefficients[position].data();
    for (size_t index = 0; index < limb.results.size(); ++index) {
      reading.output_weights[index] = limb.results[index].weights.GetData<uint8_t>();
    }
    const ckks::ProductSums sums = context_.GetKernels(prime_index).ReadProduct(reading);
    if (!sums.is_consistent) has_violation_ = true;
    Phase term = 0;
    for (size_t index = 0; index < limb.results.size(); ++index) {
      term += GetTerm(sums.outputs[index], limb.results[index].scalar, prime_index);
    }
    for (size_t index = 0; index < limb.operand_scalars.size(); ++index) {
      term -= GetTerm(sums.operands[index], limb.operand_scalars[index], prime_index);
    }
    sum_ += term;
  }

  void ObserveOutputLimb(const ckks::Trace& /*operand*/, size_t prime_index, LimbForm form,
                         const uint64_t* limb) override {
    if (!owner_.observes_outputs_) return;
    const size_t index = output_limb_count_++;
    if (index >= section_.output_scalars.size()) return;
    const ckks::LimbKernels& kernels = context_.GetKernels(prime_index);
    ckks::Block residues;
    if (form == LimbForm::kCoefficients) {
      const size_t degree = context_.GetRingDegree();
      residues = ckks::Block(degree * sizeof(uint64_t));
      kernels.ReduceSigned(reinterpret_cast<const int64_t*>(limb), nullptr, 0,
                           kernels.GetModulus().GetValue() / 2, degree, residues.GetData());
      limb = residues.GetData();
    }
    sum_ -= GetTerm(kernels.ComputeDotProduct(table_, limb), section_.output_scalars[index],
                    prime_index);
  }

  // Whether the run has taken exactly the section's steps, and each has passed its own test.
  bool IsValid() const {
    return !has_violation_ && remainder_count_ == section_.remainder_weights.size() &&
           product_count_ == section_.products.size() &&
           output_limb_count_ == section_.output_scalars.size();
  }
  Phase GetSum() const { return sum_; }

 private:
  uint32_t CountProduct(PrimeSet primes, size_t left_count, size_t right_count) {
    const uint32_t index = product_count_++;
    const bool is_expected = index < section_.products.size() &&
                             section_.products[index].primes == primes &&
                             section_.products[index].left_count == left_count &&
                             section_.products[index].right_count == right_count;
    if (!is_expected) has_violation_ = true;
    return index;
  }

  Phase GetTerm(uint64_t dot_product, uint64_t scalar, size_t prime_index) const {
    return GetProductPhase(context_.GetKernels(prime_index), dot_product, scalar);
  }

  const CheckedRun& owner_;
  const ckks::Context& context_;
  const uint64_t* const table_;
  const SectionIndex index_;
  const CheckSection& section_;
  std::atomic<Phase> sum_;
  std::atomic<bool> has_violation_ = false;
  uint32_t remainder_count_ = 0;
  uint32_t product_count_ = 0;
  size_t output_limb_count_ = 0;
};

CheckedRun::CheckedRun(const ckks::Context& context, const v1::Plan& plan, const LinearCheck& check,
                       size_t chunk_count)
    : context_(context),
      plan_(plan),
      check_(check),
      batch_run_(std::make_unique<SectionRun>(*this, check, kBatchSection)) {
  for (size_t index = 0; index < chunk_count; ++index) BeginSection(kChunkSection);
}

CheckedRun::~CheckedRun() = default;

size_t CheckedRun::BeginSection(SectionIndex section) {
  const bool is_known = section < check_.sections.size();
  has_violation_ |= !is_known;
  runs_.push_back(std::make_unique<SectionRun>(*this, check_, is_known ? section : kChunkSection));
  chunk_tags_.emplace_back();
  return runs_.size() - 1;
}

absl::Status CheckedRun::AddChunkInput(size_t chunk_index, uint32_t value_index,
                                       std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(const ckks::CiphertextHeader header,
                      ckks::ParseCiphertextHeader(context_.GetParameters(), bytes));
  const ckks::Tag tag = header.tag.Shift(-int64_t{GetTagOffset(plan_, value_index)});
  if (tag.IsPresent()) chunk_tags_[chunk_index] = tag;
  const ckks::CiphertextShape& shape = header.shape;
  const InputCheck* const input =
      FindInput(chunk_index, value_index, shape.basis, shape.polynomial_count);
  // Weights on the coefficients also cover the NTT of the run's own parser.
  return ckks::ForEachWireLimb(
      context_, bytes, [&](size_t index, size_t prime_index, std::span<uint64_t> limb) {
        if (input == nullptr) return;
        GetRun(chunk_index)
            .AddInputLimb(*input, index, prime_index, ckks::GetWireForm(shape, index), limb);
      });
}

void CheckedRun::AddValueInput(size_t chunk_index, uint32_t value_index, ckks::Ciphertext value) {
  if (chunk_index == kBatchIndex) {
    batch_tags_.push_back(value.tag.Shift(-int64_t{GetTagOffset(plan_, value_index)}));
  }
  const InputCheck* const input =
      FindInput(chunk_index, value_index, value.GetBasis(), value.polynomials.size());
  for (size_t index = 0; input != nullptr && index < value.polynomials.size(); ++index) {
    for (const size_t prime_index : input->basis.GetPrimes()) {
      GetRun(chunk_index)
          .AddInputLimb(*input, index, prime_index, LimbForm::kNtt,
                        value.polynomials[index].GetLimb(prime_index));
    }
  }
}

const InputCheck* CheckedRun::FindInput(size_t chunk_index, uint32_t value_index,
                                        const ckks::Basis& basis, size_t polynomial_count) {
  const std::vector<InputCheck>& inputs = GetRun(chunk_index).GetInputs();
  const auto found = std::ranges::find(inputs, value_index, &InputCheck::value_index);
  if (found != inputs.end() && basis == found->basis && polynomial_count == found->forms.size())
    return &*found;
  has_violation_ = true;
  return nullptr;
}

void CheckedRun::TraceInput(size_t chunk_index, uint32_t /*value_index*/,
                            const ckks::CiphertextShape& /*wire_shape*/, ckks::Ciphertext& value) {
  for (ckks::Polynomial& polynomial : value.polynomials)
    polynomial.SetTrace({&GetRun(chunk_index)});
}

void CheckedRun::TraceTransfer(size_t chunk_index, ckks::Ciphertext& value) {
  TraceInput(chunk_index, 0, {}, value);
}

void CheckedRun::CheckHeader(size_t chunk_index, uint32_t value_index,
                             const ckks::Ciphertext& value) {
  has_violation_ |= value.scale != plan_.values(value_index).scale();
  const ckks::Tag tag = value.tag.Shift(-int64_t{GetTagOffset(plan_, value_index)});
  if (chunk_index != kBatchIndex) {
    has_violation_ |= tag.IsPresent() && tag.value != chunk_tags_[chunk_index].value;
    return;
  }
  // A value of the batch comes from this task's chunks, from an input, or from their sum.
  const ckks::Tag own_tag =
      chunk_tags_.empty()
          ? ckks::Tag()
          : std::accumulate(chunk_tags_.begin() + 1, chunk_tags_.end(), chunk_tags_.front());
  const auto is_source = [&](ckks::Tag input_tag) {
    return tag.value == input_tag.value || tag.value == (input_tag + own_tag).value;
  };
  has_violation_ |=
      tag.IsPresent() && tag.value != own_tag.value && std::ranges::none_of(batch_tags_, is_source);
}

double CheckedRun::GetResidual() const {
  Phase shared_sum = batch_run_->GetSum();
  std::vector<Phase> split_sums;
  bool is_valid = !has_violation_ && batch_run_->IsValid();
  for (const std::unique_ptr<SectionRun>& run : runs_) {
    (run->IsSplit() ? split_sums.emplace_back() : shared_sum) += run->GetSum();
    is_valid = is_valid && run->IsValid();
  }
  if (split_sums.empty()) split_sums.push_back(0);
  Phase distance = 0;
  for (const Phase split_sum : split_sums) {
    const Phase sum = shared_sum + split_sum;
    distance = std::max(distance, std::min(sum, -sum));
  }
  return is_valid ? static_cast<double>(distance) * 0x1p-64 : 1;
}

CheckedRun::SectionRun& CheckedRun::GetRun(size_t chunk_index) {
  return chunk_index == kBatchIndex ? *batch_run_ : *runs_[chunk_index];
}

}  // namespace keylease::plan
