// Refuses a table with rows of totals, subtotals or averages, which would count as patients. The
// command line, the C++ library and Python all use it.
#pragma once

#include <array>
#include <bitset>
#include <cmath>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

#include "absl/status/status.h"
#include "client/records/identifier_check.h"
#include "client/records/mean_row_check.h"
#include "client/records/subtotal_check.h"

namespace keylease::client {

// The columns of a file or of a program's table, by the index of their cell in a row.
struct SummaryLayout {
  // Those that the circuit reads as numbers, and all others.
  std::vector<size_t> number_indexes;
  std::vector<size_t> text_indexes;
  // The text columns of the circuit's inputs.
  std::set<size_t> input_text_indexes;
  // Those that number or label the rows, as the index of a data frame does.
  std::set<size_t> row_indexes;
  std::optional<size_t> id_index;
  // Each labels its row as the first cell does.
  std::vector<size_t> label_indexes;

  // Whether a cell is a declared category of its column.
  std::function<bool(size_t index, std::string_view cell)> is_category;
  std::function<std::optional<double>(std::string_view cell)> parse_number;
  // Whether a cell is a measurement, valid or not.
  std::function<bool(std::string_view cell)> is_data_cell;

  // For messages: what locates the row with a number, and the option that accepts the table.
  std::function<std::string(uint64_t row_number)> describe_row;
  std::string option;
};

struct TableRow {
  // Positive.
  uint64_t number = 0;
  // Trimmed. Of a number beyond the first kMaxGroupColumnCount cells, only emptiness matters.
  std::span<const std::string> cells;
};

// A group of rows is a run of equal cells, such as a ward's name, in one of the first columns.
inline constexpr size_t kMaxGroupColumnCount = 4;

// Fails with INVALID_INPUT if a label of `row`, its row index or its first other cell that
// is not empty is a summary word, such as "Total", and no declared category.
absl::Status CheckSummaryWords(const TableRow& row, const SummaryLayout& layout);

// The statistics of some rows, per column of numbers. In `values`, NaN is a cell without a number.
class RowGroup {
 public:
  // With `may_be_rounded`, a sum is also exact if the rounding of the cells explains its error.
  explicit RowGroup(size_t column_count, bool may_be_rounded = true)
      : columns_(column_count), may_be_rounded_(may_be_rounded) {}

  void Add(std::span<const double> values);
  void Clear();

  // Whether each of `values` is its column's sum or mean, apart from rounding.
  bool IsAggregate(std::span<const double> values) const;
  // Whether one of `values` is neither its column's minimum nor its maximum. The aggregates of one
  // row, or of zeros, are those of an ordinary record.
  bool DiffersFromRecords(std::span<const double> values) const;
  // For `values` that are an aggregate: roughly, the probability that a record is as near to it. A
  // column of temperatures has many values near its mean.
  double EstimateMatchProbability(std::span<const double> values) const;
  // If each of `values` is exactly `factor` times its column's sum, returns the greatest count of
  // positive addends in a column where that is unlikely to be chance. Otherwise returns 0.
  uint64_t CountAddends(std::span<const double> values, double factor = 1) const;
  // Whether one of `values` is such a sum of several addends. The others may be counts or maxima.
  bool HasExactSum(std::span<const double> values) const;

 private:
  struct Column {
    double sum = 0;
    double minimum = INFINITY;
    double maximum = -INFINITY;
    uint64_t count = 0;
    uint64_t nonzero_count = 0;
    // The power of ten of the last digit that a value has, and at most 1.
    double unit = 1;

    // Returns 0 if `value` is too likely to be the sum by chance.
    uint64_t CountAddends(double value) const;
  };

  std::vector<Column> columns_;
  bool may_be_rounded_;
};

// Only for the input of a statistic of the batch, whose answer an extra row changes. Sees every
// record once, in constant memory. A row may be a summary if any of these holds:
// - its first cell or its identifier is a summary label, such as "Ward 4 Total";
// - it is marked (see Marker), and it is among the last rows or aggregates the rows above it;
// - it starts each group of rows with a summary label (see LeadingLabel);
// - whatever its labels, the whole table consists of groups of rows and their exact sums;
// - whatever its values, it lacks the identifier that the records have (see IdentifierCheck);
// - whatever its labels, SubtotalCheck or MeanRowCheck finds it.
class SummaryRowCheck {
 public:
  // `layout` must outlive the check.
  explicit SummaryRowCheck(const SummaryLayout& layout);

  // These fail with INVALID_INPUT. `values` has one per entry of `number_indexes`, or NaN.
  absl::Status AddRecord(const TableRow& row, std::span<const double> values);
  absl::Status Finish() const;

 private:
  using GroupColumns = std::bitset<kMaxGroupColumnCount>;

