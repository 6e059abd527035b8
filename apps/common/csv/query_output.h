// Recognizes the lines that a database client prints around the rows of a query's result.
#pragma once

#include <cstdint>
#include <string_view>

#include "apps/common/csv/row_reader.h"

namespace keylease::cli {

enum class QueryLine {
  kNone,
  // Such as "---" or "===,===", which an export may also have in place of missing values.
  kPlainRule,
  // Such as "+---+" or "---+---", which no cell has.
  kJoinedRule,
  // Such as "(3 rows)".
  kFooter,
};

// `cell_count` is that of the table's records, or 0 if it is unknown. The caller must check that
// `row` has no declared category.
QueryLine ClassifyQueryLine(const CsvRow& row, char delimiter, size_t cell_count);

// Whether `row` has the form of a footer in any language, "(N text)", with N in
// [min_count, max_count].
bool StatesRowCount(const CsvRow& row, uint64_t min_count, uint64_t max_count);

// Whether a word of `cell` is a positive integer in [min_count, max_count].
bool ContainsRowCount(std::string_view cell, uint64_t min_count, uint64_t max_count);

}  // namespace keylease::cli
