#include "client/records/result_decryptor.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/hardware_fault.h"
#include "client/parallel.h"
#include "client/records/chunk_encryption.h"
#include "client/records/output_noise.h"
#include "compiler/functions/output_finisher.h"
#include "compiler/passes/packing.h"
#include "plan/basis.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

// One ciphertext, and where its records go.
struct ChunkTask {
  const v1::PlanOutput* block;
  // Among the blocks of all outputs.
  uint32_t block_index;
  const SlotCipher* cipher;
  std::string_view ciphertext;
  ChunkRange chunk;
  size_t first_value_index;
};

// No message quotes a decrypted value: with its ciphertext, that could reveal the secret.
absl::Status MakeVerificationError(std::string_view problem) {
  return MakeError(ErrorCode::kVerificationFailed,
                   fmt::format("{}; the result was discarded, so run the job again", problem));
}

absl::Status MakeOutputError(const v1::PlanOutput& output, std::string_view problem) {
  return MakeVerificationError(fmt::format("output {} {}", QuoteText(output.name()), problem));
}

absl::StatusOr<const SlotCipher*> SelectCipher(const ResultKeys& keys, const v1::PlanOutput& output,
                                               const v1::EncryptedValue& value) {
  const std::string& name = output.switch_target();
  if (name.empty()) {
    if (keys.generation) return keys.generation.get();
    KL_RETURN_IF_ERROR(keys.generation_error);
    return MakeError(ErrorCode::kMissingKey, "the secret key of the generation was not given");
  }
  const auto target = keys.targets.find(name);
  if (target == keys.targets.end() ||
      HasErrorCode(target->second.status(), ErrorCode::kMissingKey)) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("this host lacks the secret of target {}; unless it was deleted, "
                                 "copy its file or run `keylease keys restore`",
                                 QuoteText(name)));
  }
  KL_ASSIGN_OR_RETURN(const std::shared_ptr<const SecretKey> secret, target->second);
  if (secret->GetId() == value.target_secret_key_id()) return secret.get();
  return MakeError(
      ErrorCode::kMissingKey,
      fmt::format("it was switched to another secret than this host's target {}", QuoteText(name)));
}

absl::StatusOr<const v1::EncryptedValue*> FindValue(const v1::JobPart& part,
                                                    const v1::PlanOutput& output,
                                                    const v1::JobHeader& header,
                                                    int ciphertext_count) {
  const auto value =
      std::find_if(part.values().begin(), part.values().end(),
                   [&](const v1::EncryptedValue& other) { return other.name() == output.name(); });
  if (value == part.values().end()) return MakeOutputError(output, "is missing");
  if (!IsSameGeneration(value->identity(), header.identity())) {
    return MakeOutputError(output, "belongs to another tenant or generation");
  }
  if (value->plan_digest() != header.plan_digest()) {
    return MakeOutputError(output, "was computed by another plan");
  }
  if (value->record_count() != 0 && value->record_count() != header.record_count()) {
    return MakeOutputError(output, fmt::format("was computed for {} records instead of {}",
                                               value->record_count(), header.record_count()));
  }
  if (value->ciphertexts_size() != ciphertext_count) {
    return MakeOutputError(output, fmt::format("has {} ciphertexts instead of {}",
                                               value->ciphertexts_size(), ciphertext_count));
  }
  return &*value;
}

// Checks the elements of one record and writes its unrounded columns. The comparisons fail for NaN.
absl::Status CheckRecord(const v1::PlanOutput& output,
                         std::span<const std::complex<double>> elements,
                         std::span<double> columns) {
  const double bound = output.unrounded_error_bound();
  size_t column_count = 0;
  for (const std::complex<double>& element : elements) {
    columns[column_count++] = element.real();
    if (output.is_complex()) {
      columns[column_count++] = element.imag();
    } else if (!(std::abs(element.imag()) <= bound)) {
      return MakeOutputError(output, "has an imaginary part above its error bound");
    }
  }
  for (size_t index = 0; index < column_count; ++index) {
    if (!(columns[index] >= output.minimum(index) - bound &&
          columns[index] <= output.maximum(index) + bound)) {
      return MakeOutputError(output, "is outside the interval that the circuit can produce");
    }
  }
  return absl::OkStatus();
}

absl::Status CheckKnownAnswer(const v1::Plan& plan, const ChunkTask& task,
                              std::span<const double> columns) {
  const std::span<const double> expected =
      compiler::GetChunkKnownAnswer(plan, *task.block, task.chunk.index);
  for (size_t index = 0; index < expected.size(); ++index) {
    if (std::abs(columns[index] - expected[index]) > task.block->unrounded_error_bound()) {
      return MakeOutputError(*task.block, "is wrong for the known-answer record");
    }
  }
  return absl::OkStatus();
}

