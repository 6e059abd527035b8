#include "base/directory_listing.h"

#include <algorithm>

#include "base/file_io.h"
#include "base/status.h"

namespace keylease {

namespace fs = std::filesystem;

absl::StatusOr<std::vector<fs::path>> ListDirectory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  fs::directory_iterator entry(directory, error);
  if (error == std::errc::no_such_file_or_directory) return paths;
  for (; !error && entry != fs::directory_iterator(); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error) return MakeFileError("list", directory, error.value());
  std::ranges::sort(paths);
  return paths;
}

absl::StatusOr<std::vector<fs::path>> ListFiles(const fs::path& directory, std::string_view prefix,
                                                std::string_view extension) {
  KL_ASSIGN_OR_RETURN(std::vector<fs::path> paths, ListDirectory(directory));
  std::erase_if(paths, [&](const fs::path& path) {
    return !path.filename().string().starts_with(prefix) || path.extension() != extension;
  });
  return paths;
}

}  // namespace keylease
