// Performs the I/O of the JobMachine.
#pragma once

#include <string>

#include "absl/container/flat_hash_set.h"
#include "coordinator/shard/job_machine.h"

namespace keylease::coordinator {

// A request gets a task only if it needs something that is not in memory.
class JobManager final : public JobMachine {
 public:
  // Resumes the table's recent jobs.
  explicit JobManager(const ShardParts& parts);
  ~JobManager() override;

  // Requires IsJobRequest. May move from `request`.
  void HandleRequest(v1::TenantRequest& request, Reply reply);

  // For an object that belongs to no job, and is about to be stored. Fails with OVERLOADED if it
  // would take the space of admitted jobs.
  Task<absl::Status> ReserveObjectSpace(uint64_t byte_count);

  Task<void> WaitUntilDrained(std::string tenant, uint64_t generation);
  // For a deleted tenant. Finishes once all its jobs have an outcome.
  Task<void> CancelAllJobs(std::string tenant_name);
  // Computes the tenant's `result_bytes` from its job records, in the background.
  void StartRecount(const std::string& tenant);

 private:
  void StartPreparation(Job& job) override;
  void StartFailure(Job& job, absl::Status error) override;
  void DiscardRun(const v1::JobRecord& record) override;
  void StartResultDeletion(Job& job) override;
  void StartProgressReport(Job& job, JobReader reader) override;
  void NotifyProgress() override { progressed_.NotifyAll(); }
  void RequestWakeUp(TimePoint time) override;

  Task<void> ContinueRequest(v1::TenantRequest request, Reply reply, Facts facts, Need need);
  Task<absl::StatusOr<JobDefinitionPointer>> LoadCurrentDefinition(const v1::TenantRecord& tenant,
                                                                   const v1::JobHeader& header);
  Task<void> WaitForPromotion(JobHandle handle);
  // Whether an admission must wait, because the size of a resumed job's results is not known yet.
  bool IsResuming() const;
  Task<void> PrepareJob(JobHandle handle);
  Task<void> RemoveAndFail(JobHandle handle, absl::Status error);
  Task<void> DeleteResults(std::string prefix);
  Task<void> DeleteResultsAndPrepare(JobHandle handle);
  // Deletes each stored result by its name, so that a later run can store others.
  Task<absl::Status> DeleteStoredResults(JobHandle handle, std::string prefix, uint32_t group);
  Task<void> ReportProgress(JobHandle handle, JobReader reader);
  Task<void> RunTimers();

  // When RunTimers next continues by itself.
  TimePoint wake_time_ = TimePoint::max();
  const TimePoint start_time_ = context_.runtime.GetTime();
  // The resumed jobs whose definitions are being loaded.
  size_t unsized_job_count_ = 0;
  Condition sized_{context_.runtime};
  Condition has_earlier_timer_{context_.runtime};
  Condition progressed_{context_.runtime};
  // The calls whose request for an admission is waiting. One that ends meanwhile gets none.
  absl::flat_hash_set<uint64_t> suspended_call_ids_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
