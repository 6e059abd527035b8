#include "client/records/batch_encryptor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/parallel.h"
#include "client/records/chunk_encryption.h"
#include "client/records/preprocessing.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::client {
namespace {

// Bounds memory when a part has fewer ciphertexts than there are threads.
constexpr uint32_t kMaxConcurrentParts = 4;

struct Input {
  const v1::PlanInput* description;
  std::shared_ptr<RecordSource> source;

  size_t GetColumnCount() const { return description->minimum_size(); }
  std::string Describe() const { return "input " + QuoteText(description->name()); }
};

// One ciphertext to be made.
struct ChunkTask {
  const v1::PlanInput* block;
  uint64_t chunk_index;
  std::vector<double> records;
  std::string* ciphertext;
};

absl::StatusOr<std::vector<Input>> MatchInputs(const v1::Plan& plan, const InputSources& sources,
                                               bool allow_missing_inputs) {
  std::vector<Input> inputs;
  std::vector<std::string> expected_names;
  for (const v1::PlanInput& input : plan.inputs()) {
    expected_names.push_back(QuoteText(input.name()));
    const auto source = sources.find(input.name());
    if (source == sources.end()) continue;
    inputs.push_back({&input, MakePreprocessedSource(input, source->second)});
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

absl::StatusOr<uint64_t> CountValidRecords(const Input& input) {
  KL_RETURN_IF_ERROR(AddContext(input.source->Rewind(input.GetColumnCount()), input.Describe()));
  std::vector<double> values(input.GetColumnCount());
  for (uint64_t record_count = 0;; ++record_count) {
    KL_ASSIGN_OR_RETURN(const bool has_record, input.source->ReadRecord(values));
    if (!has_record) return record_count;
  }
}

absl::Status MakeChangedError(const Input& input) {
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("the record count of {} changed during encryption; try again", input.Describe()));
}

absl::StatusOr<std::vector<double>> ReadRecords(const Input& input, size_t record_count) {
  const size_t column_count = input.GetColumnCount();
  std::vector<double> records(record_count * column_count);
  for (size_t offset = 0; offset < records.size(); offset += column_count) {
    KL_ASSIGN_OR_RETURN(const bool has_record,
                        input.source->ReadRecord({records.data() + offset, column_count}));
    if (!has_record) return MakeChangedError(input);
  }
  return records;
}

v1::JobHeader MakeJobHeader(const BoundPlan& plan, uint64_t record_count,
                            const EncryptOptions& options) {
  v1::JobHeader header;
  header.set_job_id(GenerateJobId());
  *header.mutable_identity() = plan.identity;
  header.set_plan_digest(plan.digest);
  header.set_record_count(record_count);
  header.set_timeout_s(options.job_timeout_s);
  return header;
}

class StreamingBatch final : public Batch {
 public:
  StreamingBatch(BoundPlan plan, std::shared_ptr<const SlotCipher> cipher,
                 std::vector<Input> inputs, uint64_t record_count, EncryptOptions options)
      : Batch(MakeJobHeader(plan, record_count, options)),
        bound_(std::move(plan)),
        cipher_(std::move(cipher)),
        inputs_(std::move(inputs)),
        options_(std::move(options)) {}

  uint32_t GetPartCount() const override {
    return plan::GetPartCount(*bound_.plan, GetHeader().record_count());
  }

  absl::Status VisitParts(const PartVisitor& visitor) const override {
    return VisitMissingParts({}, visitor);
  }

  absl::Status VisitMissingParts(const std::set<uint32_t>& stored_indexes,
                                 const PartVisitor& visitor) const override {
    for (const Input& input : inputs_) {
      KL_RETURN_IF_ERROR(input.source->Rewind(input.GetColumnCount()));
    }
    const uint64_t records_per_part =
        uint64_t{bound_.plan->chunks_per_part()} * bound_.plan->records_per_chunk();
    for (uint32_t begin = 0; begin < GetPartCount(); begin += kMaxConcurrentParts) {
      const uint32_t end = std::min(GetPartCount(), begin + kMaxConcurrentParts);
      KL_ASSIGN_OR_RETURN(const std::vector<v1::JobPart> parts,
                          EncryptParts(begin, end, stored_indexes));
      for (const v1::JobPart& part : parts) KL_RETURN_IF_ERROR(visitor(part.SerializeAsString()));
      KL_RETURN_IF_ERROR(ReportProgress(
          options_.progress,
          {Phase::kEncrypting, std::min(GetHeader().record_count(), end * records_per_part),
           GetHeader().record_count()}));
    }
    return absl::OkStatus();
  }

 private:
  // A stored part is left empty.
  absl::StatusOr<std::vector<v1::JobPart>> EncryptParts(
      uint32_t begin, uint32_t end, const std::set<uint32_t>& stored_indexes) const {
    std::vector<v1::JobPart> parts(end - begin);
    std::vector<ChunkTask> tasks;
    for (uint32_t part_index = begin; part_index < end; ++part_index) {
      v1::JobPart& part = parts[part_index - begin];
      part.set_format_version(kJobPartVersion);
      part.set_part_index(part_index);
      const size_t task_count = tasks.size();
      for (const Input& input : inputs_) KL_RETURN_IF_ERROR(AddValue(input, part, tasks));
      if (stored_indexes.contains(part_index)) {
        tasks.resize(task_count);
        part.Clear();
      }
    }
    if (end == GetPartCount()) {
      for (const Input& input : inputs_) {
        if (ReadRecords(input, 1).ok()) return MakeChangedError(input);
      }
    }
    KL_RETURN_IF_ERROR(RunInParallel(tasks.size(), options_.thread_count,
                                     [&](size_t index) { return EncryptChunk(tasks[index]); }));
    return parts;
  }

  // Reads the part's records of `input`, and adds a task for each of its ciphertexts.
  absl::Status AddValue(const Input& input, v1::JobPart& part,
                        std::vector<ChunkTask>& tasks) const {
    const v1::Plan& plan = *bound_.plan;
    v1::EncryptedValue& value = *part.add_values();
    value.set_name(input.description->name());
    *value.mutable_identity() = bound_.identity;
    value.set_plan_digest(bound_.digest);
    value.set_record_count(GetHeader().record_count());
    const uint64_t begin = uint64_t{part.part_index()} * plan.chunks_per_part();
    const uint64_t end =
        begin + plan::GetPartChunkCount(plan, GetHeader().record_count(), part.part_index());
    for (uint64_t chunk_index = begin; chunk_index < end; ++chunk_index) {
      KL_ASSIGN_OR_RETURN(const std::vector<double> records,
                          ReadRecords(input, plan::GetChunkRecordCount(
                                                 plan, GetHeader().record_count(), chunk_index)));
      for (const v1::PlanInput* block : plan::ListBlocks(*input.description)) {
        tasks.push_back({block, chunk_index,
                         plan::SelectBlockColumns(*input.description, *block, records),
                         value.add_ciphertexts()});
      }
    }
    return absl::OkStatus();
  }

  absl::Status EncryptChunk(const ChunkTask& task) const {
    KL_ASSIGN_OR_RETURN(*task.ciphertext, EncryptBlock(*cipher_, *bound_.plan, *task.block,
                                                       task.chunk_index, task.records));
    return absl::OkStatus();
  }

  const BoundPlan bound_;
  const std::shared_ptr<const SlotCipher> cipher_;
  const std::vector<Input> inputs_;
  const EncryptOptions options_;
};

}  // namespace

absl::StatusOr<uint64_t> ValidateRecords(const v1::Plan& plan, const InputSources& sources,
                                         const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::vector<Input> inputs,
                      MatchInputs(plan, sources, options.allow_missing_inputs));
  std::vector<InputRowCount> row_counts;
  for (const Input& input : inputs) {
    KL_ASSIGN_OR_RETURN(const uint64_t record_count, CountValidRecords(input));
    row_counts.push_back({input.Describe(), record_count});
  }
  KL_RETURN_IF_ERROR(CheckSameRowCount(row_counts));
  return row_counts.front().row_count;
}

