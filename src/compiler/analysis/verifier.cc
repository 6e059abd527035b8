#include "compiler/analysis/verifier.h"

#include <bit>
#include <map>
#include <set>
#include <utility>

#include "base/status.h"
#include "ckks/evaluator/encoder.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/analysis/encoding_error.h"
#include "compiler/analysis/error_network.h"
#include "compiler/analysis/noise_model.h"
#include "compiler/bootstrap/bootstrap_node.h"
#include "compiler/merging/dot_product_graph.h"
#include "compiler/merging/job_separation.h"
#include "compiler/passes/switch_method.h"
#include "plan/basis.h"
#include "plan/merge/split.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Covers the rounding of coefficients and scales to double precision.
constexpr double kRelativeScaleError = 0x1p-49;
// A larger difference between a stated and a recomputed scale is a defect of the compiler.
constexpr double kMaxScaleMismatch = 0x1p-40;

// What is known of one value of the program.
struct ValueState {
  SiteId site = 0;
  // The node whose ranges contain the ideal value, or null for a partial result.
  const GraphNode* node = nullptr;
  // Whether the ideal value is a rotation of that node's, so that only its magnitude applies.
  bool is_rotated = false;
};

class Verifier {
 public:
  Verifier(const Graph& graph, const Program& program, const ckks::Parameters& parameters,
           WorkBudget& budget)
      : graph_(graph),
        program_(program),
        parameters_(parameters),
        model_(parameters),
        budget_(budget),
        network_(std::max(graph.GetMaxPeriod(), graph.dot_product_job_count), budget,
                 graph.analysis_limit_factor),
        values_(program.values.size()) {}

  absl::StatusOr<Verification> Run() && {
    for (uint32_t value = 0; value < graph_.GetInputValueCount(); ++value) {
      node_id_ = value / graph_.dot_product_job_count;
      AddInput(value);
    }
    for (const ProgramInstruction& instruction : program_.instructions) {
      node_id_ = instruction.node;
      if (!instruction.bootstrap_operand) {
        AddInstruction(instruction);
      } else if (instruction.completes_node) {
        AddBootstrap(*instruction.bootstrap_operand, instruction.instruction.results(0));
      }
      if (instruction.completes_node) CompleteNode(instruction.instruction.results(0));
    }
    for (size_t index = 0; index < program_.outputs.size(); ++index) AddOutput(index);
    if (status_.ok() || result_.unbounded_node) return std::move(result_);
    return status_;
  }

 private:
  const GraphNode& GetNode() const { return graph_.nodes[node_id_]; }
  double GetScale(uint32_t value) const { return program_.values[value].scale(); }

  ckks::Basis GetBasis(uint32_t value) const {
    return plan::GetBasis(parameters_, program_.values[value]);
  }

  void MarkUnbounded() {
    if (!result_.unbounded_node) result_.unbounded_node = node_id_;
  }

  // The decoder and the encoder need each coefficient below half of the modulus.
  void CheckFitsModulus(double scaled_magnitude, uint32_t value) {
    if (!(std::log2(2 * scaled_magnitude) < parameters_.GetModulusBits(GetBasis(value).data))) {
      MarkUnbounded();
    }
  }

  // Returns the factor by which the message exceeds what the stated scale of `value` implies.
  double CheckScale(uint32_t value, double actual_scale) {
    const double mismatch = std::abs(actual_scale / GetScale(value) - 1);
    if (!std::isnormal(GetScale(value))) MarkUnbounded();
    if (!(mismatch <= kMaxScaleMismatch)) {
      status_ = MakeError(ErrorCode::kInternal,
                          fmt::format("value {} has the scale {}, but the program states {}", value,
                                      actual_scale, GetScale(value)));
    }
    return mismatch + kRelativeScaleError;
  }

  void AddNoise(ErrorSource source, const Noise& noise, double scale, ErrorSite& site) const {
    site.added_error.parts[source] += noise.bound / scale;
    site.added_variance += noise.variance / scale / scale / graph_.GetAddendCount(node_id_);
  }

