#include "client/records/summary_row_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/summary_labels.h"

namespace keylease::client {
namespace {

// Relative tolerances: of a displayed aggregate, and of floating-point addition.
constexpr double kRoundedTolerance = 0.005;
constexpr double kExactTolerance = 1e-9;
// Of a sum in float32, or in six significant digits.
constexpr double kSixDigitTolerance = 1e-5;
// The evidence that an unmarked row needs. With fewer addends, records add up by chance.
constexpr uint64_t kMinAddendCount = 4;
// The same for a total of half the other rows, which include subtotals.
constexpr uint64_t kMinNestedAddendCount = 6;
// Smaller integer sums occur by chance among counts and scores.
constexpr double kMinIntegerSum = 10;
// Means within a table, without a summary label, count only if they are this unlikely to be
// records.
constexpr double kMaxMatchProbability = 0.03;
// Limits the memory of an IdentifierColumn.
constexpr size_t kMaxIdentifierCount = 4096;
// Limits the cells of a row that are parsed although the circuit does not read them.
constexpr size_t kMaxUnreadColumnCount = 4;

bool IsNear(double value, double expected, double tolerance) {
  return std::abs(value - expected) <= tolerance * std::abs(expected);
}

absl::Status MakeSummaryError(const SummaryLayout& layout, uint64_t row_number,
                              std::string_view evidence) {
  return MakeError(ErrorCode::kInvalidInput,
                   fmt::format("{} has {}, so it may be a summary or a record; remove the summary, "
                               "or {}",
                               layout.describe_row(row_number), evidence, layout.option));
}

absl::Status MakeLabelError(const SummaryLayout& layout, const TableRow& row, size_t index) {
  const std::string& label = row.cells[index];
  if (!label.empty()) return MakeSummaryError(layout, row.number, "the label " + QuoteText(label));
  return MakeSummaryError(
      layout, row.number,
      index == 0 ? "an empty first cell" : fmt::format("an empty cell in column {}", index + 1));
}

bool IsGrandTotal(const RowGroup& other_rows, std::span<const double> values) {
  return other_rows.CountAddends(values) >= kMinAddendCount ||
         other_rows.CountAddends(values, 0.5) >= kMinNestedAddendCount;
}

}  // namespace

absl::Status CheckSummaryWords(const TableRow& row, const SummaryLayout& layout) {
  const auto check_cell = [&](size_t index) {
    const std::string& cell = row.cells[index];
    return IsSummaryWord(cell) && !layout.is_category(index, cell)
               ? MakeLabelError(layout, row, index)
               : absl::OkStatus();
  };
  for (size_t index = 0; index < row.cells.size(); ++index) {
    KL_RETURN_IF_ERROR(check_cell(index));
    if (!row.cells[index].empty() && !layout.row_indexes.contains(index)) break;
  }
  for (const size_t index : layout.label_indexes) KL_RETURN_IF_ERROR(check_cell(index));
  return absl::OkStatus();
}

uint64_t RowGroup::Column::CountAddends(double value) const {
  // Values of both signs can reach any sum.
  return minimum >= 0 && (value >= kMinIntegerSum || value != std::round(value)) ? nonzero_count
                                                                                 : 0;
}

void RowGroup::Add(std::span<const double> values) {
  for (size_t index = 0; index < values.size(); ++index) {
    if (std::isnan(values[index])) continue;
    Column& column = columns_[index];
    column.sum += values[index];
    column.minimum = std::min(column.minimum, values[index]);
    column.maximum = std::max(column.maximum, values[index]);
    ++column.count;
    column.nonzero_count += values[index] != 0 ? 1 : 0;
    while (may_be_rounded_ && column.unit > kExactTolerance &&
           !IsNear(column.unit * std::round(values[index] / column.unit), values[index],
                   kExactTolerance)) {
      column.unit /= 10;
    }
  }
}

void RowGroup::Clear() { std::ranges::fill(columns_, Column()); }

bool RowGroup::IsAggregate(std::span<const double> values) const {
  bool has_number = false;
  for (size_t index = 0; index < values.size(); ++index) {
    if (std::isnan(values[index])) continue;
    const Column& column = columns_[index];
    if (!IsNear(values[index], column.sum, kRoundedTolerance) &&
        !IsNear(values[index], column.sum / column.count, kRoundedTolerance)) {
      return false;
    }
    has_number = has_number || column.count > 0;
  }
  return has_number;
}

bool RowGroup::DiffersFromRecords(std::span<const double> values) const {
  for (size_t index = 0; index < values.size(); ++index) {
    const Column& column = columns_[index];
    if (!std::isnan(values[index]) && column.count > 1 &&
        !IsNear(values[index], column.minimum, kExactTolerance) &&
        !IsNear(values[index], column.maximum, kExactTolerance)) {
      return true;
    }
  }
  return false;
}

double RowGroup::EstimateMatchProbability(std::span<const double> values) const {
  if (HasExactSum(values)) return 0;
  double probability = 1;
  for (size_t index = 0; index < values.size(); ++index) {
    const Column& column = columns_[index];
    if (std::isnan(values[index]) || column.count < 2) continue;
    if (!IsNear(values[index], column.sum / column.count, kRoundedTolerance)) return 0;
    // Records are about twice as dense at their mean as over their range.
    const double width = 4 * kRoundedTolerance * std::abs(values[index]);
    const double range = column.maximum - column.minimum;
    if (width < range) probability *= width / range;
  }
  return probability;
}

uint64_t RowGroup::CountAddends(std::span<const double> values, double factor) const {
  uint64_t addend_count = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const double value = values[index];
    if (std::isnan(value)) continue;
    const Column& column = columns_[index];
    const double sum = factor * column.sum;
    if (!IsNear(value, sum, may_be_rounded_ ? kSixDigitTolerance : kExactTolerance)) {
      // 3.5 standard deviations of the sum of uniform rounding errors.
      const double tolerance = column.unit * std::sqrt(column.count + 1.0);
      if (!may_be_rounded_ || std::abs(value - sum) > tolerance) return 0;
      if (!IsNear(value, sum, kRoundedTolerance)) continue;
    }
    addend_count = std::max(addend_count, column.CountAddends(value));
  }
  return addend_count;
}

