// Drives a scheduler by hand, in place of the coordinator and the workers.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "bench/simulation/invariant_checker.h"
#include "scheduler/scheduler.h"
#include "tests/scheduler/test_plans.h"

namespace keylease::scheduler {

struct SentTask {
  std::string worker;
  v1::Task task;
};

class SchedulerFixture : public ::testing::Test {
 protected:
  SchedulerFixture() { CreateScheduler({}); }
  ~SchedulerFixture() override { EXPECT_EQ(checker_->GetStatus(), absl::OkStatus()); }

  // Keys are packed, as GetWholeKeyBytes counts them, unless `options` selects a storage.
  void CreateScheduler(SchedulerOptions options);

  // The worker holds the keys of `tenant` with indexes in [first_key, end_key).
  void AttachWorker(const std::string& name, double budget_key_count = 100,
                    const SimulatedTenant& tenant = {}, int first_key = 0, int end_key = 0);
  absl::Status CheckAdmission(const SimulatedTenant& tenant, uint64_t record_count = 1);
  static JobSubmission MakeSubmission(const SimulatedTenant& tenant, const std::string& job_id,
                                      uint32_t part_count = 1);
  void AddJob(const SimulatedTenant& tenant, const std::string& job_id, uint32_t part_count = 1);

  // Advances through every wake-up time of the period, and returns the tasks sent in it.
  std::vector<SentTask> AdvanceBy(double period_s);
  // As AdvanceBy, and expects exactly one task.
  SentTask TakeOnlyTask(double period_s = 0.12);

  // Advances in small steps until tasks are sent or a job completes, for at most 100 s.
  std::vector<SentTask> WaitForTasks();

  // Reports that `worker` has received all keys of `tenant`.
  void ReportKeys(const std::string& worker, const SimulatedTenant& tenant);
  void ReportSuccess(const SentTask& sent, double compute_s = 0.002);
  void ReportError(const SentTask& sent, ErrorCode code, uint64_t missing_task_id = 0);

  std::unique_ptr<InvariantChecker> checker_;
  std::unique_ptr<Scheduler> scheduler_;
  TimePoint now_ = TimePoint(std::chrono::hours(1));
  // For the next AttachWorker.
  uint64_t incarnation_ = 1;
  uint64_t task_workspace_bytes_ = uint64_t{1} << 30;
  // Zero for `task_workspace_bytes_`.
  uint64_t max_task_workspace_bytes_ = 0;
  bool shares_key_budget_ = false;
  uint32_t max_shared_chunk_count_ = 1;
  uint32_t thread_count_ = 1;
  // Everything so far. The commands are merged by worker.
  std::map<std::string, v1::WorkerCommand> commands_;
  std::vector<JobCompletion> completions_;
};

}  // namespace keylease::scheduler
