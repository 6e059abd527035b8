// The ciphertexts that a task reads.
#pragma once

#include <map>
#include <string>

#include "worker/tasks/intermediate_reader.h"

namespace keylease::worker {

struct TaskInputs {
  // The serialized v1::JobPart. Empty if the task reads no circuit input.
  Buffer part;
  Intermediates intermediates;
};

// Whether `bytes` have the SHA-256 of `task.input()`, or its checksum if that is a held input.
bool MatchesInputDigest(const v1::Task& task, std::string_view bytes);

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
