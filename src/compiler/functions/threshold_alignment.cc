#include "compiler/functions/threshold_alignment.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/identifiers.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/frontend/exact_arithmetic.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/functions/final_steps.h"
#include "compiler/functions/input_dependencies.h"
#include "compiler/functions/tie_enumeration.h"

namespace keylease::compiler {
namespace {

// Of the magnitude of the terms. The later analyses separate values that are this far apart.
constexpr double kMinRelativeStep = 0x1p-36;
// Of the larger number. Euclid's algorithm amplifies rounding errors by up to 1 / kMinRelativeStep.
constexpr double kRelativeRemainderError = 0x1p-66;
// Exceeds the absolute and the relative tie tolerance of releases up to 0.5.0.
constexpr double kFormerTieTolerance = 2e-12;
// A computed factor, such as 1 - 0.8, stands for a fraction whose numerator and denominator are at
// most kMaxFactorPart, if it is within kRelativeFactorTolerance of one.
constexpr double kMaxFactorPart = 1e4;
constexpr double kRelativeFactorTolerance = 10 * kRelativeTieTolerance;

// `value` minus the nearest multiple of `step`. Zero if it is one.
Quad GetRemainder(Quad value, Quad step) {
  if (step == 0) return value;
  const Quad remainder = value - step * std::round(static_cast<double>(value / step));
  return GetAbsolute(remainder) <= kRelativeQuadError * GetAbsolute(value) ? 0 : remainder;
}

// The greatest common divisor, or a positive number below kMinRelativeStep times the larger one.
Quad FindCommonDivisor(Quad first, Quad second) {
  first = GetAbsolute(first);
  second = GetAbsolute(second);
  const Quad larger = std::max(first, second);
  if (first == 0 || second == 0 || first == second) return larger;
  Quad divisor = std::min(first, second);
  for (Quad dividend = larger; divisor >= kMinRelativeStep * larger;) {
    const Quad remainder = GetAbsolute(GetRemainder(dividend, divisor));
    if (remainder <= kRelativeRemainderError * larger) {
      return larger / std::round(static_cast<double>(larger / divisor));
    }
    dividend = std::exchange(divisor, remainder);
  }
  return divisor;
}

// In exact arithmetic, each value is `offset` plus a multiple of `step`.
struct ExactLattice {
  static ExactLattice Create(const Exactness& exactness, Quad offset, Quad step, double magnitude) {
    if (!exactness.is_exact || !(magnitude <= kMaxNumber) ||
        (step > 0 && step < kMinRelativeStep * magnitude)) {
      return {};
    }
    return {exactness, GetRemainder(offset, step), step,
            std::max(magnitude, static_cast<double>(step))};
  }
  static ExactLattice FromStep(const WrittenNumber& step, double magnitude) {
    return Create(Exactness::FromStep(step), 0, step.value, magnitude);
  }
  static ExactLattice FromPoint(const Exactness& exactness, Quad point) {
    return Create(exactness, point, 0, static_cast<double>(GetAbsolute(point)));
  }
  static ExactLattice FromAddend(const WrittenNumber& number) {
    ExactLattice lattice = FromPoint(Exactness::FromAddend(number), number.value);
    if (number.is_rounded) lattice.rounded_addend = lattice.magnitude;
    return lattice;
  }
  static ExactLattice FromFactor(const WrittenNumber& number) {
    return FromPoint(Exactness::FromFactor(number), number.value);
  }

