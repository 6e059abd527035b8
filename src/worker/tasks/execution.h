// One run of a task, step by step.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "plan/check/recorder.h"
#include "plan/check/segmented_run.h"
#include "worker/keys/key_cache.h"
#include "worker/memory/workspace.h"
#include "worker/tasks/output_writer.h"
#include "worker/tasks/task_schedule.h"

namespace keylease::worker {

// The pointers must outlive the run.
struct RunOptions {
  const ConstantSets* constants = nullptr;
  const std::atomic<bool>* is_cancelled = nullptr;
  ckks::ParallelFor parallel_for;
  // For masks, and for the constants that are not cached.
  ckks::EncodingPath encoding_path = ckks::EncodingPath::kDirect;
  // At most one of these is set. A run with a recorder shares no step.
  plan::Recorder* recorder = nullptr;
  const plan::LinearCheck* check = nullptr;
  // The seed of a run with the checks of TaskSchedule::segments, which shares no step either.
  std::optional<uint64_t> segment_seed;
};

// Performs no I/O and never blocks. Not thread-safe. The references must outlive it.
class Execution : protected plan::ExecutionResources {
 public:
  // The step that runs next. A step recurs for each chunk or member.
  size_t GetStepIndex() const { return step_index_; }

  // A step is three calls. The second may also take the chunks of other tasks that are at an equal
  // step with the same plan and keyset; a cancellation then does not interrupt it. `keys` is in the
  // order of Step::keys.
  virtual absl::StatusOr<std::vector<plan::ChunkInputs>> PrepareStep() = 0;
  absl::StatusOr<std::vector<plan::ValueMap>> ExecuteStep(
      const ResidentKeys& keys, std::span<const plan::ChunkInputs> chunks);
  // Takes the results for this task's chunks.
  virtual absl::Status FinishStep(std::span<plan::ValueMap> results) = 0;

  // These two require that all steps have run. The second returns nothing if two copies that the
  // run has kept differ.
  virtual bool HasFailedCheck() const = 0;
  virtual std::optional<TaskOutputs> TakeOutputs() = 0;

 protected:
  Execution(const v1::Task& task, const Program& program, const TaskSchedule& schedule,
            RunOptions options);

  // The count that PrepareStep returns.
  virtual uint32_t GetStepChunkCount() const = 0;
  // By default, runs the step's stages.
  virtual absl::StatusOr<std::vector<plan::ValueMap>> ComputeStep(
      std::span<const plan::ChunkInputs> chunks);

  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override;
  absl::StatusOr<SharedPlaintext> GetConstant(const v1::PlanConstant& constant) override;
  absl::StatusOr<std::vector<SharedPlaintext>> GetConstants(
      std::span<const v1::PlanConstant* const> constants) override;
  absl::Status CheckCancellation() override;

  const v1::Task& task_;
  const Program& program_;
  const v1::Plan& plan_;
  const TaskSchedule& schedule_;
  const RunOptions options_;
  const ckks::Evaluator evaluator_;
  size_t step_index_ = 0;
  // Set with RunOptions::segment_seed.
  std::unique_ptr<plan::SegmentedRun> segmented_run_;

 private:
  // Thread-safe.
  absl::StatusOr<SharedPlaintext> FindOrEncodeConstant(const v1::PlanConstant& constant) const;
  void RecordConstant(const SharedPlaintext& plaintext);

  const ResidentKeys* step_keys_ = nullptr;
  bool is_step_shared_ = false;
};

}  // namespace keylease::worker
