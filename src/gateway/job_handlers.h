// The gateway's calls for accepted jobs. They do not block.
#pragma once

#include <string>

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// The longest wait for an outcome in one call.
inline constexpr uint32_t kMaxWaitMs = 30'000;

// Sends `request`, which the coordinator answers with a job, and finishes the call with that job.
void FinishWithJob(const Call& call, v1::TenantRequest request, bool include_result,
                   v1::JobResponse& response);
v1::TenantRequest MakeReadJobRequest(const std::string& job_id, uint32_t wait_ms);

// Each returns an error instead of finishing the call if the request is invalid.
absl::Status GetJob(const Call& call, const v1::GetJobRequest& request, v1::JobResponse& response);
absl::Status GetResultPart(const Call& call, const v1::GetResultPartRequest& request,
                           v1::GetResultPartResponse& response);
absl::Status CancelJob(const Call& call, const v1::CancelJobRequest& request,
                       v1::JobResponse& response);
absl::Status DeleteJobs(const Call& call, const v1::DeleteJobsRequest& request,
                        v1::DeleteJobsResponse& response);
absl::Status ListJobs(const Call& call, const v1::ListJobsRequest& request,
                      v1::ListJobsResponse& response);

}  // namespace keylease::gateway
