#include "gateway/rate_limiter.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace keylease::gateway {
namespace {

constexpr RateLimiter::Clock::duration kBucketDuration = std::chrono::seconds(1);
// Keeps the refused calls of a tenant with a high quota from returning at once.
constexpr std::chrono::milliseconds kMinRetryHint{100};

}  // namespace

void RateLimiter::SetQuota(const std::string& tenant, uint32_t calls_per_second) {
  const std::lock_guard lock(mutex_);
  Bucket& bucket = buckets_[tenant];
  if (bucket.calls_per_second != calls_per_second) bucket = {calls_per_second};
}

absl::Status RateLimiter::AdmitCall(const std::string& tenant, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  const auto entry = buckets_.find(tenant);
  if (entry == buckets_.end()) return absl::OkStatus();
  Bucket& bucket = entry->second;
  const Clock::duration call_interval = kBucketDuration / bucket.calls_per_second;
  bucket.full_time = std::max(bucket.full_time, now);
  const Clock::duration wait = bucket.full_time + call_interval - kBucketDuration - now;
  if (wait > Clock::duration::zero()) {
    return MakeError(ErrorCode::kOverloaded,
                     fmt::format("tenant {} exceeds its call rate quota of {} per second", tenant,
                                 bucket.calls_per_second),
                     std::max(kMinRetryHint, std::chrono::ceil<std::chrono::milliseconds>(wait)));
  }
  bucket.full_time += call_interval;
  return absl::OkStatus();
}

void RateLimiter::AddCalls(const std::string& tenant, uint32_t call_count) {
  const std::lock_guard lock(mutex_);
  const auto entry = buckets_.find(tenant);
  if (entry == buckets_.end()) return;
  entry->second.full_time += kBucketDuration / entry->second.calls_per_second * call_count;
}

}  // namespace keylease::gateway
