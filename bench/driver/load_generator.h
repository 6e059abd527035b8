// Plays a schedule of events against a cluster, in open loop.
#pragma once

#include <string>
#include <vector>

#include "bench/driver/job_tracker.h"

namespace keylease::bench {

struct LoadOptions {
  LatencyTarget target;
  // Ends the run once more than 1% of its measured jobs are late.
  bool stop_early = false;
  std::string progress_label;
  ProgressReporter progress;
};

// `events` is in order of time. If no open job ends for a minute, or ten times the latency limit,
// the run stops early. The jobs that are open at an early stop count as failed.
absl::StatusOr<RunRecord> GenerateLoad(const BenchCluster& cluster, const BenchTenants& tenants,
                                       const std::vector<Event>& events,
                                       const LoadOptions& options);

}  // namespace keylease::bench
