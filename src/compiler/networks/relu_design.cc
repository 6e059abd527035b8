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

constexpr double kMaxSignValue = kMaxGateArgument;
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
// A last stage of degree 3 would not be flat enough.
constexpr size_t kMinLastSegmentDepth = 3;
constexpr size_t kMaxBootstrapCount = 3;
// With fewer, errors would leave the next ReLU's margin. More would be below the noise.
constexpr double kMinReluBits = 10;
constexpr double kMaxReluBits = 28;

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

std::vector<size_t> ListStageDepths(const GateLevels& levels, size_t segment_index) {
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

// Appends `levels`, and each way to append segments to it.
void AddOptions(GateLevels& levels, size_t max_sine_level, std::vector<ActivationOption>& options) {
  std::vector<size_t>& starts = levels.segment_levels;
  const double bits =
      starts.back() >= levels.product_level + kMinLastSegmentDepth ? EstimateReluBits(levels) : 0;
  if (bits >= kMinReluBits) {
    ActivationOption& option =
        options.emplace_back(ActivationOption{{levels}, std::exp2(-std::min(bits, kMaxReluBits))});
    for (size_t index = 0; index < starts.size(); ++index) {
      const size_t end = levels.GetEndLevel(index);
      option.ciphertext_cost += (starts[index] - end) * (starts[index] + end + 1) / 2.0;
      if (index > 0) AddBootstrapCost(starts[index], option);
    }
  }
  if (starts.size() > kMaxBootstrapCount) return;
  // Only the last two bootstraps may give fewer levels than they can.
  if (starts.size() > 2 && starts[starts.size() - 2] < max_sine_level) return;
  for (size_t level = kSineInputLevel + 2; level <= max_sine_level; ++level) {
    starts.push_back(level);
    AddOptions(levels, max_sine_level, options);
    starts.pop_back();
  }
}

}  // namespace

double EstimateReluBits(const GateLevels& levels) {
  double bits = kBaseBits + kSineBits * (levels.segment_levels.size() - 1);
  for (size_t index = 0; index < levels.segment_levels.size(); ++index) {
    for (const size_t depth : ListStageDepths(levels, index)) bits += kStageBits[depth];
  }
  return bits;
}

std::vector<ActivationOption> ListReluOptions(size_t max_sine_level) {
  std::vector<ActivationOption> options;
  for (size_t level = kSineInputLevel; level <= kMaxArgumentLevel; ++level) {
    for (size_t product_level = kMinProductLevel; product_level <= level; ++product_level) {
      GateLevels levels{{level}, product_level};
      AddOptions(levels, max_sine_level, options);
    }
  }
  return SelectEfficientOptions(std::move(options));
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
absl::StatusOr<GateDesign> ReluDesigner::Design(const GateLevels& levels, size_t shared_level) {
  GateDesign design{levels, std::vector<StepSegment>(levels.segment_levels.size())};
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
                            {series, BuildStageProgram(parameters_, shifted, level, depth,
                                                       next_gap ? kArgumentScale : kFactorScale)});
      level += depth;
      next_gap = stage.gap * kArgumentRadius + kArgumentMargin;
    }
    if (index == 0) break;
    // The sine is a stage too. It has the same value at both ends of its arguments.
    const double end_angle = std::asin(std::max(next_gap.value() / kMaxSignValue, kMinRatio));
    const double frequency = (std::numbers::pi - end_angle) / kArgumentRadius;
    KL_ASSIGN_OR_RETURN(
        segment.bootstraps,
        DesignSines(keys_, CanShareSineLevel(level, shared_level) ? shared_level : level,
                    frequency / (2 * std::numbers::pi), kMaxSignValue));
    next_gap = end_angle / frequency + kArgumentMargin;
  }
  design.product_scale = kArgumentScale * kFactorScale;
  design.result_scale = design.product_scale / parameters_.GetPrime(levels.product_level - 1);
  return design;
}

}  // namespace keylease::compiler
