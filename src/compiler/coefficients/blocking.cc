#include "compiler/coefficients/blocking.h"

#include <algorithm>
#include <cmath>

#include "ckks/evaluator/operation_figures.h"
#include "compiler/analysis/job_cost.h"
#include "plan/coefficient_product.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::compiler {
namespace {

// Bounds on the polynomials that plan::GetTaskMemory counts for one chunk: per input block, per
// output block, and for temporary values and the key switch.
constexpr size_t kInputPolynomialCount = 6;
constexpr size_t kOutputPolynomialCount = 8;
constexpr size_t kTemporaryPolynomialCount = 48;

// These bound the plan's size.
constexpr size_t kMaxWeightBytes = size_t{4} << 20;
constexpr size_t kBlockWeightBytes = 3;
constexpr size_t kScalarWeightBytes = 16;

// Typical bits per coefficient. The precision is selected later, and hardly affects the choice.
constexpr double kInputBits = 44;
constexpr double kC0Bits = 27;
constexpr double kC1Bits = 33;
// To parse or serialize a ciphertext, in passes over one limb.
constexpr size_t kCodingPassCount = 30;

// A changed coefficient of c1 adds a multiple of the ternary secret to a result. That is zero in
// one coefficient with probability 1/3, and cancels in one checksum with probability up to 5/9.
// Either count of checked coefficients therefore misses the change with a probability below 2^-41.
constexpr size_t kMinGuardCoefficientCount = 26;
constexpr size_t kMinChecksumCount = 49;

size_t CountGuardRecords(const AffineCircuit& circuit, size_t record_stride) {
  size_t min_block_length = record_stride;
  for (const LinearMap& map : circuit.outputs) {
    min_block_length = std::min(min_block_length, (map.bias.size() - 1) % record_stride + 1);
  }
  if (min_block_length >= kMinChecksumCount) return 0;
  return (kMinGuardCoefficientCount + min_block_length - 1) / min_block_length;
}

bool IsConvolution(const AffineCircuit& circuit, const LinearMap& map) {
  const std::vector<MatrixEntry>& entries = map.entries;
  const size_t tap_count = entries.size() / map.bias.size();
  if (tap_count == 0 || entries.size() % map.bias.size() != 0) return false;
  for (size_t index = 0; index < entries.size(); ++index) {
    const MatrixEntry& entry = entries[index];
    const MatrixEntry& tap = entries[index % tap_count];
    if (entry.row != index / tap_count || entry.column != tap.column + entry.row ||
        entry.value != tap.value ||
        circuit.FindInput(entry.column) != circuit.FindInput(tap.column)) {
      return false;
    }
  }
  return true;
}

std::vector<Blocking> ListBlockings(const AffineCircuit& circuit, size_t ring_degree) {
  size_t max_input_length = 0;
  for (size_t index = 1; index < circuit.first_columns.size(); ++index) {
    max_input_length = std::max<size_t>(
        max_input_length, circuit.first_columns[index] - circuit.first_columns[index - 1]);
  }
  std::vector<Blocking> blockings;
  for (size_t stride = 1; stride <= ring_degree / 2; stride *= 2) blockings.push_back({stride});
  if (std::all_of(circuit.outputs.begin(), circuit.outputs.end(),
                  [&](const LinearMap& map) { return IsConvolution(circuit, map); })) {
    blockings.push_back({max_input_length, true});
  }
  for (Blocking& blocking : blockings) {
    blocking.guard_record_count = CountGuardRecords(circuit, blocking.record_stride);
  }
  std::erase_if(blockings, [&](const Blocking& blocking) {
    return blocking.GetRecordsPerChunk(ring_degree) == 0;
  });
  return blockings;
}

// Per output block, the input blocks that it reads.
std::vector<size_t> CountOperands(const AffineCircuit& circuit, const Blocking& blocking) {
  std::vector<size_t> counts;
  // By the first column of an input block, the number of the last output block that read it.
  std::vector<size_t> last_readers(circuit.centers.size());
  for (const LinearMap& map : circuit.outputs) {
    const size_t first_block = counts.size();
    counts.resize(first_block + blocking.GetBlockCount(map.bias.size()));
    for (const MatrixEntry& entry : map.entries) {
      const size_t block = first_block + entry.row / blocking.record_stride;
      const size_t element = entry.column - circuit.first_columns[circuit.FindInput(entry.column)];
      size_t& last_reader = last_readers[entry.column - element % blocking.record_stride];
      counts[block] += std::exchange(last_reader, block + 1) != block + 1;
    }
  }
  for (size_t& count : counts) count = std::max<size_t>(count, 1);
  return counts;
}

// Infinite if the blocking exceeds a limit.
double EstimateCost(const AffineCircuit& circuit, const ckks::Parameters& parameters,
                    const Blocking& blocking, uint64_t record_count) {
  const size_t degree = parameters.GetRingDegree();
  const std::vector<size_t> operand_counts = CountOperands(circuit, blocking);
  size_t input_count = 0;
  for (size_t index = 1; index < circuit.first_columns.size(); ++index) {
    input_count +=
        blocking.GetBlockCount(circuit.first_columns[index] - circuit.first_columns[index - 1]);
  }
  double chunk_us = ckks::EstimatePassMicroseconds(parameters, kCodingPassCount * input_count);
  size_t pair_count = 0;
  for (const size_t operand_count : operand_counts) {
    chunk_us += EstimateBlockMicroseconds(parameters, blocking, operand_count);
    pair_count += operand_count;
  }
  const size_t stride = blocking.record_stride;
  const size_t constant_count = stride == 1 ? 0 : pair_count * blocking.GetStepCount();
  const size_t polynomial_count = kInputPolynomialCount * input_count +
                                  kOutputPolynomialCount * operand_counts.size() +
                                  kTemporaryPolynomialCount + constant_count;
  const size_t weight_bytes =
      stride == 1 ? pair_count * kScalarWeightBytes : constant_count * stride * kBlockWeightBytes;
  if (polynomial_count * degree * sizeof(uint64_t) > plan::kMinTaskWorkspaceBytes ||
      weight_bytes > kMaxWeightBytes) {
    return INFINITY;
  }
  size_t row_count = 0;
  for (const LinearMap& map : circuit.outputs) row_count += map.bias.size();
  const size_t records_per_chunk = blocking.GetRecordsPerChunk(degree);
  const double chunk_count = std::ceil(static_cast<double>(record_count) / records_per_chunk);
  const double bit_count = (record_count + chunk_count * (1 + blocking.guard_record_count)) *
                               (circuit.centers.size() * kInputBits + row_count * kC0Bits) +
                           chunk_count * operand_counts.size() * degree * kC1Bits;
  return chunk_count * chunk_us + bit_count / 8 * kPayloadByteMicroseconds;
}

}  // namespace

