#include "store/disk/data_directory.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/history.h"
#include "base/logging.h"
#include "keylease/v1/store.pb.h"

namespace keylease::store {
namespace {

constexpr char kIdentityFile[] = "replica.json";
// The SHA-256 of a serialized StoreGroup, followed by it.
constexpr char kMembershipFile[] = "membership";
// Each has several copies of the SHA-256 of a serialized DiskIdentity, followed by it. A store that
// loses every copy must set its data aside.
constexpr std::array kDiskIdentityFiles = {"history", "history-copy"};
constexpr size_t kDiskIdentityCopiesPerFile = 3;
// Exists while the data is being moved into it.
constexpr char kIncompleteSetAsideDirectory[] = "set-aside.incomplete";
constexpr char kProbeFile[] = "probe";
constexpr char kReserveFile[] = "reserve";
constexpr char kStartupReserveFile[] = "startup-reserve";
constexpr char kDamagedDirectory[] = "damaged";
constexpr uint64_t kMaxSmallFileSize = 65536;
// For the small files that a running store replaces.
constexpr uint64_t kMinUnreservedBytes = uint64_t{128} << 10;
constexpr uint64_t kMebibyte = uint64_t{1} << 20;

std::string FormatIdentity(uint32_t group) {
  v1::ReplicaIdentity identity;
  identity.set_format_version(kReplicaIdentityVersion);
  identity.set_group(group);
  identity.set_checksum(EncodeHex(ComputeDigest(identity.SerializeAsString())));
  return FormatProtoJson(identity);
}

bool DiffersInOneBit(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) return false;
  int bit_count = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    bit_count += std::popcount(static_cast<uint8_t>(left[index] ^ right[index]));
  }
  return bit_count == 1;
}

// Returns nothing if `content` is corrupt. The file of another group or version has another
// checksum, so it is far from `expected_content`.
std::optional<v1::ReplicaIdentity> ParseIdentity(const std::string& content,
                                                 std::string_view expected_content) {
  // A later release may add fields, and its directory must be refused, never rebuilt.
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  v1::ReplicaIdentity identity;
  if (DiffersInOneBit(content, expected_content) ||
      !google::protobuf::util::JsonStringToMessage(content, &identity, options).ok() ||
      identity.format_version() == 0) {
    return std::nullopt;
  }
  return identity;
}

std::string EncodeWithDigest(const google::protobuf::Message& message) {
  const std::string serialized = message.SerializeAsString();
  return ComputeDigest(serialized) + serialized;
}

template <typename Message>
std::optional<Message> ParseWithDigest(const std::string& content) {
  const std::string serialized = content.substr(std::min(content.size(), kDigestSize));
  Message message;
  if (content.starts_with(ComputeDigest(serialized)) && message.ParseFromString(serialized)) {
    return message;
  }
  return std::nullopt;
}

}  // namespace

uint64_t GetWritableBytes(const DiskSpace& space, ObjectKind kind) {
  const uint64_t reserved_bytes = MayUseReserve(kind)
                                      ? std::min(space.capacity_bytes / 16, 256 * kMebibyte)
                                      : std::min(space.capacity_bytes / 8, 1024 * kMebibyte);
  return space.free_bytes - std::min(space.free_bytes, reserved_bytes);
}

uint64_t GetReserveFileSize(const DiskSpace& space) {
  return std::min(space.capacity_bytes / 64, 32 * kMebibyte);
}

