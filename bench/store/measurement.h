// A load generator that reports throughput, latency, CPU time and disk writes.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "absl/status/status.h"

namespace keylease::store {

struct LoadOptions {
  size_t object_size = 128 << 10;
  size_t concurrency = 32;
  // Zero starts an operation whenever another ends.
  double operations_per_second = 0;
  double duration_s = 5;
  size_t object_count = 100'000;
};

using OperationDone = std::function<void(const absl::Status&)>;
// Starts operation `index`, and calls `done` once on any thread.
using StartOperation = std::function<void(uint64_t index, OperationDone done)>;

// Runs operations from `thread_count` threads. CPU time is the whole process's, and the figures per
// byte count `options.object_size` bytes per operation. A failed operation throws.
nlohmann::ordered_json MeasureLoad(const LoadOptions& options, size_t thread_count,
                                   const StartOperation& start);

// Returns a name that sorts by `index`.
std::string GetIndexedName(std::string_view prefix, uint64_t index);

void ThrowIfError(const absl::Status& status);

}  // namespace keylease::store
