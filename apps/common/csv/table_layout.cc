#include "apps/common/csv/table_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "absl/strings/ascii.h"
#include "apps/common/csv/number_format.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

constexpr size_t kPreviewRowCount = 1000;
constexpr size_t kMaxListedNames = 8;

absl::Status MakeInputError(std::string_view message) {
  return MakeError(ErrorCode::kInvalidInput, message);
}

std::string FormatNames(const std::vector<std::string>& names) {
  std::vector<std::string> quoted;
  for (size_t i = 0; i < std::min(names.size(), kMaxListedNames); ++i) {
    quoted.push_back(QuoteText(names[i]));
  }
  std::string text = fmt::format("{}", fmt::join(quoted, ", "));
  if (names.size() > quoted.size())
    text += fmt::format(" and {} more", names.size() - quoted.size());
  return text;
}

// Looks up columns in a row that may be the header.
class HeaderIndex {
 public:
  explicit HeaderIndex(const CsvRow& row) : row_(row) {
    for (size_t i = 0; i < row.cells.size(); ++i) {
      indexes_[NormalizeColumnName(row.cells[i])].push_back(i);
    }
  }

  bool Contains(const std::string& name) const {
    return indexes_.contains(NormalizeColumnName(name));
  }

  // Requires Contains(name). An exact match takes precedence.
  absl::StatusOr<size_t> GetIndex(const std::string& name) const {
    const std::vector<size_t>& similar = indexes_.at(NormalizeColumnName(name));
    std::vector<size_t> exact = similar;
    std::erase_if(exact, [&](size_t index) { return row_.cells[index] != name; });
    const std::vector<size_t>& matches = exact.empty() ? similar : exact;
    if (matches.size() == 1) return matches[0];
    return MakeInputError(
        fmt::format("columns {} and {} of the header in row {} both match {}; rename one",
                    matches[0] + 1, matches[1] + 1, row_.number, QuoteText(name)));
  }

 private:
  const CsvRow& row_;
  std::unordered_map<std::string, std::vector<size_t>> indexes_;
};

absl::StatusOr<TableLayout> MakeHeaderLayout(const CsvRow& row, const TableSchema& schema) {
  TableLayout layout{.header = row.cells, .first_record_row = row.number + 1};
  layout.width = row.GetWidth();
  const HeaderIndex header(row);
  if (!schema.id_column.empty() && header.Contains(schema.id_column)) {
    KL_ASSIGN_OR_RETURN(layout.id_index, header.GetIndex(schema.id_column));
  }
  for (const std::string& name : schema.column_names) {
    KL_ASSIGN_OR_RETURN(layout.column_indexes.emplace_back(), header.GetIndex(name));
  }
  return layout;
}

// The header is the first row that has every column name.
absl::StatusOr<TableLayout> MatchByName(const std::vector<CsvRow>& rows,
                                        const TableSchema& schema) {
  const CsvRow* closest_row = &rows[0];
  std::vector<std::string> fewest_missing = schema.column_names;
  for (const CsvRow& row : rows) {
    const HeaderIndex header(row);
    std::vector<std::string> missing = schema.column_names;
    std::erase_if(missing, [&](const std::string& name) { return header.Contains(name); });
    if (missing.empty()) return MakeHeaderLayout(row, schema);
    if (missing.size() < fewest_missing.size()) {
      fewest_missing = std::move(missing);
      closest_row = &row;
    }
  }
  return MakeInputError(fmt::format(
      "the header has no column {}; row {} has {}; rename the columns or add a header row",
      FormatNames(fewest_missing), closest_row->number, FormatNames(closest_row->cells)));
}

bool HasDataCell(const CsvRow& row) {
  return std::any_of(row.cells.begin(), row.cells.end(), IsDataCell);
}

// A title has no number. It is one cell above a wider table, or else precedes the header and is
// narrower than that or separated from it.
bool IsTitle(const CsvRow& row, const CsvRow& next_row, size_t column_count) {
  if (HasDataCell(row)) return false;
  if (row.GetWidth() == 1 && column_count > 1) return true;
  return !HasDataCell(next_row) && (row.GetWidth() < next_row.GetWidth() ||
                                    (row.GetWidth() == 1 && next_row.number > row.number + 1));
}

// Data frames without column names are saved with the header 0, 1, 2, ... above fractional values.
bool MayBeNumberedHeader(const CsvRow& row, const CsvRow& next_row) {
  constexpr size_t kMinColumnCount = 4;
  if (row.GetWidth() < kMinColumnCount || row.GetWidth() != next_row.GetWidth()) return false;
  for (size_t i = 0; i < row.GetWidth(); ++i) {
    const bool is_fractional = next_row.cells[i].find_first_of(".,") != std::string::npos;
    if (row.cells[i] != std::to_string(i) || !is_fractional) return false;
  }
  return true;
}