absl::Status DataDirectory::Prepare(uint32_t group) const {
  KL_RETURN_IF_ERROR(disk_->CreateDirectories(path_));
  UpdateReserveFiles();
  const std::string expected_content = FormatIdentity(group);
  const Path identity_path = path_ / kIdentityFile;
  if (!Exists(identity_path)) return ReplaceSmallFile(kIdentityFile, expected_content);
  KL_ASSIGN_OR_RETURN(const std::string content, ReadSmallFile(kIdentityFile));
  if (content == expected_content) return absl::OkStatus();
  if (const auto identity = ParseIdentity(content, expected_content); !identity) {
    LogEvent(LogLevel::kWarning, "store_identity_repaired", {{"path", identity_path.string()}});
  } else {
    KL_RETURN_IF_ERROR(CheckFormatVersion(identity_path.string(), identity->format_version(),
                                          kReplicaIdentityVersion));
    if (identity->group() != group) {
      return MakeError(
          ErrorCode::kFailedPrecondition,
          fmt::format(
              "{0} holds store group {1}, but this node is in group {2}; set its "
              "store_group in the topology to {1}, or give it its own or an empty data directory",
              path_.string(), identity->group(), group));
    }
  }
  return ReplaceSmallFile(kIdentityFile, expected_content);
}

absl::Status DataDirectory::Probe() const {
  KL_RETURN_IF_ERROR(disk_->GetFileSize(path_ / kIdentityFile).status());
  const Path path = path_ / kProbeFile;
  const auto file = disk_->OpenFile(path, Exists(path) ? OpenMode::kWrite : OpenMode::kCreateNew);
  absl::Status status = file.status();
  if (status.ok()) status = (*file)->Write(0, "\n");
  if (status.ok()) status = (*file)->Sync();
  return HasErrorCode(status, ErrorCode::kDiskFull) ? absl::OkStatus() : status;
}

absl::StatusOr<std::optional<v1::StoreGroup>> DataDirectory::ReadMembership() const {
  if (!Exists(path_ / kMembershipFile)) return std::nullopt;
  KL_ASSIGN_OR_RETURN(const std::string content, ReadSmallFile(kMembershipFile));
  return ParseWithDigest<v1::StoreGroup>(content);
}

absl::Status DataDirectory::WriteMembership(const v1::StoreGroup& membership) const {
  return ReplaceSmallFile(kMembershipFile, EncodeWithDigest(membership));
}

absl::Status DataDirectory::RemoveMembership() const {
  if (!Exists(path_ / kMembershipFile)) return absl::OkStatus();
  KL_RETURN_IF_ERROR(disk_->Remove(path_ / kMembershipFile));
  return disk_->SyncDirectory(path_);
}

absl::StatusOr<std::optional<v1::DiskIdentity>> DataDirectory::ReadDiskIdentity() const {
  for (const char* name : kDiskIdentityFiles) {
    if (!Exists(path_ / name)) continue;
    KL_ASSIGN_OR_RETURN(const std::string content, ReadSmallFile(name));
    const size_t size = content.size() / kDiskIdentityCopiesPerFile;
    for (size_t index = 0; index < kDiskIdentityCopiesPerFile; ++index) {
      if (auto identity = ParseWithDigest<v1::DiskIdentity>(content.substr(index * size, size))) {
        identity->DiscardUnknownFields();
        return identity;
      }
    }
  }
  return std::nullopt;
}

absl::Status DataDirectory::WriteDiskIdentity(const v1::DiskIdentity& identity) const {
  std::string content;
  for (size_t count = 0; count < kDiskIdentityCopiesPerFile; ++count)
    content += EncodeWithDigest(identity);
  for (const char* name : kDiskIdentityFiles) {
    if (ReadSmallFile(name).value_or("") == content) continue;
    KL_RETURN_IF_ERROR(ReplaceSmallFile(name, content));
  }
  return absl::OkStatus();
}

bool DataDirectory::IsOfOtherGroupAndCluster(uint32_t group, const std::string& cluster_id) const {
  const auto identity =
      ParseIdentity(ReadSmallFile(kIdentityFile).value_or(""), FormatIdentity(group));
  if (cluster_id.empty() || !identity || identity->group() == group) return false;
  const auto stored = ReadDiskIdentity();
  return stored.ok() && stored->value_or(v1::DiskIdentity()).cluster_id() != cluster_id;
}

absl::Status DataDirectory::StartSettingDataAside() const {
  return disk_->CreateDirectories(path_ / kIncompleteSetAsideDirectory);
}