  double GetNoisyMagnitude(uint32_t value) const {
    const ValueState& state = values_[value];
    return state.node ? state.node->magnitude + network_.GetMaxError(state.site) : INFINITY;
  }

  // Per position, `factor` times the largest magnitude of the value with its error.
  std::vector<double> ListNoisyMagnitudes(uint32_t value, double factor) const {
    const ValueState& state = values_[value];
    if (!state.node || state.is_rotated || state.node->starts_region) {
      return {factor * GetNoisyMagnitude(value)};
    }
    const std::vector<double>& errors = network_.GetErrors(state.site);
    std::vector<double> magnitudes(std::max(state.node->ranges.size(), errors.size()));
    for (size_t position = 0; position < magnitudes.size(); ++position) {
      magnitudes[position] = factor * (state.node->GetRange(position).GetMagnitude() +
                                       errors[position % errors.size()]);
    }
    return magnitudes;
  }

  // Each member's mask is within its error of 1 in the member's range, and of 0 elsewhere. What it
  // leaves of other members differs with their records, so it counts as noise too.
  void AddRangeSelection(const Noise& noise, ErrorSite& site) {
    if (!program_.mask_prime_index) return MarkUnbounded();
    const double scale = GetScale(node_id_);
    const double mask_scale = parameters_.GetPrime(*program_.mask_prime_index);
    const double magnitude =
        2 * (GetNode().magnitude * (1 + 2 * ckks::kEncoderRelativeError)) + noise.bound / scale;
    const double leak = graph_.input_addend_count * magnitude *
                        plan::GetMaskErrorBound(graph_.record_capacity, mask_scale);
    site.added_error.parts[kConstantEncoding] += leak;
    site.added_variance += 2 * leak * leak;
    AddNoise(kRescaling, model_.GetRoundingNoise(), scale, site);
  }

  // Without a mask, each addend has `noise` in all slots. It encodes differences from the known
  // answer, which have up to twice the input's magnitude.
  void AddInputMerging(const Noise& noise, ErrorSite& site) {
    const double scale = GetScale(node_id_);
    if (graph_.selects_ranges) AddRangeSelection(noise, site);
    const double count = graph_.selects_ranges ? 1 : graph_.input_addend_count;
    AddNoise(kEncryption, {(count - 1) * noise.bound, (count - 1) * noise.variance}, scale, site);
    site.added_error.parts[kConstantEncoding] += model_.GetEncodingBound() / scale;
    site.added_error.parts[kFloatingPoint] +=
        2 * (count + 1) * ckks::kEncoderRelativeError * GetNode().magnitude;
    CheckFitsModulus(2 * scale * GetNode().magnitude, node_id_);
    if (graph_.position_count == 1) return;
    const std::optional<SwitchMethod>& method = program_.position_method;
    if (!method) return MarkUnbounded();
    const Noise key_noise =
        model_.GetKeyNoise(method->MakeKey(v1::KEY_ROLE_ROTATION), method->GetShape());
    for (size_t position = 1; position < graph_.position_count; ++position) {
      AddNoise(kKeySwitching, key_noise, scale, site);
    }
    AddNoise(kKeySwitching, model_.GetRoundingNoise(), scale, site);
  }

  void AddInput(uint32_t value) {
    const GraphNode& node = GetNode();
    const double relative_error = ckks::kEncoderRelativeError + graph_.relative_snap_error;
    ErrorSite site{.added_error =
                       ErrorBound::FromSource(kFloatingPoint, relative_error * node.magnitude)};
    if (node.inherited_error) {
      site.added_error.AddScaled(node.inherited_error->error, 1);
      site.added_variance = node.inherited_error->variance / graph_.GetAddendCount(node_id_);
      AddNoise(kRescaling, model_.GetRoundingNoise(), GetScale(value), site);
    } else {
      ckks::PrimeSet primes = GetBasis(value).data;
      if (program_.mask_prime_index) primes = primes | ckks::PrimeSet{*program_.mask_prime_index};
      const Noise noise = graph_.allows_public_key
                              ? model_.GetPublicKeyNoise(model_.GetEncryptionDivisor(primes))
                              : model_.GetEncryptionNoise();
      AddNoise(kEncryption, noise, GetScale(value), site);
      if (graph_.input_addend_count > 0) AddInputMerging(noise, site);
    }
    values_[value] = {network_.AddSite(std::move(site)), &node};
    CheckFitsModulus(GetScale(value) * GetNoisyMagnitude(value), value);
  }

