#include "compiler/functions/fusion.h"

#include <algorithm>

#include "base/identifiers.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/functions/combination.h"
#include "compiler/functions/gap_analysis.h"

namespace keylease::compiler {
namespace {

using enum Operation;

// Of the magnitude: how far the rounding of a range may take it out of a closed domain.
constexpr double kDomainTolerance = 0x1p-40;
constexpr size_t kMaxFusedDegree = 8;
constexpr double kMaxExactExponent = 64;
// Elements whose magnitudes differ by less share a kink's series without being scaled.
constexpr double kMinScaledRatio = 1.5;

// The magnitudes that two operands of these ranges can have where they are equal.
Interval GetTieMagnitudes(const Interval& left, const Interval& right) {
  const Interval common = left.Intersect(right);
  return {std::max({common.minimum, -common.maximum, 0.0}), common.GetMagnitude()};
}

// The threshold is a constant of the node, or else the constant term of the operand.
bool AdmitsTie(const CircuitNode& node, const Combination& left, size_t element) {
  if (node.constants.empty()) return true;
  const double threshold = node.constants[element];
  if (threshold != 0) return !IsBesideDecimal(node.operation, threshold);
  return left.constant.GetRadius() > 0 || !IsBesideDecimal(node.operation, -left.constant.minimum);
}

bool IsEvenPower(const CircuitNode& node) {
  const std::vector<double>& coefficients = node.coefficients;
  return node.operation == kPolynomial && !node.is_complex && coefficients.size() % 2 == 1 &&
         coefficients.size() <= kMaxExactExponent && coefficients.back() == 1 &&
         std::ranges::count(coefficients, 0) + 1 == std::ssize(coefficients);
}

class Fusion {
 public:
  Fusion(const Circuit& circuit, FusedCircuit& fused, bool expands_even_powers)
      : circuit_(circuit),
        expands_even_powers_(expands_even_powers),
        fused_(fused),
        algebra_(fused),
        use_counts_(circuit.nodes.size()),
        has_only_matrix_uses_(circuit.nodes.size(), true),
        values_(circuit.nodes.size()) {
    for (const size_t output : circuit.outputs) AddUse(output, false);
    for (size_t index = circuit.nodes.size(); index-- > 0;) {
      const CircuitNode& node = circuit.nodes[index];
      for (const size_t operand : node.operands) {
        if (use_counts_[index] > 0) AddUse(operand, !IsElementWise(node.operation));
      }
    }
  }

  bool HasDomainError() const { return has_domain_error_; }

  // Call it once.
  absl::Status Run() {
    fused_.circuit = circuit_;
    fused_.circuit.nodes.clear();
    for (const size_t output : circuit_.outputs) outputs_[output] = 0;
    for (index_ = 0; index_ < circuit_.nodes.size(); ++index_) {
      if (index_ >= circuit_.input_count && use_counts_[index_] == 0) continue;
      const CircuitNode& node = circuit_.nodes[index_];
      fused_.node_name = node.name;
      absl::Status status = AddNode(node);
      if (status.ok() && outputs_.contains(index_)) status = AddOutput(node);
      if (fused_.budget.IsExhausted()) status = fused_.budget.Check();
      if (!status.ok()) return AddContext(status, "node " + QuoteText(node.name));
    }
    for (size_t& output : fused_.circuit.outputs) output = outputs_.at(output);
    return absl::OkStatus();
  }

 private:
  void AddUse(size_t index, bool is_matrix) {
    ++use_counts_[index];
    if (!is_matrix) has_only_matrix_uses_[index] = false;
  }

  // Whether the node of `circuit_` may have an imaginary part.
  bool IsComplex(size_t index) {
    return circuit_.nodes[index].is_complex &&
           !fused_.graph.IsReal(algebra_.GetNode(values_[index]));
  }

  absl::Status AddNode(const CircuitNode& node) {
    const bool needs_real = !GetTraits(node.operation).is_exact || node.operation == kChebyshev;
    // A dividend may be complex.
    for (const size_t operand : std::span(node.operands).subspan(node.operation == kDivide)) {
      if (needs_real && IsComplex(operand)) {
        return MakeCircuitError(
            "its {} is complex; use the sum or the product of a value and its conjugate",
            node.operation == kDivide ? "divisor" : "argument");
      }
    }
    Combination& value = values_[index_];
    KL_ASSIGN_OR_RETURN(value, ConvertNode(node));
    // The uses of a sum then have a variable in common, and the sum is computed once.
    if (use_counts_[index_] > 1 && !value.GetOnlyRoot()) value = algebra_.MakeRoot(value);
    return absl::OkStatus();
  }

