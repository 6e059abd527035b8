#include "compiler/trees/tree_program.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/identifiers.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/passes/staging.h"
#include "plan/basis.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

using ckks::Basis;
using ckks::PrimeSet;

// Of a key switch's noise to the rounding of the division that follows it.
constexpr double kDividedNoiseRatio = 0.2;
// Without the analysis by position, the deviation of a grid is bounded a thousand times too high.
constexpr uint64_t kAnalysisLimitFactor = 16;
// Writing, staging and copying one instruction.
constexpr uint64_t kWorkPerInstruction = 1500;

}  // namespace

double TreeChain::GetDivisor(size_t level) const {
  return ckks::GetScaleFactor(parameters, levels[level - 1], levels[level]);
}

double TreeChain::GetSumScale(size_t output_index) const {
  return targets[output_index].scale * ckks::GetScaleFactor(parameters, {}, base);
}

void TermSum::AddMultiple(const TermSum& other, double factor) {
  for (const Term& term : other.terms) terms.emplace_back(term).coefficient *= factor;
  constant += factor * other.constant;
}

TreeProgram::TreeProgram(const TreeChain& chain, size_t lane_count, size_t lane_slot_count,
                         bool allows_public_key)
    : chain_(chain), parameters_(chain.parameters), lane_count_(lane_count) {
  graph_.record_capacity = lane_slot_count;
  graph_.allows_public_key = allows_public_key;
  graph_.input_addend_count = chain.input_addend_count;
  graph_.analysis_limit_factor = kAnalysisLimitFactor;
}

Basis TreeProgram::GetBasis(ValueId value) const {
  return plan::GetBasis(parameters_, program_.values[value]);
}

double TreeProgram::GetPassCost(const Basis& basis, size_t polynomial_count) const {
  return ckks::EstimatePassMicroseconds(parameters_,
                                        polynomial_count * basis.GetPrimes().GetCount());
}

// A fixed set takes chain keys, which serve every level.
SwitchMethod TreeProgram::SelectMethod(PrimeSet data, PrimeSet kept, double noise_ratio,
                                       size_t hoisted_key_count) {
  if (!parameters_.IsCatalogPool()) return {parameters_, data};
  const double max_variance = noise_ratio * noise_ratio * ckks::GetRoundingVariance(parameters_);
  std::optional<ckks::KeySwitchShape> shape =
      ckks::SelectKeySwitchShape(parameters_, data, kept, max_variance, hoisted_key_count);
  if (!shape) {
    lacks_special_primes_ = true;
    shape = {{data}, {}};
  }
  return {parameters_, data, shape};
}

NodeId TreeProgram::AddNode(std::span<const double> magnitudes) {
  // The verifier charges a node that rescales for the floating-point error of its scale.
  GraphNode node{.forces_rescale = true, .period = lane_count_};
  for (const double magnitude : magnitudes) {
    node.ranges.push_back({{-magnitude, magnitude}});
    node.magnitude = std::max(node.magnitude, magnitude);
  }
  graph_.nodes.push_back(std::move(node));
  graph_.ideal_errors.emplace_back();
  return graph_.nodes.size() - 1;
}

ValueId TreeProgram::AddInput(size_t input_index, std::span<const v1::InputComparison> comparisons,
                              size_t level, double scale, bool is_folded, bool is_paired) {
  const ValueId value = program_.values.size();
  program_.values.push_back(
      plan::MakeValue(parameters_, {.basis = {chain_.levels[level]}, .is_seeded = true}, scale));
  const double packing_factor = is_folded ? 0.5 : 1;
  const double magnitude = is_paired ? std::numbers::sqrt2 : packing_factor;
  AddNode({&magnitude, 1});
  ++graph_.input_count;
  v1::PlanInput& block = inputs_.emplace_back(input_index).block;
  block.set_value_index(value);
  block.set_length(comparisons.size());
  block.set_period(comparisons.size() / (is_paired ? 2 : 1));
  block.set_has_paired_elements(is_paired);
  block.set_limb_count(chain_.levels[level].GetCount());
  block.set_scale(scale);
  block.mutable_comparisons()->Add(comparisons.begin(), comparisons.end());
  block.mutable_minimum()->Resize(block.length(), 0);
  block.mutable_maximum()->Resize(block.length(), 1);
  block.mutable_packing_factors()->Resize(block.length(), packing_factor);
  if (is_folded) block.mutable_compact_format()->set_is_folded(true);
  return value;
}

