#include "client/records/mean_row_check.h"

#include <algorithm>
#include <cmath>

namespace keylease::client {
namespace {

constexpr size_t kMaxSampleSize = 64;
constexpr uint64_t kMinRecordCount = 4;
// For the first row, the last row, or all groups together.
constexpr double kMaxMatchProbability = 1e-3;
// A row that matches with a higher probability does not end a group.
constexpr double kMaxGroupMatchProbability = 0.02;
// Other statistics may follow the means, which then need a tenth of that probability.
constexpr uint64_t kMaxStatisticCount = 3;
// Relative. It covers means that were computed in float32.
constexpr double kTolerance = 1e-6;

// The power of ten, from `max_unit` down, of the last digit of `value` that kTolerance resolves.
double FindUnit(double value, double max_unit) {
  double unit = max_unit;
  while (unit > 10 * kTolerance * std::abs(value) &&
         std::abs(value - unit * std::round(value / unit)) > 1e-12 * std::abs(value)) {
    unit /= 10;
  }
  return unit;
}

bool AreDistinctIntegers(std::span<const double> values) {
  return std::ranges::all_of(values, [values](double value) {
    return value == std::round(value) && std::ranges::count(values, value) == 1;
  });
}

}  // namespace

bool GroupMeans::Column::HasMean(double value) const {
  const double error = std::abs(value - sum / count) - kTolerance * std::abs(value);
  return error <= 0.5 && error <= FindUnit(value, 1) / 2;
}

double GroupMeans::Column::EstimateMatchProbability(double value) const {
  if (std::ranges::count(sample, value) > 0) return 1;
  // Doses such as 250 and 500 are coarser than their digits.
  const double unit = FindUnit(value, 1e9);
  std::vector<double> distances;
  bool has_most_digits = true;
  for (const double other : sample) {
    distances.push_back(std::abs(other - value));
    has_most_digits = has_most_digits && FindUnit(other, 1e9) > 2 * unit;
  }
  const auto median = distances.begin() + distances.size() / 2;
  std::ranges::nth_element(distances, median);
  const double probability =
      std::min(1.0, std::max(unit, 2 * kTolerance * std::abs(value)) / *median);
  return has_most_digits ? probability / sample.size() : probability;
}

void GroupMeans::Add(std::span<const double> values) {
  ++row_count_;
  if (columns_.size() < values.size()) columns_.resize(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    if (std::isnan(values[index])) continue;
    Column& column = columns_[index];
    column.sum += values[index];
    ++column.count;
    if (column.sample.size() < kMaxSampleSize) column.sample.push_back(values[index]);
  }
}

void GroupMeans::Clear() {
  std::ranges::fill(columns_, Column());
  row_count_ = 0;
}

bool GroupMeans::HasRecordValue(std::span<const double> values) const {
  bool has_row_index = false;
  for (size_t index = read_column_count_; index < std::min(values.size(), columns_.size());
       ++index) {
    const Column& column = columns_[index];
    const double value = values[index];
    // Row numbers from 0 or from 1 have these sums, in any order.
    const double index_sum = 0.5 * column.count * (column.count - 1.0);
    if ((column.sum == index_sum || column.sum == index_sum + column.count) &&
        (value == 0 || value == column.count + 1.0)) {
      continue;
    }
    if (!std::isnan(value) && column.count > 1 && !column.HasMean(value) &&
        std::abs(value - column.sum) > kTolerance * std::abs(value) &&
        value != static_cast<double>(row_count_)) {
      // One column of distinct integers may be a row index, whatever its label and position.
      if (has_row_index || !AreDistinctIntegers(column.sample)) return true;
      has_row_index = true;
    }
  }
  return false;
}

double GroupMeans::EstimateMatchProbability(std::span<const double> values) const {
  const size_t column_count = std::min(values.size(), read_column_count_);
  for (size_t index = 0; index < column_count; ++index) {
    if (!std::isnan(values[index]) && !columns_[index].HasMean(values[index])) return 1;
  }
  if (HasRecordValue(values)) return 1;
  double probability = 1;
  for (size_t index = 0; index < column_count; ++index) {
    if (std::isnan(values[index]) || columns_[index].count < 2) continue;
    probability *= columns_[index].EstimateMatchProbability(values[index]);
  }
  return probability;
}

bool GroupMeans::HasSumsAndMeans(std::span<const double> sums,
                                 std::span<const double> means) const {
  bool has_distinct_sum = false;
  for (size_t index = 0; index < read_column_count_; ++index) {
    const Column& column = columns_[index];
    const double sum = sums[index];
    if (std::isnan(sum) && std::isnan(means[index])) continue;
    if (!(std::abs(sum - column.sum) <= kTolerance * std::abs(sum)) ||
        !column.HasMean(means[index])) {
      return false;
    }
    // Small counts add up by chance, and so do values of both signs.
    const auto is_addend = [sum](double value) { return value > 0 && value < sum; };
    has_distinct_sum = has_distinct_sum || (sum >= 20 * FindUnit(sum, 1) &&
                                            std::ranges::all_of(column.sample, is_addend));
  }
  return has_distinct_sum;
}

MeanRowCheck::MeanRowCheck(size_t column_count)
    : all_rows_(column_count),
      later_rows_(column_count),
      earlier_rows_(column_count),
      group_(column_count) {}

void MeanRowCheck::AddRow(uint64_t row_number, std::span<const double> values,
                          bool has_identifier) {
  const uint64_t row_count = all_rows_.GetRowCount() + 1;
  if (!has_identifier && all_rows_.GetRowCount() >= kMinRecordCount) {
    const double probability = all_rows_.EstimateMatchProbability(values);
    if (probability <= kMaxMatchProbability && row_count > footer_max_row_count_) {
      footer_ = {row_number, "the means of rows above it"};
      footer_max_row_count_ =
          row_count + (probability <= kMaxMatchProbability / 10 ? kMaxStatisticCount : 0);
    }
    if (earlier_rows_.GetRowCount() >= kMinRecordCount &&
        (earlier_rows_.HasSumsAndMeans(last_values_, values) ||
         earlier_rows_.HasSumsAndMeans(values, last_values_))) {
      footer_ = {last_row_number_, "the sum and the mean of rows above it, with the next row"};
      footer_max_row_count_ = row_count + kMaxStatisticCount;
    }
  }
  UpdateGroups(row_number, values, has_identifier);
  if (row_count > 1) {
    later_rows_.Add(values);
    earlier_rows_.Add(last_values_);
  } else if (!has_identifier) {
    first_values_.assign(values.begin(), values.end());
    first_row_number_ = row_number;
  }
  all_rows_.Add(values);
  last_values_.assign(values.begin(), values.end());
  last_row_number_ = row_number;
}

void MeanRowCheck::UpdateGroups(uint64_t row_number, std::span<const double> values,
                                bool has_identifier) {
  const double probability = has_identifier ? 1 : group_.EstimateMatchProbability(values);
  if (probability > kMaxGroupMatchProbability) return group_.Add(values);
  // Each row of the group has had that chance.
  group_log_odds_ += std::log(probability * group_.GetRowCount());
  if (++group_count_ == 1) first_group_end_ = row_number;
  group_.Clear();
}

MeanRowCheck::Finding MeanRowCheck::Finish() const {
  if (group_count_ > 1 && group_.GetRowCount() == 0 &&
      group_log_odds_ <= std::log(kMaxMatchProbability)) {
    return {first_group_end_, "the means of rows above it"};
  }
  if (all_rows_.GetRowCount() <= footer_max_row_count_) return footer_;
  if (later_rows_.GetRowCount() >= kMinRecordCount &&
      later_rows_.EstimateMatchProbability(first_values_) <= kMaxMatchProbability) {
    return {first_row_number_, "the means of rows below it"};
  }
  return {};
}

}  // namespace keylease::client
