// A tenant that uses a simulated cluster, and checks each response against docs/guarantees.md.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "client/bound_plan.h"
#include "client/keys/secret_key.h"
#include "keylease/v1/gateway.pb.h"
#include "runtime/backoff.h"
#include "tests/simulation/simulated_cluster.h"

namespace keylease::simulation {

// What the tenants of one history have seen.
struct HistoryReport {
  // Each starts with the promise that was broken.
  std::vector<std::string> violations;
  size_t verified_job_count = 0;
  // Those of them that have shared ciphertexts.
  size_t merged_job_count = 0;
  size_t failed_job_count = 0;
  size_t generation_count = 0;
  size_t move_count = 0;
  bool has_used_spare = false;
};

// What the responses have proved about a job.
struct JobSummary {
  std::string job_id;
  bool is_accepted = false;
  bool is_deleted = false;
  // The responses that had its result.
  size_t read_count = 0;
};

// Every call is repeated until it gets an error that is not retryable, so a cluster that stops
// serving shows as a task that never finishes.
class SimulatedTenant {
 public:
  // With `merges_jobs`, its circuit has merged plans and its jobs allow them.
  SimulatedTenant(SimulatedCluster& cluster, std::string name, HistoryReport& report,
                  bool merges_jobs = false);

  // The key bytes that one of its jobs needs on a worker.
  static uint64_t GetKeyBytesOfJob(bool merges_jobs = false);

  const std::string& GetName() const { return name_; }
  size_t CountGenerations() const { return generations_.size(); }
  std::vector<JobSummary> SummarizeJobs() const;

  // Creates the tenant, its circuit and its first generation.
  Task<void> SetUp();
  // These four run until `is_stopping`, and finish the step that they are in.
  Task<void> RunJobs(const bool& is_stopping);
  // Submits several jobs at once, and cancels, deletes or repeats some while the others run.
  Task<void> RunBursts(const bool& is_stopping);
  Task<void> RegenerateKeys(const bool& is_stopping);
  Task<void> MoveBetweenShards(uint32_t shard_count, const bool& is_stopping);
  // Sends one job with its payload, and returns once it is accepted. Further submissions, each
  // encrypted anew, start within a few milliseconds.
  Task<void> SubmitWaitingJob(uint32_t wait_ms, size_t submission_count = 1);
  // Has one job accepted, and after `delay` submits other records under its identifier and waits.
  Task<void> SubmitConflictingJob(uint32_t first_wait_ms, Duration delay);
  // Disconnects soon after the submission, and expects to find the job later.
  Task<void> AbandonWaitingJob(uint32_t wait_ms);
  // Sends an invalid part, and leaves after `timeout`. The call is not repeated.
  Task<void> AbandonCall(Duration timeout);
  // Lowers the quotas to one job, and submits one several times at once. This does not finish if an
  // ended call has left its admission, or if the submissions end each other's.
  Task<void> CheckAdmissions(size_t submission_count = 4);
  // Reads every job and the listing, and tries to read the jobs as `other_tenant`.
  Task<void> CheckAllJobs(std::string other_tenant);
  // Compares the tenant's stored usage with its jobs. Call it after CheckAllJobs.
  void CheckRecord(const v1::GetShardResponse& shard) const;
  // Uploads new keys, and fetches their plan.
  Task<absl::Status> CommitGeneration(bool is_immediate);

 private:
  struct Generation {
    std::shared_ptr<const client::SecretKey> secret;
    client::BoundPlan plan;
    // Whether the commit of the next generation has started, and whether that was immediate.
    bool is_being_replaced = false;
    bool is_failed_at_once = false;
    // Whether the next generation was acknowledged.
    bool is_retired = false;
  };
  // What earlier responses have proved about a job.
  struct Knowledge {
    // Zero until the job is known to be accepted.
    uint64_t accepted_unix_ms = 0;
    // UNSPECIFIED until the job is known to have an outcome.
    v1::JobState outcome = v1::JOB_STATE_UNSPECIFIED;
    bool is_deleted = false;
  };
  struct Job {
    const Generation& generation;
    v1::JobHeader header;
    std::vector<double> records;
    Knowledge known;
    bool may_be_cancelled = false;
    bool may_be_deleted = false;
    std::string result_digest;
    // What the job counts toward the result quota until it is deleted.
    uint64_t stored_bytes = 0;
    size_t read_count = 0;
    // An upload keeps its admission for the next call.
    bool has_upload = false;
  };
  using JobResult = absl::StatusOr<GatewayResponse<v1::JobResponse>>;

  template <typename Response, typename... Arguments>
  Task<absl::StatusOr<GatewayResponse<Response>>> Call(
      Task<absl::StatusOr<Response>> (*handle)(gateway::Call&, Arguments...),
      const std::type_identity_t<Arguments>&... arguments) {
    return Retry([=, this] { return cluster_.CallGateway(name_, handle, arguments...); });
  }
  template <typename StartAttempt>
  auto Retry(StartAttempt start_attempt) {
    return RetryUntil(runtime_, TimePoint::max(), {}, std::move(start_attempt));
  }

  Job& CreateJob(bool may_be_stale = true);
  // Encrypts the job's records anew each time.
  std::string EncryptPart(Job& job);
  v1::SubmitJobRequest MakeSubmission(Job& job);
  Task<void> SubmitAfterDelay(Job& job, uint32_t wait_ms, Duration delay);
  Task<JobResult> SendJob(Job& job);
  // Sends a part of the previous generation, or an upload token that was altered.
  Task<void> SendInvalidJob();
  Task<void> SubmitJob(Job& job);
  Task<void> RunBurstJob();
  Task<void> ReadJob(Job& job, uint32_t wait_ms);
  Task<void> CancelJob(Job& job);
  Task<void> DeleteJob(Job& job);
  Task<void> CheckListing(v1::JobState state);

  // `before` is what was known when the call started.
  void CheckResponse(Job& job, const Knowledge& before, const JobResult& response);
  void CheckFailure(const Job& job, const v1::JobRecord& record);
  void CheckResult(Job& job, const v1::JobRecord& record, const Buffer& result);
  void ReportViolation(std::string_view promise, const Job& job, std::string_view description);
  uint64_t Draw(uint64_t limit) { return cluster_.GetSimulator().DrawInteger(limit); }

  SimulatedCluster& cluster_;
  Runtime& runtime_;
  const std::string name_;
  HistoryReport& report_;
  const bool merges_jobs_;
  bool has_short_window_ = false;
  uint32_t move_count_ = 0;
  // References into these stay valid while they grow.
  std::deque<Generation> generations_;
  std::deque<Job> jobs_;
};

}  // namespace keylease::simulation
