// What the coordinators have told a gateway about their tenants.
#pragma once

#include <mutex>
#include <string>
#include <unordered_map>

#include "absl/status/status.h"
#include "gateway/concurrency_limiter.h"
#include "gateway/rate_limiter.h"
#include "keylease/v1/coordinator.pb.h"
#include "net/identity.h"

namespace keylease::gateway {

// It may lag behind a coordinator, which checks every request's certificate again. Thread-safe.
class TenantDirectory {
 public:
  // Passes the call rate quotas on to `rate_limiter`.
  explicit TenantDirectory(RateLimiter& rate_limiter) : rate_limiter_(rate_limiter) {}

  void Update(const v1::CoordinatorToGateway& message);

  // Fails with PERMISSION_DENIED if the caller's certificate is known to be revoked.
  absl::Status CheckCertificate(const Identity& caller) const;

  TenantShare GetShare(const std::string& tenant) const;
  void SetDominant(const std::string& tenant, bool is_dominant);

 private:
  struct Tenant {
    TenantShare share;
    google::protobuf::RepeatedPtrField<std::string> revoked_serials;
  };

  RateLimiter& rate_limiter_;
  mutable std::mutex mutex_;
  std::unordered_map<std::string, Tenant> tenants_;
};

}  // namespace keylease::gateway
