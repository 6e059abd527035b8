#include "store/disk/purge_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <string>
#include <utility>

#include "base/file_descriptor.h"

namespace keylease::store {
namespace {

// Released beyond an append's size, for the file system's own blocks.
constexpr uint64_t kReleaseMarginBytes = 4 * kBlockSize;

uint64_t GetOpenFileSize(const FileDescriptor& file) {
  struct stat attributes{};
  return fstat(file.Get(), &attributes) == 0 ? attributes.st_size : 0;
}

bool TruncateFile(const FileDescriptor& file, uint64_t size) {
  return ftruncate(file.Get(), static_cast<off_t>(size)) == 0;
}

class ReserveFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ReserveFile(std::unique_ptr<rocksdb::FSWritableFile> file, std::string path,
              std::shared_ptr<PurgeReserve> reserve)
      : FSWritableFileOwnerWrapper(std::move(file)),
        path_(std::move(path)),
        reserve_(std::move(reserve)) {}

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    if (reserve_->IsAvailable()) reserve_->AllocateForAppend(path_, data.size());
    return target()->Append(data, options, context);
  }
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo& /*verification*/,
                           rocksdb::IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  const std::filesystem::path path_;
  const std::shared_ptr<PurgeReserve> reserve_;
};

class ReserveFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit ReserveFileSystem(std::shared_ptr<PurgeReserve> reserve)
      : FileSystemWrapper(Default()), reserve_(std::move(reserve)) {}

  const char* Name() const override { return "ReserveFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<ReserveFile>(std::move(*file), path, reserve_);
    return status;
  }

 private:
  const std::shared_ptr<PurgeReserve> reserve_;
};

}  // namespace

uint64_t PurgeReserve::GetSize() const {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path_, error);
  return error ? 0 : size;
}

void PurgeReserve::Resize(uint64_t target_size, uint64_t max_growth) {
  const absl::MutexLock lock(&mutex_);
  const uint64_t size = GetSize();
  if (size == target_size) return;
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (size > target_size) {
    TruncateFile(file, target_size);
    return;
  }
  const uint64_t growth = std::min(target_size - size, max_growth) / kBlockSize * kBlockSize;
  if (growth > 0) fallocate(file.Get(), 0, static_cast<off_t>(size), static_cast<off_t>(growth));
}

void PurgeReserve::AllocateForAppend(const std::filesystem::path& path, uint64_t size) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  const auto offset = static_cast<off_t>(GetOpenFileSize(file));
  const absl::MutexLock lock(&mutex_);
  // Another program may take the released blocks first.
  while (fallocate(file.Get(), FALLOC_FL_KEEP_SIZE, offset, static_cast<off_t>(size)) != 0 &&
         errno == ENOSPC) {
    const FileDescriptor reserve(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
    const uint64_t reserve_size = GetOpenFileSize(reserve);
    const uint64_t released_size = std::min(reserve_size, AlignToBlock(size) + kReleaseMarginBytes);
    if (released_size == 0 || !TruncateFile(reserve, reserve_size - released_size)) return;
  }
}

std::shared_ptr<rocksdb::FileSystem> CreateReserveFileSystem(
    std::shared_ptr<PurgeReserve> reserve) {
  return std::make_shared<ReserveFileSystem>(std::move(reserve));
}

}  // namespace keylease::store