  bool IsKnown() const { return exactness.is_exact; }
  // Zero unless it has only one value.
  double GetPointMagnitude() const { return step == 0 ? magnitude : 0; }
  ExactLattice operator-() const {
    return {exactness, -offset, step, magnitude, rounded_addend, center, addition_count};
  }
  ExactLattice operator+(const ExactLattice& other) const {
    if (!IsKnown() || !other.IsKnown()) return {};
    const Quad divisor = FindCommonDivisor(step, other.step);
    const ExactLattice left =
        Create(exactness + other.exactness, offset, divisor, magnitude + other.magnitude);
    if (!left.IsKnown()) return {};
    const Quad right_offset = GetRemainder(other.offset, divisor);
    const Quad sum = GetRemainder(left.offset + right_offset, divisor);
    const bool is_zero = left.offset != 0 && right_offset != 0 &&
                         GetAbsolute(sum) <= kRelativeQuadError * left.magnitude;
    ExactLattice result = Create(left.exactness, is_zero ? 0 : sum, divisor, left.magnitude);
    result.rounded_addend = std::max(rounded_addend, other.rounded_addend);
    result.center =
        std::max({center, other.center, left.exactness.is_dyadic ? 0 : other.GetPointMagnitude()});
    const bool is_rounded = step > 0 && other.step > 0 && !left.exactness.is_dyadic;
    result.addition_count = addition_count + other.addition_count + (is_rounded ? 1 : 0);
    return result;
  }
  ExactLattice operator*(const ExactLattice& other) const {
    if (!IsKnown() || !other.IsKnown()) return {};
    const Quad cross_step = FindCommonDivisor(offset * other.step, other.offset * step);
    ExactLattice result =
        Create(exactness * other.exactness, offset * other.offset,
               FindCommonDivisor(step * other.step, cross_step), magnitude * other.magnitude);
    result.rounded_addend = std::max(rounded_addend, other.rounded_addend);
    result.center = center * other.GetPointMagnitude();
    result.addition_count = addition_count + other.addition_count;
    return result;
  }
  ExactLattice Invert() const {
    return step == 0 && offset != 0 ? FromPoint(exactness.Invert(), 1 / offset) : ExactLattice();
  }
  // Has the values of both.
  ExactLattice SelectMaximum(const ExactLattice& other) const {
    const ExactLattice difference = *this + -other;
    if (!difference.IsKnown()) return {};
    ExactLattice result = Create(exactness.Join(other.exactness), offset,
                                 FindCommonDivisor(difference.step, difference.offset),
                                 std::max(magnitude, other.magnitude));
    result.addition_count = std::max(addition_count, other.addition_count);
    return result;
  }

