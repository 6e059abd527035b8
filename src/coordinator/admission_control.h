// Decides which jobs may store their inputs, and accepts them afterwards.
#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "coordinator/job_manager.h"

namespace keylease::coordinator {

class AdmissionControl {
 public:
  AdmissionControl(const JobManager::Dependencies& dependencies, JobManager& jobs);

  // Replies with an admission, or with the job if its identifier is known.
  void AdmitJob(const v1::TenantRecord& tenant, const v1::JobHeader& header, Reply reply);

  // Replies as JobManager::ReplyWithJob does.
  void AcceptJob(const v1::TenantRecord& tenant, const v1::TenantRequest::AcceptJob& request,
                 Reply reply);

 private:
  // Exists only for an identifier that no job has.
  struct Admission {
    v1::JobHeader header;
    JobDefinition definition;
    std::string ticket;
    EventLoop::Clock::time_point expiry;
    // No renewal moves `expiry` beyond this.
    EventLoop::Clock::time_point last_expiry;
  };
  using Admissions = std::map<JobKey, Admission>;

  absl::StatusOr<const Admission*> GrantAdmission(const v1::TenantRecord& tenant,
                                                  const v1::JobHeader& header,
                                                  const absl::StatusOr<JobDefinition>& definition);
  absl::Status CheckKeyCoverage(const JobDefinition& definition);
  absl::Status CheckCapacity(const v1::TenantRecord& tenant, const v1::JobHeader& header,
                             const v1::Plan& plan);
  absl::StatusOr<JobPointer> StartAdmittedJob(const v1::TenantRecord& tenant,
                                              const v1::TenantRequest::AcceptJob& request);
  void ReplyWithKnownJob(const JobPointer& job, const v1::JobHeader& header, Reply reply);
  std::string FormatInputPrefix(const Admission& admission) const;
  Admissions::iterator EraseAdmission(Admissions::iterator admission);
  void ExpireAdmissions();

  TermContext& context_;
  ObjectCaches& caches_;
  JobTable& table_;
  TicketBook& tickets_;
  placement::Scheduler& scheduler_;
  JobManager& jobs_;
  Admissions admissions_;
  // By tenant.
  std::unordered_map<std::string, size_t> admission_counts_;
  // The digest of a plan, followed by that of a manifest which is known to cover it.
  std::unordered_set<std::string> covered_digests_;
};

}  // namespace keylease::coordinator
