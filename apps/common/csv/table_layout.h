// Finds the delimiter, header, columns and decimal separator of a CSV file from its first rows.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "apps/common/csv/row_reader.h"

namespace keylease::cli {

// What the user states about a file. What is unset is inferred.
struct CsvDialect {
  std::optional<char> delimiter;
  std::optional<char> decimal_separator;
  // Applies to columns that are matched by position.
  std::optional<bool> has_header;
  // If false, a row that is labelled "Total" or "Average" is a record.
  bool may_have_summary_rows = true;
  // If true, the rows of empty cells after the last value are records too.
  bool keeps_trailing_empty_records = false;
  // If false, cells may have any bytes.
  bool requires_utf8 = true;
};

// Returns whether a cell is one of its column's declared categories.
using CategoryPredicate = std::function<bool(std::string_view cell)>;

struct TableSchema {
  size_t column_count = 0;
  // Empty to match by position; otherwise `column_count` names.
  std::vector<std::string> column_names;
  // One more column, which the file may lack. Empty for none.
  std::string id_column;
  // The names that the circuit reads from other files.
  std::vector<std::string> other_column_names;
  // By column, those that are not read as numbers.
  std::map<size_t, CategoryPredicate> text_columns;
  // Whether `column_count` cells are a valid record of categories and missing values. May be null.
  std::function<bool(std::span<const std::string> cells)> is_text_record;
  // Whether a record of empty cells is valid, perhaps with unknown categories.
  bool imputes_missing_values = false;
  // By column, a magnitude that no valid number exceeds. May be empty.
  std::vector<double> max_magnitudes;
  // Whether the records enter a statistic of the batch. Only then can its values refuse a row.
  bool is_per_batch = false;
};

struct TableLayout {
  char delimiter = ',';
  char decimal_separator = '.';
  // Whether the user stated it, which makes the other separator one of thousands.
  bool is_decimal_separator_explicit = false;
  // One label per cell of a record, up to the last that is not empty. Empty if there is no header.
  std::vector<std::string> header;
  // Zero if there is no header.
  uint64_t header_row = 0;
  // Rows before this one are titles, blank rows and the header.
  uint64_t first_record_row = 1;
  // Each record has `cell_count` cells, of which those from index `width` on are empty.
  size_t cell_count = 0;
  size_t width = 0;
  // The cell index of each column of the schema.
  std::vector<size_t> column_indexes;
  // Those of `column_indexes` that are read as numbers, and by cell index the others.
  std::vector<size_t> number_indexes;
  std::map<size_t, CategoryPredicate> text_columns;
  // For each of `number_indexes`, that of the schema, or 0 if it has none.
  std::vector<double> max_magnitudes;
  std::optional<size_t> id_index;
  // As in TableSchema.
  bool imputes_missing_values = false;
  bool is_per_batch = false;

  // The header's cells at `column_indexes`. Requires a header.
  std::vector<std::string> GetColumnLabels() const;
  // The indexes below `width` that are not in `number_indexes`.
  std::vector<size_t> GetTextIndexes() const;
  // Whether `cell` is a declared category of the column at the cell index `index`.
  bool IsCategory(size_t index, std::string_view cell) const;
  // Whether the column has a label that pandas or R gives to a row index.
  bool IsRowIndex(size_t index) const;
  // Returns the value of a number or a Boolean, or nothing for another cell.
  std::optional<double> ParseCell(std::string_view cell) const;
  char GetConventionalDecimalSeparator() const { return delimiter == ';' ? ',' : '.'; }
};

// Fails with INVALID_INPUT if the file does not fit `schema`, can be read in two ways, or has a row
// above its header that may be a record.
absl::StatusOr<TableLayout> FindTableLayout(const CsvFile& file, const TableSchema& schema,
                                            const CsvDialect& dialect);

}  // namespace keylease::cli
