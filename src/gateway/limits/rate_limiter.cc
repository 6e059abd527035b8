#include "gateway/limits/rate_limiter.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace keylease::gateway {
namespace {

constexpr Duration kBucketDuration = std::chrono::seconds(1);
// Keeps the refused calls of a tenant with a high quota from returning at once.
constexpr std::chrono::milliseconds kMinRetryHint{100};

}  // namespace

void RateLimiter::SetQuota(const std::string& tenant, uint32_t calls_per_second) {
  Bucket& bucket = buckets_[tenant];
  if (bucket.calls_per_second != calls_per_second) bucket = {calls_per_second};
}

absl::Status RateLimiter::AdmitCall(const std::string& tenant, TimePoint now) {
  const auto entry = buckets_.find(tenant);
  if (entry == buckets_.end()) return absl::OkStatus();
  Bucket& bucket = entry->second;
  const Duration call_interval = kBucketDuration / bucket.calls_per_second;
  bucket.full_time = std::max(bucket.full_time, now);
  const Duration wait = bucket.full_time + call_interval - kBucketDuration - now;
  if (wait > Duration::zero()) {
    return MakeError(ErrorCode::kOverloaded,
                     fmt::format("tenant {} exceeds its call rate quota of {} per second", tenant,
                                 bucket.calls_per_second),
                     std::max(kMinRetryHint, std::chrono::ceil<std::chrono::milliseconds>(wait)));
  }
  bucket.full_time += call_interval;
  return absl::OkStatus();
}

void RateLimiter::AddCalls(const std::string& tenant, uint32_t call_count) {
  const auto entry = buckets_.find(tenant);
  if (entry == buckets_.end()) return;
  entry->second.full_time += kBucketDuration / entry->second.calls_per_second * call_count;
}

}  // namespace keylease::gateway
