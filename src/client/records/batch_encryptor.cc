#include "client/records/batch_encryptor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "ckks/evaluator/public_key_format.h"
#include "client/hardware_fault.h"
#include "client/parallel.h"
#include "client/records/chunk_encryption.h"
#include "client/records/preprocessing.h"
#include "plan/basis.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/position_tag.h"

namespace keylease::client {
namespace {

// Bounds memory when a part has fewer ciphertexts than there are threads.
constexpr uint32_t kMaxConcurrentParts = 4;

struct Input {
  // In the plan's inputs.
  int index;
  const v1::PlanInput* description;
  std::shared_ptr<RecordSource> source;

  size_t GetColumnCount() const { return description->minimum_size(); }
  std::string Describe() const { return "input " + QuoteText(description->name()); }
};

// One ciphertext to be made. Both runs read it, so it names its records only by indexes, which the
// ciphertext's tag also depends on.
struct ChunkTask {
  // Among the batch's inputs.
  size_t input_index;
  size_t block_index;
  uint64_t chunk_index;
  v1::EncryptedValue* value;
  // In `value`.
  int ciphertext_index;
  // Its term of the value's checksum, from the second run.
  uint64_t checksum = 0;
};

absl::StatusOr<std::vector<Input>> MatchInputs(const v1::Plan& plan, const InputSources& sources,
                                               bool allow_missing_inputs) {
  std::vector<Input> inputs;
  std::vector<std::string> expected_names;
  for (const v1::PlanInput& input : plan.inputs()) {
    expected_names.push_back(QuoteText(input.name()));
    const auto source = sources.find(input.name());
    if (source == sources.end()) continue;
    inputs.push_back({static_cast<int>(expected_names.size()) - 1, &input,
                      MakePreprocessedSource(input, source->second)});
  }
  if (inputs.size() == sources.size() && !inputs.empty() &&
      (allow_missing_inputs || inputs.size() == expected_names.size())) {
    return inputs;
  }
  std::vector<std::string> given_names;
  for (const auto& entry : sources) given_names.push_back(QuoteText(entry.first));
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("circuit {} has the inputs [{}], but got [{}]", QuoteText(plan.circuit_name()),
                  fmt::join(expected_names, ", "), fmt::join(given_names, ", ")));
}

// The primes whose tables and key limbs an encryption for `bound` reads.
ckks::PrimeSet ListEncryptionPrimes(const BoundPlan& bound) {
  ckks::PrimeSet all_primes;
  for (const v1::PlanInput* block : plan::ListBlocks(bound.plan->inputs())) {
    const ckks::PrimeSet primes = plan::GetPrimes(*bound.plan, *block);
    all_primes = all_primes | primes;
    if (!bound.plan->allows_public_key()) continue;
    if (const auto divisor =
            ckks::SelectEncryptionDivisor(bound.context->GetParameters(), primes)) {
      all_primes = all_primes | ckks::PrimeSet{*divisor};
    }
  }
  return all_primes;
}

// Consecutive jobs get consecutive ranges, so that they can merge. A race only repeats a range.
uint32_t TakeRecordOffset(const BoundPlan& bound, uint64_t record_count) {
  const v1::RecordRanges& ranges = bound.plan->record_ranges();
  if (!ranges.has_client_offsets()) return 0;
  const uint32_t capacity = plan::GetRecordCapacity(*bound.plan);
  const uint32_t width = plan::GetRangeWidth(*bound.plan, record_count);
  const uint32_t offset = bound.next_record_offset->fetch_add(width) % capacity;
  if (offset + width <= capacity) return offset - offset % ranges.alignment();
  *bound.next_record_offset = width;
  return 0;
}

// The batches with the other inputs of a partial one must have its offset.
v1::JobHeader MakeJobHeader(const BoundPlan& plan, uint64_t record_count, bool is_partial,
                            const EncryptOptions& options) {
  v1::JobHeader header;
  header.set_job_id(GenerateJobId());
  *header.mutable_identity() = plan.identity;
  header.set_plan_digest(plan.digest);
  header.set_record_count(record_count);
  if (!is_partial) header.set_record_offset(TakeRecordOffset(plan, record_count));
  header.set_timeout_s(options.job_timeout_s);
  header.set_merge_token(options.merge_token);
  return header;
}

class StreamingBatch final : public Batch {
 public:
  StreamingBatch(BoundPlan plan, std::shared_ptr<const SlotCipher> cipher,
                 std::vector<Input> inputs, ValidatedRecords records, EncryptOptions options)
      : Batch(MakeJobHeader(plan, records.record_count,
                            std::cmp_less(inputs.size(), plan.plan->inputs_size()), options)),
        bound_(std::move(plan)),
        cipher_(std::move(cipher)),
        inputs_(std::move(inputs)),
        records_(std::move(records)),
        options_(std::move(options)) {}

