#include "base/standard_streams.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "absl/strings/numbers.h"
#include "base/encrypted_spool.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease {
namespace {

namespace fs = std::filesystem;

// Writes through to a descriptor.
class StreamFile final : public OutputFile {
 public:
  StreamFile(fs::path path, FileDescriptor file) : path_(std::move(path)), file_(std::move(file)) {}

  absl::Status Append(std::string_view bytes) override {
    return WriteBytes(file_.Get(), bytes, path_);
  }
  absl::Status Commit() override { return absl::OkStatus(); }

 private:
  fs::path path_;
  FileDescriptor file_;
};

// Withholds the content from `destination` until Commit.
class SpooledFile final : public OutputFile {
 public:
  explicit SpooledFile(std::unique_ptr<OutputFile> destination)
      : destination_(std::move(destination)) {}

  absl::Status Append(std::string_view bytes) override {
    return spool_.Append(std::as_bytes(std::span(bytes)));
  }

  absl::Status Commit() override {
    std::string block;
    for (EncryptedSpool::Reader reader(spool_); reader.GetRemainingBytes() > 0;) {
      block.resize(std::min<uint64_t>(reader.GetRemainingBytes(), EncryptedSpool::kBlockBytes));
      KL_RETURN_IF_ERROR(reader.Read(std::as_writable_bytes(std::span(block))));
      KL_RETURN_IF_ERROR(destination_->Append(block));
    }
    return destination_->Commit();
  }

 private:
  std::unique_ptr<OutputFile> destination_;
  EncryptedSpool spool_;
};

// Opening /dev/fd/N again would lose the offset and O_APPEND of N, and fails for a socket.
absl::StatusOr<FileDescriptor> OpenOrDuplicate(const fs::path& path, std::optional<int> descriptor,
                                               int flags) {
  FileDescriptor file(descriptor ? fcntl(*descriptor, F_DUPFD_CLOEXEC, 0)
                                 : open(path.c_str(), flags | O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("open", path, errno);
  return file;
}

}  // namespace

std::optional<int> FindNamedDescriptor(const fs::path& path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  fs::path link = fs::absolute(path, error);
  for (int link_count = 0; link_count < kMaxLinkCount && !error; ++link_count) {
    int descriptor = 0;
    if (absl::SimpleAtoi(link.filename().string(), &descriptor) &&
        fs::equivalent(link.parent_path(), "/proc/self/fd", error)) {
      return descriptor;
    }
    link = link.parent_path() / fs::read_symlink(link, error);
  }
  return std::nullopt;
}

absl::StatusOr<FileDescriptor> OpenInputFile(const fs::path& path) {
  return OpenOrDuplicate(path, path == "-" ? STDIN_FILENO : FindNamedDescriptor(path), O_RDONLY);
}

absl::StatusOr<FileDescriptor> CopyToTemporaryFile(const fs::path& path) {
  KL_ASSIGN_OR_RETURN(const FileDescriptor input, OpenInputFile(path));
  KL_ASSIGN_OR_RETURN(FileDescriptor copy, CreateTemporaryFile());
  std::string buffer(1 << 16, '\0');
  while (true) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(input.Get(), buffer.data(), buffer.size()));
    if (byte_count < 0) return MakeFileError("read", path, errno);
    if (byte_count == 0) return copy;
    KL_RETURN_IF_ERROR(WriteBytes(copy.Get(), std::string_view(buffer).substr(0, byte_count),
                                  "a temporary file in $TMPDIR"));
  }
}

absl::StatusOr<std::unique_ptr<OutputFile>> OpenOutputFile(const fs::path& path, mode_t mode) {
  const std::optional<int> descriptor = FindNamedDescriptor(path);
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (!path.has_filename() || is_directory(status)) {
    return MakeError(ErrorCode::kInvalidArgument, "the output " + QuoteText(path.string()) +
                                                      " is not a file; choose another path");
  }
  if (descriptor || (exists(status) && !is_regular_file(status))) {
    KL_ASSIGN_OR_RETURN(FileDescriptor file, OpenOrDuplicate(path, descriptor, O_WRONLY));
    if ((fcntl(file.Get(), F_GETFL) & O_ACCMODE) == O_RDONLY) {
      return MakeFileError("write", path, EBADF);
    }
    return std::make_unique<SpooledFile>(std::make_unique<StreamFile>(path, std::move(file)));
  }
  const fs::path resolved_path = fs::weakly_canonical(path, error);
  if (error) return MakeFileError("resolve", path, error.value());
  KL_ASSIGN_OR_RETURN(std::unique_ptr<AtomicFile> file, AtomicFile::Create(resolved_path, mode));
  if (file->HasTemporaryName()) return std::make_unique<SpooledFile>(std::move(file));
  return file;
}

}  // namespace keylease
