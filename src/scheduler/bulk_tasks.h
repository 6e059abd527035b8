// Keeps short tasks from waiting for the memory of tasks that run for many seconds.
//
// A worker switches threads between steps, but a task holds its keys and workspace to its end. So a
// task goes only where it fits beside the bulk tasks, and those may crowd only the workers that the
// short tasks can spare. A task that is much shorter than they are also fits if the worker can
// extend its workspace into the key budget. See journal/decisions/national.md.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "scheduler/budgets.h"
#include "scheduler/decaying_sum.h"
#include "scheduler/model.h"

namespace keylease::scheduler {

// The estimate for one run of a bulk task, and zero for any other task. It is not corrected, so
// that the same tasks are bulk tasks on any machine.
double GetBulkSeconds(const StageGroup& group, uint32_t chunk_count);

class BulkTasks {
 public:
  // Records the arrival of any other task.
  void AddShortWork(double work_s, TimePoint now);
  // Derives from those arrivals how many of `workers` bulk tasks may crowd. `wait_s` is the longest
  // that a queued bulk task has waited.
  void UpdateLimit(const std::vector<Worker*>& workers, double wait_s, TimePoint now);

  // `working_set` must outlive the task.
  void AddTask(const Worker& worker, uint64_t operation_id, const WorkingSet& working_set,
               const TaskNeeds& needs);
  // Does nothing for a task that was not added.
  void RemoveTask(const Worker& worker, uint64_t operation_id);

  bool Admits(const Worker& worker, const WorkingSet& working_set, const TaskNeeds& needs) const;

 private:
  struct Task {
    uint64_t operation_id = 0;
    const WorkingSet* working_set = nullptr;
    TaskNeeds needs;
  };
  struct Usage {
    // Whether less than half of the keys or the workspace remain, or of both if tasks share them.
    bool CrowdsMemory(const Worker& worker) const;
    // The same, or less than half of the threads.
    bool Crowds(const Worker& worker) const;

    uint64_t key_bytes = 0;
    uint64_t workspace_bytes = 0;
    uint32_t task_count = 0;
  };
  struct WorkerTasks {
    // The usage with one more task, which shares keys and constants with those of its working set.
    Usage GetUsageWith(const Worker& worker, const WorkingSet& working_set,
                       uint64_t workspace_bytes) const;

    // `total` is the usage with a task of `needs`.
    bool HasMemoryFor(const Worker& worker, const Usage& total, const TaskNeeds& needs) const;

    std::vector<Task> tasks;
    Usage usage;
  };

  // A worker whose memory bulk tasks have just stopped crowding. Its caches are empty, so it keeps
  // its position among the crowded workers, and the next such task does not empty another's.
  struct VacatedWorker {
    WorkerBudgets budgets;
    // Set by the next UpdateLimit.
    std::optional<TimePoint> expiry_time;
  };

  void CountCrowding(const Worker& worker, const Usage& usage, int sign);
  void ExpireVacatedWorkers(const std::vector<Worker*>& workers, TimePoint now);
  // Whether a task of `needs` may begin to crowd the memory of `worker`.
  bool MayCrowdMemory(const Worker& worker, const TaskNeeds& needs) const;

  // By worker id. No entry is empty.
  absl::flat_hash_map<uint64_t, WorkerTasks> tasks_by_worker_;
  // By worker id.
  absl::flat_hash_map<uint64_t, VacatedWorker> vacated_workers_;
  static constexpr double kDemandDecaySeconds = 10;
  DecayingSum short_work_s_{kDemandDecaySeconds};
  TimePoint reservation_end_time_;
  size_t crowded_count_ = 0;
  size_t memory_crowded_count_ = 0;
  size_t max_crowded_count_ = SIZE_MAX;
};

}  // namespace keylease::scheduler
