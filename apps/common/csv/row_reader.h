// Streaming CSV rows, parsed by libcsv.
#pragma once

#include <csv.h>
#include <sys/stat.h>

#include <cstdint>
#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file_descriptor.h"

namespace keylease::cli {

// The limit on a row is the greater of these: in all, and for each column that is read.
inline constexpr size_t kMaxRowBytes = 4 << 20;
inline constexpr size_t kMaxBytesPerColumn = 64;

struct CsvRow {
  // Counts from 1 as a spreadsheet does, blank rows included.
  uint64_t number = 0;
  // Without surrounding spaces, unless they span lines.
  std::vector<std::string> cells;
  // Whether a quoted cell contains a line break.
  bool is_multiline = false;

  // The number of cells up to the last that is not empty. Zero for a blank row.
  size_t GetWidth() const;
};

// Fails with INVALID_INPUT if a cell of `row` is not UTF-8.
absl::Status CheckEncoding(const CsvRow& row);

struct PreviewRow : CsvRow {
  // As in the file, with quotes and delimiters.
  std::string_view text;
};

// The first rows of a file under one delimiter.
struct CsvPreview {
  std::vector<PreviewRow> rows;
  // The malformed row that ended the preview, if any.
  absl::Status error;
};

// The bytes of a file or pipe, read once, without a UTF-8 byte-order mark. Not thread-safe.
class CsvFile {
 public:
  // `path` may be "-" for standard input. Refuses other file formats by name.
  static absl::StatusOr<CsvFile> Open(const std::filesystem::path& path, size_t column_count);
  // The same for two readers, although `path` is read only once. The second gets its own copy of
  // each block, which stays in memory until then. It must not read ahead of the first.
  static absl::StatusOr<std::pair<CsvFile, CsvFile>> OpenTwice(const std::filesystem::path& path,
                                                               size_t column_count);

  const std::filesystem::path& GetPath() const { return path_; }
  size_t GetMaxRowBytes() const { return max_row_bytes_; }

  // The first block, of up to GetMaxRowBytes(). Valid until the second call of ReadBlock.
  std::string_view GetHead() const { return block_; }
  bool IsFullyRead() const { return is_fully_read_; }

  // Returns the head first, and an empty block at the end. Fails if the file has been modified
  // since it was opened, because a block could then join the halves of two records.
  absl::StatusOr<std::string_view> ReadBlock();

 private:
  using BlockQueue = std::deque<std::string>;

  CsvFile(std::filesystem::path path, size_t column_count, std::shared_ptr<BlockQueue> copies);

  absl::Status OpenDescriptor();
  absl::Status ReadHead();
  absl::Status FillBlock();
  absl::Status TakeCopiedBlock();

  std::filesystem::path path_;
  // Of OpenTwice. The first file appends to it, and the second, which has no `file_`, removes.
  std::shared_ptr<BlockQueue> copies_;
  FileDescriptor file_;
  struct stat initial_status_{};
  size_t max_row_bytes_ = 0;
  std::string block_;
  bool has_returned_head_ = false;
  bool is_fully_read_ = false;
};

// Splits a CsvFile into rows, reusing one row's memory. Not thread-safe.
class CsvRowReader {
 public:
  // `file` must be at its start and outlive the reader.
  CsvRowReader(CsvFile& file, char delimiter);
  CsvRowReader(const CsvRowReader&) = delete;
  CsvRowReader& operator=(const CsvRowReader&) = delete;
  ~CsvRowReader();

  // Returns up to `max_row_count` whole rows from the head of `file`.
  static CsvPreview PreviewRows(const CsvFile& file, char delimiter, size_t max_row_count);

  // Returns the next row, valid until the next call, or null at the end.
  absl::StatusOr<const CsvRow*> ReadRow();

  // Parses the last row again, and returns its cell at `index` with the surrounding spaces. Returns
  // nothing if the row has spaces before a quoted cell, which make that a different row.
  std::optional<std::string> ReadUntrimmedCell(size_t index) const;

 private:
  CsvRowReader(CsvFile* file, std::string_view unparsed, char delimiter, size_t max_row_bytes);

  static void HandleCell(void* text, size_t size, void* reader);
  static void HandleRowEnd(int terminator, void* reader);
  absl::Status ParseLine();
  absl::Status MakeRowError(std::string_view problem) const;

  // Null for a preview.
  CsvFile* file_;
  std::string_view unparsed_;
  const size_t max_row_bytes_;
  csv_parser parser_{};
  CsvRow row_;
  size_t cell_count_ = 0;
  // As in the file.
  std::string row_text_;
  int previous_terminator_ = 0;
  bool has_row_ = false;
  bool is_finished_ = false;
};

}  // namespace keylease::cli
