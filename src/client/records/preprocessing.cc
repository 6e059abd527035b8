#include "client/records/preprocessing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/ascii.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/column_matching.h"
#include "compiler/frontend/exact_arithmetic.h"

namespace keylease::client {
namespace {

using Element = v1::Preprocessing::Element;

bool IsNullCell(double value) {
  return std::bit_cast<uint64_t>(value) == std::bit_cast<uint64_t>(kNullCell);
}

double EvaluateSpline(const v1::Preprocessing::Spline& spline, double value) {
  const auto& knots = spline.knots();
  const auto piece_index = static_cast<int>(std::ranges::upper_bound(knots, value) - knots.begin());
  const double offset = value - knots[std::max(piece_index - 1, 0)];
  const int term_count = spline.coefficients_size() / (knots.size() + 1);
  double sum = 0;
  for (int degree = term_count; degree-- > 0;) {
    sum = sum * offset + spline.coefficients(piece_index * term_count + degree);
  }
  return sum;
}

// Of a value's magnitude, or of 1 if that is larger.
constexpr double kMaxSnapDistance = 1e-12;

// Returns NaN for an invalid value.
double ComputeElement(const Element& element, double value) {
  if (IsNullCell(value) && element.rejects_null()) return NAN;
  if (IsNullCell(value) && element.has_null_value()) return element.null_value();
  if (std::isnan(value) || (element.has_missing_marker() && value == element.missing_marker())) {
    return element.has_missing() ? element.missing() : NAN;
  }
  if (std::isinf(value)) return NAN;
  for (const v1::Preprocessing::Interval& interval : element.intervals()) {
    if (value >= interval.minimum() && value <= interval.maximum()) return interval.value();
  }
  if (element.has_ranking()) {
    const auto& thresholds = element.ranking().thresholds();
    return std::ranges::lower_bound(thresholds, value) - thresholds.begin();
  }
  if (element.has_spline()) return EvaluateSpline(element.spline(), value);
  if (!element.has_encoding()) return value;
  const v1::Preprocessing::Encoding& encoding = element.encoding();
  const auto found = std::ranges::lower_bound(encoding.values(), value);
  if (found != encoding.values().end() && *found == value) {
    return encoding.codes(found - encoding.values().begin());
  }
  return encoding.has_unknown() ? encoding.unknown() : NAN;
}

// Whether an element of the column has the number `value` as a category or a marker.
bool IsDeclaredValue(const v1::PlanInput& input, size_t column_index, double value) {
  return std::ranges::any_of(input.preprocessing().elements(), [&](const Element& element) {
    return element.column_index() == column_index && DeclaresValue(element, value);
  });
}

// The checks of a cell that do not depend on the elements which are derived from it.
bool IsValidCell(const v1::PlanInput& input, size_t column_index, double value) {
  bool is_valid = !IsMissingInteger(value);
  if (input.has_preprocessing()) {
    const v1::Preprocessing::Column& column = input.preprocessing().columns(column_index);
    if (column.has_minimum() && !std::isnan(value)) {
      is_valid &= value >= column.minimum() && value <= column.maximum() &&
                  (!column.is_integer() || value == std::floor(value));
    }
  }
  return is_valid || IsDeclaredValue(input, column_index, value);
}

absl::Status MakeRangeError(const v1::PlanInput& input, double value, double minimum,
                            double maximum) {
  const std::string name = QuoteText(input.name());
  if (std::isinf(value)) {
    return MakeError(ErrorCode::kInputOutOfRange,
                     fmt::format("the value of input {} is not a finite number", name));
  }
  return MakeError(ErrorCode::kInputOutOfRange,
                   fmt::format("{} is outside the range [{}, {}] of input {}; correct the value, "
                               "or widen the range and register the circuit again",
                               value, minimum, maximum, name));
}

// Requires that IsValidCell is false.
absl::Status MakeCellError(const v1::PlanInput& input, size_t column_index, double value) {
  if (IsMissingInteger(value)) {
    return MakeError(
        ErrorCode::kInputOutOfRange,
        fmt::format("{:.0f} in input {} is no number, but an integer NA of R or a NaT; "
                    "pass a missing value as NaN, in a column of doubles",
                    value, QuoteText(input.name())));
  }
  const v1::Preprocessing::Column& column = input.preprocessing().columns(column_index);
  if (value < column.minimum() || value > column.maximum()) {
    return MakeRangeError(input, value, column.minimum(), column.maximum());
  }
  return MakeError(ErrorCode::kInvalidInput,
                   fmt::format("{} is not an integer, which input {} requires in this column",
                               value, QuoteText(input.name())));
}

// Returns NaN for an invalid value.
double SnapElement(const v1::PlanInput& input, int index, double value) {
  const double minimum = input.minimum(index);
  const double maximum = input.maximum(index);
  const double resolution = input.resolution().empty() ? 0 : input.resolution(index);
  if (resolution == 0) return value >= minimum && value <= maximum ? value : NAN;
  const double multiple = std::round(value / resolution) * resolution;
  const double tolerance = compiler::kResolutionTolerance * resolution;
  if (!(multiple >= minimum - tolerance && multiple <= maximum + tolerance)) return NAN;
  // The product may exceed a limit by its rounding error, as 3 * 0.1 exceeds 0.3.
  const double snapped = std::clamp(multiple, minimum, maximum);
  // The error bound covers this distance, and a comparison reads the multiple.
  const double max_distance =
      std::min({tolerance, compiler::kMaxRelativeSnapError * std::max(-minimum, maximum),
                kMaxSnapDistance * std::max(1.0, std::abs(value))});
  return std::abs(value - snapped) <= max_distance ? snapped : NAN;
}

// Returns the double nearest to the multiple of the resolution that `value` must be instead.
std::optional<double> FindRequiredMultiple(const v1::SnapRestriction& restriction, double value) {
  if (!(value >= restriction.minimum() && value <= restriction.maximum())) return std::nullopt;
  const double resolution = restriction.resolution();
  const double count = std::round(value / resolution);
  const double distance = std::abs(value - count * resolution);
  if (!(distance <= compiler::kResolutionTolerance * resolution) ||
      (distance == 0 && restriction.allows_products())) {
    return std::nullopt;
  }
  const auto multiple = static_cast<double>(count * compiler::ReadWrittenNumber(resolution).value);
  return value == multiple ? std::nullopt : std::optional(multiple);
}

std::string FormatCategories(const v1::PlanInput& input, const Element& element) {
  const auto& texts = input.preprocessing().columns(element.column_index()).categories();
  std::vector<std::string> names;
  for (const double value : element.encoding().values()) {
    names.push_back(texts.empty() ? fmt::format("{}", value) : texts[static_cast<int>(value)]);
  }
  return FormatColumnNames(names);
}

// `value` is that of the column which the element at `index` reads.
absl::Status MakeValueError(const v1::PlanInput& input, int index, double value) {
  const Element& element = input.has_preprocessing() ? input.preprocessing().elements(index)
                                                     : Element::default_instance();
  const std::string name = QuoteText(input.name());
  if (IsNullCell(value) && element.rejects_null()) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("the value of input {} is None or null, which its model reads as "
                                 "an unknown category; pass NaN for a missing value",
                                 name));
  }
  if (std::isnan(value) || (element.has_missing_marker() && value == element.missing_marker())) {
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("the value of input {} is missing (NaN); fill it in or remove the record",
                    name));
  }
  if (std::isinf(value) && HasTextCategories(input, element.column_index())) {
    return MakeError(
        ErrorCode::kInvalidInput,
        value == kAmbiguousCell
            ? fmt::format(
                  "the value resembles a category, a code or a missing value of input {}, but "
                  "may be an unknown category; pass {} for a missing value, or exactly one "
                  "of the texts {}",
                  name, element.rejects_null() ? "NaN" : "None or NaN",
                  FormatCategories(input, element))
            : fmt::format("the value of input {} is neither a finite number nor correctly decoded "
                          "UTF-8 text, so it is not a category",
                          name));
  }
  if (element.has_encoding()) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("the value is not a category of input {}, which has {}", name,
                                 FormatCategories(input, element)));
  }
  if (element.has_spline() && !std::isinf(value)) value = ComputeElement(element, value);
  if (value >= input.minimum(index) && value <= input.maximum(index)) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("{} is not a multiple of the resolution {} of input {}; round the "
                                 "value, or declare a finer resolution",
                                 value, input.resolution(index), name));
  }
  return MakeRangeError(input, value, input.minimum(index), input.maximum(index));
}

