// Lets a command remove its temporary files and processes after SIGINT or SIGTERM.
#pragma once

#include <chrono>

#include "absl/status/status.h"

namespace keylease::cli {

// From now on the first signal only sets the result of CheckInterruption. The process ends at the
// second signal, or `grace_period` after the first.
void DeferInterruption(std::chrono::seconds grace_period);

// Returns CANCELLED after a signal. Thread-safe.
absl::Status CheckInterruption();

}  // namespace keylease::cli
