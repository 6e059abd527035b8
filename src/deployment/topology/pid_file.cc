#include "deployment/topology/pid_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/file_io.h"
#include "base/status.h"

namespace keylease::deployment {

absl::Status LockPidFile(const std::filesystem::path& path) {
  // The descriptor stays open: closing it would release the lock.
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kSharedFileMode);
  if (descriptor < 0) return MakeFileError("open", path, errno);
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(descriptor, F_SETLK, &lock) != 0) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("the node is already running: {} is locked", path.string()));
  }
  const std::string text = fmt::format("{}\n", getpid());
  if (ftruncate(descriptor, 0) != 0 || write(descriptor, text.data(), text.size()) < 0) {
    return MakeFileError("write", path, errno);
  }
  return absl::OkStatus();
}

std::optional<pid_t> FindPidFileHolder(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  struct flock lock = {.l_type = F_RDLCK};
  const bool is_locked = fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(descriptor);
  // The pid of a holder in another PID namespace is zero, which kill would read as "this group".
  if (!is_locked || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

}  // namespace keylease::deployment
