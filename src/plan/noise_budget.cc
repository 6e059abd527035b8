#include "plan/noise_budget.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::plan {
namespace {

constexpr double kMaxGridShareOfMaxError = 0.01;
// Leaves most of a small remainder to the noise.
constexpr double kMaxGridShareOfRemainder = 0.125;
// Covers the floating-point error of the noise and of the grid.
constexpr double kRelativeMargin = 0x1p-20;
constexpr double kMaxSafeOutputCount = 0x1p62;
constexpr double kStatisticalSecurityBits = 30;
// The standard normal density at kMaxAddedNoiseStddevs, rounded up.
constexpr double kDensityAtTruncation = 1.5e-6;
// The least ratio of a stored bound on random noise to the deviation of that noise's real part.
constexpr double kMinBoundToStddevRatio = 32 * std::numbers::sqrt2;

constexpr std::string_view kAddedNoiseSource = "added noise";
constexpr std::string_view kRoundingSource = "output rounding";

// For a plan that states no deviation. Its bound adds the sources linearly, so this is too large.
double EstimateNoiseStddev(const v1::PlanOutput& output) {
  double bound = output.unrounded_error_bound();
  for (const v1::ErrorContribution& contribution : output.error_contributions()) {
    if (contribution.source() == "approximation") bound -= contribution.bound();
  }
  return bound / kMinBoundToStddevRatio;
}

void SetContribution(std::string_view source, double bound, v1::PlanOutput& output) {
  auto& contributions = *output.mutable_error_contributions();
  const auto found = std::find_if(contributions.begin(), contributions.end(),
                                  [&](const auto& entry) { return entry.source() == source; });
  v1::ErrorContribution& contribution =
      found == contributions.end() ? *contributions.Add() : *found;
  contribution.set_source(std::string(source));
  contribution.set_bound(bound);
}

// A result that does not depend on the noise reveals nothing, and so gets no added noise.
absl::Status DescribeExactOutput(double max_error, v1::PlanOutput& output) {
  if (!(2 * output.unrounded_error_bound() < output.exact_resolution())) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "output {} has the error bound {}, which is not below half of its resolution {}",
            QuoteText(output.name()), output.unrounded_error_bound(), output.exact_resolution()));
  }
  output.set_added_noise_stddev(0);
  output.set_rounding_grid(output.exact_resolution());
  output.set_error_bound(max_error);
  output.clear_error_contributions();
  return absl::OkStatus();
}

absl::Status DeriveOutputNoise(double max_error, v1::PlanOutput& output) {
  for (v1::PlanOutput& block : *output.mutable_blocks()) {
    KL_RETURN_IF_ERROR(DeriveOutputNoise(max_error, block));
    block.clear_error_contributions();
  }
  if (output.exact_resolution() > 0) return DescribeExactOutput(max_error, output);
  const AddedNoise noise = SelectAddedNoise(max_error, output.unrounded_error_bound());
  if (noise.rounding_grid == 0) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("output {} has the error bound {}, which is not below max_error {}",
                    QuoteText(output.name()), output.unrounded_error_bound(), max_error));
  }
  output.set_added_noise_stddev(noise.stddev);
  output.set_rounding_grid(noise.rounding_grid);
  output.set_error_bound(max_error);
  SetContribution(kRoundingSource, noise.rounding_grid / 2, output);
  SetContribution(kAddedNoiseSource,
                  max_error - output.unrounded_error_bound() - noise.rounding_grid / 2, output);
  return absl::OkStatus();
}

// A job is charged alike whether or not it is merged.
double GetLeastSafeOutputCount(const v1::Plan& plan, int output_index) {
  double count = GetSafeOutputCount(plan, plan.outputs(output_index));
  for (const v1::Plan& merged_plan : plan.merged_plans()) {
    count = std::min(count, GetLeastSafeOutputCount(merged_plan, output_index));
  }
  return count;
}