absl::StatusOr<std::unique_ptr<Batch>> EncryptValidRecords(BoundPlan plan,
                                                           std::shared_ptr<const SlotCipher> cipher,
                                                           const InputSources& sources,
                                                           uint64_t record_count,
                                                           EncryptOptions options) {
  KL_ASSIGN_OR_RETURN(std::vector<Input> inputs,
                      MatchInputs(*plan.plan, sources, options.allow_missing_inputs));
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(*plan.plan, record_count));
  const bool is_partial = std::cmp_less(inputs.size(), plan.plan->inputs_size());
  auto batch = std::make_unique<StreamingBatch>(
      std::move(plan), std::move(cipher), std::move(inputs), record_count, std::move(options));
  batch->SetPartial(is_partial);
  return batch;
}

absl::StatusOr<std::unique_ptr<Batch>> EncryptBatch(BoundPlan plan,
                                                    std::shared_ptr<const SlotCipher> cipher,
                                                    const InputSources& sources,
                                                    EncryptOptions options) {
  KL_ASSIGN_OR_RETURN(const uint64_t record_count, ValidateRecords(*plan.plan, sources, options));
  return EncryptValidRecords(std::move(plan), std::move(cipher), sources, record_count,
                             std::move(options));
}

}  // namespace keylease::client
