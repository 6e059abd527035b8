#include "worker/tasks/merged_execution.h"

#include <algorithm>

#include "plan/ports.h"

namespace keylease::worker {

MergedExecution::MergedExecution(const v1::Task& task, const Program& program,
                                 const TaskSchedule& schedule, RunOptions options,
                                 const MergedInputs& inputs)
    : Execution(task, program, schedule, std::move(options)),
      members_(inputs.members),
      checked_run_(options_.check == nullptr ? nullptr
                                             : std::make_unique<plan::CheckedRun>(
                                                   *program.context, plan_, *options_.check, 0)),
      run_(evaluator_, program.input_plan->GetMessage(), plan_,
           {&inputs.table, &inputs.second_table, options_.encoding_path, options_.recorder,
            checked_run_.get()}) {}

absl::StatusOr<std::vector<plan::ChunkInputs>> MergedExecution::PrepareStep() {
  return std::vector{plan::ChunkInputs{&values_, 1}};
}

absl::StatusOr<std::vector<plan::ValueMap>> MergedExecution::ComputeStep(
    std::span<const plan::ChunkInputs> chunks) {
  const Step::Kind kind = schedule_.steps[step_index_].kind;
  if (kind == Step::Kind::kStages) return Execution::ComputeStep(chunks);
  KL_RETURN_IF_ERROR(CheckCancellation());
  KL_RETURN_IF_ERROR(kind == Step::Kind::kMerge ? MergeMember() : SplitResult());
  return std::vector<plan::ValueMap>(1);
}

absl::Status MergedExecution::MergeMember() {
  const MergedMember& member = members_[member_index_];
  KL_RETURN_IF_ERROR(run_.AddMember(member_index_, member.input.bytes.GetView(), *this));
  // The fetch has verified the input, so a change since then is a fault and not the job's error.
  if (!run_.GetMemberStatus(member_index_).ok() && !member.input.bytes.IsEmpty() &&
      !member.input.IsIntact(*member.request)) {
    return MakeCorruptionError("input");
  }
  if (member_index_ + 1 < members_.size()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(values_, run_.FinishMembers(*this));
  return absl::OkStatus();
}

absl::Status MergedExecution::SplitResult() {
  auto& results = outputs_.member_results;
  if (const absl::Status& status = run_.GetMemberStatus(member_index_); !status.ok()) {
    results.emplace_back(status);
    expected_digests_.emplace_back();
    return absl::OkStatus();
  }
  KL_ASSIGN_OR_RETURN(std::vector<v1::JobPart> copies, run_.SplitResult(member_index_, values_));
  for (v1::JobPart& copy : copies) KL_RETURN_IF_ERROR(SetTargetKeyIds(program_, copy));
  SerializedValue value = SerializeOutput(copies.back(), /*computes_digest=*/true);
  expected_digests_.push_back(value.digest);
  // A flip before the digest shows in this comparison, and a later one when that is verified.
  const bool are_copies_equal =
      copies.size() == 1 ||
      SerializeOutput(copies.front(), /*computes_digest=*/false).bytes.GetView() ==
          value.bytes.GetView();
  if (!are_copies_equal || results.size() >= members_.size() ||
      copies.back().job_id() != members_[results.size()].request->header().job_id()) {
    return MakeCorruptionError("computation");
  }
  results.emplace_back(std::move(value));
  return absl::OkStatus();
}

absl::Status MergedExecution::FinishStep(std::span<plan::ValueMap> results) {
  const Step& step = schedule_.steps[step_index_];
  if (step.kind != Step::Kind::kStages) {
    if (++member_index_ < members_.size()) return absl::OkStatus();
    member_index_ = 0;
  } else {
    values_.merge(results.front());
    const std::vector<const v1::PlanOutput*> blocks = plan::ListBlocks(plan_.outputs());
    for (const uint32_t index : step.dead_values) {
      const auto is_source = [&](const auto* block) {
        return block->split().source_value() == index;
      };
      if (std::ranges::none_of(blocks, is_source)) values_.erase(index);
    }
  }
  ++step_index_;
  return absl::OkStatus();
}

std::optional<TaskOutputs> MergedExecution::TakeOutputs() {
  // The first digest is that of TaskOutputs::result.
  expected_digests_.emplace(expected_digests_.begin());
  if (outputs_.member_results.size() != members_.size() ||
      outputs_.ListDigests() != expected_digests_ ||
      !run_.VerifyMembers(program_.input_plan->GetMessage(), plan_).ok()) {
    return std::nullopt;
  }
  return std::move(outputs_);
}

}  // namespace keylease::worker
