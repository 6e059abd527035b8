// Conversion between records and the slots of one chunk. plan.proto describes the layout.
#pragma once

#include <complex>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/plan.pb.h"
#include "plan/merge/record_range.h"
#include "plan/plan.h"

namespace keylease::compiler {

// `records` holds 1 to `records_per_chunk` records, one after another. Returns INPUT_OUT_OF_RANGE
// for a number that is outside its declared range or not finite. `first_record_index` is that of
// the chunk's first record in the batch.
absl::Status CheckChunkRecords(const v1::Plan& plan, const v1::PlanInput& input,
                               std::span<const double> records, uint64_t first_record_index);

// The known answer in the unused indices of a job's range. `plan` is the job's, also for a port of
// its merged plans.
template <typename Port>
std::span<const double> GetChunkKnownAnswer(const v1::Plan& plan, const Port& port,
                                            uint64_t chunk_index) {
  return plan::GetKnownAnswer(port, chunk_index + plan.has_record_ranges());
}

// The slots of one record index, one per position of the input's period.
std::vector<std::complex<double>> PackRecord(const v1::PlanInput& input,
                                             std::span<const double> record);

// Checks the records, and returns all slots of one chunk, to be encoded at `input.scale()`. The
// chunk's known answer fills the unused indices of `range`, which only a plan with RecordRanges
// takes. Without it, the range is the whole capacity.
absl::StatusOr<std::vector<std::complex<double>>> PackInput(
    const v1::Plan& plan, const v1::PlanInput& input, std::span<const double> records,
    uint64_t first_record_index = 0, std::optional<plan::RecordRange> range = {});

// Returns the `output.length()` elements of one record from all decoded slots of a chunk. The
// row of a per-batch plan has `record_index` 0. In other plans, each index that the batch did not
// use holds the known answer.
std::vector<std::complex<double>> UnpackOutput(const v1::Plan& plan, const v1::PlanOutput& output,
                                               std::span<const std::complex<double>> slots,
                                               size_t record_index);

// Leaves only the error in the imaginary parts of a per-batch output, if it is the sum of all
// `chunk_count` chunks.
void SubtractKnownAnswers(const v1::PlanOutput& output, uint64_t chunk_count,
                          std::span<std::complex<double>> elements);

// Rounds to the nearest multiple of `output.rounding_grid()`. The result prints in few digits.
double RoundOutput(const v1::PlanOutput& output, double value);

// Turns one record's columns of an output with `applies_softmax` into its result.
void ApplySoftmax(std::span<double> columns);

}  // namespace keylease::compiler
