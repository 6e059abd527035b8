#include "plan/ports.h"

#include <cmath>

#include "base/format_version.h"
#include "base/status.h"
#include "plan/basis.h"
#include "plan/plan.h"
#include "plan/position_tag.h"

namespace keylease::plan {
namespace {

double GetMultiplier(const v1::PlanOutput& block) {
  return static_cast<double>(std::max<uint64_t>(1, block.compact_format().multiplier()));
}

template <typename Ports>
uint64_t SumBlockBytes(const ckks::Parameters& parameters, const v1::Plan& plan, const Ports& ports,
                       uint64_t record_count) {
  const uint64_t full_chunk_count = GetChunkCount(plan, record_count) - 1;
  const uint32_t last_record_count = GetChunkRecordCount(plan, record_count, full_chunk_count);
  uint64_t byte_count = full_chunk_count * GetChunkBytes(plan, ports);
  for (const auto* block : ListBlocks(ports)) {
    byte_count += ckks::GetSerializedCiphertextBytes(
        parameters, GetWireHeader(plan, *block, last_record_count).shape);
  }
  return byte_count;
}

double EvaluatePolynomial(const v1::InputPolynomial& polynomial, double column) {
  if (polynomial.degree() == 0) return 1;
  const double variable =
      std::clamp((column - polynomial.center()) / polynomial.radius(), -1.0, 1.0);
  return polynomial.degree() == 1 ? variable : std::cos(polynomial.degree() * std::acos(variable));
}

std::vector<double> DeriveElements(const v1::PlanInput& input, const v1::PlanInput& block,
                                   std::span<const double> records) {
  std::vector<double> results;
  results.reserve(records.size() / input.minimum_size() * block.minimum_size());
  for (size_t offset = 0; offset < records.size(); offset += input.minimum_size()) {
    for (const v1::InputComparison& comparison : block.comparisons()) {
      const std::span thresholds(comparison.thresholds().data(), comparison.thresholds_size());
      results.push_back(
          EvaluateComparison(thresholds, records[offset + comparison.column_index()]));
    }
    for (const v1::InputPolynomial& polynomial : block.polynomials()) {
      results.push_back(
          EvaluatePolynomial(polynomial, records[offset + polynomial.column_index()]));
    }
  }
  return results;
}

}  // namespace

bool HasComparisons(const v1::PlanInput& input) {
  return std::ranges::any_of(input.blocks(), &v1::PlanInput::comparisons_size);
}

bool HasPolynomials(const v1::PlanInput& input) {
  return std::ranges::any_of(input.blocks(), &v1::PlanInput::polynomials_size);
}

std::vector<double> SelectBlockColumns(const v1::PlanInput& input, const v1::PlanInput& block,
                                       std::span<const double> records) {
  if (IsDerivedBlock(block)) return DeriveElements(input, block, records);
  size_t first_column = 0;
  for (const v1::PlanInput& other : input.blocks()) {
    if (&other == &block) break;
    first_column += other.minimum_size();
  }
  std::vector<double> selected;
  selected.reserve(records.size() / input.minimum_size() * block.minimum_size());
  for (size_t offset = first_column; offset < records.size(); offset += input.minimum_size()) {
    const std::span<const double> columns = records.subspan(offset, block.minimum_size());
    selected.insert(selected.end(), columns.begin(), columns.end());
  }
  return selected;
}

ckks::CiphertextHeader GetWireHeader(const v1::Plan& plan, const v1::PlanInput& block,
                                     uint32_t record_count) {
  return {{.basis = {GetPrimes(plan, block)},
           .is_seeded = !plan.allows_public_key(),
           .compaction = GetCompaction(plan, block, record_count)},
          block.scale()};
}

ckks::CiphertextHeader GetWireHeader(const v1::Plan& plan, const v1::PlanOutput& block,
                                     uint32_t record_count) {
  return {
      {.basis = {GetPrimes(plan, block)}, .compaction = GetCompaction(plan, block, record_count)},
      block.scale() * GetMultiplier(block)};
}

uint64_t GetInputBytes(const ckks::Parameters& parameters, const v1::Plan& plan,
                       uint64_t record_count) {
  return SumBlockBytes(parameters, plan, plan.inputs(), record_count);
}

uint64_t GetResultBytes(const ckks::Parameters& parameters, const v1::Plan& plan,
                        uint64_t record_count) {
  return SumBlockBytes(parameters, plan, plan.outputs(), plan.is_per_batch() ? 1 : record_count);
}

v1::EncryptedValue CreateEncryptedValue(const v1::JobHeader& header) {
  v1::EncryptedValue value;
  *value.mutable_identity() = header.identity();
  value.set_plan_digest(header.plan_digest());
  value.set_record_count(header.record_count());
  return value;
}

v1::JobPart CreateResultPart(const v1::Plan& plan, const v1::JobHeader& header,
                             uint32_t part_index) {
  v1::JobPart part;
  part.set_format_version(kJobPartVersion);
  part.set_part_index(plan.is_per_batch() ? 0 : part_index);
  part.set_job_id(header.job_id());
  for (const v1::PlanOutput& output : plan.outputs()) {
    v1::EncryptedValue& value = *part.add_values() = CreateEncryptedValue(header);
    value.set_name(output.name());
  }
  return part;
}

absl::StatusOr<std::string> SerializeResult(const ckks::Evaluator& evaluator, const v1::Plan& plan,
                                            const v1::PlanOutput& block, uint32_t record_count,
                                            const ckks::Ciphertext& value) {
  const ckks::Context& context = evaluator.GetContext();
  const std::optional<ckks::Compaction> compaction = GetCompaction(plan, block, record_count);
  const auto add_checksum = [&](std::string bytes) {
    ckks::SetTag(AddResultChecksum(value.tag, bytes), bytes);
    return bytes;
  };
  if (!compaction) return add_checksum(ckks::SerializeCiphertext(context, value));
  KL_RETURN_IF_ERROR(
      ckks::ValidateCompaction(context.GetParameters(), value.GetBasis().data, *compaction));
  ckks::Ciphertext multiple = value.Clone();
  KL_RETURN_IF_ERROR(evaluator.MultiplyScalarInPlace(multiple, 1, GetMultiplier(block)));
  return add_checksum(ckks::SerializeCompactCiphertext(context, multiple, *compaction));
}

}  // namespace keylease::plan
