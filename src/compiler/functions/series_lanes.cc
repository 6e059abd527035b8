#include "compiler/functions/series_lanes.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>
#include <span>
#include <vector>

#include "compiler/analysis/chebyshev.h"
#include "compiler/frontend/reference.h"
#include "compiler/passes/circuit_builder.h"
#include "compiler/passes/splitting.h"

namespace keylease::compiler {
namespace {

using enum Operation;
// One number per lane.
using LaneValues = std::vector<double>;

// Of the coefficient count of a series that takes lanes, and of the longest such series.
constexpr size_t kMinSeriesSize = 32;
constexpr size_t kMinLongestSeriesSize = 128;
constexpr size_t kMaxSeriesCount = 16;

// Coefficient k belongs to the product of T_(2^j) over the set bits j of k.
struct ProductSeries {
  std::vector<double> coefficients;
  // Bounds the distance from the Chebyshev series on [-1, 1].
  double error = 0;
};

// By T_(n + k) = 2 T_n T_k - T_(n - k).
ProductSeries ConvertToProducts(std::vector<double> coefficients) {
  const size_t size = coefficients.size();
  double rounded_sum = 0;
  for (size_t half = std::bit_ceil(size) / 2; half > 1; half /= 2) {
    for (size_t middle = half; middle < size; middle += 2 * half) {
      for (size_t offset = 1; offset < half && middle + offset < size; ++offset) {
        rounded_sum += std::abs(coefficients[middle - offset] -= coefficients[middle + offset]);
        coefficients[middle + offset] *= 2;
      }
    }
  }
  return {std::move(coefficients), 2 * kUnitRoundoff * rounded_sum};
}

Interval GetDomain(const CircuitNode& series) {
  return {series.domain_minimum, series.domain_maximum};
}

// Per node, whether it is an affine function of the inputs.
std::vector<bool> ListAffineNodes(const Circuit& circuit) {
  std::vector<bool> is_affine;
  for (const CircuitNode& node : circuit.nodes) {
    const Operation operation = node.operation;
    is_affine.push_back(
        (operation == kInput || operation == kAffine || operation == kAdd ||
         operation == kSubtract || operation == kSum ||
         (operation == kMultiply && node.operands.size() == 1)) &&
        std::ranges::all_of(node.operands, [&](size_t index) -> bool { return is_affine[index]; }));
  }
  return is_affine;
}

// An argument with a domain. It has the lanes whose index is `offset` modulo the stride.
struct Variable {
  size_t argument = 0;
  Interval domain;
  size_t offset = 0;
  // Indices into the emitter's series, from the highest degree to the lowest.
  std::vector<size_t> series_indices;
};

std::vector<Variable> ListVariables(std::span<const CircuitNode> series) {
  std::vector<Variable> variables;
  for (size_t index = 0; index < series.size(); ++index) {
    const Variable added{series[index].operands[0], GetDomain(series[index]), variables.size()};
    auto variable = std::ranges::find_if(variables, [&](const Variable& other) {
      return other.argument == added.argument && other.domain == added.domain;
    });
    if (variable == variables.end()) variable = variables.insert(variable, added);
    variable->series_indices.push_back(index);
  }
  for (Variable& variable : variables) {
    std::ranges::stable_sort(variable.series_indices, std::greater(),
                             [&](size_t index) { return series[index].coefficients.size(); });
  }
  return variables;
}

// Distinct elements of one short input stay in their positions, because a rotation on all limbs
// takes the largest keys. Returns the stride.
size_t AssignOffsets(const Circuit& circuit, std::vector<Variable>& variables) {
  const std::vector<size_t>& inputs = circuit.nodes[variables[0].argument].operands;
  std::set<uint32_t> columns;
  for (const Variable& variable : variables) {
    const CircuitNode& argument = circuit.nodes[variable.argument];
    if (argument.operation != kAffine || argument.operands != inputs ||
        argument.entries.size() != 1 || circuit.nodes[inputs[0]].length > kMaxSeriesCount ||
        !columns.insert(argument.entries[0].column).second) {
      return std::bit_ceil(variables.size());
    }
  }
  for (Variable& variable : variables) {
    variable.offset = circuit.nodes[variable.argument].entries[0].column;
  }
  return std::bit_ceil(circuit.nodes[inputs[0]].length);
}

class LaneEmitter {
 public:
  // The arguments of `series` are in `builder`.
  LaneEmitter(std::span<const CircuitNode> series, CircuitBuilder& builder)
      : series_(series),
        builder_(builder),
        source_(series.front()),
        variables_(ListVariables(series)),
        stride_(AssignOffsets(builder.GetCircuit(), variables_)) {
    size_t max_size = 0;
    for (const CircuitNode& node : series) {
      products_.push_back(ConvertToProducts(node.coefficients));
      max_size = std::max(max_size, node.coefficients.size());
    }
    // A lane's polynomial has at least two coefficients.
    lane_bit_count_ = std::min<size_t>(std::countr_zero(kSeriesLaneCount / stride_),
                                       std::bit_width(max_size - 1) - 1);
    lane_count_ = stride_ << lane_bit_count_;
  }