  // Not exact if the lattice is unknown.
  Exactness exactness;
  Quad offset = 0;
  Quad step = 0;
  // Bounds the sum of the magnitudes of a value's terms.
  double magnitude = 0;
  // The magnitude of the largest term that is a rounded number.
  double rounded_addend = 0;
  // The magnitude of the largest constant term whose sum doubles round, as 92 in (x - 36.8) / 0.4.
  double center = 0;
  // Of the sums of two variable terms that doubles round.
  double addition_count = 0;
};

// `lattices` are those of the earlier nodes.
std::vector<ExactLattice> ComputeNodeLattices(
    const Circuit& circuit, const CircuitNode& node, const WrittenNode& numbers,
    const std::vector<std::vector<ExactLattice>>& lattices) {
  if (numbers.is_arithmetic) return ComputeArithmetic(node, numbers, lattices);
  std::vector<ExactLattice> result(node.length);
  const auto max_count = static_cast<double>(circuit.max_records);
  for (size_t element = 0; element < node.length; ++element) {
    ExactLattice& lattice = result[element];
    if (node.operation == Operation::kInput) {
      if (node.GetResolution(element) == 0) continue;
      lattice = ExactLattice::FromStep(numbers.resolutions[element],
                                       std::max(-node.minimum[element], node.maximum[element]));
    } else if (IsComparison(node) || node.operation == Operation::kCountRecords) {
      lattice = ExactLattice::FromStep({1}, IsComparison(node) ? 1 : max_count);
    } else if (node.operation == Operation::kSumRecords) {
      lattice = lattices[node.operands[0]][element] * ExactLattice::FromStep({1}, max_count);
      if (!lattice.exactness.is_dyadic) lattice.addition_count += max_count - 1;
    }
  }
  return result;
}

// The left operand of `comparison` minus its right operand or its threshold.
ExactLattice SubtractOperands(const CircuitNode& comparison, const WrittenNode& numbers,
                              const std::vector<std::vector<ExactLattice>>& lattices,
                              size_t element) {
  return lattices[comparison.operands[0]][element] +
         -(comparison.operands.size() == 2 ? lattices[comparison.operands[1]][element]
                                           : ExactLattice::FromAddend(numbers.constants[element]));
}

// EnumerateTies cannot search a sum over a batch or over many elements. Its rounding errors depend
// on its terms and their order, so a rounded constant ties with only some sums of one exact value.
absl::Status CheckLongSums(const Circuit& circuit) {
  const std::vector<bool> is_compared = ListComparedNodes(circuit);
  // Here a rounded constant stands for exactly its double.
  std::vector<std::vector<ExactLattice>> lattices(circuit.nodes.size());
  // Per node, the largest magnitude of a rounded addend or threshold that it depends on.
  std::vector<double> rounded_constants(circuit.nodes.size());
  for (size_t index = 0; index < lattices.size(); ++index) {
    if (!is_compared[index]) continue;
    const CircuitNode& node = circuit.nodes[index];
    WrittenNode numbers(circuit, node);
    const bool has_factors =
        node.operation == Operation::kMultiply || node.operation == Operation::kDivide;
    double rounded = 0;
    for (const size_t operand : node.operands)
      rounded = std::max(rounded, rounded_constants[operand]);
    for (WrittenNumber& constant : numbers.constants) {
      if (has_factors || !std::exchange(constant.is_rounded, false)) continue;
      rounded = std::max(rounded, static_cast<double>(GetAbsolute(constant.value)));
    }
    if (!IsComparison(node)) rounded_constants[index] = rounded;
    lattices[index] = ComputeNodeLattices(circuit, node, numbers, lattices);
    for (size_t element = 0; rounded > 0 && IsComparison(node) && element < node.length;
         ++element) {
      const ExactLattice difference = SubtractOperands(node, numbers, lattices, element);
      const auto distance = static_cast<double>(GetAbsolute(difference.offset));
      const double tolerance =
          std::min(kRelativeTieTolerance * difference.magnitude, rounded / kMinToleranceRatio);
      if (difference.addition_count >= (node.is_per_batch ? 1 : kMaxDependencyCount) &&
          distance > 0 && distance <= tolerance) {
        return MakePartialTieError(circuit, node);
      }
    }
  }
  return absl::OkStatus();
}

// If `factor` is a rounding error away from a fraction of small integers, replaces it by that
// fraction and returns true. The reciprocal of a short decimal stands for a division, and stays.
bool RoundComputedFactor(WrittenNumber& factor) {
  if (!factor.is_rounded) return false;
  const auto value = static_cast<double>(GetAbsolute(factor.value));
  // The last two convergents of its continued fraction, as numerator and denominator.
  std::pair<double, double> previous{1, 0};
  std::pair<double, double> current{std::floor(value), 1};
  for (double remainder = value - current.first;
       std::max(current.first, current.second) <= kMaxFactorPart;) {
    const Quad fraction = Quad{current.first} / current.second;
    if (GetAbsolute(fraction - value) <= kRelativeFactorTolerance * value) {
      if (1 / RoundToDigits(1 / value) == value) return false;
      factor = {factor.value < 0 ? -fraction : fraction};
      return true;
    }
    if (remainder * kMaxFactorPart < 0.5) break;
    const double term = std::floor(1 / remainder);
    remainder = 1 / remainder - term;
    previous = std::exchange(
        current, {term * current.first + previous.first, term * current.second + previous.second});
  }
  return false;
}

// Refuses a comparison that would have ties if its computed factors were rounded, unless
// EnumerateTies is conclusive for it. A sample may miss the ties that doubles do not have.
absl::Status CheckComputedFactors(const Circuit& circuit, const EnumeratedTies& ties) {
  const std::vector<bool> is_compared = ListComparedNodes(circuit);
  std::vector<std::vector<ExactLattice>> lattices(circuit.nodes.size());
  std::vector<bool> has_computed_factor(circuit.nodes.size());
  for (size_t index = 0; index < lattices.size(); ++index) {
    if (!is_compared[index]) continue;
    const CircuitNode& node = circuit.nodes[index];
    WrittenNode numbers(circuit, node);
    bool is_affected = false;
    for (const size_t operand : node.operands) is_affected |= has_computed_factor[operand];
    for (WrittenNumber& weight : numbers.weights) is_affected |= RoundComputedFactor(weight);
    for (WrittenNumber& constant : numbers.constants) {
      if (node.operation == Operation::kMultiply || node.operation == Operation::kDivide) {
        is_affected |= RoundComputedFactor(constant);
      } else {
        constant.is_rounded = false;
      }
    }
    has_computed_factor[index] = is_affected && !IsComparison(node);
    lattices[index] = ComputeNodeLattices(circuit, node, numbers, lattices);
    if (!is_affected || !IsComparison(node)) continue;
    for (size_t element = 0; element < node.length; ++element) {
      const auto tie = ties.find({index, element});
      if (tie != ties.end() && tie->second.is_conclusive) continue;
      const ExactLattice difference = SubtractOperands(node, numbers, lattices, element);
      if (difference.IsKnown() &&
          GetAbsolute(difference.offset) <= kRelativeFactorTolerance * difference.magnitude) {
        return MakePartialTieError(circuit, node);
      }
    }
  }
  return absl::OkStatus();
}

// The two consecutive points of a lattice that a comparison separates.
struct Neighbors {
  // Those of `value > threshold`, or of `value >= threshold` with `is_tie_above`. A point ties if
  // its double is within `tie_tolerance`. `threshold` is less than 2^51 steps from `offset`.
  static Neighbors Find(Quad offset, Quad step, double threshold, double tie_tolerance,
                        bool is_tie_above) {
    const double index = std::round(static_cast<double>((threshold - offset) / step));
    const auto nearest = static_cast<double>(offset + index * step);
    const bool is_tie = std::abs(nearest - threshold) <= tie_tolerance;
    const bool is_above = is_tie ? is_tie_above : nearest > threshold;
    const double lower_index = is_above ? index - 1 : index;
    return {lower_index,
            {static_cast<double>(offset + lower_index * step),
             static_cast<double>(offset + (lower_index + 1) * step)},
            is_tie ? 0 : std::abs(nearest - threshold)};
  }

