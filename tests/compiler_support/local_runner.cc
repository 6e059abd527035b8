#include "tests/compiler_support/local_runner.h"

#include <ctime>
#include <numeric>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/status.h"
#include "ckks/ring/memory_pool.h"
#include "client/keys/key_generator.h"
#include "client/keys/public_key_cipher.h"
#include "compiler/functions/final_steps.h"
#include "compiler/functions/output_clamp.h"
#include "compiler/passes/packing.h"
#include "plan/basis.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/step_memory.h"

namespace keylease::compiler::test {
namespace {

// Adds the processor time of its lifetime to `seconds`, or subtracts it.
class ScopedTimer {
 public:
  ScopedTimer(double& seconds, double sign) : seconds_(seconds), sign_(sign) {}
  ~ScopedTimer() { seconds_ += sign_ * (std::clock() - start_) / CLOCKS_PER_SEC; }

 private:
  double& seconds_;
  const double sign_;
  const std::clock_t start_ = std::clock();
};

// Unlike std::max, turns NaN into infinity.
void RaiseMaximum(double value, double& maximum) {
  maximum = std::isnan(value) ? INFINITY : std::max(maximum, value);
}

// The circuit without the steps that the client applies to decrypted outputs.
Circuit RemoveFinalSteps(Circuit circuit, const v1::Plan& plan) {
  if (circuit.has_client_link || !circuit.output_ranges.empty()) {
    circuit = FinalSteps({}).RemoveFrom(circuit);
  }
  const auto has_exact_clamp = [](const v1::PlanOutput& output) {
    return output.exact_resolution() > 0 && !output.clamp_minimum().empty();
  };
  if (std::ranges::any_of(plan.outputs(), has_exact_clamp)) {
    circuit = RemoveOutputClamps(circuit).value().circuit;
  }
  for (int index = 0; index < plan.outputs_size(); ++index) {
    CircuitNode& node = circuit.nodes[circuit.outputs[index]];
    const bool applies_softmax = plan.outputs(index).applies_softmax();
    if (!applies_softmax && node.operation != Operation::kRound) continue;
    node.operation = Operation::kMultiply;
    node.constants.assign(node.length, applies_softmax ? 0.5 : 1);
  }
  return circuit;
}

}  // namespace

LocalRunner::LocalRunner(const ckks::Parameters& parameters)
    : context_(ckks::Context::Get(parameters)), evaluator_(context_) {}

const client::SecretKey& LocalRunner::GetSecret(const std::string& target) {
  return secrets_.try_emplace(target, context_).first->second;
}

absl::StatusOr<ckks::BoundKey> LocalRunner::GetKey(const v1::KeySlice& slice) {
  const ScopedTimer timer(report_.execution_s, -1);
  std::vector<v1::KeySlice> declared;
  for (const uint32_t stage : group_) {
    for (const v1::KeySlice& key : plan_->stages(stage).keys()) plan::MergeKey(key, declared);
  }
  if (!plan::ContainsKey(declared, slice)) {
    return MakeError(ErrorCode::kInternal, "undeclared " + ckks::DescribeKeySlice(slice));
  }
  const v1::GenerationIdentity identity = GetSecret("").MakeIdentity("hospital", 1);
  v1::KeySlice name = slice;
  name.clear_limb_count();
  auto& [digest, key] = keys_[name.SerializeAsString()];
  if (!key || key->GetLimbCount() < slice.limb_count()) {
    KL_ASSIGN_OR_RETURN(
        const ckks::SerializedKey generated,
        client::GenerateKey(GetSecret(""), identity, slice,
                            slice.target().empty() ? nullptr : &GetSecret(slice.target())));
    digest = generated.entry.key_digest();
    KL_ASSIGN_OR_RETURN(
        key, ckks::ResidentKey::Load(context_, identity, generated.entry, generated.bytes));
  }
  if (options_.shortened_key && ckks::IsSameKey(*options_.shortened_key, slice)) {
    key->Trim(options_.shortened_key->limb_count() - 1);
  }
  return key->Bind(identity, digest, slice);
}

absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> LocalRunner::GetConstant(
    const v1::PlanConstant& constant) {
  const ScopedTimer timer(report_.execution_s, -1);
  const bool is_declared = std::any_of(group_.begin(), group_.end(), [&](uint32_t stage) {
    const auto& indices = plan_->stages(stage).constants();
    return std::any_of(indices.begin(), indices.end(),
                       [&](uint32_t index) { return &plan_->constants(index) == &constant; });
  });
  if (!is_declared) return MakeError(ErrorCode::kInternal, "undeclared constant");
  std::shared_ptr<const ckks::Plaintext>& cached = constants_[constant.digest()];
  if (!cached) {
    KL_ASSIGN_OR_RETURN(ckks::Plaintext plaintext,
                        plan::EncodeConstant(*context_, *plan_, constant));
    if (plaintext.polynomial.GetByteCount() != constant.memory_bytes()) {
      return MakeError(ErrorCode::kInternal, "a constant's size differs from the plan's");
    }
    cached = std::make_shared<ckks::Plaintext>(std::move(plaintext));
  }
  return cached;
}

absl::StatusOr<std::vector<std::string>> LocalRunner::EncryptBlocks(
    const v1::Plan& plan, const std::vector<Records>& inputs, size_t first_record,
    size_t record_count, std::optional<plan::RecordRange> range) {
  std::shared_ptr<const client::SlotCipher> public_key;
  if (plan.allows_public_key()) {
    KL_ASSIGN_OR_RETURN(const std::string bytes, client::GeneratePublicKey(GetSecret("")));
    KL_ASSIGN_OR_RETURN(public_key, client::PublicKeyCipher::Create(context_, bytes));
  }
  const client::SlotCipher& cipher = public_key ? *public_key : GetSecret("");
  std::vector<std::string> ciphertexts;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const v1::PlanInput& input = plan.inputs(index);
    const size_t column_count = input.minimum_size();
    const auto records =
        std::span(inputs[index]).subspan(first_record * column_count, record_count * column_count);
    for (const v1::PlanInput* block : plan::ListBlocks(input)) {
      KL_ASSIGN_OR_RETURN(
          ciphertexts.emplace_back(),
          client::EncryptBlock(cipher, plan, *block, first_record / plan.records_per_chunk(),
                               plan::SelectBlockColumns(input, *block, records), {}, range));
      report_.input_bytes += ciphertexts.back().size();
    }
  }
  return ciphertexts;
}