ProgramInstruction& TreeProgram::AddInstruction(std::span<const ValueId> operands,
                                                const Basis& basis, double cost_us) {
  ProgramInstruction& emitted = program_.instructions.emplace_back();
  emitted.instruction.mutable_operands()->Add(operands.begin(), operands.end());
  emitted.cost_us = cost_us;
  // A tensor product, and a copy of one factor with fewer limbs.
  emitted.scratch_bytes = ckks::GetCiphertextBytes(parameters_, {basis, 4}) +
                          ckks::GetCiphertextBytes(parameters_, {basis, 3});
  return emitted;
}

ValueId TreeProgram::AddResult(const ckks::CiphertextShape& shape, double scale) {
  program_.instructions.back().instruction.add_results(program_.values.size());
  program_.values.push_back(plan::MakeValue(parameters_, shape, scale));
  return program_.values.size() - 1;
}

uint32_t TreeProgram::AddConstant(std::span<const std::complex<double>> values, double scale,
                                  const Basis& basis) {
  v1::PlanConstant& constant = program_.constants.emplace_back();
  const bool is_real = std::ranges::all_of(values, [](auto value) { return value.imag() == 0; });
  for (const std::complex<double>& value : values) {
    constant.add_values(value.real());
    if (!is_real) constant.add_imaginary_values(value.imag());
  }
  constant.set_repeat_count(graph_.record_capacity);
  constant.set_scale(scale);
  plan::SetBasis(parameters_, basis, constant);
  constant.set_memory_bytes(
      is_real ? ckks::GetPlaintextBytes(parameters_, values.size() * graph_.record_capacity, basis)
              : ckks::GetFullPlaintextBytes(parameters_, basis));
  program_.instructions.back().constants.push_back(program_.constants.size() - 1);
  return program_.constants.size() - 1;
}

ValueId TreeProgram::SetMagnitudes(ValueId value, std::span<const double> magnitudes) {
  ProgramInstruction& emitted = program_.instructions.back();
  const bool is_unit = magnitudes.size() == 1 && magnitudes[0] == 1;
  emitted.node = is_unit && unit_node_ ? *unit_node_ : AddNode(magnitudes);
  emitted.completes_node = true;
  if (is_unit) unit_node_ = emitted.node;
  return value;
}

ValueId TreeProgram::SetMagnitude(ValueId value, double magnitude) {
  return SetMagnitudes(value, {&magnitude, 1});
}

ValueId TreeProgram::AddSum(const TermSum& sum, size_t level, double scale,
                            std::span<const double> constants) {
  ckks::CiphertextShape shape{{chain_.levels[level]}};
  std::vector<ValueId> operands;
  v1::Instruction::Combine combine;
  size_t pass_count = 0;
  for (const Term& term : sum.terms) {
    v1::Instruction::Combine::Term& emitted = *combine.add_terms();
    emitted.set_left(operands.size());
    operands.push_back(term.left);
    size_t polynomial_count = program_.values[term.left].polynomial_count();
    double multiplier = term.coefficient * (scale / GetScale(term.left));
    if (term.right) {
      emitted.set_right(operands.size());
      operands.push_back(*term.right);
      polynomial_count += program_.values[*term.right].polynomial_count() - 1;
      multiplier /= GetScale(*term.right);
      pass_count += polynomial_count;
      // The executor copies the left factor if it has too many limbs.
      if (program_.values[term.left].limb_count() > program_.values[*term.right].limb_count()) {
        std::swap(operands[emitted.left()], operands.back());
      }
    }
    emitted.set_multiplier(std::round(multiplier));
    pass_count += polynomial_count;
    shape.polynomial_count = std::max<size_t>(shape.polynomial_count, polynomial_count);
    shape.basis.special = shape.basis.special | GetBasis(term.left).special;
  }
  combine.set_scalar(sum.constant);
  ProgramInstruction& emitted =
      AddInstruction(operands, shape.basis, GetPassCost(shape.basis, pass_count));
  for (const Term& term : sum.terms) emitted.coefficients.push_back(term.coefficient);
  if (!constants.empty()) {
    const std::vector<std::complex<double>> values(constants.begin(), constants.end());
    combine.set_constant(AddConstant(values, scale, {shape.basis.data}));
  }
  *emitted.instruction.mutable_combine() = std::move(combine);
  return AddResult(shape, scale);
}

