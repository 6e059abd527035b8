#include "compiler/frontend/preprocessing.h"

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/ascii.h"
#include "base/identifiers.h"
#include "keylease/v1/preprocessing.pb.h"

namespace keylease::compiler {
namespace {

using Element = v1::Preprocessing::Element;

constexpr size_t kMaxColumnCount = size_t{1} << 20;
// Of one element's categories or thresholds.
constexpr size_t kMaxEntryCount = 65536;
constexpr size_t kMaxSplineDegree = 7;

class PreprocessingParser {
 public:
  explicit PreprocessingParser(CircuitNode& input) : input_(input) {}

  absl::StatusOr<v1::Preprocessing> Parse(FieldReader& fields) && {
    KL_RETURN_IF_ERROR(ParseColumns(fields));
    KL_ASSIGN_OR_RETURN(const Json* entries,
                        fields.GetArray("preprocessing", input_.length, input_.length));
    for (size_t index = 0; index < input_.length; ++index) {
      KL_RETURN_IF_ERROR(AddContext(ParseElement((*entries)[index], *result_.add_elements()),
                                    fmt::format("entry {} of \"preprocessing\"", index)));
    }
    KL_RETURN_IF_ERROR(NumberTextCategories());
    if (fields.HasField("dtype_groups")) {
      KL_ASSIGN_OR_RETURN(const Json* groups, fields.GetArray("dtype_groups", 0, kMaxEntryCount));
      for (const Json& group : *groups) {
        KL_RETURN_IF_ERROR(AddContext(ParseDtypeGroup(group), "an entry of \"dtype_groups\""));
      }
    }
    if (fields.HasField("column_constraints")) {
      KL_ASSIGN_OR_RETURN(const Json* constraints,
                          fields.GetArray("column_constraints", 0, result_.columns_size()));
      for (const Json& constraint : *constraints) {
        KL_RETURN_IF_ERROR(
            AddContext(ParseConstraint(constraint), "an entry of \"column_constraints\""));
      }
    }
    return std::move(result_);
  }

 private:
  absl::Status ParseColumns(FieldReader& fields) {
    if (fields.HasField("columns") == fields.HasField("column_count")) {
      return MakeCircuitError("\"preprocessing\" needs either \"columns\" or \"column_count\"");
    }
    size_t column_count = 0;
    if (fields.HasField("columns")) {
      KL_ASSIGN_OR_RETURN(input_.columns, fields.GetTexts("columns", kMaxColumnCount));
      for (const std::string& name : input_.columns) {
        if (column_indexes_.emplace(name, column_count++).second) continue;
        return MakeCircuitError("column {} appears twice", QuoteText(name));
      }
    } else {
      KL_ASSIGN_OR_RETURN(column_count, fields.GetCount("column_count", 1, kMaxColumnCount));
    }
    for (size_t index = 0; index < column_count; ++index) result_.add_columns();
    return absl::OkStatus();
  }

  absl::Status ParseDtypeGroup(const Json& object) {
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(object));
    v1::Preprocessing::DtypeGroup group;
    const size_t column_count = result_.columns_size();
    KL_ASSIGN_OR_RETURN(const Json* indexes, fields.GetArray("column_indexes", 1, column_count));
    for (const Json& entry : *indexes) {
      KL_ASSIGN_OR_RETURN(const uint64_t index,
                          ReadCount(entry, "a column index", 0, column_count - 1));
      group.add_column_indexes(index);
    }
    KL_ASSIGN_OR_RETURN(const std::string dtype, fields.GetText("dtype"));
    const std::string type_name = dtype.substr(0, dtype.find(" in "));
    if (type_name != "float16" && type_name != "float32" && type_name != "float64") {
      return MakeCircuitError("\"dtype\" is {}, expected float16, float32 or float64",
                              QuoteText(dtype));
    }
    group.set_dtype(dtype);
    const bool is_per_column = dtype.starts_with("float64 in anything but a column of ");
    *(is_per_column ? result_.add_column_dtype_groups() : result_.add_dtype_groups()) =
        std::move(group);
    return fields.CheckNoUnknownField();
  }