  // Returns the node that replaces each series. Those are not yet in the builder.
  std::vector<CircuitNode> Run() && {
    powers_ = {AddVariables()};
    lane_factor_ = AddLaneFactor(0, lane_bit_count_);
    std::vector<CircuitNode> results(series_.size());
    // One round evaluates one series of each variable.
    for (size_t round = 0;; ++round) {
      std::vector<Member> members;
      for (const Variable& variable : variables_) {
        if (round >= variable.series_indices.size()) continue;
        members.push_back({variable.series_indices[round], variable.offset});
      }
      if (members.empty()) return results;
      const size_t sums = AddLaneSums(AddTerms(members), members.size() == 1);
      for (const auto [index, offset] : members) {
        const size_t value = members.size() == 1
                                 ? sums
                                 : AddMatrix(sums, {{0, static_cast<uint32_t>(offset), 1}}, {0});
        results[index] = MakeResult(series_[index], products_[index], value);
      }
    }
  }

 private:
  struct Member {
    size_t series_index = 0;
    size_t offset = 0;
  };

  static CircuitNode MakeResult(const CircuitNode& node, const ProductSeries& products,
                                size_t value) {
    const SeriesBounds& bounds = *node.series_bounds;
    const Interval domain = GetDomain(node);
    // The second term covers the rounding of the variable's factor and offset.
    const double error =
        products.error + 0x1p-50 * bounds.slope * domain.GetMagnitude() / domain.GetRadius();
    return MakeIdentitySeries(node, value, bounds.result_ranges, error);
  }

  CircuitNode& GetNode(size_t index) { return builder_.GetCircuit().nodes[index]; }

  size_t AddBinary(Operation operation, size_t left, size_t right) {
    return builder_.AddOperation(source_, operation, {left, right}, GetNode(left).length);
  }

  size_t AddScalarStep(Operation operation, size_t operand, double constant) {
    const size_t length = GetNode(operand).length;
    const size_t result = builder_.AddOperation(source_, operation, {operand}, length);
    GetNode(result).constants.assign(length, constant);
    return result;
  }

  size_t AddMatrix(size_t operand, std::vector<MatrixEntry> entries, LaneValues bias) {
    const size_t result = builder_.AddOperation(source_, kAffine, {operand}, bias.size());
    GetNode(result).entries = std::move(entries);
    GetNode(result).constants = std::move(bias);
    return result;
  }

  // `operand` has one element, or one per lane.
  size_t AddWeighted(size_t operand, const LaneValues& weights, LaneValues bias) {
    std::vector<MatrixEntry> entries;
    for (uint32_t lane = 0; lane < lane_count_; ++lane) {
      const auto column = static_cast<uint32_t>(lane % GetNode(operand).length);
      if (weights[lane] != 0) entries.push_back({lane, column, weights[lane]});
    }
    return AddMatrix(operand, std::move(entries), std::move(bias));
  }