  double GetNearerPoint(double threshold) const {
    return threshold < points.GetCenter() ? points.minimum : points.maximum;
  }

  double lower_index = 0;
  Interval points;
  // From the threshold to the nearer point. Zero for a tie.
  double distance = 0;
};

class ThresholdAligner {
 public:
  ThresholdAligner(const Circuit& circuit, const EnumeratedTies& ties, bool moves_ties)
      : circuit_(circuit),
        ties_(ties),
        moves_ties_(moves_ties),
        result_{circuit},
        lattices_(circuit.nodes.size()),
        restrictions_(circuit) {}

  bool HasKeptTie() const { return has_kept_tie_; }

  // Call it once.
  absl::StatusOr<AlignedCircuit> Run() {
    const std::vector<bool> is_compared = ListComparedNodes(circuit_);
    std::vector<CircuitNode>& nodes = result_.circuit.nodes;
    std::vector<size_t> indices;
    for (CircuitNode& node : std::exchange(nodes, {})) {
      const size_t index = indices.size();
      for (size_t& operand : node.operands) operand = indices[operand];
      if (is_compared[index]) {
        lattices_[index] = ComputeLattices(circuit_.nodes[index]);
        if (node.trees) AlignTrees(circuit_.nodes[index].operands[0], node);
        if (IsComparison(node)) KL_RETURN_IF_ERROR(AlignComparison(index, node));
      }
      indices.push_back(nodes.size());
      nodes.push_back(std::move(node));
    }
    for (size_t& output : result_.circuit.outputs) output = indices[output];
    result_.snap_restrictions = restrictions_.ListRestrictions();
    return std::move(result_);
  }

 private:
  std::vector<ExactLattice> ComputeLattices(const CircuitNode& node) {
    const auto is_tiny = [](double number) {
      return number != 0 && std::abs(number) <= kFormerTieTolerance;
    };
    result_.has_near_tie |= !node.trees && std::ranges::any_of(node.constants, is_tiny);
    return ComputeNodeLattices(circuit_, node, WrittenNode(circuit_, node), lattices_);
  }

