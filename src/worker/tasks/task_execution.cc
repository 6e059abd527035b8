#include "worker/tasks/task_execution.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/format_version.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::worker {
namespace {

// Returns an empty slice if the plan has no key for `target`.
v1::KeySlice FindSwitchSlice(const v1::Plan& plan, const std::string& target) {
  for (const v1::Stage& stage : plan.stages()) {
    for (const v1::KeySlice& slice : stage.keys()) {
      if (slice.role() == v1::KEY_ROLE_SWITCH && slice.target() == target) return slice;
    }
  }
  return {};
}

// Masks and means use the header's count, which has no digest on its way to the worker.
absl::Status CheckRecordCount(const v1::JobHeader& header, const v1::JobPart& part) {
  for (const v1::EncryptedValue& value : part.values()) {
    if (value.record_count() == 0 || value.record_count() == header.record_count()) continue;
    return MakeError(ErrorCode::kDataLoss,
                     fmt::format("the job has record_count {}, but its input was encrypted for {}",
                                 header.record_count(), value.record_count()));
  }
  return absl::OkStatus();
}

SerializedValue SerializeWithDigest(const google::protobuf::MessageLite& message) {
  Buffer bytes = Buffer::Allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(bytes.GetMutableSpan().data()));
  return {bytes, ComputeDigest(bytes.GetView())};
}

}  // namespace

TaskExecution::TaskExecution(const v1::Task& task, const Program& program,
                             const TaskSchedule& schedule, const std::atomic<bool>& is_cancelled,
                             ckks::ParallelFor parallel_for, ckks::EncodingPath encoding_path)
    : task_(task),
      program_(program),
      plan_(program.plan->GetMessage()),
      schedule_(schedule),
      is_cancelled_(is_cancelled),
      evaluator_(program.context, std::move(parallel_for)),
      encoding_path_(encoding_path),
      chunk_values_(schedule.chunk_count) {}

absl::Status TaskExecution::SetInputs(TaskInputs inputs) {
  inputs_ = std::move(inputs);
  for (const auto& [index, value] : inputs_.intermediates.chunk_values) {
    serialized_values_[index] = {&value};
  }
  if (task_.has_input()) {
    KL_ASSIGN_OR_RETURN(input_part_, ParseVersioned<v1::JobPart, kJobPartVersion>(
                                         "input part", std::exchange(inputs_.part, {}).GetView()));
    KL_RETURN_IF_ERROR(plan::ValidateJobPart(evaluator_.GetContext().GetParameters(), plan_,
                                             task_.header(), input_part_));
    KL_RETURN_IF_ERROR(CheckRecordCount(task_.header(), input_part_));
    if (input_part_.part_index() != task_.part_index()) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("the input of part {} has part_index {}", task_.part_index(),
                                   input_part_.part_index()));
    }
    for (const v1::PlanInput& input : plan_.inputs()) {
      for (const v1::EncryptedValue& value : input_part_.values()) {
        if (value.name() != input.name()) continue;
        const std::vector<const v1::PlanInput*> blocks = plan::ListBlocks(input);
        for (size_t index = 0; index < blocks.size(); ++index) {
          serialized_values_[blocks[index]->value_index()] = {&value, index, blocks.size()};
        }
      }
    }
  }
  return CreateOutputs();
}

absl::Status TaskExecution::CreateOutputs() {
  kept_values_.reserve(task_.kept_values_size());
  for (const uint32_t index : task_.kept_values()) {
    v1::KeptValue& kept = kept_values_.emplace_back();
    kept.mutable_source()->set_task_id(task_.task_id());
    kept.mutable_source()->set_value_index(index);
    kept.set_job_id(task_.header().job_id());
    kept.set_part_index(task_.part_index());
    InitializeValue(*kept.mutable_value());
    exports_.emplace(index, kept.mutable_value());
  }
  if (task_.result_name().empty()) return absl::OkStatus();
  result_.set_format_version(kJobPartVersion);
  result_.set_part_index(plan_.is_per_batch() ? 0 : task_.part_index());
  result_.set_job_id(task_.header().job_id());
  for (const v1::PlanOutput& output : plan_.outputs()) {
    v1::EncryptedValue& value = *result_.add_values();
    value.set_name(output.name());
    InitializeValue(value);

    if (output.switch_target().empty()) continue;
    KL_ASSIGN_OR_RETURN(const KeyRequirement key,
                        program_.keyset->FindKey(FindSwitchSlice(plan_, output.switch_target())));
    value.set_target_secret_key_id(key.key->entry.target_secret_key_id());
  }
  return absl::OkStatus();
}

