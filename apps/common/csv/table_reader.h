// Reads the records of a CSV file as spreadsheets and exports save it.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "apps/common/csv/row_reader.h"
#include "apps/common/csv/table_layout.h"

namespace keylease::cli {

// Streams in bounded memory. Every error names the file, and the row and column if it has them.
// `column` arguments are indexes into the schema. Not thread-safe.
class TableReader {
 public:
  static absl::StatusOr<TableReader> Open(const std::filesystem::path& path,
                                          const TableSchema& schema, const CsvDialect& dialect);

  // Returns to the position before the first record.
  absl::Status Rewind();

  // Advances to the next record, skipping blank rows. Returns false at the end.
  absl::StatusOr<bool> ReadRecord();

  const std::string& GetText(size_t column) const {
    return row_->cells[layout_.column_indexes[column]];
  }
  absl::StatusOr<double> GetNumber(size_t column) const;

  bool HasIdColumn() const { return layout_.id_index.has_value(); }
  const std::string& GetId() const { return row_->cells[*layout_.id_index]; }

  // As in `patients.csv, row 7` and `patients.csv, row 7, column "age"`.
  std::string DescribeRow() const;
  std::string DescribeCell(size_t column) const;

 private:
  absl::Status CheckRow(bool follows_blank_row) const;

  std::string path_;
  TableLayout layout_;
  std::unique_ptr<CsvFile> file_;
  std::unique_ptr<CsvRowReader> rows_;
  const CsvRow* row_ = nullptr;
  uint64_t previous_record_row_ = 0;
};

}  // namespace keylease::cli
