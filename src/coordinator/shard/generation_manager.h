// Takes a tenant from one key generation to the next.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "coordinator/shard/job_manager.h"

namespace keylease::coordinator {

// The steps are: upload; prefetch; commit, from which on the old generation is refused; drain its
// jobs or fail them; tell the workers; acknowledge. The tenant's record holds the step, so the next
// term resumes it. A prefetch is not recorded: the client repeats the commit that it delays.
class GenerationManager {
 public:
  // Resumes the retirements of the registry's tenants. A `drain_timeout` of zero lets each job run
  // until its own deadline.
  GenerationManager(const ShardParts& parts, JobManager& jobs, std::chrono::seconds drain_timeout);

  Task<absl::Status> BeginKeyUpload(v1::TenantRecord& tenant,
                                    const v1::GenerationIdentity& identity);

  // Exempts an open upload from expiry, until it or another upload is committed.
  Task<absl::Status> PrepareGeneration(v1::TenantRecord& tenant,
                                       const v1::PrepareKeysRequest& request,
                                       std::string_view certificate);

  // Succeeds once the generation is acknowledged, or returns UNAVAILABLE after a few seconds.
  // Repeating the request is harmless.
  Task<absl::Status> CommitManifest(v1::TenantRecord& tenant,
                                    const v1::TenantRequest::CommitManifest& request);

  // Gives a record that has been rolled back the restrictions in `keys`, and refuses new jobs under
  // a generation that a later one has retired.
  void ReapplyLedger(const v1::Ledger& keys);

 private:
  absl::Status AddUpload(v1::TenantRecord& tenant, const v1::GenerationIdentity& identity);
  Task<absl::Status> CommitAndWait(v1::TenantRecord& tenant,
                                   const v1::TenantRequest::CommitManifest& request);
  absl::Status ApplyManifest(v1::TenantRecord& tenant,
                             const v1::TenantRequest::CommitManifest& request);
  // A prefetch ends once the keys are resident, or after scheduler::kGenerationPrefetchTimeout.
  Task<void> RunPrefetch(v1::GenerationRecord generation);
  Task<void> PrefetchKeys(const v1::GenerationRecord& generation);
  Task<void> RetireGeneration(v1::TenantRecord& tenant);

  const ShardParts parts_;
  const ShardContext& context_;
  JobManager& jobs_;
  const std::chrono::seconds drain_timeout_;
  // Whether each recent prefetch has finished, by the name of its manifest.
  std::map<std::string, bool> prefetches_;
  // A prefetch or a retirement has finished.
  Condition progressed_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
