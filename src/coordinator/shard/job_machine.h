// Takes each job from its admission to exactly one outcome, and to its deletion.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/shard/admission.h"
#include "coordinator/shard/archiver.h"
#include "coordinator/shard/job_archive.h"
#include "coordinator/shard/outcome_reporter.h"
#include "coordinator/shard/record_backup.h"

namespace keylease::coordinator {

// The parts of a shard that its managers of jobs and generations build on.
struct ShardParts {
  const ShardContext& context;
  Registry& registry;
  RecordBackup& backup;
  DefinitionLoader& definitions;
  CircuitVersions& versions;
  JobTable& table;
  JobArchive& archive;
  InputTracker& inputs;
  Archiver& archiver;
  ResponseQueue& responses;
};

// A state machine that never waits. An event changes flat records, adds those changes to the open
// batch, and queues its responses behind that batch. JobManager performs the I/O that it asks for.
//
//   admitted --AcceptJob--> accepted --completion--> finished --> archived
//       \-------- provisional run, in one commit -------^
//
// A provisional job is an admitted one that already runs, from an input that its gateway holds.
// Nothing is promised or durable until the run has succeeded. Every other end of a run answers its
// request with the admission, so that the gateway stores the input and has the job accepted.
// tests/models/provisional_job.pml checks this.
class JobMachine {
 public:
  // What a shard passes to the next one of the same term, so that uploads in progress continue.
  struct SavedAdmissions {
    std::vector<std::pair<std::unique_ptr<OpenJob>, std::shared_ptr<const CircuitVersion>>> jobs;
    // By tenant and job identifier: until when a cancellation refuses an admission.
    std::map<std::pair<std::string, std::string>, TimePoint> cancellation_end_times;
  };

  explicit JobMachine(const ShardParts& parts);
  JobMachine(const JobMachine&) = delete;
  virtual ~JobMachine();

  static bool IsJobRequest(const v1::TenantRequest& request);

  // Only the destructor may follow. Provisional runs end with the shard.
  SavedAdmissions TakeAdmissions();
  // Must directly follow the constructor, before InputTracker deletes the inputs of numbers that
  // are not held. Drops the admissions of tenants that have left the shard.
  void RestoreAdmissions(SavedAdmissions saved);

  // Ignores a job that has an outcome.
  void CompleteJob(scheduler::JobCompletion completion);
  // Ends the provisional jobs whose gateways have detached, and forgets those gateways' calls.
  void EndDetachedRuns();
  // Fails the generation's accepted jobs, and ends its provisional ones.
  void FailGeneration(const std::string& tenant, uint64_t generation);
  // `found` is what a lookup has just returned. Returns it as a recent job.
  Job& DeleteFinishedJob(Job& found, const std::string& certificate);

  // The space in the stores for the inputs and results of unfinished jobs.
  uint64_t GetReservedBytes() const {
    return parts_.inputs.GetTotalChargedBytes() + parts_.inputs.GetTotalReservedResultBytes();
  }
  // As ShardRequest.InputSelector describes.
  absl::StatusOr<std::vector<v1::ObjectReference>> ListInputs(uint32_t group,
                                                              TimePoint max_admission_time);

  const OutcomeReporter& GetReporter() const { return reporter_; }
  // These count the accepted jobs without an outcome.
  size_t CountOpenJobs() const { return open_job_count_; }
  size_t CountOpenJobs(const std::string& tenant, uint64_t generation);

 protected:
  // What a request must wait for before it is applied again.
  enum class Need : uint8_t {
    kNothing,
    // These four are the members of Facts.
    kDefinition,
    kPoolCapacity,
    kSpaceClaim,
    kLookup,
    // Facts::awaited_job must lose its provisional run or be accepted; must finish.
    kPromotion,
    kOutcome,
    // The jobs of the previous shard must have their reservations in the stores.
    kResumption,
  };
  // What has been loaded for one request.
  struct Facts {
    // Of an existing circuit version.
    std::optional<absl::StatusOr<JobDefinitionPointer>> definition;
    std::optional<absl::Status> pool_capacity;
    // Set together with kSpaceClaim. A request makes only one.
    std::optional<SpaceClaims::Request> space_claim;
    // For the next call of ApplyRequest only.
    std::optional<JobLookup> lookup;
    JobHandle awaited_job;
    bool has_awaited_promotion = false;
  };

