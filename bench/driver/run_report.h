// Statistics of one run.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "bench/driver/run_record.h"
#include "bench/workload/workload.h"

namespace keylease::bench {

using Json = nlohmann::ordered_json;

// The smallest value that at least `fraction` of `values` do not exceed; zero if there is none.
double ComputePercentile(std::vector<double> values, double fraction);

// Returns the fields that docs/benchmark.md lists. An infinite latency is serialized as null.
// Requires at least one cluster sample.
Json BuildRunReport(const RunRecord& record, const LatencyTarget& target);

}  // namespace keylease::bench
