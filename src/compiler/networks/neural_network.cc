#include "compiler/networks/neural_network.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "compiler/networks/activation_patterns.h"
#include "compiler/networks/unit_forms.h"
#include "compiler/passes/linear_map.h"

namespace keylease::compiler {
namespace {

// Keeps the factor of a nearly constant unit finite.
constexpr double kMinMagnitude = 0x1p-100;
// Of a unit's factor. The difference of two equal values has no other range than its rounding.
constexpr double kMaxRelativeRounding = 0x1p-32;
// A vector counts as centered if its mean is below this share of the root of its epsilon.
constexpr double kMaxRelativeMean = 0x1p-20;
constexpr uint64_t kWorkPerWeight = 4;

// One element of a node's value.
struct Element {
  UnitRow row;
  // By interval arithmetic. After a maximum it is tighter than the row's affine form.
  Interval range;
};

using Elements = std::vector<Element>;

struct Multiple {
  double factor = 0;
  const Element* element = nullptr;
};

double SelectFactor(double magnitude, double limit = kMaxUnitMagnitude) {
  return std::max(magnitude, kMinMagnitude) / limit * (1 + kUnitSumError);
}

Element MakeUnitMultiple(size_t unit, double factor, const Interval& unit_range) {
  return {{{{static_cast<uint32_t>(unit), factor}}},
          (unit_range * factor).Widen(kUnitSumError * factor)};
}

class NetworkExtractor {
 public:
  NetworkExtractor(const Circuit& circuit, WorkBudget& budget)
      : circuit_(circuit), budget_(budget), values_(circuit.nodes.size()), forms_(budget) {}

  std::optional<NeuralNetwork> Run() && {
    const std::vector<bool> is_needed = ListNeededNodes();
    for (size_t index = 0; index < circuit_.nodes.size(); ++index) {
      if (!is_needed[index]) continue;
      const CircuitNode& node = circuit_.nodes[index];
      if (node.is_complex || node.is_per_batch || node.length > kMaxUnitCount ||
          node.inherited_error || !TryAddNode(index) || forms_.GetUnitCount() > kMaxUnitCount ||
          budget_.IsExhausted()) {
        return std::nullopt;
      }
    }
    if (network_.layers.empty()) return std::nullopt;
    AddOutputLayer(circuit_.outputs.front());
    if (!forms_.IsInRange() || budget_.IsExhausted()) return std::nullopt;
    return std::move(network_);
  }

 private:
  // Without the inner nodes of the patterns.
  std::vector<bool> ListNeededNodes() const {
    std::vector<bool> is_needed(circuit_.nodes.size());
    is_needed[circuit_.outputs.front()] = true;
    for (size_t index = is_needed.size(); index-- > 0;) {
      if (!is_needed[index]) continue;
      const CircuitNode& node = circuit_.nodes[index];
      std::vector<size_t> operands = node.operands;
      if (const auto gelu = MatchGelu(circuit_, node)) operands = {gelu->operand};
      if (const auto pattern = MatchNormalization(circuit_, node)) operands = {pattern->operand};
      for (const size_t operand : operands) is_needed[operand] = true;
    }
    return is_needed;
  }

  // The rounding error also covers a few roundings of each factor.
  Element Combine(const std::vector<Multiple>& multiples, double bias = 0) {
    const double roundoff = (multiples.size() + 4) * kUnitRoundoff;
    Element sum{{.bias = bias, .rounding_error = roundoff * std::abs(bias)},
                Interval::FromPoint(bias).Widen(roundoff * std::abs(bias))};
    for (const auto [factor, element] : multiples) {
      const UnitRow& row = element->row;
      if (budget_.IsExhausted()) break;
      budget_.Charge(kWorkPerWeight * (row.weights.size() + 1));
      accumulator_.AddMultiple(factor, row.weights);
      sum.row.bias += factor * row.bias;
      sum.row.rounding_error +=
          std::abs(factor) * (row.rounding_error * (1 + roundoff) +
                              roundoff * (SumEntryMagnitudes(row.weights) + std::abs(row.bias)));
      sum.range =
          sum.range + element->range.Widen(roundoff * element->range.GetMagnitude()) * factor;
    }
    sum.row.weights = accumulator_.TakeSum();
    return sum;
  }

  Element Project(const Elements& elements, std::span<const double> direction) {
    std::vector<Multiple> multiples;
    for (const Element& element : elements) {
      multiples.push_back({direction[multiples.size()], &element});
    }
    return Combine(multiples);
  }

  Element ComputeMean(const Elements& elements) {
    return Project(elements, std::vector(elements.size(), 1.0 / elements.size()));
  }

  UnitForm Evaluate(const Element& element) {
    if (budget_.IsExhausted()) return {};
    UnitForm form = forms_.EvaluateRow(element.row);
    form.range = form.range.Intersect(element.range);
    return form;
  }

