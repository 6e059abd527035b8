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

}  // namespace

absl::StatusOr<double> FindMaxRate(double initial_rate, double resolution, const RateProbe& probe) {
  const double min_rate = std::clamp(initial_rate / kMaxTotalDescentFactor, kMinRate, kLowRate);
  // Zero until a probe has passed or failed.
  double passing_rate = 0;
  double failing_rate = 0;
  // The factor starts small, so that a good first guess needs few probes.
  double factor = 1 + resolution;
  for (double rate = initial_rate;; factor = std::min(kMaxAscentFactor, std::pow(factor, 2.5))) {
    KL_ASSIGN_OR_RETURN(const bool has_passed, probe(rate, ProbeLength::kShort));
    (has_passed ? passing_rate : failing_rate) = rate;
    if (failing_rate == 0) {
      rate *= factor;
    } else if (passing_rate == 0) {
      rate /= std::min(factor, kMaxDescentFactor);
      if (rate < min_rate) return 0;
    } else if (failing_rate > passing_rate * (1 + 1.01 * resolution)) {
      rate = std::sqrt(passing_rate * failing_rate);
    } else {
      break;
    }
  }
  for (double step = resolution; passing_rate >= min_rate; step *= 1.5) {
    KL_ASSIGN_OR_RETURN(const bool has_passed, probe(passing_rate, ProbeLength::kFull));
    if (has_passed) return passing_rate;
    passing_rate /= std::min(1 + step, kMaxDescentFactor);
  }
  return 0;
}

}  // namespace keylease::bench
