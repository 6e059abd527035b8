#include "worker/tasks/task_inputs.h"

#include <fmt/format.h>

#include "base/format_version.h"
#include "plan/merge/record_range.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "tenancy/input_digest.h"

namespace keylease::worker {

bool VerifiedPart::IsIntact(const v1::Task& task) const {
  return checksum == ComputeHeldInputChecksum(task.header().job_id(), bytes.GetView());
}

Task<absl::StatusOr<VerifiedPart>> FetchStoredPart(store::ObjectStore& stores,
                                                   const v1::Task& task) {
  const auto checksum = std::make_shared<std::string>();
  // The checksum comes first, so that it is one of bytes that have the digest.
  store::RangeVerifier verify = [checksum, job_id = task.header().job_id(),
                                 digest = task.input().digest()](std::string_view bytes) {
    *checksum = ComputeHeldInputChecksum(job_id, bytes);
    return ComputeDigest(bytes) == digest;
  };
  KL_CO_ASSIGN_OR_RETURN(
      Buffer bytes,
      co_await stores.GetRange(task.input(), 0, task.input().size(), std::move(verify)));
  co_return VerifiedPart{std::move(bytes), *checksum};
}

absl::Status ParsedInputs::Parse(const v1::Task& task, const LoadedPlan& plan, TaskInputs inputs) {
  intermediates_ = std::move(inputs.intermediates);
  for (const auto& [index, value] : intermediates_.chunk_values) blocks_[index] = {&value};
  if (!task.has_input()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(part_, ParseVersioned<v1::JobPart, kJobPartVersion>(
                                 "input part", inputs.part.bytes.GetView()));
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
