#include "compiler/passes/linear_map.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>

#include "compiler/analysis/chebyshev.h"
#include "compiler/analysis/error_bound.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMaxRollingSumEntries = size_t{1} << 18;
constexpr size_t kMaxCompositionProducts = size_t{1} << 23;

// Sums the entries of one row at a time.
class RowAccumulator {
 public:
  explicit RowAccumulator(size_t column_count) : sums_(column_count) {}

  void AddRow(std::span<const MatrixEntry> row, double factor) {
    for (const MatrixEntry& entry : row) {
      if (sums_[entry.column] == 0) columns_.push_back(entry.column);
      sums_[entry.column] += factor * entry.value;
    }
  }

  void MoveRowTo(uint32_t row, std::vector<MatrixEntry>& entries) {
    std::sort(columns_.begin(), columns_.end());
    for (const uint32_t column : columns_) {
      if (sums_[column] != 0) entries.push_back({row, column, sums_[column]});
      sums_[column] = 0;
    }
    columns_.clear();
  }

 private:
  std::vector<double> sums_;
  std::vector<uint32_t> columns_;
};

std::vector<std::span<const MatrixEntry>> SplitRows(const LinearMap& map) {
  std::vector<std::span<const MatrixEntry>> rows;
  auto begin = map.entries.begin();
  for (uint32_t row = 0; row < map.bias.size(); ++row) {
    const auto end = std::find_if(begin, map.entries.end(),
                                  [&](const MatrixEntry& entry) { return entry.row != row; });
    rows.emplace_back(begin, end);
    begin = end;
  }
  return rows;
}

size_t CountColumns(const LinearMap& map) {
  size_t count = 0;
  for (const MatrixEntry& entry : map.entries) count = std::max<size_t>(count, entry.column + 1);
  return count;
}

// The largest sum of magnitudes in a row.
double GetNorm(const LinearMap& map) {
  std::vector<double> sums(map.bias.size());
  for (const MatrixEntry& entry : map.entries) sums[entry.row] += std::abs(entry.value);
  return GetMaxMagnitude(sums);
}

LinearMap MakeConvolutionMap(size_t length, const std::vector<double>& kernel, size_t dilation) {
  LinearMap map{.bias = std::vector<double>(length)};
  for (uint32_t row = 0; row < length; ++row) {
    for (size_t tap = 0; tap < kernel.size(); ++tap) {
      const auto column = static_cast<uint32_t>(row + tap * dilation);
      if (kernel[tap] != 0) map.entries.push_back({row, column, kernel[tap]});
    }
  }
  return map;
}

LinearMap MakeElementwiseMap(const CircuitNode& node) {
  LinearMap map = MakeIdentityMap(node.length);
  for (MatrixEntry& entry : map.entries) {
    if (node.operation == Operation::kRotate) {
      entry.column = (entry.row + node.steps) % node.length;
    } else if (node.operation == Operation::kMultiply) {
      entry.value = node.constants[entry.row];
    } else {
      map.bias[entry.row] =
          node.constants[entry.row] * (node.operation == Operation::kSubtract ? -1 : 1);
    }
  }
  std::erase_if(map.entries, [](const MatrixEntry& entry) { return entry.value == 0; });
  return map;
}

DiagonalLayout MakeLayout(const LinearMap& map, size_t offset_period, size_t operand_period) {
  std::vector<bool> is_used(offset_period);
  for (const MatrixEntry& entry : map.entries) {
    is_used[(entry.column - entry.row) & (offset_period - 1)] = true;
  }
  const size_t count = std::count(is_used.begin(), is_used.end(), true);
  const double rotation_count = std::min<double>(count - is_used[0], 2 * std::sqrt(count));
  return {offset_period, count,
          rotation_count + count / 8.0 + std::countr_zero(operand_period / offset_period)};
}

}  // namespace

LinearMap MakeIdentityMap(size_t length) { return MakeConvolutionMap(length, {1}, 1); }

