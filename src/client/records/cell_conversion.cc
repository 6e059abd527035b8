#include "client/records/cell_conversion.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "client/records/cell_text.h"
#include "client/records/preprocessing.h"
#include "client/records/query_footer.h"

namespace keylease::client {
namespace {

// What a decoder substitutes for bytes that it cannot decode.
constexpr std::string_view kReplacementCharacter = "\uFFFD";

template <typename Number>
std::optional<Number> ParseDecimal(std::string_view text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

std::optional<double> ParseFiniteDecimal(std::string_view text) {
  const std::optional<double> number = ParseDecimal<double>(text);
  return number && std::isfinite(*number) ? number : std::nullopt;
}

// Returns `text` in the syntax of ParseDecimal, if it has a plus sign or a decimal comma.
std::string NormalizeDecimal(std::string_view text) {
  std::string decimal(TrimCell(text));
  if (decimal.starts_with('+')) decimal.erase(0, 1);
  std::ranges::replace(decimal, ',', '.');
  return decimal;
}

// Returns the value of a normalized `decimal` whose points may separate thousands.
std::optional<double> ParseGroupedInteger(std::string_view decimal) {
  const std::vector<std::string> groups = absl::StrSplit(std::string(decimal), '.');
  const std::string leading_digits = groups[0].substr(groups[0].starts_with('-') ? 1 : 0);
  const auto is_group = [](const std::string& group) { return group.size() == 3; };
  if (leading_digits.empty() || leading_digits.size() > 3 || leading_digits[0] == '0' ||
      !std::all_of(groups.begin() + 1, groups.end(), is_group)) {
    return std::nullopt;
  }
  return ParseDecimal<double>(absl::StrJoin(groups, ""));
}

// The spellings of one category have equal keys. `folded` is from FoldSpelling. A number keeps its
// point, because "1.5" and "15" differ.
std::string MakeSpellingKey(const std::string& folded) {
  if (ParseFiniteDecimal(NormalizeDecimal(folded))) return folded;
  // A final period ends a sentence or an abbreviation.
  return RemoveInnerSeparators(folded.substr(0, folded.find_last_not_of('.') + 1));
}

bool IsExactText(const v1::Preprocessing::Column& column, std::string_view text) {
  return std::binary_search(column.exact_texts().begin(), column.exact_texts().end(), text);
}

// Whether a model that compares texts byte for byte also reads `text` as MatchText does.
bool IsExactMatch(const v1::Preprocessing::Column& column, std::string_view text,
                  CellSource source) {
  // Surrounding spaces, the Unicode normal form and the spellings of a null value are the syntax of
  // a file.
  if (source == CellSource::kFile) return true;
  return source == CellSource::kString && IsExactText(column, text);
}

}  // namespace

double CellConverter::ConvertText(size_t column_index, std::string_view text, CellSource source) {
  if (!HasTextCategories(*input_, column_index))
    return IsMissingValue(text) ? GetMissingValue(column_index) : kInvalidCell;
  const v1::Preprocessing::Column& column = input_->preprocessing().columns(column_index);
  if (source == CellSource::kFile && IsMissingValue(text) &&
      NeedsUntrimmedText(column_index, TrimCell(text)) && !IsExactText(column, text)) {
    return GetMissingValue(column_index);
  }
  const double value = MatchText(column_index, text, source);
  if (column.exact_texts().empty() || value == kUnknownCategory || std::isinf(value) ||
      IsExactMatch(column, text, source)) {
    return value;
  }
  return DiffersFromUnknownCategory(*input_, column_index, value) ? kAmbiguousCell : value;
}

double CellConverter::ConvertNumber(size_t column_index, double number) {
  if (std::isnan(number) || !HasTextCategories(*input_, column_index)) return number;
  if (std::isinf(number)) return kInvalidCell;
  return ConvertText(column_index, fmt::to_string(number), CellSource::kNumber);
}

bool CellConverter::NeedsUntrimmedText(size_t column_index, std::string_view text) {
  if (!HasTextCategories(*input_, column_index)) return false;
  if (!IsMissingValue(text)) return GetCategoryIndex(column_index).trimmed_texts.contains(text);
  return std::ranges::any_of(
      input_->preprocessing().columns(column_index).exact_texts(),
      [text](std::string_view category) { return category != text && TrimCell(category) == text; });
}

bool CellConverter::IsCategory(size_t column_index, std::string_view text) {
  const double value = MatchText(column_index, text, CellSource::kFile);
  return std::isfinite(value) && value != kUnknownCategory;
}

double CellConverter::GetMissingValue(size_t column_index) {
  const auto [entry, is_new] = missing_values_by_column_.try_emplace(column_index, NAN);
  const auto has_null_value = [&](const v1::Preprocessing::Element& element) {
    return element.column_index() == column_index && element.has_null_value();
  };
  if (is_new && std::ranges::any_of(input_->preprocessing().elements(), has_null_value)) {
    entry->second = kNullCell;
  }
  return entry->second;
}

const CellConverter::CategoryIndex& CellConverter::GetCategoryIndex(size_t column_index) {
  const auto [entry, is_new] = indexes_by_column_.try_emplace(column_index);
  CategoryIndex& index = entry->second;
  const auto& categories = input_->preprocessing().columns(column_index).categories();
  for (int category_index = 0; is_new && category_index < categories.size(); ++category_index) {
    const std::string& category = categories[category_index];
    const auto [text, is_distinct] =
        index.values_by_text.emplace(NormalizeText(category), category_index);
    if (!is_distinct) text->second = kAmbiguousCell;
    if (TrimCell(category) != category) index.trimmed_texts.emplace(TrimCell(category));
    const std::string folded = FoldSpelling(category);
    index.spelling_keys.insert(MakeSpellingKey(folded));
    const std::string decimal = NormalizeDecimal(folded);
    const std::optional<double> number = ParseFiniteDecimal(decimal);
    if (!number) continue;
    ++index.counts_by_number[*number];
    // Integers are not rounded, because a neighbouring code is another category.
    const std::optional<float> rounded = ParseDecimal<float>(decimal);
    if (rounded && *rounded != *number && *number != std::round(*number)) {
      ++index.counts_by_number[*rounded];
    }
  }
  return index;
}

int CellConverter::CountEqualNumbers(size_t column_index, std::optional<double> number) {
  if (!number) return 0;
  const auto& counts = GetCategoryIndex(column_index).counts_by_number;
  const auto found = counts.find(*number);
  return found == counts.end() ? 0 : found->second;
}

double CellConverter::MatchText(size_t column_index, std::string_view text, CellSource source) {
  // The number 428 may have been parsed from the category "428" or from "428.0".
  if (source == CellSource::kNumber &&
      CountEqualNumbers(column_index, ParseDecimal<double>(text)) > 1) {
    return kAmbiguousCell;
  }
  const double category = FindCategory(*input_, column_index, text);
  if (category != kUnknownCategory) return category;
  if (!IsValidUtf8(text) || text.find(kReplacementCharacter) != std::string_view::npos) {
    return kInvalidCell;
  }
  const CategoryIndex& index = GetCategoryIndex(column_index);
  const auto found = index.values_by_text.find(NormalizeText(text));
  if (found != index.values_by_text.end()) return found->second;
  if (IsMissingValue(text)) return GetMissingValue(column_index);
  return IsUnknownCategory(column_index, text, source) ? kUnknownCategory : kAmbiguousCell;
}

bool CellConverter::IsUnknownCategory(size_t column_index, std::string_view text,
                                      CellSource source) {
  const CategoryIndex& index = GetCategoryIndex(column_index);
  const std::string folded = FoldSpelling(text);
  if (!HasLetterOrDigit(folded) || IsQueryFooter(TrimCell(text)) ||
      index.spelling_keys.contains(MakeSpellingKey(folded))) {
    return false;
  }
  // A model that was fitted on texts refuses a column of numbers or Booleans.
  const v1::Preprocessing::Column& column = input_->preprocessing().columns(column_index);
  if (source == CellSource::kNumber && !column.exact_texts().empty()) return false;
  // Otherwise such a cell is a code for one of the labels, unless the categories are codes too.
  if (folded == "true" || folded == "false") {
    return index.spelling_keys.contains("true") || index.spelling_keys.contains("false");
  }
  // Spreadsheets and data frames rewrite the category "038" as 38, "2" as 2.0 or 2,0, and "1000"
  // as 1,000.
  const std::string decimal = NormalizeDecimal(folded);
  const std::optional<double> number = ParseFiniteDecimal(decimal);
  if (number && (index.counts_by_number.empty() || IsMissingInteger(*number))) return false;
  return CountEqualNumbers(column_index, number) == 0 &&
         (source == CellSource::kNumber ||
          CountEqualNumbers(column_index, ParseGroupedInteger(decimal)) == 0);
}

}  // namespace keylease::client
