#include "compiler/bootstrap/instruction_writer.h"

#include <map>

#include "plan/basis.h"
#include "plan/plan.h"

namespace keylease::compiler {

using ckks::Basis;
using ckks::PrimeSet;

Basis InstructionWriter::GetBasis(uint32_t value) const {
  return plan::GetBasis(parameters_, program_.values[value]);
}

double InstructionWriter::GetPassCost(const Basis& basis) const {
  return ckks::EstimatePassMicroseconds(parameters_, 2 * basis.GetPrimes().GetCount());
}

ProgramInstruction& InstructionWriter::AddInstruction(const std::vector<uint32_t>& operands,
                                                      double cost_us, uint64_t scratch_bytes) {
  ProgramInstruction& emitted = program_.instructions.emplace_back();
  emitted.instruction.mutable_operands()->Add(operands.begin(), operands.end());
  emitted.node = node_;
  emitted.cost_us = cost_us;
  // The executor may copy the first operand.
  emitted.scratch_bytes = scratch_bytes + program_.values[operands.front()].memory_bytes();
  return emitted;
}

uint32_t InstructionWriter::AddResult(const ckks::CiphertextShape& shape, double scale) {
  program_.values.push_back(plan::MakeValue(parameters_, shape, scale));
  program_.instructions.back().instruction.add_results(program_.values.size() - 1);
  return program_.values.size() - 1;
}

void InstructionWriter::AddKey(const v1::KeySlice& key, ProgramInstruction& emitted) {
  emitted.keys.push_back(key);
  program_.max_key_bytes =
      std::max<uint64_t>(program_.max_key_bytes, ckks::GetResidentKeyBytes(parameters_, key));
}

uint32_t InstructionWriter::AddImaginaryUnitPower(uint32_t exponent, const Basis& basis) {
  v1::PlanConstant& constant = program_.constants.emplace_back();
  constant.set_imaginary_unit_power(exponent);
  constant.set_scale(1);
  plan::SetBasis(parameters_, basis, constant);
  constant.set_memory_bytes(ckks::GetComplexPlaintextBytes(parameters_, 2, basis));
  return program_.constants.size() - 1;
}

uint32_t InstructionWriter::EmitSum(const std::vector<SumTerm>& terms, const Basis& basis,
                                    double scale, double scalar, std::optional<uint32_t> constant) {
  const ckks::CiphertextShape shape{basis, terms.front().right ? 3U : 2U};
  std::vector<uint32_t> operands;
  v1::Instruction::Combine combine;
  combine.set_scalar(scalar);
  for (const SumTerm& term : terms) {
    v1::Instruction::Combine::Term& added = *combine.add_terms();
    added.set_multiplier(term.multiplier);
    added.set_left(operands.size());
    operands.push_back(term.left);
    if (!term.right) continue;
    added.set_right(operands.size());
    operands.push_back(*term.right);
  }
  ProgramInstruction& emitted =
      AddInstruction(operands, operands.size() * GetPassCost(basis) * shape.polynomial_count / 2,
                     ckks::GetCiphertextBytes(parameters_, shape));
  if (constant) {
    combine.set_constant(*constant);
    emitted.constants = {*constant};
  }
  *emitted.instruction.mutable_combine() = std::move(combine);
  return AddResult(shape, scale);
}

uint32_t InstructionWriter::EmitDivision(uint32_t operand, PrimeSet kept, double scale) {
  const Basis basis = GetBasis(operand);
  v1::Instruction& instruction =
      AddInstruction({operand}, ckks::EstimateDivisionMicroseconds(parameters_, basis, kept, 2),
                     ckks::GetDivisionWorkspaceBytes(parameters_, basis, kept, 2))
          .instruction;
  if (kept == basis.data) {
    instruction.mutable_mod_down();
  } else {
    instruction.mutable_rescale()->set_source_primes(basis.data.GetMask());
  }
  return AddResult({{kept}}, scale);
}

uint32_t InstructionWriter::EmitKeySwitch(uint32_t operand, v1::KeyRole role,
                                          const ckks::KeySwitchShape& shape) {
  const SwitchMethod method(parameters_, GetBasis(operand).data, shape);
  ProgramInstruction& emitted =
      AddInstruction({operand}, method.GetDecompositionCost() + method.GetKeyProductCost(),
                     ckks::GetWorkspaceBytes(parameters_, method.GetShape()));
  AddKey(method.MakeKey(role), emitted);
  *emitted.instruction.mutable_key_switch() = emitted.keys.back();
  return AddResult({method.GetBasis()}, GetScale(operand));
}

std::vector<uint32_t> InstructionWriter::EmitHoisted(const SwitchMethod& method,
                                                     const HoistedOperation& operation) {
  std::vector<std::vector<HoistedTerm>> terms_by_key;
  std::map<uint32_t, size_t> key_indices;
  for (const HoistedTerm& term : operation.terms) {
    // The unrotated terms go with the first key.
    const size_t index =
        term.galois_element == 0
            ? 0
            : key_indices.try_emplace(term.galois_element, key_indices.size()).first->second;
    terms_by_key.resize(std::max(terms_by_key.size(), index + 1));
    terms_by_key[index].push_back(term);
  }
  const Basis basis = method.GetBasis();
  const double decomposition_us =
      method.GetDecompositionCost() +
      (GetBasis(operation.input).special.IsEmpty() ? 0 : method.GetDivisionCost() / 2);
  std::vector<uint32_t> sums = operation.addends;
  for (const std::vector<HoistedTerm>& terms : terms_by_key) {
    std::vector<uint32_t> operands = {operation.input};
    operands.insert(operands.end(), sums.begin(), sums.end());
    const bool is_first = &terms == &terms_by_key.front();
    // A worker runs the continuations with the first instruction, which then holds their sums.
    ProgramInstruction& emitted =
        AddInstruction(operands, method.GetKeyProductCost(),
                       ckks::GetWorkspaceBytes(parameters_, method.GetShape(), key_indices.size()));
    (is_first ? emitted.cost_us : emitted.split_cost_us) += decomposition_us;
    if (is_first) emitted.cost_us += sums.size() * GetPassCost(basis);
    v1::Instruction::SumRotations& instruction = *emitted.instruction.mutable_sum_rotations();
    instruction.set_is_from_sparse_secret(operation.is_from_sparse_secret);
    *instruction.mutable_key_shape() = method.MakeKey(v1::KEY_ROLE_ROTATION).shape();
    AddTerms(terms, basis, operation.scales, sums);
  }
  return sums;
}

std::vector<uint32_t> InstructionWriter::EmitPlaintextProducts(PrimeSet primes,
                                                               const HoistedOperation& operation) {
  std::vector<uint32_t> sums = operation.addends;
  std::vector<uint32_t> operands = {operation.input};
  operands.insert(operands.end(), sums.begin(), sums.end());
  AddInstruction(operands, sums.size() * GetPassCost({primes}), 0);
  AddTerms(operation.terms, {primes}, operation.scales, sums);
  return sums;
}

void InstructionWriter::AddTerms(std::span<const HoistedTerm> terms, const Basis& basis,
                                 std::span<const double> scales, std::vector<uint32_t>& sums) {
  ProgramInstruction& emitted = program_.instructions.back();
  v1::Instruction::SumRotations& instruction = *emitted.instruction.mutable_sum_rotations();
  for (const HoistedTerm& term : terms) {
    v1::Instruction::SumRotations::Term& added = *instruction.add_terms();
    added.set_galois_element(term.galois_element);
    added.set_sum_index(term.sum_index);
    instruction.set_is_unweighted(!term.constant);
    sums.resize(std::max(sums.size(), term.sum_index + 1));
    if (term.galois_element != 0 && emitted.keys.empty()) {
      AddKey(plan::MakeHoistedKey(parameters_, instruction, term.galois_element, basis.data),
             emitted);
    }
    if (!term.constant) continue;
    added.set_constant(*term.constant);
    emitted.constants.push_back(*term.constant);
    emitted.cost_us += GetPassCost(basis);
  }
  for (size_t index = 0; index < sums.size(); ++index)
    sums[index] = AddResult({basis}, scales[index]);
}

uint32_t InstructionWriter::EmitRaise(uint32_t operand, PrimeSet primes, double scale) {
  // A division by one prime has the same transforms.
  const PrimeSet targets = primes - GetBasis(operand).data;
  AddInstruction({operand}, ckks::EstimateDivisionMicroseconds(parameters_, {primes}, targets, 2),
                 ckks::GetDivisionWorkspaceBytes(parameters_, {primes}, targets, 2))
      .instruction.mutable_raise_modulus();
  return AddResult({{primes}}, scale);
}

uint32_t InstructionWriter::EmitPolynomial(const ckks::PolynomialProgram& polynomial,
                                           uint32_t argument, const ShapeSelector& select_shape) {
  std::vector<uint32_t> values = {argument};
  for (const ckks::PolynomialNode& node : std::span(polynomial.nodes).subspan(1)) {
    std::vector<SumTerm> terms;
    for (const ckks::PolynomialTerm& term : node.terms) {
      terms.push_back({values[term.left], term.multiplier});
      if (term.right) terms.back().right = values[*term.right];
    }
    uint32_t sum =
        EmitSum(terms, {polynomial.levels[node.level - 1]}, node.sum_scale, node.constant);
    if (node.HasProduct()) {
      sum = EmitKeySwitch(sum, v1::KEY_ROLE_RELINEARIZATION, select_shape(GetBasis(sum).data));
    }
    values.push_back(EmitDivision(sum, polynomial.levels[node.level], node.scale));
  }
  return values.back();
}

}  // namespace keylease::compiler
