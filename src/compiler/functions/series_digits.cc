#include "compiler/functions/series_digits.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "compiler/analysis/chebyshev.h"
#include "compiler/frontend/reference.h"
#include "compiler/functions/function_site.h"
#include "compiler/functions/series_lanes.h"
#include "compiler/passes/circuit_builder.h"
#include "compiler/passes/plan_interface.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

using enum Operation;

// Of the coefficient count of a series that takes digits, and of the longest such series.
constexpr size_t kMinSeriesSize = 4;
constexpr size_t kMinLongestSeriesSize = 9;
constexpr size_t kMaxLaneCount = 2048;
// Covers two roundings in each of kMaxNodeCount nodes, those of the client, and its snapping.
constexpr double kRelativeArgumentError = 0x1p-41 + kMaxRelativeSnapError;

// A value that is `factor` times one column of an input, plus `offset`.
struct ColumnForm {
  size_t input_index = 0;
  uint32_t column_index = 0;
  double factor = 1;
  double offset = 0;
  // Bounds the sum of the magnitudes of all its terms.
  double magnitude = 0;
};

// The least power of two whose square is at least `size`.
size_t GetRadix(size_t size) { return size_t{1} << (std::bit_width(size - 1) + 1) / 2; }

double GetColumnMagnitude(const CircuitNode& input, size_t column_index) {
  return Interval{input.minimum[column_index], input.maximum[column_index]}.GetMagnitude();
}

std::optional<ColumnForm> FindColumnForm(const Circuit& circuit, size_t node_index,
                                         uint32_t element) {
  const CircuitNode& node = circuit.nodes[node_index];
  if (node.is_complex || node.operands.size() > 1) return std::nullopt;
  if (node.operation == kInput) {
    return ColumnForm{node_index, element, 1, 0, GetColumnMagnitude(node, element)};
  }
  const auto row = std::ranges::equal_range(node.entries, element, {}, &MatrixEntry::row);
  const bool is_selection = node.operation == kAffine && row.size() == 1;
  if (!is_selection && node.operation != kMultiply && node.operation != kAdd) return std::nullopt;
  std::optional<ColumnForm> form =
      FindColumnForm(circuit, node.operands[0], is_selection ? row[0].column : element);
  if (!form) return std::nullopt;
  const double constant = node.constants.empty() ? 0 : node.constants[element];
  const double factor = is_selection ? row[0].value : node.operation == kMultiply ? constant : 1;
  const double addend = node.operation == kMultiply ? 0 : constant;
  form->factor *= factor;
  form->offset = form->offset * factor + addend;
  form->magnitude = form->magnitude * std::abs(factor) + std::abs(addend);
  return form;
}

// One element of a series, in the variable that `variable` has for the degree 1.
struct ColumnSeries {
  size_t node_index = 0;
  uint32_t element = 0;
  size_t input_index = 0;
  v1::InputPolynomial variable;
  std::vector<double> coefficients;
  // Bounds the effect of the rounding of both.
  double error = 0;
};

v1::InputPolynomial MakeVariable(uint32_t column_index, double center, double radius) {
  v1::InputPolynomial variable;
  variable.set_column_index(column_index);
  variable.set_center(center);
  variable.set_radius(radius);
  variable.set_degree(1);
  return variable;
}

// The variable spans the column's own range. The series' domain could show a threshold or a weight.
std::optional<ColumnSeries> FindColumnSeries(const Circuit& circuit, size_t node_index,
                                             uint32_t element, WorkBudget& budget) {
  const CircuitNode& node = circuit.nodes[node_index];
  const std::optional<ColumnForm> form = FindColumnForm(circuit, node.operands[0], element);
  if (!form) return std::nullopt;
  const CircuitNode& input = circuit.nodes[form->input_index];
  const uint32_t column = form->column_index;
  const Interval range{input.SnapToResolution(column, input.minimum[column]),
                       input.SnapToResolution(column, input.maximum[column])};
  const Interval arguments = range * form->factor + Interval::FromPoint(form->offset);
  const Interval domain{node.domain_minimum, node.domain_maximum};
  const double variable_error =
      kRelativeArgumentError * (form->magnitude + domain.GetMagnitude()) / domain.GetRadius();
  if (!(variable_error <= node.series_bounds->max_noise) || !std::isnormal(range.GetRadius()) ||
      !domain.Contains(arguments)) {
    return std::nullopt;
  }
  SeriesComposition converted = ConvertDomain(node, arguments, budget);
  std::vector<double>& coefficients = converted.stages[0];
  for (size_t degree = 1; form->factor < 0 && degree < coefficients.size(); degree += 2) {
    coefficients[degree] *= -1;
  }
  return ColumnSeries{node_index,
                      element,
                      form->input_index,
                      MakeVariable(column, range.GetCenter(), range.GetRadius()),
                      std::move(coefficients),
                      converted.error + node.series_bounds->slope * variable_error};
}