ValueId TreeProgram::ResolveSum(const TermSum& sum, size_t level, double scale, double magnitude) {
  const Term& first = sum.terms.front();
  if (sum.terms.size() == 1 && sum.constant == 0 && first.coefficient == 1 && !first.right &&
      GetScale(first.left) == scale) {
    return first.left;
  }
  return SetMagnitude(AddSum(sum, level, scale), magnitude);
}

ValueId TreeProgram::AddKeySwitch(ValueId value, const SwitchMethod& method,
                                  const v1::KeySlice& key) {
  if (GetBasis(value).special != method.GetBasis().special) value = AddModDown(value);
  const size_t switch_count = std::max<size_t>(1, program_.values[value].polynomial_count() - 2);
  const bool divides_input = !GetBasis(value).special.IsEmpty();
  ProgramInstruction& emitted =
      AddInstruction({&value, 1}, method.GetBasis(),
                     switch_count * (method.GetDecompositionCost() + method.GetKeyProductCost()) +
                         (divides_input ? method.GetDivisionCost() / 2 : 0));
  emitted.scratch_bytes += switch_count * method.GetWorkspaceBytes(parameters_, 1);
  *emitted.instruction.mutable_key_switch() = key;
  emitted.keys = {key};
  if (key.role() == v1::KEY_ROLE_CUBIC_RELINEARIZATION) {
    emitted.keys.push_back(method.MakeKey(v1::KEY_ROLE_RELINEARIZATION));
  }
  return AddResult({method.GetBasis()}, GetScale(value));
}

ValueId TreeProgram::AddRelinearization(ValueId value, PrimeSet kept) {
  const size_t polynomial_count = program_.values[value].polynomial_count();
  if (polynomial_count == 2) return value;
  const PrimeSet data = GetBasis(value).data;
  auto method = relinearization_methods_.find({data, kept});
  if (method == relinearization_methods_.end()) {
    const double ratio = kDividedNoiseRatio * ckks::GetScaleFactor(parameters_, kept, data);
    method =
        relinearization_methods_.emplace(std::pair(data, kept), SelectMethod(data, kept, ratio, 1))
            .first;
  }
  const bool reads_cube_key = polynomial_count == 4 && method->second.HasCubeKey();
  return AddKeySwitch(value, method->second,
                      method->second.MakeKey(reads_cube_key ? v1::KEY_ROLE_CUBIC_RELINEARIZATION
                                                            : v1::KEY_ROLE_RELINEARIZATION));
}

ValueId TreeProgram::AddRescale(ValueId value, PrimeSet source, PrimeSet kept, double scale) {
  const Basis basis{source, GetBasis(value).special};
  ProgramInstruction& emitted = AddInstruction(
      {&value, 1}, basis, ckks::EstimateDivisionMicroseconds(parameters_, basis, kept, 2));
  emitted.scratch_bytes += ckks::GetDivisionWorkspaceBytes(parameters_, basis, kept, 2);
  if (source == kept) {
    emitted.instruction.mutable_mod_down();
  } else {
    emitted.instruction.mutable_rescale()->set_source_primes(source.GetMask());
  }
  return AddResult({{kept}}, scale);
}

