#include "compiler/bootstrap/bootstrap_emission.h"

#include <map>

#include "ckks/keys/sparse_secret.h"
#include "compiler/passes/staging.h"
#include "compiler/passes/switch_method.h"
#include "plan/basis.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

using ckks::Basis;
using ckks::LinearStage;
using ckks::PrimeSet;

struct HoistedTerm {
  // Zero for no rotation.
  uint32_t galois_element = 0;
  size_t sum_index = 0;
  // Every term of an operation has one, or none does.
  std::optional<uint32_t> constant;
};

// One decomposition of `input`, and sums of its rotations.
struct HoistedOperation {
  uint32_t input = 0;
  // By sum index, the values that the first sums start from.
  std::vector<uint32_t> addends;
  // Each sum without an addend has a term before those of later sums.
  std::vector<HoistedTerm> terms;
  // By sum index.
  std::vector<double> scales;
  bool is_from_sparse_secret = false;
};

class BootstrapEmitter {
 public:
  BootstrapEmitter(const ckks::Parameters& parameters, const ckks::BootstrapDesign& design,
                   NodeId node, Program& program)
      : parameters_(parameters), design_(design), node_(node), program_(program) {}

  std::vector<uint32_t> Run(std::span<const uint32_t> operands) {
    uint32_t value = operands.size() == 2 ? EmitPacking(operands[0], operands[1]) : operands[0];
    for (const LinearStage& stage : design_.forward_stages) {
      value = EmitDivision(EmitStage(stage, value), stage.kept, stage.output_scale);
    }
    value = EmitRaise(value);
    for (const LinearStage& stage : design_.inverse_stages) {
      value = EmitStage(stage, value);
      if (&stage == &design_.inverse_stages.back()) break;
      value = EmitDivision(value, stage.kept, stage.output_scale);
    }
    std::vector<uint32_t> results = EmitUnpacking(value);
    for (uint32_t& result : results) {
      result = EmitSum({{result, 1}}, GetBasis(result), design_.GetArgumentSumScale(),
                       ckks::BootstrapDesign::GetArgumentOffset());
      result = EmitDivision(result, design_.cosine.levels[0], design_.cosine.nodes[0].scale);
    }
    for (uint32_t& result : results) {
      result = EmitPolynomial(design_.cosine, result);
      if (design_.arcsine) result = EmitPolynomial(*design_.arcsine, result);
    }
    return results;
  }

 private:
  struct SumTerm {
    uint32_t left;
    double multiplier;
    std::optional<uint32_t> right;
  };

  Basis GetBasis(uint32_t value) const {
    return plan::GetBasis(parameters_, program_.values[value]);
  }
  double GetScale(uint32_t value) const { return program_.values[value].scale(); }
  double GetPassCost(const Basis& basis) const {
    return ckks::EstimatePassMicroseconds(parameters_, 2 * basis.GetPrimes().GetCount());
  }

  ProgramInstruction& AddInstruction(const std::vector<uint32_t>& operands, double cost_us,
                                     uint64_t scratch_bytes) {
    ProgramInstruction& emitted = program_.instructions.emplace_back();
    emitted.instruction.mutable_operands()->Add(operands.begin(), operands.end());
    emitted.node = node_;
    emitted.cost_us = cost_us;
    // The executor may copy the first operand.
    emitted.scratch_bytes = scratch_bytes + program_.values[operands.front()].memory_bytes();
    return emitted;
  }

  uint32_t AddResult(const ckks::CiphertextShape& shape, double scale) {
    program_.values.push_back(plan::MakeValue(parameters_, shape, scale));
    program_.instructions.back().instruction.add_results(program_.values.size() - 1);
    return program_.values.size() - 1;
  }

  void AddKey(const v1::KeySlice& key, ProgramInstruction& emitted) {
    emitted.keys.push_back(key);
    program_.max_key_bytes =
        std::max<uint64_t>(program_.max_key_bytes, ckks::GetResidentKeyBytes(parameters_, key));
  }

  // On all primes of `shape`, so that bootstraps to any number of primes share the plaintext.
  v1::PlanConstant& AddConstant(const Basis& basis, size_t period_length, double scale) {
    v1::PlanConstant& constant = program_.constants.emplace_back();
    constant.set_scale(scale);
    plan::SetBasis(parameters_, basis, constant);
    constant.set_memory_bytes(ckks::GetComplexPlaintextBytes(parameters_, period_length, basis));
    return constant;
  }

  uint32_t AddImaginaryUnitPower(uint32_t exponent, const Basis& basis) {
    AddConstant(basis, 2, 1).set_imaginary_unit_power(exponent);
    return program_.constants.size() - 1;
  }

  uint32_t AddDiagonal(const LinearStage& stage, const ckks::DiagonalTerm& term) {
    v1::PlanConstant::TransformDiagonal& diagonal =
        *AddConstant(stage.baby_shape.GetBasis(), stage.factor.GetPeriod(), stage.plaintext_scale)
             .mutable_transform_diagonal();
    diagonal.set_first_bit(stage.factor.first_bit);
    diagonal.set_bit_count(stage.factor.bit_count);
    diagonal.set_is_inverse(stage.factor.is_inverse);
    diagonal.set_offset(term.offset);
    diagonal.set_rotation(term.rotation);
    return program_.constants.size() - 1;
  }