bool RowGroup::HasExactSum(std::span<const double> values) const {
  for (size_t index = 0; index < values.size(); ++index) {
    const Column& column = columns_[index];
    if (IsNear(values[index], column.sum, kExactTolerance) &&
        column.CountAddends(values[index]) > 1) {
      return true;
    }
  }
  return false;
}

SummaryRowCheck::SummaryRowCheck(const SummaryLayout& layout)
    : layout_(layout),
      values_(layout.number_indexes.size()),
      recent_records_(values_.size()),
      all_records_(values_.size()),
      partitions_{Partitions(values_.size(), false), Partitions(values_.size(), true)},
      later_rows_(values_.size()),
      all_rows_(values_.size()),
      subtotal_checks_{SubtotalCheck(layout.text_indexes)},
      mean_row_check_(values_.size()) {
  if (layout.id_index) {
    identifier_checks_.try_emplace(*layout.id_index, /*is_declared=*/true);
    return;
  }
  for (size_t index = 0; index < std::min(layout.text_indexes.size(), kMaxGroupColumnCount) &&
                         layout.text_indexes[index] == index;
       ++index) {
    if (layout.input_text_indexes.contains(index)) continue;
    identifier_checks_.try_emplace(index, /*is_declared=*/false);
  }
}

absl::Status SummaryRowCheck::AddRecord(const TableRow& row, std::span<const double> values) {
  const size_t leading_index =
      std::ranges::find_if_not(row.cells, &std::string::empty) - row.cells.begin();
  if (leading_index == row.cells.size()) return absl::OkStatus();
  const auto check_label = [&](size_t index) {
    return IsSummaryLabel(row.cells[index]) && !layout_.is_category(index, row.cells[index])
               ? MakeLabelError(layout_, row, index)
               : absl::OkStatus();
  };
  KL_RETURN_IF_ERROR(check_label(leading_index));
  for (const size_t index : layout_.label_indexes) KL_RETURN_IF_ERROR(check_label(index));
  std::ranges::copy(values, values_.begin());
  if (++record_count_ == 1) CreateMarkers(row);
  UpdateGroups(row);
  UpdateIdentifiers(row);
  UpdateLeadingLabels(row);
  const bool is_marked = MarkRow(row);
  if (is_marked) KL_RETURN_IF_ERROR(CheckMarkedSums(row));
  UpdateMarkers(row, is_marked);
  UpdatePartitions(row.number);
  UpdateSumsAndMeans(row);
  // A row without a number, such as one of units, is invalid or is left to the check of headings.
  if (!values.empty() &&
      std::ranges::all_of(values, [](double value) { return std::isnan(value); })) {
    return absl::OkStatus();
  }
  for (auto& [index, check] : identifier_checks_) check.AddCell(row.number, row.cells[index]);
  return absl::OkStatus();
}