ValueId TreeProgram::AddModDown(ValueId value) {
  const Basis basis = GetBasis(value);
  return basis.special.IsEmpty() ? value
                                 : AddRescale(value, basis.data, basis.data, GetScale(value));
}

ValueId TreeProgram::AddDivision(ValueId value, size_t level) {
  const PrimeSet source = GetBasis(value).data;
  const PrimeSet kept = chain_.levels[level];
  return AddRescale(AddRelinearization(value, kept), source, kept,
                    GetScale(value) * ckks::GetScaleFactor(parameters_, source, kept));
}

ValueId TreeProgram::AddDividedSum(const TermSum& sum, size_t sum_level, size_t level,
                                   double scale) {
  const PrimeSet source = chain_.levels[sum_level];
  const PrimeSet kept = chain_.levels[level];
  const ValueId value =
      AddSum(sum, sum_level, scale * ckks::GetScaleFactor(parameters_, kept, source));
  return AddRescale(AddRelinearization(value, kept), source, kept, scale);
}

void TreeProgram::SelectRotationKeys(size_t level, double noise_ratio, size_t hoisted_key_count) {
  rotation_method_ =
      SelectMethod(chain_.levels[level], chain_.levels[level], noise_ratio, hoisted_key_count);
}

void TreeProgram::RelaxRotationKeys(size_t level) {
  const Basis basis = rotation_method_->GetBasis();
  const SwitchMethod method =
      SelectMethod(basis.data, basis.GetPrimes(), kDividedNoiseRatio * chain_.GetDivisor(level), 1);
  if (method.GetBasis() == basis) rotation_method_ = method;
}

ValueId TreeProgram::AddRotation(ValueId value, size_t steps) {
  return AddKeySwitch(value, *rotation_method_,
                      rotation_method_->MakeGaloisKey(parameters_.GetGaloisElement(steps)));
}

void TreeProgram::AddHoistedKeys(const std::vector<uint32_t>& galois_elements) {
  const SwitchMethod& method = *rotation_method_;
  ProgramInstruction& emitted = program_.instructions.back();
  for (const uint32_t element : galois_elements) {
    if (element != 0) plan::MergeKey(method.MakeGaloisKey(element), emitted.keys);
  }
  if (emitted.keys.empty()) return;
  if (method.IsHybrid()) {
    *emitted.instruction.mutable_sum_rotations()->mutable_key_shape() = emitted.keys[0].shape();
  }
  emitted.cost_us +=
      method.GetDecompositionCost() + emitted.keys.size() * method.GetKeyProductCost();
  if (!GetBasis(emitted.instruction.operands(0)).special.IsEmpty()) {
    emitted.cost_us += method.GetDivisionCost() / 2;
  }
  emitted.scratch_bytes += method.GetWorkspaceBytes(parameters_, emitted.keys.size());
}

ValueId TreeProgram::AddAutomorphismSum(ValueId value,
                                        const std::vector<uint32_t>& galois_elements) {
  const Basis basis = rotation_method_->GetBasis();
  v1::Instruction::SumRotations& sums = *AddInstruction({&value, 1}, basis, GetPassCost(basis, 2))
                                             .instruction.mutable_sum_rotations();
  sums.set_is_unweighted(true);
  for (const uint32_t element : galois_elements) sums.add_terms()->set_galois_element(element);
  AddHoistedKeys(galois_elements);
  return AddResult({basis}, GetScale(value));
}

ValueId TreeProgram::AddConjugate(ValueId value) {
  return AddAutomorphismSum(value, {0, parameters_.GetConjugationElement()});
}

ValueId TreeProgram::AddRotationSum(ValueId value, size_t steps, size_t term_count) {
  std::vector<uint32_t> elements = {0};
  while (elements.size() < term_count) {
    elements.push_back(parameters_.GetGaloisElement(elements.size() * steps));
  }
  return AddAutomorphismSum(value, elements);
}

