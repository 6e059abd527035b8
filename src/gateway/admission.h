// The steps from a job's admission to its stored input.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/call.h"

namespace keylease::gateway {

// One call's use of its job's admission, which the coordinator keeps while any call uses it. The
// destructor reports that the call has ended without a job, however it has ended.
class AdmissionLease {
 public:
  // Both arguments must outlive the lease.
  AdmissionLease(Call& call, const v1::JobHeader& header) : call_(call), header_(header) {}
  AdmissionLease(const AdmissionLease&) = delete;
  ~AdmissionLease();

  // Sends a request with `admit_job` or `accept_job`.
  Task<absl::StatusOr<v1::TenantResponse>> CallCoordinator(v1::TenantRequest request);
  // The call has succeeded, and its client will use the admission again.
  void ContinueUpload();
  // Releases the job's quotas and ends its provisional run, unless another submission needs them.
  Task<void> EndAdmission();

 private:
  // Ends the lease.
  v1::TenantRequest MakeEndRequest();

  Call& call_;
  const v1::JobHeader& header_;
  const uint64_t call_id_ = call_.backend.GetCoordinator().IssueCallId();
  // Whether the coordinator may count this call.
  bool is_held_ = false;
  std::string input_prefix_;
};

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
Task<absl::StatusOr<Admission>> RequestAdmission(Call& call, AdmissionLease& lease,
                                                 const v1::JobHeader& header, size_t payload_bytes,
                                                 bool starts_upload);

// Returns `refusal`, after EndAdmission unless the request will be repeated.
Task<absl::Status> RefuseAdmittedJob(AdmissionLease& lease, absl::Status refusal);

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
Task<absl::StatusOr<v1::ObjectReference>> StoreValidatedPart(Call& call, AdmissionLease& lease,
                                                             Admission admission,
                                                             ValidatedPart part,
                                                             v1::GatewayTrace* trace);
Task<absl::StatusOr<v1::ObjectReference>> StorePart(Call& call, AdmissionLease& lease,
                                                    Admission admission,
                                                    const v1::JobHeader& header, Buffer payload,
                                                    v1::GatewayTrace* trace = nullptr);

}  // namespace keylease::gateway
