// Refuses a heading or a note that a circuit with imputation would score as a patient.
#pragma once

#include <map>
#include <string>
#include <unordered_set>

#include "apps/common/csv/table_layout.h"

namespace keylease::cli {

// For a circuit that would impute all values of a heading or a note, and score it. Refuses a row
// without values if none of its cells, apart from a row index, resembles those of the rows with
// values, or if it directly follows a header of several rows, where pandas names the index. An
// unknown category is no value, unless the circuit has only that column, or it is a number and
// the rows with values have one in that column too.
class HeadingRowCheck {
 public:
  // `layout` must outlive the check.
  explicit HeadingRowCheck(const TableLayout& layout);

  // Takes each row above the header.
  void AddTitle(const CsvRow& row);
  // These fail with INVALID_INPUT. A row that the user has declared a record is never refused.
  absl::Status AddRecord(const CsvRow& row, bool is_declared_record);
  absl::Status Finish() const;

 private:
  // The forms of an unread column's cells in the rows with values, such as "a0" for "P0017".
  struct ColumnForms {
    // Several forms, as of random identifiers, match any other, unless only that has a space.
    bool MatchesForm(const std::string& form) const;

    // At most two.
    std::unordered_set<std::string> forms;
    bool has_space = false;
  };
  // By cell index. A column of categories has its text instead.
  using RowForms = std::map<size_t, std::string>;

  bool ResemblesRecords(const RowForms& forms) const;

  const TableLayout& layout_;
  bool has_upper_header_ = false;
  // Whether the row above the header may be a merged cell above the read columns, or a title.
  bool may_have_upper_header_ = false;
  bool has_values_ = false;
  // By cell index: the first unread columns, and the identifier.
  std::map<size_t, ColumnForms> columns_;
  // By cell index: the first texts of each column of categories, in the rows with values.
  std::map<size_t, std::unordered_set<std::string>> record_texts_;
  // The cell indexes of the text columns in which a row with values has a number.
  std::unordered_set<size_t> numeric_text_indexes_;
  // Of the rows without values that resembled no earlier record.
  std::map<RowForms, absl::Status> errors_by_forms_;
};

}  // namespace keylease::cli
