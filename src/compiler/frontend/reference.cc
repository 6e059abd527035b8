#include "compiler/frontend/reference.h"

#include <fmt/format.h>

#include <algorithm>
#include <complex>
#include <numeric>
#include <utility>

#include "base/identifiers.h"
#include "base/status.h"
#include "compiler/frontend/tree_ensemble.h"

namespace keylease::compiler {
namespace {

using Number = std::complex<long double>;
using Vector = std::vector<Number>;

// A step is one product and sum in extended precision.
constexpr uint64_t kWorkPerStep = 8;
constexpr uint64_t kStepsPerElement = 6;

// Clenshaw's recurrence.
Number EvaluateChebyshev(const CircuitNode& node, const Number& argument) {
  const long double minimum = node.domain_minimum;
  const long double maximum = node.domain_maximum;
  const Number variable = (2.0L * argument - minimum - maximum) / (maximum - minimum);
  Number current = 0;
  Number previous = 0;
  for (size_t degree = node.coefficients.size() - 1; degree > 0; --degree) {
    previous = std::exchange(
        current, Number(node.coefficients[degree]) + 2.0L * variable * current - previous);
  }
  return Number(node.coefficients[0]) + variable * current - previous;
}

// `left` and `right` are the first and the last operand.
Number EvaluateElement(const CircuitNode& node, const Vector& left, const Vector& right,
                       size_t index) {
  const auto get_second = [&] {
    if (node.operands.size() == 2) return right[index];
    if (!node.constants.empty()) return Number(node.constants[index]);
    return Number(node.resolution.empty() ? node.exponent : node.resolution[index]);
  };
  if (node.operation == Operation::kDivide) return left[index] / get_second().real();
  // The compiler accepts these operations only for arguments without an imaginary part.
  if (const auto evaluate = GetTraits(node.operation).evaluate) {
    return evaluate(left[index].real(), get_second().real());
  }
  Number sum = 0;
  switch (node.operation) {
    case Operation::kAdd:
      return left[index] + get_second();
    case Operation::kSubtract:
      return left[index] - get_second();
    case Operation::kMultiply:
      return left[index] * get_second();
    case Operation::kRotate:
      return left[(index + node.steps) % left.size()];
    case Operation::kAffine:
      return node.constants[index];
    case Operation::kSum:
      return std::accumulate(left.begin(), left.end(), sum);
    case Operation::kConvolve:
      for (size_t tap = 0; tap < node.coefficients.size(); ++tap) {
        sum += left[index + tap * node.dilation] * static_cast<long double>(node.coefficients[tap]);
      }
      return sum;
    case Operation::kPolynomial:
      for (size_t degree = node.coefficients.size(); degree-- > 0;) {
        sum = sum * left[index] + Number(node.coefficients[degree]);
      }
      return sum;
    case Operation::kChebyshev:
      return EvaluateChebyshev(node, left[index]);
    case Operation::kInterpolate:
      return Interpolate(node.knots, node.coefficients, static_cast<double>(left[index].real()));
    case Operation::kCountRecords:
      return 1;
    case Operation::kConjugate:
      return std::conj(left[index]);
    default:
      return left[index];
  }
}

// In linear time and without a subtraction: each window is the end of one block of `window`
// elements and the start of the next.
Vector SumWindows(const Vector& elements, size_t window) {
  Vector sums(elements.size());
  for (size_t index = elements.size(); index-- > 0;) {
    const bool ends_block = (index + 1) % window == 0 || index + 1 == elements.size();
    sums[index] = ends_block ? elements[index] : elements[index] + sums[index + 1];
  }
  sums.resize(elements.size() - window + 1);
  Number block_start = 0;
  for (size_t index = 0; index < sums.size(); ++index) {
    block_start = index % window == 0 ? 0 : block_start + elements[index + window - 1];
    sums[index] += block_start;
  }
  return sums;
}

Vector EvaluateSoftmax(Vector elements) {
  const Number largest =
      *std::ranges::max_element(elements, {}, [](const Number& element) { return element.real(); });
  long double sum = 0;
  for (Number& element : elements) {
    element = std::exp((element - largest).real());
    sum += element.real();
  }
  for (Number& element : elements) element /= sum;
  return elements;
}

Vector Concatenate(const CircuitNode& node, const std::vector<Vector>& values) {
  Vector result;
  for (const size_t operand : node.operands) {
    result.insert(result.end(), values[operand].begin(), values[operand].end());
  }
  return result;
}

std::vector<double> ListRealParts(const Vector& operand) {
  std::vector<double> parts;
  parts.reserve(operand.size());
  for (const Number& element : operand) parts.push_back(static_cast<double>(element.real()));
  return parts;
}

// A feature is the double nearest to its multiple of the resolution.
Vector EvaluateTrees(const CircuitNode& node, const std::vector<ComparisonOperand>& operand) {
  std::vector<double> features;
  features.reserve(operand.size());
  for (const ComparisonOperand& feature : operand) {
    features.push_back(static_cast<double>(feature.value));
  }
  std::vector<long double> sums(node.constants.begin(), node.constants.end());
  node.trees->AddLeaves(features, sums);
  return {sums.begin(), sums.end()};
}

Vector EvaluateComparisons(const CircuitNode& node, const WrittenNode& numbers,
                           const std::vector<std::vector<ComparisonOperand>>& operands) {
  Vector result(node.length);
  for (size_t index = 0; index < node.length; ++index) {
    const ComparisonOperand right = node.operands.size() == 2
                                        ? operands[node.operands[1]][index]
                                        : ComparisonOperand::FromAddend(numbers.constants[index]);
    result[index] = EvaluateComparison(node.operation, operands[node.operands[0]][index], right);
  }
  return result;
}

Vector EvaluateNode(const CircuitNode& node, const std::vector<Vector>& values) {
  const Vector& left = values[node.operands.front()];
  if (node.operation == Operation::kRollingSum) return SumWindows(left, node.window);
  if (node.operation == Operation::kSoftmax) return EvaluateSoftmax(left);
  if (node.operation == Operation::kConcatenate) return Concatenate(node, values);
  if (node.operation == Operation::kWeightedMedian) {
    return {left[FindWeightedMedian(ListRealParts(left), node.coefficients)]};
  }
  Vector result(node.length);
  if (node.operation == Operation::kCumulativeSum) {
    std::partial_sum(left.begin(), left.end(), result.begin());
    return result;
  }
  for (size_t index = 0; index < node.length; ++index) {
    result[index] = EvaluateElement(node, left, values[node.operands.back()], index);
  }
  for (const MatrixEntry& entry : node.entries) {
    result[entry.row] += left[entry.column] * static_cast<long double>(entry.value);
  }
  return result;
}

// Replaces the elements of the operations that doubles round correctly. A result in extended
// precision that is rounded again may differ from theirs.
void ComputeInDoubles(const CircuitNode& node, const std::vector<Vector>& values, Vector& result) {
  using enum Operation;
  for (size_t index = 0; IsElementWise(node.operation) && index < result.size(); ++index) {
    const auto left = static_cast<double>(values[node.operands.front()][index].real());
    const double right = node.constants.empty()
                             ? static_cast<double>(values[node.operands.back()][index].real())
                             : node.constants[index];
    if (node.operation == kAdd) result[index] = left + right;
    if (node.operation == kSubtract) result[index] = left - right;
    if (node.operation == kMultiply) result[index] = left * right;
    if (node.operation == kDivide) result[index] = left / right;
    if (node.operation == kSqrt) result[index] = std::sqrt(left);
    if (node.operation == kPolynomial && node.coefficients == std::vector<double>{0, 0, 1}) {
      result[index] = left * left;
    }
  }
  if (node.operation == kSum) {
    double sum = 0;
    for (const Number& element : values[node.operands.front()]) {
      sum += static_cast<double>(element.real());
    }
    result = {sum};
  }
  if (node.operation != kAffine) return;
  result.assign(node.length, 0);
  for (const MatrixEntry& entry : node.entries) {
    const auto element = static_cast<double>(values[node.operands.front()][entry.column].real());
    result[entry.row] = static_cast<double>(result[entry.row].real()) + element * entry.value;
  }
  for (size_t row = 0; row < node.length; ++row) {
    result[row] = static_cast<double>(result[row].real()) + node.constants[row];
  }
}

Vector ReadRecord(const CircuitNode& input, const Records& records, size_t record_index) {
  const double* columns = records.data() + record_index * input.GetColumnCount();
  Vector result(input.length);
  for (size_t index = 0; index < input.length; ++index) {
    result[index] =
        input.is_complex ? Number(columns[2 * index], columns[2 * index + 1]) : columns[index];
  }
  return result;
}

void AppendOutputs(const Circuit& circuit, const std::vector<Vector>& values,
                   std::vector<Records>& outputs) {
  for (size_t index = 0; index < outputs.size(); ++index) {
    const Interval range = circuit.output_ranges.empty() ? Interval{-INFINITY, INFINITY}
                                                         : circuit.output_ranges[index];
    for (const Number& element : values[circuit.outputs[index]]) {
      outputs[index].push_back(
          std::clamp(static_cast<double>(element.real()), range.minimum, range.maximum));
      if (circuit.nodes[circuit.outputs[index]].is_complex) {
        outputs[index].push_back(static_cast<double>(element.imag()));
      }
    }
  }
}

absl::StatusOr<size_t> CountRecords(const Circuit& circuit, const std::vector<Records>& inputs) {
  if (inputs.size() != circuit.input_count) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("the circuit has {} inputs, but {} were given",
                                 circuit.input_count, inputs.size()));
  }
  const size_t count = std::max<size_t>(1, inputs[0].size() / circuit.nodes[0].GetColumnCount());
  for (size_t index = 0; index < inputs.size(); ++index) {
    const CircuitNode& input = circuit.nodes[index];
    if (inputs[index].size() == count * input.GetColumnCount()) continue;
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("input {} has {} numbers instead of {} records of {}", QuoteText(input.name),
                    inputs[index].size(), count, input.GetColumnCount()));
  }
  return count;
}

