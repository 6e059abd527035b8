// The rules by which a job is admitted. None of these functions changes anything.
#pragma once

#include "coordinator/shard/circuit_versions.h"
#include "coordinator/shard/input_tracker.h"
#include "coordinator/shard/job_table.h"
#include "coordinator/space_claims.h"

namespace keylease::coordinator {

// Fails with STALE_GENERATION unless `header` has the tenant's current generation.
absl::Status CheckGeneration(const v1::TenantRecord& tenant, const v1::JobHeader& header);

// Whether the input of `submitted` can run under the header `known`.
bool CanShareAdmission(const v1::JobHeader& known, const v1::JobHeader& submitted);
// Fails with ALREADY_EXISTS if the identifier of `submitted` belongs to another batch. A request
// with an idempotency key stays the same when it is encrypted under other keys.
absl::Status CheckSameJob(const v1::JobHeader& known, const v1::JobHeader& submitted);

// Fails with LIMIT_EXCEEDED if inputs of `byte_count` bytes can never fit the input quota.
absl::Status CheckJobSize(const v1::TenantRecord& tenant, const v1::JobHeader& header,
                          uint64_t byte_count);
// Returns InputReservation::job_bytes. That is zero for a job of one part, whose request states its
// size.
absl::StatusOr<uint64_t> ComputeReservation(const v1::TenantRecord& tenant,
                                            const v1::JobHeader& header, const v1::Plan& plan);

// The size of the job's results if every chunk were full.
uint64_t EstimateResultBytes(const v1::JobHeader& header, const v1::Plan& plan);

// A job that is not accepted yet.
struct Applicant {
  const TenantJobs& tenant;
  const v1::JobHeader& header;
  const CircuitVersion& circuit;
  const NoiseCharges& noise_charges;
  std::string_view certificate;
  // What it adds to the tenant's unfinished jobs, input bytes and result bytes. Zero once it is
  // admitted.
  size_t added_job_count = 0;
  uint64_t added_bytes = 0;
  uint64_t added_result_bytes = 0;
};

class AdmissionRules {
 public:
  AdmissionRules(const ShardContext& context, Registry& registry, const JobTable& table,
                 InputTracker& inputs, const CircuitVersions& versions)
      : stores_(context.stores),
        space_claims_(context.space_claims),
        registry_(registry),
        table_(table),
        inputs_(inputs),
        versions_(versions) {}

  // Every condition of an admission.
  absl::Status CheckAdmission(const Applicant& job) const;
  // All but the quotas, which an admitted job has passed. Every acceptance checks it.
  absl::Status CheckAcceptance(const Applicant& job) const;
  absl::Status CheckQuotas(const Applicant& job) const;
  // Whether the tenant may be charged `added_bytes` more.
  absl::Status CheckInputQuota(const v1::TenantRecord& tenant, uint64_t added_bytes) const;
  // Whether the stores have room for the job's `added_bytes` and `added_result_bytes`.
  bool HasStoreSpace(const Applicant& job) const;
  // Returns the claim with which a new job may pass CheckQuotas, if it needs one.
  std::optional<SpaceClaims::Request> FindSpaceClaim(const Applicant& job) const;

 private:
  SpaceClaims::Request MakeSpaceRequest(const Applicant& job) const;
  // DISK_FULL, which clients do not retry, or OVERLOADED while the stores may regain space by
  // themselves.
  absl::Status MakeDiskFullError(const std::string& message) const;
  // Whether the stores have room for the job's inputs and results, beside those of admitted jobs.
  absl::Status CheckStoreSpace(const Applicant& job, uint64_t writable_bytes) const;

  store::ObjectStore& stores_;
  const SpaceClaims& space_claims_;
  Registry& registry_;
  const JobTable& table_;
  InputTracker& inputs_;
  const CircuitVersions& versions_;
};

}  // namespace keylease::coordinator
