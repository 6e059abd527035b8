// Decrypts a job's result into a CSV file.
#pragma once

#include <filesystem>

#include "apps/keylease/tenant/input_files.h"
#include "apps/keylease/tenant/session.h"

namespace keylease::cli {

// Returns `path` without symbolic links. Refuses, before any work is done, an unwritable path, a
// directory, a device or a file of `inputs`, which may be null.
absl::StatusOr<std::filesystem::path> ResolveOutputPath(const std::filesystem::path& path,
                                                        const InputFiles* inputs = nullptr);

// Writes and commits the rows, after the job's identifier column if one was saved, and returns
// the summary that `run` and `job result` print. With `checked_inputs`, it also evaluates the
// circuit on them in the clear, and fails with VERIFICATION_FAILED if a value exceeds its bound.
CommandResult WriteResultFile(const Session& session, const client::JobResult& result,
                              const std::filesystem::path& path,
                              const InputFiles* checked_inputs = nullptr);

}  // namespace keylease::cli
