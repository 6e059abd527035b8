// The estimate by which the compiler compares the plans of one circuit.
#pragma once

#include <cstdint>

#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// What the gateway, the stores and the worker spend on a byte of input or result.
inline constexpr double kPayloadByteMicroseconds = 0.012;

// The batch size that a plan should suit. `record_count` is zero if it is unknown.
constexpr uint64_t GetPlannedRecordCount(uint64_t record_count) {
  constexpr uint64_t kDefaultRecordCount = 256;
  return record_count == 0 ? kDefaultRecordCount : record_count;
}

// The time that all servers spend on such a batch under `plan`.
double EstimateJobMicroseconds(const v1::Plan& plan, uint64_t record_count,
                               double byte_microseconds = kPayloadByteMicroseconds);

}  // namespace keylease::compiler