v1::KeySlice MakeBlockKey(const ckks::Parameters& parameters, const Blocking& blocking) {
  return ckks::MakeHybridSlice(
      parameters, v1::KEY_ROLE_ROTATION,
      plan::GetBlockGaloisElement(parameters.GetRingDegree(), blocking.record_stride),
      {.digits = {ckks::PrimeSet{0}}, .special = ckks::PrimeSet{1}});
}

double EstimateBlockMicroseconds(const ckks::Parameters& parameters, const Blocking& blocking,
                                 size_t operand_count) {
  const size_t step_count = blocking.GetStepCount();
  // Two polynomials, and a plaintext unless the weight is a scalar.
  const size_t product_pass_count = blocking.record_stride == 1 ? 2 : 3;
  const double pass_us = ckks::EstimatePassMicroseconds(
      parameters, step_count * operand_count * product_pass_count + kCodingPassCount);
  if (step_count == 1) return pass_us;
  const ckks::KeySwitchShape shape =
      ckks::GetKeyShape(parameters, MakeBlockKey(parameters, blocking));
  const ckks::Basis basis = shape.GetBasis();
  return pass_us +
         (step_count - 1) * (ckks::EstimateKeySwitchMicroseconds(parameters, shape, 1) +
                             ckks::EstimateDivisionMicroseconds(parameters, basis, basis.data, 1));
}

std::optional<Blocking> SelectBlocking(const AffineCircuit& circuit,
                                       const ckks::Parameters& parameters,
                                       const CompileOptions& options) {
  std::optional<Blocking> best;
  double best_cost = INFINITY;
  for (const Blocking& blocking : ListBlockings(circuit, parameters.GetRingDegree())) {
    if (blocking.GetStepCount() > 1 && options.available_keys &&
        !plan::ContainsKey(*options.available_keys, MakeBlockKey(parameters, blocking))) {
      continue;
    }
    const double cost =
        EstimateCost(circuit, parameters, blocking, GetPlannedRecordCount(options.record_count));
    if (cost < best_cost) {
      best = blocking;
      best_cost = cost;
    }
  }
  return best;
}

}  // namespace keylease::compiler