void TreeProgram::AddWeightedRotations(ValueId value, std::span<const WeightedRotation> terms,
                                       size_t level, double weight_scale,
                                       std::vector<ValueId>& sums) {
  const bool has_rotation_keys =
      rotation_method_ && rotation_method_->GetBasis().data == chain_.levels[level];
  const Basis basis =
      has_rotation_keys ? rotation_method_->GetBasis() : Basis{chain_.levels[level]};
  std::vector<ValueId> operands = {value};
  operands.insert(operands.end(), sums.begin(), sums.end());
  v1::Instruction::SumRotations& operation =
      *AddInstruction(operands, basis, GetPassCost(basis, 2 * (terms.size() + sums.size())))
           .instruction.mutable_sum_rotations();
  std::vector<uint32_t> elements;
  for (const WeightedRotation& term : terms) {
    v1::Instruction::SumRotations::Term& emitted = *operation.add_terms();
    if (term.steps != 0) emitted.set_galois_element(parameters_.GetGaloisElement(term.steps));
    emitted.set_constant(AddConstant(term.weights, weight_scale, basis));
    emitted.set_sum_index(term.sum_index);
    elements.push_back(emitted.galois_element());
    sums.resize(std::max(sums.size(), term.sum_index + 1));
  }
  if (has_rotation_keys) AddHoistedKeys(elements);
  program_.instructions.back().scratch_bytes +=
      sums.size() * ckks::GetCiphertextBytes(parameters_, {basis});
  for (ValueId& sum : sums) sum = AddResult({basis}, GetScale(value) * weight_scale);
}

void TreeProgram::AddOutput(ValueId value, double magnitude, double ideal_error) {
  ProgramInstruction& emitted = program_.instructions.back();
  emitted.node = AddNode({&magnitude, 1});
  emitted.completes_node = true;
  graph_.ideal_errors.back().parts[kConstantEncoding] = ideal_error;
  graph_.outputs.push_back({emitted.node, 1});
  program_.outputs.push_back(value);
}

absl::StatusOr<TreeStages> TreeProgram::Finish(const std::string& node_name, bool is_one_stage,
                                               WorkBudget& budget) && {
  if (lacks_special_primes_) {
    return MakeCircuitError("node {} leaves no prime of parameter set {} for its key switch",
                            QuoteText(node_name), parameters_.GetName());
  }
  std::vector<uint32_t> results;
  for (const TreeTarget& target : chain_.targets) {
    results.push_back(AddRescale(program_.outputs[results.size()], target.primes | chain_.base,
                                 target.primes, target.scale));
  }
  budget.Charge(kWorkPerInstruction * program_.instructions.size());
  KL_ASSIGN_OR_RETURN(const Verification verification,
                      VerifyProgram(graph_, program_, parameters_, budget));
  KL_RETURN_IF_ERROR(budget.Check());
  if (verification.unbounded_node) {
    return MakeCircuitError("the noise of node {} may overflow the modulus of parameter set {}",
                            QuoteText(node_name), parameters_.GetName());
  }
  TreeStages stages{.inputs = std::move(inputs_)};
  for (const OutputError& output : verification.outputs) {
    stages.errors.push_back({output.error, 2 * output.noise_stddev * output.noise_stddev});
  }
  std::vector<v1::KeySlice> keys;
  for (const ProgramInstruction& emitted : program_.instructions) {
    if (!is_one_stage) keys.clear();
    const size_t key_count = keys.size();
    plan::MergeKeys(emitted.keys, keys);
    if (keys.size() == key_count && parameters_.IsCatalogPool()) continue;
    program_.max_key_bytes = std::max(program_.max_key_bytes, plan::GetKeyBytes(parameters_, keys));
  }
  program_.outputs = std::move(results);
  const Circuit circuit{.nodes = {{.name = node_name}}, .input_count = graph_.input_count};
  stages.output_values = CutStages(circuit, graph_, std::move(program_), parameters_, stages.plan);
  return stages;
}

}  // namespace keylease::compiler
