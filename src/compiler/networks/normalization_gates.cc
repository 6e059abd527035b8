// With v the sum of the squares, a gate's series P interpolates 1 / sqrt(v), and the square of the
// next norm is v P^2. That is a polynomial, so its range is certified whatever the fit. The range
// of v has a fixed width, which the scales dictate, so each factor also moves the next range as far
// from zero as that width allows.

#include "compiler/networks/normalization_gates.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

namespace keylease::compiler {
namespace {

using Real = long double;

constexpr Real kPi = std::numbers::pi_v<Real>;
constexpr size_t kMaxGateCount = 4;
constexpr size_t kMinDepth = 2;
// Beyond these, the noise of a series' argument would change a factor by more than a tenth.
constexpr size_t kMaxDepth = 8;
constexpr size_t kMaxSineDepth = 7;
// The last gate's sine is more linear, so that its series converges faster.
constexpr double kLastMessageRatio = ckks::kDefaultMessageRatio / 2;
// Of the norms between two gates, and of the share of the width that their squares take.
constexpr double kMaxNorm = 2;
constexpr double kWidthShare = 0.99;
// The series of an arcsine of this degree, with its rounding, is within the error.
constexpr size_t kArcsineDegree = 47;
constexpr double kArcsineError = 0x1p-47;
// Relative. It covers the rounding of the scales, and of the bounds' arithmetic.
constexpr double kRoundingError = 0x1p-47;
constexpr size_t kRangeCellsPerTerm = 128;
// For the least norm, whose square is far below the greatest. They are geometric from v's minimum.
constexpr int kCellsPerOctave = 32;
constexpr int kOctaveCount = 32;
// Estimates, with the room that the deviation needs: per unit of ripple, and of a series' argument.
constexpr double kRippleWeight = 2e5;
constexpr double kSineNoise = 0x1p-17;
constexpr double kSeriesNoise = 0x1p-26;

size_t GetDepth(const GateLevels& levels) {
  return levels.segment_levels.back() - (levels.segment_levels.size() == 1) - levels.product_level;
}

// `ratio` is the least norm over the greatest. The relative error of an interpolant of 1 / sqrt(v)
// is at most 1 / T_n at v = 0.
double EstimateExponent(double ratio, size_t depth) {
  return std::ldexp(2 * std::atanh(std::min(ratio, 0.935)), depth);
}

double EstimateNextRatio(double ratio, size_t depth, bool reads_sine) {
  const double exponent = EstimateExponent(ratio, depth) * (reads_sine ? 0.88 : 1);
  const double ripple = 1 / std::cosh(exponent);
  const double noise = std::ldexp(reads_sine ? 0x1p-25 : 0x1p-29, 3 * depth);
  return std::max(1 - ripple, exponent / (1.35 + exponent)) / (1 + std::min(ripple, 0.12)) *
         (1 - noise) / (1 + noise);
}

double EstimateLastError(double ratio, size_t depth, bool reads_sine) {
  double exponent = EstimateExponent(ratio, depth);
  // The arcsine's branch points limit the convergence too.
  if (reads_sine) exponent = std::min(0.97 * exponent, std::ldexp(1.6, depth) + 6);
  const double square = std::pow(std::min(ratio, 0.935), 2);
  return kRippleWeight * (std::exp(-exponent) + 0x1p-44) +
         (reads_sine ? kSineNoise : kSeriesNoise) * (1 - square) / (4 * square * ratio);
}

// Appends each way to continue `prefix` from an argument on `level`.
void AddOptions(const ActivationOption& prefix, size_t level, double ratio, size_t max_sine_level,
                std::vector<ActivationOption>& options) {
  for (const bool reads_sine : {false, true}) {
    if (reads_sine && level <= kSineInputLevel) break;
    for (size_t depth = kMinDepth; depth <= (reads_sine ? kMaxSineDepth : kMaxDepth); ++depth) {
      if (!reads_sine && level < kMinProductLevel + depth + 1) break;
      const size_t product_level =
          reads_sine ? std::min(level, max_sine_level - depth) : level - depth - 1;
      ActivationOption option = prefix;
      GateLevels& levels = option.gates.emplace_back(GateLevels{{level}, product_level});
      // For the square, the product and the two sums over the positions.
      option.ciphertext_cost += 6 * level;
      AddSeriesCost(product_level, depth, option);
      if (reads_sine) {
        levels.segment_levels.push_back(product_level + depth);
        AddBootstrapCost(product_level + depth, option);
      }
      option.error = EstimateLastError(ratio, depth, reads_sine);
      if (option.error < 0.01) options.push_back(option);
      const double next_ratio = EstimateNextRatio(ratio, depth, reads_sine);
      if (option.gates.size() < kMaxGateCount && ratio < 0.9 && next_ratio > ratio) {
        AddOptions(option, product_level - 1, next_ratio, max_sine_level, options);
      }
    }
  }
}

// At the roots of T_n.
ChebyshevSeries InterpolateAtRoots(const std::function<Real(Real)>& function, size_t count) {
  std::vector<Real> sums(count);
  for (size_t point = 0; point < count; ++point) {
    const Real angle = kPi * (point + 0.5L) / count;
    const Real value = function(std::cos(angle)) / count;
    for (size_t order = 0; order < count; ++order) {
      sums[order] += (order == 0 ? 1 : 2) * value * std::cos(order * angle);
    }
  }
  return {sums.begin(), sums.end()};
}

std::vector<Real> MultiplySeries(std::span<const Real> left, const ChebyshevSeries& right) {
  std::vector<Real> product(left.size() + right.size() - 1);
  for (size_t first = 0; first < left.size(); ++first) {
    for (size_t second = 0; second < right.size(); ++second) {
      const Real half = left[first] * right[second] / 2;
      product[first + second] += half;
      product[std::max(first, second) - std::min(first, second)] += half;
    }
  }
  return product;
}

SeriesRange SampleSeries(const ChebyshevSeries& series) {
  return SeriesRange(series, kRangeCellsPerTerm * std::bit_floor(series.size()));
}

// The series itself, by Clenshaw's recurrence in long double.
ckks::TargetFunction MakeSeriesTarget(const ChebyshevSeries& series) {
  return {[&series](Real point) {
            Real current = 0;
            Real previous = 0;
            for (size_t order = series.size() - 1; order > 0; --order) {
              previous = std::exchange(current, series[order] + 2 * point * current - previous);
            }
            return series[0] + point * current - previous;
          },
          0x1p-61L * series.size() * series.size() * SumMagnitudes(series),
          [](size_t) { return 0; }};
}

// What a gate's series gives, for every argument in its range.
struct FactorBounds {
  // Of the exact series, and of the norm of the argument's real part times it.
  Interval values;
  Interval norms;
  // Of the computed factor from the exact series.
  ckks::SlotError error;
};

class NormalizationDesigner {
 public:
  NormalizationDesigner(const NetworkKeyShapes& keys, const Interval& norms, size_t period,
                        WorkBudget& budget)
      : keys_(keys),
        parameters_(keys.GetParameters()),
        rounding_(NoiseModel(parameters_).GetRoundingNoise()),
        period_(period),
        budget_(budget),
        norms_(norms),
        imaginary_norm_(std::sqrt(period) * kMaxImaginaryPart) {}

