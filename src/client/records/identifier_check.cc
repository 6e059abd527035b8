#include "client/records/identifier_check.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "client/records/summary_labels.h"

namespace keylease::client {
namespace {

// These limit the memory. Random pseudonyms have more forms.
constexpr size_t kMaxFormCount = 64;
constexpr size_t kMaxHashCount = 4096;
constexpr size_t kMaxTextBytes = 64;
constexpr size_t kHexDigestSize = 64;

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
  if (text.size() == kHexDigestSize && digest_cells_.size() < kMaxHashCount &&
      std::ranges::all_of(text, absl::ascii_isxdigit)) {
    digest_cells_.push_back({row_number, std::string(text)});
  }
  text = text.substr(0, kMaxTextBytes);
  // pandas writes the integers of a column with a missing value as "17.0".
  if (text.ends_with(".0")) text.remove_suffix(2);
  cells_by_size_[text.size()].Add(row_number, text);
  pseudonym_count_ += IsPseudonym(text) ? 1 : 0;
  std::string form = GetLabelForm(text);
  if (cells_by_form_.size() == kMaxFormCount && !cells_by_form_.contains(form)) return;
  cells_by_form_[std::move(form)].Add(row_number, text);
}

void IdentifierCheck::FormCells::Add(uint64_t row_number, std::string_view text) {
  if (++count == 1) first_cell = {row_number, std::string(text)};
  if (!is_distinct) return;
  const size_t hash = std::hash<std::string_view>()(text);
  if (hashes.contains(hash)) {
    is_distinct = false;
    hashes.clear();
  } else if (hashes.size() < kMaxHashCount) {
    hashes.insert(hash);
  }
  is_ascending &=
      std::pair(last_text.size(), std::string_view(last_text)) < std::pair(text.size(), text);
  last_text = text;
}

size_t IdentifierCheck::FindPseudonymSize() const {
  if (2 * pseudonym_count_ <= cell_count_) return 0;
  for (const auto& [size, cells] : cells_by_size_) {
    if (2 * cells.count <= cell_count_) continue;
    if (is_declared_ ? cells.count >= kMinDeclaredCount
                     : cells.is_distinct && cells.count >= kMinCodeCount) {
      return size;
    }
  }
  return 0;
}

bool IdentifierCheck::MayContainPseudonym(std::string_view text, size_t size) const {
  const FormCells& cells = cells_by_size_.at(size);
  const std::hash<std::string_view> hash;
  return cells.hashes.size() < cells.count || cells.hashes.contains(hash(text.substr(0, size))) ||
         cells.hashes.contains(hash(text.substr(text.size() - size)));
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
  std::optional<Cell> first_cell;
  // Any other form, such as that of "P2b", may be an identifier too.
  const auto add_cell = [&](const Cell& cell, const std::string& identifier,
                            bool is_concatenation) {
    const bool is_unidentified =
        is_concatenation || std::ranges::none_of(cell.text, absl::ascii_isdigit) ||
        (absl::StrContains(cell.text, ' ') && !absl::StrContains(identifier, ' '));
    if (is_unidentified && (!first_cell || cell.row_number < first_cell->row_number)) {
      first_cell = cell;
    }
  };
  const std::string* identifier_form = FindIdentifierForm();
  if (identifier_form != nullptr) {
    for (const auto& [form, cells] : cells_by_form_) {
      add_cell(cells.first_cell, *identifier_form,
               form.starts_with(*identifier_form + *identifier_form));
    }
    return first_cell;
  }
  const size_t pseudonym_size = FindPseudonymSize();
  const std::string& pseudonym = cells_by_size_.at(pseudonym_size).first_cell.text;
  for (const auto& [size, cells] : cells_by_size_) {
    if (size == pseudonym_size) continue;
    // A UUID among shorter codes has hyphens, which their concatenation would lack.
    const bool adds_hyphen =
        absl::StrContains(cells.first_cell.text, '-') && !absl::StrContains(pseudonym, '-');
    const bool is_long = size >= std::min(2 * pseudonym_size, kMaxTextBytes) && !adds_hyphen;
    if (size != kHexDigestSize || cells.count != digest_cells_.size()) {
      add_cell(cells.first_cell, pseudonym, is_long);
      continue;
    }
    for (const Cell& cell : digest_cells_) {
      // A subtotal may concatenate only identifiers whose size is not pseudonym_size.
      const auto may_contain_size = [&](size_t part_size) {
        return part_size > 0 && part_size < kHexDigestSize &&
               MayContainPseudonym(cell.text, part_size);
      };
      add_cell(cell, pseudonym,
               is_long && std::ranges::any_of(std::views::keys(cells_by_size_), may_contain_size));
    }
  }
  return first_cell;
}

}  // namespace keylease::client
