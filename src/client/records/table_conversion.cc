#include "client/records/table_conversion.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/cell_conversion.h"
#include "client/records/column_matching.h"
#include "client/records/preprocessing.h"

namespace keylease::client {
namespace {

absl::Status MakeInputError(std::string_view message) {
  return MakeError(ErrorCode::kInvalidInput, message);
}

// Returns the index in `table` of each column of `input`.
absl::StatusOr<std::vector<size_t>> FindColumns(const v1::Plan& plan, const v1::PlanInput& input,
                                                const Table& table) {
  if (table.columns.empty()) {
    std::vector<size_t> indexes(GetRecordColumnCount(input));
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }
  if (input.columns().empty()) {
    return MakeInputError(
        "the circuit names no columns to match; declare them, or pass a table without `columns`");
  }
  std::vector<std::string> all_names;
  for (const v1::PlanInput& other : plan.inputs()) {
    all_names.insert(all_names.end(), other.columns().begin(), other.columns().end());
  }
  const std::vector<std::string> names(input.columns().begin(), input.columns().end());
  return MatchColumns(names, table.columns, all_names);
}

// Returns nothing for a text where a number is required.
std::optional<double> ConvertCell(const v1::PlanInput& input, CellConverter& converter,
                                  size_t column_index, const Cell& cell) {
  if (const double* number = std::get_if<double>(&cell)) {
    return converter.ConvertNumber(column_index, *number);
  }
  const double value =
      converter.ConvertText(column_index, std::get<std::string>(cell), CellSource::kString);
  if (value == kInvalidCell && !HasTextCategories(input, column_index)) return std::nullopt;
  return value;
}

absl::StatusOr<std::vector<double>> ConvertRows(const v1::Plan& plan, const v1::PlanInput& input,
                                                const Table& table) {
  KL_ASSIGN_OR_RETURN(const std::vector<size_t> indexes, FindColumns(plan, input, table));
  const size_t cell_count = table.columns.empty() ? indexes.size() : table.columns.size();
  const std::vector<bool> is_column_used = FindUsedColumns(input);
  CellConverter converter(input);
  std::vector<double> matrix;
  for (size_t row_index = 0; row_index < table.rows.size(); ++row_index) {
    const std::vector<Cell>& row = table.rows[row_index];
    if (row.size() != cell_count) {
      return MakeInputError(
          fmt::format("row index {} has {} cells, expected {}", row_index, row.size(), cell_count));
    }
    for (size_t column_index = 0; column_index < indexes.size(); ++column_index) {
      const size_t cell_index = indexes[column_index];
      const std::optional<double> value =
          is_column_used[column_index]
              ? ConvertCell(input, converter, column_index, row[cell_index])
              : 0;
      if (!value) {
        return MakeInputError(
            fmt::format("row index {}, column {} is a text, expected a number", row_index,
                        table.columns.empty() ? fmt::format("index {}", cell_index)
                                              : QuoteText(table.columns[cell_index])));
      }
      matrix.push_back(*value);
    }
  }
  return matrix;
}

absl::Status AddMatrix(const v1::Plan& plan, const v1::PlanInput& input, const Table& table,
                       InputMatrices& matrices) {
  absl::StatusOr<std::vector<double>> matrix = ConvertRows(plan, input, table);
  if (!matrix.ok()) return AddContext(matrix.status(), "input " + QuoteText(input.name()));
  matrices[input.name()] = *std::move(matrix);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<InputMatrices> ConvertTables(const v1::Plan& plan, const InputTables& tables) {
  InputMatrices matrices;
  for (const v1::PlanInput& input : plan.inputs()) {
    const auto found = tables.find(input.name());
    if (found == tables.end()) {
      return MakeInputError(fmt::format("input {} has no table", QuoteText(input.name())));
    }
    KL_RETURN_IF_ERROR(AddMatrix(plan, input, found->second, matrices));
  }
  for (const auto& [name, table] : tables) {
    if (!matrices.contains(name)) {
      return MakeInputError(fmt::format("the circuit has no input {}", QuoteText(name)));
    }
  }
  return matrices;
}

absl::StatusOr<InputMatrices> ConvertTables(const v1::Plan& plan, const Table& table) {
  if (plan.inputs_size() > 1 && table.columns.empty()) {
    return MakeInputError(fmt::format(
        "the circuit has {} inputs; name the table's columns, or pass one table per input",
        plan.inputs_size()));
  }
  InputMatrices matrices;
  for (const v1::PlanInput& input : plan.inputs()) {
    KL_RETURN_IF_ERROR(AddMatrix(plan, input, table, matrices));
  }
  return matrices;
}

absl::StatusOr<InputMatrices> ConvertRecord(const v1::Plan& plan, const InputTables& tables) {
  for (const auto& [name, table] : tables) {
    if (table.rows.size() != 1) {
      return MakeInputError(
          fmt::format("input {} has {} records, expected 1", QuoteText(name), table.rows.size()));
    }
  }
  return ConvertTables(plan, tables);
}

absl::StatusOr<InputMatrices> ConvertRecord(const v1::Plan& plan, const api::Record& record) {
  Table table;
  std::vector<Cell>& row = table.rows.emplace_back();
  for (const auto& [name, cell] : record) {
    table.columns.push_back(name);
    row.push_back(cell);
  }
  return ConvertTables(plan, table);
}

}  // namespace keylease::client
