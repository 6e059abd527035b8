#include "compiler/merging/result_split.h"

#include <cmath>
#include <numbers>

#include "compiler/analysis/chebyshev.h"
#include "compiler/analysis/noise_model.h"
#include "compiler/passes/acceptance.h"
#include "compiler/passes/stage_builder.h"
#include "plan/basis.h"
#include "plan/merge/split.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// The padding exceeds what the mask leaves of other jobs' values by this factor, in the root mean
// square.
constexpr double kMinPaddingRatio = 0x1p15;
// For the mask's rounding, and the noise of the division and of a compaction.
constexpr double kModulusReserve = 1.05;

// The mask has 2 * record_capacity coefficients, whose rounding has the variance 1/12.
double GetMinMaskScale(size_t record_capacity) {
  return std::exp2(std::ceil(std::log2(kMinPaddingRatio * std::sqrt(record_capacity / 6.0))));
}

// SEAL decodes only at a scale below the modulus.
double GetScaledMagnitude(const ckks::Parameters& parameters, double magnitude) {
  return std::max(magnitude, parameters.IsCatalogPool() ? 0 : 1.0);
}

// The client divides the product with the mask by that very mask, so the source's error stays as
// it is. Only what the split adds afterwards grows by that division.
OutputError BoundSplitError(const ckks::Parameters& parameters, const SplitSource& source,
                            const ResultSplit& split) {
  const NoiseModel model(parameters);
  const double mask_error = plan::GetMaskErrorBound(source.record_capacity, split.mask_scale);
  const Noise division = split.primes == source.primes ? Noise{} : model.GetRoundingNoise();
  const double division_bound = division.bound / split.scale;
  const double encoding_bound = model.GetEncodingBound() / split.scale;
  OutputError output = source.error;
  output.magnitude = std::numbers::sqrt2 * split.padding_magnitude +
                     mask_error * source.error.magnitude + division_bound + encoding_bound;
  double bound_gain = source.lane_weights.empty() ? 1 : SumMagnitudes(source.lane_weights);
  bound_gain /= 1 - mask_error;
  // For the mask on the worker and on the client, for the padding, and for the decoding.
  const double floating_point_bound = 4 * ckks::kEncoderRelativeError * output.magnitude;
  output.error.parts[kRescaling] += bound_gain * division_bound;
  output.error.parts[kConstantEncoding] += bound_gain * encoding_bound;
  output.error.parts[kFloatingPoint] += bound_gain * floating_point_bound;
  output.noise_bound += bound_gain * (division_bound + encoding_bound + floating_point_bound);
  const double variance = (division.variance + model.GetSlotVariance(1) / 12) / 2;
  output.noise_stddev =
      std::hypot(output.noise_stddev, bound_gain * std::sqrt(variance) / split.scale);
  if (!(std::log2(2 * split.scale * output.magnitude) < parameters.GetModulusBits(split.primes))) {
    output.error.parts[kRescaling] = INFINITY;
  }
  return output;
}

}  // namespace

double GetSplitHeadroom(size_t record_capacity) {
  return GetMinMaskScale(record_capacity) * std::numbers::sqrt2 * kModulusReserve;
}

double GetSplitMagnitude(const Graph& graph, NodeId id, double min_magnitude) {
  if (!graph.splits_results) return 0;
  if (graph.nodes[id].kind == NodeKind::kLaneSum) id = graph.nodes[id].GetOperand();
  return GetSplitHeadroom(graph.GetResultCapacity()) *
         std::max(graph.nodes[id].magnitude, min_magnitude);
}

