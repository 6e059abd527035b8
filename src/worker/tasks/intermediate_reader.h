// Reads and verifies the intermediate values that a task consumes.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "plan/executor.h"
#include "worker/memory/catalog.h"
#include "worker/memory/value_store.h"

namespace keylease::worker {

struct Intermediates {
  // Still serialized, by value index.
  std::map<uint32_t, v1::EncryptedValue> chunk_values;
  // Summed over their sources.
  plan::ValueMap batch_values;
};

class IntermediateReader {
 public:
  // Sources on the worker `own_name` are read from `values`.
  IntermediateReader(const Environment& environment, ValueStore& values, std::string own_name)
      : environment_(environment), values_(values), own_name_(std::move(own_name)) {}

  // Returns UNAVAILABLE and adds the source to `result.missing_task_ids` if a value cannot be read
  // or fails verification. Returns INVALID_ARGUMENT unless each sum over the batch gets every part
  // exactly once. `owner` keeps `task`, `program` and `intermediates` allocated and charged.
  Task<absl::Status> Read(Lease owner, const v1::Task& task, const Program& program,
                          Intermediates& intermediates, v1::TaskResult& result);

 private:
  // Adds one value to `intermediates`, and returns the index of the part that has produced it.
  Task<absl::StatusOr<uint32_t>> ReadValue(Lease owner, const v1::Task& task,
                                           const Program& program,
                                           const v1::IntermediateSource& source,
                                           uint32_t value_index, Intermediates& intermediates);

  const Environment& environment_;
  ValueStore& values_;
  const std::string own_name_;
};

}  // namespace keylease::worker
