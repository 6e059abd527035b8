// The gateway's calls for accepted jobs.
#pragma once

#include <string>

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// The longest wait for an outcome in one call.
inline constexpr uint32_t kMaxWaitMs = 30'000;

// Sends `request`, to which the coordinator responds with a job. With `include_result`, the first
// result part of a job that has succeeded becomes the call's attachment.
Task<absl::StatusOr<v1::JobResponse>> RequestJob(Call& call, v1::TenantRequest request,
                                                 bool include_result);
// The second step of RequestJob. The result comes from `held_input` if a worker has sent it there.
Task<absl::StatusOr<v1::JobResponse>> MakeJobResponse(Call& call, v1::TenantResponse reply,
                                                      bool include_result,
                                                      HeldInputs::Entry* held_input = nullptr);
v1::TenantRequest MakeReadJobRequest(const std::string& job_id, uint32_t wait_ms);

Task<absl::StatusOr<v1::JobResponse>> GetJob(Call& call, v1::GetJobRequest request);
Task<absl::StatusOr<v1::GetResultPartResponse>> GetResultPart(Call& call,
                                                              v1::GetResultPartRequest request);
Task<absl::StatusOr<v1::JobResponse>> CancelJob(Call& call, v1::CancelJobRequest request);
Task<absl::StatusOr<v1::DeleteJobsResponse>> DeleteJobs(Call& call, v1::DeleteJobsRequest request);
Task<absl::StatusOr<v1::ListJobsResponse>> ListJobs(Call& call, v1::ListJobsRequest request);

}  // namespace keylease::gateway