  // Every threshold moves, because the client compares a rounded multiple with it. Thresholds that
  // separate the same values then become equal.
  void AlignTrees(size_t input_index, CircuitNode& node) {
    const CircuitNode& input = circuit_.nodes[input_index];
    if (input.resolution.empty()) return;
    const WrittenNode numbers(circuit_, input);
    auto ensemble = std::make_shared<TreeEnsemble>(*node.trees);
    for (DecisionTree& tree : ensemble->trees) {
      for (TreeNode& split : tree.nodes) {
        const double resolution = input.GetResolution(split.feature_index);
        for (double& threshold : split.thresholds) {
          if (!(std::abs(threshold) < 0x1p51 * resolution)) continue;
          const Neighbors neighbors = Neighbors::Find(
              0, numbers.resolutions[split.feature_index].value, threshold, 0, false);
          result_.has_near_tie |= neighbors.points.maximum - threshold <=
                                  kFormerTieTolerance * std::max(1.0, std::abs(threshold));
          if (neighbors.distance > 0) {
            restrictions_.AddThreshold(
                input_index, split.feature_index, threshold, neighbors.GetNearerPoint(threshold),
                std::max(-input.minimum[split.feature_index], input.maximum[split.feature_index]));
          }
          threshold = (neighbors.lower_index + 0.5) * resolution;
        }
      }
    }
    node.trees = std::move(ensemble);
  }

  // No value if the later analyses cannot separate the tie from the next value.
  std::optional<Neighbors> ConvertTie(const EnumeratedTie& tie) {
    const double gap = tie.points.maximum - tie.points.minimum;
    if (!((std::isfinite(gap) ? gap : tie.distance) > kMinRelativeStep * tie.magnitude)) {
      return std::nullopt;
    }
    result_.has_near_tie |= tie.distance <= kFormerTieTolerance * std::max(1.0, tie.magnitude);
    if (!tie.is_complete) {
      // The threshold can only become the tie's exact value, which the later analyses then take.
      result_.has_inexact_comparison = true;
      return Neighbors{.points = Interval::FromPoint(tie.value)};
    }
    // With values on one side only, any gap next to them will do.
    const double width = std::isfinite(tie.distance) ? tie.distance : tie.magnitude;
    Interval points = tie.points;
    if (!std::isfinite(points.minimum)) points.minimum = points.maximum - width;
    if (!std::isfinite(points.maximum)) points.maximum = points.minimum + width;
    return Neighbors{.points = points};
  }

  // Whether the centering explains why `threshold` is beside a decimal. An offset that small has no
  // reliable effect in doubles. The adjacent doubles are excluded, since nextafter gives them.
  static bool IsCenteredCutoff(const ExactLattice& lattice, double threshold) {
    const double decimal = RoundToDigits(threshold);
    return std::abs(threshold - decimal) <= 0x1p-52 * (lattice.center + std::abs(threshold)) &&
           lattice.center >= 2 * std::abs(threshold) &&
           std::nextafter(decimal, threshold) != threshold;
  }

  // Whether a record may have the threshold's own double, but get the other result as the multiple
  // that the client rounds it to. Records such as 373 * 0.1 miss the double nearest to theirs. The
  // threshold may also be subtracted before a comparison with zero.
  static bool IsRoundedMultiple(const CircuitNode& comparison, const ExactLattice& lattice,
                                double threshold, double point) {
    const double distance =
        comparison.operation == Operation::kGreater ? point - threshold : threshold - point;
    const bool is_direct = lattice.exactness.is_verbatim && ReadWrittenNumber(threshold).is_rounded;
    const double rounded_number = is_direct        ? std::abs(threshold)
                                  : threshold == 0 ? lattice.rounded_addend
                                                   : 0;
    return distance > 0 && distance <= kMaxRelativeSnapError * lattice.magnitude &&
           distance <= kFormerTieTolerance * rounded_number &&
           !Exactness::FromStep({lattice.step}).is_dyadic;
  }

