#include "compiler/passes/polynomial_lowering.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <numeric>

#include "compiler/frontend/json_fields.h"
#include "compiler/passes/linear_map.h"

namespace keylease::compiler {
namespace {

// Monomials keep a polynomial sparse, but lose precision where its terms cancel by more than this.
constexpr double kMaxMonomialCancellation = 32;
// A product can take its coefficient from its scale if that is at least this share of the result.
constexpr double kMinDominantShare = 1.0 / 16;
// With an error of at most this / degree^2 in u, |X_k(u)| <= cosh(k / degree) in either basis.
constexpr double kMaxArgumentError = 0.5;
// One series with a narrower margin would lower the noise that all the others may have.
constexpr double kMinWideMargin = 0x1p-12;
constexpr int kMaxRefinementCount = 3;
constexpr double kRefinementRatio = 0.95;
// The range analysis samples a polynomial on fixed grids and once per position.
constexpr uint64_t kWorkPerSample = 6;
constexpr uint64_t kFixedSampleCount = 4096;
constexpr uint64_t kMinSampledDegree = 64;

// A polynomial in u = (x - center) / radius, with |u| <= 1.
struct NormalizedPolynomial {
  // Of X_k, which is T_k(u) or u^k.
  std::vector<double> coefficients;
  bool is_chebyshev = false;
  Interval domain;
  ErrorBound error;
  // Whether noise may take u out of [-1, 1], by at most kMaxArgumentError / degree^2.
  bool may_overstep = true;
};

void TrimZeros(std::vector<double>& coefficients) {
  while (coefficients.size() > 1 && coefficients.back() == 0) coefficients.pop_back();
}

std::vector<Range> MakeBoundedRanges(double magnitude) { return {{{-magnitude, magnitude}}}; }

// The Paterson-Stockmeyer method, arranged so that degree d takes ceil(log2(d + 1)) rescales. Each
// node sums all products of one depth before it relinearizes and rescales.
class PolynomialBuilder {
 public:
  PolynomialBuilder(const NormalizedPolynomial& polynomial, PolynomialBasis& basis, size_t source,
                    Graph& graph)
      : polynomial_(polynomial),
        degree_(polynomial.coefficients.size() - 1),
        baby_count_(size_t{1} << std::max<size_t>(1, std::bit_width(degree_) / 2)),
        source_(source),
        graph_(graph),
        basis_(basis) {}

  // Returns the last node, which is not yet in the graph.
  GraphNode BuildResult(double magnitude) {
    std::vector<double> coefficients = polynomial_.coefficients;
    if (degree_ <= 1) {
      return {.terms = {{degree_ == 0 ? 0 : coefficients[1], basis_.at(1)}},
              .constants = {coefficients[0]}};
    }
    // A shared basis has its scales already, which a dominant term would pass on to the result.
    const bool is_dominant = std::abs(coefficients.back()) >= kMinDominantShare * magnitude &&
                             (polynomial_.may_overstep || std::has_single_bit(degree_));
    if (degree_ == 3 && is_dominant && graph_.has_fitted_scales) return BuildCubic();
    // A dominant leading term is one product of basis polynomials. That saves a rescale, and a limb
    // too if the degree is a power of two.
    GraphNode node;
    size_t depth = std::bit_width(degree_);
    if (is_dominant) {
      depth = std::bit_width(degree_ - 1);
      const size_t high = std::bit_floor(degree_ - 1);
      const double leading = coefficients.back();
      coefficients.pop_back();
      if (polynomial_.is_chebyshev) coefficients[2 * high - degree_] -= leading;
      node.terms.push_back({polynomial_.is_chebyshev ? 2 * leading : leading, GetBasisNode(high),
                            GetBasisNode(degree_ - high)});
    }
    AddTerms(std::move(coefficients), depth, node);
    return node;
  }

 private:
  double BoundBasis(size_t degree) const {
    return polynomial_.may_overstep ? std::cosh(1.0 * degree / degree_) : 1;
  }

  // A rescale inside a cubic would save no modulus, and add noise and a division.
  GraphNode BuildCubic() const {
    std::vector<double> powers = polynomial_.coefficients;
    if (polynomial_.is_chebyshev) {
      powers = {powers[0] - powers[2], powers[1] - 3 * powers[3], 2 * powers[2], 4 * powers[3]};
    }
    const NodeId variable = basis_.at(1);
    GraphNode node{.terms = {{powers[3], variable, variable, 0, true}}, .constants = {powers[0]}};
    if (powers[2] != 0) node.terms.push_back({powers[2], variable, variable});
    if (powers[1] != 0) node.terms.push_back({powers[1], variable});
    return node;
  }

