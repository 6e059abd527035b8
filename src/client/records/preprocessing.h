// Turns a record, as the user has it, into the elements that are encrypted: applies the input's
// declared preprocessing, checks the ranges, and snaps values to their resolution. Nothing else
// changes a value before encryption.
//
// A record is one number per column. NaN is a missing value. In a column of text categories, the
// number is the result of CellConverter.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "client/records/records.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// Stands for a text that is none of its column's categories.
inline constexpr double kUnknownCategory = -1;
// These make a record invalid, even if its column has `unknown`. The first stands for a cell that
// cannot be decoded, and the second for one that may or may not be a category or a missing value.
inline constexpr double kInvalidCell = std::numeric_limits<double>::infinity();
inline constexpr double kAmbiguousCell = -kInvalidCell;
// The NaN that stands for Python's None, or for a null of Polars or Arrow. It is a missing value
// unless an element has "null" or "rejects_null".
inline constexpr double kNullCell = std::bit_cast<double>(uint64_t{0x7ff8'0000'0000'0001});

// The least integers of 32 and 64 bits, in which R stores an integer NA and NumPy stores NaT. They
// are invalid in every column, unless an element has them as a marker or a category.
inline constexpr std::array<double, 2> kMissingIntegers = {-0x1p31, -0x1p63};

inline bool IsMissingInteger(double value) {
  return value == kMissingIntegers[0] || value == kMissingIntegers[1];
}

// The numbers in one record. With preprocessing, it may differ from the count of elements.
size_t GetRecordColumnCount(const v1::PlanInput& input);

// By column, whether an element reads it or it has a constraint.
std::vector<bool> FindUsedColumns(const v1::PlanInput& input);

// Whether `element` has `value`, which is not NaN, as a category, as a marker or in an interval.
bool DeclaresValue(const v1::Preprocessing::Element& element, double value);

bool HasTextCategories(const v1::PlanInput& input, size_t column_index);

// Returns the number that stands for `text`, whose surrounding spaces are ignored, or
// kUnknownCategory. Requires HasTextCategories. Users' cells go through CellConverter instead.
double FindCategory(const v1::PlanInput& input, size_t column_index, std::string_view text);

// Whether kUnknownCategory is invalid in the column, or gives other elements than `value` does.
bool DiffersFromUnknownCategory(const v1::PlanInput& input, size_t column_index, double value);

// Receives INVALID_INPUT or INPUT_OUT_OF_RANGE, with a message that does not locate the value.
using InvalidValueHandler = absl::FunctionRef<void(size_t column_index, absl::Status error)>;

// Fills `elements`, which has one number per entry of `input.minimum`. Returns whether `record` is
// valid.
bool PreprocessRecord(const v1::PlanInput& input, std::span<const double> record,
                      std::span<double> elements, InvalidValueHandler handle_invalid_value);

// Returns a source of the elements of `source`'s records, which fails at the first invalid value.
// `input` must outlive it.
std::shared_ptr<RecordSource> MakePreprocessedSource(const v1::PlanInput& input,
                                                     std::shared_ptr<RecordSource> source);

// Returns the elements of row-major `records`, or the error of the first invalid value.
absl::StatusOr<std::vector<double>> PreprocessRecords(const v1::PlanInput& input,
                                                      std::span<const double> records);

}  // namespace keylease::client
