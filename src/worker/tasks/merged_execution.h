// One run of a task whose jobs share ciphertexts. See journal/decisions/merging.md.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "plan/merge/merged_run.h"
#include "worker/tasks/execution.h"
#include "worker/tasks/task_inputs.h"

namespace keylease::worker {

struct MergedMember {
  std::shared_ptr<const v1::Task> request;
  // A member without it gets an error.
  VerifiedPart input;
};

// As in plan::MergedRunOptions.
struct MergedInputs {
  std::span<const MergedMember> members;
  const plan::MemberTable& table;
  const plan::MemberTable& second_table;
};

class MergedExecution final : public Execution {
 public:
  MergedExecution(const v1::Task& task, const Program& program, const TaskSchedule& schedule,
                  RunOptions options, const MergedInputs& inputs);

  absl::StatusOr<std::vector<plan::ChunkInputs>> PrepareStep() override;
  absl::Status FinishStep(std::span<plan::ValueMap> results) override;
  bool HasFailedCheck() const override { return checked_run_ && !checked_run_->HasPassed(); }
  std::optional<TaskOutputs> TakeOutputs() override;

 private:
  uint32_t GetStepChunkCount() const override { return 1; }
  absl::StatusOr<std::vector<plan::ValueMap>> ComputeStep(
      std::span<const plan::ChunkInputs> chunks) override;

  // These two are for the member at `member_index_`.
  absl::Status MergeMember();
  absl::Status SplitResult();

  const std::span<const MergedMember> members_;
  const std::unique_ptr<plan::CheckedRun> checked_run_;
  plan::MergedRun run_;
  size_t member_index_ = 0;
  // The sums, and what the shared steps have yielded.
  plan::ValueMap values_;
  TaskOutputs outputs_;
  // By member, from when its result was serialized.
  std::vector<std::string> expected_digests_;
};

}  // namespace keylease::worker
