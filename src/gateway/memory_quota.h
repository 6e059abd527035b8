// Bounds the memory of the calls that a gateway serves at once.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

#include "absl/status/statusor.h"

namespace keylease::gateway {

// A tenant may use half of the capacity that the other tenants leave, so no set of tenants can hold
// all of it. Thread-safe.
class MemoryQuota {
 public:
  // Releases its bytes when the last copy is destroyed, which must precede the quota's end.
  using Charge = std::shared_ptr<const void>;

  explicit MemoryQuota(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Fails with OVERLOADED.
  absl::StatusOr<Charge> ChargeBytes(const std::string& tenant, uint64_t byte_count);

 private:
  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t total_bytes_ = 0;
  std::unordered_map<std::string, uint64_t> bytes_by_tenant_;
};

}  // namespace keylease::gateway
