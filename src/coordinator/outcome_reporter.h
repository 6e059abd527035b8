// Writes each job's outcome to the log and the metrics.
#pragma once

#include <string>
#include <vector>

#include "keylease/v1/job.pb.h"
#include "runtime/event_loop.h"

namespace keylease::coordinator {

// Reports in batches on its own thread, so that a slow log never stalls the coordinator.
class OutcomeReporter {
 public:
  // Reports the remaining outcomes.
  ~OutcomeReporter();

  void AddOutcome(const v1::JobRecord& job);
  void Flush();

 private:
  struct Outcome {
    std::string tenant;
    std::string job_id;
    v1::JobState state;
    double duration_s;
    v1::Error error;
  };

  static void ReportOutcome(const Outcome& outcome);

  std::vector<Outcome> outcomes_;
  EventLoop loop_;
};

}  // namespace keylease::coordinator
