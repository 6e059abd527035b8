// Counts the cells that a circuit scores as an unknown category, so that every result reports them.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// By the column's name, or its index in decimal if it has none. If the circuit has several inputs,
// the input's name and a point precede that. A column without an unknown category has no entry.
using UnknownCategoryCounts = std::map<std::string, uint64_t>;

// Not thread-safe.
class UnknownCategoryCounter {
 public:
  // `input` must outlive the counter. `input_count` is that of its circuit.
  UnknownCategoryCounter(const v1::PlanInput& input, size_t input_count);

  // Whether a valid record can have an unknown category.
  bool HasColumns() const { return !columns_.empty(); }

  // `records` are row-major, with the columns of preprocessing.h.
  void CountRecords(std::span<const double> records, UnknownCategoryCounts& counts) const;

 private:
  struct Column {
    std::string key;
    // Those whose value tells a category from an unknown one.
    std::vector<const v1::Preprocessing::Element*> elements;
  };

  size_t column_count_;
  std::map<size_t, Column> columns_;
};

bool AcceptsUnknownCategories(const v1::Plan& plan);

// `matrices` has the row-major records of some or all inputs, by name.
UnknownCategoryCounts CountUnknownCategories(
    const v1::Plan& plan, const std::map<std::string, std::vector<double>>& matrices);

}  // namespace keylease::client