absl::StatusOr<bool> DataDirectory::FinishSettingDataAside() const {
  const Path incomplete_path = path_ / kIncompleteSetAsideDirectory;
  if (!HasEntry(kIncompleteSetAsideDirectory)) return false;
  for (const Path& source :
       {GetIndexPath(), GetPurgeReservePath(GetIndexPath()), GetSalvagePath(), GetSegmentPath(),
        GetQuarantinePath(), path_ / kDamagedDirectory, path_ / kMembershipFile,
        path_ / kIdentityFile, path_ / kDiskIdentityFiles[0], path_ / kDiskIdentityFiles[1]}) {
    if (!Exists(source)) continue;
    KL_RETURN_IF_ERROR(disk_->Rename(source, incomplete_path / source.filename()));
  }
  KL_ASSIGN_OR_RETURN(const Path destination, CreateNextPath(path_ / kSetAsideDirectory));
  KL_RETURN_IF_ERROR(disk_->Rename(incomplete_path, destination));
  LogEvent(LogLevel::kError, "data_set_aside", {{"path", destination.string()}});
  return true;
}

bool DataDirectory::HasSetAsideData() const { return HasEntry(kSetAsideDirectory); }

absl::StatusOr<std::vector<DataDirectory>> DataDirectory::ListSetAsideDirectories() const {
  KL_ASSIGN_OR_RETURN(const auto names, disk_->ListDirectory(path_ / kSetAsideDirectory));
  std::vector<DataDirectory> directories;
  directories.reserve(names.size());
  for (const std::string& name : names) {
    directories.emplace_back(disk_, path_ / kSetAsideDirectory / name);
  }
  return directories;
}

absl::Status DataDirectory::EraseObjects() const {
  for (const Path& path :
       {GetIndexPath(), GetSalvagePath(), GetSegmentPath(), path_ / kDamagedDirectory}) {
    KL_RETURN_IF_ERROR(disk_->Remove(path));
  }
  return disk_->SyncDirectory(path_);
}

bool DataDirectory::HasUnreadableIndex() const {
  std::string buffer(kMebibyte, '\0');
  for (const std::string& name :
       disk_->ListDirectory(GetIndexPath()).value_or(std::vector<std::string>())) {
    const uint64_t file_size = disk_->GetFileSize(GetIndexPath() / name).value_or(0);
    const auto file = disk_->OpenFile(GetIndexPath() / name, OpenMode::kRead);
    for (uint64_t offset = 0; file.ok() && offset < file_size; offset += buffer.size()) {
      const size_t size = std::min<uint64_t>(buffer.size(), file_size - offset);
      const auto is_readable = [&] { return (*file)->Read(offset, buffer, size).ok(); };
      if (!is_readable() && Probe().ok() && !is_readable()) return true;
    }
  }
  return false;
}

absl::Status DataDirectory::SetIndexAside() const {
  KL_ASSIGN_OR_RETURN(const Path destination, CreateNextPath(path_ / kDamagedDirectory));
  return Exists(GetIndexPath()) ? disk_->Rename(GetIndexPath(), destination)
                                : disk_->CreateDirectories(destination);
}

absl::StatusOr<std::vector<DataDirectory::Path>> DataDirectory::ListDamagedIndexes() const {
  KL_ASSIGN_OR_RETURN(const auto names, disk_->ListDirectory(path_ / kDamagedDirectory));
  std::vector<Path> paths;
  paths.reserve(names.size());
  for (const std::string& name : names) paths.push_back(path_ / kDamagedDirectory / name);
  return paths;
}

absl::Status DataDirectory::RemoveDamagedIndexes() const {
  return disk_->Remove(path_ / kDamagedDirectory);
}

absl::Status DataDirectory::QuarantineDamagedIndexes() const {
  if (!Exists(path_ / kDamagedDirectory)) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const Path destination, CreateNextPath(GetQuarantinePath()));
  LogEvent(LogLevel::kError, "store_index_quarantined", {{"path", destination.string()}});
  return disk_->Rename(path_ / kDamagedDirectory, destination);
}