  std::optional<CertifiedActivation> Run(std::span<const GateLevels> levels) && {
    for (const GateLevels& entry : levels) {
      if (!TryAddGate(entry, &entry == &levels.back())) return std::nullopt;
    }
    return std::move(result_);
  }

 private:
  // Of the range of v, for an argument on `level`.
  double GetWidth(size_t level) const { return parameters_.GetPrime(level - 1) / kArgumentScale; }

  // Of a sum over all positions and their conjugates, on `level` at `scale`, with its division by
  // the special primes. The noise of a step enters the sum once per term that the later steps add.
  // `term` is that of each term.
  ckks::SlotError GetSumNoise(size_t level, double scale, const Noise& term = {}) const {
    const Noise rotation = keys_.GetRotationNoise(level);
    const double count = 2.0 * period_;
    return {count * (rounding_.bound + rotation.bound + term.bound) / scale,
            2 * count * (rounding_.variance + rotation.variance + term.variance) / scale / scale};
  }

  bool TryAddGate(const GateLevels& levels, bool is_last) {
    const size_t level = levels.GetArgumentLevel();
    const double width = GetWidth(level);
    const double min_square = norms_.minimum * norms_.minimum * (1 - kRoundingError);
    if (!(norms_.minimum > 0 &&
          norms_.maximum * norms_.maximum * (1 + kRoundingError) <= min_square + width)) {
      return false;
    }
    GateDesign& gate = result_.gates.emplace_back(
        GateDesign{levels, std::vector<StepSegment>(levels.segment_levels.size()),
                   kArgumentScale * parameters_.GetPrime(levels.product_level - 1), kArgumentScale,
                   -1 - 2 * min_square / width, !is_last});
    // The real part of the sum lacks the squares of the imaginary parts.
    const Noise key = keys_.GetRelinearizationNoise(level);
    const ckks::SlotError sum =
        GetSumNoise(level, kArgumentScale * parameters_.GetPrime(level - 1),
                    {key.bound + rounding_.bound, key.variance + rounding_.variance});
    argument_error_ = {
        sum.bound + rounding_.bound / kArgumentScale +
            2 * (std::pow(imaginary_norm_, 2) + kRoundingError * (min_square + width)) / width,
        sum.variance + rounding_.variance / kArgumentScale / kArgumentScale};
    compute_square_ = [=](Real point) { return min_square + width * (1 + point) / 2; };
    square_series_ = {min_square + width / 2, width / 2};
    if (gate.segments.size() > 1) {
      const double ratio = is_last ? kLastMessageRatio : ckks::kDefaultMessageRatio;
      if (!TryAddBootstrap(ratio, gate)) return false;
      compute_square_ = [=, angle = 2 * kPi * ratio](Real point) {
        return min_square + width * (1 + std::asin(point * std::sin(angle)) / angle) / 2;
      };
      square_series_ = ckks::ComputeChebyshevSeries(compute_square_, kArcsineDegree);
    }
    StepStage& stage = gate.segments.back().stages.emplace_back();
    stage.series = InterpolateAtRoots(
        [&](Real point) { return 1 / std::sqrt(compute_square_(point)); }, 1 << GetDepth(levels));
    const std::optional<FactorBounds> bounds = BuildFactor(gate);
    if (!bounds) return false;
    return is_last ? TryFinish(gate, *bounds) : TryAdvance(gate, *bounds);
  }

