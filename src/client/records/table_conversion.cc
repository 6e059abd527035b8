#include "client/records/table_conversion.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/cell_conversion.h"
#include "client/records/column_matching.h"
#include "client/records/preprocessing.h"
#include "client/records/program_summaries.h"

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

std::vector<std::string> ListTexts(const Table& table, size_t cell_index) {
  std::vector<std::string> texts;
  texts.reserve(table.rows.size());
  for (const std::vector<Cell>& row : table.rows) {
    if (const double* number = std::get_if<double>(&row[cell_index])) {
      texts.push_back(std::isnan(*number) ? "" : fmt::to_string(*number));
    } else {
      texts.push_back(std::get<std::string>(row[cell_index]));
    }
  }
  return texts;
}

// All of `inputs` read `table`.
absl::Status CheckTableSummaries(const v1::Plan& plan, std::span<const v1::PlanInput* const> inputs,
                                 const Table& table, const InputMatrices& matrices) {
  if (table.rows.empty()) return absl::OkStatus();
  std::vector<ProgramColumn> columns(table.rows.front().size());
  for (const v1::PlanInput* input : inputs) {
    KL_ASSIGN_OR_RETURN(const std::vector<size_t> indexes, FindColumns(plan, *input, table));
    const std::vector<bool> is_used = FindUsedColumns(*input);
    for (size_t index = 0; index < indexes.size(); ++index) {
      if (HasTextCategories(*input, index)) {
        columns[indexes[index]] = {.input = input, .input_column_index = index};
      } else if (is_used[index]) {
        columns[indexes[index]] = {matrices.at(input->name()).data() + index, indexes.size()};
      }
    }
  }
  if (!plan.is_per_batch()) columns.resize(columns.front().numbers == nullptr ? 1 : 0);
  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].numbers == nullptr) columns[index].texts = ListTexts(table, index);
  }
  return CheckProgramSummaries(columns, table.rows.size(), plan.is_per_batch());
}

}  // namespace

absl::Status CheckSummaries(const v1::Plan& plan, const InputTables& tables,
                            const InputMatrices& matrices) {
  for (const v1::PlanInput& input : plan.inputs()) {
    KL_RETURN_IF_ERROR(
        AddContext(CheckTableSummaries(plan, std::array{&input}, tables.at(input.name()), matrices),
                   "input " + QuoteText(input.name())));
  }
  return absl::OkStatus();
}

absl::Status CheckSummaries(const v1::Plan& plan, const Table& table,
                            const InputMatrices& matrices) {
  std::vector<const v1::PlanInput*> inputs;
  for (const v1::PlanInput& input : plan.inputs()) inputs.push_back(&input);
  return CheckTableSummaries(plan, inputs, table, matrices);
}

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