bool IsLongConvolution(const CircuitNode& node) {
  return node.operation == Operation::kConvolve &&
         (node.length >= kMinLongVectorLength ||
          node.coefficients.size() * node.length > kMaxRollingSumEntries);
}

std::optional<LinearMap> GetLinearMap(const CircuitNode& node, size_t operand_length) {
  if (node.operands.size() != 1) return std::nullopt;
  switch (node.operation) {
    case Operation::kAdd:
    case Operation::kSubtract:
    case Operation::kMultiply:
    case Operation::kRotate:
      return MakeElementwiseMap(node);
    case Operation::kAffine:
      return LinearMap{node.entries, node.constants};
    case Operation::kConvolve:
      if (node.coefficients.size() * node.length > kMaxWeightCount) return std::nullopt;
      return MakeConvolutionMap(node.length, node.coefficients, node.dilation);
    case Operation::kSum:
      return MakeConvolutionMap(1, std::vector<double>(operand_length, 1), 1);
    case Operation::kRollingSum:
      if (node.window * node.length > kMaxRollingSumEntries) return std::nullopt;
      return MakeConvolutionMap(node.length, std::vector<double>(node.window, 1), 1);
    default:
      return std::nullopt;
  }
}

std::optional<LinearMap> ComposeMaps(const LinearMap& outer, const LinearMap& inner,
                                     size_t column_count) {
  const auto inner_rows = SplitRows(inner);
  size_t product_count = 0;
  for (const MatrixEntry& entry : outer.entries) product_count += inner_rows[entry.column].size();
  if (product_count > kMaxCompositionProducts) return std::nullopt;

  LinearMap map{.bias = outer.bias};
  RowAccumulator accumulator(column_count);
  size_t max_term_count = 0;
  for (const std::span<const MatrixEntry> row : SplitRows(outer)) {
    for (const MatrixEntry& entry : row) {
      accumulator.AddRow(inner_rows[entry.column], entry.value);
      map.bias[entry.row] += entry.value * inner.bias[entry.column];
    }
    if (!row.empty()) accumulator.MoveRowTo(row.front().row, map.entries);
    max_term_count = std::max(max_term_count, row.size());
  }
  const double roundoff = kUnitRoundoff * (max_term_count + 1);
  const double gain = GetNorm(outer) + outer.error.relative;
  const double added_gain = outer.error.relative + roundoff * gain;
  map.error = {gain * inner.error.relative + added_gain * GetNorm(inner) + kUnderflowError,
               gain * inner.error.absolute + added_gain * GetMaxMagnitude(inner.bias) +
                   outer.error.absolute + roundoff * GetMaxMagnitude(outer.bias) + kUnderflowError};
  return map;
}

LinearMap AddMaps(const LinearMap& left, const LinearMap& right, double sign) {
  const auto left_rows = SplitRows(left);
  const auto right_rows = SplitRows(right);
  LinearMap map{.bias = left.bias};
  RowAccumulator accumulator(std::max(CountColumns(left), CountColumns(right)));
  for (uint32_t row = 0; row < map.bias.size(); ++row) {
    accumulator.AddRow(left_rows[row], 1);
    accumulator.AddRow(right_rows[row], sign);
    accumulator.MoveRowTo(row, map.entries);
    map.bias[row] += sign * right.bias[row];
  }
  map.error = {
      left.error.relative + right.error.relative + kUnitRoundoff * GetNorm(map),
      left.error.absolute + right.error.absolute + kUnitRoundoff * GetMaxMagnitude(map.bias)};
  return map;
}

DiagonalLayout SelectDiagonalLayout(const LinearMap& map, size_t operand_period) {
  const DiagonalLayout plain = MakeLayout(map, operand_period, operand_period);
  const size_t row_period = std::bit_ceil(map.bias.size());
  if (row_period >= operand_period) return plain;
  const DiagonalLayout extended = MakeLayout(map, row_period, operand_period);
  return extended.estimated_cost <= plain.estimated_cost ? extended : plain;
}

}  // namespace keylease::compiler
