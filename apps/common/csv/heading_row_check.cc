#include "apps/common/csv/heading_row_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "apps/common/csv/number_format.h"
#include "apps/common/csv/row_kinds.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/cell_text.h"
#include "client/records/summary_labels.h"

namespace keylease::cli {
namespace {

// Limit the time per row and the memory of a HeadingRowCheck.
constexpr size_t kMaxLabelColumnCount = 8;
constexpr size_t kMaxHeadingCandidateCount = 1024;
constexpr size_t kMaxRecordTextCount = 64;
constexpr size_t kMaxTextSize = 64;

// Whether the column's numbers may be a row index, which a summary or a heading has too. The first
// column may be one under any label, also after the file has gained a second index.
bool MayBeRowIndex(const TableLayout& layout, size_t index) {
  if (index == layout.id_index) return false;
  size_t first_index = 0;
  while (layout.IsRowIndex(first_index)) ++first_index;
  return index == first_index || layout.IsRowIndex(index);
}

// Whether `form` is that of one word of letters and digits, such as "P0017".
bool IsCodeForm(const std::string& form) {
  return absl::StrContains(form, 'a') && absl::StrContains(form, '0') &&
         !absl::StrContains(form, ' ');
}

// As GetLabelForm, but "O'Brien" and "Lloyd-Jones" are one word.
std::string GetWordForm(std::string_view label) {
  std::string form = client::GetLabelForm(label);
  while (form.find("a'a") != std::string::npos || form.find("a-a") != std::string::npos) {
    absl::StrReplaceAll({{"a'a", "a"}, {"a-a", "a"}}, &form);
  }
  return form;
}

absl::Status MakeHeadingError(uint64_t row_number, std::string_view label) {
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("row {} has no value beside {}, so it may be a heading, a note or a "
                  "record; remove it, or pass --id-column or --no-summary-rows for a record",
                  row_number, QuoteText(label)));
}

}  // namespace

bool HeadingRowCheck::ColumnForms::MatchesForm(const std::string& form) const {
  return forms.size() < 2 ? forms.contains(form) : has_space || form.find(' ') == std::string::npos;
}

HeadingRowCheck::HeadingRowCheck(const TableLayout& layout) : layout_(layout) {
  for (size_t index = 0; index < layout.width && columns_.size() < kMaxLabelColumnCount; ++index) {
    if (std::ranges::count(layout.column_indexes, index) == 0) columns_.try_emplace(index);
  }
  if (layout.id_index) columns_.try_emplace(*layout.id_index);
}

void HeadingRowCheck::AddTitle(const CsvRow& row) {
  const auto has_label = [&](size_t index) {
    return row.cells.size() == layout_.cell_count && !row.cells[index].empty();
  };
  has_upper_header_ = std::ranges::all_of(layout_.column_indexes, has_label);
  may_have_upper_header_ = !has_label(0) && std::ranges::any_of(layout_.column_indexes, has_label);
}

absl::Status HeadingRowCheck::AddRecord(const CsvRow& row, bool is_declared_record) {
  const auto has_value = [&](size_t index) {
    const std::string& cell = row.cells[index];
    return !cell.empty() && (!client::IsMissingValue(cell) || layout_.IsCategory(index, cell));
  };
  const auto has_unknown_text = [&](size_t index) {
    const std::string& cell = row.cells[index];
    return layout_.text_columns.contains(index) && !layout_.IsCategory(index, cell) &&
           !(numeric_text_indexes_.contains(index) && layout_.ParseCell(cell));
  };
  const auto has_known_value = [&](size_t index) {
    return has_value(index) && !has_unknown_text(index);
  };
  if (std::ranges::any_of(layout_.column_indexes, has_known_value) ||
      (layout_.column_indexes.size() == 1 && has_value(layout_.column_indexes[0]))) {
    has_values_ = true;
    for (const auto& [index, is_category] : layout_.text_columns) {
      if (!numeric_text_indexes_.contains(index) && layout_.ParseCell(row.cells[index]) &&
          !ParseBoolean(row.cells[index])) {
        numeric_text_indexes_.insert(index);
      }
      std::unordered_set<std::string>& texts = record_texts_[index];
      if (texts.size() < kMaxRecordTextCount && has_unknown_text(index))
        texts.insert(row.cells[index].substr(0, kMaxTextSize));
    }
    for (auto& [index, column] : columns_) {
      if (!has_value(index)) continue;
      if (column.forms.size() < 2) column.forms.insert(GetWordForm(row.cells[index]));
      column.has_space |= row.cells[index].find(' ') != std::string::npos;
    }
    return absl::OkStatus();
  }
  RowForms forms;
  bool has_only_labels = true;
  bool has_number = false;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    const std::string& cell = row.cells[index];
    if (cell.empty()) continue;
    const bool is_number = has_value(index) && layout_.ParseCell(cell).has_value();
    if (is_number && index != layout_.id_index && has_unknown_text(index)) {
      has_only_labels = false;
      forms[index] = cell.substr(0, kMaxTextSize);
      continue;
    }
    if (is_number && !MayBeRowIndex(layout_, index)) {
      // After a word, the number may belong to a heading, as in "Ward,7".
      if (index == layout_.id_index || forms.empty() ||
          (columns_.contains(forms.begin()->first) && IsCodeForm(forms.begin()->second))) {
        return absl::OkStatus();
      }
    }
    // A heading starts in the first cell after such a number, which may also be an identifier.
    has_number = has_number || (is_number && !layout_.IsRowIndex(index));
    if (is_number || !has_value(index)) {
      has_only_labels = false;
    } else if (forms.empty() && has_unknown_text(index)) {
      forms[index] = cell.substr(0, kMaxTextSize);
    } else if (columns_.contains(index)) {
      std::string form = GetWordForm(cell);
      if (!has_number || forms.empty() || index == layout_.id_index || IsCodeForm(form))
        forms[index] = std::move(form);
    }
  }
  if (forms.empty() || is_declared_record) return absl::OkStatus();
  const std::string& label = row.cells[forms.begin()->first];
  if (has_only_labels && row.number == layout_.header_row + 1 &&
      (has_upper_header_ ||
       (may_have_upper_header_ && std::ranges::none_of(label, absl::ascii_isdigit)))) {
    return MakeHeadingError(row.number, label);
  }
  if (errors_by_forms_.size() < kMaxHeadingCandidateCount && !ResemblesRecords(forms)) {
    errors_by_forms_.try_emplace(std::move(forms), MakeHeadingError(row.number, label));
  }
  return absl::OkStatus();
}

bool HeadingRowCheck::ResemblesRecords(const RowForms& forms) const {
  bool matches_every_form = true;
  for (const auto& [index, form] : forms) {
    if (!columns_.contains(index)) {
      if (numeric_text_indexes_.contains(index) && layout_.ParseCell(form)) return true;
      matches_every_form &= record_texts_.contains(index) && record_texts_.at(index).contains(form);
      continue;
    }
    const bool matches_form = columns_.at(index).MatchesForm(form);
    // A note may have a date or a name too, but no code of letters and digits.
    const bool is_identifier = layout_.id_index ? index == *layout_.id_index : IsCodeForm(form);
    if (matches_form && is_identifier) return true;
    matches_every_form &= matches_form;
  }
  return matches_every_form;
}

absl::Status HeadingRowCheck::Finish() const {
  for (const auto& [forms, error] : errors_by_forms_) {
    if (has_values_ && !ResemblesRecords(forms)) return error;
  }
  return absl::OkStatus();
}

}  // namespace keylease::cli
