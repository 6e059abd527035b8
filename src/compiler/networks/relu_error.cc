// The step is a chain of odd functions. Going backward, each cell of a grid gets enclosures of what
// the rest of the chain does to an argument whose real part is in that cell: it is the join over
// the cells that the cell's image meets, after that image is widened by the function's noise.
// A forward pass before it finds the cells that an argument can reach, and bounds the imaginary
// part in each. That moves the real part only in second order.

#include "compiler/networks/relu_error.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>
#include <ranges>

namespace keylease::compiler {
namespace {

// The cells cover [0, kMaxArgument]. Their width is relative near zero, where the chain is steep.
constexpr double kMaxArgument = 1 - 0x1p-7;
constexpr double kFirstCellWidth = 0x1p-32;
constexpr double kRelativeCellWidth = 0x1p-7;
constexpr double kMaxCellWidth = 0x1p-12;
// Of Clenshaw's recurrence and of a derivative's coefficients, up to degree 31, relative to the
// sum of the coefficients' magnitudes.
constexpr double kSeriesError = 0x1p-42;
// Covers the floating-point error of sums and products of bounds.
constexpr double kBoundMargin = 1 + 0x1p-30;

const std::vector<double>& GetCellBoundaries() {
  static const std::vector<double> kBoundaries = [] {
    std::vector<double> boundaries = {0, kFirstCellWidth};
    while (boundaries.back() < kMaxArgument) {
      const double last = boundaries.back();
      const double width =
          std::min(std::ldexp(kRelativeCellWidth, std::ilogb(last)), kMaxCellWidth);
      boundaries.push_back(last + width);
    }
    return boundaries;
  }();
  return kBoundaries;
}

size_t GetCellCount() { return GetCellBoundaries().size() - 1; }

Interval GetCell(size_t index) {
  return {GetCellBoundaries()[index], GetCellBoundaries()[index + 1]};
}

// Requires 0 <= argument < kMaxArgument.
size_t FindCell(double argument) {
  return std::ranges::upper_bound(GetCellBoundaries(), argument) - GetCellBoundaries().begin() - 1;
}

// Per cell, bounds the imaginary part of an argument whose real part or its negative is in the
// cell. Zero if no argument reaches the cell.
using ImaginaryBounds = std::vector<double>;

// One function of the chain, on one cell that an argument reaches, without the function's own
// noise.
struct CellImage {
  // Of the real part.
  Interval values;
  Interval slopes;
  double imaginary_bound = 0;
};

struct Link {
  std::vector<std::optional<CellImage>> images;
  // What the function adds to its complex result.
  ckks::SlotError noise;
};

// For the next function. No value if a result may leave the cells.
std::optional<ImaginaryBounds> BoundImaginaryParts(const Link& link) {
  ImaginaryBounds bounds(GetCellCount());
  for (const std::optional<CellImage>& image : link.images) {
    if (!image) continue;
    const Interval values = image->values.Widen(link.noise.bound);
    const double bound = image->imaginary_bound + link.noise.bound;
    if (!(values.GetMagnitude() < kMaxArgument && bound <= 1)) return std::nullopt;
    const size_t last = FindCell(values.GetMagnitude());
    for (size_t index = FindCell(std::max({values.minimum, -values.maximum, 0.0})); index <= last;
         ++index) {
      bounds[index] = std::max(bounds[index], bound);
    }
  }
  return bounds;
}

// What a series' nodes add to its value at the decrypted argument. BoundPolynomialError holds for
// real arguments. By Bernstein's lemma, a polynomial of degree d is at most rho^d times as large on
// the ellipse of parameter rho, and each term of that bound is a product of at most three such.
ckks::SlotError BoundNodeNoise(const NetworkKeyShapes& keys, const StepStage& stage,
                               double constant, const ImaginaryBounds& imaginary_bounds) {
  const ckks::TargetFunction target{
      [&](long double argument) { return constant + EvaluateSeries(stage.series, argument); },
      kSeriesError * SumMagnitudes(stage.series), [](size_t) { return 0; }};
  const ckks::PolynomialError error = BoundPolynomialError(
      keys.GetParameters(), stage.program, target, ListNodeNoise(keys, stage.program));
  double axis = 1;
  for (size_t index = 0; index < GetCellCount(); ++index) {
    const std::complex<double> corner{GetCell(index).maximum, imaginary_bounds[index]};
    axis = std::max(axis, (std::abs(corner - 1.0) + std::abs(corner + 1.0)) / 2 * (1 + 0x1p-50));
  }
  const double growth = std::exp(3.0 * stage.series.size() * std::acosh(axis));
  return {growth * (error.propagated.bound + error.approximation_bound),
          growth * error.propagated.variance};
}

// By the whole Taylor series at each cell's center.
Link MakePolynomialLink(const ChebyshevSeries& series, const ckks::SlotError& noise,
                        const ImaginaryBounds& imaginary_bounds) {
  // Entry k is the kth derivative over k factorial.
  std::vector<ChebyshevSeries> terms = {series};
  while (terms.size() < series.size()) {
    ChebyshevSeries term = DifferentiateSeries(terms.back());
    for (double& coefficient : term) coefficient /= terms.size();
    terms.push_back(std::move(term));
  }
  std::vector<double> term_errors;
  term_errors.reserve(terms.size());
  for (const ChebyshevSeries& term : terms)
    term_errors.push_back(kSeriesError * SumMagnitudes(term));
  Link link{std::vector<std::optional<CellImage>>(GetCellCount()), noise};
  for (size_t index = 0; index < GetCellCount(); ++index) {
    const double imaginary_bound = imaginary_bounds[index];
    if (imaginary_bound == 0) continue;
    const double center = GetCell(index).GetCenter();
    const double radius = GetCell(index).GetRadius();
    // Bounds half of the second derivative at any complex argument.
    double curvature = 0;
    for (size_t order = terms.size(); order-- > 2;) {
      const double magnitude = std::abs(EvaluateSeries(terms[order], center)) + term_errors[order];
      curvature = curvature * (radius + imaginary_bound) + order * (order - 1) / 2.0 * magnitude;
    }
    const double slope = EvaluateSeries(terms[1], center);
    const double second_order = curvature * imaginary_bound * imaginary_bound;
    const double value_radius = term_errors[0] + (std::abs(slope) + term_errors[1]) * radius +
                                curvature * radius * radius + second_order;
    const Interval slopes =
        Interval::FromPoint(slope).Widen(term_errors[1] + 2 * curvature * radius);
    link.images[index] = {
        Interval::FromPoint(EvaluateSeries(series, center)).Widen(kBoundMargin * value_radius),
        slopes, kBoundMargin * (slopes.GetMagnitude() * imaginary_bound + second_order)};
  }
  return link;
}

// A bootstrap discards an imaginary part of up to 1.
Link MakeBootstrapLink(const ckks::Parameters& parameters,
                       std::span<const ckks::BootstrapDesign> designs,
                       const ImaginaryBounds& imaginary_bounds) {
  Link link{std::vector<std::optional<CellImage>>(GetCellCount()),
            BoundBootstrapNoise(parameters, designs)};
  const ckks::BootstrapDesign& design = designs.front();
  const double frequency = 2 * std::numbers::pi * design.options.message_ratio;
  for (size_t index = 0; index < GetCellCount(); ++index) {
    if (imaginary_bounds[index] == 0) continue;
    const double center = GetCell(index).GetCenter();
    const double radius = GetCell(index).GetRadius();
    const Interval slopes = Interval::FromPoint(design.GetMaxSlope() * std::cos(frequency * center))
                                .Widen(design.GetMaxSlope() * frequency * radius + kSeriesError);
    link.images[index] = {Interval::FromPoint(design.ComputeResult(center))
                              .Widen(slopes.GetMagnitude() * radius + kSeriesError),
                          slopes};
  }
  return link;
}

// What the rest of the chain gives for the arguments of one cell.
struct CellResult {
  Interval values;
  // The same without noise.
  Interval exact_values;
  Interval slopes;
  double variance = 0;
  bool is_bounded = true;

