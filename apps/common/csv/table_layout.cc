#include "apps/common/csv/table_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "apps/common/csv/number_format.h"
#include "apps/common/csv/query_output.h"
#include "apps/common/csv/row_kinds.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/cell_text.h"
#include "client/records/column_matching.h"

namespace keylease::cli {
namespace {

constexpr size_t kPreviewRowCount = 1000;

// Rows of a preview, without blank ones and a database client's rules and footers.
using Rows = std::span<const PreviewRow>;

template <typename... Arguments>
absl::Status MakeInputError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(ErrorCode::kInvalidInput,
                   fmt::format(format, std::forward<Arguments>(arguments)...));
}

bool HasDataCell(const CsvRow& row) {
  return std::any_of(row.cells.begin(), row.cells.end(), IsDataCell);
}

bool HasColumn(std::span<const std::string> labels, const std::string& name) {
  return !name.empty() && client::CountMatchingColumns({&name, 1}, labels) > 0;
}

// Whether two adjacent cells of `row`, after its first, may be one number with a decimal comma.
bool MayHaveDecimalComma(const PreviewRow& row) {
  bool has_digit_pair = false;
  for (size_t index = 1; index < row.cells.size(); ++index) {
    const std::string& cell = row.cells[index];
    const bool is_quoted = row.text.find('"' + cell + '"') != std::string_view::npos;
    if (!is_quoted && InferDecimalSeparator(cell) == '.') return false;
    has_digit_pair = has_digit_pair || (index > 1 && !cell.empty() &&
                                        ParseNumber(row.cells[index - 1] + ',' + cell, ','));
  }
  return has_digit_pair;
}

// Whether the first cells of `records` cannot belong to the header's first column: they count from
// 1, although that column is an input.
bool HasRowNumbersUnderInput(const PreviewRow& header, Rows records, const TableSchema& schema) {
  for (size_t index = 0; index < records.size(); ++index) {
    if (records[index].cells[0] != std::to_string(index + 1)) return false;
  }
  return client::CountMatchingColumns(schema.column_names, {header.cells.data(), 1}) > 0;
}

// R's write.table quotes the header and the row names but no value, and gives the column of row
// names no header cell. Other programs write the same with a header cell lost, so beside another
// delimiter than R's own, only row numbers count. An unquoted decimal comma in each row also gives
// one more cell.
bool HasRowNamesOfR(const PreviewRow& header, Rows records, const TableSchema& schema,
                    const CsvDialect& dialect, char delimiter) {
  const auto starts_with_row_name = [&](const PreviewRow& row) {
    const std::string& cell = row.cells[0];
    return row.cells.size() == header.cells.size() + 1 && row.text.starts_with('"') &&
           !cell.empty() &&
           (delimiter == ' ' || std::all_of(cell.begin(), cell.end(), absl::ascii_isdigit)) &&
           std::count(row.text.begin(), row.text.end(), '"') < 2 * std::ssize(row.cells);
  };
  const auto has_last_value = [](const PreviewRow& row) { return !row.cells.back().empty(); };
  return header.text.starts_with('"') && !header.cells[0].empty() &&
         std::all_of(records.begin(), records.end(), starts_with_row_name) &&
         std::any_of(records.begin(), records.end(), has_last_value) &&
         (delimiter != ',' || dialect.decimal_separator == '.' ||
          !std::ranges::all_of(records, MayHaveDecimalComma) ||
          HasRowNumbersUnderInput(header, records, schema));
}

// Returns the layout, without `column_indexes`, of the table whose header is `rows[0]`.
absl::StatusOr<TableLayout> MakeHeaderLayout(Rows rows, const TableSchema& schema,
                                             const CsvDialect& dialect, char delimiter) {
  const PreviewRow& header = rows[0];
  const Rows records = rows.subspan(1);
  TableLayout layout{.header = {header.cells.begin(), header.cells.begin() + header.GetWidth()},
                     .header_row = header.number,
                     .first_record_row = header.number + 1,
                     .cell_count = records.empty() ? header.cells.size() : records[0].cells.size()};
  if (delimiter == ' ' && (header.text.starts_with(' ') ||
                           std::count(layout.header.begin() + 1, layout.header.end(), ""))) {
    return MakeInputError("row {} is aligned with spaces; separate the cells with commas",
                          header.number);
  }
  if (HasRowNamesOfR(header, records, schema, dialect, delimiter)) {
    layout.header.insert(layout.header.begin(), "");
  } else if (layout.cell_count > header.cells.size()) {
    return MakeInputError(
        "row {} has {} cells, but the header in row {} has {}, so either its first cell is a row "
        "name or a later cell is extra; give every column a name, quote cells that contain {}, or "
        "pass --delimiter or --decimal-separator",
        records[0].number, layout.cell_count, header.number, header.cells.size(),
        QuoteText({&delimiter, 1}));
  }
  layout.width = layout.header.size();
  layout.cell_count = std::max(layout.cell_count, layout.width);
  if (HasColumn(layout.header, schema.id_column)) {
    const auto indexes =
        client::MatchColumns({&schema.id_column, 1}, layout.header, schema.column_names);
    if (!indexes.ok()) return AddContext(indexes.status(), "--id-column");
    layout.id_index = indexes->front();
  }
  return layout;
}

// The header is the first row that has the most column names.
absl::StatusOr<TableLayout> MatchByName(Rows rows, const TableSchema& schema,
                                        const CsvDialect& dialect, char delimiter) {
  size_t header_index = 0;
  size_t max_match_count = 0;
  for (size_t index = 0; index < rows.size() && max_match_count < schema.column_count; ++index) {
    const size_t match_count = client::CountMatchingColumns(schema.column_names, rows[index].cells);
    if (match_count > max_match_count) header_index = index;
    max_match_count = std::max(max_match_count, match_count);
  }
  const PreviewRow& header = rows[header_index];
  std::vector<std::string> other_names = schema.other_column_names;
  other_names.push_back(schema.id_column);
  absl::StatusOr<std::vector<size_t>> indexes =
      client::MatchColumns(schema.column_names, header.cells, other_names);
  if (!indexes.ok()) {
    return AddContext(indexes.status(), fmt::format("in the header, row {}", header.number));
  }
  KL_ASSIGN_OR_RETURN(TableLayout layout,
                      MakeHeaderLayout(rows.subspan(header_index), schema, dialect, delimiter));
  for (const size_t index : *indexes) {
    layout.column_indexes.push_back(index + layout.width - header.GetWidth());
  }
  return layout;
}

// A title is one cell above a wider table, or else precedes the header and is narrower than that or
// separated from it.
bool IsTitle(const PreviewRow& row, const PreviewRow& next_row, size_t column_count,
             char delimiter) {
  if (MayBeRecord(row.text, {delimiter, column_count, column_count})) return false;
  if (row.GetWidth() == 1 && column_count > 1) return true;
  if (row.GetWidth() < next_row.GetWidth()) {
    return !HasDataCell(next_row) || row.GetWidth() + 1 < next_row.GetWidth();
  }
  return !HasDataCell(next_row) && (row.GetWidth() == 1 || row.GetWidth() > next_row.GetWidth()) &&
         next_row.number > row.number + 1;
}

// Whether `cells` are integers that count up from 0 or 1, as a data frame numbers its columns.
bool IsNumbering(std::span<const std::string> cells) {
  const size_t first_number = !cells.empty() && cells[0] == "1" ? 1 : 0;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (cells[index] != std::to_string(first_number + index)) return false;
  }
  return !cells.empty();
}