bool IsBatchSum(const Circuit& circuit, const CircuitNode& node) {
  return node.is_per_batch && !circuit.nodes[node.operands.front()].is_per_batch;
}

}  // namespace

std::vector<bool> ListUsedNodes(const Circuit& circuit) {
  std::vector<bool> is_used(circuit.nodes.size());
  for (const size_t output : circuit.outputs) is_used[output] = true;
  for (size_t index = is_used.size(); index-- > 0;) {
    if (!is_used[index]) continue;
    for (const size_t operand : circuit.nodes[index].operands) is_used[operand] = true;
  }
  return is_used;
}

uint64_t EstimateEvaluationWork(const Circuit& circuit) {
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  uint64_t step_count = 0;
  for (size_t index = 0; index < is_used.size(); ++index) {
    const CircuitNode& node = circuit.nodes[index];
    if (!is_used[index]) continue;
    step_count += node.entries.size() + node.length * (kStepsPerElement + node.coefficients.size());
    if (node.trees) step_count += node.trees->depth_sum + node.trees->trees.size() * node.length;
  }
  return kWorkPerStep * step_count;
}

CircuitEvaluator::CircuitEvaluator(const Circuit& circuit, bool rounds_to_doubles)
    : circuit_(circuit),
      rounds_to_doubles_(rounds_to_doubles),
      is_used_(ListUsedNodes(circuit)),
      is_compared_(ListComparedNodes(circuit)),
      numbers_(circuit.nodes.size()) {
  for (size_t index = 0; index < numbers_.size(); ++index) {
    if (is_compared_[index]) numbers_[index] = WrittenNode(circuit, circuit.nodes[index]);
  }
}

