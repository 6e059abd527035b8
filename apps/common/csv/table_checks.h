// Checks that need all records of a table. Each sees every record once, in constant memory.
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
  const std::vector<size_t> unused_indexes_;
  // A value of the schema's columns, such as "0.5", has settled the separator.
  bool is_proved_ = false;
  // Evidence from the other columns.
  bool is_supported_ = false;
  Cell first_contradiction_;
  std::vector<Column> columns_;
};

// Refuses a table with a row of totals or averages, which would be scored as a patient.
class SummaryRowCheck {
 public:
  // `layout` must outlive the check.
  explicit SummaryRowCheck(const TableLayout& layout);

  // Fails if the row starts with a summary label, or has one as its identifier.
  absl::Status AddRecord(const CsvRow& row);
  // Fails if only the last record has a summary label in another column, or an empty first cell,
  // or if it alone has another form of label and holds the other records' sums or means.
  absl::Status Finish() const;

 private:
  // Adds `row` to `sums_`, and returns whether it summarizes the earlier records.
  bool AddValues(const CsvRow& row);

  const TableLayout& layout_;
  const std::vector<size_t> unused_indexes_;
  // Per value column. Empty once the records are too many, or their labels differ in form.
  std::vector<double> sums_;
  std::string label_form_;
  uint64_t record_count_ = 0;
  bool has_marked_record_ = false;
  // The error for the last record, if it is marked.
  absl::Status last_record_status_;
};

}  // namespace keylease::cli