absl::Status DecryptChunk(const BoundPlan& bound, const v1::Plan& plan, const ChunkTask& task,
                          ResultRows& rows) {
  const v1::PlanOutput& output = *task.block;
  absl::StatusOr<Slots> records =
      DecryptBlock(*task.cipher, *bound.context, plan, output, task.chunk, task.ciphertext);
  if (HasErrorCode(records.status(), ErrorCode::kVerificationFailed)) {
    return MakeOutputError(output, std::string(records.status().message()));
  }
  KL_RETURN_IF_ERROR(records.status());
  std::vector<double> columns(output.minimum_size());
  const ckks::SecretArray<double> noise = SampleOutputNoise(
      *task.cipher, {bound.digest, task.ciphertext, task.block_index, output.added_noise_stddev()},
      task.chunk.record_count * columns.size());
  for (size_t record_index = 0; record_index < records->size() / output.length(); ++record_index) {
    const auto elements =
        std::span(*records).subspan(record_index * output.length(), output.length());
    if (plan.is_per_batch())
      compiler::SubtractKnownAnswers(output, task.chunk.summed_count, elements);
    KL_RETURN_IF_ERROR(CheckRecord(output, elements, columns));
    if (record_index >= task.chunk.record_count) {
      KL_RETURN_IF_ERROR(CheckKnownAnswer(plan, task, columns));
      continue;
    }
    std::transform(columns.begin(), columns.end(), noise.begin() + record_index * columns.size(),
                   rows.values.begin() + task.first_value_index + record_index * rows.column_count,
                   std::plus());
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::JobPart> ParseResultPart(const BoundPlan& bound, const v1::JobHeader& header,
                                            uint32_t part_index, std::string_view payload) {
  if (header.plan_digest() != bound.digest) {
    return MakeError(ErrorCode::kPlanMismatch,
                     fmt::format("job {} was encrypted for another plan", header.job_id()));
  }
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(*bound.plan, header.record_count()));
  absl::StatusOr<v1::JobPart> part =
      ParseVersioned<v1::JobPart, kJobPartVersion>("result part", payload);
  if (!part.ok()) return MakeVerificationError(std::string(part.status().message()));
  if (part->job_id() != header.job_id() || part->part_index() != part_index ||
      part_index >= plan::GetResultPartCount(*bound.plan, header.record_count())) {
    return MakeVerificationError(
        fmt::format("expected part {} of job {}, but got part {} of job {}", part_index,
                    header.job_id(), part->part_index(), QuoteText(part->job_id())));
  }
  return part;
}

// The fields of ChunkRange that all ciphertexts of `part` share. Their tags confirm them.
absl::StatusOr<ChunkRange> LocateRecords(const v1::Plan& plan, const v1::JobHeader& header,
                                         const v1::JobPart& part) {
  absl::StatusOr<plan::RecordRange> range = plan::GetRecordRange(plan, header);
  ChunkRange chunk{.summed_count =
                       plan.is_per_batch() ? plan::GetChunkCount(plan, header.record_count()) : 1};
  if (const absl::Status status = plan::ValidateRecordOffset(plan, header); !status.ok()) {
    range = status;
  } else if (!part.values().empty() && part.values(0).has_merged_range()) {
    range = plan::FindResultRange(plan, header, part.values(0).merged_range());
    chunk.member = {header.job_id(), part.values(0).merged_range().merged_plan_index()};
  }
  if (!range.ok()) return MakeVerificationError(std::string(range.status().message()));
  chunk.range = *range;
  return chunk;
}

// Compares bits, because unreadable outputs are NaN.
bool AreIdentical(const ResultRows& left, const ResultRows& right) {
  return left.first_row_index == right.first_row_index && left.row_count == right.row_count &&
         left.column_count == right.column_count && left.values.size() == right.values.size() &&
         std::memcmp(left.values.data(), right.values.data(),
                     left.values.size() * sizeof(double)) == 0;
}

// `plan` is one of the copies in `bound`. Adds the primes that it reads of each key to
// `used_primes`.
absl::StatusOr<ResultRows> DecryptOnce(const BoundPlan& bound, const v1::Plan& plan,
                                       const ResultKeys& keys, const v1::JobHeader& header,
                                       const v1::JobPart& part, size_t thread_count,
                                       std::map<const SlotCipher*, ckks::PrimeSet>& used_primes) {
  const uint32_t part_index = part.part_index();
  const uint64_t rows_per_chunk = plan.records_per_chunk();
  const uint64_t rows_per_part = rows_per_chunk * plan.chunks_per_part();
  const uint64_t total_row_count = plan.is_per_batch() ? 1 : header.record_count();
  ResultRows rows{.first_row_index = part_index * rows_per_part};
  for (const v1::PlanOutput& output : plan.outputs()) rows.column_count += output.minimum_size();
  rows.row_count = std::min(rows_per_part, total_row_count - rows.first_row_index);
  const int chunk_count = (rows.row_count + rows_per_chunk - 1) / rows_per_chunk;
  KL_ASSIGN_OR_RETURN(ChunkRange chunk, LocateRecords(plan, header, part));
  const v1::Plan& result_plan =
      chunk.member ? plan.merged_plans(chunk.member->merged_plan_index) : plan;

  std::vector<ChunkTask> tasks;
  absl::Status first_key_error;
  size_t first_column_index = 0;
  uint32_t block_index = 0;
  for (const v1::PlanOutput& output : result_plan.outputs()) {
    const std::vector<const v1::PlanOutput*> blocks = plan::ListBlocks(output);
    KL_ASSIGN_OR_RETURN(const auto* value,
                        FindValue(part, output, header, chunk_count * blocks.size()));
    const absl::StatusOr<const SlotCipher*> cipher = SelectCipher(keys, output, *value);
    if (!cipher.ok()) {
      if (!output.is_link_operand()) {
        rows.unreadable_outputs[output.name()] = std::string(cipher.status().message());
      }
      first_key_error.Update(AddContext(cipher.status(), "output " + QuoteText(output.name())));
      block_index += blocks.size();
      first_column_index += output.minimum_size();
      continue;
    }
    for (size_t index = 0; index < blocks.size(); ++index, ++block_index) {
      used_primes[*cipher] = used_primes[*cipher] | plan::GetPrimes(result_plan, *blocks[index]);
      for (int chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
        const size_t row_index = chunk_index * rows_per_chunk;
        chunk.index = (rows.first_row_index + row_index) / rows_per_chunk;
        chunk.record_count = std::min(rows_per_chunk, rows.row_count - row_index);
        tasks.push_back({blocks[index], block_index, *cipher,
                         value->ciphertexts(chunk_index * blocks.size() + index), chunk,
                         row_index * rows.column_count + first_column_index});
      }
      first_column_index += blocks[index]->minimum_size();
    }
  }
  if (tasks.empty()) KL_RETURN_IF_ERROR(first_key_error);
  rows.values.resize(rows.row_count * rows.column_count, NAN);
  KL_RETURN_IF_ERROR(RunInParallel(tasks.size(), thread_count, [&](size_t index) {
    return DecryptChunk(bound, plan, tasks[index], rows);
  }));
  compiler::FinishRows(result_plan, rows.values);
  rows.column_count = GetResultColumnCount(result_plan);
  return rows;
}

}  // namespace

