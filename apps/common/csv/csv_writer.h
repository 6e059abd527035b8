// Writes a comma-separated file that appears only when it is complete.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_io.h"

namespace keylease::cli {

// Not thread-safe.
class CsvWriter {
 public:
  explicit CsvWriter(std::unique_ptr<OutputFile> file) : file_(std::move(file)) {}

  // Text that a spreadsheet could run as a formula is prefixed with an apostrophe.
  void AddText(std::string_view text);
  // Writes the shortest text that reads back as `number`.
  void AddNumber(double number);
  absl::Status EndRow();

  absl::Status Commit();

  // The number of cells that AddText prefixed.
  uint64_t GetEscapedCellCount() const { return escaped_cell_count_; }

 private:
  void BeginCell();

  std::unique_ptr<OutputFile> file_;
  std::string buffer_;
  bool has_cell_ = false;
  uint64_t escaped_cell_count_ = 0;
};

}  // namespace keylease::cli