  // The sum of the lanes of each offset, or with `is_one_sum` of all, which needs no mask.
  size_t AddLaneSums(size_t sums, bool is_one_sum) {
    if (is_one_sum) return builder_.AddOperation(source_, kSum, {sums}, 1);
    for (size_t steps = stride_; steps < lane_count_; steps *= 2) {
      const size_t rotated = builder_.AddOperation(source_, kRotate, {sums}, lane_count_);
      GetNode(rotated).steps = steps;
      sums = AddBinary(kAdd, sums, rotated);
    }
    return sums;
  }

  size_t AddVariables() {
    std::optional<size_t> sum;
    for (const auto& [argument, domain, offset, series_indices] : variables_) {
      LaneValues weights(lane_count_);
      LaneValues bias(lane_count_);
      for (size_t lane = offset; lane < lane_count_; lane += stride_) {
        weights[lane] = 1 / domain.GetRadius();
        bias[lane] = -domain.GetCenter() / domain.GetRadius();
      }
      const size_t term = AddWeighted(argument, weights, std::move(bias));
      sum = sum ? AddBinary(kAdd, *sum, term) : term;
    }
    return *sum;
  }

  // T_(2^bit) of the variable, which has that depth.
  size_t GetPower(size_t bit) {
    while (powers_.size() <= bit) {
      const size_t square = AddBinary(kMultiply, powers_.back(), powers_.back());
      powers_.push_back(AddScalarStep(kAdd, AddScalarStep(kMultiply, square, 2), -1));
    }
    return powers_[bit];
  }

  // Per lane, the product of the powers that it has among the bits from `begin` to `end`.
  size_t AddLaneFactor(size_t begin, size_t end) {
    if (end - begin > 1) {
      // The lower bits have depth to spare, which a balanced product spends on fewer limbs.
      const size_t middle = end - begin > 3 ? end - std::max<size_t>(1, end / 3) : end - 1;
      const size_t low = AddLaneFactor(begin, middle);
      return AddBinary(kMultiply, low, AddLaneFactor(middle, end));
    }
    LaneValues weights(lane_count_);
    LaneValues bias(lane_count_);
    for (size_t lane = 0; lane < lane_count_; ++lane) {
      ((lane / stride_ >> begin & 1) != 0 ? weights : bias)[lane] = 1;
    }
    return AddWeighted(GetPower(begin), weights, std::move(bias));
  }

  size_t AddTerms(std::span<const Member> members) {
    std::vector<LaneValues> coefficients;
    for (const auto [index, offset] : members) {
      for (size_t term = 0; term < products_[index].coefficients.size(); ++term) {
        const size_t high = term >> lane_bit_count_;
        if (high == coefficients.size()) coefficients.emplace_back(lane_count_);
        const size_t low = term - (high << lane_bit_count_);
        coefficients[high][low * stride_ + offset] = products_[index].coefficients[term];
      }
    }
    return AddFactoredPolynomial(coefficients);
  }

  // The index of the power that divides a polynomial of `size` coefficients.
  size_t GetDivisorBit(size_t size) const { return lane_bit_count_ + std::bit_width(size - 1) - 1; }

  // The lanes' polynomials in the higher powers, whose size is a power of two above 1.
  size_t AddPolynomial(std::span<const LaneValues> coefficients) {
    const size_t bit = GetDivisorBit(coefficients.size());
    const size_t half = coefficients.size() / 2;
    if (half == 1) return AddWeighted(GetPower(bit), coefficients[1], coefficients[0]);
    const size_t remainder = AddPolynomial(coefficients.first(half));
    const size_t quotient = AddPolynomial(coefficients.subspan(half));
    return AddBinary(kAdd, remainder, AddBinary(kMultiply, quotient, GetPower(bit)));
  }