  // The effects that take time. None of them may outlive the machine.
  // Loads the job's definition, and calls SubmitJob, or FailJob.
  virtual void StartPreparation(Job& job) = 0;
  // Removes the job from the scheduler, and calls CompleteJob with `error`.
  virtual void StartFailure(Job& job, absl::Status error) = 0;
  // Removes the job from the scheduler at once, and deletes the results of its held input.
  virtual void DiscardRun(const v1::JobRecord& record) = 0;
  // Deletes the results that the job's runs have stored, clears `is_deleting_results`, and
  // continues as StartPreparation.
  virtual void StartResultDeletion(Job& job) = 0;
  // Asks the scheduler for the job's progress, and calls AnswerReader.
  virtual void StartProgressReport(Job& job, JobReader reader) = 0;
  // An awaited job has changed its phase, or a tenant's retiring jobs have ended.
  virtual void NotifyProgress() = 0;
  // FireTimers is due at `time`, or earlier.
  virtual void RequestWakeUp(TimePoint time) = 0;

  // Resumes the table's recent jobs.
  void ResumeJobs();
  // Unless it returns kNothing, it has not used `reply` or moved from `request`.
  Need ApplyRequest(v1::TenantRequest& request, Reply& reply, Facts& facts);
  static const std::string& GetJobId(const v1::TenantRequest& request);
  static bool IsProvisional(const Job& job) {
    return job.phase == Job::Phase::kAdmitted && job.open->run.has_value();
  }
  // Returns the time of the next timer.
  TimePoint FireTimers();
  void ExpireAdmissions();
  // Makes the next ExpireAdmissions end the interrupted uploads.
  void ReportSpaceShortage() { needs_space_ = true; }
  // GetReservedBytes without the inputs that are in the stores. It visits every unfinished job.
  uint64_t CountUnwrittenBytes();
  void HandlePlacement(const TaskPlacement& task);
  // Has no effect if the scheduler has the job or must not get it.
  void SubmitJob(Job& job, const JobDefinition& definition);
  void FailJob(Job& job, absl::Status error);
  // Cancels the tenant's accepted jobs, and ends its provisional ones.
  void CancelJobs(TenantJobs& tenant);
  void AnswerReader(Job& job, JobReader reader, const JobProgress& progress = {});

  const ShardParts parts_;
  const ShardContext& context_;

 private:
  using Result = absl::StatusOr<Need>;

  // job_machine.cc. A request that fails has not used `reply`.
  Result ApplyOperation(v1::TenantRequest& request, Reply& reply, Facts& facts);
  std::optional<JobLookup> FindJob(TenantJobs& tenant, const std::string& job_id, Facts& facts);
  // For a read, a cancellation or a deletion.
  Result ApplyToKnownJob(TenantJobs& tenant, v1::TenantRequest& request, Reply& reply,
                         Facts& facts);
  void DeleteRecentJobs(TenantJobs& tenant, v1::TenantRequest& request, Reply reply);
  JobReader MakeReader(v1::TenantRequest& request, Reply& reply, uint32_t wait_ms) const;
  void AddReader(Job& job, JobReader reader);
  void OpenAcceptedJob(Job& job);
  void ResumeJob(Job& job);
  void ScheduleJob(Job& job);
  void ScheduleWhenDurable(Job& job);
  void CancelJob(Job& job, const std::string& certificate);
  // Returns the tenant's provisional and accepted jobs.
  static std::vector<JobHandle> ListUnfinishedJobs(const TenantJobs& tenant);
  // Returns whether the job runs again instead of ending with `completion`.
  bool RepeatAfterDiskFull(Job& job, const scheduler::JobCompletion& completion);
  void FinishJob(Job& job, scheduler::JobCompletion completion);
  // Fails if the audit log cannot take the read.
  absl::Status RecordRead(const Job& job, const std::string& certificate, uint32_t part_index);
  void AddJobEvent(v1::AuditAction action, const std::string& certificate, const Job& job,
                   std::string_view detail = {});
  void UpdateTimer(Job& job);
  void SetTimer(Job& job, TimePoint time);
  void FireTimer(Job& job);

