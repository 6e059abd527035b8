// Decides which jobs may store their inputs, and accepts them afterwards.
#pragma once

#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "coordinator/definition_cache.h"
#include "coordinator/job_manager.h"
#include "coordinator/traffic_shares.h"

namespace keylease::coordinator {

class AdmissionControl {
 public:
  AdmissionControl(const JobManager::Dependencies& dependencies, JobManager& jobs);

  // Replies with an admission, or with the job if its identifier is known. An admission charges
  // `payload_bytes` to the tenant's input quota. Moves the header out of `message`.
  void AdmitJob(const v1::TenantRecord& tenant, v1::TenantRequest& message, Reply reply);

  // Replies as JobManager::ReplyWithJob does. Moves the inputs out of `request`.
  void AcceptJob(const v1::TenantRecord& tenant, v1::TenantRequest::AcceptJob& request,
                 Reply reply);

 private:
  struct Request {
    const v1::TenantRecord& tenant;
    v1::JobHeader header;
    uint64_t payload_bytes;
    bool is_backlogged;
    Reply reply;
    absl::StatusOr<JobDefinitionPointer> definition = nullptr;
  };
  // Exists only for an identifier that no job has.
  struct Admission {
    v1::JobHeader header;
    JobDefinitionPointer definition;
    NoiseCharges noise_charges;
    std::string admission_number;
    std::string input_prefix;
    EventLoop::Clock::time_point expiry;
    // No renewal moves `expiry` beyond this.
    EventLoop::Clock::time_point last_expiry;
  };
  using Admissions = absl::node_hash_map<JobKey, Admission>;

  void AnswerRequest(Request& request, const absl::StatusOr<JobPointer>& job);
  absl::StatusOr<const Admission*> GrantAdmission(Request& request);
  absl::Status CheckCapacity(const v1::TenantRecord& tenant, const v1::JobHeader& header,
                             const v1::Plan& plan, const v1::Manifest& manifest);
  // `job_bytes` are those of the job's earlier uploads.
  absl::Status CheckInputQuota(const Request& request, uint64_t job_bytes) const;
  // Returns the admission under which the inputs were stored, or the end.
  Admissions::iterator FindAdmission(const v1::TenantRecord& tenant,
                                     const v1::TenantRequest::AcceptJob& request);
  absl::StatusOr<JobPointer> StartAdmittedJob(const v1::TenantRecord& tenant,
                                              v1::TenantRequest::AcceptJob& request);
  void ReplyWithKnownJob(const JobPointer& job, const v1::JobHeader& header, Reply reply);
  Admission TakeAdmission(Admissions::iterator admission);
  void ExpireAdmissions();

  TermContext& context_;
  JobTable& table_;
  AdmissionNumbers& admission_numbers_;
  scheduler::Scheduler& scheduler_;
  JobManager& jobs_;
  DefinitionCache definitions_;
  Admissions admissions_;
  TrafficShares shares_;
  // By tenant.
  absl::flat_hash_map<std::string, size_t> admission_counts_;
};

}  // namespace keylease::coordinator
