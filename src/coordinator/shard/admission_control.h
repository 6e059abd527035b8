// Decides which jobs may store their inputs, and accepts them afterwards.
#pragma once

#include <map>
#include <set>
#include <string>

#include "coordinator/shard/circuit_versions.h"
#include "coordinator/shard/job_manager.h"

namespace keylease::coordinator {

class AdmissionControl {
 public:
  // Exists only for an identifier that no job has. It holds no plan, since it costs a tenant
  // nothing.
  struct Admission {
    // Lacks the inputs and the times.
    JobPointer job;
    NoiseCharges noise_charges;
    // A job of several parts reserves their size, so that concurrent ones cannot each store a share
    // and then wait for the others.
    uint64_t job_bytes = 0;
    // `job_bytes` plus what was uploaded before the client last started again.
    uint64_t reserved_bytes = 0;
    uint64_t uploaded_bytes = 0;
    TimePoint expiry;
    // No renewal moves `expiry` beyond this.
    TimePoint last_expiry;
    // The expiry if another job needs the quota. Set by a failed upload, and reset by a renewal.
    TimePoint conditional_expiry = TimePoint::max();
  };
  // By job identifier.
  using Admissions = std::map<std::string, Admission>;

  // What a shard passes to the next one of the same term, so that uploads in progress continue.
  struct State {
    std::map<std::string, Admissions> admissions_by_tenant;
    std::map<std::pair<std::string, std::string>, TimePoint> abandoned_jobs;
  };

  AdmissionControl(const ShardParts& parts, JobManager& jobs);

  // Only the destructor may follow.
  State TakeState() { return {std::move(admissions_), std::move(abandoned_jobs_)}; }
  // Must directly follow the constructor, before InputTracker deletes the inputs of numbers that
  // are not held. Drops the admissions of tenants that have left the shard.
  void RestoreState(State state);

  // Returns an admission, or the job if its identifier is known. An admission charges the request's
  // `payload_bytes` to the tenant's input quota.
  Task<absl::StatusOr<v1::TenantResponse>> AdmitJob(const v1::TenantRecord& tenant,
                                                    const v1::TenantRequest& request);

  // Starts the job. Moves the inputs out of `request`.
  absl::StatusOr<JobPointer> AcceptJob(const v1::TenantRecord& tenant,
                                       v1::TenantRequest::AcceptJob& request,
                                       std::string_view certificate);

  // Ends the admission, if it still exists, or sets its `conditional_expiry`.
  void CancelAdmission(const std::string& tenant, const v1::TenantRequest::EndAdmission& request);

  // For the cancellation of a job that has not been accepted. Ends its admission, and briefly
  // refuses another with UNAVAILABLE, which stops a request in transit but not a new call.
  void AbandonSubmission(const std::string& tenant, const std::string& job_id);

 private:
  absl::StatusOr<v1::TenantResponse> GrantAdmission(const v1::TenantRecord& tenant,
                                                    const v1::TenantRequest& request,
                                                    const JobDefinition& definition,
                                                    const absl::Status& pool_capacity);
  absl::StatusOr<v1::TenantResponse> RenewAdmission(const v1::TenantRecord& tenant,
                                                    const v1::TenantRequest& request,
                                                    Admissions::iterator entry);
  absl::Status CheckCapacity(const v1::TenantRecord& tenant, const v1::JobHeader& header);
  // Whether the tenant may be charged `added_bytes` more.
  absl::Status CheckInputQuota(const v1::TenantRecord& tenant, uint64_t added_bytes);
  absl::Status CheckVersion(const v1::TenantRecord& tenant, const v1::JobRecord& job) const;
  // Returns the next entry.
  Admissions::iterator EndAdmission(const std::string& tenant, Admissions::iterator entry);
  void ExpireAdmissions();

  const ShardParts parts_;
  const ShardContext& context_;
  JobManager& jobs_;
  CircuitVersions versions_{context_.stores};
  // By tenant.
  std::map<std::string, Admissions> admissions_;
  // By tenant and job identifier: until when AbandonSubmission refuses an admission.
  std::map<std::pair<std::string, std::string>, TimePoint> abandoned_jobs_;
  // The tenants that a quota has refused since the last ExpireAdmissions.
  std::set<std::string> refused_tenants_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
