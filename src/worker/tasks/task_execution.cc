#include "worker/tasks/task_execution.h"

#include "base/digest.h"
#include "plan/plan.h"

namespace keylease::worker {
namespace {

constexpr plan::RecordCounts kBatchCounts = {1, 1};

}  // namespace

TaskExecution::TaskExecution(const v1::Task& task, const Program& program,
                             const TaskSchedule& schedule, RunOptions options)
    : Execution(task, program, schedule, std::move(options)),
      tracer_(options_.recorder),
      chunk_values_(schedule.chunk_count) {}

absl::Status TaskExecution::SetInputs(TaskInputs inputs, Intermediates second_intermediates) {
  if (options_.check != nullptr || options_.segment_seed) {
    KL_RETURN_IF_ERROR(StartVerification({inputs.part, std::move(second_intermediates)}));
  }
  KL_RETURN_IF_ERROR(inputs_.Parse(task_, *program_.plan, std::move(inputs)));
  if (tracer_ != nullptr) {
    for (auto& [index, value] : inputs_.GetBatchValues()) {
      tracer_->TraceInput(plan::kBatchIndex, index, {}, value);
    }
  }
  return writer_.CreateMessages();
}

// The parser compares the header's record count with the input's, so the counts are copied first.
absl::Status TaskExecution::StartVerification(TaskInputs inputs) {
  verification_ = std::make_unique<Verification>(*this);
  for (uint32_t index = 0; index < schedule_.chunk_count; ++index) {
    verification_->counts.push_back(GetRecordCounts(index));
  }
  const VerifiedPart part = inputs.part;
  ParsedInputs parsed;
  const absl::Status status = parsed.Parse(task_, *program_.plan, std::move(inputs));
  // A bit that has flipped since the fetch would be in both copies.
  if (task_.has_input() && !part.IsIntact(task_)) {
    return MakeCorruptionError("input");
  }
  KL_RETURN_IF_ERROR(status);
  KL_RETURN_IF_ERROR(options_.segment_seed ? StartSegmentedRun(parsed) : StartCheckedRun(parsed));
  return verification_->writer.CreateMessages();
}

absl::Status TaskExecution::StartCheckedRun(ParsedInputs& parsed) {
  plan::CheckedRun& run =
      verification_->run.emplace(*program_.context, plan_, *options_.check, schedule_.chunk_count);
  tracer_ = &run;
  for (const plan::InputCheck& input : options_.check->sections[plan::kChunkSection].inputs) {
    for (uint32_t index = 0; index < schedule_.chunk_count; ++index) {
      const std::string* const bytes = parsed.FindCiphertext(input.value_index, index);
      if (bytes != nullptr) KL_RETURN_IF_ERROR(run.AddChunkInput(index, input.value_index, *bytes));
    }
  }
  for (const plan::InputCheck& input : options_.check->sections[plan::kBatchSection].inputs) {
    auto entry = parsed.GetBatchValues().extract(input.value_index);
    if (!entry.empty())
      run.AddValueInput(plan::kBatchIndex, input.value_index, std::move(entry.mapped()));
  }
  return absl::OkStatus();
}

absl::Status TaskExecution::StartSegmentedRun(const ParsedInputs& parsed) {
  segmented_run_ = std::make_unique<plan::SegmentedRun>(
      *program_.context, options_.parallel_for, plan_, *schedule_.segments, *options_.segment_seed);
  for (const uint32_t value_index : schedule_.segments->input_values) {
    for (uint32_t index = 0; index < schedule_.chunk_count; ++index) {
      const std::string* const bytes = parsed.FindCiphertext(value_index, index);
      if (bytes != nullptr)
        KL_RETURN_IF_ERROR(segmented_run_->AddInput(index, value_index, *bytes));
    }
  }
  return absl::OkStatus();
}

bool TaskExecution::HasFailedCheck() const {
  if (segmented_run_) return !segmented_run_->HasPassed();
  return verification_ && !verification_->run->HasPassed();
}

uint32_t TaskExecution::GetStepChunkCount() const {
  return schedule_.steps[step_index_].is_per_batch
             ? 1
             : std::min(schedule_.shared_chunk_count, schedule_.chunk_count - chunk_index_);
}

plan::RecordCounts TaskExecution::GetRecordCounts(size_t chunk_index) const {
  if (chunk_index == plan::kBatchIndex) return kBatchCounts;
  const uint64_t part_start = uint64_t{task_.part_index()} * plan_.chunks_per_part();
  const uint64_t record_count = task_.header().record_count();
  return {plan::GetChunkRecordCount(plan_, record_count, part_start + chunk_index), record_count};
}

plan::ChunkInputs TaskExecution::DescribeChunk(size_t chunk_index,
                                               const plan::ValueMap& values) const {
  const plan::RecordCounts counts = GetRecordCounts(chunk_index);
  plan::ChunkInputs chunk{&values, counts.chunk, counts.job, options_.encoding_path};
  if (verification_) {
    chunk.second_counts =
        chunk_index == plan::kBatchIndex ? kBatchCounts : verification_->counts[chunk_index];
  }
  return chunk;
}

absl::StatusOr<std::vector<plan::ChunkInputs>> TaskExecution::PrepareStep() {
  const Step& step = schedule_.steps[step_index_];
  if (step.is_per_batch)
    return std::vector{DescribeChunk(plan::kBatchIndex, inputs_.GetBatchValues())};
  std::vector<plan::ChunkInputs> chunks;
  for (uint32_t index = chunk_index_; chunks.size() < GetStepChunkCount(); ++index) {
    KL_RETURN_IF_ERROR(ParseStepInputs(step, index));
    chunks.push_back(DescribeChunk(index, chunk_values_[index]));
    if (!segmented_run_) continue;
    segmented_run_->BeginCall(index, chunk_values_[index]);
    chunks.back().monitor = segmented_run_.get();
  }
  return chunks;
}

absl::Status TaskExecution::FinishStep(std::span<plan::ValueMap> results) {
  const Step& step = schedule_.steps[step_index_];
  for (size_t offset = 0; offset < results.size(); ++offset) {
    plan::ValueMap& yielded = results[offset];
    if (!step.is_per_batch) {
      for (auto& [index, value] : yielded) {
        if (tracer_ != nullptr && plan_.values(index).is_summed_over_batch())
          tracer_->TraceTransfer(plan::kBatchIndex, value);
      }
      KL_RETURN_IF_ERROR(plan::AccumulateBatchValues(evaluator_, plan_, yielded, part_sums_));
    }
    const size_t chunk_index = step.is_per_batch ? plan::kBatchIndex : chunk_index_ + offset;
    const bool has_results = std::cmp_equal(step.stages.back() + 1, plan_.stages_size());
    KL_RETURN_IF_ERROR(ExportValues(chunk_index, yielded, has_results));
    plan::ValueMap& values =
        step.is_per_batch ? inputs_.GetBatchValues() : chunk_values_[chunk_index];
    values.merge(yielded);
    for (const uint32_t index : step.dead_values) values.erase(index);
  }
  return Advance();
}

absl::Status TaskExecution::ParseStepInputs(const Step& step, uint32_t chunk_index) {
  const ckks::Context& context = evaluator_.GetContext();
  plan::ValueMap& values = chunk_values_[chunk_index];
  for (const uint32_t stage : step.stages) {
    for (const uint32_t index : plan_.stages(stage).input_values()) {
      const std::string* const bytes = inputs_.FindCiphertext(index, chunk_index);
      if (bytes == nullptr || values.contains(index)) continue;
      KL_ASSIGN_OR_RETURN(values[index], ckks::ParseCiphertext(context, *bytes));
      if (tracer_ == nullptr) continue;
      KL_ASSIGN_OR_RETURN(const auto header,
                          ckks::ParseCiphertextHeader(context.GetParameters(), *bytes));
      tracer_->TraceInput(chunk_index, index, header.shape, values[index]);
    }
  }
  return absl::OkStatus();
}

absl::Status TaskExecution::ExportValues(size_t chunk_index, const plan::ValueMap& values,
                                         bool has_results) {
  const plan::ChunkInputs chunk = DescribeChunk(chunk_index, values);
  const auto export_values = [&](OutputWriter& writer, uint32_t record_count) {
    writer.AddKeptValues(values);
    return has_results ? writer.AddResults(values, record_count) : absl::OkStatus();
  };
  if (!verification_) return export_values(writer_, chunk.record_count);
  std::optional<plan::CheckedRun>& run = verification_->run;
  // The identity reads the later serialization, so it also shows a flip between the two.
  if (run) run->SetObservesOutputs(false);
  KL_RETURN_IF_ERROR(export_values(verification_->writer, chunk.second_counts->chunk));
  if (run) run->SetObservesOutputs(true);
  KL_RETURN_IF_ERROR(export_values(writer_, chunk.record_count));
  if (run) {
    for (const auto& [index, value] : values) run->CheckHeader(chunk_index, index, value);
  } else {
    segmented_run_->VerifyExports(values);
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
    KL_RETURN_IF_ERROR(ExportValues(plan::kBatchIndex, part_sums_, /*has_results=*/false));
    return plan::AccumulateBatchValues(evaluator_, plan_, part_sums_, inputs_.GetBatchValues());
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

std::optional<TaskOutputs> TaskExecution::TakeOutputs() {
  if (!verification_) return writer_.TakeOutputs();
  const TaskOutputs expected = verification_->writer.TakeOutputs(/*computes_digests=*/false);
  // A flip before the digests shows in the comparison, and a later one when they are verified.
  TaskOutputs outputs = writer_.TakeOutputs();
  if (outputs.ListBytes() != expected.ListBytes()) return std::nullopt;
  return outputs;
}

}  // namespace keylease::worker
