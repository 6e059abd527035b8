// Serializes a task's result and the values that it keeps for later tasks.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "plan/executor.h"
#include "worker/memory/catalog.h"
#include "worker/memory/value_store.h"

namespace keylease::worker {

struct TaskOutputs {
  std::vector<std::string> ListDigests() const;
  // Of `result` and `kept_values`.
  std::vector<std::string_view> ListBytes() const;

  // The serialized v1::JobPart. Empty unless the task has the plan's last stage.
  SerializedValue result;
  KeptValues kept_values;
  // Replaces both in a merged task. A member with an error has had no effect on the others.
  std::vector<absl::StatusOr<SerializedValue>> member_results;
};

SerializedValue SerializeOutput(const google::protobuf::MessageLite& message, bool computes_digest);
// For a part from plan::CreateResultPart.
absl::Status SetTargetKeyIds(const Program& program, v1::JobPart& result);

// Not thread-safe. The references must outlive it.
class OutputWriter {
 public:
  OutputWriter(const v1::Task& task, const Program& program, const ckks::Evaluator& evaluator)
      : task_(task), program_(program), evaluator_(evaluator) {}
  OutputWriter(const OutputWriter&) = delete;
  OutputWriter& operator=(const OutputWriter&) = delete;

  // Call it once, before the methods below.
  absl::Status CreateMessages();
  // Appends those of `values` that the task keeps.
  void AddKeptValues(const plan::ValueMap& values);
  // Appends one chunk of the result, or the batch's. `values` has the plan's outputs.
  absl::Status AddResults(const plan::ValueMap& values, uint32_t record_count);
  TaskOutputs TakeOutputs(bool computes_digests = true);

 private:
  const v1::Task& task_;
  const Program& program_;
  const ckks::Evaluator& evaluator_;
  v1::JobPart result_;
  std::vector<v1::KeptValue> kept_values_;
  // By value index, the messages in `kept_values_` that get its ciphertexts.
  std::multimap<uint32_t, v1::EncryptedValue*> exports_;
};

}  // namespace keylease::worker