  absl::Status AddOutput(const CircuitNode& node) {
    const bool is_kept = node.operation == kInput || node.operation == kSwitchKey;
    outputs_[index_] = is_kept
                           ? algebra_.GetNode(values_[index_])
                           : algebra_.AddOutputNode(values_[index_], use_counts_[index_] == 1 &&
                                                                         node.resolution.empty());
    CircuitNode& output = fused_.circuit.nodes[outputs_[index_]];
    output.name = node.name;
    output.is_complex = node.is_complex;
    if (node.operation != kRound) return absl::OkStatus();
    output.resolution = node.resolution;
    output.rounding_gap = INFINITY;
    for (const ScalarId id : fused_.graph.GetElements(outputs_[index_])) {
      const std::optional<double> gap = FindRoundingGap(fused_, id, node.resolution[0]);
      if (!gap) {
        return MakeCircuitError(
            "its argument may be arbitrarily close to half-way between two multiples of {}, so "
            "rounding it cannot be proved exact; declare the \"resolution\" of the inputs, or "
            "output the unrounded value",
            node.resolution[0]);
      }
      output.rounding_gap = std::min(output.rounding_gap, *gap);
    }
    return absl::OkStatus();
  }

  absl::StatusOr<Combination> ConvertNode(const CircuitNode& node) {
    if (node.operation == kInput || node.constant_error > 0) return CopyNode(node);
    // Only ProveOutputRanges passes trees, and it reads nothing but ranges.
    if (node.trees) return CopyNode(ConvertTreesToInput(node));
    const Combination& first = values_[node.operands[0]];
    // The lowering recognizes the sum and the product of conjugates by their nodes.
    if (node.is_complex && GetTraits(node.operation).is_exact && node.operation != kChebyshev) {
      return CopyNode(node);
    }
    if (node.operation == kDivide && IsComplex(node.operands[0])) return DivideComplex(node);
    if (GetTraits(node.operation).shape == OperationShape::kBinary) {
      if (node.operands.size() == 2) return ConvertBinary(node, first, values_[node.operands[1]]);
      if (!IsUniform(node.constants)) return ConvertWithVector(node, first);
      return ConvertBinary(node, first, first.MakeConstant(node.constants[0]));
    }
    switch (node.operation) {
      case kAffine:
        return node.length == 1 && node.entries.size() == 1 ? ConvertSelection(node)
                                                            : CopyNode(node);
      case kRound:
      case kConjugate:
        return first;
      case kPolynomial:
      case kChebyshev:
        return ConvertPolynomial(node, first);
      case kSqrt:
        return RaiseToPower(first, 0.5);
      case kInverse:
        return RaiseToPower(first, -1);
      case kPower:
        return RaiseToPower(first, node.exponent);
      case kAbs:
      case kRelu:
        return ApplyKink(node.operation, first);
      default:
        if (GetTraits(node.operation).is_exact) return CopyNode(node);
        return ApplyFunction({node.operation}, first);
    }
  }

  Combination CopyNode(CircuitNode node) {
    for (size_t& operand : node.operands) operand = algebra_.GetNode(values_[operand]);
    const double error = std::exchange(node.constant_error, 0);
    const ConstantErrors errors = node.operation == kAdd ? ConstantErrors{.constant = error}
                                                         : ConstantErrors{.weight = error};
    return Combination::FromNode(fused_.AddNode(std::move(node), errors));
  }

  // All selections of one element get the same root, whatever their weights.
  Combination ConvertSelection(CircuitNode node) {
    const Interval weight = Interval::FromPoint(std::exchange(node.entries[0].value, 1));
    const double bias = std::exchange(node.constants[0], 0);
    const Combination element =
        circuit_.nodes[node.operands[0]].length == 1 ? values_[node.operands[0]] : CopyNode(node);
    return element * weight + element.MakeConstant(bias);
  }