void SummaryRowCheck::CreateMarkers(const TableRow& first_record) {
  for (const size_t index : layout_.text_indexes) {
    const std::string& cell = first_record.cells[index];
    // Those to the left of the label.
    const GroupColumns group_columns((1U << std::min(index, kMaxGroupColumnCount)) - 1);
    if (!IsSummaryLabel(cell)) {
      markers_.push_back(
          {.index = index, .kind = Marker::Kind::kSummaryLabel, .group_columns = group_columns});
    } else if (!layout_.is_category(index, cell)) {
      leading_labels_.push_back(
          {index, MakeLabelError(layout_, first_record, index), group_columns});
    }
    if (cell.empty()) continue;
    // A column that starts with 0 or 1 may number the rows, summaries included.
    if (unread_number_indexes_.size() < kMaxUnreadColumnCount && cell != "0" && cell != "1" &&
        !layout_.row_indexes.contains(index) && !layout_.input_text_indexes.contains(index) &&
        layout_.parse_number(cell)) {
      unread_number_indexes_.push_back(index);
      subtotal_checks_.emplace_back(layout_.text_indexes);
    }
    const std::string form = GetLabelForm(cell);
    markers_.push_back({index, Marker::Kind::kEmptyCell});
    markers_.push_back({index, Marker::Kind::kLabelForm, form, layout_.is_data_cell(cell),
                        IsPseudonym(cell) ? cell.size() : 0});
    if (form.find('0') != std::string::npos &&
        (index == layout_.id_index || form.starts_with('a')) && !IsSummaryLabel(cell)) {
      identifier_columns_.push_back({index, form});
    }
  }
}

void SummaryRowCheck::UpdateGroups(const TableRow& row) {
  for (size_t index = 0; index < std::min(row.cells.size(), kMaxGroupColumnCount); ++index) {
    continued_columns_[index] = record_count_ > 1 && row.cells[index] == previous_cells_[index];
    previous_cells_[index] = row.cells[index];
  }
}

void SummaryRowCheck::UpdateIdentifiers(const TableRow& row) {
  has_identifier_ = false;
  // Updates `column`, and returns whether it repeats a cell.
  const auto update_column = [&](IdentifierColumn& column) {
    const std::string& cell = row.cells[column.index];
    if (GetLabelForm(cell) != column.form || IsSummaryLabel(cell)) return false;
    const size_t hash = std::hash<std::string>()(cell);
    if (column.hashes.contains(hash)) return true;
    if (column.hashes.size() < kMaxIdentifierCount) column.hashes.insert(hash);
    has_identifier_ = true;
    return false;
  };
  for (auto column = identifier_columns_.begin(); column != identifier_columns_.end();) {
    column = update_column(*column) ? identifier_columns_.erase(column) : column + 1;
  }
}

void SummaryRowCheck::UpdateLeadingLabels(const TableRow& row) {
  // Updates `label`, and returns whether its column has ordinary values such as ratings.
  const auto update_label = [&](LeadingLabel& label) {
    const std::string& cell = row.cells[label.index];
    const bool is_labelled = IsSummaryLabel(cell);
    const bool follows_label = !label.previous_label.empty();
    if (!is_labelled) {
      label.group_columns &= continued_columns_;
      label.group_count += follows_label ? 1 : 0;
      label.previous_label.clear();
      return label.group_count > 1 && label.group_columns.none();
    }
    if (!follows_label) label.group_columns &= ~continued_columns_;
    const bool is_repeated =
        cell == label.previous_label && (label.group_columns & continued_columns_).any();
    label.previous_label = cell;
    return is_repeated || (record_count_ > 1 && (has_identifier_ || label.group_columns.none()));
  };
  for (auto label = leading_labels_.begin(); label != leading_labels_.end();) {
    label = update_label(*label) ? leading_labels_.erase(label) : label + 1;
  }
}