void TaskExecution::InitializeValue(v1::EncryptedValue& value) const {
  *value.mutable_identity() = task_.header().identity();
  value.set_plan_digest(task_.header().plan_digest());
  value.set_record_count(task_.header().record_count());
}

uint32_t TaskExecution::GetStepChunkCount() const {
  return schedule_.steps[step_index_].is_per_batch
             ? 1
             : std::min(schedule_.shared_chunk_count, schedule_.chunk_count - chunk_index_);
}

uint32_t TaskExecution::GetChunkRecordCount(uint32_t chunk_index) const {
  const uint64_t part_start = uint64_t{task_.part_index()} * plan_.chunks_per_part();
  return plan::GetChunkRecordCount(plan_, task_.header().record_count(), part_start + chunk_index);
}

absl::StatusOr<std::vector<plan::ChunkInputs>> TaskExecution::PrepareStep() {
  const Step& step = schedule_.steps[step_index_];
  std::vector<plan::ChunkInputs> chunks(GetStepChunkCount());
  if (step.is_per_batch) {
    chunks.front() = {&inputs_.intermediates.batch_values, 1, 0, encoding_path_};
    return chunks;
  }

  for (uint32_t offset = 0; offset < chunks.size(); ++offset) {
    const uint32_t index = chunk_index_ + offset;
    KL_RETURN_IF_ERROR(ParseStepInputs(step, index));
    chunks[offset] = {&chunk_values_[index], GetChunkRecordCount(index),
                      task_.header().record_count(), encoding_path_};
  }
  return chunks;
}

absl::StatusOr<std::vector<plan::ValueMap>> TaskExecution::ExecuteStep(
    const ResidentKeys& keys, std::span<const plan::ChunkInputs> chunks) {
  step_keys_ = &keys;
  is_step_shared_ = chunks.size() > GetStepChunkCount();
  return plan::ExecuteStagesOnChunks(evaluator_, plan_, schedule_.steps[step_index_].stages, chunks,
                                     *this);
}

absl::Status TaskExecution::FinishStep(std::span<plan::ValueMap> results) {
  const Step& step = schedule_.steps[step_index_];
  for (size_t offset = 0; offset < results.size(); ++offset) {
    plan::ValueMap& yielded = results[offset];
    if (!step.is_per_batch) {
      KL_RETURN_IF_ERROR(plan::AccumulateBatchValues(evaluator_, plan_, yielded, part_sums_));
    }
    ExportValues(yielded);
    if (std::cmp_equal(step.stages.back() + 1, plan_.stages_size())) {
      KL_RETURN_IF_ERROR(ExportResults(
          yielded, step.is_per_batch ? 1 : GetChunkRecordCount(chunk_index_ + offset)));
    }
    plan::ValueMap& values = step.is_per_batch ? inputs_.intermediates.batch_values
                                               : chunk_values_[chunk_index_ + offset];
    values.merge(yielded);
    for (const uint32_t index : step.dead_values) values.erase(index);
  }
  return Advance();
}

absl::Status TaskExecution::ParseStepInputs(const Step& step, uint32_t chunk_index) {
  plan::ValueMap& values = chunk_values_[chunk_index];
  for (const uint32_t stage : step.stages) {
    for (const uint32_t index : plan_.stages(stage).input_values()) {
      const auto serialized = serialized_values_.find(index);
      if (serialized == serialized_values_.end() || values.contains(index)) continue;
      const auto [value, block_index, block_count] = serialized->second;
      KL_ASSIGN_OR_RETURN(
          values[index],
          ckks::ParseCiphertext(evaluator_.GetContext(),
                                value->ciphertexts(chunk_index * block_count + block_index)));
    }
  }
  return absl::OkStatus();
}