  absl::Status ParseConstraint(const Json& object) {
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(object));
    KL_ASSIGN_OR_RETURN(const size_t column_index, GetColumnIndex(fields));
    v1::Preprocessing::Column& column = *result_.mutable_columns(column_index);
    if (column.has_minimum() || !column.categories().empty()) {
      return MakeCircuitError("column index {} has text categories, or an earlier entry",
                              column_index);
    }
    KL_ASSIGN_OR_RETURN(const double minimum, fields.GetNumber("min", -kMaxNumber));
    KL_ASSIGN_OR_RETURN(const double maximum, fields.GetNumber("max", kMaxNumber));
    if (minimum > maximum) {
      return MakeCircuitError("\"min\" {} is above \"max\" {}", minimum, maximum);
    }
    KL_ASSIGN_OR_RETURN(const bool is_integer, fields.GetBoolean("integer", false));
    column.set_minimum(minimum);
    column.set_maximum(maximum);
    column.set_is_integer(is_integer);
    return fields.CheckNoUnknownField();
  }

  absl::StatusOr<size_t> GetColumnIndex(FieldReader& fields) const {
    if (input_.columns.empty()) return fields.GetCount("column", 0, result_.columns_size() - 1);
    KL_ASSIGN_OR_RETURN(const std::string name, fields.GetText("column"));
    const auto found = column_indexes_.find(name);
    if (found != column_indexes_.end()) return found->second;
    return MakeCircuitError("\"column\" is {}, which is not in \"columns\"", QuoteText(name));
  }

