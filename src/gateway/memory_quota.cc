#include "gateway/memory_quota.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "base/status.h"

namespace keylease::gateway {

absl::StatusOr<MemoryQuota::Charge> MemoryQuota::ChargeBytes(const std::string& tenant,
                                                             uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  uint64_t& tenant_bytes = bytes_by_tenant_[tenant];
  if (tenant_bytes + byte_count > (capacity_bytes_ - (total_bytes_ - tenant_bytes)) / 2) {
    return MakeError(
        ErrorCode::kOverloaded,
        fmt::format("the gateway's calls hold {} of {}, and those of tenant {} hold {}",
                    FormatByteSize(total_bytes_), FormatByteSize(capacity_bytes_), tenant,
                    FormatByteSize(tenant_bytes)),
        std::chrono::milliseconds(200));
  }
  total_bytes_ += byte_count;
  tenant_bytes += byte_count;
  return Charge(this, [this, &tenant_bytes, byte_count](const void* /*quota*/) {
    const std::lock_guard release_lock(mutex_);
    total_bytes_ -= byte_count;
    tenant_bytes -= byte_count;
  });
}

}  // namespace keylease::gateway