  void Join(const CellResult& other) {
    *this = {values.Join(other.values), exact_values.Join(other.exact_values),
             slopes.Join(other.slopes), std::max(variance, other.variance),
             is_bounded && other.is_bounded};
  }
};

// A segment tree. Near zero, noise takes an image across thousands of cells.
class CellJoiner {
 public:
  explicit CellJoiner(const std::vector<CellResult>& results) : nodes_(results) {
    nodes_.insert(nodes_.end(), results.begin(), results.end());
    for (size_t index = results.size(); --index > 0;) {
      nodes_[index] = nodes_[2 * index];
      nodes_[index].Join(nodes_[2 * index + 1]);
    }
  }

  // The join of the results for all of `arguments`. The chain is odd.
  CellResult JoinCells(const Interval& arguments) const {
    if (!(arguments.GetMagnitude() < kMaxArgument)) return {.is_bounded = false};
    if (arguments.minimum < 0) {
      CellResult joined = JoinCells({std::max(-arguments.maximum, 0.0), -arguments.minimum});
      joined.values = joined.values * -1;
      joined.exact_values = joined.exact_values * -1;
      if (arguments.maximum > 0) joined.Join(JoinCells({0, arguments.maximum}));
      return joined;
    }
    size_t begin = GetCellCount() + FindCell(arguments.minimum);
    size_t end = GetCellCount() + FindCell(arguments.maximum) + 1;
    CellResult joined = nodes_[begin];
    for (; begin < end; begin /= 2, end /= 2) {
      if (begin % 2 == 1) joined.Join(nodes_[begin++]);
      if (end % 2 == 1) joined.Join(nodes_[--end]);
    }
    return joined;
  }

