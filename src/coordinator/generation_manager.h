// Takes a tenant from one key generation to the next.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/generation_prefetcher.h"
#include "coordinator/job_manager.h"
#include "coordinator/registry.h"
#include "coordinator/worker_pool.h"

namespace keylease::coordinator {

// The steps are: upload; prefetch; commit, from which on the old generation is refused; drain its
// jobs or fail them; tell the workers; acknowledge. The tenant's record holds the step, so the next
// term resumes it.
class GenerationManager {
 public:
  GenerationManager(const JobManager::Dependencies& dependencies, Registry& registry,
                    JobManager& jobs, WorkerPool& workers, std::chrono::seconds drain_timeout);

  // Resumes the retirements that the registry recovered.
  void Recover();

  // Calls `done` on the loop.
  void BeginKeyUpload(v1::TenantRecord& tenant, const v1::GenerationIdentity& identity,
                      metadata::StatusCallback done);

  // Replies once the generation is acknowledged, or with UNAVAILABLE after a few
  // seconds. Repeating the request is harmless.
  void CommitManifest(v1::TenantRecord& tenant, const v1::TenantRequest::CommitManifest& request,
                      Reply reply);

 private:
  using Clock = EventLoop::Clock;

  struct Waiter {
    Clock::time_point deadline;
    Reply reply;
  };
  struct Retirement {
    Clock::time_point drain_deadline;
    bool is_drained = false;
    // Set once the workers have been told.
    std::optional<Clock::time_point> worker_deadline;
    std::vector<Waiter> waiters;
  };

  absl::Status AddUpload(v1::TenantRecord& tenant, const v1::GenerationIdentity& identity);
  absl::Status ApplyManifest(v1::TenantRecord& tenant,
                             const v1::TenantRequest::CommitManifest& request);
  void StartRetirement(const v1::TenantRecord& tenant);
  void ReplyWhenAcknowledged(const v1::TenantRecord& tenant, Waiter waiter);
  // Returns whether the retirement is complete.
  bool AdvanceRetirement(v1::TenantRecord& tenant, Retirement& retirement);
  void AdvanceRetirements();

  TermContext& context_;
  RecordBackup& backup_;
  scheduler::Scheduler& scheduler_;
  Registry& registry_;
  JobManager& jobs_;
  WorkerPool& workers_;
  const std::chrono::seconds drain_timeout_;
  GenerationPrefetcher prefetcher_;
  // By tenant.
  std::map<std::string, Retirement> retirements_;
};

}  // namespace keylease::coordinator
