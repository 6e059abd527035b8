#include "client/records/chunk_encryption.h"

#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "base/status.h"
#include "ckks/evaluator/encoder.h"
#include "compiler/coefficients/coefficient_packing.h"
#include "compiler/passes/packing.h"
#include "plan/merge/split.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/position_tag.h"

namespace keylease::client {
namespace {

// The selection must be the plan's, because any other coefficient would decrypt to one of c1 s.
absl::StatusOr<ckks::Ciphertext> ParseResult(const ckks::Context& context,
                                             const ckks::CiphertextHeader& expected,
                                             std::string_view bytes) {
  absl::StatusOr<ckks::Ciphertext> ciphertext = ckks::ParseCiphertext(context, bytes);
  if (!ciphertext.ok()) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("is malformed: {}", std::string(ciphertext.status().message())));
  }
  KL_ASSIGN_OR_RETURN(const auto header,
                      ckks::ParseCiphertextHeader(context.GetParameters(), bytes));
  if (header.shape.basis != expected.shape.basis ||
      !(std::abs(header.scale / expected.scale - 1) <= ckks::kScaleTolerance)) {
    return MakeError(
        ErrorCode::kVerificationFailed,
        fmt::format("has {} limbs and scale {}, but the plan has {} limbs and scale {}",
                    ciphertext->GetLimbCount(), header.scale, expected.shape.basis.data.GetCount(),
                    expected.scale));
  }
  if (header.shape.compaction != expected.shape.compaction) {
    return MakeError(ErrorCode::kVerificationFailed,
                     "has other coefficients or bit counts than the plan");
  }
  if (header.tag.Contradicts(expected.tag)) {
    return MakeError(
        ErrorCode::kVerificationFailed,
        "is corrupt, or was computed from other chunks or columns than its position names");
  }
  return ciphertext;
}

// Those that did not travel are coefficients of c1 s, which give away the secret.
void WipeCoefficients(std::span<double> coefficients) {
  explicit_bzero(coefficients.data(), coefficients.size_bytes());
}

// Slots that repeat are those of a polynomial in X^repetition_count.
absl::StatusOr<Slots> DecryptSlots(const SlotCipher& cipher, const ckks::Context& context,
                                   const ckks::Ciphertext& ciphertext, size_t repetition_count) {
  if (repetition_count <= 1) return cipher.Decrypt(ciphertext);
  KL_ASSIGN_OR_RETURN(std::vector<double> coefficients, cipher.DecryptCoefficients(ciphertext));
  std::vector<double> selected(coefficients.size() / repetition_count);
  for (size_t index = 0; index < selected.size(); ++index) {
    selected[index] = coefficients[index * repetition_count];
  }
  WipeCoefficients(coefficients);
  return ckks::ConvertCoefficientsToSlots(context, std::move(selected));
}

// A plan keeps every slot below half of the modulus, so their root mean square too. The uniform
// coefficients that a wrong key gives pass with a probability below 2^-49, if at least 32 travel.
bool FitsModulus(const Slots& slots, const ckks::Parameters& parameters,
                 const ckks::Ciphertext& ciphertext) {
  double square_sum = 0;
  for (const std::complex<double>& slot : slots) square_sum += std::norm(slot);
  return std::log2(2 * ciphertext.scale * std::sqrt(square_sum / slots.size())) <=
         parameters.GetModulusBits(ciphertext.GetBasis().data);
}

absl::StatusOr<Slots> DecryptCoefficients(const SlotCipher& cipher, const v1::Plan& plan,
                                          const v1::PlanOutput& block, const ChunkRange& chunk,
                                          const ckks::Ciphertext& ciphertext) {
  KL_ASSIGN_OR_RETURN(std::vector<double> coefficients, cipher.DecryptCoefficients(ciphertext));
  const std::optional<std::vector<double>> values =
      compiler::UnpackCoefficients(plan, block, coefficients, chunk.index, chunk.record_count);
  WipeCoefficients(coefficients);
  if (!values) {
    return MakeError(ErrorCode::kVerificationFailed,
                     "does not match its checksum and guard records");
  }
  return Slots(values->begin(), values->end());
}

