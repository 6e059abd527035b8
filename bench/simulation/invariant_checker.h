// Checks the scheduler's invariants after every event, in its tests and in the simulator.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "absl/status/status.h"
#include "scheduler/scheduler.h"

namespace keylease::scheduler {

// 1. No task waits beside a worker with a free thread and memory for longer than loading its keys
//    there would take. This holds for the policy `schedule` with late binding and replication.
// 2. No finished value is discarded while its job needs it and its worker is attached, unless a
//    worker has reported an error that may be that value's.
// 3. Every task has a positive cost.
//
// It derives a worker's free threads, memory and transfers from the tasks that the worker has been
// sent, and not from the counters that placement reads.
class InvariantChecker final : public SchedulerObserver {
 public:
  explicit InvariantChecker(const SchedulerOptions& options);

  void ObserveEvent(const Pool& pool, const JobRunner& runner) override;
  void ObserveDispatch(const Pool& pool, const JobRunner& runner, TimePoint now) override;

  // INTERNAL with the first violation.
  const absl::Status& GetStatus() const { return status_; }

 private:
  struct KeptValues {
    uint64_t task_id = 0;
    uint64_t worker_id = 0;
    uint64_t job_number = 0;
    uint32_t part_index = 0;
    uint32_t last_group = 0;
  };
  // The job's number, the part's and the group's index, and the id of the free worker.
  using WaitId = std::tuple<uint64_t, uint32_t, uint32_t, uint64_t>;

  void CheckDiscardedValues(const Pool& pool, const JobRunner& runner, const KeptValues& values);
  void RecordViolation(const std::string& message);

  bool checks_waits_ = false;
  // As of the last event.
  std::vector<KeptValues> kept_values_;
  std::map<WaitId, TimePoint> wait_start_times_;
  absl::Status status_;
};

}  // namespace keylease::scheduler
