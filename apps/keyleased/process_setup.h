// Process-wide settings of a node. All must be made before any other thread starts.
#pragma once

#include <sys/types.h>

#include <functional>

#include "absl/status/statusor.h"
#include "keylease/v1/node.pb.h"

namespace keylease::daemon {

// Forks. The child returns, in a session of its own, a function to call once it has started. The
// parent exits: with success at that call, or with failure if the child ends first.
absl::StatusOr<std::function<void()>> Detach();

// Applies the CPU affinity, raises the descriptor limit, sizes gRPC's thread pools to the node's
// own cores, and blocks the signals that WaitForShutdown receives.
absl::Status PrepareProcess(const v1::NodeDescription& node);

// Waits up to a second. Returns true at SIGTERM or SIGINT, or once the process `watched_pid` has
// ended if that is not zero.
bool WaitForShutdown(pid_t watched_pid);

}  // namespace keylease::daemon
