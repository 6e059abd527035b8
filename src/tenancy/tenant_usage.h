// The rule by which finished jobs count toward a tenant's usage.
#pragma once

#include "keylease/v1/audit.pb.h"
#include "keylease/v1/job.pb.h"

namespace keylease {

inline void AddUsage(const v1::JobRecord& job, v1::TenantUsage& usage) {
  usage.set_job_count(usage.job_count() + 1);
  if (job.state() == v1::JOB_STATE_SUCCEEDED) {
    usage.set_record_count(usage.record_count() + job.header().record_count());
  } else {
    usage.set_failed_job_count(usage.failed_job_count() + 1);
  }
  usage.set_compute_us(usage.compute_us() + job.compute_us());
  usage.set_input_bytes(usage.input_bytes() + job.input_bytes());
  for (const auto& result : job.results())
    usage.set_result_bytes(usage.result_bytes() + result.size());
}

inline void AddUsage(const v1::TenantUsage& addend, v1::TenantUsage& usage) {
  usage.set_job_count(usage.job_count() + addend.job_count());
  usage.set_failed_job_count(usage.failed_job_count() + addend.failed_job_count());
  usage.set_record_count(usage.record_count() + addend.record_count());
  usage.set_compute_us(usage.compute_us() + addend.compute_us());
  usage.set_input_bytes(usage.input_bytes() + addend.input_bytes());
  usage.set_result_bytes(usage.result_bytes() + addend.result_bytes());
}

}  // namespace keylease
