// Finds workers that have stopped making progress, and the tasks to hedge.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "scheduler/job_runner.h"
#include "scheduler/pool.h"

namespace keylease::scheduler {

// A worker stalls if it has work but reports no progress for several times as long as that work
// should take, if its tasks keep failing, or if its cores or its link are far slower than the
// pool's. It then gets no new work until it makes normal progress or a probation ends, which
// doubles while it keeps stalling. Only a small part of the pool can be stalled at once: if more
// workers stop, the cause is shared, such as a slow store, and moving their keys would add to it.
// That limit does not apply to silent workers, which are stalled until they are heard again.
class StallDetector {
 public:
  StallDetector(Pool& pool, const Tuning& tuning) : pool_(pool), tuning_(tuning) {}

  void RecordReport(Worker& worker, const v1::WorkerReport& report);
  void SetSilent(const Worker& worker, bool is_silent) {
    histories_[worker.id].is_silent = is_silent;
  }
  void ForgetWorker(const Worker& worker) { histories_.erase(worker.id); }

  // Updates Worker::is_stalled and returns the ids of the unfinished tasks to hedge.
  std::vector<uint64_t> FindLateTasks(const std::map<uint64_t, Attempt>& attempts, TimePoint now);

 private:
  struct History {
    bool is_silent = false;
    bool has_new_progress = true;
    // The least GetStoreDelaySeconds of the new results, if there are any.
    std::optional<double> new_store_delay_s;
    bool has_new_computed_task = false;
    TimePoint progress_time;
    // Of the last computed task or slow result. Those excuse only the tasks that store their
    // results, because a slow link still delivers one every so often.
    TimePoint store_progress_time;
    TimePoint probation_end_time;
    // The probations that it has served in a row.
    uint32_t probation_count = 0;
    uint32_t consecutive_error_count = 0;
  };

  void UpdateHistories(TimePoint now);
  double GetMedianTransferDelay() const;
  void TryStall(Worker& worker, TimePoint now);

  Pool& pool_;
  const Tuning& tuning_;
  // By worker id.
  absl::flat_hash_map<uint64_t, History> histories_;
  // Without the silent ones.
  size_t stalled_worker_count_ = 0;
  size_t silent_worker_count_ = 0;
};

}  // namespace keylease::scheduler