// Returns the cells of `row` from `first_index` on if all are integers without a sign, and
// otherwise none.
std::vector<uint32_t> ParseIndexes(const CsvRow& row, size_t first_index = 0) {
  std::vector<uint32_t> indexes(row.GetWidth() - first_index);
  for (size_t index = 0; index < indexes.size(); ++index) {
    const std::string& cell = row.cells[first_index + index];
    if (!absl::SimpleAtoi(cell, &indexes[index]) || cell != std::to_string(indexes[index]))
      return {};
  }
  return indexes;
}

// Whether `rows[0]` may be the header of a data frame without column names, or of a selection of
// its columns.
bool MayNumberColumns(Rows rows) {
  const bool has_row_index = rows[0].GetWidth() > 2 && rows[0].cells[0].empty();
  const std::vector<uint32_t> numbers = ParseIndexes(rows[0], has_row_index ? 1 : 0);
  if (numbers.empty() ||
      std::ranges::adjacent_find(numbers, std::greater_equal()) != numbers.end()) {
    return false;
  }
  if (numbers.size() == 1) return numbers[0] == 0;
  const bool is_consecutive = numbers.back() - numbers.front() + 1 == numbers.size();
  if (is_consecutive && numbers[0] <= 1) return true;
  if (rows.size() == 1) return false;
  const bool is_only_row_of_integers = std::ranges::all_of(
      rows.subspan(1), [](const CsvRow& row) { return ParseIndexes(row).empty(); });
  return numbers.size() == 2 ? is_consecutive && is_only_row_of_integers
                             : is_consecutive || is_only_row_of_integers;
}

