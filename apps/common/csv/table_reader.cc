#include "apps/common/csv/table_reader.h"

#include <fmt/format.h>

#include "apps/common/csv/number_format.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

bool IsTotalLabel(const std::string& cell) {
  if (cell.size() < 5 || cell.size() > 12 || cell[0] < 'A') return false;
  std::string label = NormalizeColumnName(cell);
  if (label.ends_with(':')) label.pop_back();
  return label == "total" || label == "totals" || label == "subtotal" || label == "grand total";
}

}  // namespace

absl::StatusOr<TableReader> TableReader::Open(const std::filesystem::path& path,
                                              const TableSchema& schema,
                                              const CsvDialect& dialect) {
  KL_ASSIGN_OR_RETURN(CsvFile file, CsvFile::Open(path));
  absl::StatusOr<TableLayout> layout = FindTableLayout(file, schema, dialect);
  if (!layout.ok()) return AddContext(layout.status(), path.string());
  TableReader reader;
  reader.path_ = path;
  reader.layout_ = *std::move(layout);
  reader.file_ = std::make_unique<CsvFile>(std::move(file));
  KL_RETURN_IF_ERROR(reader.Rewind());
  return reader;
}

absl::Status TableReader::Rewind() {
  previous_record_row_ = 0;
  rows_ = std::make_unique<CsvRowReader>(*file_, layout_.delimiter);
  return file_->Rewind();
}

absl::StatusOr<bool> TableReader::ReadRecord() {
  bool follows_empty_cells = false;
  do {
    const absl::StatusOr<const CsvRow*> row = rows_->ReadRow();
    if (!row.ok()) return AddContext(row.status(), path_);
    row_ = *row;
    if (row_ == nullptr) return false;
    if (row_->GetWidth() == 0 && row_->cells.size() > 1) follows_empty_cells = true;
  } while (row_->number < layout_.first_record_row || row_->GetWidth() == 0);
  // Without identifiers, only its position relates an output row to its record.
  if (follows_empty_cells && previous_record_row_ > 0 && !HasIdColumn()) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("{} follows a row of empty cells, which may be a record without "
                                 "values; fill it in, remove it, or pass --id-column",
                                 DescribeRow()));
  }
  KL_RETURN_IF_ERROR(CheckRow(previous_record_row_ > 0 && row_->number > previous_record_row_ + 1));
  previous_record_row_ = row_->number;
  return true;
}

absl::Status TableReader::CheckRow(bool follows_blank_row) const {
  std::string problem;
  if (row_->GetWidth() > layout_.width) {
    problem = fmt::format(
        "has {} cells, but the table has {} columns; quote cells that contain the delimiter {}, or "
        "pass --delimiter",
        row_->GetWidth(), layout_.width, QuoteText({&layout_.delimiter, 1}));
  } else if (row_->cells.size() < layout_.width) {
    problem = fmt::format(
        "has {} cells, but the table has {} columns; add the missing values or remove the row",
        row_->cells.size(), layout_.width);
  } else if (IsTotalLabel(row_->cells[0])) {
    problem =
        fmt::format("starts with {} and is not a record; remove it", QuoteText(row_->cells[0]));
  } else if (follows_blank_row && layout_.width == 1) {
    problem =
        "follows a blank row, which is a missing value in a table of one column; fill it in "
        "or remove it";
  } else {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidInput, fmt::format("{} {}", DescribeRow(), problem));
}

absl::StatusOr<double> TableReader::GetNumber(size_t column) const {
  const std::string& cell = GetText(column);
  if (const std::optional<double> number = ParseNumber(cell, layout_.decimal_separator)) {
    return *number;
  }
  const char other_separator = layout_.decimal_separator == '.' ? ',' : '.';
  std::string problem =
      fmt::format("{} is not a number; write one as in -1234{}5 or remove the row", QuoteText(cell),
                  layout_.decimal_separator);
  if (cell.empty()) {
    problem = "the value is missing; fill it in or remove the row";
  } else if (ParseNumber(cell, other_separator)) {
    problem = fmt::format(
        "{0} is ambiguous in a file whose decimal separator is '{1}'; remove thousands separators, "
        "or pass --decimal-separator '{2}' if every number uses '{2}'",
        QuoteText(cell), layout_.decimal_separator, other_separator);
  }
  return MakeError(ErrorCode::kInvalidInput, fmt::format("{}: {}", DescribeCell(column), problem));
}

std::string TableReader::DescribeRow() const {
  return fmt::format("{}, row {}", path_, row_->number);
}

std::string TableReader::DescribeCell(size_t column) const {
  const size_t index = layout_.column_indexes[column];
  return fmt::format(
      "{}, column {}", DescribeRow(),
      layout_.header.empty() ? std::to_string(index + 1) : QuoteText(layout_.header[index]));
}

}  // namespace keylease::cli