  NodeId GetBasisNode(size_t degree) {
    if (const auto found = basis_.find(degree); found != basis_.end()) return found->second;
    const size_t high = std::bit_floor(degree - 1);
    const size_t low = degree - high;
    GraphNode node{.terms = {{1, GetBasisNode(high), GetBasisNode(low)}},
                   .ranges = MakeBoundedRanges(BoundBasis(degree))};
    if (polynomial_.is_chebyshev) {
      // T_(a+b) = 2 T_a T_b - T_(a-b).
      node.terms[0].coefficient = 2;
      if (high == low) {
        node.constants = {-1};
      } else {
        node.terms.push_back({-1, GetBasisNode(high - low)});
      }
    }
    return basis_[degree] = graph_.AddNode(std::move(node), source_);
  }

  // Returns the quotient by X_divisor and leaves the remainder in `coefficients`.
  std::vector<double> Divide(std::vector<double>& coefficients, size_t divisor) const {
    std::vector<double> quotient(coefficients.begin() + divisor, coefficients.end());
    coefficients.resize(divisor);
    for (size_t degree = 1; polynomial_.is_chebyshev && degree < quotient.size(); ++degree) {
      coefficients[divisor - degree] -= quotient[degree];
      quotient[degree] *= 2;
    }
    return quotient;
  }

  // Adds a polynomial of degree below 2^depth to `node`, whose result is `depth` rescales after u.
  void AddTerms(std::vector<double> coefficients, size_t depth, GraphNode& node) {
    node.forces_rescale = true;
    const size_t max_linear_degree = std::min(baby_count_, size_t{1} << (depth - 1));
    for (TrimZeros(coefficients); coefficients.size() > max_linear_degree + 1;
         TrimZeros(coefficients)) {
      const size_t divisor = std::bit_floor(coefficients.size() - 1);
      std::vector<double> quotient = Divide(coefficients, divisor);
      const NodeId giant = GetBasisNode(divisor);
      if (quotient.size() == 1) {
        node.terms.push_back({quotient[0], giant});
        continue;
      }
      GraphNode factor{
          .ranges = MakeBoundedRanges(BoundBasis(quotient.size() - 1) * SumMagnitudes(quotient))};
      AddTerms(std::move(quotient), depth - 1, factor);
      node.terms.push_back({1, giant, graph_.AddNode(std::move(factor), source_)});
    }
    for (size_t degree = 1; degree < coefficients.size(); ++degree) {
      if (coefficients[degree] == 0) continue;
      node.terms.push_back({coefficients[degree], GetBasisNode(degree)});
    }
    node.constants = {coefficients[0]};
  }

