#include "plan/executor.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/status.h"
#include "ckks/bootstrap/transform_factor.h"
#include "plan/basis.h"
#include "plan/coefficient_product.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/position_tag.h"
#include "plan/sparse_constant.h"

namespace keylease::plan {
namespace {

using ckks::Ciphertext;
using ckks::Plaintext;
using ckks::PrimeSet;
using v1::Instruction;

ckks::DigitWidth GetDigitWidth(const Instruction& instruction) {
  return instruction.allows_two_prime_digits() ? ckks::DigitWidth::kTwoPrimes
                                               : ckks::DigitWidth::kOnePrime;
}

// Whether `next` only adds terms of the same input to the sums of `previous`.
bool IsContinuation(const Instruction& previous, const Instruction& next) {
  return previous.has_sum_rotations() && next.has_sum_rotations() &&
         previous.operands(0) == next.operands(0) &&
         std::equal(previous.results().begin(), previous.results().end(),
                    next.operands().begin() + 1, next.operands().end());
}

// Whether `next` multiplies the operands of `previous` by its constants, cyclically shifted by one.
bool IsShiftedProduct(const Instruction& previous, const Instruction& next) {
  const auto is_plain_sum = [](const Instruction& instruction) {
    return instruction.coefficient_product().constants_size() == instruction.operands_size() &&
           !instruction.coefficient_product().has_key();
  };
  if (!is_plain_sum(previous) || !is_plain_sum(next) ||
      !std::ranges::equal(previous.operands(), next.operands())) {
    return false;
  }
  const auto& constants = previous.coefficient_product().constants();
  const auto& shifted = next.coefficient_product().constants();
  return std::equal(constants.begin() + 1, constants.end(), shifted.begin()) &&
         constants[0] == *shifted.rbegin();
}

// The keys and constants of one SumRotations call, which its terms point to.
struct RotationOperands {
  std::map<uint32_t, ckks::BoundKey> keys;
  std::vector<std::shared_ptr<const Plaintext>> plaintexts;
  size_t used_plaintext_count = 0;
  std::vector<ckks::RotationTerm> terms;
  // From an index into the instruction's results to an index into the call's sums.
  std::map<uint32_t, size_t> sum_indices;
};

// The values of one chunk.
class Execution {
 public:
  Execution(const ckks::Evaluator& evaluator, const v1::Plan& plan, const ChunkInputs& chunk,
            ExecutionResources& resources)
      : evaluator_(evaluator),
        plan_(plan),
        inputs_(*chunk.values),
        record_count_(chunk.record_count),
        job_record_count_(std::max<uint64_t>(chunk.job_record_count, chunk.record_count)),
        mask_encoding_path_(chunk.mask_encoding_path),
        second_counts_(chunk.second_counts),
        monitor_(chunk.monitor),
        resources_(resources),
        remaining_uses_(plan.values_size()) {}

  static absl::StatusOr<std::vector<ValueMap>> Run(std::span<Execution> chunks,
                                                   std::span<const uint32_t> stages) {
    if (chunks.empty()) return std::vector<ValueMap>();
    for (Execution& chunk : chunks) KL_RETURN_IF_ERROR(chunk.Prepare(stages));
    Execution& first = chunks.front();
    for (const InstructionGroup& group : ListInstructionGroups(first.plan_, stages)) {
      KL_RETURN_IF_ERROR(first.resources_.CheckCancellation());
      KL_RETURN_IF_ERROR(first.monitor_ != nullptr ? first.ExecuteMonitoredGroup(group)
                                                   : ExecuteGroup(chunks, group));
      for (Execution& chunk : chunks) chunk.ReleaseOperands(group);
    }
    std::vector<ValueMap> results;
    for (Execution& chunk : chunks) results.push_back(std::move(chunk.values_));
    return results;
  }

 private:
  using Group = std::span<const Instruction* const>;