  // No value unless the element has an enumerated tie, or its difference has a lattice, that the
  // later analyses resolve.
  absl::StatusOr<std::optional<Neighbors>> FindNeighbors(size_t node_index, size_t element,
                                                         double& magnitude) {
    const CircuitNode& source = circuit_.nodes[node_index];
    if (const auto found = ties_.find({node_index, element});
        found != ties_.end() && found->second.has_tie) {
      magnitude = found->second.magnitude;
      const ExactLattice& lattice = lattices_[found->second.minuend_index][element];
      if (!found->second.is_complete && lattice.IsKnown() && lattice.step > 0) {
        magnitude = lattice.magnitude + std::abs(found->second.subtrahend);
        return Neighbors::Find(lattice.offset - found->second.subtrahend, lattice.step,
                               found->second.value, static_cast<double>(lattice.step) / 2,
                               source.operation == Operation::kGreaterEqual);
      }
      if (const std::optional<Neighbors> neighbors = ConvertTie(found->second)) return neighbors;
    }
    ExactLattice lattice = lattices_[source.operands[0]][element];
    double threshold = 0;
    double tie_tolerance = 0;
    if (source.operands.size() == 1) {
      threshold = source.constants[element];
      if (!(lattice.exactness + Exactness::FromAddend(ReadWrittenNumber(threshold))).is_exact) {
        tie_tolerance = kRelativeTieTolerance * std::abs(threshold);
      }
    } else {
      lattice = lattice + -lattices_[source.operands[1]][element];
    }
    magnitude = lattice.magnitude + std::abs(threshold);
    if (lattice.step == 0) lattice.step = magnitude == 0 ? 1 : magnitude;
    if (!lattice.IsKnown() || lattice.step < kMinRelativeStep * magnitude) return std::nullopt;
    const Neighbors neighbors =
        Neighbors::Find(lattice.offset, lattice.step, threshold, tie_tolerance,
                        source.operation == Operation::kGreaterEqual);
    if (tie_tolerance > 0 && neighbors.distance == 0 &&
        IsBesideDecimal(source.operation, threshold) && !IsCenteredCutoff(lattice, threshold)) {
      return std::nullopt;
    }
    // The lattice has the terms' magnitude for the whole range, and a tie depends on a record's.
    if (tie_tolerance > 0 && neighbors.distance > 0 &&
        neighbors.distance <= kRelativeTermTolerance * magnitude &&
        neighbors.distance * kMinToleranceRatio <= std::abs(threshold)) {
      return std::nullopt;
    }
    const double nearest = source.operation == Operation::kGreater ? neighbors.points.maximum
                                                                   : neighbors.points.minimum;
    if (IsRoundedMultiple(source, lattice, threshold, nearest)) {
      return MakeAmbiguousTieError(circuit_, source, threshold, nearest);
    }
    if (neighbors.distance > 0 && source.operands.size() == 1) {
      const bool is_strict = source.operation == Operation::kGreater;
      restrictions_.AddThreshold(source.operands[0], element,
                                 is_strict ? threshold : std::nextafter(threshold, -INFINITY),
                                 neighbors.GetNearerPoint(threshold), lattice.magnitude);
    } else if (neighbors.distance > 0) {
      restrictions_.AddOperand(node_index, element, neighbors.distance, lattice.magnitude);
    }
    const double distance =
        neighbors.distance > 0 ? neighbors.distance : static_cast<double>(lattice.step);
    result_.has_near_tie |= distance <= kFormerTieTolerance * std::max(1.0, magnitude);
    if (source.operands.size() == 1 || distance > 0x1p-52 * magnitude) return neighbors;
    return MakeCircuitError(
        "circuit {}: node {}: its operands may differ by only {:.3g}, which doubles of their "
        "magnitude cannot "
        "hold; remove that offset, or use one that is half of the inputs' \"resolution\"",
        QuoteText(circuit_.name), QuoteText(source.name), distance);
  }

