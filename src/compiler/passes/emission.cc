#include "compiler/passes/emission.h"

#include <map>
#include <set>

#include "ckks/evaluator/evaluator.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/analysis/cost_model.h"
#include "compiler/analysis/noise_model.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

using ckks::Basis;
using ckks::CiphertextShape;
using ckks::DigitWidth;

// The most noise of a key switch with digits of two primes, over that of the following rescale.
constexpr double kMaxTwoPrimeNoiseRatio = 8;

struct PendingTerm {
  // Zero for no rotation.
  uint32_t galois_element = 0;
  size_t diagonal_index = 0;
};

// The sums of a transform in progress, one per giant step.
struct GiantSums {
  std::map<size_t, uint32_t> indices;
  std::vector<uint32_t> values;
};

class Emitter {
 public:
  Emitter(const Graph& graph, const Schedule& schedule, const ckks::Parameters& parameters)
      : graph_(graph),
        schedule_(schedule),
        parameters_(parameters),
        node_values_(graph.nodes.size()) {}

  Program Run() && {
    program_.max_key_bytes = ckks::GetResidentKeyBytes(parameters_, GetMaxKeyLimbCount());
    for (const bool is_per_batch : {false, true}) {
      is_per_batch_ = is_per_batch;
      for (id_ = 0; id_ < graph_.nodes.size(); ++id_) {
        if (IsPerBatch() == is_per_batch) CompleteNode(EmitRescales(EmitNode()));
      }
    }
    is_per_batch_ = graph_.IsPerBatch();
    for (const GraphOutput& output : graph_.outputs) {
      id_ = output.node;
      program_.outputs.push_back(EmitModDown(node_values_[id_]));
    }
    for (size_t index = 0; index < graph_.outputs.size(); ++index) {
      id_ = graph_.outputs[index].node;
      uint32_t& result = program_.outputs[index];
      result = EmitSum({result}, GetScale().limb_count, GetScale().scale);
    }
    return std::move(program_);
  }

 private:
  const GraphNode& GetNode() const { return graph_.nodes[id_]; }
  const NodeScale& GetScale() const { return schedule_.scales[id_]; }
  size_t GetLimbCount() const { return GetScale().GetWorkingLimbCount(); }
  Basis GetBasis(bool has_special_prime) const {
    return parameters_.GetChainBasis(GetLimbCount(), has_special_prime);
  }

  DigitWidth GetDigitWidth() const {
    return schedule_.two_prime_nodes.contains(id_) ? DigitWidth::kTwoPrimes : DigitWidth::kOnePrime;
  }

  // The last instruction yields `value`, unless the node is an input.
  void CompleteNode(uint32_t value) {
    node_values_[id_] = value;
    if (GetNode().kind == NodeKind::kInput) return;
    if (GetNode().starts_region) node_values_[id_] = EmitModDown(value);
    program_.instructions.back().completes_node = true;
  }

  // The instruction of kSumChunks prepares one chunk's addend.
  bool IsPerBatch() const {
    return GetNode().is_per_batch && GetNode().kind != NodeKind::kSumChunks;
  }

