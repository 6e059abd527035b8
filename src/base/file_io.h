// Whole-file reads, and writes that are atomic and durable.
#pragma once

#include <google/protobuf/message.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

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

// A file that appears under its path only at Commit, complete and synchronized. Not thread-safe.
class AtomicFile {
 public:
  static absl::StatusOr<std::unique_ptr<AtomicFile>> Create(const std::filesystem::path& path,
                                                            mode_t mode);
  AtomicFile(const AtomicFile&) = delete;
  AtomicFile& operator=(const AtomicFile&) = delete;
  // Removes the temporary file if it was not committed.
  ~AtomicFile();

  absl::Status Append(std::string_view bytes);
  // Replaces an existing file.
  absl::Status Commit();
  // Fails with ALREADY_EXISTS instead of replacing a file.
  absl::Status CommitNew();

 private:
  AtomicFile(std::filesystem::path path, std::filesystem::path temporary_path, int descriptor);
  absl::Status SyncAndRename(unsigned rename_flags);

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  int descriptor_;
};

absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view bytes,
                                 mode_t mode = kSharedFileMode);

enum class UnknownFields { kRefuse, kIgnore };

// Protobuf JSON with the field names of the .proto files.
std::string FormatProtoJson(const google::protobuf::Message& message);
absl::Status ReadProtoJson(const std::filesystem::path& path, google::protobuf::Message& message,
                           UnknownFields unknown_fields = UnknownFields::kRefuse);

}  // namespace keylease
