#include "python/bindings/value_layout.h"

#include <fmt/format.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/tuple.h>

#include <functional>
#include <map>
#include <set>
#include <span>

#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/cell_conversion.h"
#include "client/records/column_matching.h"
#include "client/records/preprocessing.h"
#include "client/records/program_summaries.h"
#include "client/records/unknown_categories.h"

namespace keylease::python {
namespace {

const v1::PlanInput& GetInput(const ValueLayout& layout) {
  if (!layout.input) throw nb::type_error("the layout is that of an output");
  return *layout.input;
}

// For an input with preprocessing, returns "number", "text" or "unused" per column, or "nullable"
// for numbers among which None differs from NaN.
std::vector<std::string> ListColumnKinds(const ValueLayout& layout) {
  const v1::PlanInput& input = GetInput(layout);
  if (!input.has_preprocessing()) return {};
  std::vector<std::string> kinds;
  for (const bool is_used : client::FindUsedColumns(input)) {
    kinds.emplace_back(is_used ? "number" : "unused");
  }
  for (const v1::Preprocessing::Element& element : input.preprocessing().elements()) {
    const size_t index = element.column_index();
    const bool is_nullable =
        kinds[index] == "nullable" || element.has_null_value() || element.rejects_null();
    kinds[index] = is_nullable ? "nullable" : "number";
    if (client::HasTextCategories(input, index)) kinds[index] = "text";
  }
  return kinds;
}

// Whether a null cell and NaN give different values, or only one of them is valid.
bool DistinguishesNull(const v1::Preprocessing::Element& element) {
  return element.rejects_null() ||
         (element.has_null_value() &&
          (!element.has_missing() || element.null_value() != element.missing()));
}

// Returns the indexes of the columns that have an element for which `HasFlag` is true.
template <auto HasFlag>
std::vector<size_t> ListFlaggedColumns(const ValueLayout& layout) {
  std::set<size_t> indexes;
  for (const v1::Preprocessing::Element& element : GetInput(layout).preprocessing().elements()) {
    if (std::invoke(HasFlag, element)) indexes.insert(element.column_index());
  }
  return {indexes.begin(), indexes.end()};
}

using DtypeGroup = std::pair<std::vector<size_t>, std::string>;

std::vector<DtypeGroup> ListDtypeGroups(const ValueLayout& layout) {
  std::vector<DtypeGroup> groups;
  const v1::Preprocessing& preprocessing = GetInput(layout).preprocessing();
  for (const auto* list : {&preprocessing.dtype_groups(), &preprocessing.column_dtype_groups()}) {
    for (const auto& group : *list) {
      const auto& indexes = group.column_indexes();
      groups.emplace_back(std::vector<size_t>(indexes.begin(), indexes.end()), group.dtype());
    }
  }
  return groups;
}

// Each of `cells` is a text in UTF-8, and whether it is the text of a number.
std::vector<double> ConvertTexts(const ValueLayout& layout, size_t column_index,
                                 const std::vector<std::pair<nb::bytes, bool>>& cells) {
  const v1::PlanInput& input = GetInput(layout);
  if (input.has_preprocessing() && column_index >= client::GetRecordColumnCount(input)) {
    throw nb::index_error();
  }
  client::CellConverter converter(input);
  std::vector<double> values;
  values.reserve(cells.size());
  for (const auto& [text, is_number] : cells) {
    values.push_back(converter.ConvertText(
        column_index, {text.c_str(), text.size()},
        is_number ? client::CellSource::kNumber : client::CellSource::kString));
  }
  return values;
}

// Returns the first error of each invalid row of `records`, by row index, with the label of its
// column.
std::map<uint64_t, std::pair<std::string, std::string>> FindInvalidRows(
    const ValueLayout& layout, const InputMatrix& records) {
  const v1::PlanInput& input = GetInput(layout);
  const size_t column_count = client::GetRecordColumnCount(input);
  if (records.shape(1) != column_count) throw nb::value_error("the column count differs");
  std::vector<double> elements(input.minimum_size());
  std::map<uint64_t, std::pair<std::string, std::string>> errors;
  for (uint64_t row_index = 0; row_index < records.shape(0); ++row_index) {
    const auto add_error = [&](size_t index, const absl::Status& error) {
      const std::string label = layout.columns.empty() ? fmt::format("index {}", index)
                                                       : QuoteText(layout.columns[index]);
      errors.try_emplace(row_index, label, std::string(error.message()));
    };
    client::PreprocessRecord(input, {records.data() + row_index * column_count, column_count},
                             elements, add_error);
  }
  return errors;
}

// `input_count` is that of the circuit.
client::UnknownCategoryCounts CountUnknownCategories(const ValueLayout& layout,
                                                     const InputMatrix& records,
                                                     size_t input_count) {
  client::UnknownCategoryCounts counts;
  client::UnknownCategoryCounter(GetInput(layout), input_count)
      .CountRecords({records.data(), records.size()}, counts);
  return counts;
}

// Each of `columns` has its cells, the layout that reads it or None, and that layout's index of it.
// The cells are the layout's matrix if it reads numbers there, and else a list of texts.
void CheckSummaries(
    const std::vector<std::tuple<nb::object, std::optional<ValueLayout>, size_t>>& columns,
    size_t index_level_count, size_t row_count, bool is_per_batch) {
  std::vector<client::ProgramColumn> converted;
  for (const auto& [cells, layout, column_index] : columns) {
    client::ProgramColumn& column = converted.emplace_back();
    column.is_row_index = converted.size() <= index_level_count;
    if (nb::len(cells) != row_count) throw nb::value_error("the row count differs");
    if (InputMatrix matrix; nb::try_cast(cells, matrix, /*convert=*/false)) {
      if (column_index >= matrix.shape(1)) throw nb::index_error();
      column.numbers = matrix.data() + column_index;
      column.stride = matrix.shape(1);
      continue;
    }
    for (const nb::handle cell : cells) {
      // A text with a surrogate has no UTF-8.
      std::string_view text = "\uFFFD";
      nb::try_cast(cell, text);
      column.texts.emplace_back(text);
    }
    if (layout) column.input = &GetInput(*layout);
    column.input_column_index = column_index;
  }
  const ScopedGilRelease release;
  Unwrap(client::CheckProgramSummaries(converted, row_count, is_per_batch));
}

std::vector<size_t> GetShape(const ValueLayout& layout) {
  const auto& shape = GetInput(layout).shape();
  return {shape.begin(), shape.end()};
}

void CheckSameRowCount(const std::vector<std::pair<std::string, uint64_t>>& counts_by_input) {
  std::vector<client::InputRowCount> row_counts;
  row_counts.reserve(counts_by_input.size());
  for (const auto& [name, count] : counts_by_input) {
    row_counts.push_back({"input " + QuoteText(name), count});
  }
  Unwrap(client::CheckSameRowCount(row_counts));
}

}  // namespace

void BindValueLayout(nb::module_& module) {
  using Element = v1::Preprocessing::Element;
  nb::class_<ValueLayout>(module, "ValueLayout")
      .def_ro("name", &ValueLayout::name)
      .def_ro("length", &ValueLayout::length)
      .def_ro("is_complex", &ValueLayout::is_complex)
      .def_ro("columns", &ValueLayout::columns)
      .def_ro("error_bound", &ValueLayout::error_bound)
      .def_prop_ro("column_kinds", ListColumnKinds)
      .def_prop_ro("float64_columns", ListFlaggedColumns<&Element::rejects_float32>)
      .def_prop_ro("float32_columns", ListFlaggedColumns<&Element::requires_float32>)
      .def_prop_ro("dtype_groups", ListDtypeGroups)
      .def_prop_ro("distinct_null_columns", ListFlaggedColumns<DistinguishesNull>)
      .def_prop_ro("shape", GetShape)
      .def("convert_texts", ConvertTexts)
      .def("count_unknown_categories", CountUnknownCategories)
      .def("find_invalid_rows", FindInvalidRows, ReleaseGil());
  module.attr("AMBIGUOUS_CELL") = client::kAmbiguousCell;
  module.attr("NULL_CELL") = client::kNullCell;
  module.def("check_summaries", CheckSummaries);
  module.def("check_same_row_count", CheckSameRowCount);
  module.attr("MISSING_INTEGERS") =
      std::vector(client::kMissingIntegers.begin(), client::kMissingIntegers.end());
  module.def("make_distinct_names", client::MakeDistinctNames);
}

}  // namespace keylease::python
