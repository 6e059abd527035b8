#include "bench/driver/random_records.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/preprocessing.h"

namespace keylease::bench {
namespace {

constexpr int kMaxAttemptCount = 10'000;
// One in this many cells takes each special case that its element has, such as a missing value.
constexpr size_t kSpecialCasePeriod = 10;

size_t DrawIndex(size_t count, std::mt19937_64& random) {
  return std::uniform_int_distribution<size_t>(0, count - 1)(random);
}

double DrawInRange(const v1::PlanInput& input, int element_index, std::mt19937_64& random) {
  const double value = std::uniform_real_distribution(input.minimum(element_index),
                                                      input.maximum(element_index))(random);
  const double resolution = input.resolution().empty() ? 0 : input.resolution(element_index);
  return resolution == 0 ? value : std::round(value / resolution) * resolution;
}

// A threshold or the next double above it, so that every rank occurs.
double DrawNearThreshold(const v1::Preprocessing::Ranking& ranking, std::mt19937_64& random) {
  const double threshold = ranking.thresholds(DrawIndex(ranking.thresholds_size(), random));
  if (DrawIndex(2, random) == 0) return threshold;
  return std::nextafter(threshold, std::numeric_limits<double>::infinity());
}

// A number that the element converts, before the constraint of its column.
double DrawNumber(const v1::PlanInput& input, int element_index, std::mt19937_64& random) {
  const v1::Preprocessing::Element& element = input.preprocessing().elements(element_index);
  if (!element.ranking().thresholds().empty()) return DrawNearThreshold(element.ranking(), random);
  if (const auto& knots = element.spline().knots(); !knots.empty()) {
    return std::uniform_real_distribution(knots[0], knots[knots.size() - 1])(random);
  }
  return DrawInRange(input, element_index, random);
}

double ApplyConstraint(const v1::Preprocessing::Column& column, double value) {
  if (!column.has_minimum()) return value;
  return column.is_integer()
             ? std::max(std::ceil(column.minimum()), std::floor(std::min(value, column.maximum())))
             : std::clamp(value, column.minimum(), column.maximum());
}

// A value for the column that the element reads. The column's other elements may refuse it.
double DrawCell(const v1::PlanInput& input, int element_index, std::mt19937_64& random) {
  if (!input.has_preprocessing()) return DrawInRange(input, element_index, random);
  const v1::Preprocessing::Element& element = input.preprocessing().elements(element_index);
  if (element.has_missing() && DrawIndex(kSpecialCasePeriod, random) == 0) return NAN;
  if (!element.intervals().empty() && DrawIndex(kSpecialCasePeriod, random) == 0) {
    const auto& interval = element.intervals(DrawIndex(element.intervals_size(), random));
    return std::clamp(0.0, interval.minimum(), interval.maximum());
  }
  if (const auto& values = element.encoding().values(); !values.empty()) {
    return values[DrawIndex(values.size(), random)];
  }
  return ApplyConstraint(input.preprocessing().columns(static_cast<int>(element.column_index())),
                         DrawNumber(input, element_index, random));
}

}  // namespace

absl::StatusOr<std::vector<double>> DrawRecords(const v1::PlanInput& input, size_t record_count,
                                                std::mt19937_64& random) {
  const size_t column_count = client::GetRecordColumnCount(input);
  std::vector<std::vector<int>> elements_by_column(column_count);
  for (int index = 0; index < input.minimum_size(); ++index) {
    const size_t column_index =
        input.has_preprocessing() ? input.preprocessing().elements(index).column_index() : index;
    elements_by_column[column_index].push_back(index);
  }
  std::vector<double> records(record_count * column_count);
  std::vector<double> elements(input.minimum_size());
  for (size_t offset = 0; offset < records.size(); offset += column_count) {
    const std::span<double> record(&records[offset], column_count);
    const auto draw_column = [&](size_t column_index) {
      const std::vector<int>& indexes = elements_by_column[column_index];
      if (indexes.empty()) return;
      const size_t position = indexes.size() == 1 ? 0 : DrawIndex(indexes.size(), random);
      record[column_index] = DrawCell(input, indexes[position], random);
    };
    for (size_t index = 0; index < column_count; ++index) draw_column(index);
    absl::Status last_error;
    const auto redraw_column = [&](size_t column_index, absl::Status error) {
      last_error = std::move(error);
      draw_column(column_index);
    };
    for (int attempt = 1; !client::PreprocessRecord(input, record, elements, redraw_column);
         ++attempt) {
      if (attempt < kMaxAttemptCount) continue;
      return MakeError(ErrorCode::kInvalidCircuit,
                       fmt::format("{} random records of input {} were all invalid: {}", attempt,
                                   QuoteText(input.name()), ToErrorProto(last_error).message()));
    }
  }
  return records;
}

}  // namespace keylease::bench