  bool TryAddBootstrap(double message_ratio, GateDesign& gate) {
    budget_.Charge(2 * kCertificateWork);
    auto sines = DesignSines(keys_, gate.levels.segment_levels.back(), message_ratio);
    if (!sines.ok() || !(1 + argument_error_.bound <= ckks::kMaxBootstrapOperand)) return false;
    const double slope = sines->front().GetMaxSlope();
    const ckks::SlotError noise = BoundBootstrapNoise(parameters_, *sines);
    argument_error_ = {slope * argument_error_.bound + noise.bound,
                       slope * slope * argument_error_.variance + noise.variance};
    gate.segments.back().bootstraps = *std::move(sines);
    return true;
  }

  // Of v P^2, for a positive P. v rises with the series' argument.
  double BoundLeastSquare(const SeriesRange& factors) const {
    double least = INFINITY;
    Interval cell = Interval::FromPoint(-1);
    for (int index = -kOctaveCount * kCellsPerOctave; index <= kCellsPerOctave; ++index) {
      cell = {cell.maximum, std::exp2(static_cast<double>(index) / kCellsPerOctave) - 1};
      const double square = compute_square_(cell.minimum) - kRoundingError;
      least = std::min(least, square * std::pow(factors.GetRange(cell).minimum, 2));
    }
    return least * (1 - 0x1p-20);
  }

  // Sets the program of the gate's series. No value unless the factor is positive.
  std::optional<FactorBounds> BuildFactor(GateDesign& gate) {
    StepStage& stage = gate.segments.back().stages.back();
    const size_t depth = GetDepth(gate.levels);
    budget_.Charge(EstimateSeriesWork(depth) + 2 * EstimateGridWork(kRangeCellsPerTerm << depth));
    const double scale = gate.product_scale / kArgumentScale / (gate.sums_factor ? 2 * period_ : 1);
    stage.program =
        BuildStageProgram(parameters_, stage.series, gate.levels.product_level, depth, scale);
    std::vector<ckks::SlotError> errors = ListNodeNoise(keys_, stage.program);
    errors.front() = argument_error_;
    const ckks::PolynomialError error =
        BoundPolynomialError(parameters_, stage.program, MakeSeriesTarget(stage.series), errors);
    const SeriesRange factors = SampleSeries(stage.series);
    FactorBounds bounds{factors.GetRange({-1, 1}), {}, error.propagated};
    bounds.error.bound += error.approximation_bound + kRoundingError * bounds.values.maximum;
    const std::vector<Real> square(square_series_.begin(), square_series_.end());
    const std::vector<Real> product =
        MultiplySeries(MultiplySeries(square, stage.series), stage.series);
    Interval squares = SampleSeries({product.begin(), product.end()})
                           .GetRange({-1, 1})
                           .Widen(2 * kArcsineError * SumMagnitudes(square_series_) *
                                  std::pow(SumMagnitudes(stage.series), 2));
    squares.minimum = std::max(squares.minimum, BoundLeastSquare(factors));
    if (!(squares.minimum > 0 && bounds.values.minimum > 2 * bounds.error.bound)) {
      return std::nullopt;
    }
    bounds.norms = {std::sqrt(squares.minimum), std::sqrt(squares.maximum)};
    approximation_bound_ = norms_.maximum * error.approximation_bound;
    return bounds;
  }

