#include "client/records/subtotal_check.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace keylease::client {
namespace {

// These limit the memory.
constexpr size_t kMaxStoredRowCount = 1024;
constexpr size_t kMaxGroupCount = 4096;
constexpr size_t kMaxKeyBytes = 128;
constexpr size_t kMaxMatchCount = 4096;

constexpr uint64_t kMinAddendCount = 3;
// Limits the time per row of a table with values of both signs.
constexpr size_t kMaxSignedAddendCount = 64;
// Relative to a sum. It covers float32.
constexpr double kTolerance = 3e-7;
// The same for a sum that was computed before the cells were rounded.
constexpr double kMaxRoundingError = 0.01;
// Finer digits may be errors of float32, so they are no evidence.
constexpr double kMinUnit = 0.001;
// Multiples of kMinUnit up to this fit int64_t.
constexpr double kMaxMagnitude = 1e15;
// Matches that chance explains with at most this probability refuse a table.
constexpr double kMaxChanceProbability = 0.002;
// A skewed distribution's greatest density is about twice its probability of a collision, and twice
// that leaves a margin.
constexpr double kCollisionFactor = 4;
// A smaller ratio of adjacent sizes is usual among a table's largest records.
constexpr double kMinGapRatio = 1.5;

// Returns the power of ten of the last digit of the multiples of `divisor` * kMinUnit, at most 1.
double GetLastDigitUnit(int64_t divisor) {
  int64_t unit = 1;
  while (kMinUnit * static_cast<double>(unit) < 1 && divisor % (10 * unit) == 0) unit *= 10;
  return kMinUnit * static_cast<double>(unit);
}

}  // namespace

void SubtotalCheck::Group::Add(const Row& row) {
  if (++row_count == 1) first_row = row;
  if (row_count == 1 || row.size > largest_row.size) largest_row = row;
  last_row = row;
  sums.size += row.size;
  for (size_t index = 0; index < kMaxColumnCount; ++index) {
    if (row.values[index] == 0) continue;
    sums.values[index] += row.values[index];
    magnitudes[index] += std::abs(row.values[index]);
    const double magnitude = std::min(std::abs(row.values[index]), kMaxMagnitude);
    divisors[index] = std::gcd(divisors[index], std::llround(magnitude / kMinUnit));
  }
}

void SubtotalCheck::Evidence::Compare(const Group& group, const Row& summary) {
  Group summary_rows;
  summary_rows.Add(summary);
  Compare(group, summary_rows);
}

void SubtotalCheck::Evidence::Compare(const Group& group, const Group& summary_rows) {
  const Row& summary = summary_rows.sums;
  const uint64_t summary_row_count = summary_rows.row_count;
  if (group.row_count < summary_row_count + kMinAddendCount) return;
  const uint64_t addend_count = group.row_count - summary_row_count;
  // A smaller summary had no chance to match.
  if (!has_both_signs && 3 * summary.size < group.sums.size) return;
  ++comparison_count;
  // A sum of the differences of a time series is no larger than one of them.
  const double spread =
      selects_addends || has_both_signs
          ? 1
          : static_cast<double>(addend_count) / static_cast<double>(summary_row_count);
  double probability = 1 / spread;
  for (size_t index = 0; index < kMaxColumnCount; ++index) {
    const double sum = std::abs(summary.values[index]);
    const double magnitude =
        std::max(sum, group.magnitudes[index] - summary_rows.magnitudes[index]);
    const double tolerance = kTolerance * magnitude;
    const double error = std::abs(group.sums.values[index] - 2 * summary.values[index]);
    // The difference could have been any multiple of the values' unit.
    const double unit =
        std::max(kMinUnit * static_cast<double>(group.divisors[index]), 2 * tolerance);
    const double mean = magnitude / static_cast<double>(addend_count);
    if (error <= tolerance) {
      if (group.divisors[index] != 0 && unit < mean) probability *= unit / mean;
      continue;
    }
    // 3.5 standard deviations of the sum of uniform rounding errors. A summary may have fewer
    // digits than its records.
    const double summary_unit =
        GetLastDigitUnit(std::llround(std::min(sum, kMaxMagnitude) / kMinUnit));
    const double max_error =
        GetLastDigitUnit(group.divisors[index]) * std::sqrt(static_cast<double>(group.row_count)) +
        summary_unit * static_cast<double>(summary_row_count) / 2;
    if (error > std::min(max_error, kMaxRoundingError * magnitude)) return;
    probability *= (unit + 2 * error) / mean;
  }
  if (matches.size() < kMaxMatchCount)
    matches.push_back({probability, spread, summary_rows.largest_row.number});
}

