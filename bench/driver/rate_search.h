// The search for the highest rate that meets the latency limit.
#pragma once

#include <functional>

#include "absl/status/statusor.h"

namespace keylease::bench {

enum class ProbeLength { kShort, kFull };

// Runs the workload at a rate, in jobs per minute, and returns whether it met the limit.
using RateProbe = std::function<absl::StatusOr<bool>(double rate, ProbeLength length)>;

// Estimates the rate with short probes, and then brackets it to within `resolution`, a fraction,
// with probes of full length. Returns the highest rate that passed at full length, or zero if none
// does down to a sixteenth of `initial_rate` or 1,000, whichever is lower.
absl::StatusOr<double> FindMaxRate(double initial_rate, double resolution, const RateProbe& probe);

}  // namespace keylease::bench