void AddSpending(const v1::Plan& plan, int output_index, uint64_t row_count,
                 NoiseSpending& spending) {
  const v1::PlanOutput& output = plan.outputs(output_index);
  if (output.exact_resolution() > 0) return;
  const uint64_t output_count = row_count * output.minimum_size();
  spending.output_count += output_count;
  spending.budget_fraction +=
      output_count / std::max(1.0, GetLeastSafeOutputCount(plan, output_index));
  if (plan.max_published_outputs() == 0) return;
  spending.published_fraction =
      static_cast<double>(spending.output_count) / plan.max_published_outputs();
}

}  // namespace

AddedNoise SelectAddedNoise(double max_error, double unrounded_error_bound) {
  const double remainder = (max_error - unrounded_error_bound) * (1 - kRelativeMargin);
  if (!(remainder > 0 && std::isfinite(remainder))) return {};
  const double max_grid =
      std::min(kMaxGridShareOfMaxError * max_error, kMaxGridShareOfRemainder * remainder);
  const double grid = std::pow(10.0, std::floor(std::log10(max_grid)));
  return {(remainder - grid / 2) / kMaxAddedNoiseStddevs, grid};
}

double ComputeSafeOutputCount(uint32_t ring_degree, double added_noise_stddev,
                              double decryption_noise_stddev) {
  if (!(added_noise_stddev > 0)) return 0;
  const double ratio = added_noise_stddev / decryption_noise_stddev;
  return std::floor(std::min(ring_degree * ratio * ratio, kMaxSafeOutputCount));
}

double GetSafeOutputCount(const v1::Plan& plan, const v1::PlanOutput& output) {
  if (output.exact_resolution() > 0) return kMaxSafeOutputCount;
  return ComputeSafeOutputCount(plan.parameters().ring_degree(), output.added_noise_stddev(),
                                output.decryption_noise_stddev());
}

double GetSafeOutputCount(const v1::Plan& plan) {
  double count = kMaxSafeOutputCount;
  for (int index = 0; index < plan.outputs_size(); ++index) {
    count = std::min(count, GetLeastSafeOutputCount(plan, index));
  }
  return count;
}

// The first term is that of Li, Micciancio, Schultz and Sorrell for Gaussian flooding. The second
// bounds the chance that any output falls where only one of two shifted truncations has mass.
double GetFloodingFactor(uint64_t max_published_outputs) {
  const double weight = max_published_outputs * std::exp2(kStatisticalSecurityBits);
  return std::max(std::sqrt(12 * weight), kDensityAtTruncation * weight);
}

absl::Status DeriveAddedNoise(double max_error, v1::Plan& plan) {
  for (v1::PlanOutput& output : *plan.mutable_outputs()) {
    if (plan.max_error() == 0 && output.decryption_noise_stddev() == 0) {
      output.set_decryption_noise_stddev(EstimateNoiseStddev(output));
    }
    KL_RETURN_IF_ERROR(DeriveOutputNoise(max_error, output));
  }
  for (v1::Plan& merged_plan : *plan.mutable_merged_plans()) {
    KL_RETURN_IF_ERROR(DeriveAddedNoise(max_error, merged_plan));
  }
  plan.set_error_bound(max_error);
  return absl::OkStatus();
}

std::vector<NoiseSpending> GetNoiseSpending(const v1::Plan& plan, uint64_t record_count) {
  const uint64_t row_count = plan.is_per_batch() ? 1 : record_count;
  std::vector<NoiseSpending> spendings(1);
  for (int index = 0; index < plan.outputs_size(); ++index) {
    const v1::PlanOutput& output = plan.outputs(index);
    AddSpending(plan, index, row_count, spendings.front());
    if (output.switch_target().empty()) continue;
    auto target = std::find_if(spendings.begin(), spendings.end(), [&](const auto& spending) {
      return spending.switch_target == output.switch_target();
    });
    if (target == spendings.end()) target = spendings.insert(target, {output.switch_target()});
    AddSpending(plan, index, row_count, *target);
  }
  return spendings;
}

}  // namespace keylease::plan
