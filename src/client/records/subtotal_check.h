// Finds rows with the exact sums of other rows, wherever they are and whatever their labels.
// journal/bugs/records/subtotals-in-any-order.md has the measured rates of detection and refusal.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace keylease::client {

// Sees every record once, in constant memory. It compares:
// - the largest row of the table, and of the rows with equal cells in a key column, with the
// others;
// - each row with the rows directly above it;
// - the first rows, and the last ones, with all others.
// The matches of one kind count only if chance does not explain them among its comparisons.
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
    // The sum of `values`.
    double size = 0;
  };

  struct Group {
    void Add(const Row& row);

    Row sums;
    Row largest_row;
    uint64_t row_count = 0;
    // Per column, in multiples of kMinUnit: the greatest common divisor of the values.
    std::array<int64_t, kMaxColumnCount> divisors{};
  };

  // The comparisons of one kind.
  struct Evidence {
    struct Match {
      double probability;
      // How many typical records wide the range of the difference is.
      double spread;
      uint64_t row_number;
    };

    // Compares `summary`, the sum of `summary_row_count` rows of `group`, with its other rows.
    void Compare(const Group& group, const Row& summary, uint64_t summary_row_count = 1);
    std::optional<uint64_t> FindSignificantRow(double collision_probability) const;

    // Whether the addends were selected to come within one record of the summary.
    bool selects_addends = false;
    uint64_t comparison_count = 0;
    std::vector<Match> matches;
  };

  struct KeyColumn {
    size_t index;
    std::map<std::string, Group> groups_by_cell;
  };

  void CompareWithPreviousRows(const Row& row);
  template <typename Rows>
  void CompareBlock(const Rows& rows, Evidence& evidence) const;
  // The probability that two of the last rows are equal.
  double EstimateCollisionProbability() const;

  Group table_;
  std::vector<KeyColumn> key_columns_;
  std::vector<Row> first_rows_;
  // The last row is first.
  std::deque<Row> last_rows_;
  Evidence adjacent_evidence_;
};

}  // namespace keylease::client