bool SummaryRowCheck::MarkRow(const TableRow& row) {
  bool is_marked = false;
  for (Marker& marker : markers_) {
    const std::string& cell = row.cells[marker.index];
    switch (marker.kind) {
      case Marker::Kind::kSummaryLabel:
        marker.is_set = IsSummaryLabel(cell);
        break;
      case Marker::Kind::kEmptyCell:
        marker.is_set = cell.empty();
        break;
      case Marker::Kind::kLabelForm:
        // A column of measurements has several forms, such as "27" and "27.5". A missing value
        // such as "NULL" marks a row as an empty cell does.
        marker.is_set =
            GetLabelForm(cell) != marker.first_form &&
            (cell.empty() || cell.size() != marker.pseudonym_size) &&
            !(marker.is_first_cell_data && std::ranges::any_of(cell, absl::ascii_isdigit) &&
              layout_.is_data_cell(cell));
        break;
    }
    marker.is_set = marker.is_set && !layout_.is_category(marker.index, cell);
    is_marked = is_marked || marker.is_set;
  }
  return is_marked;
}

absl::Status SummaryRowCheck::CheckMarkedSums(const TableRow& row) const {
  const uint64_t addend_count =
      std::max(recent_records_.CountAddends(values_), all_records_.CountAddends(values_));
  for (const Marker& marker : markers_) {
    if (marker.is_set && addend_count >= (marker.kind == Marker::Kind::kSummaryLabel ? 2 : 3)) {
      return MakeLabelError(layout_, row, marker.index);
    }
  }
  return absl::OkStatus();
}

void SummaryRowCheck::UpdateMarkers(const TableRow& row, bool is_marked) {
  bool is_aggregate = false;
  bool is_distinct = false;
  double match_probability = 1;
  for (const RowGroup* group : {&recent_records_, &all_records_}) {
    if (!is_marked || !(group->IsAggregate(values_) || group->HasExactSum(values_))) continue;
    is_aggregate = true;
    if (!group->DiffersFromRecords(values_)) continue;
    is_distinct = true;
    match_probability = std::min(match_probability, group->EstimateMatchProbability(values_));
  }
  // Updates `marker`, and returns whether it has marked an ordinary record.
  const auto update_marker = [&](Marker& marker) {
    if (marker.is_set != marker.is_in_summary) {
      marker.group_columns &= marker.is_set ? continued_columns_ : ~continued_columns_;
    }
    const bool ends_groups = marker.group_columns.any();
    if (!marker.is_set) {
      marker.has_earlier_rows =
          std::exchange(marker.is_in_summary, false) || marker.has_earlier_rows;
      marker.footer_error = absl::OkStatus();
      return marker.has_unexplained_row && !ends_groups;
    }
    // A table that is sorted by this column may end in many records with "Total knee replacement",
    // or with an empty cell.
    if (marker.is_in_summary && marker.has_unexplained_row && marker.aggregate_error.ok() &&
        (has_identifier_ || (marker.kind == Marker::Kind::kEmptyCell && !is_aggregate))) {
      return true;
    }
    marker.match_probability *= match_probability;
    if (is_distinct && marker.aggregate_error.ok()) {
      marker.aggregate_error = MakeLabelError(layout_, row, marker.index);
    }
    const bool is_explicit = marker.kind == Marker::Kind::kSummaryLabel ||
                             (marker.kind == Marker::Kind::kEmptyCell && marker.index == 0 &&
                              !layout_.input_text_indexes.contains(0));
    if (is_explicit && record_count_ > 2 && (!marker.has_earlier_rows || ends_groups) &&
        marker.footer_error.ok()) {
      marker.footer_error = MakeLabelError(layout_, row, marker.index);
    }
    // Statistics such as a median or a count follow an aggregate, or the last record.
    if (std::exchange(marker.is_in_summary, true) || is_aggregate) return false;
    marker.has_unexplained_row = true;
    return marker.footer_error.ok() && marker.aggregate_error.ok() && !ends_groups;
  };
  for (auto marker = markers_.begin(); marker != markers_.end();) {
    marker = update_marker(*marker) ? markers_.erase(marker) : marker + 1;
  }
  if (is_aggregate) {
    recent_records_.Clear();
  } else {
    recent_records_.Add(values_);
    all_records_.Add(values_);
  }
}