// By the index of the input. A node has all its elements there, or none.
std::map<size_t, std::vector<ColumnSeries>> ListColumnSeries(const Circuit& circuit,
                                                             WorkBudget& budget) {
  std::map<size_t, std::vector<ColumnSeries>> series;
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  for (size_t index = 0; index < circuit.nodes.size(); ++index) {
    const CircuitNode& node = circuit.nodes[index];
    if (!is_used[index] || !node.series_bounds || node.coefficients.size() < kMinSeriesSize ||
        2 * node.length * GetRadix(node.coefficients.size()) > kMaxLaneCount) {
      continue;
    }
    std::vector<ColumnSeries> elements;
    while (elements.size() < node.length) {
      std::optional<ColumnSeries> element =
          FindColumnSeries(circuit, index, elements.size(), budget);
      if (!element) break;
      elements.push_back(*std::move(element));
    }
    if (elements.size() < node.length) continue;
    std::ranges::move(elements, std::back_inserter(series[elements.front().input_index]));
  }
  return series;
}

size_t GetMaxSize(const std::vector<ColumnSeries>& series) {
  size_t size = 0;
  for (const ColumnSeries& entry : series) size = std::max(size, entry.coefficients.size());
  return size;
}

// The columns of the input that the circuit reads apart from `series`.
std::vector<uint32_t> ListOtherColumns(Circuit circuit, size_t input_index,
                                       const std::vector<ColumnSeries>& series) {
  for (const ColumnSeries& entry : series) circuit.nodes[entry.node_index].operands.clear();
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  bool reads_all = false;
  std::set<uint32_t> columns;
  for (size_t index = 0; index < circuit.nodes.size(); ++index) {
    const CircuitNode& node = circuit.nodes[index];
    if (!is_used[index] || std::ranges::count(node.operands, input_index) == 0) continue;
    reads_all |= node.operation != kAffine;
    for (const MatrixEntry& entry : node.entries) columns.insert(entry.column);
  }
  for (uint32_t column = 0; reads_all && column < circuit.nodes[input_index].length; ++column) {
    columns.insert(column);
  }
  return {columns.begin(), columns.end()};
}

// Makes coefficient h * radix + l that of T_(h * radix) T_l, by T_(n + l) = 2 T_n T_l - T_(n - l).
// Returns a bound on the effect of its rounding, and of the client's in both factors.
double ConvertToDigits(size_t radix, std::vector<double>& coefficients) {
  double rounded_sum = 0;
  for (size_t degree = coefficients.size(); degree-- > radix;) {
    if (degree % radix == 0) continue;
    rounded_sum += std::abs(coefficients[degree - 2 * (degree % radix)] -= coefficients[degree]);
    coefficients[degree] *= 2;
  }
  return 2 * kUnitRoundoff * rounded_sum +
         2 * plan::BoundPolynomialError(coefficients.size()) * SumMagnitudes(coefficients);
}

// A group of lanes has a high digit for each series, and then a low digit for each. The other
// columns take the first group's high digits, where the matrix needs no T_0.
class DigitEmitter {
 public:
  DigitEmitter(const Circuit& circuit, size_t input_index, std::vector<ColumnSeries> series)
      : circuit_(circuit),
        input_index_(input_index),
        series_(std::move(series)),
        other_columns_(ListOtherColumns(circuit, input_index, series_)),
        stride_(std::bit_ceil(std::max(series_.size(), other_columns_.size()))),
        radix_(GetRadix(GetMaxSize(series_))),
        high_count_(std::bit_ceil(GetMaxSize(series_)) / radix_),
        builder_(circuit) {}

