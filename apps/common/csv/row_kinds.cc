#include "apps/common/csv/row_kinds.h"

#include <algorithm>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "apps/common/csv/number_format.h"

namespace keylease::cli {
namespace {

bool Contains(std::initializer_list<std::string_view> words, std::string_view word) {
  return std::find(words.begin(), words.end(), word) != words.end();
}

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

bool IsSummaryLabel(std::string_view cell) {
  // Identifiers such as "P0017" take this exit.
  if (cell.size() < 3 || cell.size() > 64 ||
      (absl::ascii_isdigit(cell.back()) && cell.find(' ') == std::string_view::npos)) {
    return false;
  }
  // Not split at '_' or '-': among a million base64url pseudonyms, some start with "sum_".
  const std::vector<std::string> words =
      absl::StrSplit(absl::AsciiStrToLower(std::string(cell.substr(0, cell.find('(')))),
                     absl::ByAnyChar(" :.*"), absl::SkipEmpty());
  if (words.empty()) return false;
  const auto is_aggregate = [](std::string_view word) {
    return Contains(
        {"total",          "totals",     "subtotal",     "sum",     "average", "averages", "avg",
         "mean",           "median",     "overall",      "summary", "stdev",   "stddev",   "std",
         "deviation",      "variance",   "minimum",      "maximum", "count",   "summe",    "gesamt",
         "gesamtergebnis", "mittelwert", "durchschnitt", "moyenne", "somme",   "totale",   "totaal",
         "gemiddelde",     "promedio",   "suma"},
        word);
  };
  return is_aggregate(words.front()) || is_aggregate(words.back()) ||
         (words.size() == 1 && Contains({"min", "max", "all", "grand_total"}, words[0]));
}

}  // namespace keylease::cli