  absl::Status ParseElement(const Json& object, Element& element) {
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(object));
    KL_ASSIGN_OR_RETURN(const size_t column_index, GetColumnIndex(fields));
    element.set_column_index(column_index);
    if (fields.HasField("missing")) {
      KL_ASSIGN_OR_RETURN(const double missing, fields.GetNumber("missing", 0));
      KL_RETURN_IF_ERROR(CheckRange("\"missing\"", missing));
      element.set_missing(missing);
    }
    if (fields.HasField("null")) {
      KL_ASSIGN_OR_RETURN(const double null_value, fields.GetNumber("null", 0));
      KL_RETURN_IF_ERROR(CheckRange("\"null\"", null_value));
      element.set_null_value(null_value);
    }
    KL_ASSIGN_OR_RETURN(const bool rejects_null, fields.GetBoolean("rejects_null", false));
    if (rejects_null && element.has_null_value()) {
      return MakeCircuitError("\"null\" and \"rejects_null\" exclude each other");
    }
    element.set_rejects_null(rejects_null);
    KL_ASSIGN_OR_RETURN(const bool rejects_float32, fields.GetBoolean("rejects_float32", false));
    element.set_rejects_float32(rejects_float32);
    KL_ASSIGN_OR_RETURN(const bool requires_float32, fields.GetBoolean("requires_float32", false));
    if (rejects_float32 && requires_float32) {
      return MakeCircuitError("\"rejects_float32\" and \"requires_float32\" exclude each other");
    }
    element.set_requires_float32(requires_float32);
    if (fields.HasField("categories") + fields.HasField("thresholds") + fields.HasField("knots") >
        1) {
      return MakeCircuitError(R"("knots", "categories" and "thresholds" exclude each other)");
    }
    if (fields.HasField("knots")) KL_RETURN_IF_ERROR(ParseSpline(fields, element));
    if (fields.HasField("categories")) KL_RETURN_IF_ERROR(ParseEncoding(fields, element));
    if (fields.HasField("thresholds")) KL_RETURN_IF_ERROR(ParseRanking(fields, element));
    if (!codes_by_text_.contains(GetElementIndex()) && fields.HasField("missing_marker")) {
      KL_ASSIGN_OR_RETURN(const double marker, fields.GetNumber("missing_marker", 0));
      element.set_missing_marker(marker);
    }
    if (!codes_by_text_.contains(GetElementIndex()) && fields.HasField("intervals")) {
      KL_RETURN_IF_ERROR(ParseIntervals(fields, element));
    }
    return fields.CheckNoUnknownField();
  }

  absl::Status ParseIntervals(FieldReader& fields, Element& element) const {
    KL_ASSIGN_OR_RETURN(const Json* array, fields.GetArray("intervals", 0, kMaxEntryCount));
    for (const Json& entry : *array) {
      KL_ASSIGN_OR_RETURN(const std::vector<double> numbers,
                          ReadNumbers(entry, "an entry of \"intervals\"", 3));
      if (numbers.size() != 3 || numbers[0] > numbers[1]) {
        return MakeCircuitError(
            "an entry of \"intervals\" must be [minimum, maximum, value], with minimum <= maximum");
      }
      KL_RETURN_IF_ERROR(CheckRange("the value of an interval", numbers[2]));
      v1::Preprocessing::Interval& interval = *element.add_intervals();
      interval.set_minimum(numbers[0]);
      interval.set_maximum(numbers[1]);
      interval.set_value(numbers[2]);
    }
    return absl::OkStatus();
  }

  absl::Status ParseEncoding(FieldReader& fields, Element& element) {
    KL_ASSIGN_OR_RETURN(const Json* categories, fields.GetArray("categories", 1, kMaxEntryCount));
    KL_ASSIGN_OR_RETURN(const std::vector<double> codes,
                        fields.GetElementNumbers("codes", categories->size()));
    v1::Preprocessing::Encoding& encoding = *element.mutable_encoding();
    if (fields.HasField("unknown")) {
      KL_ASSIGN_OR_RETURN(const double unknown, fields.GetNumber("unknown", 0));
      KL_RETURN_IF_ERROR(CheckRange("\"unknown\"", unknown));
      encoding.set_unknown(unknown);
    }
    KL_ASSIGN_OR_RETURN(const bool is_exact, fields.GetBoolean("exact_text", false));
    std::map<double, double> codes_by_number;
    for (size_t index = 0; index < codes.size(); ++index) {
      KL_RETURN_IF_ERROR(CheckRange("an entry of \"codes\"", codes[index]));
      const Json& category = (*categories)[index];
      if (category.is_string() != categories->front().is_string()) {
        return MakeCircuitError("\"categories\" must be all texts or all numbers");
      }
      bool is_new = false;
      if (category.is_string()) {
        std::string text = category.get<std::string>();
        if (is_exact) exact_texts_by_column_[element.column_index()].insert(text);
        absl::StripAsciiWhitespace(&text);
        is_new = codes_by_text_[GetElementIndex()].emplace(text, codes[index]).second;
      } else {
        KL_ASSIGN_OR_RETURN(const double number, ReadNumber(category, "a category"));
        is_new = codes_by_number.emplace(number, codes[index]).second;
      }
      if (!is_new) {
        return MakeCircuitError("category {} repeats an earlier one, apart from surrounding spaces",
                                index);
      }
    }
    for (const auto& [number, code] : codes_by_number) {
      encoding.add_values(number);
      encoding.add_codes(code);
    }
    return absl::OkStatus();
  }

  absl::Status ParseRanking(FieldReader& fields, Element& element) const {
    KL_ASSIGN_OR_RETURN(const Json* array, fields.GetArray("thresholds", 0, kMaxEntryCount));
    auto& thresholds = *element.mutable_ranking()->mutable_thresholds();
    for (const Json& entry : *array) {
      KL_ASSIGN_OR_RETURN(*thresholds.Add(), ReadNumber(entry, "a threshold"));
    }
    if (std::ranges::adjacent_find(thresholds, std::greater_equal()) != thresholds.end()) {
      return MakeCircuitError("\"thresholds\" must be in strictly ascending order");
    }
    KL_RETURN_IF_ERROR(CheckRange("the least rank", 0));
    return CheckRange("the greatest rank", thresholds.size());
  }

  static absl::Status ParseSpline(FieldReader& fields, Element& element) {
    KL_ASSIGN_OR_RETURN(const std::vector<double> knots,
                        fields.GetNumbers("knots", kMaxEntryCount));
    if (std::ranges::adjacent_find(knots, std::greater_equal()) != knots.end()) {
      return MakeCircuitError("\"knots\" must be in strictly ascending order");
    }
    v1::Preprocessing::Spline& spline = *element.mutable_spline();
    spline.mutable_knots()->Add(knots.begin(), knots.end());
    KL_ASSIGN_OR_RETURN(const Json* polynomials,
                        fields.GetArray("polynomials", knots.size() + 1, knots.size() + 1));
    for (const Json& polynomial : *polynomials) {
      KL_ASSIGN_OR_RETURN(
          const std::vector<double> coefficients,
          ReadNumbers(polynomial, "an entry of \"polynomials\"", kMaxSplineDegree + 1));
      if (coefficients.size() != polynomials->front().size()) {
        return MakeCircuitError("the entries of \"polynomials\" must have one length");
      }
      spline.mutable_coefficients()->Add(coefficients.begin(), coefficients.end());
    }
    return absl::OkStatus();
  }

  // A column's categories are the union over the elements that read it.
  absl::Status NumberTextCategories() {
    std::map<size_t, std::map<std::string, size_t>> indexes_by_column;
    for (const auto& [element_index, codes] : codes_by_text_) {
      auto& indexes = indexes_by_column[result_.elements(element_index).column_index()];
      for (const auto& entry : codes) indexes.emplace(entry.first, 0);
    }
    for (auto& [column_index, indexes] : indexes_by_column) {
      v1::Preprocessing::Column& column = *result_.mutable_columns(column_index);
      for (auto& [text, index] : indexes) {
        index = column.categories_size();
        column.add_categories(text);
      }
      for (const std::string& text : exact_texts_by_column_[column_index]) {
        column.add_exact_texts(text);
      }
    }
    for (size_t index = 0; index < input_.length; ++index) {
      Element& element = *result_.mutable_elements(index);
      const auto indexes = indexes_by_column.find(element.column_index());
      if (indexes == indexes_by_column.end()) continue;
      if (!codes_by_text_.contains(index)) {
        return MakeCircuitError(
            "entry {} of \"preprocessing\" reads numbers from a column that has text categories",
            index);
      }
      for (const auto& [text, code] : codes_by_text_[index]) {
        element.mutable_encoding()->add_values(indexes->second.at(text));
        element.mutable_encoding()->add_codes(code);
      }
    }
    return absl::OkStatus();
  }

  size_t GetElementIndex() const { return result_.elements_size() - 1; }

  absl::Status CheckRange(std::string_view label, double value) const {
    const double minimum = input_.minimum[GetElementIndex()];
    const double maximum = input_.maximum[GetElementIndex()];
    if (value >= minimum && value <= maximum) return absl::OkStatus();
    return MakeCircuitError("{} is {}, which is outside the element's range [{}, {}]", label, value,
                            minimum, maximum);
  }

  CircuitNode& input_;
  v1::Preprocessing result_;
  std::map<std::string, size_t> column_indexes_;
  // By the index of each element that has text categories.
  std::map<size_t, std::map<std::string, double>> codes_by_text_;
  std::map<size_t, std::set<std::string>> exact_texts_by_column_;
};

}  // namespace

absl::Status ParsePreprocessing(FieldReader& fields, CircuitNode& input) {
  if (input.is_complex) return MakeCircuitError("a complex input cannot have \"preprocessing\"");
  KL_ASSIGN_OR_RETURN(v1::Preprocessing preprocessing, PreprocessingParser(input).Parse(fields));
  input.preprocessing = std::make_shared<const v1::Preprocessing>(std::move(preprocessing));
  return absl::OkStatus();
}

}  // namespace keylease::compiler
