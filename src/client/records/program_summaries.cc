#include "client/records/program_summaries.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <map>
#include <optional>

#include "base/status.h"
#include "client/records/cell_conversion.h"
#include "client/records/cell_text.h"
#include "client/records/summary_row_check.h"

namespace keylease::client {
namespace {

std::optional<double> ParseNumber(std::string_view cell) {
  double number = 0;
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), number);
  if (error != std::errc() || end != cell.end() || !std::isfinite(number)) return std::nullopt;
  return number;
}

SummaryLayout MakeLayout(std::span<const ProgramColumn> columns) {
  SummaryLayout layout{
      .parse_number = ParseNumber,
      .is_data_cell =
          [](std::string_view cell) { return ParseNumber(cell) || IsMissingValue(cell); },
      .describe_row = [](uint64_t number) { return fmt::format("row index {}", number - 1); },
      .option = "turn off the client's option may_have_summary_rows"};
  std::map<size_t, CellConverter> converters;
  for (size_t index = 0; index < columns.size(); ++index) {
    const ProgramColumn& column = columns[index];
    (column.numbers != nullptr ? layout.number_indexes : layout.text_indexes).push_back(index);
    if (column.input != nullptr) {
      layout.input_text_indexes.insert(index);
      converters.emplace(index, *column.input);
    }
    if (column.numbers == nullptr && index == layout.row_indexes.size()) {
      layout.label_indexes.push_back(index);
    }
    if (column.is_row_index) layout.row_indexes.insert(index);
  }
  layout.is_category = [columns, converters](size_t index, std::string_view cell) mutable {
    const auto converter = converters.find(index);
    return converter != converters.end() &&
           converter->second.IsCategory(columns[index].input_column_index, cell);
  };
  return layout;
}

}  // namespace

absl::Status CheckProgramSummaries(std::span<const ProgramColumn> columns, size_t row_count,
                                   bool is_per_batch) {
  // A single row summarizes no other.
  if (row_count < 2 || columns.empty()) return absl::OkStatus();
  const SummaryLayout layout = MakeLayout(columns);
  SummaryRowCheck check(layout);
  std::vector<std::string> cells(columns.size());
  std::vector<double> values;
  for (size_t row_index = 0; row_index < row_count; ++row_index) {
    values.clear();
    for (size_t index = 0; index < columns.size(); ++index) {
      const ProgramColumn& column = columns[index];
      if (column.numbers == nullptr) {
        cells[index] = TrimCell(column.texts[row_index]);
        continue;
      }
      const double number = column.numbers[row_index * column.stride];
      values.push_back(std::isfinite(number) ? number : NAN);
      if (std::isnan(number)) {
        cells[index].clear();
      } else {
        cells[index] = index < kMaxGroupColumnCount ? fmt::to_string(number) : "0";
      }
    }
    const TableRow row{row_index + 1, cells};
    KL_RETURN_IF_ERROR(CheckSummaryWords(row, layout));
    if (is_per_batch) KL_RETURN_IF_ERROR(check.AddRecord(row, values));
  }
  return is_per_batch ? check.Finish() : absl::OkStatus();
}

}  // namespace keylease::client
