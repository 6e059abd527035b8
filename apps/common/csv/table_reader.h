// Reads the records of a CSV file as spreadsheets and exports save it.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "apps/common/csv/footer_check.h"
#include "apps/common/csv/heading_row_check.h"
#include "apps/common/csv/query_output.h"
#include "apps/common/csv/row_reader.h"
#include "apps/common/csv/table_checks.h"
#include "apps/common/csv/table_layout.h"
#include "client/records/summary_row_check.h"

namespace keylease::cli {

// The rows that are neither the header nor a record.
struct SkippedRows {
  static constexpr size_t kMaxListedCount = 20;
  struct Row {
    uint64_t number;
    // "title", "empty", "rule" or "footer".
    std::string_view reason;
  };

  uint64_t count = 0;
  std::vector<Row> first_rows;

  void Add(Row row);
  void Merge(const SkippedRows& other);
};

// Reads its file once, in bounded memory. Every error names the file, and the row and column if it
// has them. The records are valid only once ReadRecord has returned false, because a later row can
// show an earlier one to be ambiguous. `column` arguments are indexes into the schema.
// Not thread-safe.
class TableReader {
 public:
  // `path` may be a pipe, or "-" for standard input.
  static absl::StatusOr<std::unique_ptr<TableReader>> Open(const std::filesystem::path& path,
                                                           const TableSchema& schema,
                                                           const CsvDialect& dialect);
  static absl::StatusOr<std::unique_ptr<TableReader>> Open(CsvFile file, const TableSchema& schema,
                                                           const CsvDialect& dialect);
  TableReader(const TableReader&) = delete;
  TableReader& operator=(const TableReader&) = delete;

  // Advances to the next record. Returns false at the end.
  //
  // Without identifiers, only its position relates a result to its record. So an empty row that has
  // the table's delimiters and precedes a record is a record too, whose values are missing. So is a
  // database client's rule or footer, apart from the rule below the header.
  absl::StatusOr<bool> ReadRecord();
  bool IsEmptyRecord() const { return record_ == &empty_record_; }

  const std::string& GetText(size_t column) const {
    return record_->cells[layout_.column_indexes[column]];
  }
  // As in CsvRowReader. Requires !IsEmptyRecord().
  std::optional<std::string> ReadUntrimmedText(size_t column) const {
    return rows_.ReadUntrimmedCell(layout_.column_indexes[column]);
  }
  // Fails with INVALID_INPUT, after which the following records can still be read.
  absl::StatusOr<double> GetNumber(size_t column) const;
  // Whether the cell may have another decimal or thousands separator than the file's, which puts
  // the other records in doubt too.
  bool ContradictsDecimalSeparator(size_t column) const;

  bool HasIdColumn() const { return layout_.id_index.has_value(); }
  const std::string& GetId() const { return record_->cells[*layout_.id_index]; }

  // As in `patients.csv, row 7` and `patients.csv, row 7, column "age"`.
  std::string DescribeRow() const;
  std::string DescribeCell(size_t column) const;
  // As in `column "age"`.
  std::string DescribeColumn(size_t column) const;

  const std::string& GetPath() const { return path_; }
  const TableLayout& GetLayout() const { return layout_; }
  const SkippedRows& GetSkippedRows() const { return skipped_rows_; }

 private:
  TableReader(std::string path, CsvFile file, TableLayout layout, const CsvDialect& dialect);

  // Sets next_row_ to the next row that has a value, or to null at the end.
  absl::Status FindNextRow();
  QueryLine ClassifyRow(const CsvRow& row) const;
  // Whether `row`, which is empty or a `line` of a database client, may stand for a record.
  bool MayBeEmptyRecord(const CsvRow& row, QueryLine line) const;
  absl::Status CheckRow(const CsvRow& row);
  // Skips the last empty records, which are `trailing_rows`, and completes the checks.
  absl::Status Finish(const SkippedRows& trailing_rows);

  const std::string path_;
  const TableLayout layout_;
  const client::SummaryLayout summary_layout_;
  const bool keeps_trailing_empty_records_;
  const bool requires_utf8_;
  const bool may_have_summary_rows_;
  // Whether the user has stated that.
  const bool starts_with_record_;
  CsvFile file_;
  CsvRowReader rows_;
  std::optional<DecimalSeparatorCheck> decimal_separator_check_;
  std::optional<client::SummaryRowCheck> summary_row_check_;
  // The current row's numbers, for that check.
  std::vector<double> numbers_;
  std::optional<HeadingRowCheck> heading_row_check_;
  std::optional<FooterCheck> footer_check_;
  SkippedRows skipped_rows_;
  // The number of the plain rule below the header, if it may also be a record. Otherwise 0.
  uint64_t underline_row_ = 0;
  // The text of its cells if they are all equal, as those of a record without values are.
  std::string underline_cell_;
  // Of the records returned.
  uint64_t record_count_ = 0;

  const CsvRow* record_ = nullptr;
  // Read, but not yet returned.
  const CsvRow* next_row_ = nullptr;
  // The empty records that precede next_row_. Its number is that of the last one returned.
  CsvRow empty_record_;
  uint64_t empty_record_count_ = 0;
};

}  // namespace keylease::cli
