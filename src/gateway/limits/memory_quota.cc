#include "gateway/limits/memory_quota.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "base/status.h"

namespace keylease::gateway {

absl::StatusOr<MemoryQuota::Charge> MemoryQuota::ChargeBytes(const std::string& tenant,
                                                             uint64_t byte_count) {
  uint64_t& tenant_bytes = usage_->bytes_by_tenant[tenant];
  if (tenant_bytes + byte_count > (capacity_bytes_ - (usage_->total_bytes - tenant_bytes)) / 2) {
    return MakeError(
        ErrorCode::kOverloaded,
        fmt::format("the gateway's calls hold {} of {}, and those of tenant {} hold {}",
                    FormatByteSize(usage_->total_bytes), FormatByteSize(capacity_bytes_), tenant,
                    FormatByteSize(tenant_bytes)),
        std::chrono::milliseconds(200));
  }
  usage_->total_bytes += byte_count;
  tenant_bytes += byte_count;
  return Charge(this, [usage = usage_, &tenant_bytes, byte_count](const void* /*quota*/) {
    usage->total_bytes -= byte_count;
    tenant_bytes -= byte_count;
  });
}

}  // namespace keylease::gateway