  uint32_t EmitSum(const std::vector<SumTerm>& terms, const Basis& basis, double scale,
                   double scalar = 0) {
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
    *AddInstruction(operands, operands.size() * GetPassCost(basis) * shape.polynomial_count / 2,
                    ckks::GetCiphertextBytes(parameters_, shape))
         .instruction.mutable_combine() = std::move(combine);
    return AddResult(shape, scale);
  }

  uint32_t EmitDivision(uint32_t operand, PrimeSet kept, double scale) {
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

  uint32_t EmitKeySwitch(uint32_t operand, v1::KeyRole role, const ckks::KeySwitchShape& shape) {
    const SwitchMethod method(parameters_, GetBasis(operand).data, shape);
    ProgramInstruction& emitted =
        AddInstruction({operand}, method.GetDecompositionCost() + method.GetKeyProductCost(),
                       ckks::GetWorkspaceBytes(parameters_, method.GetShape()));
    AddKey(method.MakeKey(role), emitted);
    *emitted.instruction.mutable_key_switch() = emitted.keys.back();
    return AddResult({method.GetBasis()}, GetScale(operand));
  }

  // One instruction per key, so that any of them can start a stage. Returns the sums.
  std::vector<uint32_t> EmitHoisted(const SwitchMethod& method, const HoistedOperation& operation) {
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
      ProgramInstruction& emitted = AddInstruction(
          operands, method.GetKeyProductCost(),
          ckks::GetWorkspaceBytes(parameters_, method.GetShape(), key_indices.size()));
      (is_first ? emitted.cost_us : emitted.split_cost_us) += decomposition_us;
      if (is_first) emitted.cost_us += sums.size() * GetPassCost(basis);
      v1::Instruction::SumRotations& instruction = *emitted.instruction.mutable_sum_rotations();
      instruction.set_is_from_sparse_secret(operation.is_from_sparse_secret);
      *instruction.mutable_key_shape() = method.MakeKey(v1::KEY_ROLE_ROTATION).shape();
      for (const HoistedTerm& term : terms) {
        AddHoistedTerm(term, basis, emitted);
        sums.resize(std::max(sums.size(), term.sum_index + 1));
      }
      for (size_t index = 0; index < sums.size(); ++index) {
        sums[index] = AddResult({basis}, operation.scales[index]);
      }
    }
    return sums;
  }

  void AddHoistedTerm(const HoistedTerm& term, const Basis& basis, ProgramInstruction& emitted) {
    v1::Instruction::SumRotations& instruction = *emitted.instruction.mutable_sum_rotations();
    v1::Instruction::SumRotations::Term& added = *instruction.add_terms();
    added.set_galois_element(term.galois_element);
    added.set_sum_index(term.sum_index);
    instruction.set_is_unweighted(!term.constant);
    if (term.galois_element != 0 && emitted.keys.empty()) {
      AddKey(plan::MakeHoistedKey(parameters_, instruction, term.galois_element, basis.data),
             emitted);
    }
    if (!term.constant) return;
    added.set_constant(*term.constant);
    emitted.constants.push_back(*term.constant);
    emitted.cost_us += GetPassCost(basis);
  }

  // (a + i b) + conj(a - i b) has the real parts of a and b, and neither's imaginary part.
  uint32_t EmitPacking(uint32_t real, uint32_t imaginary) {
    const LinearStage& stage = design_.forward_stages.front();
    const Basis basis{stage.data};
    const double scale = design_.GetInputScale();
    const uint32_t unit = AddImaginaryUnitPower(1, basis);
    AddHoistedTerm({0, 0, unit}, basis, AddInstruction({imaginary}, 0, 0));
    const uint32_t turned = AddResult({basis}, scale);
    // The conjugate will double the scale.
    const uint32_t sum = EmitSum({{real, 1}, {turned, 1}}, basis, stage.input_scale);
    const uint32_t difference = EmitSum({{real, 1}, {turned, -1}}, basis, stage.input_scale);
    return EmitHoisted(
               {parameters_, stage.data, stage.baby_shape},
               {difference, {sum}, {{parameters_.GetConjugationElement()}}, {stage.input_scale}})
        .front();
  }

