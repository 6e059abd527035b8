#include "plan/step_memory.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "ckks/evaluator/operation_figures.h"
#include "plan/basis.h"
#include "plan/executor.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::plan {
namespace {

using v1::Instruction;

// For the encoder, and the tiles of element-wise kernels.
constexpr uint64_t kSpareLimbCount = 2;
// Of a result, while it is compacted.
constexpr uint64_t kSerializationCopyCount = 3;

bool IsSupported(const Instruction& instruction) {
  return instruction.has_combine() || instruction.has_key_switch() ||
         instruction.has_sum_rotations() || instruction.has_mask_records() ||
         instruction.has_rescale() || instruction.has_mod_down();
}

}  // namespace

StepMemory::StepMemory(const ckks::Parameters& parameters, const v1::Plan& plan)
    : parameters_(parameters), plan_(plan), last_stages_(plan.values_size()) {
  for (int index = 0; index < plan.stages_size(); ++index) {
    const v1::Stage& stage = plan.stages(index);
    for (const uint32_t value : stage.input_values()) last_stages_[value] = index;
    is_supported_ = is_supported_ && std::ranges::all_of(stage.instructions(), IsSupported);
  }
  for (const v1::PlanOutput* block : ListBlocks(plan.outputs())) {
    last_stages_[block->has_split() ? block->split().source_value() : block->value_index()] =
        UINT32_MAX;
    max_output_bytes_ =
        std::max(max_output_bytes_, plan.values(block->value_index()).memory_bytes());
  }
}

std::optional<uint64_t> StepMemory::GetExecutionBytes(std::span<const uint32_t> stages) const {
  if (!is_supported_) return std::nullopt;
  const std::vector<InstructionGroup> groups = ListInstructionGroups(plan_, stages);
  absl::flat_hash_map<uint32_t, size_t> last_groups;
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const Instruction* instruction : groups[index]) {
      for (const uint32_t operand : instruction->operands()) last_groups[operand] = index;
    }
  }
  absl::flat_hash_set<uint32_t> live_values;
  uint64_t live_bytes = 0;
  uint64_t peak_bytes = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    const auto& group = groups[index];
    absl::flat_hash_set<uint32_t> galois_elements;
    for (const Instruction* instruction : group) {
      for (const auto& term : instruction->sum_rotations().terms()) {
        if (term.galois_element() != 0) galois_elements.insert(term.galois_element());
      }
    }
    for (const uint32_t result : group.back()->results()) {
      live_values.insert(result);
      live_bytes += plan_.values(result).memory_bytes();
    }
    peak_bytes =
        std::max(peak_bytes, live_bytes + GetScratchBytes(*group.front(), galois_elements.size()));
    for (const uint32_t operand : group.front()->operands()) {
      if (last_groups[operand] == index && last_stages_[operand] <= stages.back() &&
          live_values.erase(operand) > 0) {
        live_bytes -= plan_.values(operand).memory_bytes();
      }
    }
  }
  if (stages.back() + 1 == static_cast<uint32_t>(plan_.stages_size())) {
    peak_bytes = std::max(peak_bytes, live_bytes + kSerializationCopyCount * max_output_bytes_);
  }
  return peak_bytes + kSpareLimbCount * parameters_.GetRingDegree() * sizeof(uint64_t);
}

uint64_t StepMemory::GetScratchBytes(const Instruction& instruction, size_t key_count) const {
  const v1::PlanValue& operand = plan_.values(instruction.operands(0));
  const v1::PlanValue& result = plan_.values(instruction.results(0));
  const ckks::Basis operand_basis = GetBasis(parameters_, operand);
  const ckks::PrimeSet primes = GetBasis(parameters_, result).data;
  // An operand with further primes is copied without them.
  const uint64_t copy_bytes = operand_basis.data == primes ? 0 : operand.memory_bytes();
  const auto get_switch_bytes = [&](const v1::KeySlice& slice, size_t count) -> uint64_t {
    return slice.has_shape()
               ? ckks::GetWorkspaceBytes(parameters_, ckks::GetKeyShape(parameters_, slice), count)
               : ckks::GetWorkspaceBytes(parameters_, primes.GetCount(), count);
  };
  if (instruction.has_combine()) {
    // A product and the copy of its factor, and a polynomial that is lifted to special primes.
    const auto& terms = instruction.combine().terms();
    const bool has_product = std::ranges::any_of(terms, &Instruction::Combine::Term::has_right);
    return (has_product ? 2 * result.memory_bytes() : 0) + result.memory_bytes() / 2;
  }
  if (instruction.has_key_switch()) {
    const uint64_t switch_bytes = get_switch_bytes(instruction.key_switch(), 1);
    if (operand.polynomial_count() < ckks::kMaxPolynomialCount) return copy_bytes + switch_bytes;
    return copy_bytes + operand.memory_bytes() + result.memory_bytes() + 2 * switch_bytes;
  }
  if (instruction.has_sum_rotations()) {
    return copy_bytes +
           get_switch_bytes(MakeHoistedKey(parameters_, instruction.sum_rotations(), 1, primes),
                            std::max<size_t>(key_count, 1));
  }
  // The mask has two encodings.
  if (instruction.has_mask_records()) return copy_bytes + result.memory_bytes();
  // The division shortens a copy of the operand.
  const ckks::Basis divided{GetDividedPrimes(instruction, primes), operand_basis.special};
  return operand.memory_bytes() - std::min(operand.memory_bytes(), result.memory_bytes()) +
         ckks::GetDivisionWorkspaceBytes(parameters_, divided, primes, operand.polynomial_count());
}

}  // namespace keylease::plan
