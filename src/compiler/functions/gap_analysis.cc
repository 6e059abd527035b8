#include "compiler/functions/gap_analysis.h"

#include <algorithm>
#include <map>

#include "compiler/frontend/exact_arithmetic.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMaxListSize = size_t{1} << 20;
// A larger lattice may have many points that the scalar cannot take.
constexpr double kMaxPreferredStepCount = 4096;
constexpr double kSufficientGapShare = 0.499;
constexpr int kMaxRecursionDepth = 64;
constexpr uint64_t kWorkPerValue = 100;
constexpr double kRelativeRoundingError = 0x1p-51;
// Of a difference's constant term to the uncertainty of a tie.
constexpr double kMinConstantRatio = 1024;

// Each value is within `deviation` of one of `points`, which are in ascending order.
struct ValueList {
  std::vector<double> points;
  double deviation = 0;

  double GetMagnitude() const { return std::max(-points.front(), points.back()) + deviation; }
};

// The points on both sides of zero that are nearest to it, apart from those that may be zero.
struct Neighbors {
  double below = -INFINITY;
  double above = INFINITY;
  // The largest magnitude of a point that may be zero.
  std::optional<double> tie_magnitude;
  double deviation = 0;

  void AddPoint(double point, double tie_tolerance) {
    if (std::abs(point) <= tie_tolerance + deviation) {
      tie_magnitude = std::max(tie_magnitude.value_or(0), std::abs(point));
    } else {
      (point < 0 ? below : above) = point < 0 ? std::max(below, point) : std::min(above, point);
    }
  }
};

Neighbors FindLatticeNeighbors(const Lattice& lattice, double tie_tolerance) {
  Neighbors neighbors{.deviation = lattice.EnclosePoint(0).GetRadius()};
  const double nearest = lattice.step_count == 0 ? 0 : std::round(-lattice.first / lattice.step);
  for (const double index : {nearest - 1, nearest, nearest + 1}) {
    neighbors.AddPoint(lattice.GetPoint(std::clamp(index, 0.0, lattice.step_count)), tie_tolerance);
  }
  return neighbors;
}

// Lists a superset of a scalar's values, by taking the operands of each operation as independent.
class ValueEnumerator {
 public:
  explicit ValueEnumerator(const FusedCircuit& fused)
      : fused_(fused), scalars_(fused.graph.GetScalars()) {}

  // Of the scalar plus a point of `offsets`. The terms of a sum are split in two halves, whose
  // sums meet in the middle, so it covers up to kMaxListSize squared combinations.
  std::optional<Neighbors> FindNeighbors(ScalarId id, const Lattice& offsets,
                                         double tie_tolerance) {
    std::optional<std::vector<ValueList>> terms = ListTerms(id, 0);
    std::optional<ValueList> lower = ListPoints(offsets);
    if (!terms || !lower) return std::nullopt;
    std::optional<ValueList> upper = ValueList{{0}};
    std::ranges::sort(*terms, std::greater(), [](const auto& term) { return term.points.size(); });
    for (const ValueList& term : *terms) {
      auto& half = lower->points.size() < upper->points.size() ? lower : upper;
      half = CombineLists(*half, term, false);
      if (!half) return std::nullopt;
    }
    Neighbors neighbors{.deviation = lower->deviation + upper->deviation +
                                     kRelativeRoundingError * upper->GetMagnitude()};
    const double tie_radius = tie_tolerance + neighbors.deviation;
    const std::vector<double>& points = upper->points;
    for (const double point : lower->points) {
      for (const double limit : {-tie_radius, tie_radius}) {
        const auto next = std::ranges::lower_bound(points, limit - point);
        if (next != points.end()) neighbors.AddPoint(point + *next, tie_tolerance);
        if (next != points.begin()) neighbors.AddPoint(point + next[-1], tie_tolerance);
      }
    }
    return neighbors;
  }

 private:
  bool Charge(double value_count) const {
    if (value_count > kMaxListSize) return false;
    fused_.budget.Charge(kWorkPerValue * value_count);
    return !fused_.budget.IsExhausted();
  }

  static ValueList SortList(ValueList list) {
    std::ranges::sort(list.points);
    list.points.erase(std::ranges::unique(list.points).begin(), list.points.end());
    return list;
  }

  std::optional<ValueList> ListPoints(const Lattice& lattice) const {
    if (!Charge(lattice.step_count + 1)) return std::nullopt;
    ValueList list{.deviation = lattice.EnclosePoint(0).GetRadius()};
    for (size_t index = 0; index <= lattice.step_count; ++index) {
      list.points.push_back(lattice.GetPoint(index));
    }
    return list;
  }