  absl::StatusOr<Combination> ConvertBinary(const CircuitNode& node, const Combination& left,
                                            const Combination& right) {
    switch (node.operation) {
      case kAdd:
        return left + right;
      case kSubtract:
        return left - right;
      case kMultiply:
        return algebra_.Multiply(left, right);
      case kDivide: {
        if (node.operands.size() == 1) {
          return left * RoundOutward(Interval::FromPoint(1 / node.constants[0]));
        }
        KL_ASSIGN_OR_RETURN(const Combination reciprocal, RaiseToPower(right, -1));
        return algebra_.Multiply(left, reciprocal);
      }
      case kMaximum:
      case kMinimum:
        if (fused_.scope == FusionScope::kAll && HaveSameRoot(left, right)) {
          return algebra_.Compose({node.operation}, left, right);
        }
        return SelectExtreme(node.operation, left, left - right);
      default:
        if (auto result =
                algebra_.CompareOnLattice(node.operation, left, right, AdmitsTie(node, left, 0))) {
          return *result;
        }
        return Compare(node, algebra_.GetNode(left - right), ListTieScales(node, left, right));
    }
  }

  // Per element of a comparison of `left` with `right`, or with the node's constants.
  std::vector<TieScale> ListTieScales(const CircuitNode& node, const Combination& left,
                                      const Combination& right) {
    std::vector<TieScale> scales;
    scales.reserve(node.length);
    const auto add_scale = [&](const Interval& magnitudes, const Interval& right_constant) {
      const Interval constant = left.constant + right_constant * -1;
      scales.push_back({magnitudes, constant.Contains(0) ? 0 : constant.GetMagnitude(),
                        AdmitsTie(node, left, scales.size())});
    };
    for (const double constant : node.constants) {
      add_scale(Interval::FromPoint(std::abs(constant)), Interval::FromPoint(constant));
    }
    if (node.operands.size() == 1) return scales;
    const std::vector<Interval> right_ranges = algebra_.ListElementRanges(right);
    for (const Interval& range : algebra_.ListElementRanges(left)) {
      add_scale(GetTieMagnitudes(range, right_ranges[scales.size()]), right.constant);
    }
    return scales;
  }

  // An operation with one constant per element.
  absl::StatusOr<Combination> ConvertWithVector(const CircuitNode& node, const Combination& value) {
    if (GetTraits(node.operation).is_exact) return CopyNode(node);
    const size_t operand = algebra_.GetNode(value);
    if (node.operation == kDivide) return Divide(operand, node.constants);
    const size_t difference = fused_.AddOperation(kSubtract, {operand}, node.constants);
    if (node.operation == kGreater || node.operation == kGreaterEqual) {
      return Compare(node, difference, ListTieScales(node, value, value));
    }
    return SelectExtreme(node.operation, Combination::FromNode(operand),
                         Combination::FromNode(difference));
  }

  // The divisor is real. The product gets its own node, because only real functions are fused.
  absl::StatusOr<Combination> DivideComplex(const CircuitNode& node) {
    const size_t dividend = algebra_.GetNode(values_[node.operands[0]]);
    if (node.operands.size() == 1) return Divide(dividend, node.constants);
    KL_ASSIGN_OR_RETURN(const Combination reciprocal, RaiseToPower(values_[node.operands[1]], -1));
    return Combination::FromNode(
        fused_.AddOperation(kMultiply, {dividend, algebra_.GetNode(reciprocal)}));
  }

  // A divisor of zero gives zero.
  Combination Divide(size_t operand, std::vector<double> divisors) {
    for (double& divisor : divisors) divisor = divisor == 0 ? 0 : 1 / divisor;
    const ConstantErrors errors{0x1p-52 * GetMaxMagnitude(divisors)};
    return Combination::FromNode(fused_.AddOperation(kMultiply, {operand}, divisors, errors));
  }

  // max(x, y) = x + relu(y - x) and min(x, y) = x - relu(x - y).
  Combination SelectExtreme(Operation operation, const Combination& left,
                            const Combination& difference) {
    const Interval sign = Interval::FromPoint(operation == kMaximum ? 1 : -1);
    return left + ApplyKink(kRelu, difference * (sign * -1)) * sign;
  }

