#include "compiler/functions/tie_enumeration.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <deque>
#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/frontend/reference.h"
#include "compiler/functions/input_dependencies.h"

namespace keylease::compiler {
namespace {

// Takes about 0.2 s.
constexpr double kMaxWorkUnits = 5e7;
// What an evaluation takes beyond EstimateEvaluationWork, per node.
constexpr double kWorkPerNode = 150;
// So many consecutive factors are each read as a product and as a quotient.
constexpr size_t kMaxFactorCount = 3;

constexpr size_t kReadingCount = size_t{1} << kMaxFactorCount;
// Of a search that cannot evaluate every combination of values.
constexpr size_t kMaxLineCount = 512;
// A near operand is within both of these from its threshold: of the greatest magnitude of any
// record's terms, and of its own. The first exceeds the tolerance of FindThresholdGap.
constexpr double kNearRangeFraction = 10 * kRelativeTieTolerance;
constexpr double kNearTermFraction = 1e-8;

// Whether it is a short decimal, or the reciprocal of one.
bool IsShortFactor(double factor) {
  return RoundToDigits(factor) == factor || 1 / RoundToDigits(1 / factor) == factor;
}

// Whether `node` is affine, and adds at most two terms per row, whose products are exact. Neither
// their order nor a fused multiply-add then changes the sum.
bool HasOneRoundingPerRow(const CircuitNode& node) {
  if (node.operation != Operation::kAffine) return false;
  std::vector<size_t> term_counts(node.length);
  return std::ranges::all_of(node.entries, [&](const MatrixEntry& entry) {
    int exponent = 0;
    return std::abs(std::frexp(entry.value, &exponent)) == 0.5 &&
           ++term_counts[entry.row] <= (node.constants[entry.row] == 0 ? 2 : 1);
  });
}

// Whether a user's program rounds `node` as one of the circuit's readings does. Mathematical
// libraries and the order of long sums differ between programs.
bool HasReproducibleRounding(const CircuitNode& node) {
  using enum Operation;
  if (node.operation == kMultiply) return std::ranges::all_of(node.constants, IsShortFactor);
  if (node.operation == kPolynomial) return node.coefficients == std::vector<double>{0, 0, 1};
  constexpr std::array kOperations = {kInput,   kAbs,  kAdd,  kDivide,  kMaximum,
                                      kMinimum, kRelu, kSqrt, kSubtract};
  return IsScaledSelection(node) || std::ranges::count(kOperations, node.operation) > 0 ||
         HasOneRoundingPerRow(node);
}

// Whether a user's program rounds the same terms as `node` does, though maybe in another order.
bool HasKnownTerms(const CircuitNode& node) {
  using enum Operation;
  constexpr std::array kOperations = {kAffine,        kConvolve,    kCountRecords,
                                      kCumulativeSum, kMeanRecords, kMultiply,
                                      kRollingSum,    kSum,         kSumRecords};
  return HasReproducibleRounding(node) || std::ranges::count(kOperations, node.operation) > 0;
}

// The Python package writes np.where as a product with the condition and a sum, whose constants and
// rounding errors the user's program does not have.
bool MaySelectByCondition(const Circuit& circuit, const CircuitNode& node,
                          const std::vector<std::vector<Dependency>>& dependencies) {
  const auto is_binary = [&](const InputElement& input) {
    return circuit.nodes[input.input_index].GetMultipleRange(input.element_index) ==
           std::pair(0.0, 1.0);
  };
  const auto may_be_condition = [&](const Dependency& dependency) {
    return !dependency.elements.empty() && std::ranges::all_of(dependency.elements, is_binary);
  };
  return node.operation == Operation::kMultiply &&
         std::ranges::any_of(node.operands, [&](size_t operand) {
           return std::ranges::any_of(dependencies[operand], may_be_condition);
         });
}

// One element of a comparison that depends on a rounded constant.
struct Candidate {
  size_t node_index = 0;
  size_t element = 0;
  // The node that is compared with `threshold`.
  size_t operand_index = 0;
  WrittenNumber threshold;
  // Whether the comparison takes the difference of those two, and compares it with zero.
  bool is_subtracted = false;
  // Of a comparison of two operands, whose difference is then compared with a `threshold` of zero.
  std::optional<size_t> right_index;
  // Whether the operands meet HasReproducibleRounding, and HasKnownTerms, in every node.
  bool is_reproducible = false;
  bool has_known_terms = false;
  std::vector<InputElement> inputs;
  double max_magnitude = 0;
  // Of the operands that are no tie, and to which a tie would give the other result.
  double min_distance = INFINITY;
  // Whether a tie changes the result for a short decimal.
  bool is_beside_decimal = false;
  // The readings in which doubles give the result of a tie for some tied record.
  std::bitset<kReadingCount> confirming_readings;
  // Those in which they give the other result for one.
  std::bitset<kReadingCount> contradicting_readings;
  EnumeratedTie tie;
};

bool IsRounded(double number) { return ReadWrittenNumber(number).is_rounded; }

// Whether any number of `node` is rounded, except a short factor. The result of a comparison is
// exact, so its threshold does not count.
bool HasRoundedConstant(const CircuitNode& node) {
  using enum Operation;
  if (IsComparison(node)) return false;
  const auto is_rounded_factor = [](double factor) {
    return IsRounded(factor) && !IsShortFactor(factor);
  };
  const auto has_rounded = [&](const std::vector<double>& numbers, bool are_factors) {
    return are_factors ? std::ranges::any_of(numbers, is_rounded_factor)
                       : std::ranges::any_of(numbers, IsRounded);
  };
  return has_rounded(node.constants, node.operation == kMultiply || node.operation == kDivide) ||
         has_rounded(node.coefficients, node.operation != kInterpolate) ||
         has_rounded(node.knots, false) ||
         has_rounded({node.exponent, node.domain_minimum, node.domain_maximum}, false) ||
         std::ranges::any_of(node.entries, is_rounded_factor, &MatrixEntry::value);
}

// Returns nothing if the element compares an input with a constant.
std::optional<Candidate> MakeCandidate(const Circuit& circuit, size_t node_index, size_t element) {
  const CircuitNode& node = circuit.nodes[node_index];
  Candidate candidate{node_index, element, node.operands[0]};
  if (node.operands.size() == 2) {
    candidate.right_index = node.operands[1];
    return candidate;
  }
  double threshold = node.constants[element];
  const CircuitNode& operand = circuit.nodes[candidate.operand_index];
  if (threshold == 0 && !operand.constants.empty() && IsRounded(operand.constants[element]) &&
      (operand.operation == Operation::kSubtract || operand.operation == Operation::kAdd)) {
    threshold = (operand.operation == Operation::kAdd ? -1 : 1) * operand.constants[element];
    candidate.operand_index = operand.operands[0];
    candidate.is_subtracted = true;
  }
  candidate.threshold = ReadWrittenNumber(threshold);
  if (candidate.operand_index < circuit.input_count) return std::nullopt;
  return candidate;
}

// Per node of ListComparedNodes, whether `predicate` holds for it or for a node that it depends on.
template <typename Predicate>
std::vector<bool> MarkDependentNodes(const Circuit& circuit, Predicate predicate) {
  std::vector<bool> is_marked = ListComparedNodes(circuit);
  for (size_t index = 0; index < is_marked.size(); ++index) {
    if (!is_marked[index]) continue;
    const CircuitNode& node = circuit.nodes[index];
    is_marked[index] =
        std::ranges::any_of(node.operands,
                            [&](size_t operand) -> bool { return is_marked[operand]; }) ||
        predicate(node);
  }
  return is_marked;
}

// Those whose operands depend on few input elements, all with a resolution.
std::vector<Candidate> ListCandidates(const Circuit& circuit) {
  const std::vector<bool> is_compared = ListComparedNodes(circuit);
  const std::vector<bool> has_rounded_constant = MarkDependentNodes(circuit, HasRoundedConstant);
  std::vector<size_t> comparison_indices;
  for (size_t index = 0; index < is_compared.size(); ++index) {
    const CircuitNode& node = circuit.nodes[index];
    if (is_compared[index] && IsComparison(node) &&
        (has_rounded_constant[index] || std::ranges::any_of(node.constants, IsRounded))) {
      comparison_indices.push_back(index);
    }
  }
  if (comparison_indices.empty()) return {};
  const std::vector<std::vector<Dependency>> dependencies = ListDependencies(circuit);
  const std::vector<bool> has_other_rounding =
      MarkDependentNodes(circuit, std::not_fn(HasReproducibleRounding));
  const std::vector<bool> has_other_terms =
      MarkDependentNodes(circuit, [&](const CircuitNode& node) {
        return !HasKnownTerms(node) || MaySelectByCondition(circuit, node, dependencies);
      });
  std::vector<Candidate> candidates;
  for (const size_t index : comparison_indices) {
    for (size_t element = 0; element < circuit.nodes[index].length; ++element) {
      std::optional<Candidate> candidate = MakeCandidate(circuit, index, element);
      if (!candidate) continue;
      const size_t left = candidate->operand_index;
      const size_t right = candidate->right_index.value_or(left);
      const Dependency dependency = dependencies[left][element] + dependencies[right][element];
      candidate->inputs = dependency.elements;
      candidate->has_known_terms = !has_other_terms[left] && !has_other_terms[right];
      candidate->is_reproducible = !has_other_rounding[left] && !has_other_rounding[right];
      if (dependency.is_known && (candidate->threshold.is_rounded || has_rounded_constant[index])) {
        candidates.push_back(*std::move(candidate));
      }
    }
  }
  return candidates;
}

// The Python package may write a quotient as a product with the reciprocal, which rounds otherwise.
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
    while (evaluators_.size() < kReadingCount) {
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

// Evaluates the comparisons on chosen values of the input elements.
class TieSearch {
 public:
  // The outputs of `circuit` are the candidates' comparisons. A statistic gets two records.
  explicit TieSearch(const Circuit& circuit)
      : circuit_(circuit),
        record_count_(circuit.IsPerBatch() ? std::min<size_t>(2, circuit.max_records) : 1),
        evaluator_(circuit),
        double_evaluator_(circuit) {
    for (size_t index = 0; index < circuit.input_count; ++index) {
      inputs_.emplace_back(circuit, circuit.nodes[index]);
      records_.emplace_back(record_count_ * circuit.nodes[index].GetColumnCount());
    }
  }

  double CountCombinations(const Candidate& candidate) const {
    double count = 1;
    for (const InputElement& input : candidate.inputs) count *= CountValues(input);
    return circuit_.IsPerBatch() ? INFINITY : count;
  }

  // The candidates have the same inputs, or one each.
  absl::Status EvaluateAllCombinations(const std::vector<Candidate*>& candidates) {
    double count = 0;
    for (const Candidate* candidate : candidates) {
      count = std::max(count, CountCombinations(*candidate));
    }
    for (size_t combination = 0; combination < static_cast<size_t>(count); ++combination) {
      for (const Candidate* candidate : candidates) {
        size_t remainder = combination;
        for (const InputElement& input : candidate->inputs) {
          const auto value_count = static_cast<size_t>(CountValues(input));
          SetValue(input, 0, static_cast<double>(remainder % value_count));
          remainder /= value_count;
        }
      }
      KL_RETURN_IF_ERROR(EvaluateRecords());
      for (Candidate* candidate : candidates) KL_RETURN_IF_ERROR(AddOperand(*candidate));
    }
    return absl::OkStatus();
  }

  // Varies the first input of the first record, for evenly spaced values of the last input of the
  // last record and random ones of the others.
  absl::Status SearchLines(Candidate& candidate, double max_evaluation_count) {
    candidate.tie.is_complete = false;
    if (candidate.inputs.empty()) return absl::OkStatus();
    const double line_cost = 2 * std::log2(2 * CountValues(candidate.inputs.front()));
    const bool has_one_line = candidate.inputs.size() * record_count_ == 1;
    const auto line_count = static_cast<size_t>(
        std::min<double>(has_one_line ? 1 : kMaxLineCount, max_evaluation_count / line_cost));
    // NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): two compilations must have the same outcome.
    std::mt19937_64 random(1);
    for (size_t line_index = 0; line_index < line_count; ++line_index) {
      for (size_t record_index = 0; record_index < record_count_; ++record_index) {
        for (const InputElement& input : candidate.inputs) {
          const bool is_last =
              record_index + 1 == record_count_ && input == candidate.inputs.back();
          const double fraction =
              is_last ? static_cast<double>(line_index) / static_cast<double>(line_count)
                      : static_cast<double>(random() >> 11) * 0x1p-53;
          SetValue(input, record_index, std::floor(fraction * CountValues(input)));
        }
      }
      KL_RETURN_IF_ERROR(SearchLine(candidate));
    }
    if (has_one_line || line_count == 0) return absl::OkStatus();
    // The values nearest to zero have the narrowest ties, and random lines rarely contain them.
    for (size_t record_index = 0; record_index < record_count_; ++record_index) {
      for (const InputElement& input : candidate.inputs) {
        const auto [first, last] =
            circuit_.nodes[input.input_index].GetMultipleRange(input.element_index);
        SetValue(input, record_index, std::max(0.0, std::min(-first, last - first)));
      }
    }
    return SearchLine(candidate);
  }

 private:
  double CountValues(const InputElement& input) const {
    const auto [first, last] =
        circuit_.nodes[input.input_index].GetMultipleRange(input.element_index);
    return last - first + 1;
  }

  // To the double nearest to the multiple with that index in the input's range.
  void SetValue(const InputElement& input, size_t record_index, double value_index) {
    const CircuitNode& node = circuit_.nodes[input.input_index];
    const auto [first, last] = node.GetMultipleRange(input.element_index);
    const Quad step = inputs_[input.input_index].resolutions[input.element_index].value;
    records_[input.input_index][record_index * node.length + input.element_index] =
        static_cast<double>((first + value_index) * step);
  }

  absl::Status EvaluateRecords() {
    double_evaluator_.SetRecord(records_);
    return evaluator_.Evaluate(records_).status();
  }

  ComparisonOperand GetOperand(const Candidate& candidate) const {
    const auto& values = evaluator_.GetComparedValues();
    const ComparisonOperand& left = values[candidate.operand_index][candidate.element];
    if (!candidate.right_index) return left;
    // Unlike operator+, this keeps the difference of a tie.
    const ComparisonOperand& right = values[*candidate.right_index][candidate.element];
    return {left.value - right.value, {}, left.magnitude + right.magnitude};
  }

  // GetOperand in each reading.
  std::vector<double> ListDoubles(const Candidate& candidate) {
    std::vector<double> doubles =
        double_evaluator_.ListValues(candidate.operand_index, candidate.element);
    if (const auto right = candidate.right_index) {
      std::ranges::transform(doubles, double_evaluator_.ListValues(*right, candidate.element),
                             doubles.begin(), std::minus());
    }
    return doubles;
  }

  bool HasTie(const Candidate& candidate) const {
    const auto& values = evaluator_.GetComparedValues();
    return IsTie(values[candidate.operand_index][candidate.element],
                 candidate.right_index ? values[*candidate.right_index][candidate.element]
                                       : ComparisonOperand::FromAddend(candidate.threshold));
  }

  // Bisects for a local minimum of the distance from the threshold, which also finds the ties of an
  // operand that falls and rises.
  absl::Status SearchLine(Candidate& candidate) {
    const auto measure_distance = [&](double value_index) -> absl::StatusOr<Quad> {
      SetValue(candidate.inputs.front(), 0, value_index);
      KL_RETURN_IF_ERROR(EvaluateRecords());
      KL_RETURN_IF_ERROR(AddOperand(candidate));
      return GetAbsolute(GetOperand(candidate).value - candidate.threshold.value);
    };
    constexpr double kMaxValueIndex = 0x1p52;
    Interval indices{0, std::min(CountValues(candidate.inputs.front()) - 1, kMaxValueIndex)};
    while (indices.minimum < indices.maximum) {
      const double middle = std::floor(indices.GetCenter());
      KL_ASSIGN_OR_RETURN(const Quad distance, measure_distance(middle));
      KL_ASSIGN_OR_RETURN(const Quad next_distance, measure_distance(middle + 1));
      indices = next_distance < distance ? Interval{middle + 1, indices.maximum}
                                         : Interval{indices.minimum, middle};
    }
    return absl::OkStatus();
  }

  absl::Status AddOperand(Candidate& candidate) {
    const CircuitNode& node = circuit_.nodes[candidate.node_index];
    const ComparisonOperand operand = GetOperand(candidate);
    const auto value = static_cast<double>(operand.value);
    const auto threshold = static_cast<double>(candidate.threshold.value);
    const bool is_tie = HasTie(candidate);
    const bool is_tie_above = node.operation == Operation::kGreaterEqual;
    const bool is_above = is_tie ? is_tie_above : value > threshold;
    const double distance = std::abs(value - threshold);
    EnumeratedTie& tie = candidate.tie;
    if (is_above) {
      tie.points.maximum = std::min(tie.points.maximum, value);
    } else {
      tie.points.minimum = std::max(tie.points.minimum, value);
    }
    const double magnitude = operand.magnitude + std::abs(threshold);
    candidate.max_magnitude = std::max(candidate.max_magnitude, magnitude);
    if (!is_tie) {
      tie.distance = std::min(tie.distance, distance);
      if (is_above != is_tie_above && distance <= kNearTermFraction * magnitude) {
        candidate.min_distance = std::min(candidate.min_distance, distance);
      }
      const bool is_ambiguous = candidate.threshold.is_rounded && is_above != is_tie_above &&
                                distance <= kRelativeTermTolerance * operand.magnitude &&
                                std::ranges::count(ListDoubles(candidate), threshold) > 0;
      return is_ambiguous ? MakeAmbiguousTieError(circuit_, node, threshold, value)
                          : absl::OkStatus();
    }
    tie.has_tie = true;
    candidate.is_beside_decimal |= IsBesideDecimal(node.operation, threshold, 2 * distance);
    tie.value = value;
    tie.magnitude = std::max(tie.magnitude, operand.magnitude);
    const std::vector<double> doubles = ListDoubles(candidate);
    for (size_t reading = 0; reading < kReadingCount; ++reading) {
      if (doubles[reading] == threshold || (doubles[reading] > threshold) == is_above) {
        candidate.confirming_readings.set(reading);
      } else {
        candidate.contradicting_readings.set(reading);
      }
    }
    return absl::OkStatus();
  }

  const Circuit& circuit_;
  const size_t record_count_;
  std::vector<WrittenNode> inputs_;
  std::vector<Records> records_;
  CircuitEvaluator evaluator_;
  DoubleEvaluator double_evaluator_;
};

absl::Status SearchTies(const Circuit& circuit, std::vector<Candidate>& candidates) {
  if (candidates.empty()) return absl::OkStatus();
  Circuit comparisons = circuit;
  comparisons.outputs.clear();
  comparisons.output_ranges.clear();
  for (const Candidate& candidate : candidates) comparisons.outputs.push_back(candidate.node_index);
  comparisons.outputs.erase(std::ranges::unique(comparisons.outputs).begin(),
                            comparisons.outputs.end());
  const double max_evaluation_count =
      kMaxWorkUnits / (static_cast<double>(EstimateEvaluationWork(comparisons)) +
                       kWorkPerNode * static_cast<double>(circuit.nodes.size()));
  TieSearch search(comparisons);
  // One record serves all candidates with a single input. The others share a second budget.
  std::vector<Candidate*> single_input_candidates;
  std::vector<Candidate*> others;
  for (Candidate& candidate : candidates) {
    const bool is_shared =
        candidate.inputs.size() == 1 && search.CountCombinations(candidate) <= max_evaluation_count;
    (is_shared ? single_input_candidates : others).push_back(&candidate);
  }
  KL_RETURN_IF_ERROR(search.EvaluateAllCombinations(single_input_candidates));
  for (Candidate* candidate : others) {
    const double evaluation_count = max_evaluation_count / static_cast<double>(others.size());
    KL_RETURN_IF_ERROR(search.CountCombinations(*candidate) <= evaluation_count
                           ? search.EvaluateAllCombinations({candidate})
                           : search.SearchLines(*candidate, evaluation_count));
  }
  return absl::OkStatus();
}

// The double after a decimal may be from nextafter, so then no reading may contradict the tie.
bool IsConfirmed(const Candidate& candidate) {
  const auto threshold = static_cast<double>(candidate.threshold.value);
  const bool is_adjacent = std::nextafter(RoundToDigits(threshold), threshold) == threshold;
  std::bitset<kReadingCount> readings = candidate.confirming_readings;
  if (candidate.has_known_terms) readings &= ~candidate.contradicting_readings;
  return candidate.is_beside_decimal && is_adjacent ? readings.all() : readings.any();
}

// A plan gives one result per difference of the operands. So neither the reference may give two,
// nor doubles.
bool IsPartialTie(const Candidate& candidate) {
  const EnumeratedTie& tie = candidate.tie;
  if (tie.points.maximum - tie.points.minimum <= kRelativeTermTolerance * tie.magnitude)
    return true;
  return candidate.has_known_terms && candidate.contradicting_readings.all() &&
         (candidate.confirming_readings.any() ||
          (candidate.is_reproducible && !candidate.threshold.is_rounded));
}

absl::StatusOr<std::vector<Candidate>> SearchCandidates(const Circuit& circuit) {
  std::vector<Candidate> candidates = ListCandidates(circuit);
  // A statistic may read comparisons of single records, which take no batch. Those without a
  // rounded threshold have their own budgets.
  std::array<std::vector<Candidate>, 4> groups;
  for (Candidate& candidate : std::exchange(candidates, {})) {
    const size_t group_index = (circuit.nodes[candidate.node_index].is_per_batch ? 1U : 0U) +
                               (candidate.threshold.is_rounded ? 0U : 2U);
    groups[group_index].push_back(std::move(candidate));
  }
  for (std::vector<Candidate>& group : groups) {
    KL_RETURN_IF_ERROR(SearchTies(circuit, group));
    candidates.insert(candidates.end(), group.begin(), group.end());
  }
  return candidates;
}

}  // namespace

absl::StatusOr<EnumeratedTies> EnumerateTies(const Circuit& circuit) {
  KL_ASSIGN_OR_RETURN(const std::vector<Candidate> candidates, SearchCandidates(circuit));
  EnumeratedTies ties;
  for (const Candidate& candidate : candidates) {
    EnumeratedTie tie = candidate.tie;
    tie.has_near_operand = candidate.min_distance <= kNearRangeFraction * candidate.max_magnitude;
    tie.is_conclusive = tie.is_complete && candidate.has_known_terms;
    EnumeratedTie& entry = ties[{candidate.node_index, candidate.element}];
    entry.has_near_operand = tie.has_near_operand;
    entry.is_conclusive = tie.is_conclusive;
    if (!tie.has_tie) continue;
    const auto threshold = static_cast<double>(candidate.threshold.value);
    bool is_ambiguous = IsPartialTie(candidate);
    if (!candidate.threshold.is_rounded) {
      if (!is_ambiguous) continue;
      return MakePartialTieError(circuit, circuit.nodes[candidate.node_index]);
    }
    if (!IsConfirmed(candidate)) {
      const bool is_enumerated = tie.is_complete && candidate.inputs.size() == 1;
      is_ambiguous |= candidate.is_reproducible || (candidate.is_beside_decimal && is_enumerated);
      // The later analyses decide it without an evaluation.
      if (!is_ambiguous && candidate.is_beside_decimal) continue;
    }
    if (is_ambiguous) {
      return MakeAmbiguousTieError(circuit, circuit.nodes[candidate.node_index], threshold,
                                   tie.value);
    }
    tie.minuend_index = candidate.operand_index;
    if (candidate.is_subtracted) {
      tie.subtrahend = threshold;
      tie.points = {tie.points.minimum - threshold, tie.points.maximum - threshold};
      tie.value -= threshold;
    }
    entry = tie;
  }
  return ties;
}

absl::Status MakePartialTieError(const Circuit& circuit, const CircuitNode& comparison) {
  return MakeCircuitError(
      "circuit {}: node {}: with a computed constant, its operands can be a rounding error apart, "
      "so rounding errors would decide the result; round that constant, or move the threshold "
      "half-way between two possible values",
      QuoteText(circuit.name), QuoteText(comparison.name));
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
