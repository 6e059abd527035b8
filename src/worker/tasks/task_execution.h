// One run of a task of one job.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "plan/check/checked_run.h"
#include "worker/tasks/execution.h"
#include "worker/tasks/task_inputs.h"

namespace keylease::worker {

class TaskExecution final : public Execution {
 public:
  TaskExecution(const v1::Task& task, const Program& program, const TaskSchedule& schedule,
                RunOptions options);

  // Validates the input part against the plan and the job's header. A run with a check also takes
  // the intermediate values from a second read.
  absl::Status SetInputs(TaskInputs inputs, Intermediates second_intermediates);

  absl::StatusOr<std::vector<plan::ChunkInputs>> PrepareStep() override;
  absl::Status FinishStep(std::span<plan::ValueMap> results) override;
  bool HasFailedCheck() const override;
  std::optional<TaskOutputs> TakeOutputs() override;

 private:
  // What a run with a check has a second time.
  struct Verification {
    explicit Verification(const TaskExecution& owner)
        : writer(owner.task_, owner.program_, owner.evaluator_) {}

    // Empty in a segmented run.
    std::optional<plan::CheckedRun> run;
    OutputWriter writer;
    // By chunk.
    std::vector<plan::RecordCounts> counts;
  };

  absl::Status StartVerification(TaskInputs inputs);
  absl::Status StartCheckedRun(ParsedInputs& parsed);
  absl::Status StartSegmentedRun(const ParsedInputs& parsed);
  absl::Status ParseStepInputs(const Step& step, uint32_t chunk_index);
  // `chunk_index` may be plan::kBatchIndex in these three.
  plan::ChunkInputs DescribeChunk(size_t chunk_index, const plan::ValueMap& values) const;
  absl::Status ExportValues(size_t chunk_index, const plan::ValueMap& values, bool has_results);
  plan::RecordCounts GetRecordCounts(size_t chunk_index) const;
  uint32_t GetStepChunkCount() const override;
  absl::Status Advance();

  std::unique_ptr<Verification> verification_;
  // The recorder, the checked run or null.
  plan::RunTracer* tracer_;

  ParsedInputs inputs_;
  OutputWriter writer_{task_, program_, evaluator_};
  uint32_t chunk_index_ = 0;
  std::vector<plan::ValueMap> chunk_values_;
  // The sums over this part's chunks.
  plan::ValueMap part_sums_;
};

}  // namespace keylease::worker
