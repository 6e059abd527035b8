// Flips one bit in a buffer of an operation, in a child process. For a process with one thread.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "absl/status/statusor.h"

namespace keylease::test {

// Its random bytes are the same in every call.
using Operation = std::function<absl::StatusOr<std::string>()>;

// Flips can reach every ckks::Block, and what `new` allocates in at least 512 bytes from now on.
void TrackHeapBuffers();

struct CleanRun {
  absl::StatusOr<std::string> output;
  uint64_t allocation_count = 0;
};
CleanRun RunWithoutFlip(const Operation& operation);

// Flips a random bit of a random buffer at a random one of the operation's allocations. For an even
// `seed`, the buffer is one that the operation has allocated. Returns no value if the operation
// has failed or crashed.
std::optional<std::string> RunWithFlip(const Operation& operation, uint64_t allocation_count,
                                       uint64_t seed);

}  // namespace keylease::test