  // Marks the rows whose cell at `index` differs from the first record's in one property. It is
  // dropped once it marks an ordinary record, as "Average" does in a column of ratings.
  struct Marker {
    enum class Kind { kSummaryLabel, kEmptyCell, kLabelForm };

    size_t index;
    Kind kind;
    std::string first_form;
    bool is_first_cell_data = false;
    // The size of the first cell if it is a pseudonym, whose forms vary. Otherwise 0.
    size_t pseudonym_size = 0;
    // Whether it marks the current row.
    bool is_set = false;
    // Of the first marked row that aggregates the rows above it.
    absl::Status aggregate_error;
    // That all such rows are aggregates by chance.
    double match_probability = 1;
    // Of the first of the marked rows that end the table so far, for an explicit label.
    absl::Status footer_error;
    // Whether it marked the previous row.
    bool is_in_summary = false;
    // Whether a record has followed a row that it marked.
    bool has_earlier_rows = false;
    // Whether it has marked a row that neither is an aggregate nor follows a marked row.
    bool has_unexplained_row = false;
    // The columns in which each run of marked rows has ended a group.
    GroupColumns group_columns;
  };

  // A summary label in the first record, at `index`, which may precede the rows that it summarizes.
  struct LeadingLabel {
    size_t index;
    absl::Status error;
    // The columns in which exactly the runs of labelled rows have started a group.
    GroupColumns group_columns;
    // Empty after a row without a summary label.
    std::string previous_label;
    // The runs of labelled rows that a record has followed.
    uint64_t group_count = 0;
  };

  // A column whose cells are distinct identifiers such as "P0017". A summary has none of its own.
  struct IdentifierColumn {
    size_t index;
    std::string form;
    // Of the first rows.
    std::unordered_set<size_t> hashes;
  };

  // Partitions the rows into groups that each have their sum in an adjacent row.
  struct Partition {
    RowGroup group;
    bool is_group_empty = true;
    uint64_t addend_count = 0;
    uint64_t first_sum_row = 0;
  };

  // One of each kind of RowGroup, because a tolerance can end a group too early.
  struct Partitions {
    Partitions(size_t column_count, bool may_be_rounded)
        : sums_below{RowGroup(column_count, may_be_rounded)}, sums_above(sums_below) {}

    void AddRow(uint64_t row_number, const std::vector<double>& values);

    Partition sums_below;
    Partition sums_above;
    // The row that sums_above.group must add up to.
    std::vector<double> expected_sums;
  };

  void CreateMarkers(const TableRow& first_record);
  void UpdateGroups(const TableRow& row);
  void UpdateIdentifiers(const TableRow& row);
  void UpdateLeadingLabels(const TableRow& row);
  // Returns whether a marker marks `row`.
  bool MarkRow(const TableRow& row);
  // Fails if `row` is marked and has the exact sums of several rows above it.
  absl::Status CheckMarkedSums(const TableRow& row) const;
  void UpdateMarkers(const TableRow& row, bool is_marked);
  void UpdatePartitions(uint64_t row_number);
  void UpdateSumsAndMeans(const TableRow& row);
  absl::Status CheckIdentifiers() const;

  const SummaryLayout& layout_;
  uint64_t record_count_ = 0;
  // Of the current row.
  std::vector<double> values_;

  std::vector<Marker> markers_;
  std::vector<LeadingLabel> leading_labels_;
  std::array<std::string, kMaxGroupColumnCount> previous_cells_;
  // The columns in which the current row continues a group.
  GroupColumns continued_columns_;
  std::vector<IdentifierColumn> identifier_columns_;
  // Whether the current row has an identifier of its own.
  bool has_identifier_ = false;
  // Without the marked aggregates: the records since the last of those, and all records.
  RowGroup recent_records_;
  RowGroup all_records_;

  std::array<Partitions, 2> partitions_;
  // Every row but the first, which may be a grand total, and every row.
  std::vector<double> first_values_;
  RowGroup later_rows_;
  RowGroup all_rows_;
  // The current row, if it is a grand total.
  std::optional<uint64_t> grand_total_row_;

  // The first sees the numbers that are read. Each other one also sees one of
  // `unread_number_indexes_`, whose sums may prove what those of a few small integers cannot.
  std::vector<SubtotalCheck> subtotal_checks_;
  // By cell index: the declared identifier, or else the unread columns that precede all numbers.
  std::map<size_t, IdentifierCheck> identifier_checks_;

  MeanRowCheck mean_row_check_;
  // The first columns of numbers that the circuit does not read.
  std::vector<size_t> unread_number_indexes_;
  // `values_`, and then the values of those columns.
  std::vector<double> extended_values_;
};

}  // namespace keylease::client
