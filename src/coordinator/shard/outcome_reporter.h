// Writes each job's outcome to the log and the metrics.
#pragma once

#include <string>
#include <vector>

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
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
