// Bounds the size of a log file to which standard output and standard error are redirected.
#pragma once

#include <cstdint>
#include <filesystem>

#include "absl/status/status.h"

namespace keylease::daemon {

inline constexpr uint64_t kMaxLogFileSize = 100'000'000;
inline constexpr int kRotatedLogFileCount = 3;

// If `path` has reached kMaxLogFileSize, renames it to `path`.1, and each older file to the next
// number. Then redirects both streams to a new `path`. A child process keeps the renamed file.
absl::Status RotateLogIfFull(const std::filesystem::path& path);

}  // namespace keylease::daemon
