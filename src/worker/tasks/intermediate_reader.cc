#include "worker/tasks/intermediate_reader.h"

#include <fmt/format.h>

#include <set>

#include "base/digest.h"
#include "plan/plan.h"
#include "runtime/combinators.h"
#include "tenancy/generation_identity.h"

namespace keylease::worker {
namespace {

// By value index, the parts that its sum contains.
using SummedParts = std::map<uint32_t, std::multiset<uint32_t>>;

absl::Status AddBatchValue(const Program& program, const v1::KeptValue& kept,
                           plan::ValueMap& sums) {
  const std::shared_ptr<const ckks::Context>& context = program.context;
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

uint32_t CountCiphertexts(const v1::Task& task, const LoadedPlan& plan, uint32_t value_index) {
  if (plan.IsBatchValue(value_index)) return 1;
  return plan::GetPartChunkCount(plan.GetMessage(), task.header().record_count(),
                                 task.part_index());
}

absl::StatusOr<v1::KeptValue> ParseValue(const SerializedValue& serialized, const v1::Task& task,
                                         const LoadedPlan& plan,
                                         const v1::ReadValueRequest& request) {
  const std::string_view bytes = serialized.bytes.GetView();
  v1::KeptValue kept;
  if (ComputeDigest(bytes) != serialized.digest ||
      !kept.ParseFromArray(bytes.data(), bytes.size())) {
    return MakeError(ErrorCode::kDataLoss,
                     fmt::format("its {} bytes do not match their digest", bytes.size()));
  }
  const v1::JobHeader& header = task.header();
  const v1::EncryptedValue& value = kept.value();
  const uint32_t index = request.value_index();
  if (kept.source().task_id() != request.task_id() || kept.source().value_index() != index ||
      kept.job_id() != header.job_id() || value.plan_digest() != header.plan_digest() ||
      (value.record_count() != 0 && value.record_count() != header.record_count()) ||
      !IsSameGeneration(value.identity(), header.identity()) ||
      (!plan.IsBatchValue(index) && kept.part_index() != task.part_index()) ||
      static_cast<uint32_t>(value.ciphertexts_size()) != CountCiphertexts(task, plan, index)) {
    return MakeError(ErrorCode::kDataLoss,
                     "it belongs to another job, part, generation or record count");
  }
  return kept;
}

}  // namespace

Task<absl::Status> IntermediateReader::Read(Lease owner, const v1::Task& task,
                                            const Program& program, Intermediates& intermediates,
                                            v1::TaskResult& result) {
  absl::Status failure;
  std::set<std::string> unreachable_names;
  SummedParts parts;
  for (const v1::IntermediateSource& source : task.intermediates()) {
    const std::string& name = source.peer().name();
    for (const uint32_t index : source.values()) {
      absl::StatusOr<uint32_t> part_index =
          MakeError(ErrorCode::kUnavailable, "an earlier read failed");
      if (!unreachable_names.contains(name)) {
        part_index = co_await ReadValue(owner, task, program, source, index, intermediates);
      }
      if (part_index.ok()) {
        parts[index].insert(*part_index);
        continue;
      }
      // Reading on reports all losses at once, so that one round of recomputation suffices.
      if (IsRetryable(part_index.status())) unreachable_names.insert(name);
      result.add_missing_task_ids(source.task_id());
      failure.Update(MakeError(
          ErrorCode::kUnavailable,
          fmt::format("cannot read value {} of task {} from worker {}: {}", index, source.task_id(),
                      name, ToErrorProto(part_index.status()).message())));
      break;
    }
  }
  KL_CO_RETURN_IF_ERROR(failure);
  co_return CheckSumsAreComplete(task, program.plan->GetMessage(), std::move(parts));
}

Task<absl::StatusOr<uint32_t>> IntermediateReader::ReadValue(Lease owner, const v1::Task& task,
                                                             const Program& program,
                                                             const v1::IntermediateSource& source,
                                                             uint32_t value_index,
                                                             Intermediates& intermediates) {
  v1::ReadValueRequest request;
  request.set_task_id(source.task_id());
  request.set_value_index(value_index);
  const uint64_t byte_count = CountCiphertexts(task, *program.plan, value_index) *
                              program.plan->GetMessage().values(value_index).wire_bytes();
  Task<absl::StatusOr<SerializedValue>> read =
      source.peer().name() == own_name_
          ? values_.Read(request)
          : environment_.peers.ReadValue(source.peer(), request, byte_count);
  KL_CO_ASSIGN_OR_RETURN(SerializedValue serialized, co_await std::move(read));
  co_return co_await ProcessBytes(
      environment_.runtime, byte_count,
      [owner = std::move(owner), serialized = std::move(serialized), request, &task, &program,
       &intermediates]() -> absl::StatusOr<uint32_t> {
        KL_ASSIGN_OR_RETURN(auto kept, ParseValue(serialized, task, *program.plan, request));
        if (program.plan->IsBatchValue(request.value_index())) {
          KL_RETURN_IF_ERROR(AddBatchValue(program, kept, intermediates.batch_values));
        } else {
          intermediates.chunk_values[request.value_index()].Swap(kept.mutable_value());
        }
        return kept.part_index();
      });
}

}  // namespace keylease::worker
