#include "compiler/passes/emission.h"

#include <map>

#include "ckks/kernels/limb_kernels.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/bootstrap/bootstrap_emission.h"
#include "compiler/bootstrap/bootstrap_node.h"
#include "compiler/merging/dot_product_graph.h"
#include "plan/basis.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

using ckks::Basis;
using ckks::CiphertextShape;
using ckks::DigitWidth;
using ckks::PrimeSet;

// The most noise of a key switch with digits of two primes, over that of the following rescale.
constexpr double kMaxTwoPrimeNoiseRatio = 8;
// Digits of two primes save half of the forward NTTs, but the others read twice the input.
constexpr double kTwoPrimeSaving = 0.4;
// Of a product whose operands are in the cache, to a pass over a ciphertext.
constexpr double kCachedProductCostRatio = 0.25;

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
    for (id_ = 0; id_ < graph_.nodes.size(); ++id_) {
      if (!GetMethod()) continue;
      program_.max_key_bytes =
          std::max(program_.max_key_bytes, GetMethod()->GetKeyBytes() * (ReadsCubeKey() ? 2 : 1));
    }
    const std::vector<std::set<size_t>> job_offsets = ListJobOffsets(graph_);
    for (const bool is_per_batch : {false, true}) {
      is_per_batch_ = is_per_batch;
      for (id_ = 0; id_ < graph_.nodes.size(); ++id_) {
        if (IsPerBatch() != is_per_batch) continue;
        for (const size_t job_offset : job_offsets[id_]) {
          job_offset_ = job_offset;
          CompleteNode(EmitRescales(EmitNode()));
        }
      }
    }
    is_per_batch_ = graph_.IsPerBatch();
    for (const GraphOutput& output : graph_.outputs) {
      id_ = output.node;
      program_.outputs.push_back(EmitModDown(node_values_[id_].at(0)));
    }
    for (size_t index = 0; index < graph_.outputs.size(); ++index) {
      id_ = graph_.outputs[index].node;
      uint32_t& result = program_.outputs[index];
      result = EmitSum({result}, GetChain().GetPrimes(GetScale().level), GetScale().scale);
    }
    return std::move(program_);
  }

 private:
  const GraphNode& GetNode() const { return graph_.nodes[id_]; }
  const NodeScale& GetScale() const { return schedule_.scales.nodes[id_]; }
  const ModulusChain& GetChain() const { return schedule_.scales.chain; }
  PrimeSet GetPrimes() const { return schedule_.scales.GetWorkingPrimes(id_); }
  const std::optional<SwitchMethod>& GetMethod() const { return schedule_.keys.nodes[id_].method; }
  const RotationSchedule& GetRotations() const { return schedule_.keys.nodes[id_].rotations; }
  bool ReadsCubeKey() const { return GetNode().HasCube() && GetMethod()->HasCubeKey(); }
  Basis GetSwitchedBasis() const {
    return GetMethod() ? GetMethod()->GetBasis() : Basis{GetPrimes()};
  }
  Basis GetBasis(uint32_t value) const {
    return plan::GetBasis(parameters_, program_.values[value]);
  }

  uint32_t GetNodeValue(NodeId id) const { return node_values_[id].at(job_offset_); }

  double GetPassCost(const Basis& basis, size_t polynomial_count = 2) const {
    return ckks::EstimatePassMicroseconds(parameters_,
                                          polynomial_count * basis.GetPrimes().GetCount());
  }

  // The last instruction yields `value`, unless the node is an input.
  void CompleteNode(uint32_t value) {
    node_values_[id_][job_offset_] = value;
    if (GetNode().kind == NodeKind::kInput) return;
    // The polynomial's products would divide it anyway, and that noise belongs to the argument.
    if (GetNode().starts_region && GetNode().kind == NodeKind::kCombine) {
      node_values_[id_][job_offset_] = EmitModDown(value);
    }
    program_.instructions.back().completes_node = true;
  }

  // The instruction of kSumChunks prepares one chunk's addend.
  bool IsPerBatch() const {
    return GetNode().is_per_batch && GetNode().kind != NodeKind::kSumChunks;
  }

  uint32_t AddValue(const CiphertextShape& shape, double scale) {
    program_.values.push_back(plan::MakeValue(parameters_, shape, scale));
    return program_.values.size() - 1;
  }

  uint32_t AddConstant(const Diagonal& values, double scale, const Basis& basis) {
    v1::PlanConstant& constant = program_.constants.emplace_back();
    constant.mutable_values()->Add(values.weights.begin(), values.weights.end());
    constant.mutable_imaginary_values()->Add(values.imaginary_weights.begin(),
                                             values.imaginary_weights.end());
    constant.set_repeat_count(graph_.record_capacity);
    constant.set_scale(scale);
    plan::SetBasis(parameters_, basis, constant);
    constant.set_memory_bytes(
        values.imaginary_weights.empty()
            ? ckks::GetPlaintextBytes(parameters_, values.weights.size() * graph_.record_capacity,
                                      basis)
            : ckks::GetFullPlaintextBytes(parameters_, basis));
    return program_.constants.size() - 1;
  }

  ProgramInstruction& AddInstruction(const std::vector<uint32_t>& operands, double cost_us) {
    ProgramInstruction& emitted = program_.instructions.emplace_back();
    emitted.instruction.mutable_operands()->Add(operands.begin(), operands.end());
    emitted.node = id_;
    emitted.is_per_batch = is_per_batch_;
    emitted.cost_us = cost_us;
    // A tensor product and its factor of three polynomials, or a copy with fewer limbs.
    const Basis basis = {GetPrimes(),
                         GetBasis(operands.front()).special | GetSwitchedBasis().special};
    emitted.scratch_bytes = ckks::GetCiphertextBytes(parameters_, {basis, 3}) +
                            ckks::GetCiphertextBytes(parameters_, {basis, 2});
    return emitted;
  }

  uint32_t AddResult(ProgramInstruction& emitted, const CiphertextShape& shape, double scale) {
    const uint32_t result = AddValue(shape, scale);
    emitted.instruction.add_results(result);
    return result;
  }

  uint64_t GetSwitchWorkspaceBytes(size_t key_count) const {
    return GetMethod()->GetWorkspaceBytes(parameters_, key_count);
  }

  // A key switch takes an operand over QP only with its own special primes.
  uint32_t MatchSpecialPrimes(uint32_t operand, PrimeSet special) {
    return GetBasis(operand).special == special ? operand : EmitModDown(operand);
  }

  uint32_t EmitKeySwitch(uint32_t operand, const v1::KeySlice& key, bool may_widen_digits = false) {
    const SwitchMethod& method = *GetMethod();
    operand = MatchSpecialPrimes(operand, method.GetBasis().special);
    const bool has_two_primes = may_widen_digits && schedule_.two_prime_nodes.contains(id_);
    const size_t switch_count = GetNode().HasCube() ? 2 : 1;
    ProgramInstruction& emitted = AddInstruction(
        {operand},
        switch_count * ((has_two_primes ? 1 - kTwoPrimeSaving : 1) * method.GetDecompositionCost() +
                        method.GetKeyProductCost()) +
            (GetBasis(operand).special.IsEmpty() ? 0 : method.GetDivisionCost() / 2));
    emitted.scratch_bytes += switch_count * GetSwitchWorkspaceBytes(1);
    emitted.instruction.set_allows_two_prime_digits(has_two_primes);
    *emitted.instruction.mutable_key_switch() = key;
    emitted.keys = {key};
    if (ReadsCubeKey()) {
      emitted.keys.push_back(method.MakeKey(v1::KEY_ROLE_RELINEARIZATION));
    } else if (GetNode().HasCube()) {
      emitted.cost_us += method.GetDivisionCost();
    }
    return AddResult(emitted, {method.GetBasis()}, program_.values[operand].scale());
  }

  uint32_t EmitRotation(uint32_t operand, uint32_t galois_element, bool may_widen_digits = false) {
    return EmitKeySwitch(operand, GetMethod()->MakeGaloisKey(galois_element), may_widen_digits);
  }

  ProgramInstruction& AddDivision(uint32_t operand, const Basis& basis, PrimeSet kept) {
    ProgramInstruction& emitted =
        AddInstruction({operand}, ckks::EstimateDivisionMicroseconds(parameters_, basis, kept, 2));
    emitted.scratch_bytes += ckks::GetDivisionWorkspaceBytes(parameters_, basis, kept, 2);
    return emitted;
  }

  uint32_t EmitModDown(uint32_t operand) {
    const Basis basis = GetBasis(operand);
    if (basis.special.IsEmpty()) return operand;
    const auto [entry, is_new] = divided_values_.try_emplace(operand);
    if (is_new) {
      ProgramInstruction& emitted = AddDivision(operand, basis, basis.data);
      emitted.instruction.mutable_mod_down();
      entry->second = AddResult(emitted, {{basis.data}}, program_.values[operand].scale());
    }
    return entry->second;
  }

  uint32_t EmitRescales(uint32_t value) {
    double scale = GetScale().unrescaled_scale;
    for (size_t level = GetScale().GetWorkingLevel(); level > GetScale().level; --level) {
      const Basis basis = {GetChain().GetPrimes(level), GetBasis(value).special};
      const PrimeSet kept = GetChain().GetPrimes(level - 1);
      if (basis == Basis{kept}) continue;
      ProgramInstruction& emitted = AddDivision(value, basis, kept);
      v1::Instruction::Rescale& rescale = *emitted.instruction.mutable_rescale();
      if (basis.data != PrimeSet::MakePrefix(kept.GetCount() + 1)) {
        rescale.set_source_primes(basis.data.GetMask());
      }
      scale /= GetChain().GetDivisor(level - 1);
      value = AddResult(emitted, {{kept}}, scale);
    }
    return value;
  }

  // Divides the operands whose special primes differ from those of the first that has any.
  PrimeSet UnifySpecialPrimes(std::vector<uint32_t>& operands) {
    PrimeSet special;
    for (uint32_t& operand : operands) {
      if (special.IsEmpty()) special = GetBasis(operand).special;
      operand = MatchSpecialPrimes(operand, special);
    }
    return special;
  }

  uint32_t EmitSum(std::vector<uint32_t> operands, PrimeSet primes, double scale) {
    const Basis basis = {primes, UnifySpecialPrimes(operands)};
    ProgramInstruction& emitted =
        AddInstruction(operands, (operands.size() - 1) * GetPassCost(basis));
    for (uint32_t index = 0; index < operands.size(); ++index) {
      auto& term = *emitted.instruction.mutable_combine()->add_terms();
      term.set_left(index);
      term.set_multiplier(1);
      emitted.coefficients.push_back(1);
    }
    return AddResult(emitted, {basis}, scale);
  }

  uint32_t EmitNode() {
    const GraphNode& node = GetNode();
    if (node.kind == NodeKind::kInput) {
      const PrimeSet primes = graph_.input_formats.empty()
                                  ? GetPrimes()
                                  : PrimeSet::FromMask(graph_.input_formats[id_].primes);
      return AddValue({.basis = {primes}, .is_seeded = true}, GetScale().scale);
    }
    if (MasksJobs(graph_, node)) return EmitMaskedProduct();
    uint32_t value = GetNodeValue(node.GetOperand());
    switch (node.kind) {
      case NodeKind::kCombine:
        return EmitCombine();
      case NodeKind::kTransform:
        return EmitTransform(EmitModDown(value));
      case NodeKind::kRotationSum:
        return EmitRotationSum();
      case NodeKind::kRotate:
        for (const ScheduledRotation& rotation : GetRotations().babies) {
          value = EmitRotation(value, rotation.galois_element);
        }
        return value;
      case NodeKind::kConjugate:
        return EmitRotation(value, parameters_.GetConjugationElement());
      case NodeKind::kSwitchKey: {
        v1::KeySlice key = GetMethod()->MakeKey(v1::KEY_ROLE_SWITCH);
        key.set_target(node.target);
        return EmitKeySwitch(value, key);
      }
      case NodeKind::kMaskRecords:
        return EmitMask(EmitModDown(value));
      case NodeKind::kBootstrap:
        return EmitBootstrapNode(EmitModDown(value));
      case NodeKind::kLaneSum:
        value = EmitSum({EmitModDown(value)}, GetPrimes(), GetScale().scale);
        program_.instructions.back().is_alias = true;
        return value;
      default:
        // The sum over the chunks happens between stages, on a copy that nothing else reads.
        value = EmitSum({value}, GetPrimes(), GetScale().scale);
        program_.values[value].set_is_summed_over_batch(true);
        return value;
    }
  }

  uint32_t EmitBootstrapNode(uint32_t operand) {
    const BootstrapCall call{program_.values[operand].scale(), GetScale().scale, GetScale().level};
    const ckks::BootstrapDesign design = DesignBootstrapNode(parameters_, GetNode(), call).value();
    const size_t first_index = program_.instructions.size();
    const uint32_t result =
        EmitBootstrap(parameters_, design, {&operand, 1}, id_, program_).front();
    for (ProgramInstruction& emitted : std::span(program_.instructions).subspan(first_index)) {
      emitted.bootstrap_operand = operand;
    }
    // In the circuit's units.
    program_.values[result].set_scale(call.output_scale);
    return result;
  }

  double GetPlaintextScale() const {
    return GetScale().unrescaled_scale / schedule_.scales.nodes[GetNode().GetOperand()].scale;
  }

  uint32_t EmitMask(uint32_t operand) {
    // Encoding the mask takes about as long as a division.
    const Basis basis = {GetPrimes()};
    ProgramInstruction& emitted = AddInstruction({operand}, 8 * GetPassCost(basis));
    v1::Instruction::MaskRecords& mask = *emitted.instruction.mutable_mask_records();
    mask.set_scale(GetPlaintextScale());
    mask.set_keeps_known_answer(graph_.reserves_known_answer && !is_per_batch_);
    mask.set_divides_by_record_count(GetNode().divides_by_record_count);
    return AddResult(emitted, {basis}, GetScale().unrescaled_scale);
  }

  uint32_t EmitCombine() {
    const GraphNode& node = GetNode();
    const bool has_constant = !IsUniform(node.constants);
    std::vector<uint32_t> operands;
    v1::Instruction::Combine combine = MakeTerms(operands);
    if (!has_constant && !node.constants.empty()) combine.set_scalar(node.constants[0]);
    const CiphertextShape shape = {{GetPrimes(), UnifySpecialPrimes(operands)},
                                   2U + node.HasProduct() + node.HasCube()};
    ProgramInstruction& emitted = AddInstruction(
        operands, operands.size() * GetPassCost(shape.basis, shape.polynomial_count));
    for (const Term& term : node.terms) emitted.coefficients.push_back(term.coefficient);
    emitted.is_alias = operands.size() == 1 && GetScale().multipliers[0] == 1 && !has_constant &&
                       combine.scalar() == 0;
    if (has_constant) {
      combine.set_constant(
          AddConstant({.weights = node.constants}, GetScale().unrescaled_scale, {GetPrimes()}));
      emitted.constants = {combine.constant()};
    }
    *emitted.instruction.mutable_combine() = std::move(combine);
    const uint32_t sum = AddResult(emitted, shape, GetScale().unrescaled_scale);
    if (!node.HasProduct()) return sum;
    return EmitKeySwitch(sum,
                         GetMethod()->MakeKey(ReadsCubeKey() ? v1::KEY_ROLE_CUBIC_RELINEARIZATION
                                                             : v1::KEY_ROLE_RELINEARIZATION),
                         true);
  }

  // Appends one operand per use.
  v1::Instruction::Combine MakeTerms(std::vector<uint32_t>& operands) {
    const GraphNode& node = GetNode();
    const auto add_operand = [&](NodeId id) {
      operands.push_back(node.HasProduct() ? EmitModDown(GetNodeValue(id)) : GetNodeValue(id));
      return operands.size() - 1;
    };
    v1::Instruction::Combine combine;
    for (size_t index = 0; index < node.terms.size(); ++index) {
      auto& term = *combine.add_terms();
      term.set_multiplier(GetScale().multipliers[index]);
      term.set_left(add_operand(node.terms[index].left));
      if (!node.terms[index].right) continue;
      term.set_right(add_operand(*node.terms[index].right));
      term.set_is_cube(node.terms[index].is_cube);
      // The executor copies the left factor if it has too many limbs.
      uint32_t& left = operands[term.left()];
      uint32_t& right = operands[term.right()];
      if (program_.values[left].limb_count() > program_.values[right].limb_count()) {
        std::swap(left, right);
      }
    }
    return combine;
  }

  // The input of job j gets the weights of the positions p = j + job_offset_, modulo the job count.
  uint32_t EmitMaskedProduct() {
    const size_t job_count = graph_.dot_product_job_count;
    // The instruction drops no primes of its operands.
    const Basis basis = GetBasis(GetNodeValue(GetNode().GetOperand()));
    const auto [first_constant, is_new] =
        first_masked_constants_.try_emplace(id_, program_.constants.size());
    std::vector<uint32_t> inputs;
    for (const auto& [job, value] : node_values_[GetNode().GetOperand()]) {
      inputs.push_back(value);
      if (!is_new) continue;
      AddConstant(MaskDiagonal(GetNode().diagonals[0], job_count, job), GetPlaintextScale(), basis);
    }
    ProgramInstruction& emitted =
        AddInstruction(inputs, (1 + kCachedProductCostRatio * job_count) * GetPassCost(basis));
    emitted.scratch_bytes += ckks::GetCyclicScratchBytes(job_count);
    for (size_t job = 0; job < job_count; ++job) {
      emitted.constants.push_back(first_constant->second + (job + job_offset_) % job_count);
      emitted.instruction.mutable_coefficient_product()->add_constants(emitted.constants.back());
    }
    return AddResult(emitted, {basis}, GetScale().unrescaled_scale);
  }

  // The terms share a decomposition if they read the same job offset of the operand.
  uint32_t EmitRotationSum() {
    const GraphNode& node = GetNode();
    const std::vector<uint32_t> elements = ListSumElements(graph_, node, parameters_);
    std::map<size_t, std::vector<PendingTerm>> terms_by_offset;
    for (size_t index = 0; index < elements.size(); ++index) {
      const Diagonal& diagonal = node.diagonals[index * node.diagonals.size() / elements.size()];
      terms_by_offset[(job_offset_ + diagonal.offset) % graph_.dot_product_job_count].push_back(
          {elements[index]});
    }
    GiantSums sums;
    for (const auto& [job_offset, terms] : terms_by_offset) {
      const uint32_t input = MatchSpecialPrimes(node_values_[node.GetOperand()].at(job_offset),
                                                GetSwitchedBasis().special);
      if (sums.values.empty() && terms.size() == 1 && terms[0].galois_element == 0) {
        sums = {{{0, 0}}, {input}};
      } else {
        EmitHoistedTerms(input, terms, sums);
      }
    }
    return sums.values.front();
  }

  uint32_t EmitTransform(uint32_t input) {
    const GraphNode& node = GetNode();
    const RotationSchedule& rotations = GetRotations();
    const size_t operand_period = graph_.nodes[node.GetOperand()].period;
    std::map<size_t, std::vector<PendingTerm>> baby_terms;
    for (size_t index = 0; index < node.diagonals.size(); ++index) {
      const size_t step = node.diagonals[index].offset - GetGiantStep(index);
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

  size_t GetGiantStep(size_t diagonal_index) const {
    return GetRotations().giant_steps.empty() ? 0 : GetRotations().giant_steps[diagonal_index];
  }

  // Cuts the terms into instructions that each fit one stage.
  void EmitHoistedTerms(uint32_t input, const std::vector<PendingTerm>& terms, GiantSums& sums) {
    const Basis basis = GetSwitchedBasis();
    std::set<uint32_t> all_keys;
    for (const PendingTerm& term : terms) all_keys.insert(term.galois_element);
    bool is_decomposed = false;
    for (size_t next = 0; next < terms.size();) {
      std::vector<uint32_t> operands = {input};
      operands.insert(operands.end(), sums.values.begin(), sums.values.end());
      ProgramInstruction& emitted =
          AddInstruction(operands, next == 0 ? 3 * sums.values.size() * GetPassCost(basis) : 0);
      while (next < terms.size() && emitted.constants.size() < kMaxStageConstantCount &&
             TryAddKey(terms[next].galois_element, emitted)) {
        AddHoistedTerm(terms[next++], sums, emitted);
      }
      if (!emitted.keys.empty()) {
        ChargeHoistedKeys(is_decomposed, emitted);
        is_decomposed = true;
      }
      if (GetMethod()) emitted.scratch_bytes += GetSwitchWorkspaceBytes(all_keys.size());
      sums.values.resize(sums.indices.size());
      for (uint32_t& value : sums.values) {
        value = AddResult(emitted, {basis}, GetScale().unrescaled_scale);
      }
    }
  }

  void ChargeHoistedKeys(bool is_decomposed, ProgramInstruction& emitted) const {
    const SwitchMethod& method = *GetMethod();
    if (method.IsHybrid()) {
      *emitted.instruction.mutable_sum_rotations()->mutable_key_shape() = emitted.keys[0].shape();
    }
    const bool divides_input = !GetBasis(emitted.instruction.operands(0)).special.IsEmpty();
    emitted.cost_us += emitted.keys.size() * method.GetKeyProductCost();
    (is_decomposed ? emitted.split_cost_us : emitted.cost_us) +=
        method.GetDecompositionCost() + (divides_input ? method.GetDivisionCost() / 2 : 0);
  }

  bool TryAddKey(uint32_t galois_element, ProgramInstruction& emitted) const {
    if (galois_element == 0) return true;
    const v1::KeySlice key = GetMethod()->MakeGaloisKey(galois_element);
    if (plan::ContainsKey(emitted.keys, key)) return true;
    if ((emitted.keys.size() + 1) * GetMethod()->GetKeyBytes() > program_.max_key_bytes)
      return false;
    emitted.keys.push_back(key);
    return true;
  }

  void AddHoistedTerm(const PendingTerm& pending, GiantSums& sums, ProgramInstruction& emitted) {
    const size_t giant_step = GetGiantStep(pending.diagonal_index);
    v1::Instruction::SumRotations& operation = *emitted.instruction.mutable_sum_rotations();
    auto& term = *operation.add_terms();
    term.set_galois_element(pending.galois_element);
    term.set_sum_index(sums.indices.try_emplace(giant_step, sums.indices.size()).first->second);
    operation.set_is_unweighted(GetNode().kind == NodeKind::kRotationSum);
    if (operation.is_unweighted()) return;
    // The giant step will rotate the weights back.
    Diagonal diagonal = GetNode().diagonals[pending.diagonal_index];
    for (std::vector<double>* part : {&diagonal.weights, &diagonal.imaginary_weights}) {
      if (part->size() > 1) std::rotate(part->rbegin(), part->rbegin() + giant_step, part->rend());
    }
    // A plaintext of one value has a few residues per limb instead of N.
    if (diagonal.imaginary_weights.empty() && IsUniform(diagonal.weights))
      diagonal.weights.resize(1);
    term.set_constant(AddConstant(diagonal, GetPlaintextScale(), GetSwitchedBasis()));
    emitted.constants.push_back(term.constant());
    emitted.cost_us += GetPassCost(GetSwitchedBasis());
  }

  uint32_t EmitGiantSteps(const GiantSums& sums) {
    std::map<size_t, uint32_t> values;
    for (const auto& [step, index] : sums.indices) values[step] = sums.values[index];
    const std::vector<ScheduledRotation>& giants = GetRotations().giants;
    for (auto giant = giants.rbegin(); giant != giants.rend(); ++giant) {
      const uint32_t rotated = EmitRotation(values.at(giant->offset), giant->galois_element, true);
      const auto [parent, is_new] = values.try_emplace(giant->parent, rotated);
      if (is_new) continue;
      parent->second = EmitSum({parent->second, rotated}, GetPrimes(), GetScale().unrescaled_scale);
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
  size_t job_offset_ = 0;
  // Per node and job offset.
  std::vector<std::map<size_t, uint32_t>> node_values_;
  // By node, the first of its consecutive masked weights.
  std::map<NodeId, uint32_t> first_masked_constants_;
  // From a value over QP to the same over Q.
  std::map<uint32_t, uint32_t> divided_values_;
};

}  // namespace

std::set<NodeId> ListTwoPrimeNodes(const Graph& graph, const Schedule& schedule,
                                   const ckks::Parameters& parameters) {
  const NoiseModel model(parameters);
  std::set<NodeId> nodes;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeScale& entry = schedule.scales.nodes[id];
    const std::optional<SwitchMethod>& method = schedule.keys.nodes[id].method;
    if (!method || method->IsHybrid() || entry.rescale_count == 0) continue;
    const v1::KeySlice key = method->MakeKey(v1::KEY_ROLE_RELINEARIZATION);
    const Noise noise = model.GetKeyNoise(
        key, GetWorkingShape(parameters, key, method->GetBasis().data, DigitWidth::kTwoPrimes));
    if (noise.bound / entry.unrescaled_scale <=
        kMaxTwoPrimeNoiseRatio * model.GetRoundingNoise().bound / entry.scale) {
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