absl::StatusOr<std::string> EncryptRecords(const SlotCipher& cipher, const v1::Plan& plan,
                                           const v1::PlanInput& block,
                                           std::span<const double> records,
                                           uint64_t first_record_index, plan::RecordRange range,
                                           const EncryptionRun& run) {
  const ckks::CiphertextHeader header =
      plan::GetWireHeader(plan, block, records.size() / block.minimum_size());
  const EncryptionOptions options{header.shape.basis.data, header.scale, header.shape.compaction,
                                  run};
  if (plan.has_coefficient_layout()) {
    KL_ASSIGN_OR_RETURN(const std::vector<double> coefficients,
                        compiler::PackCoefficients(plan, block, records, first_record_index));
    return cipher.EncryptCoefficients(coefficients, options);
  }
  KL_ASSIGN_OR_RETURN(const Slots slots,
                      compiler::PackInput(plan, block, records, first_record_index, range));
  return cipher.EncryptSlots(slots, options);
}

plan::RecordRange ResolveRange(const v1::Plan& plan, std::optional<plan::RecordRange> range) {
  return range.value_or(plan::RecordRange{0, plan::GetRecordCapacity(plan)});
}

// Undoes the rounding of the split's mask. The slots outside `range` hold padding.
void DivideByMask(const ckks::Context& context, const v1::Plan& merged_plan,
                  const v1::PlanOutput& block, plan::RecordRange range, Slots& slots) {
  const Slots mask = plan::ComputeRoundedMask(context, merged_plan, block, range);
  for (size_t first_slot = 0; first_slot < slots.size(); first_slot += mask.size()) {
    for (size_t index = range.offset; index < range.GetEnd(); ++index) {
      slots[first_slot + index] /= mask[index];
    }
  }
}

}  // namespace

absl::StatusOr<std::string> EncryptBlock(const SlotCipher& cipher, const v1::Plan& plan,
                                         const v1::PlanInput& block, uint64_t chunk_index,
                                         std::span<const double> records, const EncryptionRun& run,
                                         std::optional<plan::RecordRange> range) {
  KL_ASSIGN_OR_RETURN(std::string ciphertext, EncryptRecords(cipher, plan, block, records,
                                                             chunk_index * plan.records_per_chunk(),
                                                             ResolveRange(plan, range), run));
  ckks::SetTag(plan::GetJobTag(plan, ResolveRange(plan, range), block, chunk_index), ciphertext);
  return ciphertext;
}

absl::StatusOr<Slots> DecryptBlock(const SlotCipher& cipher, const ckks::Context& context,
                                   const v1::Plan& job_plan, const v1::PlanOutput& block,
                                   const ChunkRange& chunk, std::string_view ciphertext) {
  const std::optional<SplitMember>& member = chunk.member;
  const v1::Plan& plan = member ? job_plan.merged_plans(member->merged_plan_index) : job_plan;
  const plan::RecordRange range = ResolveRange(plan, chunk.range);
  ckks::CiphertextHeader expected = plan::GetWireHeader(plan, block, chunk.record_count);
  expected.tag = plan::AddResultChecksum(
      member ? plan::GetSplitTag(block, member->job_id, member->merged_plan_index, range)
             : plan::GetJobTag(plan, range, block, chunk.index, chunk.summed_count),
      ciphertext);
  KL_ASSIGN_OR_RETURN(const ckks::Ciphertext parsed, ParseResult(context, expected, ciphertext));
  if (plan.has_coefficient_layout()) return DecryptCoefficients(cipher, plan, block, chunk, parsed);
  KL_ASSIGN_OR_RETURN(Slots slots, DecryptSlots(cipher, context, parsed,
                                                block.compact_format().repetition_count()));
  if (!FitsModulus(slots, context.GetParameters(), parsed)) {
    return MakeError(ErrorCode::kVerificationFailed,
                     "has slots outside the interval that the circuit can produce");
  }
  if (member) DivideByMask(context, plan, block, range, slots);
  const size_t index_count = plan.is_per_batch() ? 1 : range.width;
  Slots elements;
  elements.reserve(index_count * block.length());
  for (size_t record_index = 0; record_index < index_count; ++record_index) {
    const Slots record = compiler::UnpackOutput(plan, block, slots,
                                                plan::GetEntryIndex(job_plan, range, record_index));
    elements.insert(elements.end(), record.begin(), record.end());
  }
  return elements;
}

}  // namespace keylease::client