void SummaryRowCheck::Partitions::AddRow(uint64_t row_number, const std::vector<double>& values) {
  // Ends the group of `partition` if `sums` are its sums.
  const auto end_group = [](Partition& partition, std::span<const double> sums) {
    const uint64_t addend_count = partition.group.CountAddends(sums);
    if (addend_count < 2) return false;
    partition.addend_count += addend_count;
    partition.group.Clear();
    partition.is_group_empty = true;
    return true;
  };
  if (!end_group(sums_below, values)) {
    sums_below.group.Add(values);
    sums_below.is_group_empty = false;
  } else if (sums_below.first_sum_row == 0) {
    sums_below.first_sum_row = row_number;
  }

  if (sums_above.is_group_empty) {
    expected_sums = values;
    sums_above.is_group_empty = false;
  } else {
    sums_above.group.Add(values);
    end_group(sums_above, expected_sums);
  }

  if (sums_above.first_sum_row == 0) sums_above.first_sum_row = row_number;
}

void SummaryRowCheck::UpdatePartitions(uint64_t row_number) {
  if (std::ranges::all_of(values_, [](double value) { return value == 0 || std::isnan(value); })) {
    return;
  }
  for (Partitions& partitions : partitions_) partitions.AddRow(row_number, values_);
  grand_total_row_ = IsGrandTotal(all_rows_, values_) ? std::optional(row_number) : std::nullopt;
  all_rows_.Add(values_);
  if (first_values_.empty()) {
    first_values_ = values_;
  } else {
    later_rows_.Add(values_);
  }
}

void SummaryRowCheck::UpdateSumsAndMeans(const TableRow& row) {
  extended_values_ = values_;
  for (const size_t index : unread_number_indexes_) {
    extended_values_.push_back(layout_.parse_number(row.cells[index]).value_or(NAN));
  }
  mean_row_check_.AddRow(row.number, extended_values_, has_identifier_);
  subtotal_checks_[0].AddRow(row.number, row.cells, values_);
  if (unread_number_indexes_.empty()) return;
  // SubtotalCheck compares only the first columns.
  std::vector<double> values = {0};
  values.insert(values.end(), values_.begin(), values_.end());
  for (size_t index = 0; index < unread_number_indexes_.size(); ++index) {
    values[0] = extended_values_[values_.size() + index];
    subtotal_checks_[index + 1].AddRow(row.number, row.cells, values);
  }
}

absl::Status SummaryRowCheck::CheckIdentifiers() const {
  for (const auto& [index, check] : identifier_checks_) {
    if (!check.HasIdentifiers()) continue;
    if (const std::optional<IdentifierCheck::Cell> cell = check.FindUnidentifiedCell()) {
      return MakeSummaryError(
          layout_, cell->row_number,
          fmt::format("{} where other rows have an identifier",
                      cell->text.empty() ? "an empty cell" : "the label " + QuoteText(cell->text)));
    }
    // A summary may have a row number. Any column after the identifier has attributes.
    if (!layout_.row_indexes.contains(index)) break;
  }
  return absl::OkStatus();
}

absl::Status SummaryRowCheck::Finish() const {
  for (const Marker& marker : markers_) {
    if (marker.kind == Marker::Kind::kSummaryLabel || marker.is_in_summary ||
        marker.match_probability <= kMaxMatchProbability) {
      KL_RETURN_IF_ERROR(marker.aggregate_error);
    }
    KL_RETURN_IF_ERROR(marker.footer_error);
  }
  for (const LeadingLabel& label : leading_labels_) {
    if (label.group_count > 1 ||
        (later_rows_.IsAggregate(first_values_) && later_rows_.DiffersFromRecords(first_values_))) {
      return label.error;
    }
  }
  const auto is_complete = [](const Partition& partition) {
    return partition.is_group_empty && partition.addend_count >= kMinAddendCount;
  };
  for (const Partitions& partitions : partitions_) {
    if (is_complete(partitions.sums_below) || grand_total_row_) {
      return MakeSummaryError(layout_,
                              grand_total_row_.value_or(partitions.sums_below.first_sum_row),
                              "the sums of rows above it");
    }
    if (is_complete(partitions.sums_above) || IsGrandTotal(later_rows_, first_values_)) {
      return MakeSummaryError(layout_, partitions.sums_above.first_sum_row,
                              "the sums of rows below it");
    }
  }
  for (const SubtotalCheck& check : subtotal_checks_) {
    if (const auto row_number = check.FindSubtotal()) {
      return MakeSummaryError(layout_, *row_number, "the sums of other rows");
    }
  }
  const auto [row_number, evidence] = mean_row_check_.Finish();
  return row_number == 0 ? CheckIdentifiers() : MakeSummaryError(layout_, row_number, evidence);
}

}  // namespace keylease::client
