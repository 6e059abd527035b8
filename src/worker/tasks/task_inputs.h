// The ciphertexts that a task reads.
#pragma once

#include <map>
#include <string>

#include "worker/tasks/intermediate_reader.h"

namespace keylease::worker {

// A serialized v1::JobPart that has had the digest of its task's input.
struct VerifiedPart {
  // Whether `bytes` are unchanged, and those of `task`'s job.
  bool IsIntact(const v1::Task& task) const;

  Buffer bytes;
  // From ComputeHeldInputChecksum, and taken before the digest was verified.
  std::string checksum;
};

// Reads the input of `task`, which is not a held one.
Task<absl::StatusOr<VerifiedPart>> FetchStoredPart(store::ObjectStore& stores,
                                                   const v1::Task& task);

struct TaskInputs {
  // Empty if the task reads no circuit input.
  VerifiedPart part;
  Intermediates intermediates;
};

// Not copyable, because it points into itself.
class ParsedInputs {
 public:
  ParsedInputs() = default;
  ParsedInputs(const ParsedInputs&) = delete;
  ParsedInputs& operator=(const ParsedInputs&) = delete;

  // Validates the input part against the plan and the job's header. Call it once.
  absl::Status Parse(const v1::Task& task, const LoadedPlan& plan, TaskInputs inputs);

  // Null unless the value is a circuit input or comes from another task.
  const std::string* FindCiphertext(uint32_t value_index, uint32_t chunk_index) const;
  plan::ValueMap& GetBatchValues() { return intermediates_.batch_values; }

 private:
  // One of the `block_count` ciphertexts that `value` has per chunk.
  struct Block {
    const v1::EncryptedValue* value = nullptr;
    size_t block_index = 0;
    size_t block_count = 1;
  };

  v1::JobPart part_;
  Intermediates intermediates_;
  // By value index.
  std::map<uint32_t, Block> blocks_;
};

}  // namespace keylease::worker
