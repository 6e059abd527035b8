#include "compiler/passes/packing.h"

#include <fmt/format.h>

#include <cmath>

#include "base/identifiers.h"
#include "base/status.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

absl::Status CheckRecord(const v1::PlanInput& input, const double* record, uint64_t record_index) {
  for (int column = 0; column < input.minimum_size(); ++column) {
    const double value = record[column];
    if (value >= input.minimum(column) && value <= input.maximum(column)) continue;
    return MakeError(
        ErrorCode::kInputOutOfRange,
        fmt::format("input {}, record {}, column {}: {} is outside the declared range [{}, {}]",
                    QuoteText(input.name()), record_index + 1,
                    column < input.columns_size() ? QuoteText(input.columns(column))
                                                  : std::to_string(column + 1),
                    value, input.minimum(column), input.maximum(column)));
  }
  return absl::OkStatus();
}

// Adds the record's position p to slots[p * stride].
void AddRecord(const v1::PlanInput& input, const double* record, size_t stride,
               std::complex<double>* slots) {
  for (size_t index = 0; index < input.length(); ++index) {
    const std::complex<double> element =
        input.is_complex() ? std::complex(record[2 * index], record[2 * index + 1]) : record[index];
    slots[index % input.period() * stride] +=
        (index < input.period() ? element : std::complex(0.0, element.real())) *
        input.packing_factors(index);
  }
}

}  // namespace

absl::Status CheckChunkRecords(const v1::Plan& plan, const v1::PlanInput& input,
                               std::span<const double> records, uint64_t first_record_index) {
  const size_t column_count = input.minimum_size();
  const size_t record_count = records.size() / column_count;
  if (record_count == 0 || record_count > plan.records_per_chunk() ||
      records.size() % column_count != 0) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("input {} has {} numbers, but a chunk takes 1 to {} records of {}",
                                 QuoteText(input.name()), records.size(), plan.records_per_chunk(),
                                 column_count));
  }
  for (size_t index = 0; index < record_count; ++index) {
    KL_RETURN_IF_ERROR(
        CheckRecord(input, &records[index * column_count], first_record_index + index));
  }
  return absl::OkStatus();
}

std::vector<std::complex<double>> PackRecord(const v1::PlanInput& input,
                                             std::span<const double> record) {
  std::vector<std::complex<double>> slots(input.period());
  AddRecord(input, record.data(), 1, slots.data());
  return slots;
}

absl::StatusOr<std::vector<std::complex<double>>> PackInput(
    const v1::Plan& plan, const v1::PlanInput& input, std::span<const double> records,
    uint64_t first_record_index, std::optional<plan::RecordRange> range) {
  KL_RETURN_IF_ERROR(CheckChunkRecords(plan, input, records, first_record_index));
  const size_t column_count = input.minimum_size();
  const size_t record_count = records.size() / column_count;
  const uint32_t capacity = plan::GetRecordCapacity(plan);
  const auto [offset, width] = range.value_or(plan::RecordRange{0, capacity});
  if (uint64_t{offset} + width > capacity || width < record_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("a range of width {} at offset {} does not hold {} records within "
                                 "the capacity {}",
                                 width, offset, record_count, capacity));
  }
  const std::span<const double> known_answer =
      GetChunkKnownAnswer(plan, input, first_record_index / plan.records_per_chunk());
  std::vector<std::complex<double>> slots(ckks::GetSlotCount(plan.parameters()));
  for (size_t index = 0; index < width; ++index) {
    AddRecord(input, index < record_count ? &records[index * column_count] : known_answer.data(),
              capacity, &slots[offset + index]);
  }
  if (plan.has_record_ranges()) {
    const auto subtrahends = PackRecord(input, plan::GetKnownAnswer(input, 0));
    for (size_t position = 0; position < subtrahends.size(); ++position) {
      for (std::complex<double>& slot :
           std::span(slots).subspan(position * capacity + offset, width)) {
        slot -= subtrahends[position];
      }
      for (size_t index = width; plan::RepeatsRanges(plan) && index < capacity; ++index) {
        slots[position * capacity + index] = slots[position * capacity + index - width];
      }
    }
  }
  const size_t period_slots = input.period() * capacity;
  for (size_t slot = period_slots; slot < slots.size(); ++slot) {
    slots[slot] = slots[slot - period_slots];
  }
  return slots;
}

std::vector<std::complex<double>> UnpackOutput(const v1::Plan& plan, const v1::PlanOutput& output,
                                               std::span<const std::complex<double>> slots,
                                               size_t record_index) {
  const size_t capacity = plan::GetRecordCapacity(plan);
  const size_t lane_slot_count = output.lane_period() * capacity;
  std::vector<std::complex<double>> elements(output.length());
  for (size_t index = 0; index < elements.size(); ++index) {
    const size_t slot = index * capacity + record_index;
    if (output.lane_weights().empty()) elements[index] = slots[slot];
    for (int lane = 0; lane < output.lane_weights_size(); ++lane) {
      elements[index] += output.lane_weights(lane) * slots[slot + lane * lane_slot_count];
    }
  }
  return elements;
}

void SubtractKnownAnswers(const v1::PlanOutput& output, uint64_t chunk_count,
                          std::span<std::complex<double>> elements) {
  const uint64_t answer_count = output.known_answer_size() / output.minimum_size();
  for (uint64_t answer_index = 0; answer_index < answer_count; ++answer_index) {
    const std::span<const double> answer = plan::GetKnownAnswer(output, answer_index);
    const uint64_t use_count = (chunk_count + answer_count - 1 - answer_index) / answer_count;
    for (size_t index = 0; index < answer.size(); ++index) {
      elements[index] -= std::complex(0.0, use_count * answer[index]);
    }
  }
}

double RoundOutput(const v1::PlanOutput& output, double value) {
  const double grid = output.rounding_grid();
  const double multiple = std::round(value / grid);
  // Dividing by an exact integer gives the double nearest to the decimal. Adding 0 removes the
  // sign of a negative zero.
  const double divisor = std::round(1 / grid);
  return (std::abs(divisor * grid - 1) < 0x1p-50 ? multiple / divisor : multiple * grid) + 0.0;
}

void ApplySoftmax(std::span<double> columns) {
  const double largest = std::ranges::max(columns);
  double sum = 0;
  for (double& column : columns) sum += column = std::exp(2 * (column - largest));
  for (double& column : columns) column /= sum;
}

}  // namespace keylease::compiler
