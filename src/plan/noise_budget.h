// The noise that protects decrypted values, and the share of a secret's budget that a job spends.
//
// A decryption that becomes known together with its exact result reveals something about the
// secret. The client therefore adds Gaussian noise before it rounds. See docs/compiler.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// The client rejects samples of the added noise beyond this many standard deviations.
inline constexpr double kMaxAddedNoiseStddevs = 5;
// The compiler refuses a plan whose safe output count is lower.
inline constexpr double kMinSafeOutputCount = 0x1p30;

struct AddedNoise {
  double stddev = 0;
  double rounding_grid = 0;
};

// Spends what `max_error` leaves above `unrounded_error_bound` on noise and on a grid of at most 1%
// of `max_error`. Both are zero if nothing is left.
AddedNoise SelectAddedNoise(double max_error, double unrounded_error_bound);

// The outputs that can become known with their exact results before half of the secret's variance
// is gone: the ring degree times the squared ratio of the two deviations, at most 2^62.
double ComputeSafeOutputCount(uint32_t ring_degree, double added_noise_stddev,
                              double decryption_noise_stddev);
double GetSafeOutputCount(const v1::Plan& plan, const v1::PlanOutput& output);
// The least over the outputs, those of merged plans included.
double GetSafeOutputCount(const v1::Plan& plan);

// The least ratio of the added deviation to the worst-case noise that gives 30 bits of statistical
// security over `max_published_outputs` outputs.
double GetFloodingFactor(uint64_t max_published_outputs);

// Derives each output's added noise, grid and error bound from `max_error`.
// Returns INVALID_ARGUMENT if an output's decryption error leaves no room below `max_error`.
absl::Status DeriveAddedNoise(double max_error, v1::Plan& plan);

// What one job's outputs spend of one secret under the plan's parameters.
struct NoiseSpending {
  // Empty for the generation's secret.
  std::string switch_target;
  uint64_t output_count = 0;
  // Of the safe output count. The fractions of all finished jobs under the secret add up.
  double budget_fraction = 0;
  // Of `max_published_outputs`, or zero without `publish`. The fractions of all accepted jobs under
  // the secret must add up to at most 1.
  double published_fraction = 0;
};

// The first entry is for the generation's secret and counts all outputs, because a switched output
// carries noise of both secrets. One entry per switch target follows.
std::vector<NoiseSpending> GetNoiseSpending(const v1::Plan& plan, uint64_t record_count);

}  // namespace keylease::plan