  static absl::Status ExecuteGroup(std::span<Execution> chunks, Group group) {
    const Instruction& instruction = *group.front();
    if (instruction.has_sum_rotations()) return SumRotations(chunks, group);
    if (instruction.key_switch().role() == v1::KEY_ROLE_ROTATION)
      return Rotate(chunks, instruction);
    for (Execution& chunk : chunks) {
      KL_RETURN_IF_ERROR(instruction.has_coefficient_product() ? chunk.MultiplyCoefficients(group)
                                                               : chunk.Execute(instruction));
    }
    return absl::OkStatus();
  }

  absl::Status ExecuteMonitoredGroup(Group group) {
    if (monitor_->BeginGroup(*group.front(), values_)) {
      for (const Instruction* instruction : group) {
        for (const uint32_t operand : instruction->operands()) ++remaining_uses_[operand];
      }
      KL_RETURN_IF_ERROR(ExecuteGroup({this, 1}, group));
      ReleaseOperands(group);
      monitor_->BeginRepetition(values_);
    }
    KL_RETURN_IF_ERROR(ExecuteGroup({this, 1}, group));
    monitor_->EndGroup(values_);
    return absl::OkStatus();
  }

  void ReleaseOperands(Group group) {
    for (const Instruction* instruction : group) {
      for (const uint32_t operand : instruction->operands()) {
        if (--remaining_uses_[operand] == 0) values_.erase(operand);
      }
    }
  }

  // Checks the arguments, and counts the uses of each value. A use outside `stages` never ends.
  absl::Status Prepare(std::span<const uint32_t> stages) {
    if (stages.empty() || stages.back() >= static_cast<uint32_t>(plan_.stages_size()) ||
        std::adjacent_find(stages.begin(), stages.end(), std::greater_equal()) != stages.end() ||
        plan_.stages(stages.front()).is_per_batch() != plan_.stages(stages.back()).is_per_batch() ||
        record_count_ == 0 || record_count_ > plan_.records_per_chunk()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("cannot run stages [{}] of {} together on {} records",
                                   fmt::join(stages, ", "), plan_.stages_size(), record_count_));
    }
    if (plan_.stages(stages.front()).is_per_batch()) record_count_ = 1;
    std::set<uint32_t> produced;
    for (int index = 0; index < plan_.stages_size(); ++index) {
      const v1::Stage& stage = plan_.stages(index);
      if (!std::binary_search(stages.begin(), stages.end(), static_cast<uint32_t>(index))) {
        for (const uint32_t value : stage.input_values()) ++remaining_uses_[value];
        continue;
      }
      for (const uint32_t value : stage.input_values()) {
        if (!produced.contains(value)) {
          KL_RETURN_IF_ERROR(CheckInput(value));
          KL_RETURN_IF_ERROR(ReadChunkTag(value));
        }
      }
      produced.insert(stage.output_values().begin(), stage.output_values().end());
      for (const Instruction& instruction : stage.instructions()) {
        for (const uint32_t operand : instruction.operands()) ++remaining_uses_[operand];
      }
    }
    for (const v1::PlanOutput* block : ListBlocks(plan_.outputs())) {
      ++remaining_uses_[block->has_split() ? block->split().source_value() : block->value_index()];
    }
    return absl::OkStatus();
  }

  absl::Status CheckInput(uint32_t index) const {
    const v1::PlanValue& expected = plan_.values(index);
    const auto found = inputs_.find(index);
    if (found != inputs_.end() && found->second.polynomials.size() == expected.polynomial_count() &&
        found->second.GetBasis() == GetBasis(GetParameters(), expected) &&
        found->second.scale == expected.scale()) {
      return absl::OkStatus();
    }
    return MakeError(
        ErrorCode::kPlanMismatch,
        fmt::format("value {} is missing, or lacks the plan's shape of {} polynomials "
                    "on {} limbs at scale {}",
                    index, expected.polynomial_count(), expected.limb_count(), expected.scale()));
  }

