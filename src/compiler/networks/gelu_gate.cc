#include "compiler/networks/gelu_gate.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace keylease::compiler {
namespace {

constexpr size_t kMinDepth = 5;
constexpr size_t kMaxDepth = 11;
// The sine is sin(kSineAngle x) / sin(kSineAngle). Its slope is between these for |x| <= 1.
constexpr long double kSineAngle = 2 * std::numbers::pi_v<long double> * ckks::kDefaultMessageRatio;
constexpr double kMinSineSlope = 0.785;
// Up to kMaxGateArgument, the derivative of a Chebyshev polynomial of the argument or of its sine
// is at most this times its degree, by Bernstein's inequality.
constexpr double kBernsteinFactor = 7;
constexpr double kMaxSlopeError = 0.069;
// Covers the rounding of the scales and of the radius.
constexpr double kRoundingError = 0x1p-42;
// Estimates, with the room that the deviation needs.
constexpr double kSineNoise = 0x1p-22;
constexpr double kSeriesNoise = 0x1p-27;

// Bounds the Chebyshev coefficients beyond `degree` of `curve` of `radius` times u, by Bernstein
// ellipses. The arcsine of u / sqrt(2) is analytic within those whose semi-minor axis is below 1,
// and has no larger imaginary part than its argument. Each ellipse's parameter exceeds 1 + 1 / 64.
double BoundTail(GeluCurve curve, double radius, bool reads_sine, size_t degree) {
  const double slope = reads_sine ? radius * std::sin(kSineAngle) / kSineAngle : radius;
  double tail = INFINITY;
  for (int step = 0; step <= 38; ++step) {
    const double axis = 0.95 * std::pow(0.9, step);
    const double growth = BoundLogMagnitude(curve, slope * axis) - degree * std::asinh(axis);
    tail = std::min(tail, 2 * std::exp(growth) / axis);
  }
  return tail;
}

// The error of the series is a polynomial of `degree`, or of 64, plus a tail whose terms fall as
// above.
double BoundSlopeError(double error, size_t degree) {
  return error * (1 + kBernsteinFactor * (std::max<size_t>(degree, 64) + 66));
}

size_t GetDegree(size_t depth) { return (size_t{1} << depth) - 1; }

// Of one half plus an odd function.
ChebyshevSeries FitSeries(const ckks::TargetFunction& target, size_t depth) {
  const size_t cell_count = size_t{2} << depth;
  std::vector<double> values;
  for (size_t index = 0; index <= cell_count; ++index) {
    values.push_back(target.evaluate(std::cos(std::numbers::pi * index / cell_count)));
  }
  ChebyshevSeries series = InterpolateGrid(values);
  series.resize(GetDegree(depth) + 1);
  for (size_t order = 2; order < series.size(); order += 2) series[order] = 0;
  return series;
}

}  // namespace

std::vector<ActivationOption> ListGeluOptions(GeluCurve curve, double radius,
                                              size_t max_sine_level) {
  std::vector<ActivationOption> options;
  for (size_t depth = kMinDepth; depth <= kMaxDepth; ++depth) {
    for (const bool reads_sine : {false, true}) {
      const double error = 2.5 * BoundTail(curve, radius, reads_sine, GetDegree(depth));
      if (!(BoundSlopeError(error, GetDegree(depth)) <= kMaxSlopeError)) continue;
      for (size_t level = kMinProductLevel;
           level + depth <= (reads_sine ? max_sine_level : kMaxArgumentLevel); ++level) {
        ActivationOption& option = options.emplace_back();
        option.gates = {{{level + depth}, level}};
        option.error = error + (reads_sine ? kSineNoise : kSeriesNoise);
        AddSeriesCost(level, depth, option);
        if (!reads_sine) continue;
        option.gates[0].segment_levels = {std::max(level, kSineInputLevel), level + depth};
        AddBootstrapCost(level + depth, option);
      }
    }
  }
  return SelectEfficientOptions(std::move(options));
}

std::optional<CertifiedActivation> DesignGelu(const NetworkKeyShapes& keys, GeluCurve curve,
                                              double radius, const GateLevels& levels,
                                              WorkBudget& budget) {
  const ckks::Parameters& parameters = keys.GetParameters();
  const bool reads_sine = levels.segment_levels.size() > 1;
  const size_t depth = levels.segment_levels.back() - levels.product_level;
  budget.Charge(EstimateSeriesWork(depth) + 2 * kCertificateWork * reads_sine);
  GateDesign gate{levels, std::vector<StepSegment>(levels.segment_levels.size()),
                  kArgumentScale * kFactorScale};
  gate.result_scale = gate.product_scale / parameters.GetPrime(levels.product_level - 1);
  StepSegment& segment = gate.segments.back();
  ckks::SlotError argument_error{kMaxImaginaryPart};
  if (reads_sine) {
    auto sines = DesignSines(keys, levels.segment_levels.back(), ckks::kDefaultMessageRatio);
    if (!sines.ok()) return std::nullopt;
    segment.bootstraps = *std::move(sines);
    argument_error = BoundBootstrapNoise(parameters, segment.bootstraps);
  }
  const ckks::TargetFunction target{
      [&](long double point) {
        if (reads_sine) point = std::asin(point * std::sin(kSineAngle)) / kSineAngle;
        return EvaluateCurve(curve, radius * point);
      },
      0x1p-58L * (1 + radius),
      [&](size_t degree) { return BoundTail(curve, radius, reads_sine, degree); }};
  StepStage& stage = segment.stages.emplace_back();
  stage.series = FitSeries(target, depth);
  stage.program =
      BuildStageProgram(parameters, stage.series, levels.product_level, depth, kFactorScale);

  // The series is steepest where the argument is small, so the first order of the argument's error
  // passes by the product's slope instead.
  std::vector<ckks::SlotError> errors = ListNodeNoise(keys, stage.program);
  errors.front().bound = argument_error.bound + kRoundingError;
  const ckks::PolynomialError series_error =
      BoundPolynomialError(parameters, stage.program, target, errors);
  const double factor_error = series_error.approximation_bound + series_error.node_bound;
  const double slope_error = BoundSlopeError(series_error.approximation_bound, GetDegree(depth));
  const ckks::SlotError product = GetProductNoise(keys, gate);
  const double argument_gain = (kMaxWeightedDensity + slope_error) / kMinSineSlope +
                               kMaxImaginaryPart * series_error.max_slope;
  const double bound = (kMaxGateArgument + kMaxImaginaryPart) * factor_error +
                       argument_gain * errors.front().bound + product.bound + kRoundingError;
  if (!(slope_error <= kMaxSlopeError && std::isfinite(bound))) return std::nullopt;
  return CertifiedActivation{
      {std::move(gate)},
      {.offsets = {-bound, bound},
       .approximation_bound = kMaxGateArgument * series_error.approximation_bound,
       .magnitude = kMaxGateArgument + kMaxImaginaryPart + bound,
       .slopes = kGeluSlopes.Widen(slope_error),
       .variance = series_error.propagated.variance + product.variance +
                   argument_gain * argument_gain * argument_error.variance}};
}

}  // namespace keylease::compiler
