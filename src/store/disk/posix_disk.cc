#include "store/disk/posix_disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "base/file_descriptor.h"
#include "base/file_io.h"
#include "store/disk/rocksdb_database.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;

absl::Status ConvertError(std::string_view action, const fs::path& path, std::error_code error) {
  return error ? MakeFileError(action, path, error.value()) : absl::OkStatus();
}

class PosixFile final : public File {
 public:
  PosixFile(fs::path path, FileDescriptor file) : path_(std::move(path)), file_(std::move(file)) {}

  absl::Status Read(uint64_t offset, std::span<char> buffer, size_t min_size) override {
    return TransferAll("read", min_size, [&](size_t done_size) {
      return pread(file_.Get(), buffer.data() + done_size, buffer.size() - done_size,
                   static_cast<off_t>(offset + done_size));
    });
  }

  absl::Status Write(uint64_t offset, std::string_view bytes) override {
    return TransferAll("write", bytes.size(), [&](size_t done_size) {
      return pwrite(file_.Get(), bytes.data() + done_size, bytes.size() - done_size,
                    static_cast<off_t>(offset + done_size));
    });
  }

  absl::Status Sync() override {
    struct stat opened{};
    struct stat named{};
    if (fdatasync(file_.Get()) != 0 || fstat(file_.Get(), &opened) != 0) {
      return MakeFileError("synchronize", path_, errno);
    }
    if (stat(path_.c_str(), &named) == 0 && named.st_ino == opened.st_ino &&
        named.st_dev == opened.st_dev) {
      return absl::OkStatus();
    }
    return MakeError(ErrorCode::kIoError, path_.string() + " was removed or replaced while open");
  }

  void EnableDirectIo() override { fcntl(file_.Get(), F_SETFL, O_DIRECT); }

  void Prefetch(uint64_t offset, uint64_t size) override {
    posix_fadvise(file_.Get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_WILLNEED);
  }

  void EvictFromPageCache(uint64_t offset, uint64_t size) override {
    posix_fadvise(file_.Get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_DONTNEED);
  }

  void AllocateBlocks(uint64_t size) override {
    fallocate(file_.Get(), 0, 0, static_cast<off_t>(size));
  }

  absl::Status PunchHole(uint64_t offset, uint64_t size) override {
    if (fallocate(file_.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(offset), static_cast<off_t>(size)) == 0) {
      return absl::OkStatus();
    }
    return OverwriteWithZeros(offset, size);
  }

 private:
  // Skips what is erased already, because each start examines all unused extents again.
  absl::Status OverwriteWithZeros(uint64_t offset, uint64_t size) {
    constexpr uint64_t kChunkSize = uint64_t{1} << 20;
    struct stat attributes{};
    if (fstat(file_.Get(), &attributes) != 0) return MakeFileError("erase", path_, errno);
    const uint64_t end = std::min<uint64_t>(offset + size, attributes.st_size);
    for (std::string chunk; offset < end; offset += chunk.size()) {
      chunk.resize(std::min(kChunkSize, end - offset));
      if (Read(offset, chunk, chunk.size()).ok() &&
          chunk.find_first_not_of('\0') == std::string::npos) {
        continue;
      }
      std::ranges::fill(chunk, '\0');
      KL_RETURN_IF_ERROR(Write(offset, chunk));
    }
    return absl::OkStatus();
  }

  // Returns whether the file used direct I/O.
  bool DisableDirectIo() {
    return (fcntl(file_.Get(), F_GETFL) & O_DIRECT) != 0 && fcntl(file_.Get(), F_SETFL, 0) == 0;
  }

  // Calls `transfer(done_size)`, which returns like pread, until `size` bytes are done.
  template <typename Transfer>
  absl::Status TransferAll(std::string_view action, size_t size, const Transfer& transfer) {
    for (size_t done_size = 0; done_size < size;) {
      const ssize_t result = transfer(done_size);
      if (result > 0) {
        done_size += result;
        continue;
      }
      const int error_number = result == 0 ? ENODATA : errno;
      if (error_number == EINTR || (error_number == EINVAL && DisableDirectIo())) continue;
      return MakeFileError(action, path_, error_number);
    }
    return absl::OkStatus();
  }

  const fs::path path_;
  const FileDescriptor file_;
};

class PosixDisk final : public Disk {
 public:
  absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) override {
    int flags = O_CLOEXEC | (mode == OpenMode::kRead ? O_RDONLY : O_RDWR);
    if (mode == OpenMode::kCreateNew) flags |= O_CREAT | O_EXCL;
    FileDescriptor file(open(path.c_str(), flags, kPrivateFileMode));
    if (!file.IsOpen()) return MakeFileError("open", path, errno);
    return std::make_unique<PosixFile>(path, std::move(file));
  }

  absl::StatusOr<uint64_t> GetFileSize(const Path& path) override {
    struct stat attributes{};
    if (stat(path.c_str(), &attributes) != 0) return MakeFileError("find", path, errno);
    return attributes.st_size;
  }

  absl::StatusOr<std::vector<std::string>> ListDirectory(const Path& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error != std::errc::no_such_file_or_directory) {
      KL_RETURN_IF_ERROR(ConvertError("list", path, error));
    }
    std::ranges::sort(names);
    return names;
  }

  DiskSpace GetSpace(const Path& path) override {
    std::error_code error;
    const fs::space_info space = fs::space(path, error);
    constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 56;
    if (error || space.capacity == 0) return {kUnlimitedBytes, kUnlimitedBytes};
    return {space.capacity, space.available};
  }

  absl::Status Remove(const Path& path) override {
    std::error_code error;
    fs::remove_all(path, error);
    return ConvertError("remove", path, error);
  }

  absl::Status CreateDirectories(const Path& path) override {
    return keylease::CreateDirectories(path);
  }

  absl::Status Rename(const Path& source, const Path& destination) override {
    std::error_code error;
    fs::rename(source, destination, error);
    KL_RETURN_IF_ERROR(ConvertError("rename", source, error));
    KL_RETURN_IF_ERROR(SyncDirectory(destination.parent_path()));
    return SyncDirectory(source.parent_path());
  }

  absl::Status SyncDirectory(const Path& path) override { return keylease::SyncDirectory(path); }

  absl::StatusOr<std::unique_ptr<Database>> OpenDatabase(const Path& directory) override {
    return OpenRocksDatabase(directory);
  }

  absl::Status SalvageRows(const Path& directory, const std::vector<Table>& tables,
                           const RowVisitor& visit) override {
    return SalvageRocksDatabase(directory, tables, visit);
  }
};

}  // namespace

std::shared_ptr<Disk> CreatePosixDisk() { return std::make_shared<PosixDisk>(); }

}  // namespace keylease::store