absl::StatusOr<plan::ValueMap> LocalRunner::EncryptChunk(const std::vector<Records>& inputs,
                                                         size_t first_record, size_t record_count) {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> ciphertexts,
                      EncryptBlocks(*plan_, inputs, first_record, record_count));
  plan::ValueMap values;
  auto bytes = ciphertexts.begin();
  for (const v1::PlanInput* block : plan::ListBlocks(plan_->inputs())) {
    KL_ASSIGN_OR_RETURN(values[block->value_index()], ckks::ParseCiphertext(*context_, *bytes++));
  }
  return values;
}

// Passes only the declared input values, as a worker would receive them.
absl::Status LocalRunner::RunGroup(std::vector<Chunk>& chunks) {
  std::vector<plan::ValueMap> inputs(chunks.size());
  std::vector<plan::ChunkInputs> arguments;
  for (size_t chunk = 0; chunk < chunks.size(); ++chunk) {
    arguments.push_back({&inputs[chunk], chunks[chunk].record_count, record_count_});
    for (const uint32_t stage : group_) {
      for (const uint32_t index : plan_->stages(stage).input_values()) {
        if (!chunks[chunk].values.contains(index)) continue;
        const std::string bytes =
            ckks::SerializeCiphertext(*context_, chunks[chunk].values.at(index));
        KL_ASSIGN_OR_RETURN(inputs[chunk][index], ckks::ParseCiphertext(*context_, bytes));
      }
    }
  }
  const ScopedTimer timer(report_.execution_s, 1);
  KL_ASSIGN_OR_RETURN(std::vector<plan::ValueMap> results,
                      plan::ExecuteStagesOnChunks(evaluator_, *plan_, group_, arguments, *this));
  for (size_t chunk = 0; chunk < chunks.size(); ++chunk) chunks[chunk].values.merge(results[chunk]);
  if (!options_.measures_memory) return absl::OkStatus();
  // The keys and constants exist by now.
  const size_t initial_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
  ckks::ResetPeakMemoryUsage();
  KL_RETURN_IF_ERROR(
      plan::ExecuteStagesOnChunks(evaluator_, *plan_, group_, arguments, *this).status());
  const double peak_bytes = ckks::GetMemoryPoolUsage().peak_allocated_bytes - initial_bytes;
  if (const auto bound =
          plan::StepMemory(context_->GetParameters(), *plan_).GetExecutionBytes(group_)) {
    report_.memory_fraction =
        std::max(report_.memory_fraction, peak_bytes / (chunks.size() * *bound));
  }
  return absl::OkStatus();
}