  // Between two matrices, which absorb the factors, each element is scaled by its own magnitude.
  Combination ApplyKink(Operation operation, Combination value) {
    if (fused_.scope != FusionScope::kAll || !value.GetOnlyRoot()) value = algebra_.MakeRoot(value);
    const size_t root = *value.GetOnlyRoot();
    const Operation producer = fused_.circuit.nodes[root].operation;
    std::vector<double> magnitudes;
    if (value == Combination::FromNode(root) && has_only_matrix_uses_[index_] &&
        (producer == kAffine || producer == kConvolve)) {
      for (size_t element = 0; element < fused_.circuit.nodes[root].length; ++element) {
        const Interval& range = fused_.graph.GetValues(root, element).range;
        const bool is_zero = operation == kRelu && range.maximum <= 0;
        magnitudes.push_back(is_zero ? 0 : std::max(range.GetMagnitude(), 0x1p-20));
      }
    }
    if (magnitudes.empty() ||
        std::ranges::max(magnitudes) <= kMinScaledRatio * std::ranges::min(magnitudes)) {
      const Combination result = algebra_.Compose({operation}, value, value);
      return fused_.scope == FusionScope::kAll ? result : algebra_.MakeRoot(result);
    }
    const Combination scaled = Divide(root, magnitudes);
    const size_t result = algebra_.GetNode(algebra_.Compose({operation}, scaled, scaled));
    return Combination::FromNode(fused_.AddOperation(kMultiply, {result}, magnitudes));
  }

  absl::StatusOr<Combination> ApplyFunction(const ExpressionStep& step, Combination value) {
    if (!value.GetOnlyRoot()) value = algebra_.MakeRoot(value);
    const Interval range = algebra_.GetRange(value);
    const double exponent = step.factor.minimum;
    std::string_view requirement;
    if (step.operation == kLog || exponent != std::floor(exponent)) {
      const bool admits_zero = step.operation == kPower && exponent > 0;
      if (!(range.minimum > (admits_zero ? -kDomainTolerance * (1 + range.maximum) : 0))) {
        requirement = admits_zero ? "must not be negative" : "must be positive";
      }
    } else if (exponent < 0 && range.Contains(0)) {
      requirement = "must not include the pole at 0";
    }
    if (!requirement.empty()) {
      has_domain_error_ = true;
      const Operation operation = circuit_.nodes[index_].operation;
      return MakeCircuitError(
          "the {} of {} spans [{:.6g}, {:.6g}], but {}; narrow the inputs' ranges, or bound it "
          "with "
          "maximum or minimum",
          operation == kDivide ? "divisor" : "argument", GetTraits(operation).name, range.minimum,
          range.maximum, requirement);
    }
    Combination result = algebra_.Compose(step, value, value);
    if (algebra_.GetRange(result).GetMagnitude() <= kMaxNumber) return result;
    return MakeCircuitError(
        "its argument spans [{:.6g}, {:.6g}], where its values may exceed the limit of {}; narrow "
        "the inputs' ranges",
        range.minimum, range.maximum, kMaxNumber);
  }

  absl::StatusOr<Combination> RaiseToPower(Combination base, double exponent) {
    if (exponent != std::floor(exponent) || exponent < 0 || exponent > kMaxExactExponent) {
      return ApplyFunction({.operation = kPower, .factor = Interval::FromPoint(exponent)}, base);
    }
    if (exponent == 0) return base.MakeConstant(1);
    if (!base.GetOnlyRoot()) base = algebra_.MakeRoot(base);
    Combination power = base.MakeConstant(1);
    for (auto bits = static_cast<size_t>(exponent); bits > 0; bits /= 2) {
      if (bits % 2 == 1) power = algebra_.Multiply(power, base);
      if (bits > 1) base = algebra_.Multiply(base, base);
    }
    return power;
  }

