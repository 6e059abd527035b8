// The ciphertexts of a plan's inputs and outputs, and the form in which they travel.
//
// A port is a PlanInput or a PlanOutput. A block is the part of a port that one ciphertext per
// chunk holds. An EncryptedValue lists the blocks of its first chunk, then those of the second.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/evaluator/evaluator.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// In order of columns. A port of one ciphertext is its own block.
template <typename Port>
std::vector<const Port*> ListBlocks(const Port& port) {
  if (port.blocks().empty()) return {&port};
  return {port.blocks().pointer_begin(), port.blocks().pointer_end()};
}

// The blocks of Plan.inputs or Plan.outputs.
template <typename Port>
std::vector<const Port*> ListBlocks(const google::protobuf::RepeatedPtrField<Port>& ports) {
  std::vector<const Port*> blocks;
  for (const Port& port : ports) {
    for (const Port* block : ListBlocks(port)) blocks.push_back(block);
  }
  return blocks;
}

// Whether an odd number of the ascending `thresholds` are below `value`.
inline bool EvaluateComparison(std::span<const double> thresholds, double value) {
  return (std::ranges::lower_bound(thresholds, value) - thresholds.begin()) % 2 == 1;
}

// Whether the client derives any block of `input` for a tree ensemble.
bool HasComparisons(const v1::PlanInput& input);
// Whether it derives any as Chebyshev polynomials.
bool HasPolynomials(const v1::PlanInput& input);
// Whether the client derives the elements of `block`, which then takes no columns of its input.
inline bool IsDerivedBlock(const v1::PlanInput& block) {
  return !block.comparisons().empty() || !block.polynomials().empty();
}

// Bounds the error of an InputPolynomial at its rounded variable, for cos and acos within 2 ulp.
constexpr double BoundPolynomialError(size_t degree) { return 0x1p-49 * (degree + 1); }

// Returns the columns of `block` from `records`, which have all columns of `input`.
std::vector<double> SelectBlockColumns(const v1::PlanInput& input, const v1::PlanInput& block,
                                       std::span<const double> records);

// The serialized size of a full chunk of one port, or of Plan.inputs or Plan.outputs.
template <typename Ports>
uint64_t GetChunkBytes(const v1::Plan& plan, const Ports& ports) {
  uint64_t byte_count = 0;
  for (const auto* block : ListBlocks(ports)) {
    byte_count += plan.values(block->value_index()).wire_bytes();
  }
  return byte_count;
}

// The records of zeros that follow a chunk's checksum record, in a plan with a CoefficientLayout.
inline uint32_t GetGuardRecordCount(const v1::Plan& plan) {
  return plan.parameters().ring_degree() / plan.coefficient_layout().record_stride() -
         plan.records_per_chunk() - 1;
}

// How a block travels for a chunk of `record_count` records. Empty for whole limbs.
template <typename Port>
std::optional<ckks::Compaction> GetCompaction(const v1::Plan& plan, const Port& block,
                                              uint32_t record_count) {
  if (!block.has_compact_format()) return std::nullopt;
  const v1::CompactFormat& format = block.compact_format();
  if (format.is_folded()) {
    return ckks::Compaction{.selection = {.end = plan.parameters().ring_degree() / 2},
                            .is_folded = true};
  }
  const uint32_t stride = plan.coefficient_layout().record_stride();
  const ckks::CoefficientSelection selection =
      plan.has_coefficient_layout()
          ? ckks::CoefficientSelection{stride, block.length(),
                                       (record_count + GetGuardRecordCount(plan)) * stride +
                                           block.length()}
          : ckks::CoefficientSelection{std::max(1U, format.repetition_count()), 1,
                                       plan.parameters().ring_degree()};
  return ckks::Compaction{selection, format.c0_bit_count(), format.c1_bit_count()};
}

// The header that a block has in a job or a result. An input counts as seeded.
ckks::CiphertextHeader GetWireHeader(const v1::Plan& plan, const v1::PlanInput& block,
                                     uint32_t record_count);
ckks::CiphertextHeader GetWireHeader(const v1::Plan& plan, const v1::PlanOutput& block,
                                     uint32_t record_count);

// The ciphertext bytes of a job with a positive `record_count`.
uint64_t GetInputBytes(const ckks::Parameters& parameters, const v1::Plan& plan,
                       uint64_t record_count);
uint64_t GetResultBytes(const ckks::Parameters& parameters, const v1::Plan& plan,
                        uint64_t record_count);

// A value of the job `header`, without a name or ciphertexts.
v1::EncryptedValue CreateEncryptedValue(const v1::JobHeader& header);
// Has such a value for each output of `plan`.
v1::JobPart CreateResultPart(const v1::Plan& plan, const v1::JobHeader& header,
                             uint32_t part_index);

// Serializes the value of an output block for a chunk of `record_count` records.
absl::StatusOr<std::string> SerializeResult(const ckks::Evaluator& evaluator, const v1::Plan& plan,
                                            const v1::PlanOutput& block, uint32_t record_count,
                                            const ckks::Ciphertext& value);

}  // namespace keylease::plan