// The number of cells of `row` that are categories of the schema's column at their position.
size_t CountCategories(const CsvRow& row, const TableSchema& schema) {
  return std::ranges::count_if(schema.text_columns, [&](const auto& column) {
    return column.first < row.cells.size() && column.second(row.cells[column.first]);
  });
}

// Whether `row` may be a record, valid or not, even if it has no number.
bool MayBeTextRecord(const CsvRow& row, const TableSchema& schema) {
  if (row.cells.size() < schema.column_count || row.GetWidth() > schema.column_count) return false;
  return CountCategories(row, schema) > 0 ||
         (schema.is_text_record &&
          schema.is_text_record(std::span(row.cells).first(schema.column_count)));
}

// Decides whether the first row of a table that is matched by position is its header.
absl::StatusOr<bool> IsHeader(Rows rows, const TableSchema& schema) {
  const CsvRow& row = rows[0];
  const std::span<const std::string> cells(row.cells.data(), row.GetWidth());
  if (HasColumn(cells, schema.id_column)) return true;
  // A data frame's index column and numbered columns.
  if (cells.size() == schema.column_count + 1 && cells[0].empty() &&
      IsNumbering(cells.subspan(1))) {
    return true;
  }
  const bool has_data = HasDataCell(row);
  const size_t text_count = std::ranges::count_if(
      cells, [](const std::string& cell) { return !client::IsMissingValue(cell); });
  const bool may_number_columns = MayNumberColumns(rows);
  if (!may_number_columns && text_count > 0 && CountCategories(row, schema) >= text_count)
    return false;
  // One cell such as "5 mg" or "A17;61" is no column name for certain.
  const bool is_ambiguous =
      may_number_columns || (cells.size() == 1 && !has_data &&
                             (absl::ascii_isdigit(cells[0][0]) || row.is_multiline ||
                              MayBeRecord(cells[0], {',', 1, 1})));
  if (!is_ambiguous && (has_data || !MayBeTextRecord(row, schema))) return !has_data;
  return MakeInputError(
      "row {} has {}, which may be a header or a record; pass --header or "
      "--no-header",
      row.number, client::FormatColumnNames(cells));
}

// Refuses a header which suggests that its columns are not the input's elements in order.
absl::Status CheckPositionalHeader(const TableLayout& layout) {
  const std::vector<std::string> labels = layout.GetColumnLabels();
  for (const std::string& label : labels) {
    const std::string name = client::NormalizeColumnName(label);
    if (name == "id" || name.ends_with(" id")) {
      return MakeInputError(
          "column {} may be an identifier or a value; pass --id-column, or --header for a value",
          QuoteText(label));
    }
  }
  absl::Status status = client::CheckColumnOrder(labels);
  if (status.ok()) return status;
  return MakeInputError("{}, or pass --header to keep this order", std::string(status.message()));
}

absl::StatusOr<TableLayout> MatchByPosition(Rows rows, const TableSchema& schema,
                                            const CsvDialect& dialect, char delimiter) {
  uint64_t last_title_row = 0;
  while (rows.size() > 1 && !MayBeTextRecord(rows[0], schema) &&
         IsTitle(rows[0], rows[1], schema.column_count, delimiter)) {
    last_title_row = rows[0].number;
    rows = rows.subspan(1);
  }
  const PreviewRow& row = rows[0];
  KL_ASSIGN_OR_RETURN(const bool has_header,
                      dialect.has_header ? *dialect.has_header : IsHeader(rows, schema));
  // Empty cells at the end of the first record are missing values, and are reported as such.
  TableLayout layout{
      .first_record_row = last_title_row + 1,
      .cell_count = row.cells.size(),
      .width = std::max(row.GetWidth(), std::min(row.cells.size(), schema.column_count))};
  if (has_header) {
    KL_ASSIGN_OR_RETURN(layout, MakeHeaderLayout(rows, schema, dialect, delimiter));
  }
  for (size_t index = 0; index < layout.width; ++index) {
    // pandas and R write their row index under an empty label, which pandas reads as "Unnamed: 0".
    const bool is_row_index = has_header && (layout.header[index] == "Unnamed: 0" ||
                                             (index == 0 && layout.header[0].empty()));
    if (index != layout.id_index && !is_row_index) layout.column_indexes.push_back(index);
  }
  if (layout.column_indexes.size() != schema.column_count) {
    return MakeInputError(
        "row {} has {} value columns, but the input has {}; correct the file, name its identifier "
        "with --id-column, list `columns` in the circuit, or pass --delimiter",
        row.number, layout.column_indexes.size(), schema.column_count);
  }
  if (has_header && !dialect.has_header) KL_RETURN_IF_ERROR(CheckPositionalHeader(layout));
  return layout;
}

