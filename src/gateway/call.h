// A tenant's call, as its handler sees it.
#pragma once

#include <cstdint>
#include <functional>

#include "gateway/backend.h"

namespace keylease::gateway {

// For a handler that blocks and returns the call's status.
struct CallContext {
  Backend& backend;
  Identity caller;
  // Charges more bytes to the tenant until the response has been sent. Not for concurrent use, nor
  // for use after the call has finished.
  std::function<absl::Status(uint64_t)> charge_bytes;
};

// For a handler that does not block. The request and response stay valid until `finish` is called,
// once.
struct Call : CallContext {
  std::function<void(const absl::Status&)> finish;
};

// Runs `operation` within the caller's weighted share of `limiter`.
inline void RunLimited(const CallContext& call, ConcurrencyLimiter& limiter,
                       ConcurrencyLimiter::Operation operation) {
  const std::string& tenant = call.caller.name;
  limiter.Run(tenant, call.backend.GetTenants().GetShare(tenant), std::move(operation));
}

}  // namespace keylease::gateway
