// A file that a node keeps locked while it runs. Unlike a stored pid, a lock is never stale.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "absl/status/status.h"

namespace keylease::deployment {

// Locks the file until this process ends, and writes its pid there. Returns ALREADY_EXISTS if
// another process holds the lock.
absl::Status LockPidFile(const std::filesystem::path& path);

// Returns the process that holds the lock. Not for use in that process.
std::optional<pid_t> FindPidFileHolder(const std::filesystem::path& path);

}  // namespace keylease::deployment
