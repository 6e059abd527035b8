// Serializes the commands that read and then change a cluster directory.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "absl/status/statusor.h"
#include "base/file_descriptor.h"

namespace keylease::deployment {

enum class LockMode {
  // For a change of authority/, nodes/ or the topology, for a restore, and for the erasure of a
  // store.
  kExclusive,
  // For a certificate that must come from the authority of the present rotation stage, and for an
  // initialization.
  kShared,
};

// The commands without a `--timeout` wait for as long as the holder needs.
using LockTimeout = std::optional<std::chrono::seconds>;

// Locks `file`, which is open at `path`. Fails with DEADLINE_EXCEEDED after `timeout`.
absl::Status WaitForLock(const FileDescriptor& file, const std::filesystem::path& path,
                         LockMode mode, LockTimeout timeout);

// Creates the file `path` if necessary, and waits for its lock, which lasts until the result is
// destroyed.
absl::StatusOr<FileDescriptor> LockFile(const std::filesystem::path& path,
                                        LockMode mode = LockMode::kExclusive,
                                        LockTimeout timeout = std::nullopt);

// Waits for the lock of the existing cluster directory `path`, which lasts until the result is
// destroyed. It is not recursive. Read the directory only afterwards.
absl::StatusOr<FileDescriptor> LockClusterDirectory(const std::filesystem::path& path,
                                                    LockMode mode = LockMode::kExclusive,
                                                    LockTimeout timeout = std::nullopt);

}  // namespace keylease::deployment
