#include "apps/common/csv/number_format.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "client/records/cell_text.h"

namespace keylease::cli {
namespace {

constexpr std::string_view kTypographicMinus = "\xE2\x88\x92";

bool IsDigit(char character) { return character >= '0' && character <= '9'; }

// Removes a leading sign from `text` and returns it as 1 or -1.
double ConsumeSign(std::string_view& text) {
  if (text.empty() || IsDigit(text[0])) return 1;
  for (const std::string_view sign : {std::string_view("-"), {"+"}, kTypographicMinus}) {
    if (text.starts_with(sign)) {
      text.remove_prefix(sign.size());
      return sign == "+" ? 1 : -1;
    }
  }
  return 1;
}

// Whether `text` has only digits and the characters that separate decimals or thousands.
bool HasOnlyNumberCharacters(std::string_view text) {
  return text.find_first_not_of("0123456789.,' ") == std::string_view::npos &&
         std::any_of(text.begin(), text.end(), IsDigit);
}

bool IsMissingMarker(std::string_view cell) {
  constexpr std::string_view kMarkers[] = {
      "n/a",  "n.a.",     "<na>", "nan",   "null", "none", "missing", "unknown", "pending", "inf",
      "-inf", "infinity", "true", "false", "\\n",  "-",    "--",      ".",       "?"};
  const bool is_spreadsheet_error =
      cell.starts_with('#') && (cell.ends_with('!') || cell.ends_with('?'));
  // kMarkers lacks "na", because "Na" is a column of sodium levels.
  return (!client::TrimCell(cell).empty() && client::IsMissingValue(cell)) ||
         is_spreadsheet_error ||
         std::count(std::begin(kMarkers), std::end(kMarkers),
                    absl::AsciiStrToLower(std::string(cell))) > 0;
}

}  // namespace

std::optional<double> ParseNumber(std::string_view cell, char decimal_separator) {
  const double sign = ConsumeSign(cell);
  std::string with_decimal_point;
  if (decimal_separator != '.') {
    if (cell.find('.') != std::string_view::npos) return std::nullopt;
    with_decimal_point = cell;
    std::replace(with_decimal_point.begin(), with_decimal_point.end(), decimal_separator, '.');
    cell = with_decimal_point;
  }
  if (cell.empty() || !(IsDigit(cell[0]) || cell[0] == '.')) return std::nullopt;
  double magnitude = 0;
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), magnitude);
  if (error != std::errc() || end != cell.end()) return std::nullopt;
  return sign * magnitude;
}

std::optional<double> ParseGroupedNumber(std::string_view cell, char decimal_separator) {
  const double sign = ConsumeSign(cell);
  const std::string integer_part(cell.substr(0, cell.find(decimal_separator)));
  const std::string fraction(cell.substr(integer_part.size()));
  const std::string other_separator = decimal_separator == '.' ? "," : ".";
  // An ordinary space is not among them, because it may separate two cells.
  for (const std::string& separator : {other_separator,
                                       {"'"},
                                       {"\u00A0"},
                                       {"\u2007"},
                                       {"\u2009"},
                                       {"\u200A"},
                                       {"\u202F"},
                                       {"\u2019"}}) {
    const std::vector<std::string> groups = absl::StrSplit(integer_part, separator);
    const auto is_group = [](const std::string& group) { return group.size() == 3; };
    // One comma or point may be the decimal separator.
    const bool is_ambiguous =
        groups.size() == 2 && fraction.empty() && separator == other_separator;
    if (groups.size() < 2 || is_ambiguous || groups[0].empty() || groups[0].size() > 3 ||
        groups[0][0] == '0' || !std::all_of(groups.begin() + 1, groups.end(), is_group)) {
      continue;
    }
    const std::string digits = absl::StrJoin(groups, "");
    const std::optional<double> magnitude = ParseNumber(digits + fraction, decimal_separator);
    if (magnitude && std::all_of(digits.begin(), digits.end(), IsDigit)) return sign * *magnitude;
  }
  return std::nullopt;
}

bool MayGroupThousands(std::string_view cell) {
  ConsumeSign(cell);
  if (cell.size() < 5 || cell.size() > 7 || cell[0] == '0') return false;
  const char separator = cell[cell.size() - 4];
  return (separator == '.' || separator == ',') &&
         std::count_if(cell.begin(), cell.end(), IsDigit) == std::ssize(cell) - 1;
}

bool MayGroupThousandsWithSpaces(std::string_view cell) {
  std::string grouped(cell);
  std::ranges::replace(grouped, ' ', '\'');
  return grouped != cell && (ParseGroupedNumber(grouped, '.') || ParseGroupedNumber(grouped, ','));
}

std::optional<char> InferDecimalSeparator(std::string_view cell) {
  const size_t index = cell.find_last_of(".,");
  if (index == std::string_view::npos || MayGroupThousands(cell)) return std::nullopt;
  const char separator = cell[index];
  if (ParseNumber(cell, separator) || ParseGroupedNumber(cell, separator)) return separator;
  // "1.250.000" proves the decimal comma.
  const char other_separator = separator == '.' ? ',' : '.';
  return ParseGroupedNumber(cell, other_separator) ? std::optional(other_separator) : std::nullopt;
}

std::optional<double> ParseBoolean(std::string_view cell) {
  const std::string text = absl::AsciiStrToLower(std::string(cell));
  if (text != "true" && text != "false") return std::nullopt;
  return text == "true" ? 1 : 0;
}

bool IsDataCell(std::string_view cell) {
  if (ParseNumber(cell, '.') || ParseNumber(cell, ',') || IsMissingMarker(cell)) return true;
  if (!cell.empty() && IsDigit(cell.back()) &&
      (ParseGroupedNumber(cell, '.') || ParseGroupedNumber(cell, ',')))
    return true;
  for (const std::string_view qualifier :
       {"<", ">", "=", "\u2264", "\u2265", "~", "'", "$", "(", " "}) {
    if (cell.starts_with(qualifier)) cell.remove_prefix(qualifier.size());
  }
  ConsumeSign(cell);
  return HasOnlyNumberCharacters(cell.substr(0, cell.find_last_not_of("%*+)") + 1));
}

}  // namespace keylease::cli
