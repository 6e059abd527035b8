#include "apps/keyleased/log_rotation.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/file_descriptor.h"
#include "base/file_io.h"

namespace keylease::daemon {

absl::Status RotateLogIfFull(const std::filesystem::path& path) {
  struct stat log{};
  if (fstat(STDERR_FILENO, &log) != 0 || static_cast<uint64_t>(log.st_size) < kMaxLogFileSize) {
    return absl::OkStatus();
  }
  const auto get_path = [&](int number) {
    return number == 0 ? path.string() : fmt::format("{}.{}", path.string(), number);
  };
  // `path` is absent if an earlier call could not create it.
  if (access(path.c_str(), F_OK) == 0) {
    for (int number = kRotatedLogFileCount; number > 0; --number) {
      if (std::rename(get_path(number - 1).c_str(), get_path(number).c_str()) != 0 &&
          errno != ENOENT) {
        return MakeFileError("rename", get_path(number - 1), errno);
      }
    }
  }
  const FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, kSharedFileMode));
  if (!file.IsOpen() || dup2(file.Get(), STDOUT_FILENO) < 0 ||
      dup2(file.Get(), STDERR_FILENO) < 0) {
    return MakeFileError("open", path, errno);
  }
  return absl::OkStatus();
}

}  // namespace keylease::daemon
