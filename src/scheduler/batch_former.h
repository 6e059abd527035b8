// Chooses the queued jobs that share a task's ciphertexts. See
// journal/decisions/batch-placement.md.
#pragma once

#include <cstdint>
#include <optional>

#include "scheduler/job_runner.h"
#include "scheduler/policies/copy_placer.h"

namespace keylease::scheduler {

// A batch forms when its first job is dispatched, so no job waits for another. It uses only a
// merged plan whose keys its worker has. Those keys are loaded once the lack of them has wasted
// more core time than their transfer and its evictions cost.
class BatchFormer {
 public:
  BatchFormer(Pool& pool, JobRunner& runner, const Tuning& tuning)
      : pool_(pool), runner_(runner), tuning_(tuning), placer_(pool, tuning) {}

  // Returns the batch in which `worker` is to run the first task of `working_set`, which must be
  // mergeable, or nothing if that task runs alone.
  std::optional<Batch> FormBatch(const WorkingSet& working_set, Worker& worker, TimePoint now);

  // Fair queueing would serve every flow below its share at once, one job per task, while the
  // others' backlogs grow. So a partial batch that expects more jobs goes after all other work, for
  // a limited time, which grows with the wait of full batches. It never leaves a core idle. Sets
  // WorkingSet::is_filling; requires a queued task.
  void UpdateFilling(WorkingSet& working_set, TimePoint now);
  // Finds the longest wait of a full batch.
  void MeasureBacklog(TimePoint now);

  // A policy without late binding would leave no queue from which to form a batch. So a mergeable
  // task goes to `chosen` or to a holder of its keys only once that needs work. Returns that
  // worker, or nullptr.
  Worker* BindLate(const WorkingSet& working_set, Worker& chosen, TimePoint now) const;
  // The queues that wait for that count toward the backlogs of the workers with their keys.
  void UpdateHeldWork();

 private:
  std::optional<Batch> PackJobs(const WorkingSet& working_set, const plan::MergeLimits& limits);
  bool HasFullBatch(WorkingSet& working_set);
  // `job_saving_s` is what the merged plan of `merged_set` would save for each job.
  void MaybeLoadKeys(WorkingSet& merged_set, Worker& worker, double job_saving_s, TimePoint now);

  Pool& pool_;
  JobRunner& runner_;
  const Tuning& tuning_;
  CopyPlacer placer_;
  double full_batch_wait_s_ = 0;
};

}  // namespace keylease::scheduler
