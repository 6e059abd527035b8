#include "compiler/functions/minimax.h"

#include <bit>
#include <numbers>

namespace keylease::compiler {
namespace {

constexpr size_t kMinCellCount = 512;
constexpr size_t kMaxCellCount = size_t{1} << 20;
constexpr size_t kFitOversampling = 16;
constexpr int kMaxExchangeCount = 24;
// The exchange ends once the error is at most this multiple of its lower bound.
constexpr double kConvergenceRatio = 1.01;
// Of the error at the grid's points: what the chords of the polynomial and of the function may add.
constexpr double kChordShare = 0.02;
constexpr int kMaxBisectionCount = 16;
// A cell has a kink if its slopes vary this many times as much as those of the cells nearby.
constexpr double kKinkRatio = 8;
constexpr size_t kMaxKinkCount = 64;
// Relative to the sum of all coefficients.
constexpr double kRoundingNoise = 0x1p-46;

double GetAngle(size_t index, size_t cell_count) { return std::numbers::pi * index / cell_count; }

// A function of the angle t, with x = center + radius cos t.
class AngularFunction {
 public:
  AngularFunction(const UnivariateFunction& function, const Interval& domain, WorkBudget& budget)
      : function_(function), domain_(domain), budget_(budget) {}

  Interval EncloseValue(double angle) const { return Enclose(angle, angle).value; }

  // Bounds the distance from the chord: a quarter of the length times the width of the slopes. That
  // holds across kinks. The width of the values bounds it where a slope is infinite.
  double BoundChordDistance(double begin, double end) const {
    const Enclosure cell = Enclose(begin, end);
    if (!std::isfinite(cell.slope.GetRadius())) return 2 * cell.value.GetRadius();
    Interval sines = Interval::FromPoint(std::sin(begin)).Join(Interval::FromPoint(std::sin(end)));
    if (begin < std::numbers::pi / 2 && end > std::numbers::pi / 2) sines.maximum = 1;
    const Interval slopes = RoundOutward(cell.slope * sines.Widen(0x1p-50) * domain_.GetRadius());
    return std::min(2 * cell.value.GetRadius(), (end - begin) * slopes.GetRadius() / 2);
  }

 private:
  Enclosure Enclose(double begin, double end) const {
    budget_.Charge(function_.GetWork());
    const Interval offsets = Interval{std::cos(end), std::cos(begin)} * domain_.GetRadius();
    return function_.Enclose((offsets + Interval::FromPoint(domain_.GetCenter()))
                                 .Widen(0x1p-50 * domain_.GetMagnitude()));
  }