  // Returns the stage's sum before its division.
  uint32_t EmitStage(const LinearStage& stage, uint32_t input) {
    const double sum_scale = stage.input_scale * stage.plaintext_scale;
    const SwitchMethod baby_method(parameters_, stage.data, stage.baby_shape);
    std::vector<uint32_t> sums;
    for (const std::vector<ckks::DiagonalTerm>& link : stage.links) {
      HoistedOperation operation{
          input, sums, {}, std::vector(stage.giant_count, sum_scale), stage.is_raised};
      for (const ckks::DiagonalTerm& term : link) {
        operation.terms.push_back(
            {term.galois_element, term.giant_index, AddDiagonal(stage, term)});
      }
      const bool is_last = &link == &stage.links.back();
      if (!is_last) {
        operation.terms.push_back({stage.link_element, stage.giant_count,
                                   AddImaginaryUnitPower(0, stage.baby_shape.GetBasis())});
        operation.scales.push_back(stage.input_scale);
      }
      sums = EmitHoisted(baby_method, operation);
      if (is_last) break;
      input = sums.back();
      sums.pop_back();
    }
    const SwitchMethod giant_method(parameters_, stage.data, stage.giant_shape);
    uint32_t sum = sums.back();
    for (size_t index = sums.size() - 1; index-- > 0;) {
      sum = EmitHoisted(giant_method, {sum, {sums[index]}, {{stage.giant_element}}, {sum_scale}})
                .front();
    }
    return sum;
  }

  uint32_t EmitRaise(uint32_t value) {
    value = EmitKeySwitch(value, v1::KEY_ROLE_TO_SPARSE,
                          ckks::GetKeyShape(parameters_, ckks::MakeToSparseSlice(parameters_)));
    value = EmitDivision(value, GetBasis(value).data, GetScale(value));
    const LinearStage& stage = design_.inverse_stages.front();
    // A division by one prime has the same transforms.
    const PrimeSet targets = stage.data - GetBasis(value).data;
    AddInstruction({value},
                   ckks::EstimateDivisionMicroseconds(parameters_, {stage.data}, targets, 2),
                   ckks::GetDivisionWorkspaceBytes(parameters_, {stage.data}, targets, 2))
        .instruction.mutable_raise_modulus();
    return AddResult({{stage.data}}, stage.input_scale);
  }

  // w + conj(w), and for a second operand -i w + i conj(w).
  std::vector<uint32_t> EmitUnpacking(uint32_t value) {
    const LinearStage& stage = design_.inverse_stages.back();
    const uint32_t conjugation = parameters_.GetConjugationElement();
    HoistedOperation operation{
        .input = value,
        .terms = {{0}, {conjugation}},
        .scales = std::vector(design_.options.operand_count, design_.GetArgumentSumScale())};
    if (design_.options.operand_count == 2) {
      const auto add_unit = [&](uint32_t exponent) {
        return AddImaginaryUnitPower(exponent, stage.giant_shape.GetBasis());
      };
      operation.terms = {{0, 0, add_unit(0)},
                         {conjugation, 0, add_unit(0)},
                         {0, 1, add_unit(3)},
                         {conjugation, 1, add_unit(1)}};
    }
    return EmitHoisted({parameters_, stage.data, stage.giant_shape}, operation);
  }

  uint32_t EmitPolynomial(const ckks::PolynomialProgram& polynomial, uint32_t argument) {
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
        sum = EmitKeySwitch(sum, v1::KEY_ROLE_RELINEARIZATION,
                            design_.GetRelinearizationShape(GetBasis(sum).data));
      }
      values.push_back(EmitDivision(sum, polynomial.levels[node.level], node.scale));
    }
    return values.back();
  }

  const ckks::Parameters& parameters_;
  const ckks::BootstrapDesign& design_;
  const NodeId node_;
  Program& program_;
};

}  // namespace

std::vector<uint32_t> EmitBootstrap(const ckks::Parameters& parameters,
                                    const ckks::BootstrapDesign& design,
                                    std::span<const uint32_t> operands, NodeId node,
                                    Program& program) {
  return BootstrapEmitter(parameters, design, node, program).Run(operands);
}

v1::Plan MakeBootstrapPlan(const ckks::Parameters& parameters,
                           const ckks::BootstrapDesign& design) {
  Program program;
  std::vector<uint32_t> operands;
  while (operands.size() < design.options.operand_count) {
    operands.push_back(program.values.size());
    program.values.push_back(
        plan::MakeValue(parameters, {{design.GetInputPrimes()}}, design.GetInputScale()));
  }
  // Each output is a copy in the last stage.
  for (const uint32_t result : EmitBootstrap(parameters, design, operands, 0, program)) {
    v1::Instruction& copy = program.instructions.emplace_back().instruction;
    copy.mutable_combine()->add_terms()->set_multiplier(1);
    copy.add_operands(result);
    copy.add_results(program.values.size());
    program.outputs.push_back(program.values.size());
    program.values.push_back(v1::PlanValue(program.values[result]));
  }
  Circuit circuit;
  circuit.nodes.emplace_back().name = "bootstrap";
  circuit.input_count = design.options.operand_count;
  Graph graph;
  graph.nodes.emplace_back();
  v1::Plan plan;
  *plan.mutable_parameters() = parameters.ToProto();
  plan.set_records_per_chunk(parameters.GetSlotCount());
  for (const uint32_t value : CutStages(circuit, graph, std::move(program), parameters, plan)) {
    plan.add_outputs()->set_value_index(value);
  }
  return plan;
}

}  // namespace keylease::compiler