  const NormalizedPolynomial& polynomial_;
  const size_t degree_;
  const size_t baby_count_;
  const size_t source_;
  Graph& graph_;
  PolynomialBasis& basis_;
};

// The interval of the first `length` positions, wide enough that each padding position fits after
// a shift. `margin` is the distance between the ideal and the exact argument.
Interval GetDomain(const GraphNode& argument, size_t length, double margin) {
  Interval hull = argument.GetRange(0).real;
  double radius = 0;
  for (size_t position = 0; position < argument.period; ++position) {
    if (position < length) hull = hull.Join(argument.GetRange(position).real);
    radius = std::max({radius, hull.GetRadius(), argument.GetRange(position).real.GetRadius()});
  }
  // Normalizing a much narrower interval would amplify the noise for no gain.
  radius = std::max({radius, 0x1p-6 * std::abs(hull.GetCenter()), 0x1p-20});
  return Interval{hull.GetCenter(), hull.GetCenter()}.Widen((radius + margin) * (1 + 0x1p-30));
}

NormalizedPolynomial NormalizePolynomial(std::vector<double> coefficients, const Interval& domain,
                                         double magnitude, bool is_real) {
  TrimZeros(coefficients);
  NormalizedPolynomial result{.domain = {-magnitude, magnitude}};
  double error_scale = 0;
  for (size_t degree = 0; degree < coefficients.size(); ++degree) {
    const double coefficient = coefficients[degree];
    result.coefficients.push_back(coefficient == 0 ? 0 : coefficient * std::pow(magnitude, degree));
    if (coefficient == 0) continue;
    error_scale += std::abs(coefficient) * std::pow(domain.GetMagnitude(), degree);
  }
  const double monomial_sum = SumMagnitudes(result.coefficients);
  result.error.parts[kFloatingPoint] = 0x1p-50 * monomial_sum;
  if (!is_real) return result;
  ChebyshevSeries series = ConvertMonomials(coefficients, domain.GetCenter(), domain.GetRadius());
  if (monomial_sum <= kMaxMonomialCancellation * SumMagnitudes(series)) return result;
  result = {std::move(series), true, domain};
  result.error.parts[kFloatingPoint] =
      0x1p-62 * coefficients.size() * error_scale + 0x1p-50 * SumMagnitudes(result.coefficients);
  return result;
}

absl::StatusOr<NormalizedPolynomial> SelectPolynomial(const CircuitNode& node,
                                                      const GraphNode& argument, double margin,
                                                      double tolerance, bool is_real,
                                                      ApproximationCache& approximations) {
  const Interval domain = GetDomain(argument, node.length, margin);
  if (node.operation == Operation::kPolynomial) {
    return NormalizePolynomial(node.coefficients, domain,
                               std::max(argument.magnitude + margin, 0x1p-60), is_real);
  }
  if (!is_real) {
    return MakeCircuitError(
        "its argument is complex; use the sum or the product of a value and its conjugate");
  }
  std::optional<Approximation> approximation =
      approximations.GetApproximation(node.operation, domain, tolerance);
  if (!approximation) {
    return MakeCircuitError(
        "its argument spans [{:.6g}, {:.6g}], where no polynomial of degree at most {} is within "
        "{:.3g} in double precision, under any parameter set; narrow the inputs' ranges or raise "
        "max_error",
        domain.minimum, domain.maximum, kMaxAnalyticDegree, tolerance);
  }
  NormalizedPolynomial result{std::move(approximation->series), true, domain};
  result.error.parts[kApproximation] = approximation->error;
  return result;
}

ChebyshevSeries GetSeries(const NormalizedPolynomial& polynomial) {
  return polynomial.is_chebyshev ? polynomial.coefficients
                                 : ConvertMonomials(polynomial.coefficients, 0, 1);
}

// Returns null if the layout has too few idle slots, or no lanes come close enough.
const LanePolynomial* SelectLanes(const NormalizedPolynomial& polynomial, const FunctionCall& call,
                                  ApproximationCache& approximations, Graph& graph) {
  const size_t period =
      graph.nodes[call.argument].period * GetLaneCount(polynomial.coefficients.size() - 1);
  if (!call.is_only_output || period == 0) return nullptr;
  graph.lane_period = std::max(graph.lane_period, period);
  if (!graph.uses_lanes || period > graph.record_period) return nullptr;
  const std::optional<LanePolynomial>& lanes = approximations.GetLanes(
      GetSeries(polynomial), call.tolerance - polynomial.error.parts[kApproximation]);
  return lanes ? &*lanes : nullptr;
}

// The node u. It centers each padding position that would leave the domain.
GraphNode MakeVariable(const Graph& graph, NodeId argument, size_t length,
                       const NormalizedPolynomial& polynomial) {
  const Interval& domain = polynomial.domain;
  GraphNode node{.terms = {{1 / domain.GetRadius(), argument}}, .starts_region = true};
  for (size_t position = 0; position < graph.nodes[argument].period; ++position) {
    const Interval& range = graph.nodes[argument].GetRange(position).real;
    const bool is_shifted = polynomial.is_chebyshev && position >= length &&
                            (range.minimum < domain.minimum || range.maximum > domain.maximum);
    node.constants.push_back(-(is_shifted ? range : domain).GetCenter() / domain.GetRadius());
  }
  return node;
}

// Sets the ranges of the polynomial's values and its sensitivity to an error in `variable`.
void AnalyzePolynomial(const NormalizedPolynomial& polynomial, const GraphNode& variable,
                       bool is_real, std::vector<Range>& ranges, Region& region) {
  const std::vector<double>& coefficients = polynomial.coefficients;
  region.gain = 0;
  for (size_t degree = 1; degree < coefficients.size(); ++degree) {
    region.gain += std::abs(coefficients[degree]) * degree;
    region.curvature += std::abs(coefficients[degree]) * std::pow(degree, 4) / 4;
    region.max_error = kMaxArgumentError / (degree * degree);
  }
  if (!is_real) {
    const Interval bounds = Interval().Widen(SumMagnitudes(coefficients));
    ranges = {{bounds, bounds}};
    return;
  }
  ChebyshevSeries series = GetSeries(polynomial);
  region.gain = SeriesRange(DifferentiateSeries(series)).GetRange({-1, 1}).GetMagnitude();
  const SeriesRange series_range(std::move(series));
  std::map<std::pair<double, double>, Interval> cache;
  for (const Range& argument : variable.ranges) {
    const auto [entry, is_new] = cache.try_emplace({argument.real.minimum, argument.real.maximum});
    if (is_new) entry->second = series_range.GetRange(argument.real);
    ranges.push_back({entry->second});
  }
}

// `result` has the region, the ranges and the added error.
NodeId AddPolynomial(const NormalizedPolynomial& polynomial, const FunctionCall& call,
                     const LanePolynomial* lanes, PolynomialBasis& basis, GraphNode result,
                     Graph& graph) {
  GraphNode& variable = graph.nodes[basis.at(1)];
  if (lanes != nullptr) {
    variable.starts_region = false;
    return AddLanes(*lanes, basis.at(1), call.argument_sum, std::move(result), graph);
  }
  // Within the region, the noisy value of u counts as exact.
  variable.magnitude =
      1 + (polynomial.may_overstep ? std::min(result.region->max_error, kMaxArgumentError) : 0);
  GraphNode sum = PolynomialBuilder(polynomial, basis, call.source, graph)
                      .BuildResult(SumMagnitudes(polynomial.coefficients));
  result.terms = std::move(sum.terms);
  result.constants = std::move(sum.constants);
  result.forces_rescale = sum.forces_rescale;
  return graph.AddNode(std::move(result), call.source);
}

// Narrows the ranges of `argument` to those that the expansion has proved. Returns a node with its
// elements whose padding is no wider than they are, by a mask if need be.
NodeId NarrowArgument(const SeriesBounds& bounds, const Interval& hull, const FunctionCall& call,
                      Graph& graph) {
  GraphNode& argument = graph.nodes[call.argument];
  const size_t length = bounds.argument_ranges.size();
  std::vector<Range> ranges;
  bool needs_mask = false;
  for (size_t position = 0; position < argument.period; ++position) {
    Range& range = ranges.emplace_back(argument.GetRange(position));
    if (position < length) {
      range = {range.real.Intersect(
          bounds.argument_ranges[position].Widen(graph.ideal_errors[call.argument].GetTotal()))};
    } else {
      needs_mask |= !range.IsReal() || range.real.GetRadius() > hull.GetRadius();
    }
  }
  argument.magnitude = std::ranges::max(ranges, {}, &Range::GetMagnitude).GetMagnitude();
  argument.ranges = std::move(ranges);
  if (!needs_mask) return call.argument;
  Diagonal mask{.weights = std::vector<double>(length, 1)};
  mask.weights.resize(argument.period);
  return graph.AddNode(
      {.kind = NodeKind::kTransform, .terms = {{1, call.argument}}, .diagonals = {std::move(mask)}},
      call.source);
}

// The node u of a series from ExpandFunctions. It centers all padding that is not within `hull`.
NodeId AddSeriesVariable(const CircuitNode& node, const Interval& domain, const FunctionCall& call,
                         Graph& graph) {
  const std::vector<Interval>& ranges = node.series_bounds->argument_ranges;
  const Interval hull =
      std::accumulate(ranges.begin(), ranges.end(), ranges[0], std::mem_fn(&Interval::Join));
  const NodeId argument = NarrowArgument(*node.series_bounds, hull, call, graph);
  GraphNode variable{.terms = {{1 / domain.GetRadius(), argument}}, .starts_region = true};
  for (size_t position = 0; position < graph.nodes[argument].period; ++position) {
    const Interval& range = graph.nodes[argument].GetRange(position).real;
    const bool is_shifted = position >= node.length && !hull.Contains(range);
    const double shift = is_shifted ? hull.GetCenter() - range.GetCenter() : 0;
    variable.constants.push_back((shift - domain.GetCenter()) / domain.GetRadius());
  }
  return graph.AddNode(std::move(variable), call.source);
}

NodeId LowerSeries(const CircuitNode& node, FunctionCall call, ApproximationCache& approximations,
                   SharedBases& bases, Graph& graph) {
  const SeriesBounds& bounds = *node.series_bounds;
  NormalizedPolynomial polynomial{
      node.coefficients, true, {node.domain_minimum, node.domain_maximum}, {}, bounds.may_overstep};
  TrimZeros(polynomial.coefficients);
  call.tolerance -= node.approximation_error;
  const LanePolynomial* lanes =
      bounds.may_overstep ? nullptr : SelectLanes(polynomial, call, approximations, graph);
  PolynomialBasis own_basis;
  PolynomialBasis& basis =
      bounds.may_overstep || lanes ? own_basis : bases[{call.argument, polynomial.domain}];
  if (basis.empty()) basis[1] = AddSeriesVariable(node, polynomial.domain, call, graph);
  const GraphNode& variable = graph.nodes[basis[1]];
  if (variable.GetOperand() != call.argument) call.argument_sum.reset();
  // The rounding of the graph's constants moves u as noise does.
  const double max_noise = bounds.max_noise - graph.ideal_errors[basis[1]].GetTotal();
  GraphNode result{.region = Region{basis[1], bounds.slope, 0, max_noise}};
  result.region->has_margin = max_noise >= kMinWideMargin && lanes == nullptr;
  const double magnitude = std::cosh(1.0) * SumMagnitudes(polynomial.coefficients);
  std::map<Interval, Interval> padding_ranges;
  for (size_t position = 0; position < variable.period; ++position) {
    if (position < node.length) {
      const double error = bounds.slope * graph.ideal_errors[basis[1]].GetTotal();
      result.ranges.push_back({bounds.result_ranges[position].Widen(error)});
      continue;
    }
    const Interval& range = variable.GetRange(position).real;
    const auto [entry, is_new] = padding_ranges.try_emplace(range, Interval().Widen(magnitude));
    if (is_new && range.GetRadius() == 0 && !bounds.is_slope_local) {
      entry->second = Interval::FromPoint(EvaluateSeries(polynomial.coefficients, range.minimum));
    }
    result.ranges.push_back({entry->second});
  }
  // Covers that evaluation, and the division of the series by the basis polynomials.
  result.added_error.parts[kFloatingPoint] =
      bounds.value_error + 0x1p-50 * (bounds.slope + 16 * magnitude);
  return AddPolynomial(polynomial, call, lanes, basis, std::move(result), graph);
}

}  // namespace

absl::StatusOr<NodeId> LowerFunction(const Circuit& circuit, const FunctionCall& call,
                                     ApproximationCache& approximations, WorkBudget& budget,
                                     SharedBases& bases, Graph& graph) {
  const size_t source = call.source;
  const NodeId argument = call.argument;
  const CircuitNode& node = circuit.nodes[source];
  if (node.series_bounds) return LowerSeries(node, call, approximations, bases, graph);
  const std::vector<Range>& argument_ranges = graph.nodes[argument].ranges;
  const bool is_real = std::all_of(argument_ranges.begin(), argument_ranges.end(),
                                   [](const Range& range) { return range.IsReal(); });
  const auto select_polynomial = [&](double tolerance) {
    return SelectPolynomial(node, graph.nodes[argument], graph.ideal_errors[argument].GetTotal(),
                            tolerance, is_real, approximations);
  };
  KL_ASSIGN_OR_RETURN(NormalizedPolynomial polynomial, select_polynomial(call.tolerance));
  // In lanes, a higher degree costs nothing until it takes another squaring.
  for (int count = 0; graph.uses_lanes && call.is_only_output && count < kMaxRefinementCount;
       ++count) {
    auto closer = select_polynomial(kRefinementRatio * polynomial.error.parts[kApproximation]);
    const auto count_lanes = [](const NormalizedPolynomial& other) {
      return GetLaneCount(other.coefficients.size() - 1);
    };
    if (!closer.ok() || count_lanes(*closer) != count_lanes(polynomial)) break;
    polynomial = *std::move(closer);
  }
  TrimZeros(polynomial.coefficients);
  if (!(SumMagnitudes(polynomial.coefficients) <= kMaxNumber)) {
    return MakeCircuitError("its terms exceed {} on [{:.6g}, {:.6g}]; narrow the inputs' ranges",
                            kMaxNumber, polynomial.domain.minimum, polynomial.domain.maximum);
  }

  Region region{graph.AddNode(MakeVariable(graph, argument, node.length, polynomial), source)};
  budget.Charge(kWorkPerSample * (polynomial.coefficients.size() + kMinSampledDegree) *
                (kFixedSampleCount + graph.nodes[argument].period));
  std::vector<Range> ranges;
  AnalyzePolynomial(polynomial, graph.nodes[region.start], is_real, ranges, region);
  PolynomialBasis basis = {{1, region.start}};
  return AddPolynomial(
      polynomial, call, is_real ? SelectLanes(polynomial, call, approximations, graph) : nullptr,
      basis, {.region = region, .added_error = polynomial.error, .ranges = std::move(ranges)},
      graph);
}

}  // namespace keylease::compiler
