// The computation of one task, step by step.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "worker/keys/key_cache.h"
#include "worker/memory/workspace.h"
#include "worker/tasks/intermediate_reader.h"
#include "worker/tasks/task_schedule.h"

namespace keylease::worker {

struct TaskInputs {
  // The serialized v1::JobPart. Empty if the task reads no circuit input.
  Buffer part;
  Intermediates intermediates;
  // Belongs to a lease that outlives the execution.
  const ConstantSets* constants = nullptr;
};

struct TaskOutputs {
  // The serialized v1::JobPart. Empty unless the task has the plan's last stage.
  SerializedValue result;
  KeptValues kept_values;
};

// Performs no I/O and never blocks. Not thread-safe. The references must outlive it.
class TaskExecution : private plan::ExecutionResources {
 public:
  // `encoding_path` is for masks and for the constants that are not cached.
  TaskExecution(const v1::Task& task, const Program& program, const TaskSchedule& schedule,
                const std::atomic<bool>& is_cancelled, ckks::ParallelFor parallel_for,
                ckks::EncodingPath encoding_path);

  // Validates the input part against the plan and the job's header.
  absl::Status SetInputs(TaskInputs inputs);

  // The step that runs next. A step recurs for each chunk.
  size_t GetStepIndex() const { return step_index_; }

  // A step is three calls. The second may also take the chunks of other tasks that are at an equal
  // step with the same plan and keyset; a cancellation then does not interrupt it. `keys` is in the
  // order of Step::keys.
  absl::StatusOr<std::vector<plan::ChunkInputs>> PrepareStep();
  absl::StatusOr<std::vector<plan::ValueMap>> ExecuteStep(
      const ResidentKeys& keys, std::span<const plan::ChunkInputs> chunks);
  // Takes the results for this task's chunks.
  absl::Status FinishStep(std::span<plan::ValueMap> results);

  // Returns DATA_LOSS if the plan or the cached constants have changed in memory, in which case the
  // outputs are wrong. Call it after the last step.
  absl::Status VerifyOperands() const;

  // Requires that all steps have run.
  TaskOutputs TakeOutputs();

 private:
  // One of the `block_count` ciphertexts that `value` has per chunk.
  struct SerializedValue {
    const v1::EncryptedValue* value = nullptr;
    size_t block_index = 0;
    size_t block_count = 1;
  };

  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override;
  absl::StatusOr<SharedPlaintext> GetConstant(const v1::PlanConstant& constant) override;
  absl::Status CheckCancellation() override;

  absl::Status CreateOutputs();
  void InitializeValue(v1::EncryptedValue& value) const;
  absl::Status ParseStepInputs(const Step& step, uint32_t chunk_index);
  void ExportValues(const plan::ValueMap& values);
  absl::Status ExportResults(const plan::ValueMap& values, uint32_t record_count);
  uint32_t GetStepChunkCount() const;
  uint32_t GetChunkRecordCount(uint32_t chunk_index) const;
  absl::Status Advance();

  const v1::Task& task_;
  const Program& program_;
  const v1::Plan& plan_;
  const TaskSchedule& schedule_;
  const std::atomic<bool>& is_cancelled_;
  const ckks::Evaluator evaluator_;
  const ckks::EncodingPath encoding_path_;

  TaskInputs inputs_;
  v1::JobPart input_part_;
  // By value index, the values that are parsed chunk by chunk.
  std::map<uint32_t, SerializedValue> serialized_values_;

  size_t step_index_ = 0;
  uint32_t chunk_index_ = 0;
  const ResidentKeys* step_keys_ = nullptr;
  bool is_step_shared_ = false;
  std::vector<plan::ValueMap> chunk_values_;
  // The sums over this part's chunks.
  plan::ValueMap part_sums_;

  v1::JobPart result_;
  std::vector<v1::KeptValue> kept_values_;
  // By value index, the messages in the two members above that get its ciphertexts.
  std::multimap<uint32_t, v1::EncryptedValue*> exports_;
};

}  // namespace keylease::worker
