// Reads and verifies the intermediate values that a task consumes.
#pragma once

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "plan/executor.h"
#include "worker/value_store.h"

namespace keylease::worker {

struct Intermediates {
  // Still serialized, by value index.
  std::map<uint32_t, v1::EncryptedValue> chunk_values;
  // Summed over their sources.
  plan::ValueMap batch_values;
  // The sources that could not be read, or whose values failed verification.
  std::vector<uint64_t> missing_task_ids;
};

// Thread-safe.
class IntermediateReader {
 public:
  // Sources at `own_address` are read from `values`.
  IntermediateReader(const Environment& environment, const ValueStore& values,
                     std::string own_address)
      : environment_(environment), values_(values), own_address_(std::move(own_address)) {}

  // Blocks. Returns UNAVAILABLE if a source is missing, and INVALID_ARGUMENT unless each sum over
  // the batch gets every part exactly once.
  absl::Status Read(const v1::Task& task, const Program& program,
                    const std::atomic<bool>& is_cancelled, Intermediates& intermediates) const;

 private:
  absl::StatusOr<v1::KeptValue> ReadValue(const v1::Task& task, const Program& program,
                                          const v1::IntermediateSource& source,
                                          uint32_t value_index) const;

  const Environment& environment_;
  const ValueStore& values_;
  const std::string own_address_;
};

}  // namespace keylease::worker
