// Helpers for starting other programs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease {

// Returns the first executable called `name` in the directories of PATH, or NOT_FOUND.
absl::StatusOr<std::filesystem::path> FindInSearchPath(const std::string& name);

// Returns the executable `name` in the directory of the running program, or else in PATH.
absl::StatusOr<std::filesystem::path> FindCompanionProgram(const std::string& name);

// Returns the null-terminated array for exec. It points into `arguments`.
std::vector<char*> MakeArgumentPointers(std::vector<std::string>& arguments);

}  // namespace keylease