class PreprocessedSource final : public RecordSource {
 public:
  PreprocessedSource(const v1::PlanInput& input, std::shared_ptr<RecordSource> source)
      : input_(input), source_(std::move(source)), record_(GetRecordColumnCount(input)) {}

  absl::Status Rewind(size_t /*column_count*/) override { return source_->Rewind(record_.size()); }

  absl::StatusOr<bool> ReadRecord(std::span<double> values) override {
    KL_ASSIGN_OR_RETURN(const bool has_record, source_->ReadRecord(record_));
    absl::Status first_error;
    const auto keep_first_error = [&](size_t column_index, const absl::Status& error) {
      if (first_error.ok()) first_error = AddContext(error, DescribeValue(column_index));
    };
    if (!has_record || PreprocessRecord(input_, record_, values, keep_first_error)) {
      return has_record;
    }
    return first_error;
  }

  std::string DescribeValue(size_t column_index) const override {
    return source_->DescribeValue(column_index);
  }

 private:
  const v1::PlanInput& input_;
  const std::shared_ptr<RecordSource> source_;
  std::vector<double> record_;
};

}  // namespace

size_t GetRecordColumnCount(const v1::PlanInput& input) {
  return input.has_preprocessing() ? input.preprocessing().columns_size() : input.minimum_size();
}

