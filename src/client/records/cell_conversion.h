// Converts cells to the numbers of a record (see preprocessing.h). The command line, the C++
// library and Python all use it, so that a cell has one meaning.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>

#include "keylease/v1/plan.pb.h"

namespace keylease::client {

enum class CellSource {
  // A cell of a CSV file, which has neither types nor a null value.
  kFile,
  // A string of a program.
  kString,
  // The decimal text of a program's number.
  kNumber,
};

// Not thread-safe.
class CellConverter {
 public:
  // `input` must outlive the converter.
  explicit CellConverter(const v1::PlanInput& input) : input_(&input) {}

  // Returns the index of a category, kUnknownCategory, NaN for a missing value, kInvalidCell or
  // kAmbiguousCell. The last is for another spelling of a category, a code in a column of labels,
  // and a text without a letter or digit. In a column of numbers, every text but a missing value is
  // kInvalidCell.
  double ConvertText(size_t column_index, std::string_view text, CellSource source);
  // In a column of text categories, `number` matches the text that a CSV file has for it.
  double ConvertNumber(size_t column_index, double number);
  // Whether the trimmed `text` of a file would be another category with its spaces.
  bool NeedsUntrimmedText(size_t column_index, std::string_view text);
  // Whether `text` is one of the column's categories. Requires HasTextCategories.
  bool IsCategory(size_t column_index, std::string_view text);

 private:
  // For the cells that equal no category byte for byte.
  struct CategoryIndex {
    // Of the categories that have a Unicode space at an end.
    std::set<std::string, std::less<>> trimmed_texts;
    // Of each category, by MakeSpellingKey.
    std::set<std::string> spelling_keys;
    // By NormalizeText. kAmbiguousCell if several categories share the key.
    std::unordered_map<std::string, double> values_by_text;
    // By the value of categories such as "038" and "2.50", in double and in single precision: how
    // many have it.
    std::unordered_map<double, int> counts_by_number;
  };

  // A text that spells a missing value is a null cell if the column has a value for those.
  double GetMissingValue(size_t column_index);
  const CategoryIndex& GetCategoryIndex(size_t column_index);
  // The number of categories that have the value `number`. Zero without a number.
  int CountEqualNumbers(size_t column_index, std::optional<double> number);
  // Whether `text`, which is no category and no missing value, cannot be another form of one.
  bool IsUnknownCategory(size_t column_index, std::string_view text, CellSource source);
  double MatchText(size_t column_index, std::string_view text, CellSource source);

  const v1::PlanInput* input_;
  std::map<size_t, CategoryIndex> indexes_by_column_;
  std::map<size_t, double> missing_values_by_column_;
};

}  // namespace keylease::client