  // Those polynomials times the lane factor. Each part takes the factor before the powers above it,
  // so that only a count of coefficients that is a power of two needs one more level.
  size_t AddFactoredPolynomial(std::span<const LaneValues> coefficients) {
    if (coefficients.size() == 1) {
      return AddWeighted(lane_factor_, coefficients[0], LaneValues(lane_count_));
    }
    if (std::has_single_bit(coefficients.size())) {
      return AddBinary(kMultiply, AddPolynomial(coefficients), lane_factor_);
    }
    const size_t half = std::bit_floor(coefficients.size());
    const size_t remainder = AddFactoredPolynomial(coefficients.first(half));
    const size_t quotient = AddFactoredPolynomial(coefficients.subspan(half));
    return AddBinary(kAdd, remainder,
                     AddBinary(kMultiply, quotient, GetPower(GetDivisorBit(coefficients.size()))));
  }

  const std::span<const CircuitNode> series_;
  CircuitBuilder& builder_;
  const CircuitNode& source_;
  std::vector<Variable> variables_;
  const size_t stride_;
  std::vector<ProductSeries> products_;
  size_t lane_bit_count_ = 0;
  size_t lane_count_ = 0;
  std::vector<size_t> powers_;
  size_t lane_factor_ = 0;
};

}  // namespace

CircuitNode MakeIdentitySeries(CircuitNode node, size_t operand, std::vector<Interval> ranges,
                               double error) {
  double radius = 0;
  for (Interval& range : ranges) {
    range = range.Widen(error);
    radius = std::max(radius, 2 * range.GetMagnitude());
  }
  node.operation = kChebyshev;
  node.operands = {operand};
  node.length = ranges.size();
  node.coefficients = {0, radius};
  node.domain_minimum = -radius;
  node.domain_maximum = radius;
  node.series_bounds = {.argument_ranges = ranges,
                        .result_ranges = ranges,
                        .max_noise = 0.25,
                        .slope = radius,
                        .value_error = error};
  return node;
}

std::optional<Circuit> SpreadSeriesOverLanes(const Circuit& circuit) {
  if (circuit.IsPerBatch() || GetMaxLength(circuit) > kSeriesLaneCount) return std::nullopt;
  const std::vector<bool> is_affine = ListAffineNodes(circuit);
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  std::vector<size_t> selected;
  size_t max_size = 0;
  for (size_t index = 0; index < circuit.nodes.size(); ++index) {
    const CircuitNode& node = circuit.nodes[index];
    if (is_used[index] && node.series_bounds && node.length == 1 && is_affine[node.operands[0]] &&
        node.coefficients.size() >= kMinSeriesSize && selected.size() < kMaxSeriesCount) {
      selected.push_back(index);
      max_size = std::max(max_size, node.coefficients.size());
    }
  }
  if (max_size < kMinLongestSeriesSize) return std::nullopt;

  CircuitBuilder builder(circuit);
  std::vector<size_t> indices(circuit.nodes.size());
  const auto copy_node = [&](size_t index) {
    CircuitNode node = circuit.nodes[index];
    for (size_t& operand : node.operands) operand = indices[operand];
    return node;
  };
  for (size_t index = 0; index < indices.size(); ++index) {
    if (is_affine[index]) indices[index] = builder.AddNode(copy_node(index));
  }
  std::vector<CircuitNode> series;
  std::ranges::transform(selected, std::back_inserter(series), copy_node);
  std::vector<CircuitNode> results = LaneEmitter(series, builder).Run();
  for (size_t index = 0; index < indices.size(); ++index) {
    if (is_affine[index]) continue;
    const size_t position = std::ranges::find(selected, index) - selected.begin();
    indices[index] = builder.AddNode(position < results.size() ? std::move(results[position])
                                                               : copy_node(index));
  }
  Circuit& result = builder.GetCircuit();
  for (const size_t output : circuit.outputs) result.outputs.push_back(indices[output]);
  return RemoveUnusedNodes(std::move(result));
}

}  // namespace keylease::compiler
