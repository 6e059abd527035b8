#include "deployment/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/cluster_directory.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::milliseconds kPollInterval{20};

}  // namespace

absl::Status WaitForLock(const FileDescriptor& file, const std::filesystem::path& path,
                         LockMode mode, LockTimeout timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  const int operation =
      (mode == LockMode::kExclusive ? LOCK_EX : LOCK_SH) | (timeout ? LOCK_NB : 0);
  while (TEMP_FAILURE_RETRY(flock(file.Get(), operation)) != 0) {
    if (errno != EWOULDBLOCK || !timeout) return MakeFileError("lock", path, errno);
    if (std::chrono::steady_clock::now() - start_time >= *timeout) {
      return MakeError(ErrorCode::kDeadlineExceeded,
                       fmt::format("another command still holds the lock of {} after {} s",
                                   QuoteText(path.string()), timeout->count()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return absl::OkStatus();
}

absl::StatusOr<FileDescriptor> LockFile(const std::filesystem::path& path, LockMode mode,
                                        LockTimeout timeout) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kSharedFileMode));
  if (!file.IsOpen()) return MakeFileError("lock", path, errno);
  KL_RETURN_IF_ERROR(WaitForLock(file, path, mode, timeout));
  return file;
}

// NFS grants an exclusive lock only on a file that is open for writing, so never on a directory.
absl::StatusOr<FileDescriptor> LockClusterDirectory(const std::filesystem::path& path,
                                                    LockMode mode, LockTimeout timeout) {
  if (!ClusterDirectory::Exists(path)) {
    KL_RETURN_IF_ERROR(ClusterDirectory::Open(path).status());
  }
  return LockFile(path / "lock", mode, timeout);
}

}  // namespace keylease::deployment
