// Streaming CSV rows, parsed by libcsv.
#pragma once

#include <csv.h>

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease::cli {

inline constexpr size_t kMaxRowBytes = 4 << 20;

struct CsvRow {
  // Counts from 1 as a spreadsheet does, blank rows included.
  uint64_t number = 0;
  // Without surrounding spaces.
  std::vector<std::string> cells;

  // The number of cells up to the last that is not empty. Zero for a blank row.
  size_t GetWidth() const;
};

// The bytes of a file or pipe, without a UTF-8 byte-order mark. Not thread-safe.
class CsvFile {
 public:
  // Refuses workbooks and UTF-16 text, saying how to convert them. A pipe is copied to an unnamed
  // temporary file, so that it can be read twice.
  static absl::StatusOr<CsvFile> Open(const std::filesystem::path& path);

  absl::Status Rewind();

  // The first block, of up to kMaxRowBytes. Valid until the second call of ReadBlock.
  std::string_view GetHead() const { return block_; }

  // Returns the head first, and an empty block at the end.
  absl::StatusOr<std::string_view> ReadBlock();

 private:
  absl::Status CopyToTemporaryFile();
  absl::Status FillBlock();

  std::filesystem::path path_;
  std::unique_ptr<FILE, int (*)(FILE*)> file_{nullptr, std::fclose};
  std::string block_;
  bool has_returned_head_ = false;
};

// Splits a CsvFile into rows, reusing one row's memory. Not thread-safe.
class CsvRowReader {
 public:
  // `file` must be at its start and outlive the reader.
  CsvRowReader(CsvFile& file, char delimiter);
  CsvRowReader(const CsvRowReader&) = delete;
  CsvRowReader& operator=(const CsvRowReader&) = delete;
  ~CsvRowReader();

  // Returns up to `max_row_count` rows from the head of `file`, ending at the first malformed one.
  static std::vector<CsvRow> PreviewRows(const CsvFile& file, char delimiter, size_t max_row_count);

  // Returns the next row, valid until the next call, or null at the end.
  absl::StatusOr<const CsvRow*> ReadRow();

 private:
  CsvRowReader(CsvFile* file, std::string_view unparsed, char delimiter);

  static void HandleCell(void* text, size_t size, void* reader);
  static void HandleRowEnd(int terminator, void* reader);
  absl::Status ParseLine();
  absl::Status MakeRowError(std::string_view problem) const;

  // Null for a preview.
  CsvFile* file_;
  std::string_view unparsed_;
  csv_parser parser_{};
  CsvRow row_;
  size_t cell_count_ = 0;
  size_t row_bytes_ = 0;
  int previous_terminator_ = 0;
  bool has_row_ = false;
  bool is_finished_ = false;
};

}  // namespace keylease::cli