  const UnivariateFunction& function_;
  const Interval domain_;
  WorkBudget& budget_;
};

// The error of a polynomial peaks at a kink, so the exchange needs samples there.
void AddKinks(const AngularFunction& function, size_t cell_count, std::vector<FitSample>& samples) {
  std::vector<double> distances(cell_count);
  for (size_t cell = 0; cell < cell_count; ++cell) {
    distances[cell] = function.BoundChordDistance(samples[cell].angle, samples[cell + 1].angle);
  }
  for (size_t cell = 0; cell < cell_count && samples.size() <= cell_count + kMaxKinkCount; ++cell) {
    const double nearby = std::max(cell < 2 ? 0 : distances[cell - 2],
                                   cell + 2 < cell_count ? distances[cell + 2] : 0);
    if (!(distances[cell] > kKinkRatio * nearby)) continue;
    double begin = samples[cell].angle;
    double end = samples[cell + 1].angle;
    for (int count = 0; count < kMaxBisectionCount; ++count) {
      const double middle = (begin + end) / 2;
      const bool is_in_first_half =
          function.BoundChordDistance(begin, middle) > function.BoundChordDistance(middle, end);
      (is_in_first_half ? end : begin) = middle;
    }
    if (begin == samples[cell].angle || end == samples[cell + 1].angle) continue;
    samples.push_back({begin, function.EncloseValue(begin).GetCenter()});
  }
  std::ranges::sort(samples, {}, &FitSample::angle);
}

std::vector<double> ListErrors(const ChebyshevSeries& series, const std::vector<FitSample>& samples,
                               size_t cell_count) {
  const std::vector<double> values = EvaluateOnGrid(series, cell_count);
  std::vector<double> errors;
  errors.reserve(samples.size());
  for (const FitSample& sample : samples) {
    errors.push_back(sample.value - (sample.grid_index < 0
                                         ? EvaluateSeries(series, std::cos(sample.angle))
                                         : values[sample.grid_index]));
  }
  return errors;
}

// The indices of at most `count` alternating extrema of `errors`, the largest included.
std::vector<size_t> SelectReference(const std::vector<double>& errors, size_t count) {
  const auto get_size = [&](size_t index) { return std::abs(errors[index]); };
  std::vector<size_t> extrema = {0};
  for (size_t index = 1; index < errors.size(); ++index) {
    if ((errors[index] > 0) != (errors[extrema.back()] > 0)) {
      extrema.push_back(index);
    } else if (get_size(index) > get_size(extrema.back())) {
      extrema.back() = index;
    }
  }
  // So many sign changes are rounding noise.
  if (extrema.size() > 4 * count) return {};
  while (extrema.size() > count) {
    auto smallest = std::ranges::min_element(extrema, {}, get_size);
    if (extrema.size() == count + 1 || smallest == extrema.begin() ||
        smallest + 1 == extrema.end()) {
      extrema.erase(get_size(extrema.front()) < get_size(extrema.back()) ? extrema.begin()
                                                                         : extrema.end() - 1);
      continue;
    }
    if (get_size(smallest[-1]) < get_size(smallest[1])) --smallest;
    extrema.erase(smallest, smallest + 2);
  }
  return extrema;
}

// Up to a common factor, the reciprocal product of each point's distances to the others.
std::vector<double> ComputeBarycentricWeights(const std::vector<double>& points) {
  constexpr size_t kFactorsPerNormalization = 24;
  std::vector<double> weights(points.size(), 1);
  std::vector<int> exponents(points.size());
  for (size_t other = 0; other < points.size(); ++other) {
    const double own_weight = weights[other];
    const double point = points[other];
    for (size_t index = 0; index < points.size(); ++index) weights[index] *= points[index] - point;
    weights[other] = own_weight;
    if (other % kFactorsPerNormalization != 0) continue;
    for (size_t index = 0; index < points.size(); ++index) {
      int exponent = 0;
      weights[index] = std::frexp(weights[index], &exponent);
      exponents[index] += exponent;
    }
  }
  const int least_exponent = std::ranges::min(exponents);
  for (size_t index = 0; index < points.size(); ++index) {
    weights[index] = std::ldexp(1 / weights[index], least_exponent - exponents[index]);
  }
  return weights;
}

// Sets `series` to the polynomial whose errors at `points` alternate with one magnitude, and
// returns that magnitude. No polynomial of this degree has a smaller maximum error.
double LevelErrors(const std::vector<double>& points, std::vector<double> values,
                   ChebyshevSeries& series) {
  const std::vector<double> weights = ComputeBarycentricWeights(points);
  double level = 0;
  for (size_t index = 0; index < points.size(); ++index) level += weights[index] * values[index];
  level /= SumMagnitudes(weights);
  const size_t cell_count = std::bit_ceil(series.size());
  std::vector<double> grid(cell_count + 1);
  for (size_t index = 0; index < grid.size(); ++index) {
    grid[index] = std::cos(GetAngle(index, cell_count));
  }
  std::vector<double> numerators(grid.size());
  std::vector<double> denominators(grid.size());
  for (size_t source = 0; source < points.size(); ++source) {
    const double weight = weights[source];
    const double value = values[source] - (weight > 0 ? level : -level);
    const double point = points[source];
    for (size_t index = 0; index < grid.size(); ++index) {
      // At one of `points`, the addend makes its term dominate instead of dividing by zero.
      const double factor = weight / (grid[index] - point + 1e-200);
      numerators[index] += factor * value;
      denominators[index] += factor;
    }
  }
  for (size_t index = 0; index < grid.size(); ++index) numerators[index] /= denominators[index];
  const ChebyshevSeries interpolant = InterpolateGrid(numerators);
  std::copy_n(interpolant.begin(), series.size(), series.begin());
  return std::abs(level);
}

// Whether the terms of degree `first_degree`, `first_degree` + 2 and so on are rounding noise.
bool LacksTerms(const ChebyshevSeries& series, size_t first_degree) {
  const double noise = kRoundingNoise * SumMagnitudes(series);
  for (size_t degree = first_degree; degree < series.size(); degree += 2) {
    if (std::abs(series[degree]) > noise) return false;
  }
  return true;
}

// For a linear plus an even function, which is one of T_2(u) with half of the degree.
void ImproveEvenTerms(std::vector<FitSample> samples, size_t cell_count, double negligible_error,
                      WorkBudget& budget, ChebyshevSeries& series) {
  std::erase_if(samples, [](const auto& sample) { return sample.angle > std::numbers::pi / 2; });
  for (FitSample& sample : samples) {
    sample.value -= series[1] * std::cos(sample.angle);
    sample.angle *= 2;
  }
  ChebyshevSeries even_terms(series.size() / 2);
  for (size_t index = 0; index < even_terms.size(); ++index) even_terms[index] = series[2 * index];
  even_terms = ImproveByExchange(even_terms, samples, cell_count / 2, negligible_error, budget);
  for (size_t degree = 0; degree < series.size(); ++degree) {
    if (degree != 1) series[degree] = degree % 2 == 0 ? even_terms[degree / 2] : 0;
  }
}

// An end of a cell, with the value of the polynomial's chord and the function's distance from it.
struct CellEnd {
  double angle = 0;
  double chord_value = 0;
  double error = 0;
};

CellEnd MakeCellEnd(const AngularFunction& function, double angle, double chord_value) {
  const Interval error = function.EncloseValue(angle) + Interval::FromPoint(-chord_value);
  return {angle, chord_value, error.GetMagnitude()};
}

// Bounds the distance between the function and the polynomial's chord, and bisects the cell while
// that bound exceeds the errors at its ends and `known_error` by more than `slack`.
double BoundCell(const AngularFunction& function, const CellEnd& begin, const CellEnd& end,
                 double known_error, double slack, int bisection_count, const WorkBudget& budget) {
  const double end_error = std::max(begin.error, end.error);
  const double bound = end_error + function.BoundChordDistance(begin.angle, end.angle);
  if (bound <= std::max(known_error, end_error) + slack || bisection_count == kMaxBisectionCount ||
      budget.IsExhausted()) {
    return bound;
  }
  const CellEnd middle = MakeCellEnd(function, (begin.angle + end.angle) / 2,
                                     (begin.chord_value + end.chord_value) / 2);
  return std::max(
      BoundCell(function, begin, middle, known_error, slack, bisection_count + 1, budget),
      BoundCell(function, middle, end, known_error, slack, bisection_count + 1, budget));
}

}  // namespace

ChebyshevSeries ImproveByExchange(ChebyshevSeries series, const std::vector<FitSample>& samples,
                                  size_t cell_count, double negligible_error, WorkBudget& budget) {
  ChebyshevSeries best = series;
  double best_error = INFINITY;
  double level = 0;
  for (int count = 0; count < kMaxExchangeCount && !budget.IsExhausted(); ++count) {
    budget.Charge(EstimateGridWork(cell_count) + 2 * series.size() * series.size());
    const std::vector<double> errors = ListErrors(series, samples, cell_count);
    if (!std::isfinite(SumMagnitudes(errors))) break;
    if (const double error = GetMaxMagnitude(errors); error < best_error) {
      best = series;
      best_error = error;
    }
    if (best_error <= std::max(kConvergenceRatio * level, negligible_error)) break;
    std::vector<double> points;
    std::vector<double> values;
    for (const size_t index : SelectReference(errors, series.size() + 1)) {
      points.push_back(std::cos(samples[index].angle));
      values.push_back(samples[index].value);
    }
    if (points.size() <= series.size()) break;
    level = LevelErrors(points, std::move(values), series);
  }
  return best;
}

ChebyshevSeries FitMinimax(const UnivariateFunction& function, const Interval& domain,
                           size_t degree, double negligible_error, WorkBudget& budget) {
  const AngularFunction angular(function, domain, budget);
  const size_t cell_count = std::max(kMinCellCount, kFitOversampling * (degree + 1));
  std::vector<FitSample> samples;
  std::vector<double> values;
  for (size_t index = 0; index <= cell_count; ++index) {
    const double angle = GetAngle(index, cell_count);
    values.push_back(angular.EncloseValue(angle).GetCenter());
    samples.push_back({angle, values.back(), static_cast<int64_t>(index)});
  }
  AddKinks(angular, cell_count, samples);
  // The error of a truncated series alternates often enough for a first reference.
  ChebyshevSeries series = InterpolateGrid(values);
  const bool lacks_even_terms = LacksTerms(series, 2);
  const bool lacks_odd_terms = LacksTerms(series, 3);
  series.resize(degree + 1);
  if (lacks_odd_terms) {
    ImproveEvenTerms(std::move(samples), cell_count, negligible_error, budget, series);
    return series;
  }
  series = ImproveByExchange(series, samples, cell_count, negligible_error, budget);
  for (size_t index = 2; lacks_even_terms && index <= degree; index += 2) series[index] = 0;
  return series;
}

double CertifyError(const UnivariateFunction& function, const Interval& domain,
                    const ChebyshevSeries& series, double negligible_error, WorkBudget& budget) {
  const AngularFunction angular(function, domain, budget);
  std::vector<CellEnd> ends;
  double known_error = negligible_error;
  size_t cell_count = std::max(kMinCellCount, kFitOversampling * std::bit_ceil(series.size()));
  while (ends.size() <= cell_count && !budget.IsExhausted()) {
    budget.Charge(EstimateGridWork(cell_count));
    ends.clear();
    for (const double value : EvaluateOnGrid(series, cell_count)) {
      ends.push_back(MakeCellEnd(angular, GetAngle(ends.size(), cell_count), value));
      known_error = std::max(known_error, ends.back().error);
    }
    while (BoundChordError(series, cell_count) > kChordShare * known_error &&
           cell_count < kMaxCellCount) {
      cell_count *= 2;
    }
  }
  if (budget.IsExhausted() || !std::isfinite(known_error)) return INFINITY;
  const double chord_error = BoundChordError(series, cell_count);
  const double slack = std::max(kChordShare * known_error, chord_error);
  double bound = 0;
  for (size_t cell = 0; cell < cell_count; ++cell) {
    bound = std::max(bound,
                     BoundCell(angular, ends[cell], ends[cell + 1], known_error, slack, 0, budget));
  }
  return bound + chord_error;
}

}  // namespace keylease::compiler
