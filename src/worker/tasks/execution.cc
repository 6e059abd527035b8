#include "worker/tasks/execution.h"

#include <fmt/format.h>

namespace keylease::worker {

Execution::Execution(const v1::Task& task, const Program& program, const TaskSchedule& schedule,
                     RunOptions options)
    : task_(task),
      program_(program),
      plan_(program.plan->GetMessage()),
      schedule_(schedule),
      options_(std::move(options)),
      evaluator_(program.context, options_.parallel_for) {}

absl::StatusOr<std::vector<plan::ValueMap>> Execution::ExecuteStep(
    const ResidentKeys& keys, std::span<const plan::ChunkInputs> chunks) {
  step_keys_ = &keys;
  is_step_shared_ = chunks.size() > GetStepChunkCount();
  return ComputeStep(chunks);
}

absl::StatusOr<std::vector<plan::ValueMap>> Execution::ComputeStep(
    std::span<const plan::ChunkInputs> chunks) {
  return plan::ExecuteStagesOnChunks(evaluator_, plan_, schedule_.steps[step_index_].stages, chunks,
                                     *this);
}

absl::StatusOr<ckks::BoundKey> Execution::GetKey(const v1::KeySlice& slice) {
  const std::vector<KeyRequirement>& leased = schedule_.steps[step_index_].keys;
  for (size_t index = 0; index < leased.size(); ++index) {
    if (ckks::IsSameKey(leased[index].key->entry.slice(), slice) &&
        slice.limb_count() <= leased[index].limb_count) {
      const ckks::ResidentKey& key = *(*step_keys_)[index];
      const v1::GenerationIdentity& identity = task_.header().identity();
      const std::string& digest = leased[index].GetDigest();
      return schedule_.is_lease_expanded ? key.BindExpanded(identity, digest, slice)
                                         : key.Bind(identity, digest, slice);
    }
  }
  return MakeError(ErrorCode::kMissingKey,
                   fmt::format("the plan reads the {}, which is not among its stage's keys",
                               ckks::DescribeKeySlice(slice)));
}

absl::StatusOr<SharedPlaintext> Execution::FindOrEncodeConstant(
    const v1::PlanConstant& constant) const {
  for (const uint32_t stage : schedule_.steps[step_index_].stages) {
    const auto cached = options_.constants->find(stage);
    if (cached == options_.constants->end()) continue;
    KL_ASSIGN_OR_RETURN(SharedPlaintext plaintext,
                        cached->second.set->GetOrEncode(program_, constant));
    if (plaintext) return plaintext;
  }
  const ckks::EncodingPath path =
      segmented_run_ ? segmented_run_->GetEncodingPath() : options_.encoding_path;
  return program_.plan->EncodeConstant(*program_.context, constant, path);
}

void Execution::RecordConstant(const SharedPlaintext& plaintext) {
  if (options_.recorder != nullptr) options_.recorder->AddConstant(plaintext);
  if (segmented_run_) segmented_run_->AddConstant(plaintext);
}

absl::StatusOr<SharedPlaintext> Execution::GetConstant(const v1::PlanConstant& constant) {
  KL_ASSIGN_OR_RETURN(SharedPlaintext plaintext, FindOrEncodeConstant(constant));
  RecordConstant(plaintext);
  return plaintext;
}

absl::StatusOr<std::vector<SharedPlaintext>> Execution::GetConstants(
    std::span<const v1::PlanConstant* const> constants) {
  // A short task mostly finds its constants encoded, and then would only wake threads.
  if (schedule_.caches_all_constants && !schedule_.segments) {
    return ExecutionResources::GetConstants(constants);
  }
  std::vector<absl::StatusOr<SharedPlaintext>> results(constants.size());
  ckks::RunLoop(options_.parallel_for, constants.size(),
                [&](size_t index) { results[index] = FindOrEncodeConstant(*constants[index]); });
  std::vector<SharedPlaintext> plaintexts;
  for (absl::StatusOr<SharedPlaintext>& result : results) {
    KL_ASSIGN_OR_RETURN(plaintexts.emplace_back(), std::move(result));
    RecordConstant(plaintexts.back());
  }
  return plaintexts;
}

absl::Status Execution::CheckCancellation() {
  return *options_.is_cancelled && !is_step_shared_
             ? MakeError(ErrorCode::kCancelled, "the task was cancelled")
             : absl::OkStatus();
}

}  // namespace keylease::worker
