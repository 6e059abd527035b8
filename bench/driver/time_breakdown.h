// Where the time of a run's jobs and workers went.
#pragma once

#include <span>

#include "bench/driver/run_report.h"

namespace keylease::bench {

// Returns the report's `phases`, `slowest_jobs` and `workers`. `jobs` are the verified jobs that
// `target` covers.
Json BuildTimeBreakdown(std::span<const JobSample* const> jobs, const RunRecord& record,
                        const LatencyTarget& target);

}  // namespace keylease::bench