  bool TryAddNode(size_t index) {
    const CircuitNode& node = circuit_.nodes[index];
    Elements& elements = values_[index];
    if (node.operation == Operation::kInput) {
      elements = AddInput(node);
    } else if (IsKink(node.operation)) {
      elements = AddKink(index);
    } else if (const auto gelu = MatchGelu(circuit_, node)) {
      elements = AddGelu(index, *gelu);
    } else if (const auto pattern = MatchNormalization(circuit_, node)) {
      elements = AddNormalization(index, *pattern);
    } else if (node.operands.size() == 2) {
      const bool is_sum = node.operation == Operation::kAdd;
      if (!is_sum && node.operation != Operation::kSubtract) return false;
      for (size_t element = 0; element < node.length; ++element) {
        elements.push_back(Combine({{1, &values_[node.operands[0]][element]},
                                    {is_sum ? 1.0 : -1.0, &values_[node.operands[1]][element]}}));
      }
    } else if (const auto map = GetLinearMap(node, values_[node.operands[0]].size())) {
      std::vector<std::vector<Multiple>> rows(node.length);
      for (const MatrixEntry& entry : map->entries) {
        rows[entry.row].push_back({entry.value, &values_[node.operands[0]][entry.column]});
      }
      for (const auto& row : rows) elements.push_back(Combine(row, map->bias[elements.size()]));
    }
    return !elements.empty();
  }

  Elements AddInput(const CircuitNode& input) {
    Elements elements;
    for (size_t index = 0; index < input.length; ++index) {
      const Interval range{input.minimum[index], input.maximum[index]};
      const double factor =
          std::ldexp(1, -1 - std::ilogb(std::max(range.GetMagnitude(), kMinMagnitude)));
      network_.packing_factors.push_back(factor);
      elements.push_back(MakeUnitMultiple(index, 1 / factor, range * factor));
      forms_.AddUnit({factor * range.GetCenter(), {}, factor * range.GetRadius(), range * factor});
    }
    return elements;
  }

  // max(x, y) = y + relu(x - y), and min(x, y) = x - relu(x - y). For abs, y is -x.
  Elements AddKink(size_t index) {
    const CircuitNode& node = circuit_.nodes[index];
    const Elements& left = values_[node.operands[0]];
    if (node.operation == Operation::kRelu) return AddRelus(index, left);
    Elements right;
    Elements differences;
    for (size_t element = 0; element < node.length; ++element) {
      right.push_back(node.operation == Operation::kAbs ? Combine({{-1, &left[element]}})
                      : node.operands.size() == 2       ? values_[node.operands[1]][element]
                                                        : Combine({}, node.constants[element]));
      differences.push_back(Combine({{1, &left[element]}, {-1, &right[element]}}));
    }
    Elements results = AddRelus(index, differences);
    const bool is_minimum = node.operation == Operation::kMinimum;
    for (size_t element = 0; element < node.length; ++element) {
      Element& result = results[element];
      result = is_minimum ? Combine({{1, &left[element]}, {-1, &result}})
                          : Combine({{1, &right[element]}, {1, &result}});
      const Interval first = Evaluate(left[element]).range;
      const Interval second = Evaluate(right[element]).range;
      const auto minimums = std::minmax(first.minimum, second.minimum);
      const auto maximums = std::minmax(first.maximum, second.maximum);
      result.range = is_minimum ? Interval{minimums.first, maximums.first}
                                : Interval{minimums.second, maximums.second};
    }
    return results;
  }

  void AppendRow(const Element& argument, double factor, NetworkLayer& layer) {
    layer.rows.push_back(Combine({{1 / factor, &argument}}).row);
  }

  Element AddUnit(UnitForm form, double factor) {
    Element result = MakeUnitMultiple(forms_.GetUnitCount(), factor, form.range);
    forms_.AddUnit(std::move(form));
    return result;
  }

  Elements AddRelus(size_t node_index, const Elements& arguments) {
    NetworkLayer layer{node_index, forms_.GetUnitCount(), Activation::kRelu};
    Elements results(arguments.size());
    for (size_t index = 0; index < arguments.size(); ++index) {
      const UnitForm argument = Evaluate(arguments[index]);
      if (!(argument.range.maximum > 0)) continue;
      const double factor =
          SelectFactor(std::max(argument.range.GetMagnitude(),
                                arguments[index].row.rounding_error / kMaxRelativeRounding));
      AppendRow(arguments[index], factor, layer);
      results[index] = AddUnit(EncloseRelu(argument, factor), factor);
    }
    if (!layer.rows.empty()) network_.layers.push_back(std::move(layer));
    return results;
  }

  // All units share a polynomial, and so their factor.
  Elements AddGelu(size_t node_index, const GeluPattern& pattern) {
    const Elements& arguments = values_[pattern.operand];
    const double slope = pattern.slope;
    std::vector<UnitForm> forms;
    double magnitude = 1 / slope;
    for (const Element& argument : arguments) {
      magnitude = std::max(magnitude, forms.emplace_back(Evaluate(argument)).range.GetMagnitude());
    }
    const double factor = SelectFactor(magnitude);
    NetworkLayer layer{node_index, forms_.GetUnitCount(), Activation::kGelu,
                       {},         slope * factor,        pattern.curve};
    Elements results;
    for (const Element& argument : arguments) {
      AppendRow(argument, factor, layer);
      const Element gelu = AddUnit(
          EncloseGelu(forms[results.size()], GetMaxReluDistance(pattern.curve) / slope, factor),
          factor);
      results.push_back(Combine({{pattern.factor, &gelu}, {pattern.offset, &argument}}));
      results.back().row.rounding_error += 2 * kUnitRoundoff * std::abs(pattern.factor) * factor;
    }
    network_.layers.push_back(std::move(layer));
    return results;
  }

