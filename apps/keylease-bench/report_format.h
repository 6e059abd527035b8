// The output of `keylease bench run` and `keylease bench replay`.
#pragma once

#include <string>
#include <vector>

#include "apps/common/command_registry.h"

namespace keylease::cli {

// One line with a run's policy, rate, latency and counts.
std::string FormatRunLine(const Json& report);

// A single report is the JSON output itself. Several become `runs`, beside a `summary` per policy.
// Sets the error VERIFICATION_FAILED if any result was wrong. Requires at least one report.
CommandOutput FormatReports(const std::vector<Json>& reports);

}  // namespace keylease::cli