  absl::Status ReadChunkTag(uint32_t index) {
    const ckks::Tag tag = inputs_.at(index).tag.Shift(-int64_t{GetTagOffset(plan_, index)});
    if (tag.Contradicts(chunk_tag_)) {
      return MakeError(ErrorCode::kPlanMismatch,
                       fmt::format("value {} is of other chunks than the values before it", index));
    }
    if (tag.IsPresent()) chunk_tag_ = tag;
    return absl::OkStatus();
  }

  const ckks::Parameters& GetParameters() const { return evaluator_.GetContext().GetParameters(); }

  // The data primes of an instruction's results, on which it works unless it is a rescale.
  PrimeSet GetResultPrimes(const Instruction& instruction) const {
    return GetBasis(GetParameters(), plan_.values(instruction.results(0))).data;
  }

  const Ciphertext& GetValue(uint32_t index) const {
    const auto found = values_.find(index);
    return found != values_.end() ? found->second : inputs_.at(index);
  }

  // Returns a value on `primes` to be modified: itself at its last use, or else a copy.
  absl::StatusOr<Ciphertext> TakeValue(uint32_t index, PrimeSet primes) {
    const auto found = values_.find(index);
    if (found == values_.end() || remaining_uses_[index] > 1) {
      return GetValue(index).Clone(primes);
    }
    KL_RETURN_IF_ERROR(evaluator_.DropPrimesInPlace(found->second, primes));
    return std::move(found->second);
  }

  // Returns a value on `primes` to be read. Uses `storage` only if it must drop limbs.
  const Ciphertext& ViewValue(uint32_t index, PrimeSet primes, Ciphertext& storage) const {
    const Ciphertext& value = GetValue(index);
    if (value.GetBasis().data == primes) return value;
    storage = value.Clone(primes);
    return storage;
  }

  void StoreValue(uint32_t index, Ciphertext value) {
    value.scale = plan_.values(index).scale();
    value.tag = chunk_tag_.Shift(GetTagOffset(plan_, index));
    values_.insert_or_assign(index, std::move(value));
  }

  absl::Status Execute(const Instruction& instruction) {
    KL_ASSIGN_OR_RETURN(Ciphertext result, Compute(instruction));
    StoreValue(instruction.results(0), std::move(result));
    return absl::OkStatus();
  }

  absl::StatusOr<Ciphertext> Compute(const Instruction& instruction) {
    const PrimeSet primes = GetResultPrimes(instruction);
    if (instruction.has_combine()) return Combine(instruction, primes);
    if (instruction.has_key_switch()) return SwitchKey(instruction, primes);
    if (instruction.has_mask_records()) return MaskRecords(instruction, primes);
    if (instruction.has_raise_modulus()) {
      return evaluator_.RaiseModulus(GetValue(instruction.operands(0)), primes);
    }
    if (!instruction.has_rescale() && !instruction.has_mod_down()) {
      return MakeError(ErrorCode::kFailedPrecondition, "the plan has an unknown instruction");
    }
    KL_ASSIGN_OR_RETURN(Ciphertext result,
                        TakeValue(instruction.operands(0), GetDividedPrimes(instruction, primes)));
    KL_RETURN_IF_ERROR(evaluator_.DivideInPlace(result, primes));
    return result;
  }

  absl::StatusOr<Ciphertext> ComputeTerm(const Instruction& instruction,
                                         const Instruction::Combine::Term& term, PrimeSet primes) {
    const uint32_t left = instruction.operands(term.left());
    if (!term.has_right()) return TakeValue(left, primes);
    Ciphertext storage;
    return evaluator_.Multiply(ViewValue(left, primes, storage),
                               GetValue(instruction.operands(term.right())));
  }

  absl::Status AddTerm(const Instruction& instruction, const Instruction::Combine::Term& term,
                       Ciphertext& sum) {
    Ciphertext product;
    if (term.has_right()) {
      KL_ASSIGN_OR_RETURN(product, ComputeTerm(instruction, term, sum.GetBasis().data));
    }
    const Ciphertext& addend =
        term.has_right() ? product : GetValue(instruction.operands(term.left()));
    // The plan's multipliers already match the scales.
    sum.scale = addend.scale;
    return evaluator_.AddMultipleInPlace(sum, addend, term.multiplier(), 1);
  }

