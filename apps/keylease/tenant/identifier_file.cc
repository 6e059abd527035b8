// The file is a line with the format version, then "SIZE:TEXT\n" for the column name and for each
// record.
#include "apps/keylease/tenant/identifier_file.h"

#include <fmt/format.h>

#include <cerrno>

#include "apps/common/csv/row_reader.h"
#include "base/format_version.h"

namespace keylease::cli {
namespace {

constexpr size_t kFlushBytes = 1 << 20;

}  // namespace

std::filesystem::path GetIdentifierPath(const std::filesystem::path& home,
                                        std::string_view job_id) {
  return home / "identifiers" / job_id;
}

absl::StatusOr<IdentifierWriter> IdentifierWriter::Create(const std::filesystem::path& path,
                                                          std::string_view column_name) {
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), 0700));
  IdentifierWriter writer;
  KL_ASSIGN_OR_RETURN(writer.file_, AtomicFile::Create(path, kPrivateFileMode));
  writer.buffer_ = fmt::format("{}\n", kIdentifierFileVersion);
  KL_RETURN_IF_ERROR(writer.Append(column_name));
  return writer;
}

absl::Status IdentifierWriter::Append(std::string_view identifier) {
  fmt::format_to(std::back_inserter(buffer_), "{}:{}\n", identifier.size(), identifier);
  return buffer_.size() < kFlushBytes ? absl::OkStatus()
                                      : file_->Append(std::exchange(buffer_, {}));
}

absl::Status IdentifierWriter::Commit() {
  KL_RETURN_IF_ERROR(file_->Append(buffer_));
  return file_->Commit();
}

absl::StatusOr<std::optional<IdentifierReader>> IdentifierReader::Open(
    const std::filesystem::path& path) {
  IdentifierReader reader;
  reader.path_ = path;
  reader.stream_.open(path, std::ios::binary);
  if (!reader.stream_) {
    if (errno == ENOENT) return std::nullopt;
    return MakeFileError("open", path, errno);
  }
  uint32_t version = 0;
  reader.stream_ >> version;
  KL_RETURN_IF_ERROR(CheckFormatVersion(path.string(), version, kIdentifierFileVersion));
  KL_ASSIGN_OR_RETURN(reader.column_name_, reader.ReadNext());
  return reader;
}

absl::StatusOr<std::string> IdentifierReader::ReadNext() {
  size_t size = 0;
  if (stream_ >> size && size <= kMaxRowBytes && stream_.get() == ':') {
    std::string identifier(size, '\0');
    if (stream_.read(identifier.data(), size) && stream_.get() == '\n') return identifier;
  }
  return MakeError(ErrorCode::kDataLoss,
                   fmt::format("{} is damaged; remove it to get the result without identifiers",
                               path_.string()));
}

}  // namespace keylease::cli
