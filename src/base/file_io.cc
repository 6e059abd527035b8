#include "base/file_io.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <system_error>

#include "base/digest.h"
#include "base/file_descriptor.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease {
namespace {

std::filesystem::path GetParentDirectory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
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
  std::array<char, 1 << 16> buffer;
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
  if (fsync(file.Get()) != 0) return MakeFileError("synchronize directory", path, errno);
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

absl::StatusOr<std::unique_ptr<AtomicFile>> AtomicFile::Create(const std::filesystem::path& path,
                                                               mode_t mode) {
  std::filesystem::path temporary_path =
      GetParentDirectory(path) / (".keylease-" + EncodeHex(GenerateRandomBytes(8)) + ".tmp");
  const int descriptor =
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return MakeFileError("create", path, errno);
  return std::unique_ptr<AtomicFile>(new AtomicFile(path, std::move(temporary_path), descriptor));
}

AtomicFile::AtomicFile(std::filesystem::path path, std::filesystem::path temporary_path,
                       int descriptor)
    : path_(std::move(path)), temporary_path_(std::move(temporary_path)), descriptor_(descriptor) {}

AtomicFile::~AtomicFile() {
  close(descriptor_);
  unlink(temporary_path_.c_str());
}

absl::Status AtomicFile::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
    if (byte_count < 0) return MakeFileError("write", path_, errno);
    bytes.remove_prefix(byte_count);
  }
  return absl::OkStatus();
}

absl::Status AtomicFile::Commit() { return SyncAndRename(0); }

absl::Status AtomicFile::CommitNew() { return SyncAndRename(RENAME_NOREPLACE); }

absl::Status AtomicFile::SyncAndRename(unsigned rename_flags) {
  if (fsync(descriptor_) != 0) return MakeFileError("synchronize", path_, errno);
  if (renameat2(AT_FDCWD, temporary_path_.c_str(), AT_FDCWD, path_.c_str(), rename_flags) != 0) {
    return MakeFileError("create", path_, errno);
  }
  return SyncDirectory(GetParentDirectory(path_));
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
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(path, size_t{64} << 20));
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = unknown_fields == UnknownFields::kIgnore;
  const auto status = google::protobuf::util::JsonStringToMessage(json, &message, options);
  if (status.ok()) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("{} is not a valid {}: {}", QuoteText(path.string()),
                               message.GetDescriptor()->name(), status.message().ToString()));
}

}  // namespace keylease