absl::Status CheckTitles(Rows rows, const TableLayout& layout) {
  for (const PreviewRow& row : rows) {
    if (row.number >= layout.header_row) break;
    const auto is_category = [&](const auto& column) {
      return column.second(row.cells[column.first]);
    };
    if (MayBeRecord(row.text, {layout.delimiter, layout.width, layout.column_indexes.size()}) ||
        (row.cells.size() >= layout.width &&
         std::ranges::any_of(layout.text_columns, is_category))) {
      return MakeInputError(
          "row {} is above the header in row {}, and may be a title or a record; remove the title, "
          "or move the header to the top",
          row.number, layout.header_row);
    }
  }
  return absl::OkStatus();
}

// The first value that proves a separator decides, and the columns of numbers take precedence.
// Without such a value, the delimiter's convention does. DecimalSeparatorCheck verifies the choice.
char FindDecimalSeparator(Rows rows, const TableLayout& layout) {
  for (const std::vector<size_t>& indexes : {layout.number_indexes, layout.GetTextIndexes()}) {
    for (const CsvRow& row : rows) {
      if (row.number < layout.first_record_row || row.cells.size() < layout.width) continue;
      for (const size_t index : indexes) {
        if (const auto separator = InferDecimalSeparator(row.cells[index])) return *separator;
      }
    }
  }
  return layout.GetConventionalDecimalSeparator();
}

struct Candidate {
  char delimiter;
  // As in Rows.
  CsvPreview preview;
  // The number of rows that have the most frequent cell count above 1.
  size_t regular_row_count = 0;
};

Candidate MakeCandidate(const CsvFile& file, const TableSchema& schema, char delimiter) {
  Candidate candidate{delimiter, CsvRowReader::PreviewRows(file, delimiter, kPreviewRowCount)};
  std::erase_if(candidate.preview.rows, [&](const CsvRow& row) {
    return row.GetWidth() == 0 || (ClassifyQueryLine(row, delimiter, 0) != QueryLine::kNone &&
                                   CountCategories(row, schema) == 0);
  });
  std::map<size_t, size_t> row_counts;
  for (const CsvRow& row : candidate.preview.rows) ++row_counts[row.cells.size()];
  // A table of one column often has a space in its header.
  const size_t min_row_count = delimiter == ' ' && !file.GetHead().starts_with('"') ? 2 : 1;
  for (const auto& [cell_count, row_count] : row_counts) {
    if (cell_count > 1 && row_count >= min_row_count) {
      candidate.regular_row_count = std::max(candidate.regular_row_count, row_count);
    }
  }
  return candidate;
}

// Returns the file's first rows under each plausible delimiter, the most regular table first.
std::vector<Candidate> ListCandidates(const CsvFile& file, const TableSchema& schema,
                                      const CsvDialect& dialect) {
  if (dialect.delimiter) return {MakeCandidate(file, schema, *dialect.delimiter)};
  std::vector<Candidate> candidates;
  // Decimal commas can make a file regular under ',' too, so that loses a tie.
  for (const char delimiter : {';', '\t', '|', ',', ' '}) {
    Candidate candidate = MakeCandidate(file, schema, delimiter);
    if (delimiter == ',' || candidate.regular_row_count > 0) {
      candidates.push_back(std::move(candidate));
    }
  }
  std::stable_sort(candidates.begin(), candidates.end(),
                   [](const Candidate& left, const Candidate& right) {
                     return left.regular_row_count > right.regular_row_count;
                   });
  return candidates;
}

