#include "apps/common/csv/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "apps/common/csv/number_format.h"
#include "apps/common/csv/row_kinds.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/cell_text.h"
#include "client/records/column_matching.h"

namespace keylease::cli {
namespace {

// Concatenated files repeat the header, perhaps with the columns in another order.
bool RepeatsHeader(const CsvRow& row, const TableLayout& layout) {
  if (layout.header.empty()) return false;
  // A category may equal the name of its column, and the missing value "NA" that of sodium.
  const auto is_value = [&](size_t index) {
    return layout.IsCategory(index, row.cells[index]) || client::IsMissingValue(row.cells[index]);
  };
  // The labels of the values may be numbers, as in "id,1,2".
  if (std::equal(layout.header.begin(), layout.header.end(), row.cells.begin())) {
    return std::ranges::any_of(std::views::iota(size_t{0}, layout.width), [&](size_t index) {
      return row.cells[index].empty() || (!is_value(index) && !IsDataCell(row.cells[index]));
    });
  }
  const auto is_text = [&](size_t index) {
    return static_cast<unsigned char>(row.cells[index][0]) > '9';
  };
  if (std::ranges::none_of(layout.column_indexes, is_text)) return false;
  const auto is_measurement = [&](size_t index) {
    return ParseNumber(row.cells[index], layout.decimal_separator) &&
           std::ranges::count(layout.header, row.cells[index]) == 0;
  };
  if (std::ranges::any_of(layout.number_indexes, is_measurement)) return false;
  const std::vector<std::string> labels = layout.GetColumnLabels();
  std::vector<std::string> cells = row.cells;
  for (const size_t index : layout.column_indexes) {
    if (!is_value(index)) continue;
    // Only a record has a category that is no label.
    if (layout.IsCategory(index, cells[index]) &&
        client::CountMatchingColumns({&cells[index], 1}, layout.header) == 0) {
      return false;
    }
    cells[index].clear();
  }
  return 2 * client::CountMatchingColumns(labels, cells) >= labels.size();
}

// Returns what is wrong with the shape of `row`, or an empty string.
std::string FindShapeProblem(const CsvRow& row, const TableLayout& layout) {
  if (row.cells.size() > layout.cell_count || row.GetWidth() > layout.width) {
    return fmt::format(
        "has {} cells, but the table has {} columns; quote cells that contain the delimiter {}, or "
        "pass --delimiter",
        row.cells.size(), row.cells.size() > layout.cell_count ? layout.cell_count : layout.width,
        QuoteText({&layout.delimiter, 1}));
  }
  if (row.cells.size() < layout.cell_count) {
    return fmt::format(
        "has {} cells, but the table has {} columns, separated by {}; add the missing cells or "
        "remove the row",
        row.cells.size(), layout.cell_count, QuoteText({&layout.delimiter, 1}));
  }
  for (size_t index = 0; row.is_multiline && index < row.cells.size(); ++index) {
    if (!MayEncloseRecord(row.cells[index], layout.delimiter, layout.cell_count)) continue;
    return fmt::format(
        "has quotes in column {} around several lines, which may be one cell or further records; "
        "remove the quotes or the line breaks",
        index + 1);
  }
  if (RepeatsHeader(row, layout)) {
    return "is a second header; remove it, and check the order of the columns below it";
  }
  return "";
}

// `line` is kNone for an empty row.
std::string_view GetSkipReason(QueryLine line) {
  if (line == QueryLine::kNone) return "empty";
  return line == QueryLine::kFooter ? "footer" : "rule";
}

// `layout` must outlive the result.
client::SummaryLayout MakeSummaryLayout(const TableLayout& layout) {
  client::SummaryLayout result{
      .number_indexes = layout.number_indexes,
      .text_indexes = layout.GetTextIndexes(),
      .id_index = layout.id_index,
      .is_category = std::bind_front(&TableLayout::IsCategory, &layout),
      .parse_number = std::bind_front(&TableLayout::ParseCell, &layout),
      .is_data_cell = IsDataCell,
      .describe_row = [](uint64_t number) { return fmt::format("row {}", number); },
      .option = "pass --no-summary-rows"};
  for (const auto& column : layout.text_columns) result.input_text_indexes.insert(column.first);
  for (size_t index = 0; index < layout.header.size(); ++index) {
    if (layout.IsRowIndex(index)) result.row_indexes.insert(index);
  }
  if (layout.id_index) result.label_indexes = {*layout.id_index};
  return result;
}

}  // namespace

void SkippedRows::Add(Row row) {
  if (count++ < kMaxListedCount) first_rows.push_back(row);
}

void SkippedRows::Merge(const SkippedRows& other) {
  count += other.count;
  first_rows.insert(first_rows.end(), other.first_rows.begin(), other.first_rows.end());
  std::ranges::sort(first_rows, {}, &Row::number);
  first_rows.resize(std::min(first_rows.size(), kMaxListedCount));
}

absl::StatusOr<std::unique_ptr<TableReader>> TableReader::Open(const std::filesystem::path& path,
                                                               const TableSchema& schema,
                                                               const CsvDialect& dialect) {
  KL_ASSIGN_OR_RETURN(CsvFile file, CsvFile::Open(path, schema.column_count));
  return Open(std::move(file), schema, dialect);
}

absl::StatusOr<std::unique_ptr<TableReader>> TableReader::Open(CsvFile file,
                                                               const TableSchema& schema,
                                                               const CsvDialect& dialect) {
  std::string name = file.GetPath() == "-" ? "standard input" : file.GetPath().string();
  absl::StatusOr<TableLayout> layout = FindTableLayout(file, schema, dialect);
  if (!layout.ok()) return AddContext(layout.status(), name);
  return std::unique_ptr<TableReader>(
      new TableReader(std::move(name), std::move(file), *std::move(layout), dialect));
}

TableReader::TableReader(std::string path, CsvFile file, TableLayout layout,
                         const CsvDialect& dialect)
    : path_(std::move(path)),
      layout_(std::move(layout)),
      summary_layout_(MakeSummaryLayout(layout_)),
      keeps_trailing_empty_records_(dialect.keeps_trailing_empty_records),
      requires_utf8_(dialect.requires_utf8),
      may_have_summary_rows_(dialect.may_have_summary_rows),
      starts_with_record_(dialect.has_header == false),
      file_(std::move(file)),
      rows_(file_, layout_.delimiter) {
  if (!dialect.decimal_separator) decimal_separator_check_.emplace(layout_);
  if (may_have_summary_rows_ && layout_.is_per_batch) summary_row_check_.emplace(summary_layout_);
  if (may_have_summary_rows_ && layout_.imputes_missing_values) {
    heading_row_check_.emplace(layout_);
    if (layout_.text_columns.contains(0)) footer_check_.emplace(layout_);
  }
  empty_record_.cells.resize(layout_.width);
}

absl::StatusOr<bool> TableReader::ReadRecord() {
  if (next_row_ == nullptr && empty_record_count_ == 0)
    KL_RETURN_IF_ERROR(AddContext(FindNextRow(), path_));
  ++record_count_;
  if (empty_record_count_ > 0) {
    --empty_record_count_;
    ++empty_record_.number;
    record_ = &empty_record_;
    return true;
  }
  record_ = std::exchange(next_row_, nullptr);
  return record_ != nullptr;
}

absl::Status TableReader::FindNextRow() {
  // The empty records that are skipped unless a record follows.
  SkippedRows trailing_rows;
  uint64_t rule_row = 0;
  while (true) {
    KL_ASSIGN_OR_RETURN(const CsvRow* row, rows_.ReadRow());
    if (row == nullptr) return Finish(trailing_rows);
    if (requires_utf8_) KL_RETURN_IF_ERROR(CheckEncoding(*row));
    if (row->number == layout_.header_row) continue;
    const QueryLine line = ClassifyRow(*row);
    const bool has_cells = line == QueryLine::kNone && row->GetWidth() > 0;
    const SkippedRows::Row skipped_row{row->number, has_cells ? "title" : GetSkipReason(line)};
    if (footer_check_ && !has_cells && row->number >= layout_.first_record_row) {
      footer_check_->AddSkippedRow(*row, line);
    }
    if (row->number < layout_.first_record_row) {
      skipped_rows_.Add(skipped_row);
      if (heading_row_check_) heading_row_check_->AddTitle(*row);
    } else if (has_cells) {
      if (underline_row_ > 0 && rule_row > 0) {
        return MakeError(ErrorCode::kInvalidInput,
                         fmt::format("rows {} and {} may be rules, or records without values; "
                                     "remove them, or pass --id-column",
                                     underline_row_, rule_row));
      }
      if (!underline_cell_.empty() && std::ranges::count(row->cells, underline_cell_) > 0) {
        return MakeError(ErrorCode::kInvalidInput,
                         fmt::format("row {} may be a rule, or a record without values, because "
                                     "row {} also has the cell {}; remove it, or pass --id-column",
                                     underline_row_, row->number, QuoteText(underline_cell_)));
      }
      next_row_ = row;
      return CheckRow(*row);
    } else if (!MayBeEmptyRecord(*row, line)) {
      skipped_rows_.Add(skipped_row);
    } else if (line == QueryLine::kPlainRule && row->number == layout_.first_record_row &&
               row->number > 1) {
      underline_row_ = row->number;
      if (std::ranges::adjacent_find(row->cells, std::not_equal_to()) == row->cells.end()) {
        underline_cell_ = row->cells.front();
      }
      skipped_rows_.Add(skipped_row);
    } else {
      if (line == QueryLine::kPlainRule) rule_row = row->number;
      if (empty_record_count_++ == 0) empty_record_.number = row->number - 1;
      trailing_rows.Add(skipped_row);
      // A single cell is quoted, which is how pandas writes a missing value of one column.
      const bool is_kept =
          keeps_trailing_empty_records_ ? !row->cells.empty() : row->cells.size() == 1;
      if (is_kept && line == QueryLine::kNone) trailing_rows = {};
    }
  }
}

QueryLine TableReader::ClassifyRow(const CsvRow& row) const {
  const QueryLine line = StatesRowCount(row, record_count_, record_count_ + empty_record_count_)
                             ? QueryLine::kFooter
                             : ClassifyQueryLine(row, layout_.delimiter, layout_.cell_count);
  const auto has_category = [&](const auto& column) {
    return column.first < row.cells.size() && column.second(row.cells[column.first]);
  };
  return line != QueryLine::kNone && std::ranges::none_of(layout_.text_columns, has_category)
             ? line
             : QueryLine::kNone;
}

bool TableReader::MayBeEmptyRecord(const CsvRow& row, QueryLine line) const {
  if (HasIdColumn() || line == QueryLine::kJoinedRule) return false;
  if (line != QueryLine::kNone) return row.cells.size() == layout_.cell_count;
  return row.cells.size() > 1 || layout_.cell_count == 1;
}

absl::Status TableReader::CheckRow(const CsvRow& row) {
  if (const std::string problem = FindShapeProblem(row, layout_); !problem.empty()) {
    return MakeError(ErrorCode::kInvalidInput, fmt::format("row {} {}", row.number, problem));
  }
  if (decimal_separator_check_) decimal_separator_check_->AddRecord(row);
  if (footer_check_) footer_check_->AddRecord(row, empty_record_count_);
  if (heading_row_check_) {
    KL_RETURN_IF_ERROR(heading_row_check_->AddRecord(row, row.number == 1 && starts_with_record_));
  }
  const client::TableRow cells{row.number, row.cells};
  if (may_have_summary_rows_) KL_RETURN_IF_ERROR(client::CheckSummaryWords(cells, summary_layout_));
  if (!summary_row_check_) return absl::OkStatus();
  numbers_.clear();
  for (const size_t index : layout_.number_indexes) {
    numbers_.push_back(layout_.ParseCell(row.cells[index]).value_or(NAN));
  }
  return summary_row_check_->AddRecord(cells, numbers_);
}

absl::Status TableReader::Finish(const SkippedRows& trailing_rows) {
  // Spreadsheets save empty rows below a table, where they shift no record.
  empty_record_count_ -= trailing_rows.count;
  skipped_rows_.Merge(trailing_rows);
  if (decimal_separator_check_) KL_RETURN_IF_ERROR(decimal_separator_check_->Finish());
  if (heading_row_check_) KL_RETURN_IF_ERROR(heading_row_check_->Finish());
  if (footer_check_) KL_RETURN_IF_ERROR(footer_check_->Finish());
  return summary_row_check_ ? summary_row_check_->Finish() : absl::OkStatus();
}

absl::StatusOr<double> TableReader::GetNumber(size_t column) const {
  const std::string& cell = GetText(column);
  if (const std::optional<double> number = layout_.ParseCell(cell)) return *number;
  const char other_separator = layout_.decimal_separator == '.' ? ',' : '.';
  std::string problem =
      fmt::format("{} is not a number; write one as in -1234{}5 or remove the row", QuoteText(cell),
                  layout_.decimal_separator);
  if (IsEmptyRecord()) {
    problem =
        "the row is empty, a rule or a footer, so it may be a record without values or a gap; fill "
        "it in, remove it, or pass --id-column";
  } else if (cell.empty()) {
    problem = "the value is missing; fill it in or remove the row";
  } else if (MayGroupThousands(cell)) {
    problem = fmt::format(
        "{0} is ambiguous; pass --decimal-separator '{1}' if '{2}' groups thousands, or "
        "--decimal-separator '{2}' if every number has decimals after '{2}'",
        QuoteText(cell), layout_.decimal_separator, other_separator);
  } else if (MayGroupThousandsWithSpaces(cell)) {
    problem =
        fmt::format("{} is not a number; remove the space if it groups thousands", QuoteText(cell));
  } else if (ParseNumber(cell, other_separator)) {
    problem = fmt::format(
        "{0} is ambiguous in a file whose decimal separator is '{1}'; remove thousands separators, "
        "or pass --decimal-separator '{2}' if every number uses '{2}'",
        QuoteText(cell), layout_.decimal_separator, other_separator);
  }
  return MakeError(ErrorCode::kInvalidInput, fmt::format("{}: {}", DescribeCell(column), problem));
}

bool TableReader::ContradictsDecimalSeparator(size_t column) const {
  const std::string& cell = GetText(column);
  if (MayGroupThousands(cell)) return !layout_.ParseCell(cell);
  if (MayGroupThousandsWithSpaces(cell)) return true;
  const std::optional<char> separator = InferDecimalSeparator(cell);
  return separator && separator != layout_.decimal_separator;
}

std::string TableReader::DescribeRow() const {
  return fmt::format("{}, row {}", path_, record_->number);
}

std::string TableReader::DescribeCell(size_t column) const {
  return DescribeRow() + ", " + DescribeColumn(column);
}

std::string TableReader::DescribeColumn(size_t column) const {
  const size_t index = layout_.column_indexes[column];
  return "column " +
         (layout_.header.empty() ? std::to_string(index + 1) : QuoteText(layout_.header[index]));
}

}  // namespace keylease::cli