absl::Status LocalRunner::RunStages(bool is_per_batch, std::vector<Chunk>& chunks) {
  group_.clear();
  for (int stage = 0; stage < plan_->stages_size(); ++stage) {
    if (plan_->stages(stage).is_per_batch() != is_per_batch) continue;
    if (!group_.empty() && std::bernoulli_distribution(options_.cut_probability)(random_)) {
      KL_RETURN_IF_ERROR(RunGroup(chunks));
      group_.clear();
    }
    group_.push_back(stage);
  }
  return RunGroup(chunks);
}

void LocalRunner::CompareRecord(const v1::PlanOutput& output,
                                std::span<const std::complex<double>> elements, size_t record_index,
                                const double* expected) {
  for (int column = 0; column < output.minimum_size(); ++column) {
    const std::complex<double> element = elements[output.is_complex() ? column / 2 : column];
    const double value = output.is_complex() && column % 2 == 1 ? element.imag() : element.real();
    const double unrounded_error = std::abs(value - expected[column]);
    double error = std::abs(RoundOutput(output, value) - expected[column]);
    if (output.exact_resolution() > 0) {
      error = RoundOutput(output, value) == RoundOutput(output, expected[column]) ? 0 : INFINITY;
    }
    const bool is_in_interval =
        expected[column] >= output.minimum(column) && expected[column] <= output.maximum(column);
    if (output.name() == plan_->outputs(0).name())
      report_.signed_errors.push_back(value - expected[column]);
    RaiseMaximum(error, report_.error);
    RaiseMaximum(unrounded_error, report_.unrounded_error);
    for (const double fraction :
         {error / output.error_bound(), unrounded_error / output.unrounded_error_bound(),
          output.is_complex() ? 0 : std::abs(element.imag()) / output.unrounded_error_bound(),
          is_in_interval ? 0.0 : INFINITY}) {
      RaiseMaximum(fraction, report_.bound_fraction);
    }
    report_.rms_errors[record_index] += unrounded_error * unrounded_error;
    ++sample_counts_[record_index];
  }
}

absl::Status LocalRunner::CompareBlock(const Chunk& chunk, const v1::PlanOutput& block,
                                       const double* expected, size_t column_count) {
  const ckks::Ciphertext& result = chunk.values.at(block.value_index());
  if (result.GetLimbCount() != block.limb_count() || result.scale != block.scale() ||
      !result.GetBasis().special.IsEmpty()) {
    return MakeError(ErrorCode::kInternal, "a result's shape differs from the plan's");
  }
  KL_ASSIGN_OR_RETURN(const std::string bytes,
                      plan::SerializeResult(evaluator_, *plan_, block, chunk.record_count, result));
  return CompareResult(*plan_, block,
                       {chunk.first_record / plan_->records_per_chunk(), chunk.record_count,
                        plan_->is_per_batch() ? chunk_count_ : 1},
                       bytes, expected + chunk.first_record * column_count, column_count);
}

absl::Status LocalRunner::CompareResult(const v1::Plan& plan, const v1::PlanOutput& block,
                                        const client::ChunkRange& chunk, std::string_view bytes,
                                        const double* expected, size_t column_count) {
  report_.result_bytes += bytes.size();
  KL_ASSIGN_OR_RETURN(
      client::Slots records,
      client::DecryptBlock(GetSecret(block.switch_target()), *context_, plan, block, chunk, bytes));
  for (size_t record = 0; record < records.size() / block.length(); ++record) {
    const auto elements = std::span(records).subspan(record * block.length(), block.length());
    if (plan.is_per_batch()) SubtractKnownAnswers(block, chunk_count_, elements);
    CompareRecord(block, elements, record,
                  record < chunk.record_count
                      ? expected + record * column_count
                      : GetChunkKnownAnswer(plan, block, chunk.index).data());
  }
  return absl::OkStatus();
}