  void AddInstruction(const ProgramInstruction& emitted) {
    const v1::Instruction& instruction = emitted.instruction;
    const uint32_t operand = instruction.operands(0);
    const uint32_t result = instruction.results(0);
    switch (instruction.operation_case()) {
      case v1::Instruction::kCombine:
        return AddCombination(emitted);
      case v1::Instruction::kSumRotations:
        return AddRotationSums(instruction);
      case v1::Instruction::kCoefficientProduct:
        return AddMaskedProducts(instruction);
      case v1::Instruction::kKeySwitch:
        CheckScale(result, GetScale(operand));
        values_[result] =
            AddKeySwitch(instruction, GetSwitchedInput(operand), instruction.key_switch());
        return;
      case v1::Instruction::kMaskRecords:
        return AddMask(operand, result, instruction.mask_records().scale());
      default:
        return AddDivision(instruction);
    }
  }

  void AddCombination(const ProgramInstruction& emitted) {
    const v1::Instruction& instruction = emitted.instruction;
    const v1::Instruction::Combine& combine = instruction.combine();
    const uint32_t result = instruction.results(0);
    if (!std::isnormal(GetScale(result))) MarkUnbounded();
    ErrorSite site;
    for (int index = 0; index < combine.terms_size(); ++index) {
      AddTerm(instruction, combine.terms(index), emitted.coefficients[index], site);
    }
    double constant_magnitude = std::abs(combine.scalar());
    double encoding_bound = combine.scalar() == 0 ? 0 : 0.5;
    if (combine.has_constant()) {
      const v1::PlanConstant& constant = program_.constants[combine.constant()];
      CheckScale(result, constant.scale());
      constant_magnitude += GetMaxMagnitude(ListConstantMagnitudes(constant));
      encoding_bound += model_.GetEncodingBound();
    }
    CheckFitsModulus(GetScale(result) * constant_magnitude, result);
    site.added_error.parts[kConstantEncoding] += encoding_bound / GetScale(result);
    site.added_error.parts[kFloatingPoint] += 2 * ckks::kEncoderRelativeError * constant_magnitude;
    if (program_.values[result].is_summed_over_batch()) {
      site = {{{network_.AddSite(std::move(site)), {static_cast<double>(graph_.max_chunk_count)}}}};
    }
    values_[result] = {network_.AddSite(std::move(site))};
  }

  void AddTerm(const v1::Instruction& instruction, const v1::Instruction::Combine::Term& term,
               double intended, ErrorSite& site) const {
    const uint32_t left = instruction.operands(term.left());
    const double result_scale = GetScale(instruction.results(0));
    double coefficient = term.multiplier() * (GetScale(left) / result_scale);
    double magnitude = GetNoisyMagnitude(left);
    if (term.is_cube()) {
      coefficient *= GetScale(left) * GetScale(left);
      site.edges.push_back(
          {values_[left].site, {3 * std::abs(coefficient) * magnitude * magnitude}});
      magnitude *= magnitude * magnitude;
    } else if (term.has_right()) {
      const uint32_t right = instruction.operands(term.right());
      coefficient *= GetScale(right);
      magnitude *= GetNoisyMagnitude(right);
      site.edges.push_back({values_[left].site, ListNoisyMagnitudes(right, std::abs(coefficient))});
      site.edges.push_back({values_[right].site, ListNoisyMagnitudes(left, std::abs(coefficient))});
    } else {
      site.edges.push_back({values_[left].site, {std::abs(coefficient)}});
      if (term.multiplier() == intended && GetScale(left) == result_scale) return;
    }
    site.added_error.parts[kConstantEncoding] += std::abs(coefficient - intended) * magnitude;
    site.added_error.parts[kFloatingPoint] += kRelativeScaleError * std::abs(intended) * magnitude;
  }

