// Writes each job's outcome to the log and the metrics.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "coordinator/shard/job.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/job.pb.h"
#include "runtime/runtime.h"

namespace keylease::coordinator {

// Reports in batches on a pool, so that a slow log never stalls the loop.
class OutcomeReporter {
 public:
  OutcomeReporter(Runtime& runtime, ResponseQueue& responses)
      : runtime_(runtime), responses_(responses) {}
  // Reports the remaining outcomes.
  ~OutcomeReporter() { ReportOutcomes(outcomes_); }

  // Reports it once the open batch is durable.
  void AddOutcome(const v1::JobRecord& job);
  // Sets `job_durations`.
  void DescribeDurations(v1::GetShardResponse& response) const;

 private:
  struct Outcome {
    std::string tenant;
    JobId job_id;
    v1::JobState state;
    int64_t duration_ms;
    v1::Error error;
  };

  static void ReportOutcomes(const std::vector<Outcome>& outcomes);
  void ConfirmOldestOutcome();
  Task<void> FlushAfterDelay();

  Runtime& runtime_;
  ResponseQueue& responses_;
  std::deque<Outcome> unconfirmed_outcomes_;
  std::vector<Outcome> outcomes_;
  std::map<int, uint64_t> job_counts_by_bucket_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
