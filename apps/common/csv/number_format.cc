#include "apps/common/csv/number_format.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <string>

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

std::optional<char> InferDecimalSeparator(std::string_view cell) {
  const size_t index = cell.find_first_of(".,");
  if (index == std::string_view::npos || !ParseNumber(cell, cell[index])) return std::nullopt;
  std::string_view integer_part = cell.substr(0, index);
  ConsumeSign(integer_part);
  const std::string_view fraction = cell.substr(index + 1);
  const bool may_group_thousands = !integer_part.empty() && integer_part.size() <= 3 &&
                                   integer_part[0] != '0' && fraction.size() == 3 &&
                                   std::all_of(fraction.begin(), fraction.end(), IsDigit);
  return may_group_thousands ? std::nullopt : std::optional(cell[index]);
}

bool IsDataCell(std::string_view cell) {
  // Case matters: "Na" is a column of sodium levels.
  constexpr std::string_view kMissingMarkers[] = {"NA",   "N/A",  "n/a", "NaN", "nan", "NULL",
                                                  "null", "None", "inf", "Inf", "-",   "?"};
  const bool is_spreadsheet_error =
      cell.starts_with('#') && (cell.ends_with('!') || cell == "#N/A");
  return is_spreadsheet_error || ParseNumber(cell, '.') || ParseNumber(cell, ',') ||
         std::count(std::begin(kMissingMarkers), std::end(kMissingMarkers), cell) > 0;
}

}  // namespace keylease::cli