void DataDirectory::UpdateReserveFiles() const {
  const DiskSpace space = GetSpace();
  const uint64_t file_size = GetReserveFileSize(space);
  if (space.free_bytes < file_size) disk_->Remove(path_ / kReserveFile).IgnoreError();
  if (GetWritableBytes(space, ObjectKind::kOther) < 2 * file_size) return;
  for (const char* name : {kStartupReserveFile, kReserveFile}) {
    if (Exists(path_ / name)) continue;
    const auto file = disk_->OpenFile(path_ / name, OpenMode::kCreateNew);
    if (file.ok()) (*file)->AllocateBlocks(file_size);
  }
}

void DataDirectory::ReleaseStartupReserve() const {
  disk_->Remove(path_ / kStartupReserveFile).IgnoreError();
}

void DataDirectory::RefillStartupReserve() const {
  const Path path = path_ / kStartupReserveFile;
  const DiskSpace space = GetSpace();
  const uint64_t size = disk_->GetFileSize(path).value_or(0);
  // The index needs the rest for its flushes.
  const bool is_short = GetWritableBytes(space, ObjectKind::kOther) < 2 * GetReserveFileSize(space);
  const uint64_t target_size = GetReserveFileSize(space) / (is_short ? 4 : 1);
  if (size >= target_size || space.free_bytes <= kMinUnreservedBytes) return;
  const auto file = disk_->OpenFile(path, Exists(path) ? OpenMode::kWrite : OpenMode::kCreateNew);
  if (!file.ok()) return;
  (*file)->AllocateBlocks(std::min(target_size, size + space.free_bytes - kMinUnreservedBytes));
}

void DataDirectory::ShrinkStartupReserve(uint64_t byte_count) const {
  const Path path = path_ / kStartupReserveFile;
  const uint64_t size = disk_->GetFileSize(path).value_or(0);
  ReleaseStartupReserve();
  if (size <= byte_count) return;
  const auto file = disk_->OpenFile(path, OpenMode::kCreateNew);
  if (file.ok()) (*file)->AllocateBlocks(size - byte_count);
}

absl::StatusOr<std::string> DataDirectory::ReadSmallFile(const char* name) const {
  KL_ASSIGN_OR_RETURN(const uint64_t size, disk_->GetFileSize(path_ / name));
  KL_ASSIGN_OR_RETURN(const auto file, disk_->OpenFile(path_ / name, OpenMode::kRead));
  std::string content(std::min(size, kMaxSmallFileSize), '\0');
  KL_RETURN_IF_ERROR(file->Read(0, content, content.size()));
  return content;
}

absl::Status DataDirectory::ReplaceSmallFile(const char* name, std::string_view content) const {
  const Path temporary_path = path_ / fmt::format("{}.new", name);
  const auto replace_file = [&]() -> absl::Status {
    KL_RETURN_IF_ERROR(disk_->Remove(temporary_path));
    KL_ASSIGN_OR_RETURN(const auto file, disk_->OpenFile(temporary_path, OpenMode::kCreateNew));
    KL_RETURN_IF_ERROR(file->Write(0, content));
    KL_RETURN_IF_ERROR(file->Sync());
    return disk_->Rename(temporary_path, path_ / name);
  };
  absl::Status status = replace_file();
  if (!HasErrorCode(status, ErrorCode::kDiskFull)) return status;
  // The further block is for the file system's own records.
  ShrinkStartupReserve(AlignToBlock(content.size()) + kBlockSize);
  return replace_file();
}

absl::StatusOr<DataDirectory::Path> DataDirectory::CreateNextPath(const Path& parent) const {
  KL_RETURN_IF_ERROR(disk_->CreateDirectories(parent));
  KL_ASSIGN_OR_RETURN(const auto names, disk_->ListDirectory(parent));
  for (size_t number = names.size();; ++number) {
    Path path = parent / fmt::format("{:06}", number);
    if (!Exists(path)) return path;
  }
}

}  // namespace keylease::store
