// The gateway's calls that upload a job's inputs and submit it.
#pragma once

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// Fails if an input of the caller could not be stored soon. It needs no request, so the refusal
// costs no transfer.
absl::Status CheckInputCapacity(Call& call);

Task<absl::StatusOr<v1::UploadJobPartResponse>> UploadJobPart(Call& call,
                                                              v1::UploadJobPartRequest request);
Task<absl::StatusOr<v1::JobResponse>> SubmitJob(Call& call, v1::SubmitJobRequest request);

}  // namespace keylease::gateway
