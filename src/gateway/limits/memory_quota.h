// Bounds the memory of the calls that a gateway serves at once.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "absl/status/statusor.h"

namespace keylease::gateway {

// A tenant may use half of the capacity that the other tenants leave, so no set of tenants can hold
// all of it. Not thread-safe.
class MemoryQuota {
 public:
  // Releases its bytes when the last copy is destroyed. It may outlive the quota.
  using Charge = std::shared_ptr<const void>;

  explicit MemoryQuota(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Fails with OVERLOADED.
  absl::StatusOr<Charge> ChargeBytes(const std::string& tenant, uint64_t byte_count);

 private:
  struct Usage {
    uint64_t total_bytes = 0;
    std::map<std::string, uint64_t> bytes_by_tenant;
  };

  const uint64_t capacity_bytes_;
  const std::shared_ptr<Usage> usage_ = std::make_shared<Usage>();
};

}  // namespace keylease::gateway