  // A lower bound of the projection of `elements` on `direction`, or zero.
  double BoundProjection(const Elements& elements, std::span<const double> direction) {
    const double norm =
        std::sqrt(std::inner_product(direction.begin(), direction.end(), direction.begin(), 0.0));
    if (!std::isnormal(norm)) return 0;
    return std::max(Evaluate(Project(elements, direction)).range.minimum, 0.0) / norm /
           (1 + kUnitSumError);
  }

  // The pattern's offset is the square of one more coordinate. A centered vector has none in the
  // direction of its mean, so the offset goes there and takes no position. Empty if the norm may be
  // zero.
  Elements AddNormalization(size_t node_index, const NormalizationPattern& pattern) {
    Elements arguments = values_[pattern.operand];
    const size_t length = arguments.size();
    const double coordinate = std::sqrt(pattern.offset / pattern.factor);
    const double shift = coordinate / std::sqrt(length);
    const UnitRow mean = ComputeMean(arguments).row;
    const double max_mean =
        SumEntryMagnitudes(mean.weights) + std::abs(mean.bias) + mean.rounding_error;
    const bool is_centered = max_mean <= kMaxRelativeMean * shift;
    std::vector<double> direction(length, is_centered);
    if (is_centered) {
      for (Element& argument : arguments) {
        argument = Combine({{1, &argument}}, shift);
        argument.row.rounding_error += max_mean;
        argument.range = argument.range.Widen(max_mean);
      }
    } else {
      arguments.push_back(Combine({}, coordinate));
      direction.push_back(1);
    }
    double square_sum = 0;
    for (const Element& argument : arguments) {
      square_sum += std::pow(Evaluate(argument).range.GetMagnitude(), 2);
    }
    const double factor = SelectFactor(std::sqrt(square_sum), kMaxUnitNorm);
    NetworkLayer layer{node_index, forms_.GetUnitCount(), Activation::kNormalization};
    for (const Element& argument : arguments) AppendRow(argument, factor, layer);
    const double min_norm =
        std::max(BoundProjection(arguments, direction),
                 BoundProjection(arguments, forms_.FindNearestPoint(layer.rows)));
    if (!(min_norm > 0)) return {};
    layer.min_norm = min_norm / factor;

    Elements units;
    for (size_t index = 0; index < length; ++index) {
      units.push_back(MakeUnitMultiple(layer.first_unit + index, 1, {-1, 1}));
    }
    forms_.AddUnitBall(arguments.size());
    network_.layers.push_back(std::move(layer));
    const Element unit_mean = is_centered ? ComputeMean(units) : Element();
    const double result_factor = 1 / std::sqrt(pattern.factor);
    // Taking the operand's mean for zero moves the result by at most this.
    const double mean_error =
        is_centered ? 2 * result_factor * max_mean * std::sqrt(length) / min_norm : 0;
    Elements results;
    for (const Element& unit : units) {
      Element& result =
          results.emplace_back(Combine({{result_factor, &unit}, {-result_factor, &unit_mean}}));
      result.row.rounding_error += mean_error;
      result.range = result.range.Widen(mean_error);
    }
    return results;
  }

  void AddOutputLayer(size_t node_index) {
    Interval hull;
    for (const Element& element : values_[node_index]) {
      hull = hull.Join(network_.output_ranges.emplace_back(Evaluate(element).range));
    }
    network_.output_factor = SelectFactor(hull.GetMagnitude());
    NetworkLayer& layer =
        network_.layers.emplace_back(NetworkLayer{node_index, forms_.GetUnitCount()});
    for (const Element& element : values_[node_index]) {
      AppendRow(element, network_.output_factor, layer);
    }
  }

  const Circuit& circuit_;
  WorkBudget& budget_;
  // Per node.
  std::vector<Elements> values_;
  UnitForms forms_;
  SparseAccumulator accumulator_{budget_};
  NeuralNetwork network_;
};

}  // namespace

size_t NeuralNetwork::GetMaxWidth() const {
  return std::ranges::max_element(layers, {}, &NetworkLayer::GetWidth)->GetWidth();
}

std::optional<NeuralNetwork> ExtractNetwork(const Circuit& circuit, WorkBudget& budget) {
  const auto is_activation = [&](const CircuitNode& node) {
    return IsKink(node.operation) || MatchGelu(circuit, node) || MatchNormalization(circuit, node);
  };
  if (circuit.input_count != 1 || circuit.outputs.size() != 1 ||
      std::ranges::none_of(circuit.nodes, is_activation)) {
    return std::nullopt;
  }
  return NetworkExtractor(circuit, budget).Run();
}

}  // namespace keylease::compiler
