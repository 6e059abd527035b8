// Finds the delimiter, header, columns and decimal separator of a CSV file from its first rows.
#pragma once

#include <optional>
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
};

struct TableSchema {
  size_t column_count = 0;
  // Empty to match by position; otherwise `column_count` names.
  std::vector<std::string> column_names;
  // One more column, which the file may lack. Empty for none.
  std::string id_column;
};

struct TableLayout {
  char delimiter = ',';
  char decimal_separator = '.';
  // The header's cells. Empty if the file has none.
  std::vector<std::string> header;
  // Rows before this one are titles and the header.
  uint64_t first_record_row = 1;
  // The number of cells in each record's row.
  size_t width = 0;
  // The cell index of each column of the schema.
  std::vector<size_t> column_indexes;
  std::optional<size_t> id_index;
};

// Fails with INVALID_INPUT if the file does not fit `schema` or can be read in two ways.
absl::StatusOr<TableLayout> FindTableLayout(const CsvFile& file, const TableSchema& schema,
                                            const CsvDialect& dialect);

// Returns `name` in lowercase, with '_' and '-' as spaces.
std::string NormalizeColumnName(std::string_view name);

}  // namespace keylease::cli
