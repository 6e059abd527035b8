#include "client/records/identifier_check.h"

#include <utility>

#include "absl/strings/match.h"
#include "client/records/summary_labels.h"

namespace keylease::client {
namespace {

// These limit the memory. Random pseudonyms have more forms, and no form of a majority.
constexpr size_t kMaxFormCount = 64;
constexpr size_t kMaxHashCount = 4096;
constexpr size_t kMaxTextBytes = 64;

constexpr uint64_t kMinDeclaredCount = 2;
// Fewer codes, such as diagnoses, are distinct by chance.
constexpr uint64_t kMinCodeCount = 4;
// So are fewer integers in no order, such as ages.
constexpr uint64_t kMinUnorderedIntegerCount = 30;

}  // namespace

void IdentifierCheck::AddCell(uint64_t row_number, std::string_view text) {
  // A record whose declared identifier is empty is invalid, and can be skipped.
  if (is_declared_ && text.empty()) return;
  ++cell_count_;
  text = text.substr(0, kMaxTextBytes);
  // pandas writes the integers of a column with a missing value as "17.0".
  if (text.ends_with(".0")) text.remove_suffix(2);
  std::string form = GetLabelForm(text);
  if (cells_by_form_.size() == kMaxFormCount && !cells_by_form_.contains(form)) return;
  FormCells& cells = cells_by_form_[std::move(form)];
  if (++cells.count == 1) cells.first_cell = {row_number, std::string(text)};
  if (!cells.is_distinct) return;
  const size_t hash = std::hash<std::string_view>()(text);
  if (cells.hashes.contains(hash)) {
    cells.is_distinct = false;
    cells.hashes.clear();
  } else if (cells.hashes.size() < kMaxHashCount) {
    cells.hashes.insert(hash);
  }
  cells.is_ascending &= std::pair(cells.last_text.size(), std::string_view(cells.last_text)) <
                        std::pair(text.size(), text);
  cells.last_text = text;
}

const std::string* IdentifierCheck::FindIdentifierForm() const {
  for (const auto& [form, cells] : cells_by_form_) {
    if (2 * cells.count <= cell_count_ || !absl::StrContains(form, '0')) continue;
    if (is_declared_) return cells.count >= kMinDeclaredCount ? &form : nullptr;
    // "Ward 4" is a name, which may stand beside "ICU".
    const bool is_code = form.starts_with('a') && !absl::StrContains(form, ' ');
    const bool is_number =
        form == "0" && (cells.is_ascending || cells.count >= kMinUnorderedIntegerCount);
    if (cells.is_distinct && cells.count >= kMinCodeCount && (is_code || is_number)) return &form;
  }
  return nullptr;
}

std::optional<IdentifierCheck::Cell> IdentifierCheck::FindUnidentifiedCell() const {
  const std::string& identifier_form = *FindIdentifierForm();
  std::optional<Cell> first_cell;
  for (const auto& [form, cells] : cells_by_form_) {
    // Any other form, such as that of "P2b", may be an identifier too.
    const bool is_unidentified =
        !absl::StrContains(form, '0') || form.starts_with(identifier_form + identifier_form) ||
        (absl::StrContains(form, ' ') && !absl::StrContains(identifier_form, ' '));
    if (is_unidentified && (!first_cell || cells.first_cell.row_number < first_cell->row_number)) {
      first_cell = cells.first_cell;
    }
  }
  return first_cell;
}

}  // namespace keylease::client
