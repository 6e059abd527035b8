// The gateway's calls that take a job from admission to acceptance. They do not block.
#pragma once

#include "gateway/job_handlers.h"

namespace keylease::gateway {

// Refuses either call below at its headers, before its payload is read, if too many of the tenant's
// inputs are waiting to be stored.
absl::Status CheckInputQueue(const CallContext& call);

// Each returns an error instead of finishing the call if the request is invalid.
absl::Status UploadJobPart(const Call& call, const v1::UploadJobPartRequest& request,
                           v1::UploadJobPartResponse& response);
absl::Status SubmitJob(const Call& call, const v1::SubmitJobRequest& request,
                       v1::JobResponse& response);

}  // namespace keylease::gateway