  size_t GetMaxKeyLimbCount() const {
    size_t limb_count = 0;
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      const GraphNode& node = graph_.nodes[id];
      const RotationSchedule& rotations = schedule_.rotations.nodes[id];
      if (node.HasProduct() || node.kind == NodeKind::kConjugate ||
          node.kind == NodeKind::kSwitchKey || !rotations.babies.empty() ||
          !rotations.giants.empty()) {
        limb_count = std::max(limb_count, schedule_.scales[id].GetWorkingLimbCount());
      }
    }
    return limb_count;
  }

  uint32_t AddValue(const CiphertextShape& shape, double scale) {
    v1::PlanValue& value = program_.values.emplace_back();
    value.set_limb_count(shape.basis.data.GetCount());
    value.set_polynomial_count(shape.polynomial_count);
    value.set_has_special_prime(!shape.basis.special.IsEmpty());
    value.set_scale(scale);
    value.set_memory_bytes(ckks::GetCiphertextBytes(parameters_, shape));
    value.set_wire_bytes(ckks::GetSerializedCiphertextBytes(parameters_, shape));
    return program_.values.size() - 1;
  }

  uint32_t AddConstant(const std::vector<double>& values, double scale, Basis basis) {
    v1::PlanConstant& constant = program_.constants.emplace_back();
    constant.mutable_values()->Add(values.begin(), values.end());
    constant.set_repeat_count(graph_.record_capacity);
    constant.set_scale(scale);
    constant.set_limb_count(GetLimbCount());
    constant.set_has_special_prime(!basis.special.IsEmpty());
    constant.set_memory_bytes(
        ckks::GetPlaintextBytes(parameters_, values.size() * graph_.record_capacity, basis));
    return program_.constants.size() - 1;
  }

  ProgramInstruction& AddInstruction(const std::vector<uint32_t>& operands, double cost) {
    ProgramInstruction& emitted = program_.instructions.emplace_back();
    emitted.instruction.mutable_operands()->Add(operands.begin(), operands.end());
    emitted.node = id_;
    emitted.is_per_batch = is_per_batch_;
    emitted.cost = cost;
    // Besides the evaluator's own memory: a tensor product, and a copy with fewer limbs.
    emitted.scratch_bytes = ckks::GetWorkspaceBytes(parameters_, GetLimbCount()) +
                            ckks::GetCiphertextBytes(parameters_, {GetBasis(true), 3}) +
                            ckks::GetCiphertextBytes(parameters_, {GetBasis(true), 2});
    return emitted;
  }

  uint32_t AddResult(ProgramInstruction& emitted, const CiphertextShape& shape, double scale) {
    const uint32_t result = AddValue(shape, scale);
    emitted.instruction.add_results(result);
    return result;
  }

  uint32_t EmitKeySwitch(uint32_t operand, const v1::KeySlice& key,
                         DigitWidth digit_width = DigitWidth::kOnePrime) {
    const bool has_two_primes = digit_width == DigitWidth::kTwoPrimes;
    ProgramInstruction& emitted =
        AddInstruction({operand}, GetKeySwitchCost(GetLimbCount()) -
                                      (has_two_primes ? GetTwoPrimeSaving(GetLimbCount()) : 0));
    emitted.instruction.set_allows_two_prime_digits(has_two_primes);
    *emitted.instruction.mutable_key_switch() = key;
    emitted.keys = {key};
    return AddResult(emitted, {GetBasis(true)}, program_.values[operand].scale());
  }

  uint32_t EmitRotation(uint32_t operand, uint32_t galois_element,
                        DigitWidth digit_width = DigitWidth::kOnePrime) {
    return EmitKeySwitch(operand,
                         plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, galois_element, GetLimbCount()),
                         digit_width);
  }

  uint32_t EmitModDown(uint32_t operand) {
    const v1::PlanValue value = program_.values[operand];
    if (!value.has_special_prime()) return operand;
    const auto [entry, is_new] = divided_values_.try_emplace(operand);
    if (is_new) {
      ProgramInstruction& emitted = AddInstruction({operand}, GetDivisionCost(value.limb_count()));
      emitted.instruction.mutable_mod_down();
      entry->second =
          AddResult(emitted, {parameters_.GetChainBasis(value.limb_count())}, value.scale());
    }
    return entry->second;
  }

  uint32_t EmitRescales(uint32_t value) {
    double scale = GetScale().unrescaled_scale;
    for (size_t limb_count = GetLimbCount(); limb_count > GetScale().limb_count; --limb_count) {
      ProgramInstruction& emitted = AddInstruction({value}, GetDivisionCost(limb_count));
      emitted.instruction.mutable_rescale();
      scale /= static_cast<double>(parameters_.GetDataPrimes()[limb_count - 1]);
      value = AddResult(emitted, {parameters_.GetChainBasis(limb_count - 1)}, scale);
    }
    return value;
  }

  Basis GetSumBasis(size_t limb_count, const std::vector<uint32_t>& operands) const {
    const bool has_special_prime = std::any_of(operands.begin(), operands.end(), [&](uint32_t id) {
      return program_.values[id].has_special_prime();
    });
    return parameters_.GetChainBasis(limb_count, has_special_prime);
  }

  uint32_t EmitSum(const std::vector<uint32_t>& operands, size_t limb_count, double scale) {
    ProgramInstruction& emitted =
        AddInstruction(operands, (operands.size() - 1) * GetElementwiseCost(limb_count));
    for (uint32_t index = 0; index < operands.size(); ++index) {
      auto& term = *emitted.instruction.mutable_combine()->add_terms();
      term.set_left(index);
      term.set_multiplier(1);
      emitted.coefficients.push_back(1);
    }
    return AddResult(emitted, {GetSumBasis(limb_count, operands)}, scale);
  }

  uint32_t EmitNode() {
    const GraphNode& node = GetNode();
    if (node.kind == NodeKind::kInput) {
      return AddValue({.basis = GetBasis(false), .is_seeded = true}, GetScale().scale);
    }
    uint32_t value = node_values_[node.GetOperand()];
    switch (node.kind) {
      case NodeKind::kCombine:
        return EmitCombine();
      case NodeKind::kTransform:
        return EmitTransform(EmitModDown(value));
      case NodeKind::kRotate:
        for (const ScheduledRotation& rotation : schedule_.rotations.nodes[id_].babies) {
          value = EmitRotation(value, rotation.galois_element);
        }
        return value;
      case NodeKind::kConjugate:
        return EmitKeySwitch(
            value, plan::MakeKeySlice(v1::KEY_ROLE_CONJUGATION, parameters_.GetConjugationElement(),
                                      GetLimbCount()));
      case NodeKind::kSwitchKey: {
        v1::KeySlice key = plan::MakeKeySlice(v1::KEY_ROLE_SWITCH, 0, GetLimbCount());
        key.set_target(node.target);
        return EmitKeySwitch(value, key);
      }
      case NodeKind::kMaskRecords:
        return EmitMask(EmitModDown(value));
      default:
        return EmitBatchSum(value);
    }
  }

  // The sum over the chunks happens between stages, on a copy that nothing else reads.
  uint32_t EmitBatchSum(uint32_t operand) {
    const uint32_t copy = EmitSum({operand}, GetLimbCount(), GetScale().scale);
    program_.values[copy].set_is_summed_over_batch(true);
    return copy;
  }

  double GetPlaintextScale() const {
    return GetScale().unrescaled_scale / schedule_.scales[GetNode().GetOperand()].scale;
  }

  uint32_t EmitMask(uint32_t operand) {
    ProgramInstruction& emitted = AddInstruction({operand}, GetDivisionCost(GetLimbCount()));
    emitted.instruction.mutable_mask_records()->set_scale(GetPlaintextScale());
    emitted.instruction.mutable_mask_records()->set_keeps_known_answer(
        graph_.reserves_known_answer && !is_per_batch_);
    return AddResult(emitted, {GetBasis(false)}, GetScale().unrescaled_scale);
  }

  uint32_t EmitCombine() {
    const GraphNode& node = GetNode();
    const bool has_constant = !IsUniform(node.constants);
    const double scalar = has_constant || node.constants.empty() ? 0 : node.constants[0];
    std::vector<uint32_t> operands;
    v1::Instruction::Combine combine = MakeTerms(operands);
    combine.set_scalar(scalar);
    ProgramInstruction& emitted = AddInstruction(
        operands, (operands.size() + node.HasProduct()) * GetElementwiseCost(GetLimbCount()));
    for (const Term& term : node.terms) emitted.coefficients.push_back(term.coefficient);
    emitted.is_alias =
        operands.size() == 1 && GetScale().multipliers[0] == 1 && !has_constant && scalar == 0;
    if (has_constant) {
      combine.set_constant(
          AddConstant(node.constants, GetScale().unrescaled_scale, GetBasis(false)));
      emitted.constants = {combine.constant()};
    }
    *emitted.instruction.mutable_combine() = std::move(combine);
    const uint32_t sum =
        AddResult(emitted, {GetSumBasis(GetLimbCount(), operands), node.HasProduct() ? 3U : 2U},
                  GetScale().unrescaled_scale);
    if (!node.HasProduct()) return sum;
    return EmitKeySwitch(sum, plan::MakeKeySlice(v1::KEY_ROLE_RELINEARIZATION, 0, GetLimbCount()),
                         GetDigitWidth());
  }

  // Appends one operand per use.
  v1::Instruction::Combine MakeTerms(std::vector<uint32_t>& operands) {
    const GraphNode& node = GetNode();
    const auto add_operand = [&](NodeId id) {
      operands.push_back(node.HasProduct() ? EmitModDown(node_values_[id]) : node_values_[id]);
      return operands.size() - 1;
    };
    v1::Instruction::Combine combine;
    for (size_t index = 0; index < node.terms.size(); ++index) {
      auto& term = *combine.add_terms();
      term.set_multiplier(GetScale().multipliers[index]);
      term.set_left(add_operand(node.terms[index].left));
      if (!node.terms[index].right) continue;
      term.set_right(add_operand(*node.terms[index].right));
      // The executor copies the left factor if it has too many limbs.
      uint32_t& left = operands[term.left()];
      uint32_t& right = operands[term.right()];
      if (program_.values[left].limb_count() > program_.values[right].limb_count()) {
        std::swap(left, right);
      }
    }
    return combine;
  }

  uint32_t EmitTransform(uint32_t input) {
    const GraphNode& node = GetNode();
    const RotationSchedule& rotations = schedule_.rotations.nodes[id_];
    const size_t operand_period = graph_.nodes[node.GetOperand()].period;
    std::map<size_t, std::vector<PendingTerm>> baby_terms;
    for (size_t index = 0; index < node.diagonals.size(); ++index) {
      const size_t step = node.diagonals[index].offset - rotations.giant_steps[index];
      baby_terms[step & (operand_period - 1)].push_back({0, index});
    }
    // A leaf is hoisted: it becomes a rotated term of its parent.
    const std::set<size_t> parents = ListParents(rotations.babies);
    for (const ScheduledRotation& baby : rotations.babies) {
      if (parents.contains(baby.offset)) continue;
      for (const PendingTerm& term : baby_terms[baby.offset]) {
        baby_terms[baby.parent].push_back({baby.galois_element, term.diagonal_index});
      }
    }
    GiantSums sums;
    EmitHoistedTerms(input, baby_terms[0], sums);
    std::map<size_t, uint32_t> rotated = {{0, input}};
    for (const ScheduledRotation& baby : rotations.babies) {
      if (!parents.contains(baby.offset)) continue;
      rotated[baby.offset] = EmitModDown(EmitRotation(rotated[baby.parent], baby.galois_element));
      EmitHoistedTerms(rotated[baby.offset], baby_terms[baby.offset], sums);
    }
    return EmitGiantSteps(sums);
  }

  // Cuts the terms into instructions that each fit one stage.
  void EmitHoistedTerms(uint32_t input, const std::vector<PendingTerm>& terms, GiantSums& sums) {
    const size_t max_key_count =
        program_.max_key_bytes / ckks::GetResidentKeyBytes(parameters_, GetLimbCount());
    std::set<uint32_t> all_keys;
    for (const PendingTerm& term : terms) all_keys.insert(term.galois_element);
    bool is_decomposed = false;
    for (size_t next = 0; next < terms.size();) {
      std::vector<uint32_t> operands = {input};
      operands.insert(operands.end(), sums.values.begin(), sums.values.end());
      ProgramInstruction& emitted = AddInstruction(
          operands, next == 0 ? sums.values.size() * GetAccumulationCost(GetLimbCount()) : 0);
      while (next < terms.size() && emitted.constants.size() < kMaxStageConstantCount &&
             TryAddKey(terms[next].galois_element, max_key_count, emitted)) {
        AddHoistedTerm(terms[next++], sums, emitted);
      }
      emitted.cost += emitted.keys.size() * GetKeyProductCost(GetLimbCount());
      if (!emitted.keys.empty()) {
        (is_decomposed ? emitted.split_cost : emitted.cost) += GetDecompositionCost(GetLimbCount());
        is_decomposed = true;
      }
      emitted.scratch_bytes +=
          ckks::GetWorkspaceBytes(parameters_, GetLimbCount(), all_keys.size());
      sums.values.resize(sums.indices.size());
      for (uint32_t& value : sums.values) {
        value = AddResult(emitted, {GetBasis(true), 2}, GetScale().unrescaled_scale);
      }
    }
  }

  bool TryAddKey(uint32_t galois_element, size_t max_key_count, ProgramInstruction& emitted) const {
    const v1::KeySlice key =
        plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, galois_element, GetLimbCount());
    if (galois_element == 0 || plan::ContainsKey(emitted.keys, key)) return true;
    if (emitted.keys.size() == max_key_count) return false;
    emitted.keys.push_back(key);
    return true;
  }

  void AddHoistedTerm(const PendingTerm& pending, GiantSums& sums, ProgramInstruction& emitted) {
    const size_t giant_step = schedule_.rotations.nodes[id_].giant_steps[pending.diagonal_index];
    // The giant step will rotate the weights back.
    std::vector<double> weights = GetNode().diagonals[pending.diagonal_index].weights;
    std::rotate(weights.rbegin(), weights.rbegin() + giant_step, weights.rend());
    auto& term = *emitted.instruction.mutable_sum_rotations()->add_terms();
    term.set_galois_element(pending.galois_element);
    term.set_constant(AddConstant(weights, GetPlaintextScale(), GetBasis(true)));
    term.set_sum_index(sums.indices.try_emplace(giant_step, sums.indices.size()).first->second);
    emitted.constants.push_back(term.constant());
    emitted.cost += GetElementwiseCost(GetLimbCount());
  }

  uint32_t EmitGiantSteps(const GiantSums& sums) {
    std::map<size_t, uint32_t> values;
    for (const auto& [step, index] : sums.indices) values[step] = sums.values[index];
    const std::vector<ScheduledRotation>& giants = schedule_.rotations.nodes[id_].giants;
    for (auto giant = giants.rbegin(); giant != giants.rend(); ++giant) {
      const uint32_t rotated =
          EmitRotation(values.at(giant->offset), giant->galois_element, GetDigitWidth());
      const auto [parent, is_new] = values.try_emplace(giant->parent, rotated);
      if (is_new) continue;
      parent->second =
          EmitSum({parent->second, rotated}, GetLimbCount(), GetScale().unrescaled_scale);
    }
    return values.at(0);
  }

  const Graph& graph_;
  const Schedule& schedule_;
  const ckks::Parameters& parameters_;
  Program program_;
  // The node and the kind of stage for which instructions are being added.
  NodeId id_ = 0;
  bool is_per_batch_ = false;
  std::vector<uint32_t> node_values_;
  // From a value over QP to the same over Q.
  std::map<uint32_t, uint32_t> divided_values_;
};

}  // namespace

std::set<NodeId> ListTwoPrimeNodes(const Graph& graph, std::span<const NodeScale> scales,
                                   const ckks::Parameters& parameters) {
  const NoiseModel model(parameters);
  std::set<NodeId> nodes;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeScale& entry = scales[id];
    const GraphNode& node = graph.nodes[id];
    if (entry.rescale_count == 0 || (node.kind != NodeKind::kTransform && !node.HasProduct())) {
      continue;
    }
    const double noise =
        model.GetKeyNoise(entry.GetWorkingLimbCount(), DigitWidth::kTwoPrimes).bound /
        entry.unrescaled_scale;
    if (noise <= kMaxTwoPrimeNoiseRatio * model.GetRoundingNoise().bound / entry.scale) {
      nodes.insert(id);
    }
  }
  return nodes;
}

Program EmitProgram(const Graph& graph, const Schedule& schedule,
                    const ckks::Parameters& parameters) {
  return Emitter(graph, schedule, parameters).Run();
}

}  // namespace keylease::compiler
