// A shard's calls to the scheduler.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/task.h"
#include "scheduler/scheduler.h"

namespace keylease::coordinator {

using CompletionHandler = std::function<void(scheduler::JobCompletion)>;

// The worker of a task that reads a held input.
struct TaskPlacement {
  const std::string& tenant;
  const std::string& job_id;
  const std::string& input_name;
  const std::string& worker_name;
  const std::string& worker_address;
};

using PlacementHandler = std::function<void(const TaskPlacement&)>;

// The tenant and the job identifier.
using JobKey = std::pair<std::string, std::string>;

inline JobKey GetJobKey(const v1::JobHeader& header) {
  return {header.identity().tenant(), header.job_id()};
}

struct JobProgress {
  // Whether a task has been dispatched.
  bool is_running = false;
  std::vector<v1::TaskTrace> traces;
};

// A shard owns its tenants' durable records, and the scheduler owns the workers. The link carries
// no durable state: the scheduler's view costs time if it is stale, and never a right answer. Only
// provisional jobs, durable acceptances and durable generations are sent. Calls take effect in
// order, and whatever has a response is a task, so the two ends need not share a process. Not
// thread-safe.
class SchedulerLink {
 public:
  virtual ~SchedulerLink() = default;

  // Removes every job that was added through this link. `handle_completion` gets the completions of
  // later ones, and may be null if none follows.
  virtual void Reset(CompletionHandler handle_completion) = 0;
  virtual void SetTenantWeight(const std::string& tenant, double weight) = 0;

  // Whether a job that is added now is likely to reach the scheduler.
  virtual bool IsResponsive() const = 0;
  // `handle_placement` may be null if no job with a held input follows.
  virtual void WatchPlacements(PlacementHandler handle_placement) = 0;
  // `record` was added with a held input, and now has the stored one, which later tasks read.
  virtual void ReplaceHeldInput(const v1::JobRecord& record) = 0;

  // As CheckAdmission. Returns nothing if that would have to wait.
  virtual std::optional<absl::Status> TryCheckAdmission(
      const v1::JobHeader& header, const std::shared_ptr<const v1::Plan>& plan,
      const std::shared_ptr<const v1::Manifest>& manifest) = 0;
  // These four are the methods of scheduler::Scheduler. A job with a held input may complete with
  // UNAVAILABLE during AddJob. RemoveJob takes effect before it suspends, and no completion of the
  // removed job follows, even if the identifier is added again.
  virtual Task<absl::Status> CheckAdmission(
      const v1::JobHeader& header, const std::shared_ptr<const v1::Plan>& plan,
      const std::shared_ptr<const v1::Manifest>& manifest) = 0;
  virtual void AddJob(scheduler::JobSubmission submission) = 0;
  virtual Task<std::optional<scheduler::JobCompletion>> RemoveJob(const v1::JobHeader& header) = 0;
  virtual Task<JobProgress> GetJobProgress(const v1::JobHeader& header) = 0;

  // Loads the keys of a tenant's next generation where its current ones are in use, and finishes
  // once no transfer of them remains. The transfers continue after a cancellation.
  virtual Task<void> PrefetchGeneration(std::shared_ptr<const v1::Manifest> manifest,
                                        v1::ObjectReference reference) = 0;
  // Makes every worker, also one that attaches later, drop the tenant's keys and tasks of lower
  // generations. The shard removes their jobs first.
  virtual void SetMinimumGeneration(const std::string& tenant, uint64_t generation) = 0;
  // Finishes once every attached worker has confirmed the tenant's minimum generation.
  virtual Task<void> WaitForMinimumGeneration(std::string tenant) = 0;
};

}  // namespace keylease::coordinator