  absl::StatusOr<Ciphertext> ComputeCubic(const Instruction& instruction, PrimeSet primes) {
    std::array<double, 3> multipliers{};
    for (const auto& term : instruction.combine().terms()) {
      multipliers[term.is_cube() ? 2 : term.has_right() ? 1 : 0] = term.multiplier();
    }
    return evaluator_.EvaluateCubic(GetValue(instruction.operands(0)), primes, multipliers);
  }

  absl::StatusOr<Ciphertext> SumProducts(const Instruction& instruction, PrimeSet primes) {
    const Instruction::Combine& combine = instruction.combine();
    if (combine.terms(0).is_cube()) return ComputeCubic(instruction, primes);
    KL_ASSIGN_OR_RETURN(Ciphertext sum, ComputeTerm(instruction, combine.terms(0), primes));
    if (combine.terms(0).multiplier() != 1) {
      KL_RETURN_IF_ERROR(evaluator_.MultiplyScalarInPlace(sum, combine.terms(0).multiplier(), 1));
    }
    for (int index = 1; index < combine.terms_size(); ++index) {
      KL_RETURN_IF_ERROR(AddTerm(instruction, combine.terms(index), sum));
    }
    return sum;
  }

  absl::StatusOr<Ciphertext> Combine(const Instruction& instruction, PrimeSet primes) {
    const Instruction::Combine& combine = instruction.combine();
    KL_ASSIGN_OR_RETURN(Ciphertext sum, SumProducts(instruction, primes));
    sum.scale = plan_.values(instruction.results(0)).scale();
    if (combine.scalar() != 0)
      KL_RETURN_IF_ERROR(evaluator_.AddScalarInPlace(sum, combine.scalar()));
    if (combine.has_constant()) {
      KL_ASSIGN_OR_RETURN(const auto plaintext,
                          resources_.GetConstant(plan_.constants(combine.constant())));
      KL_RETURN_IF_ERROR(evaluator_.AddPlaintextInPlace(sum, *plaintext));
    }
    return sum;
  }

  // Checks the bound slice too, so that no provider can substitute another step.
  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) {
    KL_ASSIGN_OR_RETURN(ckks::BoundKey key, resources_.GetKey(slice));
    if (ckks::IsSameKey(key.GetSlice(), slice)) return key;
    return MakeError(ErrorCode::kKeyMismatch, fmt::format("the plan needs the {}, but got the {}",
                                                          ckks::DescribeKeySlice(slice),
                                                          ckks::DescribeKeySlice(key.GetSlice())));
  }

  // c0 + s (c1 + c2 s + c3 s^2), of which the second factor is relinearized first.
  absl::StatusOr<Ciphertext> RelinearizeTwice(const Instruction& instruction, PrimeSet primes,
                                              const ckks::BoundKey& key) {
    KL_ASSIGN_OR_RETURN(Ciphertext factor, TakeValue(instruction.operands(0), primes));
    ckks::Polynomial c0 = std::move(factor.polynomials.front());
    factor.polynomials.erase(factor.polynomials.begin());
    KL_ASSIGN_OR_RETURN(Ciphertext square,
                        evaluator_.Relinearize(factor, key, GetDigitWidth(instruction)));
    evaluator_.ModDownInPlace(square);
    square.polynomials.insert(square.polynomials.begin(), std::move(c0));
    return evaluator_.Relinearize(square, key, GetDigitWidth(instruction));
  }