std::vector<bool> FindUsedColumns(const v1::PlanInput& input) {
  std::vector<bool> is_used(GetRecordColumnCount(input), !input.has_preprocessing());
  for (const Element& element : input.preprocessing().elements()) {
    is_used[element.column_index()] = true;
  }
  for (int index = 0; index < input.preprocessing().columns_size(); ++index) {
    if (input.preprocessing().columns(index).has_minimum()) is_used[index] = true;
  }
  return is_used;
}

bool DeclaresValue(const Element& element, double value) {
  const auto contains_value = [value](const v1::Preprocessing::Interval& interval) {
    return value >= interval.minimum() && value <= interval.maximum();
  };
  return (element.has_missing_marker() && value == element.missing_marker()) ||
         std::ranges::any_of(element.intervals(), contains_value) ||
         std::ranges::binary_search(element.encoding().values(), value);
}

bool HasTextCategories(const v1::PlanInput& input, size_t column_index) {
  return input.has_preprocessing() &&
         !input.preprocessing().columns(column_index).categories().empty();
}

double FindCategory(const v1::PlanInput& input, size_t column_index, std::string_view text) {
  const auto& categories = input.preprocessing().columns(column_index).categories();
  std::string category(text);
  absl::StripAsciiWhitespace(&category);
  const auto found = std::lower_bound(categories.begin(), categories.end(), category);
  return found != categories.end() && *found == category ? found - categories.begin()
                                                         : kUnknownCategory;
}

bool DiffersFromUnknownCategory(const v1::PlanInput& input, size_t column_index, double value) {
  // An invalid element is NaN, which equals nothing.
  return std::ranges::any_of(input.preprocessing().elements(), [&](const Element& element) {
    return element.column_index() == column_index &&
           ComputeElement(element, value) != ComputeElement(element, kUnknownCategory);
  });
}

bool PreprocessRecord(const v1::PlanInput& input, std::span<const double> record,
                      std::span<double> elements, InvalidValueHandler handle_invalid_value) {
  const bool has_preprocessing = input.has_preprocessing();
  bool has_valid_cells = true;
  for (size_t index = 0; index < record.size(); ++index) {
    if (IsValidCell(input, index, record[index])) continue;
    has_valid_cells = false;
    handle_invalid_value(index, MakeCellError(input, index, record[index]));
  }
  std::optional<size_t> invalid_column_index;
  for (int index = 0; index < input.minimum_size(); ++index) {
    const Element* element = has_preprocessing ? &input.preprocessing().elements(index) : nullptr;
    const size_t column_index = element != nullptr ? element->column_index() : index;
    const double value = record[column_index];
    elements[index] =
        SnapElement(input, index, element != nullptr ? ComputeElement(*element, value) : value);
    // The elements of a one-hot encoding are adjacent, and give one error.
    if (!std::isnan(elements[index]) || invalid_column_index == column_index) continue;
    invalid_column_index = column_index;
    if (!IsValidCell(input, column_index, value)) continue;
    handle_invalid_value(column_index, MakeValueError(input, index, value));
  }
  if (!has_valid_cells || invalid_column_index) return false;
  for (const v1::SnapRestriction& restriction : input.snap_restrictions()) {
    const double value = record[restriction.column_index()];
    const std::optional<double> multiple = FindRequiredMultiple(restriction, value);
    if (!multiple) continue;
    handle_invalid_value(
        restriction.column_index(),
        MakeError(ErrorCode::kInvalidInput,
                  fmt::format("{} misses the multiple {} of the resolution of input {} by a "
                              "rounding error, and a threshold of the circuit may lie between the "
                              "two; round the value",
                              value, *multiple, QuoteText(input.name()))));
    return false;
  }
  return true;
}

std::shared_ptr<RecordSource> MakePreprocessedSource(const v1::PlanInput& input,
                                                     std::shared_ptr<RecordSource> source) {
  return std::make_shared<PreprocessedSource>(input, std::move(source));
}

absl::StatusOr<std::vector<double>> PreprocessRecords(const v1::PlanInput& input,
                                                      std::span<const double> records) {
  const size_t column_count = GetRecordColumnCount(input);
  const size_t element_count = input.minimum_size();
  PreprocessedSource source(
      input,
      MakeMatrixSource(records, column_count, {input.columns().begin(), input.columns().end()}));
  KL_RETURN_IF_ERROR(source.Rewind(element_count));
  std::vector<double> elements(records.size() / column_count * element_count);
  for (size_t offset = 0; offset < elements.size(); offset += element_count) {
    KL_RETURN_IF_ERROR(source.ReadRecord({elements.data() + offset, element_count}).status());
  }
  return elements;
}

}  // namespace keylease::client