  // The positions by which a Galois element moves a value, with or without a conjugation. A
  // rotation across records keeps the position of the only record index that is read afterwards.
  size_t GetShift(uint32_t galois_element) {
    if (galois_element == 0 || GetNode().crosses_records) return 0;
    const auto [entry, is_new] = shifts_.try_emplace(galois_element);
    for (const size_t element :
         {size_t{galois_element}, parameters_.GetRootOrder() - galois_element}) {
      if (!is_new) break;
      entry->second += parameters_.GetRotationSteps(element).value_or(0) / graph_.record_capacity;
    }
    return entry->second;
  }

  // A key switch first divides one polynomial of an operand over QP.
  ValueState GetSwitchedInput(uint32_t operand) {
    if (!program_.values[operand].has_special_prime()) return values_[operand];
    const auto [entry, is_new] = hoisted_rotations_.try_emplace({operand, ""}, values_[operand]);
    if (is_new) {
      ErrorSite site{{{values_[operand].site}}};
      AddNoise(kKeySwitching, model_.GetRoundingNoise(), GetScale(operand), site);
      entry->second.site = network_.AddSite(std::move(site));
    }
    return entry->second;
  }

  ValueState AddKeySwitch(const v1::Instruction& instruction, const ValueState& input,
                          const v1::KeySlice& key) {
    ErrorSite site{{{input.site, {1}, GetShift(key.galois_element())}}};
    const Noise noise = model_.GetKeyNoise(
        key, GetWorkingShape(parameters_, key, GetBasis(instruction.results(0)).data,
                             instruction.allows_two_prime_digits() ? ckks::DigitWidth::kTwoPrimes
                                                                   : ckks::DigitWidth::kOnePrime));
    const uint32_t operand = instruction.operands(0);
    AddNoise(kKeySwitching, noise, GetScale(operand), site);
    if (key.role() == v1::KEY_ROLE_CUBIC_RELINEARIZATION) {
      AddNoise(kKeySwitching, noise, GetScale(operand), site);
    } else if (program_.values[operand].polynomial_count() == ckks::kMaxPolynomialCount) {
      for (const Noise& inner : {noise, model_.GetRoundingNoise()}) {
        AddNoise(kKeySwitching, model_.MultiplyBySecret(inner), GetScale(operand), site);
      }
    }
    return {network_.AddSite(std::move(site)), input.node,
            input.is_rotated || key.role() == v1::KEY_ROLE_ROTATION};
  }

  // Adds the product of `operand` and a plaintext to `site`, without the plaintext's rounding.
  // Returns the operand's magnitude.
  double AddPlaintextProduct(const ValueState& operand, std::vector<double> gains,
                             double relative_scale_error, ErrorSite& site) {
    const double magnitude =
        operand.node ? operand.node->magnitude + network_.GetMaxError(operand.site) : INFINITY;
    site.added_error.parts[kFloatingPoint] +=
        magnitude * GetMaxMagnitude(gains) *
        (2 * ckks::kEncoderRelativeError + relative_scale_error);
    site.edges.push_back({operand.site, std::move(gains)});
    return magnitude;
  }

  // Equal key switches of one value have equal noise, even in different instructions.
  ValueState GetHoistedRotation(const v1::Instruction& instruction, uint32_t galois_element) {
    const uint32_t operand = instruction.operands(0);
    if (galois_element == 0) return GetSwitchedInput(operand);
    const v1::KeySlice key =
        plan::MakeHoistedKey(parameters_, instruction.sum_rotations(), galois_element,
                             GetBasis(instruction.results(0)).data);
    const auto [entry, is_new] = hoisted_rotations_.try_emplace({operand, key.SerializeAsString()});
    if (is_new) entry->second = AddKeySwitch(instruction, GetSwitchedInput(operand), key);
    return entry->second;
  }

