// The steps from a job's admission to its stored input.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/call.h"

namespace keylease::gateway {

// The coordinator's decision about a job.
struct Admission {
  // Set if the job's identifier is known. The other members are then empty.
  std::optional<v1::JobRecord> known_job;
  std::string input_prefix;
  // No earlier request has stored a part under it.
  bool is_new = false;
  std::shared_ptr<const LoadedPlan> loaded;
  // Null for a request without a payload.
  WeightedQueue::Permit permit;
  v1::GatewayTrace trace;
};

// Returns the header as the coordinator must get it.
v1::JobHeader MakeAdmissionHeader(const Call& call, v1::JobHeader header);

// A request with a payload first waits for its tenant's turn. `starts_upload` tells the coordinator
// that every part will follow.
Task<absl::StatusOr<Admission>> RequestAdmission(Call& call, const v1::JobHeader& header,
                                                 size_t payload_bytes, bool starts_upload);

// Releases the job's quotas, and ends its provisional run.
Task<void> EndAdmission(Call& call, const v1::JobHeader& header, const Admission& admission);
// Returns `refusal`, after EndAdmission unless the request will be repeated.
Task<absl::Status> RefuseAdmittedJob(Call& call, const v1::JobHeader& header,
                                     const Admission& admission, absl::Status refusal);

// Of the names of the part's objects.
std::string GetPartPrefix(const Admission& admission, uint32_t part_index);

// Returns the part's index.
absl::StatusOr<uint32_t> ValidatePart(const LoadedPlan& loaded, const v1::JobHeader& header,
                                      std::string_view payload);

struct ValidatedPart {
  uint32_t part_index = 0;
  Buffer payload;
  std::string digest;
};

// The permit and the payload are released when these finish, instead of when the job does.
Task<absl::StatusOr<v1::ObjectReference>> StoreValidatedPart(Call& call, Admission admission,
                                                             const v1::JobHeader& header,
                                                             ValidatedPart part,
                                                             v1::GatewayTrace* trace);
Task<absl::StatusOr<v1::ObjectReference>> StorePart(Call& call, Admission admission,
                                                    const v1::JobHeader& header, Buffer payload,
                                                    v1::GatewayTrace* trace = nullptr);

}  // namespace keylease::gateway