absl::StatusOr<TableLayout> MatchCandidate(const Candidate& candidate, const TableSchema& schema,
                                           const CsvDialect& dialect) {
  const Rows rows = candidate.preview.rows;
  const char delimiter = candidate.delimiter;
  if (rows.empty()) return MakeInputError("the file has no records");
  // U+2502 would become a part of each cell.
  const auto boxed_row = std::ranges::find_if(
      rows, [](const PreviewRow& row) { return row.text.starts_with("\u2502"); });
  if (boxed_row != rows.end()) {
    return MakeInputError("row {} has box-drawing characters; export the table as CSV",
                          boxed_row->number);
  }
  KL_ASSIGN_OR_RETURN(TableLayout layout, schema.column_names.empty()
                                              ? MatchByPosition(rows, schema, dialect, delimiter)
                                              : MatchByName(rows, schema, dialect, delimiter));
  // Otherwise "1,5" would pass as one number because a later row has a semicolon.
  if (layout.cell_count == 1 && delimiter != ',' && !dialect.delimiter) {
    return MakeInputError("only some rows have the delimiter {}", QuoteText({&delimiter, 1}));
  }
  layout.delimiter = delimiter;
  layout.imputes_missing_values = schema.imputes_missing_values;
  layout.is_per_batch = schema.is_per_batch;
  for (size_t column = 0; column < layout.column_indexes.size(); ++column) {
    const size_t index = layout.column_indexes[column];
    if (const auto text = schema.text_columns.find(column); text != schema.text_columns.end()) {
      layout.text_columns.emplace(index, text->second);
    } else {
      layout.number_indexes.push_back(index);
      layout.max_magnitudes.push_back(
          column < schema.max_magnitudes.size() ? schema.max_magnitudes[column] : 0);
    }
  }
  KL_RETURN_IF_ERROR(CheckTitles(rows, layout));
  layout.decimal_separator = dialect.decimal_separator.value_or(FindDecimalSeparator(rows, layout));
  layout.is_decimal_separator_explicit = dialect.decimal_separator.has_value();
  return layout;
}

}  // namespace

std::vector<std::string> TableLayout::GetColumnLabels() const {
  std::vector<std::string> labels;
  labels.reserve(column_indexes.size());
  for (const size_t index : column_indexes) labels.push_back(header[index]);
  return labels;
}

std::vector<size_t> TableLayout::GetTextIndexes() const {
  std::vector<bool> is_number(width);
  for (const size_t index : number_indexes) is_number[index] = true;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < width; ++index) {
    if (!is_number[index]) indexes.push_back(index);
  }
  return indexes;
}

std::optional<double> TableLayout::ParseCell(std::string_view cell) const {
  if (cell.empty()) return std::nullopt;
  if (const auto number = ParseNumber(cell, decimal_separator)) return number;
  if (const auto number = ParseBoolean(cell)) return number;
  if (!is_decimal_separator_explicit || !MayGroupThousands(cell)) {
    return ParseGroupedNumber(cell, decimal_separator);
  }
  return ParseNumber(std::string(cell).erase(cell.size() - 4, 1), decimal_separator);
}

bool TableLayout::IsCategory(size_t index, std::string_view cell) const {
  const auto column = text_columns.find(index);
  return column != text_columns.end() && column->second(cell);
}

bool TableLayout::IsRowIndex(size_t index) const {
  constexpr std::string_view kLabels[] = {"", "index", "level_0", "X", "...1", "rowname"};
  return index < header.size() &&
         (std::ranges::count(kLabels, header[index]) > 0 || header[index].starts_with("Unnamed: "));
}

absl::StatusOr<TableLayout> FindTableLayout(const CsvFile& file, const TableSchema& schema,
                                            const CsvDialect& dialect) {
  absl::Status first_error;
  for (const Candidate& candidate : ListCandidates(file, schema, dialect)) {
    absl::StatusOr<TableLayout> layout = MatchCandidate(candidate, schema, dialect);
    if (layout.ok()) return layout;
    for (const CsvRow& row : candidate.preview.rows) {
      if (dialect.requires_utf8) first_error.Update(CheckEncoding(row));
    }
    first_error.Update(candidate.preview.error);
    first_error.Update(layout.status());
  }
  return first_error;
}

}  // namespace keylease::cli
