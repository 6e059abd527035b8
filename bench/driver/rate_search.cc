#include "bench/driver/rate_search.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"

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

// Returns the highest rate that passed, starting at `rate`, or zero if none from `min_rate` does.
absl::StatusOr<double> BracketRate(double rate, double min_rate, double resolution,
                                   ProbeLength length, const RateProbe& probe) {
  // Zero until a probe has passed or failed.
  double passing_rate = 0;
  double failing_rate = 0;
  // The factor starts small, so that a good first guess needs few probes.
  for (double factor = 1 + resolution;; factor = std::min(kMaxAscentFactor, factor * factor)) {
    KL_ASSIGN_OR_RETURN(const bool has_passed, probe(rate, length));
    (has_passed ? passing_rate : failing_rate) = rate;
    if (failing_rate == 0) {
      rate *= factor;
    } else if (passing_rate == 0) {
      rate /= std::min(factor, kMaxDescentFactor);
      if (rate < min_rate) return 0;
    } else if (failing_rate > passing_rate * (1 + 1.01 * resolution)) {
      rate = std::sqrt(passing_rate * failing_rate);
    } else {
      return passing_rate;
    }
  }
}

}  // namespace

absl::StatusOr<double> FindMaxRate(double initial_rate, double resolution, const RateProbe& probe) {
  const double min_rate = std::clamp(initial_rate / kMaxTotalDescentFactor, kMinRate, kLowRate);
  KL_ASSIGN_OR_RETURN(const double estimate,
                      BracketRate(initial_rate, min_rate, resolution, ProbeLength::kShort, probe));
  if (estimate == 0) return 0;
  return BracketRate(estimate, min_rate, resolution, ProbeLength::kFull, probe);
}

}  // namespace keylease::bench
