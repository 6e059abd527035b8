// Runs the job of a waiting client from the gateway's memory. The shard either accepts and finishes
// it by one commit, or responds with an admission. The gateway then promotes the job: it stores the
// input and requests the acceptance, as for any other job. Until either commit, nothing is
// promised.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// A job's only part, which is valid.
struct HeldPart {
  Buffer payload;
  // From ComputeHeldInputChecksum.
  std::string checksum;
};

// Moves the payload out of `request` if its job can run provisionally. An invalid request cannot,
// so that its errors keep their order.
Task<std::optional<HeldPart>> TakeHeldPart(Call& call, v1::SubmitJobRequest& request);

// After a cancellation, the job still proceeds to its acceptance, so that usage counts its run.
// Releases `permit` once the job has finished or its input is stored.
Task<absl::StatusOr<v1::JobResponse>> RunProvisionalJob(Call& call, v1::SubmitJobRequest request,
                                                        HeldPart part,
                                                        SubmissionLimiter::Permit& permit);

}  // namespace keylease::gateway
