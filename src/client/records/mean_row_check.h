// Refuses a table with rows of means that no label marks.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace keylease::client {

// The means of some rows, per column of numbers. In `values`, NaN is a cell without a number. The
// first `column_count` values are those that the circuit reads. Any others only identify records.
class GroupMeans {
 public:
  explicit GroupMeans(size_t column_count)
      : read_column_count_(column_count), columns_(column_count) {}

  void Add(std::span<const double> values);
  void Clear();
  uint64_t GetRowCount() const { return row_count_; }

  // If each of `values` is its column's mean, rounded to the value's digits, returns a generous
  // estimate of the probability that a record is. Otherwise returns 1.
  double EstimateMatchProbability(std::span<const double> values) const;
  // Whether `sums` and `means` are those of each column, and a sum is unlikely to be a record.
  bool HasSumsAndMeans(std::span<const double> sums, std::span<const double> means) const;

 private:
  struct Column {
    bool HasMean(double value) const;
    double EstimateMatchProbability(double value) const;

    double sum = 0;
    uint64_t count = 0;
    // The first values.
    std::vector<double> sample;
  };

  // Whether an unread column has a number that is not its mean, sum or count, or a row index.
  bool HasRecordValue(std::span<const double> values) const;

  size_t read_column_count_;
  std::vector<Column> columns_;
  uint64_t row_count_ = 0;
};

// Sees every row once, in constant memory. Finds the table's means in its first row or among its
// last rows, and each group's means below the group, if records are unlikely to match as well.
class MeanRowCheck {
 public:
  struct Finding {
    // Zero if there is none.
    uint64_t row_number = 0;
    const char* evidence = "";
  };

  explicit MeanRowCheck(size_t column_count);

  // A row with an identifier of its own is a record. `values` are as in GroupMeans.
  void AddRow(uint64_t row_number, std::span<const double> values, bool has_identifier);
  Finding Finish() const;

 private:
  void UpdateGroups(uint64_t row_number, std::span<const double> values, bool has_identifier);

  // Every row, every row but the first, and every row but the last.
  GroupMeans all_rows_;
  GroupMeans later_rows_;
  GroupMeans earlier_rows_;
  // Empty if the first row has an identifier.
  std::vector<double> first_values_;
  uint64_t first_row_number_ = 0;
  std::vector<double> last_values_;
  uint64_t last_row_number_ = 0;

  // It holds while the table has at most `footer_max_row_count_` rows.
  Finding footer_;
  uint64_t footer_max_row_count_ = 0;

  // The rows since the last means of a group.
  GroupMeans group_;
  uint64_t first_group_end_ = 0;
  uint64_t group_count_ = 0;
  // The logarithm of the odds that records end all groups so far.
  double group_log_odds_ = 0;
};

}  // namespace keylease::client