  absl::StatusOr<Combination> ConvertPolynomial(const CircuitNode& node, const Combination& value) {
    if (expands_even_powers_ && IsEvenPower(node)) {
      return RaiseToPower(value, static_cast<double>(node.coefficients.size() - 1));
    }
    if (node.operation == kPolynomial && node.coefficients.size() <= kMaxFusedDegree + 1 &&
        value.GetOnlyRoot() && !algebra_.IsPolynomial(value)) {
      Combination sum = value.MakeConstant(0);
      for (size_t degree = node.coefficients.size(); degree-- > 0;) {
        sum = algebra_.Multiply(sum, value) + value.MakeConstant(node.coefficients[degree]);
      }
      return sum;
    }
    const size_t operand = algebra_.GetNode(value);
    const Interval range = fused_.graph.JoinValues(operand).range;
    const Interval domain{node.domain_minimum, node.domain_maximum};
    if (node.operation == kChebyshev &&
        !domain.Widen(0x1p-30 * domain.GetRadius()).Contains(range)) {
      return MakeCircuitError(
          "its argument spans [{:.6g}, {:.6g}], which is not within its \"min\" {} and \"max\" {}",
          range.minimum, range.maximum, domain.minimum, domain.maximum);
    }
    return Combination::FromNode(fused_.AddPolynomial(operand, node));
  }

  // Moves each element's gap to zero, and scales the elements so that they share one function.
  absl::StatusOr<Combination> Compare(const CircuitNode& node, size_t difference,
                                      std::span<const TieScale> tie_scales) {
    std::vector<Gap> gaps;
    std::vector<double> centers;
    std::vector<double> steps;
    std::vector<double> magnitudes;
    Interval indices;
    bool has_lattices = true;
    for (const ScalarId id : fused_.graph.GetElements(difference)) {
      const std::optional<Gap> gap =
          FindThresholdGap(fused_, id, tie_scales[gaps.size()], node.operation == kGreaterEqual);
      if (!gap) {
        return MakeCircuitError(
            "its operands may be arbitrarily close, so their comparison cannot be exact; declare "
            "the \"resolution\" of each input that lacks one, round a computed threshold, move the "
            "threshold half-way between two possible values, or use a sigmoid");
      }
      const ValueSet& values = fused_.graph.GetScalars()[id].values;
      const Interval offsets = values.range + Interval::FromPoint(-gap->center);
      gaps.push_back(*gap);
      centers.push_back(gap->center);
      steps.push_back(2 * gap->radius);
      magnitudes.push_back(offsets.GetMagnitude());
      indices = indices.Join(offsets * (1 / steps.back()));
      has_lattices &= values.IsTabulable();
    }
    const size_t centered = fused_.AddOperation(kSubtract, {difference}, centers);
    if (has_lattices && 2 * indices.GetRadius() < kMaxTableSize) {
      const Combination index = Divide(centered, steps);
      if (fused_.graph.JoinValues(*index.GetOnlyRoot()).IsTabulable()) {
        return algebra_.Compose({kGreater}, index, index.MakeConstant(0));
      }
    }
    // A uniform factor takes no level.
    if (std::ranges::max(magnitudes) <= 2 * std::ranges::min(magnitudes)) {
      magnitudes.assign(magnitudes.size(), std::ranges::max(magnitudes));
    }
    double gap = 1;
    for (size_t element = 0; element < gaps.size(); ++element) {
      gap = std::min(gap, (gaps[element].radius - gaps[element].deviation) / magnitudes[element]);
    }
    return algebra_.AddStep(Divide(centered, magnitudes), gap * (1 - 0x1p-20));
  }

  const Circuit& circuit_;
  const bool expands_even_powers_;
  bool has_domain_error_ = false;
  FusedCircuit& fused_;
  CombinationAlgebra algebra_;
  // Per node of `circuit_`. An output counts as a use.
  std::vector<size_t> use_counts_;
  std::vector<bool> has_only_matrix_uses_;
  std::vector<Combination> values_;
  // From the outputs of `circuit_` to those of the fused circuit.
  std::map<size_t, size_t> outputs_;
  size_t index_ = 0;
};

}  // namespace

absl::Status FuseFunctions(const Circuit& circuit, FusedCircuit& fused) {
  Fusion fusion(circuit, fused, /*expands_even_powers=*/false);
  absl::Status status = fusion.Run();
  if (!fusion.HasDomainError() || std::ranges::none_of(circuit.nodes, IsEvenPower)) return status;
  // A polynomial's range ends slightly below zero, and that of a product of equal factors does not.
  // The polynomial comes first, because products would change the keys of existing plans.
  fused.Clear();
  return Fusion(circuit, fused, /*expands_even_powers=*/true).Run();
}

}  // namespace keylease::compiler
