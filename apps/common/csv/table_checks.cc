#include "apps/common/csv/table_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "absl/strings/ascii.h"
#include "apps/common/csv/number_format.h"
#include "apps/common/csv/row_kinds.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

// A summary is rounded, and comes from a spreadsheet of moderate size. Summing parses each value
// again.
constexpr double kSummaryTolerance = 0.005;
constexpr uint64_t kMaxSummedRecordCount = 20'000;

// The kinds of character in `label`, in order and without repetitions: "a0" for "P0017".
std::string GetLabelForm(std::string_view label) {
  std::string form;
  for (const char character : label) {
    const char kind = absl::ascii_isdigit(character)   ? '0'
                      : absl::ascii_isalpha(character) ? 'a'
                                                       : character;
    if (!form.ends_with(kind)) form += kind;
  }
  return form;
}

absl::Status MakeSummaryError(const CsvRow& row, const std::string& label) {
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("row {} has {}, so it may be a summary or a record; remove the summary, or pass "
                  "--no-summary-rows",
                  row.number,
                  label.empty() ? "an empty first cell" : "the label " + QuoteText(label)));
}

}  // namespace

DecimalSeparatorCheck::DecimalSeparatorCheck(const TableLayout& layout)
    : layout_(layout),
      unused_indexes_(layout.GetUnusedIndexes()),
      columns_(layout.column_indexes.size()) {}

void DecimalSeparatorCheck::AddRecord(const CsvRow& row) {
  const auto keep_first = [&](Cell& first, const std::string& text) {
    if (first.row_number == 0) first = {row.number, text};
  };
  for (size_t column = 0; column < columns_.size() && !is_proved_; ++column) {
    const std::string& text = row.cells[layout_.column_indexes[column]];
    if (text.find_first_of(".,") == std::string::npos) {
      Cell& first_integer = columns_[column].first_integer;
      if (first_integer.row_number == 0 && ParseNumber(text, '.')) keep_first(first_integer, text);
    } else if (MayGroupThousands(text) && text[text.size() - 4] == layout_.decimal_separator) {
      keep_first(columns_[column].first_ambiguous, text);
    } else {
      is_proved_ = InferDecimalSeparator(text) == layout_.decimal_separator;
    }
  }
  if (is_proved_) return;
  for (const size_t index : unused_indexes_) {
    const std::optional<char> separator = InferDecimalSeparator(row.cells[index]);
    if (separator == layout_.decimal_separator) {
      is_supported_ = true;
    } else if (separator) {
      keep_first(first_contradiction_, row.cells[index]);
    }
  }
}

absl::Status DecimalSeparatorCheck::Finish() const {
  if (is_proved_) return absl::OkStatus();
  // A program that separates cells with commas writes decimal points.
  const bool is_likely = is_supported_ || (layout_.delimiter == ',' && layout_.width > 1 &&
                                           layout_.decimal_separator == '.');
  for (const auto& [ambiguous, integer] : columns_) {
    const Cell& evidence =
        first_contradiction_.row_number > 0 || is_likely ? first_contradiction_ : integer;
    if (ambiguous.row_number == 0 || evidence.row_number == 0) continue;
    std::string grouped = ambiguous.text;
    std::erase(grouped, layout_.decimal_separator);
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("{} in row {} is ambiguous beside {} in row {}: it may be {} or {}; remove "
                    "thousands separators, or pass --decimal-separator '{}'",
                    QuoteText(ambiguous.text), ambiguous.row_number, QuoteText(evidence.text),
                    evidence.row_number,
                    ParseNumber(ambiguous.text, layout_.decimal_separator).value_or(0), grouped,
                    layout_.decimal_separator));
  }
  return absl::OkStatus();
}

SummaryRowCheck::SummaryRowCheck(const TableLayout& layout)
    : layout_(layout), unused_indexes_(layout.GetUnusedIndexes()) {
  if (!unused_indexes_.empty()) sums_.resize(layout.column_indexes.size());
}

absl::Status SummaryRowCheck::AddRecord(const CsvRow& row) {
  ++record_count_;
  last_record_status_ = absl::OkStatus();
  const auto leading_cell = std::find_if(row.cells.begin(), row.cells.end(),
                                         [](const std::string& cell) { return !cell.empty(); });
  if (leading_cell == row.cells.end()) return absl::OkStatus();
  if (IsSummaryLabel(*leading_cell)) return MakeSummaryError(row, *leading_cell);
  if (layout_.id_index && IsSummaryLabel(row.cells[*layout_.id_index])) {
    return MakeSummaryError(row, row.cells[*layout_.id_index]);
  }
  if (AddValues(row)) last_record_status_ = MakeSummaryError(row, row.cells[unused_indexes_[0]]);
  // In other columns, "Average" may be a category. It is one if it occurs before the last record.
  if (has_marked_record_) return absl::OkStatus();
  for (const size_t index : unused_indexes_) {
    const std::string& cell = row.cells[index];
    if (IsSummaryLabel(cell) || (index == 0 && cell.empty())) {
      has_marked_record_ = true;
      last_record_status_ = MakeSummaryError(row, cell);
    }
  }
  return absl::OkStatus();
}

bool SummaryRowCheck::AddValues(const CsvRow& row) {
  if (sums_.empty()) return false;
  const std::string form = GetLabelForm(row.cells[unused_indexes_[0]]);
  if (record_count_ == 1) label_form_ = form;
  bool is_summary = form != label_form_;
  for (size_t column = 0; column < sums_.size(); ++column) {
    const double value =
        ParseNumber(row.cells[layout_.column_indexes[column]], layout_.decimal_separator)
            .value_or(0);
    const auto is_near = [&](double aggregate) {
      return std::abs(value - aggregate) <= kSummaryTolerance * std::abs(aggregate);
    };
    is_summary =
        is_summary && (is_near(sums_[column]) || is_near(sums_[column] / (record_count_ - 1)));
    sums_[column] += value;
  }
  if (form != label_form_ || record_count_ == kMaxSummedRecordCount) sums_.clear();
  return is_summary;
}

absl::Status SummaryRowCheck::Finish() const {
  // A summary needs two records to summarize.
  return record_count_ > 2 ? last_record_status_ : absl::OkStatus();
}

}  // namespace keylease::cli