  void AddHoistedTerm(const v1::Instruction& instruction,
                      const v1::Instruction::SumRotations::Term& term, ErrorSite& sum) {
    const uint32_t result = instruction.results(term.sum_index());
    const double operand_scale = GetScale(instruction.operands(0));
    const ValueState rotated = GetHoistedRotation(instruction, term.galois_element());
    if (instruction.sum_rotations().is_unweighted()) {
      CheckScale(result, operand_scale);
      sum.edges.push_back({rotated.site});
      return;
    }
    const v1::PlanConstant& constant = program_.constants[term.constant()];
    const double magnitude = AddWeightedTerm(rotated, operand_scale, constant, result, sum);
    AddPeriodicErrors(BoundEncodingErrors(parameters_, constant, budget_), magnitude,
                      encoding_errors_.try_emplace(term.sum_index(), 1).first->second);
  }

  // The rounding of a masked weight reaches the positions of all other jobs. It differs with their
  // records, so it counts as noise too.
  void AddMaskedProducts(const v1::Instruction& instruction) {
    const uint32_t result = instruction.results(0);
    ErrorSite sum;
    double max_magnitude = 0;
    for (int job = 0; job < instruction.operands_size(); ++job) {
      const uint32_t operand = instruction.operands(job);
      const uint32_t index = instruction.coefficient_product().constants(job);
      const v1::PlanConstant& constant = program_.constants[index];
      const double magnitude =
          AddWeightedTerm(values_[operand], GetScale(operand), constant, result, sum);
      max_magnitude = std::max(max_magnitude, magnitude);
      sum.added_variance +=
          GetLeakVariance(parameters_, magnitude, constant.imaginary_values().empty()) /
          std::pow(constant.scale(), 2);
    }
    const auto& constants = instruction.coefficient_product().constants();
    const auto [error, is_new] =
        masked_weight_errors_.try_emplace({constants.begin(), constants.end()});
    if (is_new) {
      std::vector<double> errors(1);
      for (const uint32_t index : constants) {
        AddPeriodicErrors(BoundEncodingErrors(parameters_, program_.constants[index], budget_), 1,
                          errors);
      }
      error->second = GetMaxMagnitude(errors);
    }
    sum.added_error.parts[kConstantEncoding] += max_magnitude * error->second;
    values_[result] = {network_.AddSite(std::move(sum))};
  }

  // Returns the operand's magnitude.
  double AddWeightedTerm(const ValueState& operand, double operand_scale,
                         const v1::PlanConstant& constant, uint32_t result, ErrorSite& sum) {
    std::vector<double> gains = ListConstantMagnitudes(constant);
    CheckFitsModulus(constant.scale() * GetMaxMagnitude(gains), result);
    return AddPlaintextProduct(operand, std::move(gains),
                               CheckScale(result, operand_scale * constant.scale()), sum);
  }

  static void AddPeriodicErrors(const std::vector<double>& errors, double magnitude,
                                std::vector<double>& sums) {
    while (sums.size() < errors.size())
      sums.push_back(sums[sums.size() - std::bit_floor(sums.size())]);
    for (size_t slot = 0; slot < sums.size(); ++slot) {
      sums[slot] += magnitude * errors[slot & (errors.size() - 1)];
    }
  }

  void AddRotationSums(const v1::Instruction& instruction) {
    std::vector<ErrorSite> sums(instruction.results_size());
    for (const auto& term : instruction.sum_rotations().terms()) {
      AddHoistedTerm(instruction, term, sums[term.sum_index()]);
    }
    for (int index = 0; index < instruction.results_size(); ++index) {
      const uint32_t result = instruction.results(index);
      if (index + 1 < instruction.operands_size()) {
        const uint32_t addend = instruction.operands(index + 1);
        CheckScale(result, GetScale(addend));
        if (sums[index].edges.empty()) {
          values_[result] = values_[addend];
          continue;
        }
        sums[index].edges.push_back({values_[addend].site});
      }
      values_[result] = {network_.AddSite(std::move(sums[index]))};
    }
  }

