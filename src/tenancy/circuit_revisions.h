// Keeps a delayed change of a circuit from undoing one that was acknowledged after its call began.
#pragma once

#include <optional>
#include <string>

#include "absl/status/status.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease {

// Raises the tenant's `circuit_revision` for a change of the circuit `name`.
void RecordCircuitChange(v1::TenantRecord& tenant, const std::string& name);

// Fails with FAILED_PRECONDITION if `name` may have changed since the `circuit_revision` that the
// client read. A client that still waits reads it again and repeats its request.
absl::Status CheckCircuitUnchanged(const v1::TenantRecord& tenant, const std::string& name,
                                   std::optional<uint64_t> seen_revision);

template <typename Request>
std::optional<uint64_t> GetSeenRevision(const Request& request) {
  return request.has_seen_circuit_revision() ? std::optional(request.seen_circuit_revision())
                                             : std::nullopt;
}

}  // namespace keylease
