// Writes each job's outcome to the log and the metrics.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/job.pb.h"
#include "runtime/runtime.h"

namespace keylease::coordinator {

// Reports in batches on a pool, so that a slow log never stalls the loop.
class OutcomeReporter {
 public:
  explicit OutcomeReporter(Runtime& runtime) : runtime_(runtime) {}
  // Reports the remaining outcomes.
  ~OutcomeReporter() { ReportOutcomes(outcomes_); }

  void AddOutcome(const v1::JobRecord& job);
  // Sets `job_durations`.
  void DescribeDurations(v1::GetShardResponse& response) const;

 private:
  struct Outcome {
    std::string tenant;
    std::string job_id;
    v1::JobState state;
    double duration_s;
    v1::Error error;
  };

  static void ReportOutcomes(const std::vector<Outcome>& outcomes);
  Task<void> FlushAfterDelay();

  Runtime& runtime_;
  std::vector<Outcome> outcomes_;
  std::map<int, uint64_t> job_counts_by_bucket_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