  void AddMask(uint32_t operand, uint32_t result, double mask_scale) {
    CheckFitsModulus(mask_scale, result);
    ErrorSite site;
    // The encoder's floating-point error reaches the unused indices too. It is relative to the
    // weight, which in a mean is at most one over the count of chunks.
    const double weight = GetNode().divides_by_record_count ? 1.0 / graph_.max_chunk_count : 1;
    const double magnitude = AddPlaintextProduct(
        values_[operand], {weight}, CheckScale(result, GetScale(operand) * mask_scale), site);
    site.edges.back().gains = {graph_.GetBatchGain(GetNode())};
    site.added_error.parts[kConstantEncoding] = magnitude * model_.GetEncodingBound() / mask_scale;
    values_[result] = {network_.AddSite(std::move(site))};
  }

  void AddDivision(const v1::Instruction& instruction) {
    const uint32_t operand = instruction.operands(0);
    const uint32_t result = instruction.results(0);
    const ckks::PrimeSet kept = GetBasis(result).data;
    const ckks::PrimeSet source = plan::GetDividedPrimes(instruction, kept);
    CheckScale(result, GetScale(operand) * ckks::GetScaleFactor(parameters_, source, kept));
    ErrorSite site{{{values_[operand].site}}};
    AddNoise(instruction.has_rescale() ? kRescaling : kKeySwitching, model_.GetRoundingNoise(),
             GetScale(result), site);
    values_[result] = values_[operand];
    values_[result].site = network_.AddSite(std::move(site));
  }

  // The bound takes every slot to be in range, padding too.
  void AddBootstrap(uint32_t operand, uint32_t result) {
    const GraphNode& node = GetNode();
    const absl::StatusOr<ckks::BootstrapDesign> design = DesignBootstrapNode(
        parameters_, node, {GetScale(operand), GetScale(result), GetBasis(result).data.GetCount()});
    ErrorSite site;
    if (design.ok() && GetBasis(operand).data.Contains(design->GetInputPrimes()) &&
        GetBasis(result) == ckks::Basis{design->GetOutputPrimes()} &&
        GetNoisyMagnitude(operand) <= GetMaxBootstrapOperand(node)) {
      site = BoundBootstrapNode(parameters_, node, *design, budget_);
    } else {
      MarkUnbounded();
    }
    site.edges = {{values_[operand].site}};
    values_[result] = {network_.AddSite(std::move(site))};
  }

  // Returns the site of a region's result, given that of its value for an exact argument.
  SiteId CloseRegion(const Region& region, SiteId site) {
    ErrorSite argument;
    for (const size_t shift : region.ListShifts(graph_.GetMaxPeriod())) {
      argument.edges.push_back({region_starts_.at(region.start), {region.argument_gain}, shift});
    }
    const SiteId argument_site = network_.AddSite(std::move(argument));
    const double error = network_.GetMaxError(argument_site);
    if (!(error <= region.max_error)) MarkUnbounded();
    return network_.AddSite({{{site}, {argument_site, {region.gain + region.curvature * error}}}});
  }

  void CompleteNode(uint32_t value) {
    const GraphNode& node = GetNode();
    SiteId site = values_[value].site;
    if (node.GetMinRescaleCount() > 0 || !encoding_errors_.empty()) {
      ErrorBound error =
          ErrorBound::FromSource(kFloatingPoint, kRelativeScaleError * node.magnitude);
      for (const auto& [sum_index, errors] : std::exchange(encoding_errors_, {})) {
        error.parts[kConstantEncoding] += GetMaxMagnitude(errors);
      }
      site = network_.AddSite({{{site}}, error});
    }
    if (node.kind == NodeKind::kLaneSum) {
      const GraphNode& lanes = graph_.nodes[node.GetOperand()];
      lane_magnitudes_[node_id_] = lanes.magnitude + network_.GetMaxError(site);
      CheckFitsModulus(GetScale(value) * lane_magnitudes_[node_id_], value);
      ErrorSite sum;
      for (const Diagonal& lane : node.diagonals)
        sum.edges.push_back({site, lane.ListGains(), lane.offset});
      site = network_.AddSite(std::move(sum));
    }
    if (node.region) site = CloseRegion(*node.region, site);
    if (node.starts_region) {
      // Within the region, the noisy value counts as exact.
      region_starts_[node_id_] = site;
      site = network_.AddSite({});
    }
    values_[value] = {site, &node};
  }

