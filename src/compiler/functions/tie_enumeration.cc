#include "compiler/functions/tie_enumeration.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/frontend/reference.h"

namespace keylease::compiler {
namespace {

// Takes about 0.2 s.
constexpr double kMaxWorkUnits = 5e7;
// What an evaluation takes beyond EstimateEvaluationWork, per node.
constexpr double kWorkPerNode = 150;
// So many consecutive factors are each read as a product and as a quotient.
constexpr size_t kMaxFactorCount = 3;

// The input element on which a value depends.
struct Dependency {
  static Dependency FromAddend(const WrittenNumber& /*number*/) { return {}; }
  static Dependency FromFactor(const WrittenNumber& /*number*/) { return {}; }

  Dependency operator+(const Dependency& other) const {
    if (value_count == 0 || other.value_count == 0) return value_count == 0 ? other : *this;
    return element == other.element ? *this : Dependency{INFINITY};
  }
  Dependency operator*(const Dependency& other) const { return *this + other; }
  Dependency SelectMaximum(const Dependency& other) const { return *this + other; }
  Dependency operator-() const { return *this; }
  Dependency Invert() const { return *this; }

  // Of that element. Zero for a constant, and infinite unless there is one with a resolution.
  double value_count = 0;
  // The input's index, counted from 1, and the element's.
  std::pair<size_t, size_t> element;
};

// Per node of `is_compared`, and per element.
std::vector<std::vector<Dependency>> ListDependencies(const Circuit& circuit,
                                                      const std::vector<bool>& is_compared) {
  std::vector<std::vector<Dependency>> dependencies(circuit.nodes.size());
  for (size_t index = 0; index < dependencies.size(); ++index) {
    if (!is_compared[index]) continue;
    const CircuitNode& node = circuit.nodes[index];
    const WrittenNode numbers(circuit, node);
    if (numbers.is_arithmetic) {
      dependencies[index] = ComputeArithmetic(node, numbers, dependencies);
      continue;
    }
    dependencies[index].assign(node.length, {INFINITY});
    for (size_t element = 0; element < node.length && !node.is_complex; ++element) {
      if (index < circuit.input_count && node.GetResolution(element) > 0) {
        const auto [first, last] = node.GetMultipleRange(element);
        dependencies[index][element] = {last - first + 1, {index + 1, element}};
      } else if (IsElementWise(node.operation)) {
        dependencies[index][element] = dependencies[node.operands.front()][element] +
                                       dependencies[node.operands.back()][element];
      }
    }
  }
  return dependencies;
}

struct Candidate {
  size_t node_index = 0;
  size_t element = 0;
  WrittenNumber threshold;
  double value_count = 0;
  bool has_tie = false;
  // The operand of a tie that changes the result for a short decimal.
  std::optional<double> decimal_value;
  // Whether doubles give the result of that tie for some record.
  bool is_confirmed = false;
  EnumeratedTie tie;
};

// The elements with a rounded threshold and an operand of one input element.
std::vector<Candidate> ListCandidates(const Circuit& circuit) {
  const std::vector<bool> is_compared = ListComparedNodes(circuit);
  std::vector<std::vector<Dependency>> dependencies;
  std::vector<Candidate> candidates;
  for (size_t index = 0; index < is_compared.size(); ++index) {
    const CircuitNode& node = circuit.nodes[index];
    if (!is_compared[index] || !IsComparison(node)) continue;
    for (size_t element = 0; element < node.constants.size(); ++element) {
      const WrittenNumber threshold = ReadWrittenNumber(node.constants[element]);
      if (!threshold.is_rounded || node.operands[0] < circuit.input_count) continue;
      if (dependencies.empty()) dependencies = ListDependencies(circuit, is_compared);
      const double value_count = dependencies[node.operands[0]][element].value_count;
      if (std::isfinite(value_count))
        candidates.push_back({index, element, threshold, value_count});
    }
  }
  return candidates;
}

// Each element is the double nearest to its multiple `value_index`, or to its last one.
std::vector<Records> MakeRecord(const Circuit& circuit, const std::vector<WrittenNode>& inputs,
                                size_t value_index) {
  std::vector<Records> record;
  for (size_t index = 0; index < circuit.input_count; ++index) {
    const CircuitNode& input = circuit.nodes[index];
    Records& columns = record.emplace_back(input.GetColumnCount());
    for (size_t element = 0; element < input.length; ++element) {
      if (input.GetResolution(element) == 0) continue;
      const auto [first, last] = input.GetMultipleRange(element);
      const double multiple = std::min(first + static_cast<double>(value_index), last);
      columns[element] = static_cast<double>(multiple * inputs[index].resolutions[element].value);
    }
  }
  return record;
}

// The Python package writes a quotient as a product with the reciprocal, which rounds differently.
// This restores the quotients by short decimals. Where the factor is a short decimal too, as for
// 0.4 and 2.5, one bit of `quotient_mask` per consecutive factor selects the form.
Circuit RestoreQuotients(Circuit circuit, size_t quotient_mask) {
  std::vector<size_t> factor_counts(circuit.nodes.size());
  for (size_t index = 0; index < circuit.nodes.size(); ++index) {
    CircuitNode& node = circuit.nodes[index];
    for (const size_t operand : node.operands) {
      factor_counts[index] = std::max(factor_counts[index], factor_counts[operand]);
    }
    if (node.operation != Operation::kMultiply || node.constants.empty()) continue;
    bool is_quotient = (quotient_mask >> (factor_counts[index]++ % kMaxFactorCount)) % 2 == 1;
    std::vector<double> divisors;
    for (const double factor : node.constants) {
      const double decimal = RoundToDigits(1 / factor);
      const bool is_reciprocal = 1 / decimal == factor;
      divisors.push_back(is_reciprocal ? decimal : 1 / factor);
      is_quotient |= is_reciprocal && RoundToDigits(factor) != factor;
    }
    if (!is_quotient) continue;
    node.operation = Operation::kDivide;
    node.constants = std::move(divisors);
  }
  return circuit;
}

// Computes the operands of one record as the programs would that the circuit may stand for.
class DoubleEvaluator {
 public:
  explicit DoubleEvaluator(const Circuit& circuit) : circuit_(circuit) {}

