// Decides whether, when and where a part of a job runs again.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "absl/status/statusor.h"
#include "scheduler/time_point.h"

namespace keylease::scheduler {

// Each Record function that returns a status returns the error with which the job is to fail.
class FailureHistory {
 public:
  // A task failed on the worker `worker_id`. Returns the delay before the next attempt. Errors of
  // the infrastructure are retried until the job's timeout, errors that may come from one worker or
  // from full stores a few times, and errors in the job's data never.
  // `recovery_count` is as in MaybeEndIsolation.
  absl::StatusOr<Duration> RecordError(const absl::Status& error, bool lost_inputs,
                                       uint64_t worker_id, uint64_t recovery_count);
  // A worker was lost while it computed the part. That alone fails no job, because a worker that
  // is paused or cut off looks like one that the part has hung.
  void RecordLoss() { ++loss_count_; }
  // The process of that worker, `worker_name`, has ended.
  absl::Status RecordCrash(const std::string& worker_name);
  // That worker has returned without a restart.
  void RetractLoss(bool has_recorded_crash);
  // Before a suspect's next attempt. It doubles with each loss beyond the limit on crashes, so
  // that a part can hang only a few workers.
  Duration GetLossDelay() const;
  // The part starts again, for any reason.
  absl::Status RecordRestart();

  // Returns whether a task of this age may be hedged, and counts it if so. The age grows with each
  // hedge, so that a part which is merely slower than estimated still finishes.
  bool TryHedge(Duration task_age);

  // Whether it may be what crashes workers. Two such parts never share a worker, so one that merely
  // ran beside a crashing part does not reach the limit.
  bool IsSuspect() const;
  // Whether the next attempt should avoid the worker that placement prefers.
  bool NeedsIsolation() const;
  // After a loss, each member of the batch runs alone, so that only the guilty one crashes again.
  bool AllowsMerging() const { return loss_count_ == 0; }
  // Whether an error may have come from a damaged intermediate value.
  bool HasPossiblyLocalErrors() const { return possibly_worker_local_error_count_ > 0; }
  bool HasTransientErrors() const { return transient_error_count_ > 0; }
  // `recovery_count` counts the successes of all parts with transient errors. One since this part's
  // last error suggests that the cause was an outage which has ended, so its next attempt is placed
  // normally. If that fails too, the one after it is isolated, whatever the count.
  void MaybeEndIsolation(uint64_t recovery_count);
  uint32_t CountErrors(uint64_t worker_id) const;

 private:
  uint32_t restart_count_ = 0;
  // The restarts after errors of the infrastructure, which do not count toward the limit.
  uint32_t exempt_restart_count_ = 0;
  uint32_t loss_count_ = 0;
  uint32_t crash_count_ = 0;
  uint32_t hedge_count_ = 0;
  uint32_t transient_error_count_ = 0;
  uint32_t possibly_worker_local_error_count_ = 0;
  uint32_t disk_full_error_count_ = 0;
  // The least recovery count that ends the isolation for transient errors.
  uint64_t min_recovery_count_ = UINT64_MAX;
  bool has_recovered_ = false;
  // By worker id.
  std::map<uint64_t, uint32_t> error_counts_;
};

}  // namespace keylease::scheduler