void CircuitEvaluator::AccumulateNode(size_t index, uint64_t repetition_count,
                                      uint64_t total_count) {
  const CircuitNode& node = circuit_.nodes[index];
  const uint64_t divisor = node.operation == Operation::kMeanRecords ? total_count : 1;
  const Vector addends = EvaluateNode(node, values_);
  values_[index].resize(node.length);
  for (size_t element = 0; element < node.length; ++element) {
    values_[index][element] += addends[element] * static_cast<long double>(repetition_count) /
                               static_cast<long double>(divisor);
    if (rounds_to_doubles_) values_[index][element] = std::complex<double>(values_[index][element]);
  }
  if (!is_compared_[index]) return;
  ComparisonOperand weight{static_cast<Quad>(repetition_count) / divisor, Exactness::FromStep({1})};
  if (node.operation == Operation::kMeanRecords) weight.exactness = weight.exactness.Invert();
  operands_[index].resize(node.length, ComparisonOperand::FromAddend({}));
  for (size_t element = 0; element < node.length; ++element) {
    ComparisonOperand& sum = operands_[index][element];
    sum = sum + (node.operation == Operation::kCountRecords
                     ? weight
                     : weight * operands_[node.operands[0]][element]);
  }
}

void CircuitEvaluator::ComputeNode(size_t index) {
  const CircuitNode& node = circuit_.nodes[index];
  const bool is_input = index < circuit_.input_count;
  if (!is_input) {
    values_[index] = node.trees           ? EvaluateTrees(node, operands_[node.operands[0]])
                     : IsComparison(node) ? EvaluateComparisons(node, numbers_[index], operands_)
                                          : EvaluateNode(node, values_);
  }
  if (rounds_to_doubles_) {
    if (!is_input && !node.is_complex) ComputeInDoubles(node, values_, values_[index]);
    for (Number& element : values_[index]) element = std::complex<double>(element);
  }
  if (!is_compared_[index]) return;
  std::vector<ComparisonOperand>& operands = operands_[index];
  if (numbers_[index].is_arithmetic) {
    operands = ComputeArithmetic(node, numbers_[index], operands_);
    return;
  }
  const OperationTraits& traits = GetTraits(node.operation);
  operands.resize(node.length);
  for (size_t element = 0; element < node.length; ++element) {
    const long double value = values_[index][element].real();
    if (is_input) {
      operands[element] =
          ComparisonOperand::FromInput(node, numbers_[index], element, static_cast<double>(value));
    } else if (traits.evaluate != nullptr && traits.shape == OperationShape::kUnary) {
      operands[element] = operands_[node.operands[0]][element].ApplyFunction(node);
    } else {
      operands[element] = {value, IsComparison(node) ? Exactness::FromStep({1}) : Exactness()};
    }
  }
}

