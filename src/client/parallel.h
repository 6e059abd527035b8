// Parallel loops that can fail.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>

#include "absl/status/status.h"

namespace keylease::client {

// In bytes, as `ulimit -v` sets it.
std::optional<uint64_t> GetAddressSpaceLimit();

// The number of CPUs on which this process may run, or fewer under a small address space limit.
size_t GetAvailableCpuCount();

// Calls `body` for each index below `index_count` on up to `thread_count` threads, the caller's
// included. Zero threads means GetAvailableCpuCount(). Starts no call after the first error or the
// end of the caller's CallContext, and returns that error.
absl::Status RunInParallel(size_t index_count, size_t thread_count,
                           const std::function<absl::Status(size_t index)>& body);

}  // namespace keylease::client
