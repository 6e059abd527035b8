// Admission, placement, retries and hedging for one shard.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/plan.pb.h"
#include "keylease/v1/worker.pb.h"
#include "scheduler/time_point.h"

namespace keylease::scheduler {

// The longest that a new generation's admission waits for workers to load its keys.
inline constexpr std::chrono::seconds kGenerationPrefetchTimeout{15};

class JobRunner;
class Pool;

// Lets tests and the simulator check the scheduler's state.
class SchedulerObserver {
 public:
  virtual ~SchedulerObserver() = default;

  // Follows every report, every loss of a worker and every Advance.
  virtual void ObserveEvent(const Pool& pool, const JobRunner& runner) = 0;
  // Follows every Advance that could dispatch tasks.
  virtual void ObserveDispatch(const Pool& pool, const JobRunner& runner, TimePoint now) = 0;
};

struct SchedulerOptions {
  // One of ListPolicyNames().
  std::string policy = "schedule";
  // The coordinator's epoch, which task identifiers and result names carry.
  uint64_t epoch = 1;
  // Overrides of the defaults in scheduler/tuning.h, such as {"hedging", "off"}.
  std::map<std::string, std::string> tuning;
  // May be null. Must outlive the scheduler.
  SchedulerObserver* observer = nullptr;
};

// Parses "POLICY[:NAME=VALUE]...". Scheduler::Create validates the result.
SchedulerOptions ParsePolicyLabel(const std::string& label);

std::vector<std::string> ListPolicyNames();

// Whether the policy leases whole keys, and so is best served by the plan with the least compute.
bool UsesWholeKeys(std::string_view policy);

struct TenantOptions {
  // Share of the pool under contention, relative to other tenants. Positive.
  double weight = 1;
};

// An accepted job. `plan` and `manifest` are the contents of the objects that `record` names. The
// scheduler reads only the record's header, plan, manifest and inputs.
struct JobSubmission {
  std::shared_ptr<const v1::JobRecord> record;
  std::shared_ptr<const v1::Plan> plan;
  std::shared_ptr<const v1::Manifest> manifest;
};

// The scheduler has forgotten the job by the time it returns this.
struct JobCompletion {
  std::string tenant;
  std::string job_id;
  absl::Status status;
  // In part order. Empty unless `status` is OK.
  std::vector<v1::ObjectReference> results;
  // A bounded number: the first tasks to finish.
  std::vector<v1::TaskTrace> traces;
  // Whether a task may have written an object that is not in `results`.
  bool has_losing_attempts = false;
  // The sum over all tasks that have reported, also those beyond `traces`.
  uint64_t compute_us = 0;
};

struct AddressedCommand {
  std::string worker;
  v1::WorkerCommand command;
};

struct SchedulerOutput {
  // At most one per worker.
  std::vector<AddressedCommand> commands;
  std::vector<JobCompletion> completions;
  // Call Advance again by this time, and after any other call that changes state.
  TimePoint wake_time = TimePoint::max();
};

// A pure state machine: it performs no I/O and reads no clock. Events take effect at the next
// Advance, so the caller delivers a batch of events and then advances once.
//
// Every job that is added is either removed by the caller or completed exactly once. Failures of
// workers, peers and stores are retried. A job fails if its own data is at fault, if it keeps
// crashing workers, if every store group stays full, or if no worker is large enough any more.
// The caller enforces deadlines with RemoveJob.
//
// Unknown worker names and job identifiers are ignored. Not thread-safe.
class Scheduler {
 public:
  // Returns INVALID_ARGUMENT for an unknown policy or tuning entry.
  static absl::StatusOr<std::unique_ptr<Scheduler>> Create(const SchedulerOptions& options);

  virtual ~Scheduler() = default;

  // Replaces an attached worker of the same name, as if that had been detached first.
  virtual void AttachWorker(const v1::WorkerHello& hello) = 0;
  // The worker's tasks and intermediates are lost, and are computed again elsewhere.
  // It has not been heard from for `silence`, so no task that is younger has crashed it. After
  // any silence, only a restart shows that it crashed.
  virtual void DetachWorker(const std::string& name, Duration silence) = 0;
  void DetachWorker(const std::string& name) { DetachWorker(name, Duration::zero()); }
  // A draining worker gets no new tasks. The setting ends when it detaches.
  virtual void SetWorkerDraining(const std::string& name, bool is_draining) = 0;
  // A silent worker gets no new tasks, and those that it has also run elsewhere. It keeps them, so
  // nothing is lost if it was only late.
  virtual void SetWorkerSilent(const std::string& name, bool is_silent) = 0;
  virtual void HandleReport(const std::string& name, const v1::WorkerReport& report) = 0;

  // A tenant that was never set has the default options.
  virtual void SetTenant(const std::string& name, const TenantOptions& options) = 0;

  // While the caller's thread is overloaded, CheckAdmission allows far fewer open jobs, and
  // counts those that it has admitted and that have not been added. Call this about once a second:
  // each call forgets half of the latter, because some are never added.
  virtual void SetOverloaded(bool is_overloaded) = 0;
  // Returns OK, OVERLOADED with a retry hint, or EXCEEDS_BUDGET if the job fits no attached worker.
  // It reserves nothing, except during an overload.
  virtual absl::Status CheckAdmission(const v1::JobHeader& header, const v1::Plan& plan,
                                      const v1::Manifest& manifest) = 0;

  // Never refuses. A job that is already open is ignored.
  virtual void AddJob(JobSubmission submission) = 0;
  // Cancels the job's tasks. No completion follows. Returns the traces so far and
  // `has_losing_attempts`, with an OK status and no results, or nullopt if the job is not open.
  virtual std::optional<JobCompletion> RemoveJob(const std::string& tenant,
                                                 const std::string& job_id) = 0;
  // Whether the job is open and a task of it has been dispatched.
  virtual bool IsJobRunning(const std::string& tenant, const std::string& job_id) const = 0;
  virtual std::vector<v1::TaskTrace> GetJobTraces(const std::string& tenant,
                                                  const std::string& job_id) const = 0;

  // Loads the keys of a tenant's next generation where its current ones are in use.
  virtual void PrefetchGeneration(std::shared_ptr<const v1::Manifest> manifest,
                                  const v1::ObjectReference& reference) = 0;
  // Whether keys of this generation are in transfer, or are about to be prefetched.
  virtual bool IsLoadingKeys(const v1::GenerationIdentity& identity) const = 0;
  // Forgets the tenant's generations up to and including `generation`. The caller removes their
  // jobs first, and tells the workers to drop their keys.
  virtual void DropGeneration(const std::string& tenant, uint64_t generation) = 0;

  // `now` never decreases.
  virtual SchedulerOutput Advance(TimePoint now) = 0;

  virtual v1::PoolSnapshot GetSnapshot() const = 0;
};

}  // namespace keylease::scheduler