  void AddOutput(size_t index) {
    node_id_ = graph_.outputs[index].node;
    const uint32_t value = program_.outputs[index];
    const SiteId site = values_[value].site;
    const GraphNode& node = GetNode();
    const std::vector<double>& errors = network_.GetErrors(site);
    const size_t length = graph_.outputs[index].length * graph_.dot_product_job_count;
    const double total = GetMaxMagnitude(std::span(errors).first(std::min(errors.size(), length)));
    double magnitude = node.magnitude + network_.GetMaxError(site);
    if (node.kind == NodeKind::kLaneSum) {
      magnitude += node.GetLinearGain() * graph_.nodes[node.GetOperand()].magnitude;
    } else {
      CheckFitsModulus(GetScale(value) * magnitude, value);
    }
    const double decoding_error =
        ckks::kEncoderRelativeError * std::max(magnitude, 1 / GetScale(value));
    const ErrorBound& sources = network_.GetSourceBounds(site);
    const double random_error = sources.parts[kEncryption] + sources.parts[kKeySwitching] +
                                sources.parts[kRescaling] + sources.parts[kBootstrapping];
    OutputError& output = result_.outputs.emplace_back(
        OutputError{graph_.ideal_errors[node_id_], std::min(total, random_error) + decoding_error,
                    std::sqrt(network_.ComputeVariance({site, length}) / 2) + kUnderflowError});
    if (std::isfinite(sources.GetTotal())) {
      output.error.AddScaled(sources, total == 0 ? 0 : total / sources.GetTotal());
    } else {
      output.error.parts[kRescaling] += total;
    }
    output.error.parts[kFloatingPoint] += 2 * decoding_error;
    output.rounding_gap = graph_.outputs[index].rounding_gap;
    output.magnitude = node.kind == NodeKind::kLaneSum ? lane_magnitudes_.at(node_id_) : magnitude;
  }

  const Graph& graph_;
  const Program& program_;
  const ckks::Parameters& parameters_;
  const NoiseModel model_;
  WorkBudget& budget_;
  ErrorNetwork network_;
  std::vector<ValueState> values_;
  // The node whose instructions are being verified.
  NodeId node_id_ = 0;
  std::map<NodeId, SiteId> region_starts_;
  std::map<uint32_t, size_t> shifts_;
  // By operand and serialized key. The empty key stands for the division that precedes them.
  std::map<std::pair<uint32_t, std::string>, ValueState> hoisted_rotations_;
  // Per sum of the current node and slot, the error from the rounding of its weights.
  std::map<uint32_t, std::vector<double>> encoding_errors_;
  // By the constants of a masked product, the largest sum of their rounding errors in a slot.
  std::map<std::multiset<uint32_t>, double> masked_weight_errors_;
  // By lane sum, the lanes' largest magnitude with its error.
  std::map<NodeId, double> lane_magnitudes_;
  Verification result_;
  absl::Status status_;
};

// The real ring would drop an imaginary part, and has no conjugation.
absl::Status CheckFitsRing(const Graph& graph, const ckks::Parameters& parameters) {
  const auto is_complex = [](const GraphNode& node) {
    return node.kind == NodeKind::kConjugate || node.adds_conjugate || node.is_folded ||
           std::ranges::any_of(
               node.ranges, [](const Range& range) { return range.imaginary.GetMagnitude() != 0; });
  };
  if (!parameters.IsRealRing() || std::ranges::none_of(graph.nodes, is_complex)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidCircuit,
                   fmt::format("it has complex values, but parameter set {} has real slots",
                               parameters.GetName()));
}

}  // namespace

absl::StatusOr<Verification> VerifyProgram(const Graph& graph, const Program& program,
                                           const ckks::Parameters& parameters, WorkBudget& budget) {
  KL_RETURN_IF_ERROR(CheckFitsRing(graph, parameters));
  KL_RETURN_IF_ERROR(CheckJobSeparation(graph, program, parameters));
  return Verifier(graph, program, parameters, budget).Run();
}

}  // namespace keylease::compiler
