// Plays a schedule of events against a cluster, in open loop.
#pragma once

#include <string>
#include <vector>

#include "bench/driver/job_tracker.h"
#include "bench/driver/shard.h"

namespace keylease::bench {

struct LoadOptions {
  LatencyTarget target;
  // Ends the run once more than 1% of its measured jobs are late.
  bool stop_early = false;
  // Ends the run this long after its last arrival.
  double drain_timeout_s = kInfinity;
  // Otherwise each job is deleted within about 2 s of its outcome.
  bool keeps_results = false;
  // Only this part of the events runs.
  Shard shard;
  // When the schedule starts, in seconds since the Unix epoch. Zero for at once.
  double start_unix_s = 0;
  std::string progress_label;
  ProgressReporter progress;
};

// `events` is in order of time. If no open job ends for a minute, or ten times the latency limit,
// the run stops early. The jobs that are open at an early stop count as failed.
absl::StatusOr<RunRecord> GenerateLoad(const BenchCluster& cluster, const BenchTenants& tenants,
                                       const std::vector<Event>& events,
                                       const LoadOptions& options);

}  // namespace keylease::bench