  // With the noise that all positions share.
  static Interval BoundScaledNorms(const FactorBounds& bounds) {
    const double error = bounds.error.bound / bounds.values.minimum + kRoundingError;
    return {bounds.norms.minimum * (1 - error), bounds.norms.maximum * (1 + error)};
  }

  // The sum gives all positions the same real factor, so only its own noise and that of the product
  // turn the vector. Unit vectors differ by at most the difference over the lesser norm.
  bool TryAdvance(GateDesign& gate, const FactorBounds& first_bounds) {
    const Interval first_norms = BoundScaledNorms(first_bounds);
    const Interval squares = first_norms.Square();
    const double multiplier =
        std::min(kMaxNorm / first_norms.maximum,
                 std::sqrt(kWidthShare * GetWidth(gate.levels.product_level - 1) /
                           (squares.maximum - squares.minimum)));
    for (double& coefficient : gate.segments.back().stages.back().series) coefficient *= multiplier;
    const std::optional<FactorBounds> bounds = BuildFactor(gate);
    if (!bounds) return false;
    const Interval factors = bounds->values.Widen(bounds->error.bound);
    const Interval norms = BoundScaledNorms(*bounds);
    const ckks::SlotError sum =
        GetSumNoise(gate.levels.product_level, gate.product_scale / kArgumentScale);
    const ckks::SlotError product = GetProductNoise(keys_, gate);
    const double product_norm = std::sqrt(period_) * product.bound;
    const double turn =
        sum.bound / factors.minimum + (product_norm + imaginary_norm_ * sum.bound) / norms.minimum;
    if (!(turn < 0x1p-10)) return false;
    const double margin = 1 / (1 - turn);
    result_.error.offsets = result_.error.offsets.Widen(margin * turn);
    result_.error.variance += margin * margin *
                              (sum.variance / std::pow(factors.minimum, 2) +
                               product.variance / std::pow(norms.minimum, 2));
    imaginary_norm_ =
        imaginary_norm_ * (factors.maximum + sum.bound) + norms_.maximum * sum.bound + product_norm;
    norms_ = {norms.minimum * (1 - turn), norms.maximum * (1 + turn)};
    return true;
  }

  bool TryFinish(const GateDesign& gate, const FactorBounds& bounds) {
    ActivationError& error = result_.error;
    const ckks::SlotError product = GetProductNoise(keys_, gate);
    error.ripple = std::max(bounds.norms.maximum - 1, 1 - bounds.norms.minimum) + kRoundingError +
                   approximation_bound_;
    error.approximation_bound = error.ripple;
    error.offsets =
        error.offsets.Widen(error.ripple + (norms_.maximum + imaginary_norm_) * bounds.error.bound +
                            std::sqrt(period_) * product.bound);
    error.magnitude = 1 + error.offsets.maximum + imaginary_norm_ * bounds.values.maximum;
    error.variance += std::pow(norms_.maximum, 2) * bounds.error.variance + product.variance;
    return std::isfinite(error.magnitude + error.variance);
  }

  const NetworkKeyShapes& keys_;
  const ckks::Parameters& parameters_;
  const Noise rounding_;
  const size_t period_;
  WorkBudget& budget_;
  // Of the real and of the imaginary parts of the current gate's argument.
  Interval norms_;
  double imaginary_norm_;
  // Of the argument of the current series: v as a function of it and as a series, and its error.
  std::function<Real(Real)> compute_square_;
  ChebyshevSeries square_series_;
  ckks::SlotError argument_error_;
  // What the rounded multipliers of that series change in a norm.
  double approximation_bound_ = 0;
  CertifiedActivation result_;
};

}  // namespace

std::vector<ActivationOption> ListNormalizationOptions(const Interval& norms,
                                                       size_t max_sine_level) {
  std::vector<ActivationOption> options;
  for (size_t level = kSineInputLevel + 1; level <= kMaxArgumentLevel; ++level) {
    std::vector<ActivationOption> all_options;
    // The first range of v is as wide as any.
    AddOptions({}, level, norms.minimum / std::hypot(norms.minimum, norms.maximum), max_sine_level,
               all_options);
    std::ranges::move(SelectEfficientOptions(std::move(all_options)), std::back_inserter(options));
  }
  return options;
}

std::optional<CertifiedActivation> DesignNormalization(const NetworkKeyShapes& keys,
                                                       const Interval& norms, size_t period,
                                                       std::span<const GateLevels> levels,
                                                       WorkBudget& budget) {
  return NormalizationDesigner(keys, norms, period, budget).Run(levels);
}

}  // namespace keylease::compiler
