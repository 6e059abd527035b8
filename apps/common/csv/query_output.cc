#include "apps/common/csv/query_output.h"

#include <algorithm>
#include <charconv>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_join.h"
#include "client/records/query_footer.h"

namespace keylease::cli {
namespace {

// "-" and "--" are common in place of a missing value.
constexpr const char* kRuleSegments[] = {"---", "===", "___", "\u2500\u2500\u2500",
                                         "\u2550\u2550\u2550"};

// Those of ASCII, and the box-drawing characters U+2500 to U+257F.
bool HasOnlyRuleCharacters(std::string_view cell) {
  while (!cell.empty()) {
    const bool is_box_drawing = cell.starts_with("\xE2\x94") || cell.starts_with("\xE2\x95");
    if (!is_box_drawing && cell.substr(0, 1).find_first_not_of("-=_+|: ") == 0) return false;
    cell.remove_prefix(std::min<size_t>(is_box_drawing ? 3 : 1, cell.size()));
  }
  return true;
}

QueryLine ClassifyRule(const CsvRow& row) {
  if (!std::ranges::all_of(row.cells, HasOnlyRuleCharacters)) return QueryLine::kNone;
  const std::string text = absl::StrJoin(row.cells, ",");
  const auto has_segment = [&](const char* part) { return absl::StrContains(text, part); };
  if (std::ranges::none_of(kRuleSegments, has_segment)) return QueryLine::kNone;
  return text.find_first_of("+|") == std::string::npos ? QueryLine::kPlainRule
                                                       : QueryLine::kJoinedRule;
}

bool IsFooter(const CsvRow& row, char delimiter, size_t cell_count) {
  if (delimiter == ' ' && row.cells.size() > 1) {
    // Avoids joining the cells of a row of numbers.
    if (absl::ascii_isdigit(row.cells[1][0]) && !row.cells[0].ends_with(':')) return false;
    return client::IsQueryFooter(absl::StrJoin(row.cells, " "));
  }
  // A footer may have a comma: "1,000 rows", "Zeit: 0,412 ms" or "3 rows in set, 1 warning".
  if (cell_count == 1 && row.GetWidth() == 2) {
    return client::IsQueryFooter(absl::StrJoin(row.cells, {&delimiter, 1}));
  }
  return (row.GetWidth() == 1 || row.cells[0].ends_with(" in set") ||
          (cell_count > 0 && row.cells.size() != cell_count)) &&
         client::IsQueryFooter(row.cells[0]);
}

}  // namespace

QueryLine ClassifyQueryLine(const CsvRow& row, char delimiter, size_t cell_count) {
  if (row.cells.empty()) return QueryLine::kNone;
  return IsFooter(row, delimiter, cell_count) ? QueryLine::kFooter : ClassifyRule(row);
}

bool StatesRowCount(const CsvRow& row, uint64_t min_count, uint64_t max_count) {
  if (row.GetWidth() != 1) return false;
  const std::string& cell = row.cells[0];
  if (!cell.starts_with('(') || !cell.ends_with(')')) return false;
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(cell.data() + 1, cell.data() + cell.size(), count);
  const char next_character = end[*end == ' ' ? 1 : 0];
  return error == std::errc() && count >= min_count && count <= max_count &&
         (absl::ascii_isalpha(next_character) || !absl::ascii_isascii(next_character));
}

bool ContainsRowCount(std::string_view cell, uint64_t min_count, uint64_t max_count) {
  const auto is_separator = [](char character) {
    return !absl::ascii_isalnum(character) && character != '-' && character != '.';
  };
  for (auto begin = cell.begin(); begin != cell.end();) {
    const auto end = std::find_if(begin, cell.end(), is_separator);
    uint64_t count = 0;
    const auto [number_end, error] = std::from_chars(begin, end, count);
    const std::string_view suffix(number_end, end);
    if (error == std::errc() && (suffix.empty() || suffix == ".") && count > 0 &&
        count >= min_count && count <= max_count) {
      return true;
    }
    begin = std::find_if_not(end, cell.end(), is_separator);
  }
  return false;
}

}  // namespace keylease::cli