  // All sums or all products.
  std::optional<ValueList> CombineLists(const ValueList& left, const ValueList& right,
                                        bool is_product) const {
    if (!Charge(1.0 * left.points.size() * right.points.size())) return std::nullopt;
    ValueList list{.deviation = is_product ? left.deviation * right.GetMagnitude() +
                                                 right.deviation * left.GetMagnitude()
                                           : left.deviation + right.deviation};
    for (const double first : left.points) {
      for (const double second : right.points) {
        list.points.push_back(is_product ? first * second : first + second);
      }
    }
    list = SortList(std::move(list));
    list.deviation += kRelativeRoundingError * list.GetMagnitude();
    return list;
  }

  static bool HasSmallLattice(const Scalar& scalar) {
    return scalar.values.lattice && scalar.values.lattice->step_count <= kMaxPreferredStepCount;
  }

  // The lists of the weighted terms whose sum the scalar is, through any nesting of sums.
  std::optional<std::vector<ValueList>> ListTerms(ScalarId id, int depth) {
    std::vector<ValueList> terms = {{{0}}};
    for (std::map<ScalarId, double> weights = {{id, 1}}; !weights.empty();) {
      const auto [term_id, weight] = *weights.rbegin();
      weights.erase(term_id);
      const Scalar& scalar = scalars_[term_id];
      if (weight == 0) continue;
      if (scalar.kind == ScalarKind::kSum && !HasSmallLattice(scalar)) {
        if (!Charge(scalar.operands.size())) return std::nullopt;
        double magnitude = std::abs(scalar.constant);
        for (const WeightedScalar& operand : scalar.operands) {
          weights[operand.id] += weight * operand.weight;
          magnitude += std::abs(operand.weight) * scalars_[operand.id].values.range.GetMagnitude();
        }
        terms[0].points[0] += weight * scalar.constant;
        terms[0].deviation +=
            std::abs(weight) * (scalar.rounding_error + kRelativeRoundingError * magnitude) +
            kRelativeRoundingError * std::abs(terms[0].points[0]);
        continue;
      }
      std::optional<ValueList> list = ListValues(term_id, depth + 1);
      if (list) list = CombineLists(*list, {{weight}}, true);
      if (!list) return std::nullopt;
      terms.push_back(*std::move(list));
    }
    return terms;
  }

  std::optional<ValueList> ListImage(const Scalar& scalar, int depth) {
    const std::optional<UnivariateFunction>& function = fused_.sites[scalar.site_index].function;
    const std::optional<ValueList> arguments = ListValues(scalar.operands[0].id, depth + 1);
    if (!function || !arguments) return std::nullopt;
    fused_.budget.Charge(function->GetWork() * arguments->points.size());
    const Interval& range = scalars_[scalar.operands[0].id].values.range;
    ValueList list;
    for (const double point : arguments->points) {
      const Interval argument = Interval::FromPoint(point).Widen(arguments->deviation);
      if (argument.maximum < range.minimum || argument.minimum > range.maximum) continue;
      const Interval value = function->Enclose(argument).value;
      list.points.push_back(value.GetCenter());
      list.deviation = std::max(list.deviation, 2 * value.GetRadius());
    }
    if (list.points.empty() || !std::isfinite(list.deviation)) return std::nullopt;
    return SortList(std::move(list));
  }

  std::optional<ValueList> ListValues(ScalarId id, int depth) {
    const Scalar& scalar = scalars_[id];
    std::optional<ValueList> list;
    if (depth > kMaxRecursionDepth || !Charge(1)) return list;
    if (HasSmallLattice(scalar)) return ListPoints(*scalar.values.lattice);
    if (scalar.kind == ScalarKind::kFunction) {
      list = ListImage(scalar, depth);
    } else if (scalar.kind == ScalarKind::kProduct) {
      const std::optional<ValueList> left = ListValues(scalar.operands[0].id, depth + 1);
      const std::optional<ValueList> right =
          left ? ListValues(scalar.operands[1].id, depth + 1) : left;
      if (right) list = CombineLists(*left, *right, true);
    } else if (const auto terms =
                   scalar.kind == ScalarKind::kSum ? ListTerms(id, depth) : std::nullopt) {
      list = ValueList{{0}};
      for (size_t index = 0; list && index < terms->size(); ++index) {
        list = CombineLists(*list, (*terms)[index], false);
      }
    }
    return list || !scalar.values.lattice ? list : ListPoints(*scalar.values.lattice);
  }

  const FusedCircuit& fused_;
  const std::vector<Scalar>& scalars_;
};