  size_t GetLaneCount() const { return 2 * stride_ * radix_; }

  DigitCircuit Run() && {
    std::vector<size_t> indices(circuit_.nodes.size());
    for (size_t index = 0; index < circuit_.input_count; ++index) {
      indices[index] =
          builder_.AddNode(index == input_index_ ? MakeDigitInput() : circuit_.nodes[index]);
    }
    const size_t results = AddResults();
    indices[input_index_] = AddOtherColumns(results);
    for (size_t index = circuit_.input_count; index < indices.size(); ++index) {
      CircuitNode node = circuit_.nodes[index];
      for (size_t& operand : node.operands) operand = indices[operand];
      const auto series = std::ranges::find(series_, index, &ColumnSeries::node_index);
      if (series != series_.end()) {
        node.operation = kAffine;
        node.operands = {results};
        for (uint32_t element = 0; element < node.length; ++element) {
          node.entries.push_back({element, GetLowLane(0, series - series_.begin() + element), 1});
        }
        node.constants.assign(node.length, 0);
        node.coefficients.clear();
        node.series_bounds.reset();
      }
      indices[index] = builder_.AddNode(std::move(node));
    }
    Circuit& result = builder_.GetCircuit();
    for (const size_t output : circuit_.outputs) result.outputs.push_back(indices[output]);
    return {RemoveUnusedNodes(std::move(result)), input_index_, ListElements()};
  }

 private:
  uint32_t GetHighLane(size_t group, size_t offset) const { return 2 * stride_ * group + offset; }
  uint32_t GetLowLane(size_t group, size_t offset) const {
    return GetHighLane(group, stride_ + offset);
  }
  const CircuitNode& GetInput() const { return circuit_.nodes[input_index_]; }
  const CircuitNode& GetSource() const { return circuit_.nodes[series_.front().node_index]; }

  // A power of two, so that the client's division by it is exact.
  double GetColumnScale(uint32_t column) const {
    int exponent = 0;
    const double fraction = std::frexp(GetColumnMagnitude(GetInput(), column), &exponent);
    return std::ldexp(1, exponent - (fraction == 0.5));
  }

  CircuitNode MakeDigitInput() const {
    return {.name = GetInput().name,
            .length = GetLaneCount(),
            .minimum = std::vector<double>(GetLaneCount(), -1),
            .maximum = std::vector<double>(GetLaneCount(), 1)};
  }

  // The high digits repeat, so that the matrix has only as many diagonals as there are of them.
  std::vector<v1::InputPolynomial> ListElements() const {
    std::vector<v1::InputPolynomial> elements(GetLaneCount());
    for (size_t offset = 0; offset < series_.size(); ++offset) {
      for (size_t group = 0; group < radix_; ++group) {
        (elements[GetHighLane(group, offset)] = series_[offset].variable)
            .set_degree(group % high_count_ * radix_);
        (elements[GetLowLane(group, offset)] = series_[offset].variable).set_degree(group);
      }
    }
    for (size_t offset = 0; offset < other_columns_.size(); ++offset) {
      const uint32_t column = other_columns_[offset];
      elements[GetHighLane(0, offset)] = MakeVariable(column, 0, GetColumnScale(column));
    }
    return elements;
  }

  size_t AddMatrix(const CircuitNode& source, size_t operand, std::vector<MatrixEntry> entries,
                   std::vector<double> bias) {
    std::ranges::sort(entries, {},
                      [](const auto& entry) { return std::pair(entry.row, entry.column); });
    const size_t result = builder_.AddOperation(source, kAffine, {operand}, bias.size());
    CircuitNode& node = builder_.GetCircuit().nodes[result];
    node.entries = std::move(entries);
    node.constants = std::move(bias);
    return result;
  }