  absl::StatusOr<Ciphertext> SwitchKey(const Instruction& instruction, PrimeSet primes) {
    const v1::KeySlice& slice = instruction.key_switch();
    KL_ASSIGN_OR_RETURN(const ckks::BoundKey key, GetKey(slice));
    Ciphertext storage;
    const Ciphertext& input = ViewValue(instruction.operands(0), primes, storage);
    switch (slice.role()) {
      case v1::KEY_ROLE_RELINEARIZATION:
        if (input.polynomials.size() == ckks::kMaxPolynomialCount) {
          return RelinearizeTwice(instruction, primes, key);
        }
        return evaluator_.Relinearize(input, key, GetDigitWidth(instruction));
      case v1::KEY_ROLE_CUBIC_RELINEARIZATION: {
        v1::KeySlice square_slice = slice;
        square_slice.set_role(v1::KEY_ROLE_RELINEARIZATION);
        KL_ASSIGN_OR_RETURN(const ckks::BoundKey square_key, GetKey(square_slice));
        return evaluator_.RelinearizeCubic(input, square_key, key);
      }
      case v1::KEY_ROLE_CONJUGATION:
        return evaluator_.Conjugate(input, key);
      default:
        return evaluator_.SwitchKey(input, key);
    }
  }

  absl::Status MultiplyCoefficients(Group group) {
    const Instruction& instruction = *group.front();
    const Instruction::CoefficientProduct& product = instruction.coefficient_product();
    std::vector<std::shared_ptr<const Plaintext>> plaintexts;
    std::vector<ckks::PlaintextProduct> products;
    for (const uint32_t constant : product.constants()) {
      KL_ASSIGN_OR_RETURN(plaintexts.emplace_back(),
                          resources_.GetConstant(plan_.constants(constant)));
      const uint32_t operand = instruction.operands(products.size() % instruction.operands_size());
      products.push_back({&GetValue(operand), plaintexts.back().get()});
    }
    std::vector<Ciphertext> sums;
    if (product.has_key()) {
      KL_ASSIGN_OR_RETURN(const ckks::BoundKey key, GetKey(product.key()));
      KL_ASSIGN_OR_RETURN(sums.emplace_back(),
                          SumAutomorphisms(evaluator_, products, instruction.operands_size(), key));
    } else {
      KL_ASSIGN_OR_RETURN(sums, evaluator_.SumCyclicProducts(products, group.size()));
    }
    for (size_t index = 0; index < group.size(); ++index) {
      StoreValue(group[index]->results(0), std::move(sums[index]));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<Plaintext> EncodeMask(const Instruction::MaskRecords& mask, PrimeSet primes,
                                       RecordCounts counts, ckks::EncodingPath path) const {
    const ckks::Context& context = evaluator_.GetContext();
    const size_t capacity = GetRecordCapacity(plan_);
    std::vector<std::complex<double>> slots(context.GetParameters().GetSlotCount());
    const double weight = mask.divides_by_record_count() ? 1.0 / counts.job : 1;
    for (size_t first = 0; first < slots.size(); first += capacity) {
      std::fill_n(slots.begin() + first, counts.chunk, weight);
      if (mask.keeps_known_answer()) slots[first + counts.chunk] = {0, 1};
    }
    return ckks::Encode(context, slots, {.scale = mask.scale(), .basis = {primes}, .path = path});
  }

  // Call it after the last use of `used`. It compares the plaintexts themselves, because a product
  // with a sparse operand can hide a wrong mask from a linear check.
  absl::Status VerifyMask(const Instruction::MaskRecords& mask, const Plaintext& used) const {
    const PrimeSet primes = used.polynomial.GetPrimes();
    const ckks::EncodingPath path = mask_encoding_path_ == ckks::EncodingPath::kDirect
                                        ? ckks::EncodingPath::kNegated
                                        : ckks::EncodingPath::kDirect;
    if (second_counts_->chunk == record_count_) {
      KL_ASSIGN_OR_RETURN(const Plaintext expected,
                          EncodeMask(mask, primes, *second_counts_, path));
      if (used.polynomial.ComputeChecksum() == expected.checksum) return absl::OkStatus();
    }
    return MakeError(ErrorCode::kDataLoss, "two encodings of a record mask differ");
  }

  absl::StatusOr<Ciphertext> MaskRecords(const Instruction& instruction, PrimeSet primes) const {
    const Instruction::MaskRecords& mask = instruction.mask_records();
    KL_ASSIGN_OR_RETURN(
        const Plaintext plaintext,
        EncodeMask(mask, primes, {record_count_, job_record_count_}, mask_encoding_path_));
    Ciphertext storage;
    KL_ASSIGN_OR_RETURN(
        Ciphertext product,
        evaluator_.MultiplyMask(ViewValue(instruction.operands(0), primes, storage), plaintext));
    if (second_counts_) KL_RETURN_IF_ERROR(VerifyMask(mask, plaintext));
    return product;
  }

  absl::Status AddRotationTerm(const Instruction::SumRotations& sums,
                               const Instruction::SumRotations::Term& term, PrimeSet primes,
                               RotationOperands& operands) {
    const uint32_t element = term.galois_element();
    if (element != 0 && !operands.keys.contains(element)) {
      KL_ASSIGN_OR_RETURN(ckks::BoundKey key,
                          GetKey(MakeHoistedKey(GetParameters(), sums, element, primes)));
      operands.keys.emplace(element, std::move(key));
    }
    const Plaintext* const plaintext =
        sums.is_unweighted() ? nullptr
                             : operands.plaintexts.at(operands.used_plaintext_count++).get();
    const auto sum = operands.sum_indices.emplace(term.sum_index(), operands.sum_indices.size());
    operands.terms.push_back(
        {element == 0 ? nullptr : &operands.keys.at(element), plaintext, sum.first->second});
    return absl::OkStatus();
  }

  // Returns each chunk's sums of `terms` over the first operand of `instruction`.
  static absl::StatusOr<std::vector<std::vector<Ciphertext>>> SumTerms(
      std::span<Execution> chunks, const Instruction& instruction, PrimeSet primes,
      std::span<const ckks::RotationTerm> terms,
      std::vector<std::vector<Ciphertext>> addends = {}) {
    std::vector<Ciphertext> storage(chunks.size());
    std::vector<const Ciphertext*> inputs(chunks.size());
    for (size_t index = 0; index < chunks.size(); ++index) {
      inputs[index] = &chunks[index].ViewValue(instruction.operands(0), primes, storage[index]);
    }
    return chunks.front().evaluator_.SumRotationsOfBatch(inputs, terms, GetDigitWidth(instruction),
                                                         std::move(addends));
  }

  static absl::Status Rotate(std::span<Execution> chunks, const Instruction& instruction) {
    const v1::KeySlice& slice = instruction.key_switch();
    KL_ASSIGN_OR_RETURN(const ckks::BoundKey key, chunks.front().GetKey(slice));
    const ckks::RotationTerm term{.key = &key};
    KL_ASSIGN_OR_RETURN(
        auto sums,
        SumTerms(chunks, instruction, chunks.front().GetResultPrimes(instruction), {&term, 1}));
    for (size_t index = 0; index < chunks.size(); ++index) {
      chunks[index].StoreValue(instruction.results(0), std::move(sums[index].front()));
    }
    return absl::OkStatus();
  }

  // Runs the group on one decomposition per chunk.
  static absl::Status SumRotations(std::span<Execution> chunks, Group group) {
    Execution& first = chunks.front();
    const PrimeSet primes = first.GetResultPrimes(*group.back());
    std::vector<const v1::PlanConstant*> constants;
    for (const Instruction* instruction : group) {
      if (instruction->sum_rotations().is_unweighted()) continue;
      for (const auto& term : instruction->sum_rotations().terms()) {
        constants.push_back(&first.plan_.constants(term.constant()));
      }
    }
    RotationOperands operands;
    KL_ASSIGN_OR_RETURN(operands.plaintexts, first.resources_.GetConstants(constants));
    for (const Instruction* instruction : group) {
      for (const auto& term : instruction->sum_rotations().terms()) {
        KL_RETURN_IF_ERROR(
            first.AddRotationTerm(instruction->sum_rotations(), term, primes, operands));
      }
    }
    std::vector<std::vector<Ciphertext>> addends;
    std::vector<bool> include_addends;
    for (Execution& chunk : chunks) {
      include_addends.push_back(!addends.emplace_back(chunk.TakeAddends(group, operands)).empty());
    }
    KL_ASSIGN_OR_RETURN(
        auto sums, SumTerms(chunks, *group.front(), primes, operands.terms, std::move(addends)));
    for (size_t index = 0; index < chunks.size(); ++index) {
      KL_RETURN_IF_ERROR(
          chunks[index].StoreSums(group, operands, std::move(sums[index]), include_addends[index]));
    }
    return absl::OkStatus();
  }

  // Returns the addend of each sum, if all have its shape and no later use, and otherwise none.
  std::vector<Ciphertext> TakeAddends(Group group, const RotationOperands& operands) {
    const auto& values = group.front()->operands();
    std::vector<Ciphertext*> sources(operands.sum_indices.size());
    for (const auto [result_index, sum_index] : operands.sum_indices) {
      if (std::cmp_greater_equal(result_index + 1, values.size())) return {};
      const auto found = values_.find(values.Get(result_index + 1));
      const v1::PlanValue& result = plan_.values(group.back()->results(result_index));
      if (found == values_.end() || remaining_uses_[found->first] > 1 ||
          found->second.polynomials.size() != 2 || found->second.scale != result.scale() ||
          found->second.GetBasis() != GetBasis(GetParameters(), result)) {
        return {};
      }
      sources[sum_index] = &found->second;
    }
    std::vector<Ciphertext> addends;
    addends.reserve(sources.size());
    for (Ciphertext* source : sources) addends.push_back(std::move(*source));
    return addends;
  }

  absl::Status StoreSums(Group group, const RotationOperands& operands,
                         std::vector<Ciphertext> sums, bool include_addends) {
    const auto& addends = group.front()->operands();
    const auto& results = group.back()->results();
    const PrimeSet primes = GetResultPrimes(*group.back());
    for (int index = 0; index < results.size(); ++index) {
      Ciphertext result;
      if (const auto sum = operands.sum_indices.find(index); sum == operands.sum_indices.end()) {
        KL_ASSIGN_OR_RETURN(result, TakeValue(addends[index + 1], primes));
      } else {
        result = std::move(sums[sum->second]);
        result.scale = plan_.values(results[index]).scale();
        if (!include_addends && index + 1 < addends.size()) {
          KL_RETURN_IF_ERROR(evaluator_.AddInPlace(result, GetValue(addends[index + 1])));
        }
      }
      StoreValue(results[index], std::move(result));
    }
    return absl::OkStatus();
  }

  const ckks::Evaluator& evaluator_;
  const v1::Plan& plan_;
  const ValueMap& inputs_;
  uint32_t record_count_;
  uint64_t job_record_count_;
  ckks::EncodingPath mask_encoding_path_;
  std::optional<RecordCounts> second_counts_;
  GroupMonitor* monitor_;
  ExecutionResources& resources_;
  std::vector<uint32_t> remaining_uses_;
  ValueMap values_;
  // Of the chunk, or of all chunks in per-batch stages.
  ckks::Tag chunk_tag_;
};

}  // namespace

absl::StatusOr<std::vector<std::shared_ptr<const Plaintext>>> ExecutionResources::GetConstants(
    std::span<const v1::PlanConstant* const> constants) {
  std::vector<std::shared_ptr<const Plaintext>> plaintexts;
  plaintexts.reserve(constants.size());
  for (const v1::PlanConstant* constant : constants) {
    KL_ASSIGN_OR_RETURN(plaintexts.emplace_back(), GetConstant(*constant));
  }
  return plaintexts;
}

std::vector<InstructionGroup> ListInstructionGroups(const v1::Plan& plan,
                                                    std::span<const uint32_t> stages) {
  const auto extends = [](const InstructionGroup& group, const Instruction& next) {
    const Instruction& previous = *group.back();
    return IsContinuation(previous, next) ||
           (std::cmp_less(group.size(), previous.operands_size()) &&
            IsShiftedProduct(previous, next));
  };
  std::vector<InstructionGroup> groups;
  for (const uint32_t stage : stages) {
    for (const Instruction& instruction : plan.stages(stage).instructions()) {
      if (groups.empty() || !extends(groups.back(), instruction)) groups.emplace_back();
      groups.back().push_back(&instruction);
    }
  }
  return groups;
}

std::vector<std::complex<double>> ExpandConstant(const v1::PlanConstant& constant,
                                                 size_t slot_count) {
  std::vector<std::complex<double>> slots;
  slots.reserve(slot_count);
  for (int index = 0; slots.size() < slot_count; index = (index + 1) % constant.values_size()) {
    const double imaginary =
        constant.imaginary_values().empty() ? 0 : constant.imaginary_values(index);
    slots.insert(slots.end(), constant.repeat_count(), {constant.values(index), imaginary});
  }
  return slots;
}

absl::StatusOr<Plaintext> EncodeConstant(const ckks::Context& context, const v1::Plan& plan,
                                         const v1::PlanConstant& constant,
                                         ckks::EncodingPath path) {
  if (plan.has_coefficient_layout())
    return EncodeCoefficientConstant(context, plan, constant, path);
  if (constant.sparse_value_count() > 0)
    return EncodeConstant(context, plan, RestoreZeros(constant), path);
  const ckks::Parameters& parameters = context.GetParameters();
  const ckks::EncodingOptions options{
      .scale = constant.scale(), .basis = GetBasis(parameters, constant), .path = path};
  if (constant.has_transform_diagonal()) {
    const v1::PlanConstant::TransformDiagonal& diagonal = constant.transform_diagonal();
    return ckks::EncodeDiagonal(context,
                                {diagonal.first_bit(), diagonal.bit_count(), diagonal.is_inverse()},
                                diagonal.offset(), diagonal.rotation(), options);
  }
  if (constant.has_imaginary_unit_power()) {
    return ckks::EncodeImaginaryUnitPower(context, constant.imaginary_unit_power(), options);
  }
  if (!constant.imaginary_values().empty()) {
    return ckks::Encode(context, ExpandConstant(constant, parameters.GetSlotCount()), options);
  }
  std::vector<double> period;
  for (const double value : constant.values()) {
    period.insert(period.end(), constant.repeat_count(), value);
  }
  return ckks::EncodePeriodic(context, period, options);
}

absl::StatusOr<ValueMap> ExecuteStages(const ckks::Evaluator& evaluator, const v1::Plan& plan,
                                       std::span<const uint32_t> stages, const ValueMap& inputs,
                                       uint32_t chunk_record_count, ExecutionResources& resources) {
  const ChunkInputs chunk{&inputs, chunk_record_count};
  KL_ASSIGN_OR_RETURN(std::vector<ValueMap> results,
                      ExecuteStagesOnChunks(evaluator, plan, stages, {&chunk, 1}, resources));
  return std::move(results.front());
}

absl::StatusOr<std::vector<ValueMap>> ExecuteStagesOnChunks(const ckks::Evaluator& evaluator,
                                                            const v1::Plan& plan,
                                                            std::span<const uint32_t> stages,
                                                            std::span<const ChunkInputs> chunks,
                                                            ExecutionResources& resources) {
  std::vector<Execution> executions;
  executions.reserve(chunks.size());
  for (const ChunkInputs& chunk : chunks) {
    executions.emplace_back(evaluator, plan, chunk, resources);
  }
  return Execution::Run(executions, stages);
}

absl::Status AccumulateBatchValues(const ckks::Evaluator& evaluator, const v1::Plan& plan,
                                   ValueMap& values, ValueMap& sums) {
  for (auto next = values.begin(); next != values.end();) {
    const auto value = next++;
    if (!plan.values(value->first).is_summed_over_batch()) continue;
    const auto insertion = sums.insert(values.extract(value));
    if (!insertion.inserted) {
      KL_RETURN_IF_ERROR(evaluator.AddInPlace(insertion.position->second, insertion.node.mapped()));
    }
  }
  return absl::OkStatus();
}

}  // namespace keylease::plan
