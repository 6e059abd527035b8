#include "store/disk/data_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "keylease/v1/store.pb.h"

namespace keylease::store {
namespace {

constexpr uint64_t kMaxReservedBytes = uint64_t{256} << 20;

struct DiskSpace {
  uint64_t free_bytes;
  uint64_t reserved_bytes;
};

// If the file system cannot be queried, it appears to have no limit, and writes report the error.
DiskSpace GetDiskSpace(const std::filesystem::path& path) {
  std::error_code ignored;
  const std::filesystem::space_info space = std::filesystem::space(path, ignored);
  return {space.available, std::min<uint64_t>(kMaxReservedBytes, space.capacity / 8)};
}

}  // namespace

absl::Status DataDirectory::Prepare(uint32_t group) const {
  KL_RETURN_IF_ERROR(CreateDirectories(path_));
  UpdateReserveFile();
  v1::ReplicaIdentity identity;
  // Another release may have added fields, and its directory must be refused, never rebuilt.
  absl::Status status = ReadProtoJson(GetIdentityPath(), identity, UnknownFields::kIgnore);
  if (HasErrorCode(status, ErrorCode::kNotFound)) {
    identity.set_format_version(kReplicaIdentityVersion);
    identity.set_group(group);
    KL_RETURN_IF_ERROR(WriteFileAtomically(GetIdentityPath(), FormatProtoJson(identity)));
  } else if (HasErrorCode(status, ErrorCode::kIoError)) {
    return status;
  } else if (!status.ok() || identity.format_version() == 0) {
    return MakeError(ErrorCode::kDataLoss, std::string(status.message()));
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion(GetIdentityPath().string(), identity.format_version(),
                                        kReplicaIdentityVersion));
  if (identity.group() == group) return CreateDirectories(GetIndexPath());
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("{} holds store group {}, but this node is in group {}; give the "
                               "node its own or an empty data directory",
                               path_.string(), identity.group(), group));
}

absl::Status DataDirectory::CheckPresence() const {
  if (access(GetIdentityPath().c_str(), F_OK) == 0) return absl::OkStatus();
  return MakeFileError("find", GetIdentityPath(), errno);
}

absl::Status DataDirectory::RemoveContents() const {
  for (const std::filesystem::path& path : {GetIndexPath(), GetSegmentPath(), GetIdentityPath()}) {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (error) return MakeFileError("remove", path, error.value());
  }
  return SyncDirectory(path_);
}

uint64_t DataDirectory::GetWritableBytes() const {
  const DiskSpace space = GetDiskSpace(path_);
  return space.free_bytes - std::min(space.free_bytes, space.reserved_bytes);
}

absl::Status DataDirectory::CheckFreeSpace(uint64_t size) const {
  const DiskSpace space = GetDiskSpace(path_);
  if (space.free_bytes >= space.reserved_bytes + size) return absl::OkStatus();
  return MakeError(ErrorCode::kDiskFull,
                   fmt::format("a store cannot write {} bytes: its disk has {} free, of which {} "
                               "are reserved; delete results or add a store group",
                               size, space.free_bytes, space.reserved_bytes));
}

void DataDirectory::UpdateReserveFile() const {
  const std::filesystem::path path = path_ / "reserve";
  const DiskSpace space = GetDiskSpace(path_);
  const uint64_t file_size = space.reserved_bytes / 8;
  if (space.free_bytes < file_size) {
    unlink(path.c_str());
  } else if (space.free_bytes > space.reserved_bytes) {
    const FileDescriptor file(
        open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kPrivateFileMode));
    if (file.IsOpen()) fallocate(file.Get(), 0, 0, static_cast<off_t>(file_size));
  }
}

}  // namespace keylease::store
