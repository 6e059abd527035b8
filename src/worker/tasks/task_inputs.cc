#include "worker/tasks/task_inputs.h"

#include <fmt/format.h>

#include "base/format_version.h"
#include "plan/merge/record_range.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "tenancy/input_digest.h"

namespace keylease::worker {

bool MatchesInputDigest(const v1::Task& task, std::string_view bytes) {
  return keylease::MatchesInputDigest(task.header().job_id(), task.input().digest(), bytes);
}

absl::Status ParsedInputs::Parse(const v1::Task& task, const LoadedPlan& plan, TaskInputs inputs) {
  intermediates_ = std::move(inputs.intermediates);
  for (const auto& [index, value] : intermediates_.chunk_values) blocks_[index] = {&value};
  if (!task.has_input()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(
      part_, ParseVersioned<v1::JobPart, kJobPartVersion>("input part", inputs.part.GetView()));
  KL_RETURN_IF_ERROR(
      plan::ValidateJobPart(plan.GetParameters(), plan.GetMessage(), task.header(), part_));
  // Masks and means use the header's count, which has no digest on its way to the worker.
  KL_RETURN_IF_ERROR(plan::CheckRecordCounts(task.header(), part_, ErrorCode::kDataLoss));
  if (part_.part_index() != task.part_index()) {
    return MakeError(ErrorCode::kInvalidInput, fmt::format("the input of part {} has part_index {}",
                                                           task.part_index(), part_.part_index()));
  }
  for (const v1::PlanInput& input : plan.GetMessage().inputs()) {
    for (const v1::EncryptedValue& value : part_.values()) {
      if (value.name() != input.name()) continue;
      const std::vector<const v1::PlanInput*> blocks = plan::ListBlocks(input);
      for (size_t index = 0; index < blocks.size(); ++index) {
        blocks_[blocks[index]->value_index()] = {&value, index, blocks.size()};
      }
    }
  }
  return absl::OkStatus();
}

const std::string* ParsedInputs::FindCiphertext(uint32_t value_index, uint32_t chunk_index) const {
  const auto found = blocks_.find(value_index);
  if (found == blocks_.end()) return nullptr;
  const auto [value, block_index, block_count] = found->second;
  return &value->ciphertexts(chunk_index * block_count + block_index);
}

}  // namespace keylease::worker
