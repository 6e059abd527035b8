#include "client/records/unknown_categories.h"

#include <algorithm>
#include <cmath>

#include "client/records/preprocessing.h"

namespace keylease::client {

UnknownCategoryCounter::UnknownCategoryCounter(const v1::PlanInput& input, size_t input_count)
    : column_count_(GetRecordColumnCount(input)) {
  for (const v1::Preprocessing::Element& element : input.preprocessing().elements()) {
    const v1::Preprocessing::Encoding& encoding = element.encoding();
    // The indicator of a missing value has the same code for every category.
    if (!encoding.has_unknown() ||
        std::ranges::count(encoding.codes(), encoding.unknown()) == encoding.codes_size()) {
      continue;
    }
    const int index = static_cast<int>(element.column_index());
    Column& column = columns_[index];
    column.elements.push_back(&element);
    column.key = input_count > 1 ? input.name() + "." : "";
    column.key += index < input.columns_size() ? input.columns(index) : std::to_string(index);
  }
}

void UnknownCategoryCounter::CountRecords(std::span<const double> records,
                                          UnknownCategoryCounts& counts) const {
  for (const auto& [column_index, column] : columns_) {
    uint64_t count = 0;
    for (size_t offset = column_index; offset < records.size(); offset += column_count_) {
      const auto declares_cell = [&](const v1::Preprocessing::Element* element) {
        return DeclaresValue(*element, records[offset]);
      };
      count += !std::isnan(records[offset]) && std::ranges::none_of(column.elements, declares_cell);
    }
    if (count > 0) counts[column.key] += count;
  }
}

bool AcceptsUnknownCategories(const v1::Plan& plan) {
  return std::ranges::any_of(plan.inputs(), [](const v1::PlanInput& input) {
    return UnknownCategoryCounter(input, 1).HasColumns();
  });
}

UnknownCategoryCounts CountUnknownCategories(
    const v1::Plan& plan, const std::map<std::string, std::vector<double>>& matrices) {
  UnknownCategoryCounts counts;
  for (const v1::PlanInput& input : plan.inputs()) {
    const auto matrix = matrices.find(input.name());
    if (matrix == matrices.end()) continue;
    UnknownCategoryCounter(input, plan.inputs_size()).CountRecords(matrix->second, counts);
  }
  return counts;
}

}  // namespace keylease::client
