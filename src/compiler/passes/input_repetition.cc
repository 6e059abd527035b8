#include "compiler/passes/input_repetition.h"

#include <algorithm>
#include <bit>

#include "compiler/passes/plan_interface.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMaxRepeatedLength = 32768;

// The slots that one repetition of the input's pairs takes.
size_t GetPairPeriod(const CircuitNode& input) { return std::bit_ceil(input.length) / 2; }

// The index of one repetition of `element`. The second half of a vector is its imaginary parts.
size_t GetRepeatedIndex(const CircuitNode& input, size_t record_period, size_t element,
                        size_t repetition = 0) {
  const size_t period = GetPairPeriod(input);
  return element / period * record_period + repetition * period + element % period;
}

bool ShouldRepeat(const Circuit& circuit, size_t input_index, size_t record_period) {
  const CircuitNode& input = circuit.nodes[input_index];
  size_t reader_count = 0;
  for (const CircuitNode& node : circuit.nodes) {
    if (std::ranges::count(node.operands, input_index) == 0) continue;
    if (node.operation != Operation::kAffine || node.length > 1) return false;
    ++reader_count;
  }
  return reader_count > 0 && !input.is_complex && input.length > 1 &&
         GetPairPeriod(input) < record_period &&
         std::ranges::count(circuit.outputs, input_index) == 0;
}

void RepeatInput(const CircuitNode& input, size_t input_index, size_t record_period,
                 Circuit& repeated) {
  const size_t count = record_period / GetPairPeriod(input);
  CircuitNode& longer = repeated.nodes[input_index];
  longer.length = 2 * record_period;
  longer.columns.clear();
  longer.resolution.clear();
  longer.minimum.assign(longer.length, 0);
  longer.maximum.assign(longer.length, 0);
  for (size_t repetition = 0; repetition < count; ++repetition) {
    for (size_t element = 0; element < input.length; ++element) {
      const size_t index = GetRepeatedIndex(input, record_period, element, repetition);
      longer.minimum[index] = input.minimum[element];
      longer.maximum[index] = input.maximum[element];
    }
  }
  for (CircuitNode& reader : repeated.nodes) {
    if (std::ranges::count(reader.operands, input_index) == 0) continue;
    for (const MatrixEntry& entry : std::exchange(reader.entries, {})) {
      for (size_t repetition = 0; repetition < count; ++repetition) {
        const uint32_t index = GetRepeatedIndex(input, record_period, entry.column, repetition);
        reader.entries.push_back({0, index, entry.value / count});
      }
    }
    std::ranges::sort(reader.entries, {}, &MatrixEntry::column);
  }
}

// Whether its plaintext is exactly zero in the coefficients that do not travel; see ckks::Encode.
bool HasRepeatingPlaintext(const v1::PlanConstant& constant, size_t period) {
  const auto repeats = [&](const auto& values) {
    for (int index = 0; index < values.size(); ++index) {
      if (values[index] != values[index % period]) return false;
    }
    return true;
  };
  return repeats(constant.values()) && repeats(constant.imaginary_values());
}

// Whether the input is only multiplied by plaintexts that repeat as it does, without a rotation.
// The sum over all of its slots is then what completes each dot product.
bool IsReadAlike(const v1::Plan& plan, uint32_t value_index, size_t period) {
  const auto is_repeating_product = [&](const v1::Instruction::SumRotations::Term& term) {
    return term.galois_element() == 0 &&
           HasRepeatingPlaintext(plan.constants(term.constant()), period);
  };
  for (const v1::Stage& stage : plan.stages()) {
    for (const v1::Instruction& instruction : stage.instructions()) {
      if (std::ranges::count(instruction.operands(), value_index) == 0) continue;
      if (!instruction.has_sum_rotations() || instruction.sum_rotations().is_unweighted() ||
          instruction.operands_size() > 1 ||
          !std::ranges::all_of(instruction.sum_rotations().terms(), is_repeating_product)) {
        return false;
      }
    }
  }
  return true;
}

// The same for the masked weights of a merged plan, which are all that reads its inputs.
bool IsMergedInputReadAlike(const v1::Plan& merged_plan, size_t input_index, size_t period) {
  const uint32_t value_index = merged_plan.merging().positions(0).input_values(input_index);
  for (const v1::Stage& stage : merged_plan.stages()) {
    for (const v1::Instruction& instruction : stage.instructions()) {
      if (instruction.operands(0) != value_index) continue;
      for (const uint32_t constant : instruction.coefficient_product().constants()) {
        if (!HasRepeatingPlaintext(merged_plan.constants(constant), period)) return false;
      }
    }
  }
  return true;
}

void ShortenInput(const CircuitNode& node, size_t record_period, v1::PlanInput& input) {
  const auto factors = std::exchange(*input.mutable_packing_factors(), {});
  for (size_t element = 0; element < node.length; ++element) {
    input.add_packing_factors(factors[GetRepeatedIndex(node, record_period, element)]);
  }
  DescribeInputColumns(node, input);
  input.set_period(GetPairPeriod(node));
  input.mutable_compact_format()->set_repetition_count(record_period / input.period());
}

}  // namespace

std::optional<Circuit> RepeatInputs(const Circuit& circuit, size_t record_period) {
  if (circuit.IsPerBatch() || 2 * record_period > kMaxRepeatedLength) return std::nullopt;
  std::optional<Circuit> repeated;
  for (size_t index = 0; index < circuit.input_count; ++index) {
    if (!ShouldRepeat(circuit, index, record_period)) continue;
    if (!repeated) repeated = circuit;
    RepeatInput(circuit.nodes[index], index, record_period, *repeated);
  }
  return repeated;
}

size_t GetMinRepetitionPeriod(const Circuit& circuit, size_t record_period) {
  size_t period = record_period;
  for (size_t index = 0; index < circuit.input_count; ++index) {
    if (!ShouldRepeat(circuit, index, record_period)) continue;
    period = std::min(period, GetPairPeriod(circuit.nodes[index]));
  }
  return period;
}

std::optional<v1::Plan> OmitRepetitions(const Circuit& circuit, const ckks::Parameters& parameters,
                                        size_t record_period, v1::Plan plan) {
  for (size_t index = 0; index < circuit.input_count; ++index) {
    v1::PlanInput& input = *plan.mutable_inputs(index);
    input.clear_known_answer();
    if (!ShouldRepeat(circuit, index, record_period)) continue;
    const size_t period = GetPairPeriod(circuit.nodes[index]);
    const auto is_read_alike = [&](const v1::Plan& merged_plan) {
      return IsMergedInputReadAlike(merged_plan, index, period);
    };
    if (!input.has_paired_elements() ||
        record_period * plan::GetRecordCapacity(plan) != parameters.GetSlotCount() ||
        !IsReadAlike(plan, input.value_index(), period) ||
        !std::ranges::all_of(plan.merged_plans(), is_read_alike)) {
      return std::nullopt;
    }
    ShortenInput(circuit.nodes[index], record_period, input);
  }
  for (v1::PlanOutput& output : *plan.mutable_outputs()) output.clear_known_answer();
  if (!CompleteInterface(circuit, parameters, plan).ok()) return std::nullopt;
  return plan;
}

}  // namespace keylease::compiler
