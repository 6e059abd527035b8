// Loaded with LD_PRELOAD, gives every file system the restrictions of NFS. If
// $KEYLEASE_FAILED_READ_INDEX is set, the directory read with that index fails, as after a server's
// restart.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdlib>

namespace {

int FailWith(int error_number) {
  errno = error_number;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-*): the names are those of the C library.
extern "C" {

int open(const char* path, int flags, ...) {
  if ((flags & O_TMPFILE) == O_TMPFILE) return FailWith(EOPNOTSUPP);
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

dirent* readdir(DIR* directory) {
  static std::atomic<long> read_count = 0;
  const char* const failed_index = std::getenv("KEYLEASE_FAILED_READ_INDEX");
  if (failed_index == nullptr || std::strtol(failed_index, nullptr, 10) != read_count++) {
    return reinterpret_cast<decltype(&readdir)>(dlsym(RTLD_NEXT, "readdir"))(directory);
  }
  errno = ESTALE;
  return nullptr;
}

int renameat2(int old_directory, const char* old_path, int new_directory, const char* new_path,
              unsigned flags) {
  if (flags != 0) return FailWith(EINVAL);
  return syscall(SYS_renameat2, old_directory, old_path, new_directory, new_path, flags);
}

int flock(int descriptor, int operation) noexcept {
  const bool is_read_only = (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
  if ((operation & LOCK_EX) != 0 && is_read_only) return FailWith(EBADF);
  return syscall(SYS_flock, descriptor, operation);
}
}
// NOLINTEND(readability-*)
