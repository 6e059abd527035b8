// Whether TCP ports accept connections, whatever protocol they speak.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease {

enum class PortState { kOpen, kRefused, kUnreachable };

// Connects to all `addresses` at once, and returns their states in order. Fails at the first host
// name that does not resolve. It blocks for the lookups, and then for at most `timeout`.
absl::StatusOr<std::vector<PortState>> ProbePorts(const std::vector<std::string>& addresses,
                                                  std::chrono::milliseconds timeout);

}  // namespace keylease
