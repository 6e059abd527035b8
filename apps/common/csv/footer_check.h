// Refuses a database client's message that a column of categories would score as a patient.
// journal/bugs/records/database-footer-scored.md has the options and the clients that were tried.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <unordered_set>

#include "apps/common/csv/query_output.h"
#include "apps/common/csv/table_layout.h"

namespace keylease::cli {

// No list of footers is complete. So an unknown category that is alone in its row, with no declared
// category, number or second cell in any later row, is a record only if it resembles the records
// above it, or if a footer counts it. It is refused instead of skipped, as it may be a patient.
class FooterCheck {
 public:
  // `layout` must outlive the check.
  explicit FooterCheck(const TableLayout& layout) : layout_(layout) {}

  // These take the rows below the header, in order. `empty_record_count` is that of the records
  // without values directly above `row`.
  void AddSkippedRow(const CsvRow& row, QueryLine line);
  void AddRecord(const CsvRow& row, uint64_t empty_record_count);

  // Fails with INVALID_INPUT.
  absl::Status Finish() const;

 private:
  // By byte, the punctuation of messages and prompts that a text has.
  using Marks = std::bitset<256>;

  struct Candidate {
    uint64_t row_number = 0;
    std::string text;
    // Of the records above it.
    uint64_t record_count = 0;
  };

  static Marks FindMarks(std::string_view text);
  bool MayBeMessage(const std::string& text, uint64_t empty_record_count) const;

  const TableLayout& layout_;
  uint64_t record_count_ = 0;
  bool follows_empty_row_ = false;
  bool has_rule_ = false;
  // Of the first cells, up to the last row that is certainly a record.
  Marks record_marks_;
  std::unordered_set<std::string> record_texts_;
  // These describe the rows after that one.
  Marks trailing_marks_;
  std::unordered_set<std::string> trailing_texts_;
  bool follows_footer_ = false;
  std::optional<Candidate> first_trailing_row_;
  std::optional<Candidate> last_trailing_row_;
  std::optional<Candidate> message_;
};

}  // namespace keylease::cli
