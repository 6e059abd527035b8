#include "base/program.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>

#include "absl/strings/str_split.h"
#include "base/status.h"

namespace keylease {

absl::StatusOr<std::filesystem::path> FindInSearchPath(const std::string& name) {
  const char* variable = std::getenv("PATH");
  const std::string search_path = variable != nullptr ? variable : "/usr/local/bin:/usr/bin";
  const std::vector<std::string> directories = absl::StrSplit(search_path, ':', absl::SkipEmpty());
  for (const std::string& directory : directories) {
    std::filesystem::path path = std::filesystem::path(directory) / name;
    if (access(path.c_str(), X_OK) == 0) return path;
  }
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("the program {} is not in PATH ({})", name, search_path));
}

absl::StatusOr<std::filesystem::path> FindCompanionProgram(const std::string& name) {
  std::error_code ignored;
  std::filesystem::path sibling =
      std::filesystem::read_symlink("/proc/self/exe", ignored).replace_filename(name);
  if (std::filesystem::exists(sibling, ignored)) return sibling;
  return FindInSearchPath(name);
}

std::vector<char*> MakeArgumentPointers(std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace keylease