absl::StatusOr<std::vector<Records>> CircuitEvaluator::Evaluate(const std::vector<Records>& inputs,
                                                                uint64_t repetition_count) {
  KL_ASSIGN_OR_RETURN(const size_t record_count, CountRecords(circuit_, inputs));
  std::vector<Records> outputs(circuit_.outputs.size());
  values_.assign(circuit_.nodes.size(), {});
  operands_.assign(circuit_.nodes.size(), {});
  for (size_t record_index = 0; record_index < record_count; ++record_index) {
    for (size_t index = 0; index < values_.size(); ++index) {
      const CircuitNode& node = circuit_.nodes[index];
      if (!is_used_[index]) continue;
      if (index < circuit_.input_count) {
        values_[index] = ReadRecord(node, inputs[index], record_index);
        ComputeNode(index);
      } else if (IsBatchSum(circuit_, node)) {
        AccumulateNode(index, repetition_count, repetition_count * record_count);
      } else if (!node.is_per_batch || record_index + 1 == record_count) {
        ComputeNode(index);
      }
    }
    if (!circuit_.IsPerBatch() || record_index + 1 == record_count) {
      AppendOutputs(circuit_, values_, outputs);
    }
  }
  return outputs;
}

absl::StatusOr<std::vector<Records>> EvaluateCircuit(const Circuit& circuit,
                                                     const std::vector<Records>& inputs) {
  return CircuitEvaluator(circuit).Evaluate(inputs);
}

}  // namespace keylease::compiler