  // job_machine_admissions.cc
  Result AdmitJob(TenantJobs& tenant, v1::TenantRequest& request, Reply& reply, Facts& facts);
  // Completes `facts` for a new job of the current generation, as far as no I/O is needed.
  Need FindDefinition(const TenantJobs& tenant, const v1::JobHeader& header, Facts& facts);
  Result ReturnKnownJob(Job& job, const v1::JobHeader& header, uint32_t wait_ms,
                        v1::TenantRequest& request, Reply& reply);
  Result GrantAdmission(TenantJobs& tenant, v1::TenantRequest& request, Reply& reply, Facts& facts);
  Result RenewAdmission(Job& job, const v1::TenantRequest& request, Reply& reply);
  // For a submission that cannot use the admission as it is. Returns OVERLOADED with `reason` while
  // that makes progress. Otherwise ends it, and returns an error with `retry_code`.
  absl::Status ReplaceAdmission(Job& job, ErrorCode retry_code, std::string_view reason);
  void AddCall(Job& job, const v1::TenantRequest& request, const Reply& reply);
  // Gives a client time to make its next call.
  void RecordProgress(Job& job);
  // For open calls whose end may never be reported.
  void ForgetCalls(Job& job, bool only_detached);
  static void SendAdmission(const Job& job, Reply reply, bool is_new);
  Result AcceptJob(TenantJobs& tenant, v1::TenantRequest& request, Reply& reply);
  // Makes an admitted job an accepted one in memory and in the audit log.
  void MarkAccepted(Job& job);
  // For the request `end_admission`.
  void EndCall(TenantJobs& tenant, const v1::TenantRequest& request);
  // For a submission that has failed for good. Ends the admission unless another one uses it.
  void WithdrawSubmission(Job& job, uint64_t call_id);
  // For the cancellation of a job that has not been accepted. Ends its admission, and briefly
  // refuses another with UNAVAILABLE, which stops a request in transit but not a new call.
  void AbandonSubmission(TenantJobs& tenant, const std::string& job_id);
  // A provisional job's request gets `error`, or else UNAVAILABLE.
  void EndAdmission(Job& job, absl::Status error = {});
  static Job* FindAdmittedJob(const TenantJobs& tenant, std::string_view job_id);
  // Returns null unless the job is provisional, or accepted and without an outcome.
  static Job* FindUnfinishedJob(const TenantJobs& tenant, std::string_view job_id);
  static Applicant DescribeApplicant(const Job& job);

  // job_machine_runs.cc
  bool CanRunProvisionally(const Job& job, const v1::TenantRequest& request) const;
  void StartRun(Job& job, v1::TenantRequest& request, Reply& reply,
                const JobDefinition& definition);
  // Answers the request with the held input by the admission. The run continues.
  void PromoteJob(Job& job);
  void StopRun(Job& job);
  // Returns whether the job is accepted and `completion` is its outcome.
  bool CompleteRun(Job& job, const scheduler::JobCompletion& completion);
  void FireRunTimer(Job& job);

  BatchLog& log_ = parts_.registry.GetBatchLog();
  const AdmissionRules rules_{context_, parts_.registry, parts_.table, parts_.inputs,
                              parts_.versions};
  OutcomeReporter reporter_{context_.runtime, parts_.responses};
  // By OpenJob::timer_time and Job::serial.
  absl::btree_map<std::pair<TimePoint, uint64_t>, Job*> timers_;
  std::map<std::pair<std::string, std::string>, TimePoint> cancellation_end_times_;
  size_t open_job_count_ = 0;
  // Whether a job has lacked room in the stores since the admissions were last checked for expiry.
  bool needs_space_ = false;
  // Reused, so that an event needs no allocation.
  v1::AuditEvent event_;
  v1::AuditEvent deletion_event_;
};

}  // namespace keylease::coordinator
