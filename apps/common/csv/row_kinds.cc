#include "apps/common/csv/row_kinds.h"

#include <algorithm>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "apps/common/csv/number_format.h"

namespace keylease::cli {
namespace {

bool MayBeRecordWithDelimiter(const std::string& line, char delimiter, const TableShape& table) {
  const std::vector<std::string> cells = absl::StrSplit(line, delimiter);
  size_t data_count = 0;
  size_t text_count = 0;
  for (std::string cell : cells) {
    absl::StripAsciiWhitespace(&cell);
    if (!cell.empty()) ++(IsDataCell(cell) ? data_count : text_count);
  }
  if (data_count == 0) return false;
  if (text_count == 0) return true;
  // Most titles have spaces, and many a number, as "Export of 5 May 2024" does.
  if (delimiter == ' ' && table.delimiter != ' ') {
    return cells.size() >= table.width && data_count >= table.value_count &&
           data_count > text_count;
  }
  return cells.size() >= table.width || data_count >= std::min<size_t>(2, table.value_count);
}

}  // namespace

bool MayBeRecord(std::string_view text, const TableShape& table) {
  std::string unquoted(text);
  std::erase(unquoted, '"');
  const std::vector<std::string> lines = absl::StrSplit(unquoted, absl::ByAnyChar("\r\n"));
  for (const std::string& line : lines) {
    for (const char delimiter : {',', ';', '\t', '|', ' '}) {
      if (MayBeRecordWithDelimiter(line, delimiter, table)) return true;
    }
  }
  return false;
}

bool MayEncloseRecord(const std::string& cell, char delimiter, size_t cell_count) {
  if (cell.find_first_of("\r\n") == std::string::npos ||
      std::count(cell.begin(), cell.end(), delimiter) + size_t{1} < cell_count) {
    return false;
  }
  const std::vector<std::string> pieces =
      absl::StrSplit(cell, absl::ByAnyChar(std::string{delimiter, '\r', '\n'}));
  return std::any_of(pieces.begin(), pieces.end(), IsDataCell);
}

}  // namespace keylease::cli
