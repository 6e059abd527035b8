// Saves parts of the example data as various programs do, damages them, and accepts only the right
// records or a refusal.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "build_paths.h"
#include "tests/cli/read_table.h"

namespace keylease::cli {
namespace {

using Cells = std::vector<std::string>;

struct Line {
  Cells cells;
  // The record that the line stands for. Empty for any other line.
  std::vector<double> values;
  std::string id;
  char delimiter = ',';
};

std::vector<Cells> LoadExample(const std::string& name) {
  const std::string text = ReadFile(KEYLEASE_SOURCE_DIRECTORY "/examples/data/" + name).value();
  std::vector<Cells> rows;
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    rows.push_back(absl::StrSplit(line, ','));
  }
  return rows;
}

class Export {
 public:
  // `example` has a header, an identifier column and at least 30 numeric columns.
  Export(const std::vector<Cells>& example, uint64_t seed) : random_(seed) {
    const size_t column_count = 1 + Draw(5);
    const size_t first_column = 1 + Draw(25);
    const bool is_named = Draw(3) > 0;
    has_header_ = is_named || Draw(2) == 0;
    has_id_ = has_header_ && Draw(2) == 0;
    const char delimiter = ",;\t| "[Draw(5)];
    const bool has_note = is_named && Draw(2) == 0;
    const bool has_decimal_comma =
        (delimiter == ';' || delimiter == '\t') && Draw(2) == 0 && (column_count > 1 || has_id_);
    const size_t first_row = 1 + Draw(example.size() - 13);
    const size_t end_row = first_row + 3 + Draw(9);
    for (size_t row = has_header_ ? 0 : first_row; row < end_row;
         row = std::max(row + 1, first_row)) {
      Line& line = lines_.emplace_back(Line{.id = example[row][0], .delimiter = delimiter});
      if (has_id_) line.cells.push_back(example[row][0]);
      for (size_t column = first_column; column < first_column + column_count; ++column) {
        std::string& cell = line.cells.emplace_back(example[row][column]);
        if (row > 0) line.values.push_back(std::stod(cell));
        if (row == 0 && is_named) schema_.column_names.push_back(cell);
        if (has_decimal_comma) std::replace(cell.begin(), cell.end(), '.', ',');
      }
      if (has_note) line.cells.emplace_back(row == 0 ? "note" : Draw(2) == 0 ? "" : "seen");
    }
    schema_.column_count = column_count;
    if (has_id_ && (!is_named || Draw(2) == 0)) schema_.id_column = example[0][0];
    if (has_header_) AddExtras();
  }

  void Damage() {
    const size_t first_record = std::ranges::find_if(lines_, IsRecord) - lines_.begin();
    const size_t index = first_record + Draw(lines_.size() - first_record);
    Line& line = lines_[index];
    const size_t cell = Draw(line.cells.size());
    const bool is_label = cell < label_count_ + (has_id_ ? 1 : 0);
    switch (Draw(12)) {
      case 0:  // shuf
        if (!schema_.column_names.empty()) std::shuffle(lines_.begin(), lines_.end(), random_);
        break;
      case 1:  // cat, of an export with another delimiter
        for (Line& later : std::span(lines_).subspan(index)) {
          later.delimiter = later.delimiter == '|' ? '\t' : '|';
        }
        break;
      case 2:  // cat, of an export with another order of columns
        if (has_header_) AppendReversedCopy(first_record - 1);
        break;
      case 3:
        line.cells.insert(line.cells.begin() + cell, "7");
        break;
      case 4:
        EraseCell(line, cell);
        break;
      case 5:
        if (!is_label && line.cells.size() > 1 && index + 1 < lines_.size()) line.cells[cell] = "";
        break;
      case 6:
        if (!is_label) line.cells[cell] = Cells{"<5", "NA", "#DIV/0!", "12%", "n/a"}[Draw(5)];
        break;
      case 7:  // A record without any value. After the last record it is only reported.
        if (schema_.id_column.empty() && index + 1 < lines_.size()) {
          std::fill(line.cells.begin(), line.cells.end(), "");
        }
        break;
      case 8:
        if (has_id_) AppendSummary(line);
        break;
      case 9:  // Ditto marks.
        if (index + 1 < lines_.size()) line.cells.back() = lines_[index + 1].cells.back() = "\"";
        break;
      case 10:  // Row names without a header cell.
        for (Line& record : std::span(lines_).subspan(first_record)) {
          record.cells.insert(record.cells.begin(), "3");
        }
        break;
      default:  // A download that ends inside the last row, before a delimiter.
        EraseCell(lines_.back(), lines_.back().cells.size() - 1);
    }
  }

