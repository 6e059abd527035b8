#include "client/file_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "base/file_io.h"
#include "base/status.h"
#include "client/connection/deadline.h"

namespace keylease::client {

// NFS grants an exclusive lock only on a file that is open for writing, so never on a directory.
absl::StatusOr<FileLock> LockFile(const std::filesystem::path& path, int extra_flags) {
  FileLock lock(fopen(path.c_str(), "r+e"), &fclose);
  if (!lock || TEMP_FAILURE_RETRY(flock(fileno(lock.get()), LOCK_EX | extra_flags)) != 0) {
    return MakeFileError("lock", path, errno);
  }
  return lock;
}

absl::StatusOr<FileLock> LockDirectory(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory.string() + ".lock";
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivateFileMode));
  if (!file.IsOpen()) return MakeFileError("create", path, errno);
  const CallContext& context = GetCallContext();
  if (context.deadline == kNoDeadline && !context.stop_token.stop_possible()) return LockFile(path);
  constexpr std::chrono::milliseconds kPollInterval{10};
  FileLock lock(fopen(path.c_str(), "r+e"), &fclose);
  if (!lock) return MakeFileError("lock", path, errno);
  while (flock(fileno(lock.get()), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK && errno != EINTR) return MakeFileError("lock", path, errno);
    KL_RETURN_IF_ERROR(context.Check());
    std::this_thread::sleep_for(kPollInterval);
  }
  return lock;
}

}  // namespace keylease::client
