// A check that needs all records of a table. It sees every record once, in constant memory.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "apps/common/csv/table_layout.h"

namespace keylease::cli {

// Refuses a table in which a value such as "1.250" was read as 1.25 and may mean 1250.
class DecimalSeparatorCheck {
 public:
  // `layout` must outlive the check.
  explicit DecimalSeparatorCheck(const TableLayout& layout);

  void AddRecord(const CsvRow& row);
  absl::Status Finish() const;

 private:
  struct Cell {
    uint64_t row_number = 0;
    std::string text;
  };
  struct Column {
    Cell first_ambiguous;
    Cell first_integer;
  };

  const TableLayout& layout_;
  const std::vector<size_t> text_indexes_;
  // A value of the schema's columns of numbers, such as "0.5", has settled the separator.
  bool is_proved_ = false;
  // The other columns may hold codes such as "401.9", so they raise doubt but settle nothing.
  Cell first_contradiction_;
  // The first ambiguous value that is within its column's range as an integer.
  Cell first_valid_integer_;
  std::vector<Column> columns_;
};

}  // namespace keylease::cli
