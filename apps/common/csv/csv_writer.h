// Writes a comma-separated file that appears only when it is complete.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_io.h"

namespace keylease::cli {

// Not thread-safe.
class CsvWriter {
 public:
  // The file has mode 0600, because it holds decrypted patient data.
  static absl::StatusOr<CsvWriter> Create(const std::filesystem::path& path);

  // Text that a spreadsheet would evaluate as a formula is prefixed with an apostrophe.
  void AddText(std::string_view text);
  // Writes the shortest text that reads back as `number`.
  void AddNumber(double number);
  absl::Status EndRow();

  absl::Status Commit();

 private:
  void BeginCell();

  std::unique_ptr<AtomicFile> file_;
  std::string buffer_;
  bool has_cell_ = false;
};

}  // namespace keylease::cli
