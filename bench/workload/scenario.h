// Loading and validation of benchmark scenarios.
#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/scenario.pb.h"

namespace keylease::bench {

std::vector<std::string> ListScenarioNames();

// Returns a built-in scenario or the one in a file, with absent fields taken from its `base` and
// the fields that are present in `overrides` replaced. The result is validated.
absl::StatusOr<v1::Scenario> LoadScenario(const std::string& name_or_path,
                                          const v1::Scenario& overrides = {});

}  // namespace keylease::bench