std::optional<uint64_t> SubtotalCheck::Evidence::FindSignificantRow(double collision_probability,
                                                                    Gap gap) const {
  std::vector<Match> sorted_matches = matches;
  // Values such as hours / 24, and columns that depend on each other, match more often than their
  // digits suggest. They also repeat more often.
  for (Match& match : sorted_matches) {
    match.probability =
        std::max(match.probability, kCollisionFactor * collision_probability / match.spread);
    if (match.row_number == gap.row_number) match.probability *= gap.probability;
  }
  std::ranges::stable_sort(sorted_matches, {}, &Match::probability);
  // Of n comparisons, k match with a probability of at most C(n, k) p^k.
  double log_combination_count = 0;
  for (size_t index = 0; index < sorted_matches.size(); ++index) {
    const auto match_count = static_cast<double>(index + 1);
    log_combination_count += std::log(static_cast<double>(comparison_count - index) / match_count);
    const double probability = sorted_matches[index].probability;
    if (log_combination_count + match_count * std::log(probability) <=
        std::log(kMaxChanceProbability)) {
      return sorted_matches[0].row_number;
    }
  }
  return std::nullopt;
}

SubtotalCheck::SubtotalCheck(std::span<const size_t> key_indexes) {
  for (const size_t index : key_indexes.first(std::min(key_indexes.size(), kMaxKeyColumnCount))) {
    key_columns_.push_back({.index = index});
  }
}

void SubtotalCheck::AddRow(uint64_t row_number, std::span<const std::string> cells,
                           std::span<const double> values) {
  Row row{.number = row_number};
  for (size_t index = 0; index < std::min(values.size(), kMaxColumnCount); ++index) {
    row.values[index] = std::isfinite(values[index]) ? values[index] : 0;
    row.size += std::abs(row.values[index]);
    if (!signed_index_ && row.values[index] * table_.sums.values[index] < 0) signed_index_ = index;
  }
  // Such a row changes no sum, and is no evidence.
  if (std::ranges::all_of(row.values, [](double value) { return value == 0; })) return;
  table_.Add(row);
  for (auto& [index, groups, group_indexes] : key_columns_) {
    const absl::string_view key = absl::string_view(cells[index]).substr(0, kMaxKeyBytes);
    if (const auto entry = group_indexes.find(key); entry != group_indexes.end()) {
      groups[entry->second].Add(row);
    } else if (groups.size() < kMaxGroupCount) {
      group_indexes.emplace(key, groups.size());
      groups.emplace_back().Add(row);
    }
  }
  CompareWithPreviousRows(row);
  if (signed_index_) CompareWithPreviousSignedRows(row);
  if (first_rows_.size() < kMaxStoredRowCount) first_rows_.push_back(row);
  if (last_rows_.size() == kMaxStoredRowCount) last_rows_.pop_back();
  last_rows_.push_front(row);
  if (largest_rows_.size() < kMaxStoredRowCount || row.size > largest_rows_.rbegin()->size) {
    largest_rows_.insert(row);
    if (largest_rows_.size() > kMaxStoredRowCount) largest_rows_.erase(--largest_rows_.end());
  }
}

void SubtotalCheck::CompareWithPreviousRows(const Row& row) {
  size_t addend_count = 0;
  // Selects the rows whose sum is nearest to `row`.
  for (double size = 0; addend_count < last_rows_.size(); ++addend_count) {
    const double next_size = last_rows_[addend_count].size;
    if (size + next_size / 2 > row.size) break;
    size += next_size;
  }
  if (addend_count < kMinAddendCount) return;
  Group group;
  group.Add(row);
  for (size_t index = 0; index < addend_count; ++index) group.Add(last_rows_[index]);
  adjacent_evidence_.Compare(group, row);
}

void SubtotalCheck::CompareWithPreviousSignedRows(const Row& row) {
  double difference = row.values[*signed_index_];
  double magnitude = 0;
  for (size_t count = 1; count <= std::min(last_rows_.size(), kMaxSignedAddendCount); ++count) {
    const double value = last_rows_[count - 1].values[*signed_index_];
    difference -= value;
    magnitude += std::abs(value);
    if (count < kMinAddendCount) continue;
    // Among this many comparisons, a match to within rounding is no evidence.
    if (std::abs(difference) > kTolerance * magnitude) {
      ++signed_adjacent_evidence_.comparison_count;
      continue;
    }
    Group group;
    group.Add(row);
    for (size_t index = 0; index < count; ++index) group.Add(last_rows_[index]);
    signed_adjacent_evidence_.Compare(group, row);
  }
}

