// Whole-file reads, and writes that are atomic and durable.
#pragma once

#include <google/protobuf/message.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file_descriptor.h"

namespace keylease {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kSharedFileMode = 0644;

// Returns the error for a system call that failed with `error_number`: NOT_FOUND, ALREADY_EXISTS,
// DISK_FULL or IO_ERROR. `action` completes "cannot ...", as in "open".
absl::Status MakeFileError(std::string_view action, const std::filesystem::path& path,
                           int error_number);

// Fails with LIMIT_EXCEEDED if the file is longer than `max_bytes`.
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path,
                                     size_t max_bytes = size_t{1} << 30);

// Creates the missing directories of `path` and synchronizes their parents.
absl::Status CreateDirectories(const std::filesystem::path& path, mode_t mode = 0755);
absl::Status SyncDirectory(const std::filesystem::path& path);

// Writes all of `bytes` at the descriptor's offset. `path` is for the error message.
absl::Status WriteBytes(int descriptor, std::string_view bytes, const std::filesystem::path& path);

// Returns a file in $TMPDIR, or else /tmp, that has no name and disappears when it is closed.
absl::StatusOr<FileDescriptor> CreateTemporaryFile();

// A destination that receives nothing before Commit. Not thread-safe.
class OutputFile {
 public:
  virtual ~OutputFile() = default;
  virtual absl::Status Append(std::string_view bytes) = 0;
  virtual absl::Status Commit() = 0;
};

// A file that appears under its path only at Commit, complete and synchronized. Until then it has
// no name, so a killed process leaves nothing, or a hidden one if the file system lacks O_TMPFILE.
class AtomicFile final : public OutputFile {
 public:
  static absl::StatusOr<std::unique_ptr<AtomicFile>> Create(const std::filesystem::path& path,
                                                            mode_t mode);
  AtomicFile(const AtomicFile&) = delete;
  AtomicFile& operator=(const AtomicFile&) = delete;
  ~AtomicFile() override;

  // Whether the content has a name before Commit.
  bool HasTemporaryName() const { return !temporary_path_.empty(); }

  absl::Status Append(std::string_view bytes) override;
  // Replaces an existing file.
  absl::Status Commit() override;
  // Fails with ALREADY_EXISTS instead of replacing a file.
  absl::Status CommitNew();

 private:
  explicit AtomicFile(std::filesystem::path path) : path_(std::move(path)) {}
  // Gives the content the new name `path`. Returns 0 or the error number.
  int LinkTo(const std::filesystem::path& path) const;
  // Makes the name `path_` durable.
  absl::Status SyncName() const;

  std::filesystem::path path_;
  // Empty while the content has no name, and after Commit.
  std::filesystem::path temporary_path_;
  FileDescriptor file_;
};

absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view bytes,
                                 mode_t mode = kSharedFileMode);

enum class UnknownFields { kRefuse, kIgnore };

// Protobuf JSON with the field names of the .proto files.
std::string FormatProtoJson(const google::protobuf::Message& message);
absl::Status ReadProtoJson(const std::filesystem::path& path, google::protobuf::Message& message,
                           UnknownFields unknown_fields = UnknownFields::kRefuse);

}  // namespace keylease
