// Bounds each tenant's calls per second on one gateway.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "runtime/runtime.h"

namespace keylease::gateway {

// One token bucket per tenant, which holds the calls of one second. Not thread-safe.
class RateLimiter {
 public:
  // `calls_per_second` is at least 1. A tenant has no limit until it is set.
  void SetQuota(const std::string& tenant, uint32_t calls_per_second);

  // Takes one call from the bucket, or fails with OVERLOADED.
  absl::Status AdmitCall(const std::string& tenant, TimePoint now);

  // For an admitted call that does the work of several. It may leave the bucket in debt.
  void AddCalls(const std::string& tenant, uint32_t call_count);

 private:
  struct Bucket {
    uint32_t calls_per_second = 0;
    // The bucket is full from this time on.
    TimePoint full_time;
  };

  std::map<std::string, Bucket> buckets_;
};

}  // namespace keylease::gateway
