// Finds rows with the sums of other rows, wherever they are and whatever their labels.
// journal/bugs/records/subtotals-in-any-order.md has the measured rates of detection and refusal.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"

namespace keylease::client {

// Sees every record once, in constant memory. It compares:
// - the largest row among those with equal cells in a key column with the others;
// - each row with the rows directly above it;
// - the first rows, the last ones and the largest ones with all others.
// A sum of values of both signs need not be large. So in such a table it also compares the first
// and the last row of each group, each count of rows above a row, and each count of first and last
// rows. The matches of one kind count only if chance does not explain them among its comparisons.
class SubtotalCheck {
 public:
  // Only the first kMaxKeyColumnCount of `key_indexes`, which index a row's cells, group the rows.
  explicit SubtotalCheck(std::span<const size_t> key_indexes);

  // In `values`, NaN is a cell without a number.
  void AddRow(uint64_t row_number, std::span<const std::string> cells,
              std::span<const double> values);

  // Returns the number of a row that may be a subtotal.
  std::optional<uint64_t> FindSubtotal() const;

 private:
  // Later columns are not compared.
  static constexpr size_t kMaxColumnCount = 8;
  static constexpr size_t kMaxKeyColumnCount = 4;

  struct Row {
    uint64_t number = 0;
    std::array<double, kMaxColumnCount> values{};
    // The sum of the magnitudes of `values`.
    double size = 0;
  };

  struct IsLarger {
    bool operator()(const Row& left, const Row& right) const { return left.size > right.size; }
  };

  struct Group {
    void Add(const Row& row);

    Row sums;
    Row first_row;
    Row last_row;
    Row largest_row;
    // Per column, the sum of the values' magnitudes.
    std::array<double, kMaxColumnCount> magnitudes{};
    uint64_t row_count = 0;
    // Per column, in multiples of kMinUnit: the greatest common divisor of the values.
    std::array<int64_t, kMaxColumnCount> divisors{};
  };

  // The gap below the table's largest rows.
  struct Gap {
    // Of the largest row.
    uint64_t row_number = 0;
    // Roughly, that records leave as wide a gap.
    double probability = 1;
  };

  // The comparisons of one kind.
  struct Evidence {
    struct Match {
      double probability;
      // How many typical records wide the range of the difference is.
      double spread;
      uint64_t row_number;
    };

    // These compare a summary, which is a part of `group`, with its other rows.
    void Compare(const Group& group, const Group& summary_rows);
    void Compare(const Group& group, const Row& summary);
    std::optional<uint64_t> FindSignificantRow(double collision_probability, Gap gap) const;

    // Whether the addends were selected to come within one record of the summary.
    bool selects_addends = false;
    bool has_both_signs = false;
    uint64_t comparison_count = 0;
    std::vector<Match> matches;
  };

  struct KeyColumn {
    size_t index;
    // In the order of their first rows.
    std::vector<Group> groups;
    absl::flat_hash_map<std::string, size_t> group_indexes_by_cell;
  };

  void CompareWithPreviousRows(const Row& row);
  void CompareWithPreviousSignedRows(const Row& row);
  std::vector<Evidence> CollectSignedEvidence() const;
  // Returns the count of the leading `rows` that have half of the table's sum.
  template <typename Rows>
  size_t CompareBlock(const Rows& rows, Evidence& evidence) const;
  Gap MeasureGap(size_t summary_row_count) const;
  // The probability that two of the last rows are equal.
  double EstimateCollisionProbability() const;

  Group table_;
  std::vector<KeyColumn> key_columns_;
  std::vector<Row> first_rows_;
  // The last row is first.
  std::deque<Row> last_rows_;
  // The largest row is first.
  std::multiset<Row, IsLarger> largest_rows_;
  Evidence adjacent_evidence_{.selects_addends = true};
  // The first column that has had values of both signs.
  std::optional<size_t> signed_index_;
  Evidence signed_adjacent_evidence_{.has_both_signs = true};
};

}  // namespace keylease::client
