#include "apps/common/csv/table_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "apps/common/csv/number_format.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {

DecimalSeparatorCheck::DecimalSeparatorCheck(const TableLayout& layout)
    : layout_(layout),
      text_indexes_(layout.GetTextIndexes()),
      columns_(layout.number_indexes.size()) {}

void DecimalSeparatorCheck::AddRecord(const CsvRow& row) {
  const auto keep_first = [&](Cell& first, const std::string& text) {
    if (first.row_number == 0) first = {row.number, text};
  };
  for (size_t column = 0; column < columns_.size() && !is_proved_; ++column) {
    const std::string& text = row.cells[layout_.number_indexes[column]];
    if (text.find_first_of(".,") == std::string::npos) {
      Cell& first_integer = columns_[column].first_integer;
      if (first_integer.row_number == 0 && ParseNumber(text, '.')) keep_first(first_integer, text);
    } else if (MayGroupThousands(text) && text[text.size() - 4] == layout_.decimal_separator) {
      keep_first(columns_[column].first_ambiguous, text);
      const double integer = std::round(1000 * layout_.ParseCell(text).value_or(NAN));
      if (std::abs(integer) <= layout_.max_magnitudes[column]) {
        keep_first(first_valid_integer_, text);
      }
    } else {
      is_proved_ = InferDecimalSeparator(text) == layout_.decimal_separator;
    }
  }
  if (is_proved_) return;
  for (const size_t index : text_indexes_) {
    const std::optional<char> separator = InferDecimalSeparator(row.cells[index]);
    if (separator && (separator != layout_.decimal_separator ||
                      separator != layout_.GetConventionalDecimalSeparator())) {
      keep_first(first_contradiction_, row.cells[index]);
    }
  }
}

absl::Status DecimalSeparatorCheck::Finish() const {
  if (is_proved_) return absl::OkStatus();
  // A program that separates cells with commas writes decimal points.
  const bool is_likely =
      layout_.delimiter == ',' && layout_.width > 1 && layout_.decimal_separator == '.';
  const auto make_error = [&](const Cell& ambiguous, const std::string& context) {
    std::string grouped = ambiguous.text;
    std::erase(grouped, layout_.decimal_separator);
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("{} in row {} is ambiguous{}: it may be {} or {}; pass "
                    "--decimal-separator '{}' for the first, or '{}' for the second",
                    QuoteText(ambiguous.text), ambiguous.row_number, context,
                    ParseNumber(ambiguous.text, layout_.decimal_separator).value_or(0), grouped,
                    layout_.decimal_separator, layout_.decimal_separator == '.' ? ',' : '.'));
  };
  for (const auto& [ambiguous, integer] : columns_) {
    const Cell& evidence =
        first_contradiction_.row_number > 0 || is_likely ? first_contradiction_ : integer;
    if (ambiguous.row_number == 0 || evidence.row_number == 0) continue;
    return make_error(ambiguous, fmt::format(" beside {} in row {}", QuoteText(evidence.text),
                                             evidence.row_number));
  }
  // Programs of every locale write tabs, other delimiters and single columns.
  if (!is_likely && layout_.delimiter != ';' && first_valid_integer_.row_number > 0) {
    return make_error(first_valid_integer_, "");
  }
  return absl::OkStatus();
}

}  // namespace keylease::cli