  uint32_t GetPartCount() const override {
    return plan::GetPartCount(*bound_.plan, GetHeader().record_count());
  }

  absl::Status VisitParts(const PartVisitor& visitor) const override {
    return VisitMissingParts({}, visitor);
  }

  absl::Status VisitMissingParts(const std::set<uint32_t>& stored_indexes,
                                 const PartVisitor& visitor) const override {
    std::vector<RecordWindow> windows;
    for (const Input& input : inputs_) {
      KL_RETURN_IF_ERROR(input.source->Rewind(input.GetColumnCount()));
      windows.emplace_back(*input.source, input.GetColumnCount(),
                           records_.checksums.at(input.description->name()), input.Describe());
    }
    const uint64_t records_per_part =
        uint64_t{bound_.plan->chunks_per_part()} * bound_.plan->records_per_chunk();
    for (uint32_t begin = 0; begin < GetPartCount(); begin += kMaxConcurrentParts) {
      const uint32_t end = std::min(GetPartCount(), begin + kMaxConcurrentParts);
      const uint64_t end_record_index = std::min(records_.record_count, end * records_per_part);
      for (RecordWindow& window : windows) {
        KL_RETURN_IF_ERROR(window.Advance(begin * records_per_part, end_record_index));
      }
      KL_ASSIGN_OR_RETURN(const std::vector<v1::JobPart> parts,
                          EncryptParts(begin, end, stored_indexes, windows));
      for (const v1::JobPart& part : parts) KL_RETURN_IF_ERROR(visitor(part.SerializeAsString()));
      KL_RETURN_IF_ERROR(ReportProgress(
          options_.progress, {Phase::kEncrypting, end_record_index, records_.record_count}));
    }
    return absl::OkStatus();
  }

 private:
  // A stored part is left empty. `windows` has one entry per input.
  absl::StatusOr<std::vector<v1::JobPart>> EncryptParts(
      uint32_t begin, uint32_t end, const std::set<uint32_t>& stored_indexes,
      const std::vector<RecordWindow>& windows) const {
    std::vector<v1::JobPart> parts(end - begin);
    std::vector<ChunkTask> tasks;
    for (uint32_t part_index = begin; part_index < end; ++part_index) {
      if (stored_indexes.contains(part_index)) continue;
      v1::JobPart& part = parts[part_index - begin];
      part.set_format_version(kJobPartVersion);
      part.set_part_index(part_index);
      for (size_t index = 0; index < inputs_.size(); ++index) AddValue(index, part, tasks);
    }
    const uint64_t repair_count = bound_.context->GetRepairCount();
    const absl::Status status =
        RunInParallel(tasks.size(), options_.thread_count,
                      [&](size_t index) { return EncryptChunk(tasks[index], windows); });
    KL_RETURN_IF_ERROR(
        CheckTablesAndKey(*bound_.context, repair_count, *cipher_, ListEncryptionPrimes(bound_)));
    KL_RETURN_IF_ERROR(status);
    for (const RecordWindow& window : windows) KL_RETURN_IF_ERROR(window.Verify());
    for (const ChunkTask& task : tasks) {
      task.value->set_checksum(task.value->checksum() + task.checksum);
    }
    return parts;
  }

  // Adds a task for each of the part's ciphertexts of an input.
  void AddValue(size_t input_index, v1::JobPart& part, std::vector<ChunkTask>& tasks) const {
    const Input& input = inputs_[input_index];
    const v1::Plan& plan = *bound_.plan;
    v1::EncryptedValue& value = *part.add_values();
    value.set_name(input.description->name());
    *value.mutable_identity() = bound_.identity;
    value.set_plan_digest(bound_.digest);
    value.set_record_count(GetHeader().record_count());
    const uint64_t begin = uint64_t{part.part_index()} * plan.chunks_per_part();
    const uint64_t end =
        begin + plan::GetPartChunkCount(plan, GetHeader().record_count(), part.part_index());
    const size_t block_count = plan::ListBlocks(*input.description).size();
    for (uint64_t chunk_index = begin; chunk_index < end; ++chunk_index) {
      for (size_t block_index = 0; block_index < block_count; ++block_index) {
        tasks.push_back({input_index, block_index, chunk_index, &value, value.ciphertexts_size()});
        value.add_ciphertexts();
      }
    }
  }

