// A job's identifier column, kept in TENANT_DIR/identifiers/JOB_ID from encryption until the job
// is deleted. It is in neither the batch nor any request.
#pragma once

#include <filesystem>
#include <fstream>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_io.h"

namespace keylease::cli {

// `job_id` must have been validated.
std::filesystem::path GetIdentifierPath(const std::filesystem::path& home, std::string_view job_id);

// Not thread-safe.
class IdentifierWriter {
 public:
  static absl::StatusOr<IdentifierWriter> Create(const std::filesystem::path& path,
                                                 std::string_view column_name);
  absl::Status Append(std::string_view identifier);
  absl::Status Commit();

 private:
  std::unique_ptr<AtomicFile> file_;
  std::string buffer_;
};

// Not thread-safe.
class IdentifierReader {
 public:
  // Returns nothing if there is no such file.
  static absl::StatusOr<std::optional<IdentifierReader>> Open(const std::filesystem::path& path);

  const std::string& GetColumnName() const { return column_name_; }
  // Fails with DATA_LOSS after the last.
  absl::StatusOr<std::string> ReadNext();

 private:
  std::filesystem::path path_;
  std::ifstream stream_;
  std::string column_name_;
};

}  // namespace keylease::cli