  // One group, with the scaled other columns and the values of the series.
  size_t AddResults() {
    std::vector<MatrixEntry> entries;
    std::vector<double> bias(GetLaneCount());
    std::vector<Interval> ranges(2 * stride_);
    double error = 0;
    for (size_t offset = 0; offset < series_.size(); ++offset) {
      std::vector<double> coefficients = series_[offset].coefficients;
      error = std::max(error, series_[offset].error + ConvertToDigits(radix_, coefficients));
      for (size_t degree = 0; degree < coefficients.size(); ++degree) {
        const size_t low = degree % radix_;
        const size_t group = (low + (degree / radix_ + radix_ - low) % high_count_) % radix_;
        if (degree < radix_) {
          bias[GetLowLane(low, offset)] = coefficients[degree];
        } else if (coefficients[degree] != 0) {
          entries.push_back(
              {GetLowLane(low, offset), GetHighLane(group, offset), coefficients[degree]});
        }
      }
      ranges[GetLowLane(0, offset)] = circuit_.nodes[series_[offset].node_index]
                                          .series_bounds->result_ranges[series_[offset].element];
    }
    for (size_t offset = 0; offset < other_columns_.size(); ++offset) {
      const uint32_t column = other_columns_[offset];
      bias[GetHighLane(0, offset)] = 1;
      ranges[GetHighLane(0, offset)] =
          Interval{GetInput().minimum[column], GetInput().maximum[column]} *
          (1 / GetColumnScale(column));
    }
    const size_t weights =
        AddMatrix(GetSource(), input_index_, std::move(entries), std::move(bias));
    const size_t terms =
        builder_.AddOperation(GetSource(), kMultiply, {weights, input_index_}, GetLaneCount());
    std::vector<MatrixEntry> ones;
    ones.reserve(GetLaneCount());
    for (uint32_t lane = 0; lane < GetLaneCount(); ++lane) {
      ones.push_back({static_cast<uint32_t>(lane % ranges.size()), lane, 1});
    }
    const size_t sums =
        AddMatrix(GetSource(), terms, std::move(ones), std::vector<double>(ranges.size()));
    return builder_.AddNode(MakeIdentitySeries({.name = GetSource().name}, sums, ranges, error));
  }

  // In the positions of the original input. The columns that nothing reads are zero.
  size_t AddOtherColumns(size_t results) {
    std::vector<MatrixEntry> entries;
    for (size_t offset = 0; offset < other_columns_.size(); ++offset) {
      const uint32_t column = other_columns_[offset];
      entries.push_back({column, GetHighLane(0, offset), GetColumnScale(column)});
    }
    return AddMatrix(GetInput(), results, std::move(entries),
                     std::vector<double>(GetInput().length));
  }

  const Circuit& circuit_;
  const size_t input_index_;
  const std::vector<ColumnSeries> series_;
  const std::vector<uint32_t> other_columns_;
  const size_t stride_;
  const size_t radix_;
  const size_t high_count_;
  CircuitBuilder builder_;
};

}  // namespace

std::optional<DigitCircuit> EncodeSeriesDigits(const Circuit& circuit, WorkBudget& budget) {
  if (!circuit.has_chebyshev_inputs || circuit.IsPerBatch()) return std::nullopt;
  auto series = ListColumnSeries(circuit, budget);
  const auto longest = std::ranges::max_element(
      series, {}, [](const auto& entry) { return GetMaxSize(entry.second); });
  if (longest == series.end() || GetMaxSize(longest->second) < kMinLongestSeriesSize ||
      std::ranges::count(circuit.outputs, longest->first) > 0) {
    return std::nullopt;
  }
  DigitEmitter emitter(circuit, longest->first, std::move(longest->second));
  if (emitter.GetLaneCount() > kMaxLaneCount) return std::nullopt;
  return std::move(emitter).Run();
}

absl::StatusOr<v1::Plan> DescribeSeriesDigits(const Circuit& circuit, const DigitCircuit& digits,
                                              v1::Plan plan) {
  v1::PlanInput& input = *plan.mutable_inputs(digits.input_index);
  v1::PlanInput block = std::exchange(input, {});
  block.mutable_polynomials()->Assign(digits.elements.begin(), digits.elements.end());
  DescribeInputColumns(circuit.nodes[digits.input_index], input);
  *input.add_blocks() = std::move(block);
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(plan.parameters()));
  KL_RETURN_IF_ERROR(CompleteInterface(circuit, parameters, plan));
  return plan;
}

}  // namespace keylease::compiler
