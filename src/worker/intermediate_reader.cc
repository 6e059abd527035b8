#include "worker/intermediate_reader.h"

#include <fmt/format.h>

#include <set>

#include "base/digest.h"
#include "base/generation_identity.h"
#include "plan/plan.h"

namespace keylease::worker {
namespace {

// By value index, the parts that its sum contains.
using SummedParts = std::map<uint32_t, std::multiset<uint32_t>>;

absl::Status AddBatchValue(const Program& program, const v1::KeptValue& kept,
                           plan::ValueMap& sums) {
  const std::shared_ptr<const ckks::Context>& context = program.plan->GetContext();
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext ciphertext,
                      ckks::ParseCiphertext(*context, kept.value().ciphertexts(0)));
  const auto sum = sums.find(kept.source().value_index());
  if (sum != sums.end()) return ckks::Evaluator(context).AddInPlace(sum->second, ciphertext);
  sums.emplace(kept.source().value_index(), std::move(ciphertext));
  return absl::OkStatus();
}

// A sum that lacks a part, or has one twice, would decrypt to a plausible wrong answer.
absl::Status CheckSumsAreComplete(const v1::Task& task, const v1::Plan& plan, SummedParts parts) {
  const uint32_t part_count = plan::GetPartCount(plan, task.header().record_count());
  for (const uint32_t index : task.stages()) {
    const v1::Stage& stage = plan.stages(index);
    for (const uint32_t value : stage.input_values()) {
      if (!stage.is_per_batch() || !plan.values(value).is_summed_over_batch()) continue;
      const std::multiset<uint32_t>& summed = parts[value];
      if (summed.size() == part_count && *summed.rbegin() == part_count - 1 &&
          std::adjacent_find(summed.begin(), summed.end()) == summed.end()) {
        continue;
      }
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("the {} sources of value {} are not the job's {} parts",
                                   summed.size(), value, part_count));
    }
    for (const uint32_t value : stage.output_values()) parts[value].insert(task.part_index());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status IntermediateReader::Read(const v1::Task& task, const Program& program,
                                      const std::atomic<bool>& is_cancelled,
                                      Intermediates& intermediates) const {
  absl::Status failure;
  std::set<std::string> unreachable_addresses;
  SummedParts parts;
  for (const v1::IntermediateSource& source : task.intermediates()) {
    for (const uint32_t index : source.values()) {
      if (is_cancelled) return MakeError(ErrorCode::kCancelled, "the task was cancelled");
      absl::StatusOr<v1::KeptValue> value = unreachable_addresses.contains(source.address())
                                                ? failure
                                                : ReadValue(task, program, source, index);
      if (!value.ok()) {
        // Reading on reports all losses at once, so that one round of recomputation suffices.
        if (IsRetryable(value.status())) unreachable_addresses.insert(source.address());
        intermediates.missing_task_ids.push_back(source.task_id());
        failure.Update(MakeError(
            ErrorCode::kUnavailable,
            fmt::format("cannot read value {} of task {} from {}: {}", index, source.task_id(),
                        source.address(), ToErrorProto(value.status()).message())));
        break;
      }
      if (program.plan->IsBatchValue(index)) {
        KL_RETURN_IF_ERROR(AddBatchValue(program, *value, intermediates.batch_values));
        parts[index].insert(value->part_index());
      } else {
        intermediates.chunk_values[index].Swap(value->mutable_value());
      }
    }
  }
  KL_RETURN_IF_ERROR(failure);
  return CheckSumsAreComplete(task, program.plan->GetMessage(), std::move(parts));
}

absl::StatusOr<v1::KeptValue> IntermediateReader::ReadValue(const v1::Task& task,
                                                            const Program& program,
                                                            const v1::IntermediateSource& source,
                                                            uint32_t value_index) const {
  const v1::Plan& plan = program.plan->GetMessage();
  const v1::JobHeader& header = task.header();
  const bool is_batch_value = program.plan->IsBatchValue(value_index);
  const uint32_t ciphertext_count =
      is_batch_value ? 1 : plan::GetPartChunkCount(plan, header.record_count(), task.part_index());
  v1::ReadValueRequest request;
  request.set_task_id(source.task_id());
  request.set_value_index(value_index);

  const PeerClient::Call call{source.address(),
                              ciphertext_count * plan.values(value_index).wire_bytes(),
                              environment_.value_threads.GetStopToken()};
  KL_ASSIGN_OR_RETURN(const SerializedValue serialized,
                      source.address() == own_address_
                          ? values_.Read(request)
                          : environment_.peers.ReadValue(call, request));
  v1::KeptValue kept;
  if (ComputeDigest(*serialized.bytes) != serialized.digest ||
      !kept.ParseFromString(*serialized.bytes)) {
    return MakeError(ErrorCode::kDataLoss, "the value does not have its digest");
  }
  const v1::EncryptedValue& value = kept.value();
  if (kept.source().task_id() != source.task_id() || kept.source().value_index() != value_index ||
      kept.job_id() != header.job_id() || value.plan_digest() != header.plan_digest() ||
      !IsSameGeneration(value.identity(), header.identity()) ||
      (!is_batch_value && kept.part_index() != task.part_index()) ||
      static_cast<uint32_t>(value.ciphertexts_size()) != ciphertext_count) {
    return MakeError(ErrorCode::kDataLoss, "the value belongs to another job, part or generation");
  }
  return kept;
}

}  // namespace keylease::worker