  absl::StatusOr<std::string> EncryptOnce(const ChunkTask& task,
                                          const std::vector<RecordWindow>& windows,
                                          const EncryptionRun& run) const {
    const v1::Plan& plan = run.is_second ? *bound_.plan_copy : *bound_.plan;
    const v1::PlanInput& input = plan.inputs(inputs_.at(task.input_index).index);
    const v1::PlanInput& block = input.blocks().empty() ? input : input.blocks(task.block_index);
    const std::span<const double> records =
        windows.at(task.input_index)
            .GetRecords(task.chunk_index * plan.records_per_chunk(),
                        plan::GetChunkRecordCount(plan, records_.record_count, task.chunk_index));
    return EncryptBlock(*cipher_, plan, block, task.chunk_index,
                        plan::SelectBlockColumns(input, block, records), run,
                        plan::GetRecordRange(plan, GetHeader()));
  }

  absl::Status EncryptChunk(ChunkTask& task, const std::vector<RecordWindow>& windows) const {
    EncryptionRun run{std::make_shared<EncryptionRandomness>()};
    std::string& ciphertext = *task.value->mutable_ciphertexts(task.ciphertext_index);
    KL_ASSIGN_OR_RETURN(ciphertext, EncryptOnce(task, windows, run));
    run.is_second = true;
    const absl::StatusOr<std::string> second_ciphertext = EncryptOnce(task, windows, run);
    // The negated encoding reports a mismatch of its own as DATA_LOSS.
    if (!HasErrorCode(second_ciphertext.status(), ErrorCode::kDataLoss)) {
      KL_RETURN_IF_ERROR(second_ciphertext.status());
      // Taken before the comparison, so that the ciphertext is never unprotected.
      task.checksum = plan::ComputeChecksumTerm(task.ciphertext_index, *second_ciphertext);
      if (ciphertext == *second_ciphertext) return absl::OkStatus();
    }
    return MakeHardwareFaultError("two encryptions of the same records differ");
  }

  const BoundPlan bound_;
  const std::shared_ptr<const SlotCipher> cipher_;
  const std::vector<Input> inputs_;
  const ValidatedRecords records_;
  const EncryptOptions options_;
};

}  // namespace

absl::StatusOr<ValidatedRecords> ValidateRecords(const v1::Plan& plan, const InputSources& sources,
                                                 const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::vector<Input> inputs,
                      MatchInputs(plan, sources, options.allow_missing_inputs));
  ValidatedRecords records;
  std::vector<InputRowCount> row_counts;
  for (const Input& input : inputs) {
    KL_RETURN_IF_ERROR(AddContext(input.source->Rewind(input.GetColumnCount()), input.Describe()));
    RecordChecksums& checksums = records.checksums[input.description->name()];
    KL_ASSIGN_OR_RETURN(checksums, ComputeRecordChecksums(*input.source, input.GetColumnCount()));
    row_counts.push_back({input.Describe(), checksums.record_count});
  }
  KL_RETURN_IF_ERROR(CheckSameRowCount(row_counts));
  records.record_count = row_counts.front().row_count;
  return records;
}

absl::StatusOr<std::unique_ptr<Batch>> EncryptValidRecords(BoundPlan plan,
                                                           std::shared_ptr<const SlotCipher> cipher,
                                                           const InputSources& sources,
                                                           ValidatedRecords records,
                                                           EncryptOptions options) {
  // The first pass has preprocessed the records with another copy of the plan.
  KL_ASSIGN_OR_RETURN(std::vector<Input> inputs,
                      MatchInputs(*plan.plan_copy, sources, options.allow_missing_inputs));
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(*plan.plan, records.record_count));
  const bool is_partial = std::cmp_less(inputs.size(), plan.plan->inputs_size());
  auto batch =
      std::make_unique<StreamingBatch>(std::move(plan), std::move(cipher), std::move(inputs),
                                       std::move(records), std::move(options));
  batch->SetPartial(is_partial);
  return batch;
}

absl::StatusOr<std::unique_ptr<Batch>> EncryptBatch(BoundPlan plan,
                                                    std::shared_ptr<const SlotCipher> cipher,
                                                    const InputSources& sources,
                                                    EncryptOptions options) {
  KL_ASSIGN_OR_RETURN(ValidatedRecords records, ValidateRecords(*plan.plan, sources, options));
  return EncryptValidRecords(std::move(plan), std::move(cipher), sources, std::move(records),
                             std::move(options));
}

}  // namespace keylease::client
