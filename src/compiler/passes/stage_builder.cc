#include "compiler/passes/stage_builder.h"

#include <algorithm>
#include <array>
#include <set>
#include <vector>

#include "base/digest.h"
#include "ckks/evaluator/evaluator.h"
#include "compiler/passes/switch_method.h"
#include "plan/basis.h"

namespace keylease::compiler {
namespace {

// The new indices of a plan's values, constants and stages.
struct Renumbering {
  uint32_t GetValue(uint32_t index) const {
    const auto found = replaced_values.find(index);
    return found != replaced_values.end() ? found->second : value_offset + index;
  }
  template <typename Indices>
  void UpdateValues(Indices& indices) const {
    for (uint32_t& index : indices) index = GetValue(index);
  }

  uint32_t value_offset = 0;
  uint32_t constant_offset = 0;
  uint32_t stage_offset = 0;
  std::map<uint32_t, uint32_t> replaced_values;
};

void RenumberInstruction(const Renumbering& renumbering, v1::Instruction& instruction) {
  renumbering.UpdateValues(*instruction.mutable_operands());
  renumbering.UpdateValues(*instruction.mutable_results());
  if (instruction.combine().has_constant()) {
    instruction.mutable_combine()->set_constant(instruction.combine().constant() +
                                                renumbering.constant_offset);
  }
  if (!instruction.has_sum_rotations() || instruction.sum_rotations().is_unweighted()) return;
  for (auto& term : *instruction.mutable_sum_rotations()->mutable_terms()) {
    term.set_constant(term.constant() + renumbering.constant_offset);
  }
}

void RenumberStage(const Renumbering& renumbering, v1::Stage& stage) {
  renumbering.UpdateValues(*stage.mutable_input_values());
  renumbering.UpdateValues(*stage.mutable_output_values());
  std::ranges::sort(*stage.mutable_input_values());
  for (uint32_t& constant : *stage.mutable_constants()) constant += renumbering.constant_offset;
  for (v1::Instruction& instruction : *stage.mutable_instructions()) {
    RenumberInstruction(renumbering, instruction);
  }
  const bool reads_prefix = !stage.input_values().empty() && renumbering.stage_offset > 0 &&
                            stage.input_values(0) < renumbering.value_offset;
  std::vector<uint32_t> dependencies;
  if (reads_prefix) dependencies.push_back(renumbering.stage_offset - 1);
  for (const uint32_t index : stage.dependencies()) {
    dependencies.push_back(index + renumbering.stage_offset);
  }
  stage.mutable_dependencies()->Assign(dependencies.begin(), dependencies.end());
}

template <typename Ports>
void RenumberPorts(const Renumbering& renumbering, Ports& ports) {
  for (auto& port : ports) {
    port.set_value_index(renumbering.GetValue(port.value_index()));
    if constexpr (requires { port.split(); }) {
      if (port.has_split()) {
        port.mutable_split()->set_source_value(renumbering.GetValue(port.split().source_value()));
      }
    }
    RenumberPorts(renumbering, *port.mutable_blocks());
  }
}

// Puts the elements of `first` before those of `field`.
template <typename Field>
void Prepend(Field first, Field& field) {
  for (auto& element : field) *first.Add() = std::move(element);
  field = std::move(first);
}

}  // namespace

StageBuilder::StageBuilder(const ckks::Parameters& parameters, const std::string& name,
                           v1::Plan& plan)
    : parameters_(parameters), plan_(plan) {
  stage_.set_name(name);
}

ckks::Basis StageBuilder::GetBasis(uint32_t value) const {
  return plan::GetBasis(parameters_, plan_.values(value));
}

uint32_t StageBuilder::AddValue(const ckks::Basis& basis, double scale) {
  *plan_.add_values() = plan::MakeValue(parameters_, {basis}, scale);
  return plan_.values_size() - 1;
}

v1::Instruction& StageBuilder::AddInstruction(std::span<const uint32_t> operands, uint32_t result,
                                              double cost_us, uint64_t scratch_bytes) {
  stage_.set_cost_us(stage_.cost_us() + cost_us);
  scratch_bytes_ = std::max(scratch_bytes_, scratch_bytes);
  v1::Instruction& instruction = *stage_.add_instructions();
  instruction.mutable_operands()->Add(operands.begin(), operands.end());
  instruction.add_results(result);
  return instruction;
}

// The result is the plan's last value.
v1::Instruction::Combine& StageBuilder::AddCombination(std::span<const uint32_t> operands,
                                                       const ckks::Basis& basis,
                                                       double multiplier) {
  const uint32_t result = AddValue(basis, plan_.values(operands[0]).scale() * multiplier);
  const double cost_us = ckks::EstimatePassMicroseconds(
      parameters_, 2 * operands.size() * basis.GetPrimes().GetCount());
  v1::Instruction::Combine& combine = *AddInstruction(operands, result, cost_us).mutable_combine();
  for (size_t index = 0; index < operands.size(); ++index) {
    v1::Instruction::Combine::Term& term = *combine.add_terms();
    term.set_left(index);
    term.set_multiplier(multiplier);
  }
  return combine;
}

uint32_t StageBuilder::RaiseScale(uint32_t value, double factor) {
  AddCombination({&value, 1}, GetBasis(value), factor);
  return plan_.values_size() - 1;
}

uint32_t StageBuilder::AddSum(uint32_t left, uint32_t right) {
  AddCombination(std::array{left, right}, GetBasis(left), 1);
  return plan_.values_size() - 1;
}

uint32_t StageBuilder::AddDivision(uint32_t value, ckks::PrimeSet primes, double scale) {
  const ckks::Basis basis = GetBasis(value);
  if (basis == ckks::Basis{primes}) return value;
  const uint32_t result = AddValue({primes}, scale);
  v1::Instruction& instruction = AddInstruction(
      {&value, 1}, result, ckks::EstimateDivisionMicroseconds(parameters_, basis, primes, 2),
      ckks::GetDivisionWorkspaceBytes(parameters_, basis, primes, 2));
  if (basis.data == primes) {
    instruction.mutable_mod_down();
  } else {
    instruction.mutable_rescale()->set_source_primes(basis.data.GetMask());
  }
  return result;
}

uint32_t StageBuilder::AddConstant(uint32_t value, ckks::PrimeSet primes,
                                   std::span<const std::complex<double>> elements,
                                   uint32_t repeat_count) {
  v1::Instruction::Combine& combine = AddCombination({&value, 1}, {primes}, 1);
  const bool is_real = std::ranges::all_of(elements, [](auto slot) { return slot.imag() == 0; });
  if (is_real && std::ranges::all_of(elements, [&](auto slot) { return slot == elements[0]; })) {
    combine.set_scalar(elements[0].real());
    return plan_.values_size() - 1;
  }
  combine.set_constant(plan_.constants_size());
  v1::PlanConstant& constant = *plan_.add_constants();
  for (const std::complex<double>& element : elements) {
    constant.add_values(element.real());
    if (!is_real) constant.add_imaginary_values(element.imag());
  }
  constant.set_repeat_count(repeat_count);
  constant.set_scale(plan_.values(value).scale());
  const ckks::Basis basis{primes};
  plan::SetBasis(parameters_, basis, constant);
  constant.set_memory_bytes(
      is_real ? ckks::GetPlaintextBytes(parameters_, elements.size() * repeat_count, basis)
              : ckks::GetFullPlaintextBytes(parameters_, basis));
  constant.set_digest(ComputeDigest(parameters_.GetDigest() + constant.SerializeAsString()));
  stage_.add_constants(combine.constant());
  stage_.set_constant_bytes(stage_.constant_bytes() + constant.memory_bytes());
  return plan_.values_size() - 1;
}

void StageBuilder::AddRotation(uint32_t value, const v1::KeySlice& key, uint32_t result) {
  const SwitchMethod method(
      parameters_, GetBasis(value).data,
      key.has_shape() ? std::optional(ckks::GetKeyShape(parameters_, key)) : std::nullopt);
  *AddInstruction({&value, 1}, result, method.GetDecompositionCost() + method.GetKeyProductCost(),
                  method.GetWorkspaceBytes(parameters_, 1))
       .mutable_key_switch() = key;
  *stage_.add_keys() = key;
}

uint32_t StageBuilder::Finish(std::span<const uint32_t> output_values, bool is_per_batch) && {
  std::set<uint32_t> inputs;
  std::set<uint32_t> results;
  for (const v1::Instruction& instruction : stage_.instructions()) {
    for (const uint32_t operand : instruction.operands()) {
      if (!results.contains(operand)) inputs.insert(operand);
    }
    results.insert(instruction.results(0));
  }
  uint64_t workspace_bytes = scratch_bytes_;
  for (const std::set<uint32_t>* values : {&inputs, &results}) {
    for (const uint32_t value : *values) workspace_bytes += plan_.values(value).memory_bytes();
  }
  const auto is_input = [&](uint32_t value) { return inputs.contains(value); };
  for (int index = 0; index < plan_.stages_size(); ++index) {
    if (std::ranges::any_of(plan_.stages(index).output_values(), is_input)) {
      stage_.add_dependencies(index);
    }
  }
  stage_.mutable_input_values()->Assign(inputs.begin(), inputs.end());
  stage_.mutable_output_values()->Assign(output_values.begin(), output_values.end());
  stage_.set_workspace_bytes(workspace_bytes);
  stage_.set_is_per_batch(is_per_batch);
  *plan_.add_stages() = std::move(stage_);
  return plan_.stages_size() - 1;
}

void PrependStages(const v1::Plan& prefix, const std::map<uint32_t, uint32_t>& replaced_values,
                   v1::Plan& plan) {
  const Renumbering renumbering{static_cast<uint32_t>(prefix.values_size()),
                                static_cast<uint32_t>(prefix.constants_size()),
                                static_cast<uint32_t>(prefix.stages_size()), replaced_values};
  for (v1::Stage& stage : *plan.mutable_stages()) RenumberStage(renumbering, stage);
  RenumberPorts(renumbering, *plan.mutable_inputs());
  RenumberPorts(renumbering, *plan.mutable_outputs());
  Prepend(prefix.values(), *plan.mutable_values());
  Prepend(prefix.constants(), *plan.mutable_constants());
  Prepend(prefix.stages(), *plan.mutable_stages());
}

}  // namespace keylease::compiler
