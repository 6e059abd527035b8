#include "plan/merge/split.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/digest.h"
#include "base/status.h"
#include "ckks/evaluator/slot_transform.h"
#include "ckks/keys/key_stream.h"
#include "plan/basis.h"
#include "plan/plan.h"

namespace keylease::plan {
namespace {

using Slots = std::vector<std::complex<double>>;

std::vector<double> MakeMask(const v1::Plan& merged_plan, RecordRange range) {
  std::vector<double> mask(GetRecordCapacity(merged_plan));
  for (size_t index = 0; index < mask.size(); ++index) mask[index] = range.Contains(index) ? 1 : 0;
  return mask;
}

// Only the coefficients of a short period are transformed and rounded.
absl::StatusOr<ckks::Plaintext> EncodeWholeLimbs(const ckks::Context& context, const Slots& period,
                                                 const ckks::EncodingOptions& options) {
  KL_ASSIGN_OR_RETURN(ckks::Plaintext compact, ckks::EncodePeriodic(context, period, options));
  const size_t degree = context.GetRingDegree();
  const size_t run_length = degree / compact.polynomial.GetLimbSize();
  if (run_length == 1) return compact;
  ckks::Plaintext plaintext{ckks::Polynomial(degree, options.basis), options.scale};
  for (const size_t prime_index : options.basis.data) {
    uint64_t* run = plaintext.polynomial.GetLimb(prime_index).data();
    for (const uint64_t residue : compact.polynomial.GetLimb(prime_index)) {
      run = std::fill_n(run, run_length, residue);
    }
  }
  plaintext.checksum = plaintext.polynomial.ComputeChecksum();
  return plaintext;
}

std::vector<int64_t> GenerateWords(const ckks::Context& context, std::string_view seed,
                                   size_t count) {
  ckks::CipherBlock key{};
  std::memcpy(key.data(), ComputeDigest(seed).data(), key.size());
  const auto stream = ckks::KeyStream::Create(key, context.GetInstructionSet());
  std::vector<int64_t> words(count);
  const std::span bytes(reinterpret_cast<uint8_t*>(words.data()), count * sizeof(int64_t));
  ckks::CipherBlock counter_block{};
  for (size_t offset = 0; offset < bytes.size(); offset += ckks::KeyStream::kMaxByteCount) {
    std::memcpy(counter_block.data(), &offset, sizeof(offset));
    stream->Generate(counter_block, std::min(ckks::KeyStream::kMaxByteCount, bytes.size() - offset),
                     &bytes[offset]);
  }
  return words;
}

}  // namespace

// It takes the steps of EncodePeriodic, so both round the same numbers.
Slots ComputeRoundedMask(const ckks::Context& context, const v1::Plan& merged_plan,
                         const v1::PlanOutput& block, RecordRange range) {
  const std::vector<double> mask = MakeMask(merged_plan, range);
  const double scale = block.split().mask_scale();
  std::vector<double> coefficients =
      context.GetSlotTransform().ComputeCoefficients(std::span(mask), mask.size(), scale);
  if (!context.GetParameters().IsRealRing()) ckks::EnforceSymmetry(coefficients);
  for (double& coefficient : coefficients) coefficient = std::nearbyint(coefficient) / scale;
  return ckks::ConvertCoefficientsToSlots(context, std::move(coefficients));
}

absl::StatusOr<ckks::Plaintext> EncodeRangeMask(const ckks::Context& context,
                                                const v1::Plan& merged_plan, RecordRange range,
                                                const ckks::EncodingOptions& options) {
  return ckks::EncodePeriodic(context, MakeMask(merged_plan, range), options);
}

absl::StatusOr<ckks::Plaintext> EncodePadding(const ckks::Context& context,
                                              const v1::Plan& merged_plan,
                                              const v1::PlanOutput& block, RecordRange range,
                                              std::string_view seed, ckks::EncodingPath path) {
  Slots padding(context.GetParameters().GetSlotCount() /
                std::max(1U, block.compact_format().repetition_count()));
  const std::vector<int64_t> words =
      GenerateWords(context, fmt::format("{} {}", seed, block.value_index()), 2 * padding.size());
  const double unit = block.split().padding_magnitude() * 0x1p-63;
  const double imaginary_unit = context.GetParameters().IsRealRing() ? 0 : unit;
  const size_t index_mask = GetRecordCapacity(merged_plan) - 1;
  for (size_t slot = 0; slot < padding.size(); ++slot) {
    if (range.Contains(slot & index_mask)) continue;
    padding[slot] = {unit * words[2 * slot], imaginary_unit * words[2 * slot + 1]};
  }
  return EncodeWholeLimbs(context, padding,
                          {.scale = merged_plan.values(block.value_index()).scale(),
                           .basis = {GetPrimes(merged_plan, block)},
                           .path = path});
}

}  // namespace keylease::plan