absl::StatusOr<TableLayout> MatchByPosition(const std::vector<CsvRow>& rows,
                                            const TableSchema& schema, const CsvDialect& dialect) {
  size_t index = 0;
  while (index + 1 < rows.size() && IsTitle(rows[index], rows[index + 1], schema.column_count)) {
    ++index;
  }
  const CsvRow& row = rows[index];
  if (!dialect.has_header && index + 1 < rows.size() && MayBeNumberedHeader(row, rows[index + 1])) {
    return MakeInputError(fmt::format(
        "row {} is 0, 1, 2, ..., which may be a header or a record; pass --header or --no-header",
        row.number));
  }
  TableLayout layout{.first_record_row = row.number, .width = row.GetWidth()};
  const bool names_id_column =
      !schema.id_column.empty() && HeaderIndex(row).Contains(schema.id_column);
  if (dialect.has_header.value_or(names_id_column || !HasDataCell(row))) {
    KL_ASSIGN_OR_RETURN(layout, MakeHeaderLayout(row, schema));
  } else if (row.cells.size() >= schema.column_count) {
    // Empty cells at the end of the first record are missing values, and are reported as such.
    layout.width = std::max(layout.width, schema.column_count);
  }
  for (size_t i = 0; i < layout.width; ++i) {
    if (i != layout.id_index) layout.column_indexes.push_back(i);
  }
  if (layout.column_indexes.size() == schema.column_count) return layout;
  return MakeInputError(fmt::format(
      "row {} has {} value columns, but the input has {}; correct the file, name its identifier "
      "with --id-column, list `columns` in the circuit, or pass --delimiter",
      row.number, layout.column_indexes.size(), schema.column_count));
}

// The first value that proves a separator decides. Without one, the delimiter's convention does,
// and a value that contradicts it is reported when it is read.
char FindDecimalSeparator(const std::vector<CsvRow>& rows, const TableLayout& layout) {
  for (const CsvRow& row : rows) {
    if (row.number < layout.first_record_row || row.cells.size() < layout.width) continue;
    for (const size_t index : layout.column_indexes) {
      if (const std::optional<char> separator = InferDecimalSeparator(row.cells[index])) {
        return *separator;
      }
    }
  }
  return layout.delimiter == ';' ? ',' : '.';
}

struct Preview {
  char delimiter;
  // Without blank rows.
  std::vector<CsvRow> rows;
  size_t max_width = 0;
};

// Returns the file's first rows under each plausible delimiter, the most regular table first.
std::vector<Preview> PreviewFile(const CsvFile& file, const CsvDialect& dialect) {
  std::vector<Preview> previews;
  for (const char delimiter : dialect.delimiter ? std::string(1, *dialect.delimiter) : ";\t,") {
    Preview preview{delimiter, CsvRowReader::PreviewRows(file, delimiter, kPreviewRowCount)};
    std::erase_if(preview.rows, [](const CsvRow& row) { return row.GetWidth() == 0; });
    for (const CsvRow& row : preview.rows) {
      preview.max_width = std::max(preview.max_width, row.cells.size());
    }
    // Without this test, "1,5" would pass as one number in a file that has no semicolon.
    const bool is_plausible = dialect.delimiter || delimiter == ',' || preview.max_width > 1;
    if (is_plausible && !preview.rows.empty()) previews.push_back(std::move(preview));
  }
  const auto get_rank = [](const Preview& preview) {
    // Decimal commas make the rows of a semicolon file look wide, but not its header.
    const auto has_max_width = [&](const CsvRow& row) {
      return row.cells.size() == preview.max_width;
    };
    return std::pair(preview.max_width > 1,
                     std::count_if(preview.rows.begin(), preview.rows.end(), has_max_width));
  };
  std::stable_sort(
      previews.begin(), previews.end(),
      [&](const Preview& left, const Preview& right) { return get_rank(left) > get_rank(right); });
  return previews;
}

}  // namespace

std::string NormalizeColumnName(std::string_view name) {
  std::string normalized(name);
  for (char& character : normalized) {
    character = character == '_' || character == '-' ? ' ' : absl::ascii_tolower(character);
  }
  return normalized;
}

absl::StatusOr<TableLayout> FindTableLayout(const CsvFile& file, const TableSchema& schema,
                                            const CsvDialect& dialect) {
  absl::Status first_error;
  for (const Preview& preview : PreviewFile(file, dialect)) {
    absl::StatusOr<TableLayout> layout = schema.column_names.empty()
                                             ? MatchByPosition(preview.rows, schema, dialect)
                                             : MatchByName(preview.rows, schema);
    if (layout.ok()) {
      layout->delimiter = preview.delimiter;
      layout->decimal_separator =
          dialect.decimal_separator.value_or(FindDecimalSeparator(preview.rows, *layout));
      return layout;
    }
    first_error.Update(layout.status());
  }
  if (!first_error.ok()) return first_error;
  return MakeInputError(file.GetHead().find('"') == std::string_view::npos
                            ? "the file has no records"
                            : "the first row has a misplaced quote");
}

}  // namespace keylease::cli
