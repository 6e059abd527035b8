#include "compiler/coefficients/coefficient_packing.h"

#include <cmath>
#include <numbers>

#include "base/status.h"
#include "compiler/analysis/noise_model.h"
#include "compiler/passes/packing.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

// The finalizer of SplitMix64. Stored batches depend on it.
int GetChecksumSign(uint64_t chunk_index, size_t record_index) {
  uint64_t hash = ((chunk_index << 32) + record_index + 1) * 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 30)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27)) * 0x94d049bb133111eb;
  return hash >> 63 == 0 ? 1 : -1;
}

// The signed sum of one column, less its offset. The offset is the center of the range, so a
// multiple below 1 is a valid record. The golden ratio keeps the multiples of all chunks apart.
template <typename Port>
double GetExpectedSum(const Port& block, uint64_t chunk_index, size_t column) {
  const double multiple = 1 - 0.75 * std::fmod(chunk_index * std::numbers::phi, 1);
  return multiple * (plan::GetKnownAnswer(block, chunk_index)[column] - block.offsets(column));
}

// A coefficient layout has the first prime only.
double GetModulus(const v1::Plan& plan) {
  return static_cast<double>(plan.parameters().data_primes(0));
}

}  // namespace

absl::StatusOr<std::vector<double>> PackCoefficients(const v1::Plan& plan,
                                                     const v1::PlanInput& block,
                                                     std::span<const double> records,
                                                     uint64_t first_record_index) {
  KL_RETURN_IF_ERROR(CheckChunkRecords(plan, block, records, first_record_index));
  const size_t stride = plan.coefficient_layout().record_stride();
  const size_t record_count = records.size() / block.length();
  const uint64_t chunk_index = first_record_index / plan.records_per_chunk();
  std::vector<double> coefficients((record_count + 1 + plan::GetGuardRecordCount(plan)) * stride);
  // Integers, so that the encoder's rounding errors do not add up over the records. No record's
  // exceeds 2^50, and a chunk has at most 2^16.
  std::vector<__int128> sums(block.length());
  for (size_t record = 0; record < record_count; ++record) {
    const int sign = GetChecksumSign(chunk_index, record);
    for (size_t column = 0; column < sums.size(); ++column) {
      const double value = records[record * sums.size() + column] - block.offsets(column);
      const int64_t integer = std::llrint(value * block.packing_factors(column) * block.scale());
      coefficients[record * stride + column] = static_cast<double>(integer) / block.scale();
      sums[column] += static_cast<__int128>(sign) * integer;
    }
  }
  for (size_t column = 0; column < sums.size(); ++column) {
    const int64_t expected = std::llrint(GetExpectedSum(block, chunk_index, column) *
                                         block.packing_factors(column) * block.scale());
    const auto residue = (expected - sums[column]) % plan.parameters().data_primes(0);
    coefficients[record_count * stride + column] =
        std::remainder(static_cast<double>(residue), GetModulus(plan)) / block.scale();
  }
  return coefficients;
}

std::optional<std::vector<double>> UnpackCoefficients(const v1::Plan& plan,
                                                      const v1::PlanOutput& block,
                                                      std::span<const double> coefficients,
                                                      uint64_t chunk_index, size_t record_count) {
  const size_t stride = plan.coefficient_layout().record_stride();
  const size_t column_count = block.length();
  for (size_t guard = 1; guard <= plan::GetGuardRecordCount(plan); ++guard) {
    for (const double coefficient :
         coefficients.subspan((record_count + guard) * stride, column_count)) {
      if (!(std::abs(coefficient) <= block.unrounded_error_bound())) return std::nullopt;
    }
  }
  std::vector<double> values(record_count * column_count);
  const std::span<const double> checksums =
      coefficients.subspan(record_count * stride, column_count);
  std::vector<long double> sums(checksums.begin(), checksums.end());
  for (size_t record = 0; record < record_count; ++record) {
    const int sign = GetChecksumSign(chunk_index, record);
    for (size_t column = 0; column < column_count; ++column) {
      const double coefficient = coefficients[record * stride + column];
      values[record * column_count + column] = coefficient + block.offsets(column);
      sums[column] += sign * coefficient;
    }
  }
  // The weights' rounding is linear too, so only the random noise grows with the records.
  const double tolerance = block.unrounded_error_bound() + kCoefficientTailFactor *
                                                               block.decryption_noise_stddev() *
                                                               std::sqrt(record_count + 1);
  const long double period = static_cast<long double>(GetModulus(plan)) /
                             plan::GetWireHeader(plan, block, record_count).scale;
  for (size_t column = 0; column < column_count; ++column) {
    const long double difference = sums[column] - GetExpectedSum(block, chunk_index, column);
    if (!(std::abs(std::remainder(difference, period)) <= tolerance)) return std::nullopt;
  }
  return values;
}

}  // namespace keylease::compiler