  std::string Format() const {
    std::string text;
    for (const Line& line : lines_) {
      text += fmt::format("{}{}", fmt::join(line.cells, std::string(1, line.delimiter)), line_end_);
    }
    return text;
  }

  Table GetExpectedTable() const {
    Table table;
    for (const Line& line : lines_) {
      table.values.insert(table.values.end(), line.values.begin(), line.values.end());
      if (IsRecord(line) && !schema_.id_column.empty()) table.ids.push_back(line.id);
    }
    return table;
  }

  const TableSchema& GetSchema() const { return schema_; }

 private:
  static bool IsRecord(const Line& line) { return !line.values.empty(); }
  // Never leaves a blank line, which would be no trace of a record.
  static void EraseCell(Line& line, size_t index) {
    if (line.cells.size() > 2 || (line.cells.size() == 2 && !line.cells[1 - index].empty())) {
      line.cells.erase(line.cells.begin() + index);
    }
  }
  size_t Draw(size_t bound) { return random_() % bound; }

  // What leaves the records as they are: letter case, a row index, a title.
  void AddExtras() {
    if (Draw(2) == 0) line_end_ = "\r\n";
    if (Draw(3) == 0) {
      for (std::string& label : lines_[0].cells) absl::AsciiStrToUpper(&label);
    }
    if (Draw(4) == 0) {
      label_count_ = 1;
      for (size_t row = 0; row < lines_.size(); ++row) {
        lines_[row].cells.insert(lines_[row].cells.begin(),
                                 row == 0 ? "\"\"" : std::to_string(row));
      }
    }
    if (Draw(3) == 0) lines_.insert(lines_.begin(), {Line{{"Cytology"}}, Line{}});
  }

  void AppendReversedCopy(size_t header_index) {
    for (size_t index = header_index, end = lines_.size(); index < end; ++index) {
      std::ranges::reverse(lines_.emplace_back(Line(lines_[index])).cells);
    }
  }

  void AppendSummary(Line line) {
    line.values.clear();
    line.cells[label_count_] = Cells{"Average", "TOTAL:", "Mean", "Sum"}[Draw(4)];
    lines_.push_back(std::move(line));
  }

  std::mt19937_64 random_;
  std::vector<Line> lines_;
  TableSchema schema_;
  std::string line_end_ = "\n";
  bool has_header_ = false;
  bool has_id_ = false;
  // The columns before the identifier.
  size_t label_count_ = 0;
};

TEST(DamagedExportTest, GivesTheRightRecordsOrARefusal) {
  constexpr uint64_t kSeedCount = 4000;
  const std::vector<Cells> examples[] = {LoadExample("breast_cancer.csv"),
                                         LoadExample("daily_doses.csv")};
  uint64_t refusal_count = 0;
  uint64_t ambiguous_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    Export file(examples[seed % 2], seed);
    for (const bool is_damaged : {false, true}) {
      if (is_damaged) file.Damage();
      SCOPED_TRACE(fmt::format("seed {}:\n{}", seed, file.Format()));
      const absl::StatusOr<Table> table = ReadTable(file.Format(), file.GetSchema());
      if (is_damaged && HasErrorCode(table.status(), ErrorCode::kInvalidInput)) {
        ++refusal_count;
        continue;
      }
      // A few exports have only values such as "1,035".
      if (absl::StrContains(table.status().message(), "is ambiguous")) {
        ++ambiguous_count;
        continue;
      }
      ASSERT_EQ(table.status(), absl::OkStatus());
      ASSERT_EQ(table->values, file.GetExpectedTable().values);
      ASSERT_EQ(table->ids, file.GetExpectedTable().ids);
    }
  }
  EXPECT_GT(refusal_count, kSeedCount / 2);
  EXPECT_LT(ambiguous_count, kSeedCount / 500);
}

}  // namespace
}  // namespace keylease::cli
