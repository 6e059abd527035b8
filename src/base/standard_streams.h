// Paths that a user gives for input or output, which may be files, pipes or standard streams.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/file_io.h"

namespace keylease {

// Returns the descriptor of this process that `path` names, as /dev/stdout and /dev/fd/63 do.
std::optional<int> FindNamedDescriptor(const std::filesystem::path& path);

// Opens `path` for reading. "-" is standard input.
absl::StatusOr<FileDescriptor> OpenInputFile(const std::filesystem::path& path);

// Returns an unnamed copy of the input `path`. It is not encrypted.
absl::StatusOr<FileDescriptor> CopyToTemporaryFile(const std::filesystem::path& path);

// Opens `path` for writing. A regular file is replaced atomically at Commit, through any symbolic
// link. A descriptor, pipe or device is appended to at Commit. Before that, no cleartext has a name
// in any file system.
absl::StatusOr<std::unique_ptr<OutputFile>> OpenOutputFile(const std::filesystem::path& path,
                                                           mode_t mode);

}  // namespace keylease