std::vector<SubtotalCheck::Evidence> SubtotalCheck::CollectSignedEvidence() const {
  std::vector<Evidence> evidence_by_kind = {signed_adjacent_evidence_};
  const auto add_kind = [&]() -> Evidence& {
    return evidence_by_kind.emplace_back(Evidence{.has_both_signs = true});
  };
  add_kind().Compare(table_, table_.first_row);
  add_kind().Compare(table_, table_.last_row);
  const auto compare_blocks = [&](const auto& rows) {
    Evidence& evidence = add_kind();
    Group block;
    for (const Row& row : rows) {
      block.Add(row);
      if (3 * block.row_count > table_.row_count) break;
      evidence.Compare(table_, block);
    }
  };
  compare_blocks(first_rows_);
  compare_blocks(last_rows_);
  for (const KeyColumn& column : key_columns_) {
    Evidence& evidence = add_kind();
    for (const Group& group : column.groups) {
      evidence.Compare(group, group.first_row);
      evidence.Compare(group, group.last_row);
    }
  }
  return evidence_by_kind;
}

template <typename Rows>
size_t SubtotalCheck::CompareBlock(const Rows& rows, Evidence& evidence) const {
  Group block;
  for (const Row& row : rows) {
    block.Add(row);
    if (2 * block.sums.size < table_.sums.size - row.size) continue;
    // Each subtotal has at least two addends on average.
    if (3 * block.row_count <= table_.row_count) {
      evidence.Compare(table_, block);
    }
    break;
  }
  return block.row_count;
}

SubtotalCheck::Gap SubtotalCheck::MeasureGap(size_t summary_row_count) const {
  if (summary_row_count == 0 || summary_row_count >= largest_rows_.size()) return {};
  const auto record = std::next(largest_rows_.begin(), static_cast<ptrdiff_t>(summary_row_count));
  const double ratio = kMinGapRatio * record->size / std::prev(record)->size;
  if (record->size <= 0 || ratio >= 1) return {};
  // Below several rows a gap is rarer still.
  return {table_.largest_row.number, std::pow(ratio, summary_row_count == 1 ? 2 : 4)};
}

double SubtotalCheck::EstimateCollisionProbability() const {
  std::map<std::array<double, kMaxColumnCount>, uint64_t> counts_by_values;
  uint64_t pair_count = 0;
  for (const Row& row : last_rows_) pair_count += counts_by_values[row.values]++;
  const auto row_count = static_cast<double>(last_rows_.size());
  return pair_count == 0 ? 0 : 2 * static_cast<double>(pair_count) / (row_count * (row_count - 1));
}

std::optional<uint64_t> SubtotalCheck::FindSubtotal() const {
  std::vector<Evidence> evidence_by_kind;
  if (signed_index_) evidence_by_kind = CollectSignedEvidence();
  evidence_by_kind.push_back(adjacent_evidence_);
  evidence_by_kind.emplace_back().Compare(table_, table_.largest_row);
  // Beside subtotals, the grand total is a third of the table's sum.
  Group other_rows = table_;
  other_rows.sums.size -= table_.largest_row.size;
  for (size_t index = 0; index < kMaxColumnCount; ++index) {
    other_rows.sums.values[index] -= table_.largest_row.values[index];
    other_rows.magnitudes[index] -= std::abs(table_.largest_row.values[index]);
  }
  evidence_by_kind.emplace_back().Compare(other_rows, table_.largest_row);
  CompareBlock(first_rows_, evidence_by_kind.emplace_back());
  CompareBlock(last_rows_, evidence_by_kind.emplace_back());
  for (const KeyColumn& column : key_columns_) {
    Evidence& evidence = evidence_by_kind.emplace_back();
    for (const Group& group : column.groups) {
      evidence.Compare(group, group.largest_row);
    }
  }
  const double collision_probability = EstimateCollisionProbability();
  for (const Evidence& evidence : evidence_by_kind) {
    if (const auto row_number = evidence.FindSignificantRow(collision_probability, MeasureGap(1)))
      return row_number;
  }
  // The largest rows of many ordinary tables have half of the sum, but no gap below them.
  Evidence evidence;
  const Gap gap = MeasureGap(CompareBlock(largest_rows_, evidence));
  return gap.probability < 1 ? evidence.FindSignificantRow(collision_probability, gap)
                             : std::nullopt;
}

}  // namespace keylease::client
