#include "store/disk/direct_io.h"

#include <fcntl.h>

#include <cerrno>

namespace keylease::store {
namespace {

// Returns whether `file` used direct I/O.
bool DisableDirectIo(const FileDescriptor& file) {
  return (fcntl(file.Get(), F_GETFL) & O_DIRECT) != 0 && fcntl(file.Get(), F_SETFL, 0) == 0;
}

// Calls `transfer(done_size)`, which returns like pread, until `size` bytes are done.
template <typename Transfer>
int TransferAll(const FileDescriptor& file, size_t size, const Transfer& transfer) {
  for (size_t done_size = 0; done_size < size;) {
    const ssize_t result = transfer(done_size);
    if (result == 0) return ENODATA;
    if (result > 0) {
      done_size += result;
    } else if (const int error_number = errno; error_number != EINTR) {
      if (error_number != EINVAL || !DisableDirectIo(file)) return error_number;
    }
  }
  return 0;
}

}  // namespace

void EnableDirectIo(const FileDescriptor& file) { fcntl(file.Get(), F_SETFL, O_DIRECT); }

int WriteAt(const FileDescriptor& file, uint64_t offset, std::string_view bytes) {
  return TransferAll(file, bytes.size(), [&](size_t done_size) {
    return pwrite(file.Get(), bytes.data() + done_size, bytes.size() - done_size,
                  static_cast<off_t>(offset + done_size));
  });
}

int ReadAt(const FileDescriptor& file, uint64_t offset, std::span<char> buffer, size_t min_size) {
  return TransferAll(file, min_size, [&](size_t done_size) {
    return pread(file.Get(), buffer.data() + done_size, buffer.size() - done_size,
                 static_cast<off_t>(offset + done_size));
  });
}

}  // namespace keylease::store
