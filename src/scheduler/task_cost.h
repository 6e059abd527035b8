// The costs of a task that a plan's estimate of its arithmetic omits.
#pragma once

#include <cstdint>

namespace keylease::scheduler {

// The least cost of a chunk whose inputs and outputs have `wire_bytes`. A plan may estimate no
// arithmetic at all, and work without a cost would neither advance ranks nor count as a backlog.
inline double GetMinChunkSeconds(uint64_t wire_bytes) {
  constexpr double kOverheadSeconds = 50e-6;
  constexpr double kSecondsPerByte = 1e-9;
  return kOverheadSeconds + kSecondsPerByte * wire_bytes;
}

// The time in which a healthy worker reads a plan or an intermediate value of `wire_bytes`.
inline double GetReadSeconds(uint64_t wire_bytes) {
  constexpr double kRoundTripSeconds = 1e-3;
  constexpr double kSecondsPerByte = 10e-9;
  return kRoundTripSeconds + kSecondsPerByte * wire_bytes;
}

}  // namespace keylease::scheduler