std::optional<ResultSplit> SelectSplit(const Circuit& circuit, const ckks::Parameters& parameters,
                                       const SplitSource& source) {
  const double padded_magnitude =
      GetScaledMagnitude(parameters, std::numbers::sqrt2 * source.error.magnitude);
  // A power of two scales the mask's coefficients without rounding.
  ResultSplit split{
      .mask_scale =
          std::exp2(std::floor(parameters.GetModulusBits(source.primes) -
                               std::log2(2 * kModulusReserve * source.scale * padded_magnitude))),
      .padding_magnitude = source.error.magnitude};
  if (!(split.mask_scale >= GetMinMaskScale(source.record_capacity)) ||
      !std::isnormal(split.mask_scale * source.scale) || !(split.padding_magnitude > 0)) {
    return std::nullopt;
  }
  // The first primes of a pool are its widest, and need not be among the source's.
  for (size_t count = 1; count <= source.primes.GetCount(); ++count) {
    split.primes =
        count < source.primes.GetCount() ? ckks::PrimeSet::MakePrefix(count) : source.primes;
    split.scale = source.scale * split.mask_scale *
                  ckks::GetScaleFactor(parameters, source.primes, split.primes);
    split.error = BoundSplitError(parameters, source, split);
    if (IsAcceptable(circuit, split.error, parameters.GetRingDegree())) break;
  }
  return split;
}

std::vector<ResultSplit> SplitOutputs(const Circuit& circuit, const Graph& graph,
                                      const Program& program, const ckks::Parameters& parameters,
                                      Verification& verification) {
  std::vector<ResultSplit> splits;
  for (size_t index = 0; index < program.outputs.size() && !verification.unbounded_node; ++index) {
    const v1::PlanValue& value = program.values[program.outputs[index]];
    SplitSource source{.primes = plan::GetBasis(parameters, value).data,
                       .scale = value.scale(),
                       .record_capacity = graph.GetResultCapacity(),
                       .error = verification.outputs[index]};
    const GraphNode& node = graph.nodes[graph.outputs[index].node];
    if (node.kind == NodeKind::kLaneSum) {
      for (const Diagonal& lane : node.diagonals) source.lane_weights.push_back(lane.weights[0]);
    }
    if (const std::optional<ResultSplit> split = SelectSplit(circuit, parameters, source)) {
      verification.outputs[index] = splits.emplace_back(*split).error;
    } else {
      verification.unbounded_node = graph.outputs[index].node;
    }
  }
  return splits;
}

std::vector<v1::OutputSplit> AppendScalingStage(const ckks::Parameters& parameters,
                                                std::span<const ResultSplit> splits,
                                                std::vector<uint32_t>& values, v1::Plan& plan) {
  StageBuilder stage(parameters, plan.stages().rbegin()->name(), plan);
  std::vector<v1::OutputSplit> descriptions(splits.size());
  for (size_t index = 0; index < splits.size(); ++index) {
    const ResultSplit& split = splits[index];
    descriptions[index].set_source_value(values[index]);
    descriptions[index].set_mask_scale(split.mask_scale);
    descriptions[index].set_padding_magnitude(split.padding_magnitude);
    values[index] = stage.AddDivision(stage.RaiseScale(values[index], split.mask_scale),
                                      split.primes, split.scale);
  }
  std::move(stage).Finish(values);
  return descriptions;
}

v1::Plan ExtractSharedStages(const v1::Plan& draft) {
  v1::Plan merged_plan;
  *merged_plan.mutable_parameters() = draft.parameters();
  merged_plan.set_records_per_chunk(plan::GetRecordCapacity(draft));
  merged_plan.set_chunks_per_part(1);
  merged_plan.set_max_error(draft.max_error());
  merged_plan.set_error_bound(draft.error_bound());
  *merged_plan.mutable_outputs() = draft.outputs();
  *merged_plan.mutable_values() = draft.values();
  *merged_plan.mutable_constants() = draft.constants();
  *merged_plan.mutable_stages() = draft.stages();
  merged_plan.mutable_stages()->RemoveLast();
  for (v1::Stage& stage : *merged_plan.mutable_stages()) stage.set_is_per_batch(true);
  return merged_plan;
}

}  // namespace keylease::compiler