absl::Status LocalRunner::CompareChunk(const Chunk& chunk, const std::vector<Records>& expected) {
  for (size_t index = 0; index < expected.size(); ++index) {
    const v1::PlanOutput& output = plan_->outputs(index);
    const double* columns = expected[index].data();
    for (const v1::PlanOutput* block : plan::ListBlocks(output)) {
      KL_RETURN_IF_ERROR(CompareBlock(chunk, *block, columns, output.minimum_size()));
      columns += block->minimum_size();
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<RunReport> LocalRunner::Run(const Circuit& circuit, const v1::Plan& plan,
                                           const std::vector<Records>& inputs,
                                           const RunOptions& options) {
  plan_ = &plan;
  options_ = options;
  report_ = {.rms_errors = std::vector<double>(plan::GetRecordCapacity(plan))};
  sample_counts_.assign(plan::GetRecordCapacity(plan), 0);
  KL_ASSIGN_OR_RETURN(const std::vector<Records> expected,
                      EvaluateCircuit(RemoveFinalSteps(circuit, plan), inputs));
  const size_t total_count = inputs[0].size() / circuit.nodes[0].GetColumnCount();
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(plan, total_count));
  record_count_ = total_count;
  chunk_count_ = plan::GetChunkCount(plan, total_count);
  std::vector<Chunk> chunks(chunk_count_);
  for (size_t index = 0; index < chunks.size(); ++index) {
    Chunk& chunk = chunks[index];
    chunk.first_record = index * plan.records_per_chunk();
    chunk.record_count = plan::GetChunkRecordCount(plan, total_count, index);
    KL_ASSIGN_OR_RETURN(chunk.values, EncryptChunk(inputs, chunk.first_record, chunk.record_count));
  }
  KL_RETURN_IF_ERROR(RunStages(false, chunks));
  if (plan.is_per_batch()) {
    std::vector<Chunk> batch(1);
    for (Chunk& chunk : chunks) {
      KL_RETURN_IF_ERROR(
          plan::AccumulateBatchValues(evaluator_, plan, chunk.values, batch[0].values));
    }
    chunks = std::move(batch);
    KL_RETURN_IF_ERROR(RunStages(true, chunks));
  }
  for (const Chunk& chunk : chunks) KL_RETURN_IF_ERROR(CompareChunk(chunk, expected));
  for (size_t record = 0; record < sample_counts_.size(); ++record) {
    double& error = report_.rms_errors[record];
    error = std::sqrt(error / std::max<size_t>(1, sample_counts_[record]));
  }
  return report_;
}

absl::StatusOr<std::string> LocalRunner::EncryptMember(const v1::Plan& plan,
                                                       const v1::JobHeader& header,
                                                       const std::vector<Records>& inputs) {
  KL_ASSIGN_OR_RETURN(
      std::vector<std::string> ciphertexts,
      EncryptBlocks(plan, inputs, 0, header.record_count(), plan::GetRecordRange(plan, header)));
  v1::JobPart part;
  part.set_format_version(kJobPartVersion);
  auto next = ciphertexts.begin();
  for (const v1::PlanInput& input : plan.inputs()) {
    v1::EncryptedValue& value = *part.add_values();
    value.set_name(input.name());
    *value.mutable_identity() = header.identity();
    value.set_record_count(header.record_count());
    for (size_t count = plan::ListBlocks(input).size(); count > 0; --count) {
      value.add_ciphertexts(std::move(*next++));
    }
  }
  return part.SerializeAsString();
}

absl::StatusOr<std::vector<v1::JobPart>> LocalRunner::ExecuteMembers(
    const v1::Plan& plan, const plan::MemberTable& table, std::span<const std::string> inputs) {
  const ScopedTimer timer(report_.execution_s, 1);
  plan::MergedRun run(evaluator_, plan, *plan_, {&table, &table});
  group_.resize(plan_->stages_size());
  std::iota(group_.begin(), group_.end(), 0);
  for (size_t index = 0; index < inputs.size(); ++index) {
    KL_RETURN_IF_ERROR(run.AddMember(index, inputs[index], *this));
    KL_RETURN_IF_ERROR(run.GetMemberStatus(index));
  }
  KL_ASSIGN_OR_RETURN(const plan::ValueMap sums, run.FinishMembers(*this));
  std::erase_if(group_, [&](uint32_t stage) { return !plan_->stages(stage).is_per_batch(); });
  KL_ASSIGN_OR_RETURN(plan::ValueMap values,
                      plan::ExecuteStages(evaluator_, *plan_, group_, sums, 1, *this));
  std::vector<v1::JobPart> results;
  for (size_t index = 0; index < inputs.size(); ++index) {
    KL_ASSIGN_OR_RETURN(std::vector<v1::JobPart> copies, run.SplitResult(index, values));
    results.push_back(std::move(copies.front()));
  }
  return results;
}

absl::Status LocalRunner::CompareMember(const v1::Plan& plan, const v1::JobHeader& header,
                                        const v1::JobPart& result,
                                        const std::vector<Records>& expected) {
  const v1::MergedRange& merged_range = result.values(0).merged_range();
  client::ChunkRange chunk{
      .record_count = static_cast<uint32_t>(header.record_count()),
      .member = client::SplitMember{header.job_id(), merged_range.merged_plan_index()}};
  KL_ASSIGN_OR_RETURN(chunk.range, plan::FindResultRange(plan, header, merged_range));
  for (size_t index = 0; index < expected.size(); ++index) {
    const v1::PlanOutput& output = plan_->outputs(index);
    const double* columns = expected[index].data();
    auto bytes = result.values(index).ciphertexts().begin();
    for (const v1::PlanOutput* block : plan::ListBlocks(output)) {
      KL_RETURN_IF_ERROR(
          CompareResult(plan, *block, chunk, *bytes++, columns, output.minimum_size()));
      columns += block->minimum_size();
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<RunReport> LocalRunner::RunMerged(const Circuit& circuit, const v1::Plan& plan,
                                                 std::span<const std::vector<Records>> jobs,
                                                 uint32_t merged_plan_index) {
  plan_ = &plan.merged_plans(merged_plan_index);
  options_ = {};
  report_ = {.rms_errors = std::vector<double>(plan::GetRecordCapacity(plan))};
  sample_counts_.assign(plan::GetRecordCapacity(plan), 0);
  const auto& positions = plan_->merging().positions();
  plan::MemberTable table{merged_plan_index};
  std::vector<std::string> inputs;
  uint32_t offset = 0;
  for (const std::vector<Records>& job : jobs) {
    v1::JobHeader header;
    header.set_job_id(std::to_string(inputs.size()));
    *header.mutable_identity() = GetSecret("").MakeIdentity("hospital", 1);
    header.set_record_count(job[0].size() / circuit.nodes[0].GetColumnCount());
    const auto position =
        std::ranges::upper_bound(positions, offset, {}, &v1::Merging::Position::offset) - 1;
    header.set_record_offset(offset - position->offset());
    offset += plan::GetRangeWidth(plan, header.record_count());
    if (offset > plan::GetRecordCapacity(*plan_) ||
        inputs.size() == plan_->merging().max_member_count()) {
      break;
    }
    KL_ASSIGN_OR_RETURN(inputs.emplace_back(), EncryptMember(plan, header, job));
    table.members.push_back({header, ComputeDigest(inputs.back()),
                             static_cast<uint32_t>(position - positions.begin()),
                             std::to_string(random_())});
  }
  report_.job_count = inputs.size();
  KL_ASSIGN_OR_RETURN(const std::vector<v1::JobPart> results, ExecuteMembers(plan, table, inputs));
  const Circuit reference = RemoveFinalSteps(circuit, plan);
  for (size_t index = 0; index < results.size(); ++index) {
    KL_ASSIGN_OR_RETURN(const auto expected, EvaluateCircuit(reference, jobs[index]));
    KL_RETURN_IF_ERROR(CompareMember(plan, table.members[index].header, results[index], expected));
  }
  return report_;
}

std::vector<Records> DrawInputs(const Circuit& circuit, size_t record_count,
                                std::mt19937_64& random) {
  std::vector<Records> inputs(circuit.input_count);
  const size_t first_style = random() % 8;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const CircuitNode& input = circuit.nodes[index];
    for (size_t number = 0; number < record_count * input.GetColumnCount(); ++number) {
      const size_t style = (first_style + number / input.GetColumnCount()) % 8;
      const size_t element = number % input.GetColumnCount() / (input.is_complex ? 2 : 1);
      double fraction = std::uniform_real_distribution()(random);
      if (style < 5) fraction = style < 2 ? static_cast<double>(style) : std::round(fraction);
      inputs[index].push_back(input.SnapToResolution(
          element, std::lerp(input.minimum[element], input.maximum[element], fraction)));
    }
  }
  return inputs;
}

}  // namespace keylease::compiler::test
