#include "worker/tasks/output_writer.h"

#include "base/digest.h"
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

}  // namespace

SerializedValue SerializeOutput(const google::protobuf::MessageLite& message,
                                bool computes_digest) {
  Buffer bytes = Buffer::Allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(bytes.GetMutableSpan().data()));
  return {bytes, computes_digest ? ComputeDigest(bytes.GetView()) : ""};
}

absl::Status SetTargetKeyIds(const Program& program, v1::JobPart& result) {
  const v1::Plan& plan = program.plan->GetMessage();
  for (int index = 0; index < plan.outputs_size(); ++index) {
    const std::string& target = plan.outputs(index).switch_target();
    if (target.empty()) continue;
    KL_ASSIGN_OR_RETURN(const plan::KeyRequirement key,
                        program.keyset->FindKey(FindSwitchSlice(plan, target)));
    result.mutable_values(index)->set_target_secret_key_id(key.key->entry.target_secret_key_id());
  }
  return absl::OkStatus();
}

std::vector<std::string> TaskOutputs::ListDigests() const {
  std::vector<std::string> digests = {result.digest};
  for (const auto& [index, value] : kept_values) digests.push_back(value.digest);
  for (const auto& value : member_results) digests.push_back(value.ok() ? value->digest : "");
  return digests;
}

std::vector<std::string_view> TaskOutputs::ListBytes() const {
  std::vector<std::string_view> bytes = {result.bytes.GetView()};
  for (const auto& [index, value] : kept_values) bytes.push_back(value.bytes.GetView());
  return bytes;
}

absl::Status OutputWriter::CreateMessages() {
  kept_values_.reserve(task_.kept_values_size());
  for (const uint32_t index : task_.kept_values()) {
    v1::KeptValue& kept = kept_values_.emplace_back();
    kept.mutable_source()->set_task_id(task_.task_id());
    kept.mutable_source()->set_value_index(index);
    kept.set_job_id(task_.header().job_id());
    kept.set_part_index(task_.part_index());
    *kept.mutable_value() = plan::CreateEncryptedValue(task_.header());
    exports_.emplace(index, kept.mutable_value());
  }
  if (task_.result_name().empty()) return absl::OkStatus();
  result_ = plan::CreateResultPart(program_.plan->GetMessage(), task_.header(), task_.part_index());
  return SetTargetKeyIds(program_, result_);
}

void OutputWriter::AddKeptValues(const plan::ValueMap& values) {
  for (const auto& [index, ciphertext] : values) {
    for (auto [target, end] = exports_.equal_range(index); target != end; ++target) {
      target->second->add_ciphertexts(
          ckks::SerializeCiphertext(evaluator_.GetContext(), ciphertext));
    }
  }
}

absl::Status OutputWriter::AddResults(const plan::ValueMap& values, uint32_t record_count) {
  const v1::Plan& plan = program_.plan->GetMessage();
  for (int index = 0; index < result_.values_size(); ++index) {
    for (const v1::PlanOutput* block : plan::ListBlocks(plan.outputs(index))) {
      KL_ASSIGN_OR_RETURN(*result_.mutable_values(index)->add_ciphertexts(),
                          plan::SerializeResult(evaluator_, plan, *block, record_count,
                                                values.at(block->value_index())));
    }
  }
  return absl::OkStatus();
}

TaskOutputs OutputWriter::TakeOutputs(bool computes_digests) {
  TaskOutputs outputs;
  if (!task_.result_name().empty()) outputs.result = SerializeOutput(result_, computes_digests);
  result_ = {};
  for (v1::KeptValue& kept : kept_values_) {
    outputs.kept_values[kept.source().value_index()] = SerializeOutput(kept, computes_digests);
    kept = {};
  }
  return outputs;
}

}  // namespace keylease::worker
