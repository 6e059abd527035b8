// One run of a task, step by step.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "plan/check/checked_run.h"
#include "plan/check/recorder.h"
#include "worker/keys/key_cache.h"
#include "worker/memory/workspace.h"
#include "worker/tasks/output_writer.h"
#include "worker/tasks/task_inputs.h"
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
};

// Performs no I/O and never blocks. Not thread-safe. The references must outlive it.
class TaskExecution : private plan::ExecutionResources {
 public:
  TaskExecution(const v1::Task& task, const Program& program, const TaskSchedule& schedule,
                RunOptions options);

  // Validates the input part against the plan and the job's header. A run with a check also takes
  // the intermediate values from a second read.
  absl::Status SetInputs(TaskInputs inputs, Intermediates second_intermediates);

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

  // These two require that all steps have run. The second returns nothing if the two serializations
  // of a run with a check differ.
  bool HasFailedCheck() const { return verification_ && !verification_->run.HasPassed(); }
  std::optional<TaskOutputs> TakeOutputs();

 private:
  // What a run with a check has a second time.
  struct Verification {
    explicit Verification(const TaskExecution& owner)
        : run(*owner.program_.context, owner.plan_, *owner.options_.check,
              owner.schedule_.chunk_count),
          writer(owner.task_, owner.program_, owner.evaluator_) {}

    plan::CheckedRun run;
    OutputWriter writer;
    // By chunk.
    std::vector<plan::RecordCounts> counts;
  };

  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override;
  absl::StatusOr<SharedPlaintext> GetConstant(const v1::PlanConstant& constant) override;
  absl::Status CheckCancellation() override;

  absl::Status StartVerification(TaskInputs inputs);
  absl::Status ParseStepInputs(const Step& step, uint32_t chunk_index);
  // `chunk_index` may be plan::kBatchIndex in these three.
  plan::ChunkInputs DescribeChunk(size_t chunk_index, const plan::ValueMap& values) const;
  absl::Status ExportValues(size_t chunk_index, const plan::ValueMap& values, bool has_results);
  plan::RecordCounts GetRecordCounts(size_t chunk_index) const;
  uint32_t GetStepChunkCount() const;
  absl::Status Advance();

  const v1::Task& task_;
  const Program& program_;
  const v1::Plan& plan_;
  const TaskSchedule& schedule_;
  const RunOptions options_;
  const ckks::Evaluator evaluator_;
  std::unique_ptr<Verification> verification_;
  // The recorder, the checked run or null.
  plan::RunTracer* tracer_;

  ParsedInputs inputs_;
  OutputWriter writer_{task_, program_, evaluator_};
  size_t step_index_ = 0;
  uint32_t chunk_index_ = 0;
  const ResidentKeys* step_keys_ = nullptr;
  bool is_step_shared_ = false;
  std::vector<plan::ValueMap> chunk_values_;
  // The sums over this part's chunks.
  plan::ValueMap part_sums_;
};

}  // namespace keylease::worker