  // `node` is the copy of the node `node_index` in the result.
  absl::Status AlignComparison(size_t node_index, CircuitNode& node) {
    const CircuitNode& source = circuit_.nodes[node_index];
    std::vector<double> thresholds = source.constants;
    thresholds.resize(source.length);
    const bool is_uniform = IsUniform(thresholds);
    // The thresholds that suit every element.
    Interval common{-INFINITY, INFINITY};
    double max_magnitude = 0;
    bool must_move = false;
    for (size_t element = 0; element < source.length; ++element) {
      double magnitude = 0;
      KL_ASSIGN_OR_RETURN(const std::optional<Neighbors> neighbors,
                          FindNeighbors(node_index, element, magnitude));
      const Interval points =
          neighbors ? neighbors->points : Interval::FromPoint(thresholds[element]);
      const auto tie = ties_.find({node_index, element});
      if (points.GetRadius() == 0 && tie != ties_.end() && tie->second.has_near_operand) {
        return MakePartialTieError(circuit_, source);
      }
      result_.has_inexact_comparison |= !neighbors;
      if (neighbors && neighbors->distance <= kMinRelativeStep * magnitude) {
        (neighbors->distance == 0 && !moves_ties_ ? has_kept_tie_ : must_move) = true;
      }
      common = {std::max(common.minimum, points.minimum), std::min(common.maximum, points.maximum)};
      max_magnitude = std::max(max_magnitude, magnitude);
      thresholds[element] = points.GetCenter();
    }
    if (!must_move) return absl::OkStatus();
    // The elements then share one function without being shifted.
    if (is_uniform && common.GetRadius() > kMinRelativeStep * max_magnitude) {
      thresholds.assign(source.length, common.GetCenter());
    }
    if (node.operands.size() == 2) {
      result_.circuit.nodes.emplace_back(node).operation = Operation::kSubtract;
      node.operands = {result_.circuit.nodes.size() - 1};
    }
    node.constants = std::move(thresholds);
    return absl::OkStatus();
  }

  const Circuit& circuit_;
  const EnumeratedTies& ties_;
  const bool moves_ties_;
  bool has_kept_tie_ = false;
  AlignedCircuit result_;
  // Per node of `circuit_` on which a comparison depends, and per element.
  std::vector<std::vector<ExactLattice>> lattices_;
  SnapRestrictionBuilder restrictions_;
};

// Whether the analyses in doubles decide every comparison.
bool CanDecideComparisons(Circuit circuit, const CompileOptions& options) {
  const std::vector<bool> is_compared = ListComparedNodes(circuit);
  circuit.outputs.clear();
  circuit.output_ranges.clear();
  for (size_t index = 0; index < is_compared.size(); ++index) {
    if (is_compared[index] && IsComparison(circuit.nodes[index])) circuit.outputs.push_back(index);
  }
  return !ProveOutputRanges(FinalSteps(options).RemoveFrom(std::move(circuit)), options).empty();
}

}  // namespace

absl::StatusOr<AlignedCircuit> AlignThresholds(const Circuit& circuit,
                                               const CompileOptions& options) {
  KL_ASSIGN_OR_RETURN(const EnumeratedTies ties, EnumerateTies(circuit));
  KL_RETURN_IF_ERROR(CheckLongSums(circuit));
  KL_RETURN_IF_ERROR(CheckComputedFactors(circuit, ties));
  ThresholdAligner aligner(circuit, ties, /*moves_ties=*/false);
  KL_ASSIGN_OR_RETURN(AlignedCircuit aligned, aligner.Run());
  if (!aligner.HasKeptTie() || CanDecideComparisons(aligned.circuit, options)) return aligned;
  return ThresholdAligner(circuit, ties, /*moves_ties=*/true).Run();
}

absl::StatusOr<SnapRestrictions> ListSnapRestrictions(const Circuit& circuit) {
  if (circuit.relative_snap_error == 0) return SnapRestrictions(circuit.input_count);
  KL_ASSIGN_OR_RETURN(const EnumeratedTies ties, EnumerateTies(circuit));
  KL_RETURN_IF_ERROR(CheckLongSums(circuit));
  KL_RETURN_IF_ERROR(CheckComputedFactors(circuit, ties));
  KL_ASSIGN_OR_RETURN(AlignedCircuit aligned,
                      ThresholdAligner(circuit, ties, /*moves_ties=*/false).Run());
  return std::move(aligned.snap_restrictions);
}

}  // namespace keylease::compiler
