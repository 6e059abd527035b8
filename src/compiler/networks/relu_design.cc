#include "compiler/networks/relu_design.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <ranges>

#include "ckks/evaluator/evaluator.h"
#include "compiler/functions/approximator.h"

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

constexpr double kStepScale = 0x1p50;
constexpr double kMaxSignValue = kMaxReluArgument;
// A stage maps no argument beyond its gap below this. Closer to zero, a large argument would meet
// the steep parts of all later stages, and its noise with it.
constexpr double kMinRatio = 0.1;
// At each end of a stage's arguments. It covers the certificate's cells and the noise.
constexpr double kArgumentMargin = 0x1p-11;
constexpr double kArgumentRadius = kMaxSignValue + kArgumentMargin;
// The last stage is this much flatter than the ReLU is precise, so that the slopes of the earlier
// stages do not reach the result. Rounding errors allow no less than the minimum.
constexpr double kRippleMarginBits = 6;
constexpr double kMinRipple = 0x1p-33;
// The gaps have the odds 2^(index / kGapsPerOctave), in this range of indices.
constexpr double kGapsPerOctave = 16;
constexpr int kMinGapIndex = -150;
constexpr int kMaxGapIndex = 130;
constexpr size_t kRatioSampleCount = 512;
// By depth, log2 of the slope at zero of a stage for kMinRatio.
constexpr std::array kStageBits = {0.0, 0.0, 1.3, 2.45, 3.5, 4.5};
constexpr double kSineBits = 1.55;
constexpr double kBaseBits = 2.1;

// Ascending. Degree 15 has the fewest products per bit.
std::vector<size_t> ListStageDepths(size_t level_count) {
  if (level_count < 2) return {};
  if (level_count == 5) return {5};
  std::vector<size_t> depths((level_count + 3) / 4);
  for (size_t index = 0; index < depths.size(); ++index) {
    depths[index] = (level_count + index) / depths.size();
  }
  return depths;
}

std::vector<size_t> ListStageDepths(const ReluLevels& levels, size_t segment_index) {
  return ListStageDepths(levels.segment_levels[segment_index] - levels.GetEndLevel(segment_index));
}

// factor * series(u / radius), for an odd series.
ChebyshevSeries ScaleSeries(const ChebyshevSeries& series, double radius, double factor) {
  std::vector<double> values;
  for (size_t index = 0; index <= series.size(); ++index) {
    const double point = std::cos(std::numbers::pi * index / series.size());
    values.push_back(factor * EvaluateSeries(series, point / radius));
  }
  ChebyshevSeries scaled = InterpolateGrid(values);
  scaled.resize(series.size());
  for (size_t order = 0; order < scaled.size(); order += 2) scaled[order] = 0;
  return scaled;
}

ckks::PolynomialProgram BuildProgram(const ckks::Parameters& parameters,
                                     const ChebyshevSeries& series, size_t result_level,
                                     size_t depth, double scale) {
  std::vector<PrimeSet> levels;
  for (size_t level = result_level + depth; level >= result_level; --level) {
    levels.push_back(PrimeSet::MakePrefix(level));
  }
  ckks::PolynomialBuilder builder(parameters, std::move(levels), kArgumentScale,
                                  /*baby_count=*/depth < 4 ? 2 : 4);
  builder.AddSeries(0, series, depth, scale);
  return std::move(builder).Finish();
}

}  // namespace

double EstimateReluBits(const ReluLevels& levels) {
  double bits = kBaseBits + kSineBits * (levels.segment_levels.size() - 1);
  for (size_t index = 0; index < levels.segment_levels.size(); ++index) {
    for (const size_t depth : ListStageDepths(levels, index)) bits += kStageBits[depth];
  }
  return bits;
}

const ReluDesigner::SignStage& ReluDesigner::FindStage(size_t depth, double min_ratio) {
  const auto get_stage = [&](int gap_index) -> const SignStage& {
    const auto [entry, is_new] = stages_.try_emplace({depth, gap_index});
    SignStage& stage = entry->second;
    if (!is_new) return stage;
    stage.gap = 1 / (1 + std::exp2(-gap_index / kGapsPerOctave));
    stage.series = FitSignStage(stage.gap, (size_t{1} << depth) - 1, budget_);
    Interval values{INFINITY, 0};
    for (size_t index = 0; index <= kRatioSampleCount; ++index) {
      const double argument = std::cos(std::acos(stage.gap) * index / kRatioSampleCount);
      values = values.Join(Interval::FromPoint(EvaluateSeries(stage.series, argument)));
    }
    stage.ratio = values.minimum / values.maximum;
    for (double& coefficient : stage.series) coefficient /= values.maximum;
    return stage;
  };
  return get_stage(*std::ranges::partition_point(
      std::views::iota(kMinGapIndex, kMaxGapIndex),
      [&](int gap_index) { return get_stage(gap_index).ratio < min_ratio; }));
}

// From the last stage backward, each stage brings its gap to where the next one is accurate.
absl::StatusOr<ReluDesign> ReluDesigner::Design(const ReluLevels& levels) {
  ReluDesign design{levels, std::vector<StepSegment>(levels.segment_levels.size())};
  const double ripple =
      std::max(std::exp2(-EstimateReluBits(levels) - kRippleMarginBits), kMinRipple);
  std::optional<double> next_gap;
  for (size_t index = design.segments.size(); index-- > 0;) {
    StepSegment& segment = design.segments[index];
    size_t level = levels.GetEndLevel(index);
    for (const size_t depth : ListStageDepths(levels, index) | std::views::reverse) {
      const double ratio = next_gap ? *next_gap / kMaxSignValue : 1 - ripple;
      const SignStage& stage = FindStage(depth, std::max(ratio, kMinRatio));
      const ChebyshevSeries series = ScaleSeries(stage.series, kArgumentRadius,
                                                 next_gap ? kMaxSignValue : 1 / (1 + stage.ratio));
      ChebyshevSeries shifted = series;
      if (!next_gap) shifted[0] = 0.5;
      segment.stages.insert(segment.stages.begin(),
                            {series, BuildProgram(parameters_, shifted, level, depth,
                                                  next_gap ? kArgumentScale : kStepScale)});
      level += depth;
      next_gap = stage.gap * kArgumentRadius + kArgumentMargin;
    }
    if (index == 0) break;
    // The sine is a stage too. It has the same value at both ends of its arguments.
    const double end_angle = std::asin(std::max(next_gap.value() / kMaxSignValue, kMinRatio));
    const double frequency = (std::numbers::pi - end_angle) / kArgumentRadius;
    for (const size_t operand_count : {1, 2}) {
      KL_ASSIGN_OR_RETURN(
          segment.bootstraps.emplace_back(),
          ckks::DesignBootstrap(parameters_,
                                ckks::GetDefaultBootstrapSettings(parameters_.GetRingDegree()),
                                {.operand_count = operand_count,
                                 .output_prime_count = levels.segment_levels[index],
                                 .message_ratio = frequency / (2 * std::numbers::pi),
                                 .input_scale = kArgumentScale,
                                 .output_scale = kArgumentScale,
                                 .amplitude = kMaxSignValue}));
    }
    next_gap = end_angle / frequency + kArgumentMargin;
  }
  design.product_scale = kArgumentScale * kStepScale;
  design.result_scale = design.product_scale / parameters_.GetPrime(levels.product_level - 1);
  return design;
}

}  // namespace keylease::compiler
