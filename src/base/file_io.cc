#include "base/file_io.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease {
namespace {

std::filesystem::path GetParentDirectory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

std::filesystem::path MakeTemporaryPath(const std::filesystem::path& directory) {
  return directory / (".keylease-" + EncodeHex(GenerateRandomBytes(8)) + ".tmp");
}

std::string GetDescriptorPath(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.Get());
}

}  // namespace

absl::Status MakeFileError(std::string_view action, const std::filesystem::path& path,
                           int error_number) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == EEXIST) code = ErrorCode::kAlreadyExists;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::kDiskFull;
  return MakeError(code, fmt::format("cannot {} {}: {}", action, QuoteText(path.string()),
                                     std::generic_category().message(error_number)));
}

absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path, size_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("open", path, errno);
  std::string content;
  // A thread of CivetWeb has a stack of only 100 KiB.
  std::array<char, 1 << 14> buffer;
  while (content.size() <= max_bytes) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(file.Get(), buffer.data(), buffer.size()));
    if (byte_count < 0) return MakeFileError("read", path, errno);
    if (byte_count == 0) return content;
    content.append(buffer.data(), byte_count);
  }
  return MakeError(ErrorCode::kLimitExceeded, fmt::format("{} exceeds the limit of {} bytes",
                                                          QuoteText(path.string()), max_bytes));
}

absl::Status SyncDirectory(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("open directory", path, errno);
  // Some network file systems cannot synchronize a directory, and say so with EINVAL.
  if (fsync(file.Get()) != 0 && errno != EINVAL) {
    return MakeFileError("synchronize directory", path, errno);
  }
  return absl::OkStatus();
}

absl::Status CreateDirectories(const std::filesystem::path& path, mode_t mode) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) return absl::OkStatus();
  const std::filesystem::path parent = GetParentDirectory(path);
  KL_RETURN_IF_ERROR(CreateDirectories(parent, mode));
  if (mkdir(path.c_str(), mode) != 0) {
    const int error_number = errno;
    if (!std::filesystem::is_directory(path, ignored)) {
      return MakeFileError("create directory", path, error_number);
    }
  }
  return SyncDirectory(parent);
}

absl::Status WriteBytes(int descriptor, std::string_view bytes, const std::filesystem::path& path) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (byte_count < 0) return MakeFileError("write", path, errno);
    bytes.remove_prefix(byte_count);
  }
  return absl::OkStatus();
}

absl::StatusOr<FileDescriptor> CreateTemporaryFile() {
  const char* variable = std::getenv("TMPDIR");
  const std::filesystem::path directory =
      variable != nullptr && *variable != '\0' ? variable : "/tmp";
  const std::filesystem::path path = MakeTemporaryPath(directory);
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, kPrivateFileMode));
  if (!file.IsOpen() || unlink(path.c_str()) != 0) {
    return MakeFileError("create a temporary file (set TMPDIR) in", directory, errno);
  }
  return file;
}

absl::StatusOr<std::unique_ptr<AtomicFile>> AtomicFile::Create(const std::filesystem::path& path,
                                                               mode_t mode) {
  const std::filesystem::path directory = GetParentDirectory(path);
  std::unique_ptr<AtomicFile> file(new AtomicFile(path));
  file->file_ = FileDescriptor(open(directory.c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, mode));
  // An unnamed file can be linked only through /proc.
  if (file->file_.IsOpen() && access(GetDescriptorPath(file->file_).c_str(), F_OK) == 0) {
    return file;
  }
  std::filesystem::path temporary_path = MakeTemporaryPath(directory);
  const int descriptor =
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return MakeFileError("create", path, errno);
  file->file_ = FileDescriptor(descriptor);
  file->temporary_path_ = std::move(temporary_path);
  return file;
}

AtomicFile::~AtomicFile() {
  // NFS would keep an open file under another hidden name.
  file_ = FileDescriptor();
  if (HasTemporaryName()) unlink(temporary_path_.c_str());
}

absl::Status AtomicFile::Append(std::string_view bytes) {
  return WriteBytes(file_.Get(), bytes, path_);
}

absl::Status AtomicFile::Commit() {
  if (fsync(file_.Get()) != 0) return MakeFileError("synchronize", path_, errno);
  const std::filesystem::path directory = GetParentDirectory(path_);
  if (!HasTemporaryName()) {
    if (LinkTo(path_) == 0) return SyncName();
    // Only a rename replaces a file atomically.
    std::filesystem::path temporary_path = MakeTemporaryPath(directory);
    if (const int error_number = LinkTo(temporary_path); error_number != 0) {
      return MakeFileError("create", path_, error_number);
    }
    temporary_path_ = std::move(temporary_path);
  }
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return MakeFileError("create", path_, errno);
  }
  temporary_path_.clear();
  return SyncName();
}

absl::Status AtomicFile::CommitNew() {
  if (fsync(file_.Get()) != 0) return MakeFileError("synchronize", path_, errno);
  // NFS has hard links but no RENAME_NOREPLACE, and FAT has the reverse.
  const bool is_renamed =
      HasTemporaryName() &&
      renameat2(AT_FDCWD, temporary_path_.c_str(), AT_FDCWD, path_.c_str(), RENAME_NOREPLACE) == 0;
  if (const int error_number = is_renamed ? 0 : LinkTo(path_); error_number != 0) {
    return MakeFileError("create", path_, error_number);
  }
  if (HasTemporaryName() && !is_renamed) unlink(temporary_path_.c_str());
  temporary_path_.clear();
  return SyncName();
}

absl::Status AtomicFile::SyncName() const {
  const std::filesystem::path directory = GetParentDirectory(path_);
  if (faccessat(AT_FDCWD, directory.c_str(), R_OK, AT_EACCESS) == 0 || errno != EACCES) {
    return SyncDirectory(directory);
  }
  // A directory that can be written but not read cannot be opened for fsync.
  if (syncfs(file_.Get()) != 0) return MakeFileError("synchronize", path_, errno);
  return absl::OkStatus();
}

int AtomicFile::LinkTo(const std::filesystem::path& path) const {
  const std::string source =
      HasTemporaryName() ? temporary_path_.string() : GetDescriptorPath(file_);
  if (linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0)
    return errno;
  // The link count is part of the file, not of its directory.
  return fsync(file_.Get()) == 0 ? 0 : errno;
}

absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view bytes,
                                 mode_t mode) {
  KL_ASSIGN_OR_RETURN(const auto file, AtomicFile::Create(path, mode));
  KL_RETURN_IF_ERROR(file->Append(bytes));
  return file->Commit();
}

std::string FormatProtoJson(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = true;
  options.preserve_proto_field_names = true;
  std::string json;
  google::protobuf::util::MessageToJsonString(message, &json, options);
  return json;
}

absl::Status ReadProtoJson(const std::filesystem::path& path, google::protobuf::Message& message,
                           UnknownFields unknown_fields) {
  // Parsing takes up to 100 times a file's size. The topology of 1,000 workers has under 1 MiB.
  constexpr size_t kMaxJsonBytes = 4 << 20;
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(path, kMaxJsonBytes));
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = unknown_fields == UnknownFields::kIgnore;
  const auto status = google::protobuf::util::JsonStringToMessage(json, &message, options);
  if (status.ok()) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("{} is not a valid {}: {}", QuoteText(path.string()),
                               message.GetDescriptor()->name(), status.message().ToString()));
}

}  // namespace keylease
