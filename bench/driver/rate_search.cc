#include "bench/driver/rate_search.h"

#include <algorithm>
#include <cmath>

#include "common/status.h"

namespace keylease::bench {
namespace {

// Below one job a second, a run has too few jobs for a 99th percentile.
constexpr double kMinRate = 60;
// The search ends below this rate or a sixteenth of the initial one, whichever is lower.
constexpr double kLowRate = 1000;
// At very low rates a tenant's first uses exceed 1% of the jobs, so a lower rate does not help. The
// search therefore descends in small steps, which cannot skip the rates that pass, and not far.
constexpr double kMaxAscentFactor = 3;
constexpr double kMaxDescentFactor = 1.5;
constexpr double kMaxTotalDescentFactor = 16;

struct RateBracket {
  // Zero until a probe has passed or failed.
  double passing_rate = 0;
  double failing_rate = 0;
};

// Probes from `rate` on, until `bracket` is within `resolution` or no rate from `min_rate` passes.
absl::StatusOr<RateBracket> NarrowBracket(
    RateBracket bracket, double rate, double min_rate, double resolution,
    const std::function<absl::StatusOr<bool>(double)>& probe) {
  auto& [passing_rate, failing_rate] = bracket;
  // The factor starts small, so that a good first guess needs few probes.
  for (double factor = 1 + resolution;; factor = std::min(kMaxAscentFactor, factor * factor)) {
    KL_ASSIGN_OR_RETURN(const bool has_passed, probe(rate));
    (has_passed ? passing_rate : failing_rate) = rate;
    if (failing_rate == 0) {
      rate *= factor;
    } else if (passing_rate == 0) {
      rate /= std::min(factor, kMaxDescentFactor);
      if (rate < min_rate) return bracket;
    } else if (failing_rate > passing_rate * (1 + 1.01 * resolution)) {
      rate = std::sqrt(passing_rate * failing_rate);
    } else {
      return bracket;
    }
  }
}

}  // namespace

absl::StatusOr<double> FindMaxRate(double initial_rate, double resolution, const RateProbe& probe) {
  const double min_rate = std::clamp(initial_rate / kMaxTotalDescentFactor, kMinRate, kLowRate);
  RateBracket bracket{.passing_rate = initial_rate};
  for (const ProbeLength length : {ProbeLength::kShort, ProbeLength::kFull}) {
    KL_ASSIGN_OR_RETURN(bracket, NarrowBracket({.failing_rate = bracket.failing_rate},
                                               bracket.passing_rate, min_rate, resolution,
                                               [&](double rate) { return probe(rate, length); }));
    if (bracket.passing_rate == 0) break;
  }
  return bracket.passing_rate;
}

}  // namespace keylease::bench