void TaskExecution::ExportValues(const plan::ValueMap& values) {
  for (const auto& [index, ciphertext] : values) {
    for (auto [target, end] = exports_.equal_range(index); target != end; ++target) {
      target->second->add_ciphertexts(
          ckks::SerializeCiphertext(evaluator_.GetContext(), ciphertext));
    }
  }
}

absl::Status TaskExecution::ExportResults(const plan::ValueMap& values, uint32_t record_count) {
  for (int index = 0; index < result_.values_size(); ++index) {
    for (const v1::PlanOutput* block : plan::ListBlocks(plan_.outputs(index))) {
      KL_ASSIGN_OR_RETURN(*result_.mutable_values(index)->add_ciphertexts(),
                          plan::SerializeResult(evaluator_, plan_, *block, record_count,
                                                values.at(block->value_index())));
    }
  }
  return absl::OkStatus();
}

absl::Status TaskExecution::Advance() {
  if (schedule_.steps[step_index_].is_per_batch) {
    ++step_index_;
    return absl::OkStatus();
  }
  const bool is_last_chunk = chunk_index_ + GetStepChunkCount() == schedule_.chunk_count;
  const bool is_last_step = step_index_ + 1 == schedule_.chunk_step_count;
  if (is_last_chunk && is_last_step) {
    ++step_index_;
    ExportValues(part_sums_);
    return plan::AccumulateBatchValues(evaluator_, plan_, part_sums_,
                                       inputs_.intermediates.batch_values);
  }
  if (schedule_.is_streamed) {
    if (++chunk_index_ == schedule_.steps[step_index_].end_chunk) {
      chunk_index_ = schedule_.steps[++step_index_].first_chunk;
    }
  } else {
    step_index_ = is_last_step ? 0 : step_index_ + 1;
    if (is_last_step) chunk_index_ += schedule_.shared_chunk_count;
  }
  return absl::OkStatus();
}

absl::Status TaskExecution::VerifyOperands() const {
  if (!program_.plan->IsIntact()) return MakeCorruptionError("plan");
  for (const auto& [stage, constants] : *inputs_.constants) {
    constants.set->DropCorruptPlaintexts();
    if (constants.set->GetCorruptionCount() != constants.corruption_count) {
      return MakeCorruptionError("constant");
    }
  }
  return absl::OkStatus();
}

TaskOutputs TaskExecution::TakeOutputs() {
  TaskOutputs outputs;
  if (!task_.result_name().empty()) outputs.result = SerializeWithDigest(result_);
  for (v1::KeptValue& kept : kept_values_) {
    outputs.kept_values[kept.source().value_index()] = SerializeWithDigest(kept);
    kept = {};
  }
  return outputs;
}

absl::StatusOr<ckks::BoundKey> TaskExecution::GetKey(const v1::KeySlice& slice) {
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

absl::StatusOr<SharedPlaintext> TaskExecution::GetConstant(const v1::PlanConstant& constant) {
  for (const uint32_t stage : schedule_.steps[step_index_].stages) {
    const auto cached = inputs_.constants->find(stage);
    if (cached == inputs_.constants->end()) continue;
    KL_ASSIGN_OR_RETURN(SharedPlaintext plaintext,
                        cached->second.set->GetOrEncode(program_, constant));
    if (plaintext) return plaintext;
  }
  return program_.plan->EncodeConstant(*program_.context, constant, encoding_path_);
}

absl::Status TaskExecution::CheckCancellation() {
  return is_cancelled_ && !is_step_shared_
             ? MakeError(ErrorCode::kCancelled, "the task was cancelled")
             : absl::OkStatus();
}

}  // namespace keylease::worker
