// The listing of a directory. The standard iterators throw if a later read fails, and make it easy
// to take a failed listing for an empty one.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease {

// Returns the entries in ascending order. Only a missing directory counts as an empty one.
absl::StatusOr<std::vector<std::filesystem::path>> ListDirectory(
    const std::filesystem::path& directory);

// Those whose name has `prefix` and `extension`.
absl::StatusOr<std::vector<std::filesystem::path>> ListFiles(const std::filesystem::path& directory,
                                                             std::string_view prefix,
                                                             std::string_view extension);

}  // namespace keylease
