// A tenant's call, as its handler sees it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "gateway/backend.h"

namespace keylease::gateway {

// A handler has the form `Task<absl::StatusOr<Response>> Name(Call&, Request)`, and is cancelled
// with its call. The call lives until the response has been sent.
class Call {
 public:
  // The content of a bytes field of the response, which is sent without a copy.
  struct Attachment {
    int field_number = 0;
    Buffer content;
  };

  Call(Backend& call_backend, Identity call_caller)
      : backend(call_backend), caller(std::move(call_caller)) {}

  // Charges `byte_count` more to the tenant for the rest of the call, or fails with OVERLOADED.
  absl::Status ChargeBytes(uint64_t byte_count);
  // Pool work that holds the call's memory captures this, because a cancellation does not stop it.
  std::shared_ptr<const void> GetCharges() const { return charges_; }

  // Replaces OVERLOADED with UNAVAILABLE while the gateway lacks the tenant's coordinator or all
  // stores. The calls that wait for those fill every quota, and clients retry an overload for
  // longer.
  absl::Status AttributeToOutage(absl::Status status) const;

  // Only an operator's `request` may name another tenant than the caller's.
  Task<absl::StatusOr<v1::TenantResponse>> CallCoordinator(v1::TenantRequest request);
  Task<absl::StatusOr<v1::TenantRecord>> ReadTenant(v1::TenantRequest::ReadTenant read = {});

  // Charges and reads `object`, and makes it the attachment.
  Task<absl::Status> AttachObject(int field_number, v1::ObjectReference object);

  // Checks the identity's form, and that it names the caller's tenant.
  absl::Status ValidateIdentity(const v1::GenerationIdentity& identity) const;

  Backend& backend;
  const Identity caller;
  Attachment attachment;
  // Set by UploadJobPart for the request that starts an upload.
  bool lacks_part = false;

 private:
  const std::shared_ptr<std::vector<MemoryQuota::Charge>> charges_ =
      std::make_shared<std::vector<MemoryQuota::Charge>>();
};

// Returns the next message of a request stream, or nothing at its end.
template <typename Request>
using RequestReader = std::function<Task<absl::StatusOr<std::optional<Request>>>()>;

}  // namespace keylease::gateway