// By the lattice if the enumeration fails, or if it is small and `offsets` is one point. With more,
// their common lattice has points that no value takes.
std::optional<Neighbors> FindNeighbors(const FusedCircuit& fused, ScalarId id,
                                       const Lattice& offsets, double tie_tolerance) {
  const ValueSet& values = fused.graph.GetScalars()[id].values;
  const std::optional<Lattice> sums =
      values.lattice ? AddLattices(*values.lattice, offsets) : std::nullopt;
  std::optional<Neighbors> neighbors;
  if (!sums || !values.IsTabulable() || offsets.step_count > 0) {
    neighbors = ValueEnumerator(fused).FindNeighbors(id, offsets, tie_tolerance);
  }
  if (neighbors || !sums) return neighbors;
  return FindLatticeNeighbors(*sums, tie_tolerance);
}

// Whether the points of up to `point_magnitude` are ties. The points decide that, and not their
// `deviation`, so that uncertainty does not widen the set of ties. It must not hide a constant.
bool IsTie(double point_magnitude, double deviation, const TieScale& scale) {
  if (!scale.admits_tie) return false;
  if (scale.constant == 0 && scale.magnitudes.minimum == 0) return point_magnitude <= deviation;
  const double tolerance =
      kRelativeTieTolerance * std::max(scale.magnitudes.maximum, scale.constant);
  return point_magnitude <= tolerance &&
         (scale.constant == 0 || scale.constant > kMinConstantRatio * (tolerance + deviation));
}

}  // namespace

std::optional<Gap> FindThresholdGap(const FusedCircuit& fused, ScalarId id, const TieScale& scale,
                                    bool is_tie_above) {
  const double tie_tolerance =
      kMinRelativeSeparation * std::max(scale.magnitudes.maximum, scale.constant);
  const ValueSet& values = fused.graph.GetScalars()[id].values;
  const Interval& range = values.range;
  const bool has_steps = values.IsTabulable() && values.lattice->step_count > 0;
  std::optional<Neighbors> neighbors = Neighbors();
  if (has_steps || range.Widen(2 * tie_tolerance).Contains(0)) {
    neighbors = FindNeighbors(fused, id, {}, tie_tolerance);
  } else {
    neighbors->AddPoint(range.minimum > 0 ? range.minimum : range.maximum, tie_tolerance);
  }
  if (!neighbors) return std::nullopt;
  auto [below, above, tie_magnitude, deviation] = *neighbors;
  if (tie_magnitude) {
    if (!IsTie(*tie_magnitude, deviation, scale)) return std::nullopt;
    (is_tie_above ? above : below) = 0;
    deviation += tie_tolerance + deviation;
  }
  // With values on one side only, any gap next to them will do.
  double width = above - below;
  if (!std::isfinite(width)) width = std::max(range.GetRadius(), 1.0);
  if (has_steps) width = values.lattice->step;
  const double center = std::isfinite(above) ? above - width / 2 : below + width / 2;
  if (!(deviation < width / 64)) return std::nullopt;
  return Gap{center, width / 2, deviation + kRelativeRoundingError * std::abs(center)};
}

std::optional<double> FindRoundingGap(const FusedCircuit& fused, ScalarId id, double resolution) {
  const Interval multiples =
      RoundOutward(fused.graph.GetScalars()[id].values.range * (1 / resolution));
  const double first = std::round(multiples.minimum);
  const double last = std::round(multiples.maximum);
  double gap = resolution * (0.5 - (multiples + Interval::FromPoint(-first)).GetMagnitude());
  const Lattice offsets{-(last + 0.5) * resolution, resolution, last - first + 1,
                        kRelativeRoundingError * (std::abs(last) + 1) * resolution};
  const auto widen_gap = [&gap](const Neighbors& neighbors) {
    if (neighbors.tie_magnitude) return;
    gap = std::max(gap, std::min(-neighbors.below, neighbors.above) - neighbors.deviation);
  };
  const std::optional<Lattice>& lattice = fused.graph.GetScalars()[id].values.lattice;
  if (const auto sums = lattice ? AddLattices(*lattice, offsets) : std::nullopt) {
    widen_gap(FindLatticeNeighbors(*sums, 0));
  }
  // No gap exceeds half of the resolution, so a sum of multiples needs no enumeration.
  if (gap >= kSufficientGapShare * resolution) return gap;
  if (const auto neighbors = FindNeighbors(fused, id, offsets, 0)) widen_gap(*neighbors);
  return gap > 0 ? std::optional(gap) : std::nullopt;
}

}  // namespace keylease::compiler