 private:
  // The children of node i are 2 i and 2 i + 1. The second half has the cells.
  std::vector<CellResult> nodes_;
};

std::vector<CellResult> ComposeLinks(std::span<const Link> links) {
  std::vector<CellResult> results;
  std::optional<CellJoiner> joiner;
  for (const Link& link : links | std::views::reverse) {
    results.clear();
    for (const std::optional<CellImage>& image : link.images) {
      CellResult& result = results.emplace_back(CellResult{.is_bounded = false});
      if (!image) continue;
      const Interval values = image->values.Widen(link.noise.bound);
      result = {values, image->values, {1, 1}};
      if (joiner) {
        result = joiner->JoinCells(values);
        result.exact_values = joiner->JoinCells(image->values).exact_values;
      }
      result.variance += std::pow(result.slopes.GetMagnitude(), 2) * link.noise.variance;
      result.slopes = result.slopes * image->slopes;
    }
    joiner.emplace(results);
  }
  return results;
}

struct Chain {
  std::vector<Link> links;
  // Of the last link's result.
  ImaginaryBounds imaginary_bounds;

  bool TryAppend(Link link) {
    std::optional<ImaginaryBounds> bounds = BoundImaginaryParts(link);
    if (!bounds) return false;
    links.push_back(std::move(link));
    imaginary_bounds = *std::move(bounds);
    return true;
  }
};

std::optional<Chain> MakeChain(const NetworkKeyShapes& keys, const GateDesign& design,
                               WorkBudget& budget) {
  Chain chain{.imaginary_bounds =
                  ImaginaryBounds(FindCell(kMaxGateArgument) + 1, kMaxImaginaryPart)};
  ImaginaryBounds& bounds = chain.imaginary_bounds;
  bounds.resize(GetCellCount());
  for (const StepSegment& segment : design.segments) {
    budget.Charge((segment.bootstraps.size() + segment.stages.size()) * kCertificateWork);
    if (!segment.bootstraps.empty() &&
        !chain.TryAppend(MakeBootstrapLink(keys.GetParameters(), segment.bootstraps, bounds))) {
      return std::nullopt;
    }
    for (const StepStage& stage : segment.stages) {
      for (size_t order = 0; order < stage.series.size(); order += 2) {
        if (stage.series[order] != 0) return std::nullopt;
      }
      const bool is_last = &stage == &design.segments.back().stages.back();
      const ckks::SlotError noise = BoundNodeNoise(keys, stage, is_last ? 0.5 : 0, bounds);
      if (!chain.TryAppend(MakePolynomialLink(stage.series, noise, bounds))) return std::nullopt;
    }
  }
  return chain;
}

}  // namespace

// With t the step less 1 / 2, the result at x >= 0 is x (1 / 2 + t), and that at -x is
// -x (1 / 2 - t). Both differ from the ReLU by x (t - 1 / 2).
std::optional<ActivationError> BoundReluError(const NetworkKeyShapes& keys,
                                              const GateDesign& design, WorkBudget& budget) {
  const std::optional<Chain> chain = MakeChain(keys, design, budget);
  if (!chain) return std::nullopt;
  const std::vector<CellResult> results = ComposeLinks(chain->links);
  ActivationError error;
  Interval exact_offsets;
  double slope_radius = 0;
  double step_magnitude = 0;
  const Interval negative_half = Interval::FromPoint(-0.5);
  for (size_t index = 0; index <= FindCell(kMaxGateArgument); ++index) {
    const CellResult& result = results[index];
    if (!result.is_bounded) return std::nullopt;
    const Interval cell = GetCell(index);
    error.offsets = error.offsets.Join(cell * (result.values + negative_half));
    exact_offsets = exact_offsets.Join(cell * (result.exact_values + negative_half));
    slope_radius = std::max(slope_radius, (result.values + cell * result.slopes).GetMagnitude());
    error.variance = std::max(error.variance, cell.maximum * cell.maximum * result.variance);
    step_magnitude = std::max(step_magnitude, 0.5 + result.values.GetMagnitude());
  }
  const ckks::SlotError product = GetProductNoise(keys, design);
  const double imaginary_bound = GetMaxMagnitude(chain->imaginary_bounds);
  // The last term covers the rounding of the scales, of the shift, and of this function.
  const double product_error = product.bound + kMaxImaginaryPart * imaginary_bound + kSeriesError;
  error.offsets = error.offsets.Widen(product_error);
  error.approximation_bound = std::min(exact_offsets.GetRadius(), error.offsets.GetRadius());
  error.magnitude = (kMaxGateArgument + kMaxImaginaryPart) * (step_magnitude + imaginary_bound) +
                    product_error + error.offsets.GetMagnitude();
  error.slopes = Interval::FromPoint(0.5).Widen(slope_radius);
  error.variance += product.variance;
  if (!std::isfinite(error.magnitude + error.variance + slope_radius)) return std::nullopt;
  return error;
}

}  // namespace keylease::compiler