  void SetRecord(std::vector<Records> record) {
    record_ = std::move(record);
    is_evaluated_ = false;
  }

  std::vector<double> ListValues(size_t node_index, size_t element) {
    while (evaluators_.size() < size_t{1} << kMaxFactorCount) {
      evaluators_.emplace_back(forms_.emplace_back(RestoreQuotients(circuit_, forms_.size())),
                               /*rounds_to_doubles=*/true);
    }
    std::vector<double> values;
    for (CircuitEvaluator& evaluator : evaluators_) {
      // The reference has accepted the record, so this cannot fail.
      if (!is_evaluated_) evaluator.Evaluate(record_).IgnoreError();
      values.push_back(evaluator.GetRealPart(node_index, element));
    }
    is_evaluated_ = true;
    return values;
  }

 private:
  const Circuit& circuit_;
  std::deque<Circuit> forms_;
  std::deque<CircuitEvaluator> evaluators_;
  std::vector<Records> record_;
  bool is_evaluated_ = false;
};

absl::Status AddOperand(const Circuit& circuit, const CircuitEvaluator& evaluator,
                        DoubleEvaluator& double_evaluator, Candidate& candidate) {
  const CircuitNode& node = circuit.nodes[candidate.node_index];
  const ComparisonOperand& operand =
      evaluator.GetComparedValues()[node.operands[0]][candidate.element];
  const auto value = static_cast<double>(operand.value);
  const double threshold = node.constants[candidate.element];
  const bool is_tie = IsTie(operand, ComparisonOperand::FromAddend(candidate.threshold));
  const bool is_tie_above = node.operation == Operation::kGreaterEqual;
  const bool is_above = is_tie ? is_tie_above : value > threshold;
  const double distance = std::abs(value - threshold);
  const auto list_doubles = [&] {
    return double_evaluator.ListValues(node.operands[0], candidate.element);
  };
  const auto has_same_result = [&](double other) {
    return (other == threshold ? is_tie_above : other > threshold) == is_above;
  };
  if (is_tie && IsBesideDecimal(node.operation, threshold, 2 * distance)) {
    candidate.decimal_value = value;
    candidate.is_confirmed |= std::ranges::any_of(list_doubles(), has_same_result);
  } else if (!is_tie && is_above != is_tie_above &&
             distance <= kRelativeTermTolerance * operand.magnitude &&
             std::ranges::count(list_doubles(), threshold) > 0) {
    return MakeAmbiguousTieError(circuit, node, threshold, value);
  }
  EnumeratedTie& tie = candidate.tie;
  if (is_above) {
    tie.points.maximum = std::min(tie.points.maximum, value);
  } else {
    tie.points.minimum = std::max(tie.points.minimum, value);
  }
  if (is_tie) {
    candidate.has_tie = true;
    tie.magnitude = std::max(tie.magnitude, operand.magnitude);
  } else {
    tie.distance = std::min(tie.distance, distance);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<EnumeratedTies> EnumerateTies(const Circuit& circuit) {
  std::vector<Candidate> candidates = ListCandidates(circuit);
  EnumeratedTies ties;
  if (candidates.empty()) return ties;
  Circuit comparisons = circuit;
  comparisons.outputs.clear();
  comparisons.output_ranges.clear();
  for (const Candidate& candidate : candidates) comparisons.outputs.push_back(candidate.node_index);
  comparisons.outputs.erase(std::ranges::unique(comparisons.outputs).begin(),
                            comparisons.outputs.end());
  const double record_work = static_cast<double>(EstimateEvaluationWork(comparisons)) +
                             kWorkPerNode * static_cast<double>(circuit.nodes.size());
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return candidate.value_count * record_work > kMaxWorkUnits;
  });
  if (candidates.empty()) return ties;
  std::vector<WrittenNode> inputs;
  inputs.reserve(circuit.input_count);
  for (size_t index = 0; index < circuit.input_count; ++index) {
    inputs.emplace_back(circuit, circuit.nodes[index]);
  }
  CircuitEvaluator evaluator(comparisons);
  DoubleEvaluator double_evaluator(comparisons);
  const auto record_count =
      static_cast<size_t>(std::ranges::max(candidates, {}, &Candidate::value_count).value_count);
  for (size_t value_index = 0; value_index < record_count; ++value_index) {
    std::vector<Records> record = MakeRecord(circuit, inputs, value_index);
    KL_RETURN_IF_ERROR(evaluator.Evaluate(record).status());
    double_evaluator.SetRecord(std::move(record));
    for (Candidate& candidate : candidates) {
      KL_RETURN_IF_ERROR(AddOperand(circuit, evaluator, double_evaluator, candidate));
    }
  }
  for (const Candidate& candidate : candidates) {
    if (candidate.decimal_value && !candidate.is_confirmed) {
      const CircuitNode& node = circuit.nodes[candidate.node_index];
      return MakeAmbiguousTieError(circuit, node, node.constants[candidate.element],
                                   *candidate.decimal_value);
    }
    if (candidate.has_tie) ties[{candidate.node_index, candidate.element}] = candidate.tie;
  }
  return ties;
}

absl::Status MakeAmbiguousTieError(const Circuit& circuit, const CircuitNode& comparison,
                                   double threshold, double value) {
  return MakeCircuitError(
      "circuit {}: node {}: its threshold {} is a rounding error away from the possible value {}, "
      "so rounding errors would decide that record's result; round it, or move the threshold "
      "half-way between two possible values",
      QuoteText(circuit.name), QuoteText(comparison.name), threshold, value);
}

}  // namespace keylease::compiler
