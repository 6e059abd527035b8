// Reads the trace of `keylease bench replay`.
#pragma once

#include <filesystem>
#include <vector>

#include "bench/workload/workload.h"

namespace keylease::cli {

struct Trace {
  // Each with the circuits that its jobs use.
  std::vector<bench::WorkloadTenant> tenants;
  // In order of time.
  std::vector<bench::Event> events;
};

// The file has the columns arrival_s, tenant, circuit, record_count and event. A circuit is
// `circuit_directory`/NAME.json. Arrival times are multiplied by `time_scale`.
absl::StatusOr<Trace> ReadTrace(const std::filesystem::path& path,
                                const std::filesystem::path& circuit_directory, double time_scale);

}  // namespace keylease::cli