size_t GetResultColumnCount(const v1::Plan& plan) {
  size_t column_count = 0;
  for (const v1::PlanOutput& output : plan.outputs()) {
    if (!output.is_link_operand()) column_count += output.minimum_size();
  }
  return column_count;
}

absl::StatusOr<ResultRows> DecryptResultPart(const BoundPlan& plan, const ResultKeys& keys,
                                             const v1::JobHeader& header, uint32_t part_index,
                                             std::string_view payload, size_t thread_count) {
  KL_ASSIGN_OR_RETURN(const v1::JobPart part, ParseResultPart(plan, header, part_index, payload));
  const uint64_t repair_count = plan.context->GetRepairCount();
  std::map<const SlotCipher*, ckks::PrimeSet> used_primes;
  absl::StatusOr<ResultRows> rows =
      DecryptOnce(plan, *plan.plan, keys, header, part, thread_count, used_primes);
  const absl::StatusOr<ResultRows> second_rows =
      rows.ok() ? DecryptOnce(plan, *plan.plan_copy, keys, header, part, thread_count, used_primes)
                : rows.status();
  for (const auto& [cipher, primes] : used_primes) {
    KL_RETURN_IF_ERROR(CheckTablesAndKey(*plan.context, repair_count, *cipher, primes));
  }
  KL_RETURN_IF_ERROR(second_rows.status());
  if (!AreIdentical(*rows, *second_rows)) {
    return MakeHardwareFaultError("two decryptions of the same result differ");
  }
  return rows;
}

}  // namespace keylease::client
