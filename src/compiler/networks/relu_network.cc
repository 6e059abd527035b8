#include "compiler/networks/relu_network.h"

#include <algorithm>
#include <cmath>

#include "compiler/analysis/chebyshev.h"
#include "compiler/frontend/reference.h"
#include "compiler/passes/linear_map.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMaxUnitCount = 4096;
// Keeps the factor of a nearly constant unit finite.
constexpr double kMinMagnitude = 0x1p-100;

void AddMultiple(double factor, const UnitRow& addend, UnitRow& sum) {
  AddScaledVector(factor, addend.weights, sum.weights);
  sum.bias += factor * addend.bias;
  sum.rounding_error +=
      std::abs(factor) * (addend.rounding_error * (1 + kUnitSumError) +
                          kUnitSumError * (addend.SumWeightMagnitudes() + std::abs(addend.bias)));
}

UnitRow MakeUnitMultiple(size_t unit, double factor) {
  UnitRow row{std::vector<double>(unit + 1)};
  row.weights.back() = factor;
  return row;
}

// The exact value is `center` plus each coefficient times an unknown in [-1, 1], and within
// `range`. Each unit introduces the unknown with its index.
struct UnitForm {
  double center = 0;
  std::vector<double> coefficients;
  Interval range;
};

class NetworkExtractor {
 public:
  NetworkExtractor(const Circuit& circuit, WorkBudget& budget)
      : circuit_(circuit), budget_(budget), values_(circuit.nodes.size()) {}

  std::optional<ReluNetwork> Run() && {
    const std::vector<bool> is_used = ListUsedNodes(circuit_);
    for (size_t index = 0; index < circuit_.nodes.size(); ++index) {
      if (!is_used[index]) continue;
      const CircuitNode& node = circuit_.nodes[index];
      if (node.is_complex || node.is_per_batch || node.length > kMaxLayerWidth ||
          node.inherited_error || !TryAddNode(index) || forms_.size() > kMaxUnitCount ||
          budget_.IsExhausted()) {
        return std::nullopt;
      }
    }
    if (network_.layers.empty()) return std::nullopt;
    AddOutputLayer(circuit_.outputs.front());
    if (!is_in_range_) return std::nullopt;
    return std::move(network_);
  }

 private:
  bool TryAddNode(size_t index) {
    const CircuitNode& node = circuit_.nodes[index];
    std::vector<UnitRow>& rows = values_[index];
    rows.resize(node.length);
    if (node.operation == Operation::kInput) {
      AddInput(node, rows);
      return true;
    }
    const std::vector<UnitRow>& operand = values_[node.operands[0]];
    if (IsKink(node.operation)) {
      AddKink(index, rows);
      return true;
    }
    if (node.operands.size() == 2) {
      const bool is_sum = node.operation == Operation::kAdd;
      if (!is_sum && node.operation != Operation::kSubtract) return false;
      for (size_t element = 0; element < node.length; ++element) {
        AddMultiple(1, operand[element], rows[element]);
        AddMultiple(is_sum ? 1 : -1, values_[node.operands[1]][element], rows[element]);
      }
      return true;
    }
    const std::optional<LinearMap> map = GetLinearMap(node, operand.size());
    if (!map) return false;
    budget_.Charge(map->entries.size() * forms_.size());
    for (size_t element = 0; element < node.length; ++element) {
      AddMultiple(1, {.bias = map->bias[element]}, rows[element]);
    }
    for (const MatrixEntry& entry : map->entries) {
      AddMultiple(entry.value, operand[entry.column], rows[entry.row]);
    }
    return true;
  }

  // max(x, y) = y + relu(x - y), and min(x, y) = x - relu(x - y). For abs, y is -x.
  void AddKink(size_t index, std::vector<UnitRow>& rows) {
    const CircuitNode& node = circuit_.nodes[index];
    const std::vector<UnitRow>& left = values_[node.operands[0]];
    if (node.operation == Operation::kRelu) return AddHiddenLayer(index, left, rows);
    std::vector<UnitRow> right(node.length);
    std::vector<UnitRow> differences(node.length);
    for (size_t element = 0; element < node.length; ++element) {
      if (node.operation == Operation::kAbs) {
        AddMultiple(-1, left[element], right[element]);
      } else {
        right[element] = node.operands.size() == 2 ? values_[node.operands[1]][element]
                                                   : UnitRow{.bias = node.constants[element]};
      }
      AddMultiple(1, left[element], differences[element]);
      AddMultiple(-1, right[element], differences[element]);
    }
    std::vector<UnitRow> relus(node.length);
    AddHiddenLayer(index, differences, relus);
    const bool is_minimum = node.operation == Operation::kMinimum;
    for (size_t element = 0; element < node.length; ++element) {
      AddMultiple(1, is_minimum ? left[element] : right[element], rows[element]);
      AddMultiple(is_minimum ? -1 : 1, relus[element], rows[element]);
    }
  }

  void AddUnit(UnitForm form, double radius) {
    form.coefficients.resize(forms_.size());
    form.coefficients.push_back(radius + kUnitSumError);
    forms_.push_back(std::move(form));
  }

  void AddInput(const CircuitNode& input, std::vector<UnitRow>& rows) {
    for (size_t element = 0; element < input.length; ++element) {
      const Interval range{input.minimum[element], input.maximum[element]};
      const double factor =
          std::ldexp(1, -1 - std::ilogb(std::max(range.GetMagnitude(), kMinMagnitude)));
      network_.packing_factors.push_back(factor);
      rows[element] = MakeUnitMultiple(element, 1 / factor);
      AddUnit({factor * range.GetCenter(), {}, range * factor}, factor * range.GetRadius());
    }
  }

  // Also returns what the form leaves out.
  std::pair<UnitForm, double> EvaluateRow(const UnitRow& row) {
    budget_.Charge(row.weights.size() * forms_.size() / 4);
    UnitForm form{row.bias, {}, Interval::FromPoint(row.bias)};
    double magnitude_sum = std::abs(row.bias);
    for (size_t unit = 0; unit < row.weights.size(); ++unit) {
      const double weight = row.weights[unit];
      if (weight == 0) continue;
      const UnitForm& operand = forms_[unit];
      form.center += weight * operand.center;
      AddScaledVector(weight, operand.coefficients, form.coefficients);
      form.range = form.range + operand.range * weight;
      magnitude_sum +=
          std::abs(weight) * (1 + std::abs(operand.center) + SumMagnitudes(operand.coefficients));
    }
    const double remainder = row.rounding_error + 2 * kUnitSumError * magnitude_sum;
    form.range =
        form.range
            .Intersect(Interval::FromPoint(form.center).Widen(SumMagnitudes(form.coefficients)))
            .Widen(remainder);
    is_in_range_ &= magnitude_sum <= kMaxNumber;
    return {std::move(form), remainder};
  }

  static double SelectFactor(const Interval& range) {
    return std::max(range.GetMagnitude(), kMinMagnitude) / kMaxUnitMagnitude * (1 + kUnitSumError);
  }

  static void AppendRow(const UnitRow& row, double factor, NetworkLayer& layer) {
    UnitRow& scaled = layer.rows.emplace_back(UnitRow{std::vector<double>(layer.first_unit)});
    AddMultiple(1 / factor, row, scaled);
  }

  // On [l, u] with l < 0 < u, the ReLU is s x + c (1 + e), with s = u / (u - l), c = -s l / 2 and
  // e in [-1, 1].
  void AddHiddenLayer(size_t node_index, const std::vector<UnitRow>& arguments,
                      std::vector<UnitRow>& rows) {
    NetworkLayer layer{node_index, forms_.size()};
    for (size_t element = 0; element < arguments.size(); ++element) {
      const auto [argument, remainder] = EvaluateRow(arguments[element]);
      const auto [minimum, maximum] = argument.range;
      if (!(maximum > 0)) continue;
      const double factor = SelectFactor(argument.range);
      AppendRow(arguments[element], factor, layer);
      rows[element] = MakeUnitMultiple(forms_.size(), factor);
      const double slope = minimum < 0 ? maximum / (maximum - minimum) : 1;
      const double offset = std::max(-slope * minimum / 2, 0.0);
      UnitForm form{(slope * argument.center + offset) / factor,
                    {},
                    Interval{std::max(minimum, 0.0), maximum} * (1 / factor)};
      AddScaledVector(slope / factor, argument.coefficients, form.coefficients);
      AddUnit(std::move(form), (offset + 2 * remainder) / factor);
    }
    if (!layer.rows.empty()) network_.layers.push_back(std::move(layer));
  }

  void AddOutputLayer(size_t node_index) {
    Interval hull;
    for (const UnitRow& row : values_[node_index]) {
      hull = hull.Join(network_.output_ranges.emplace_back(EvaluateRow(row).first.range));
    }
    network_.output_factor = SelectFactor(hull);
    NetworkLayer& layer = network_.layers.emplace_back(NetworkLayer{node_index, forms_.size()});
    for (const UnitRow& row : values_[node_index]) AppendRow(row, network_.output_factor, layer);
  }

  const Circuit& circuit_;
  WorkBudget& budget_;
  // Per node and element.
  std::vector<std::vector<UnitRow>> values_;
  // Per unit.
  std::vector<UnitForm> forms_;
  ReluNetwork network_;
  bool is_in_range_ = true;
};

}  // namespace

void AddScaledVector(double factor, std::span<const double> addend, std::vector<double>& sum) {
  if (factor == 0) return;
  sum.resize(std::max(sum.size(), addend.size()));
  for (size_t index = 0; index < addend.size(); ++index) sum[index] += factor * addend[index];
}

double UnitRow::SumWeightMagnitudes() const { return SumMagnitudes(weights); }

size_t ReluNetwork::GetMaxWidth() const {
  return std::ranges::max_element(layers, {}, &NetworkLayer::GetWidth)->GetWidth();
}

std::optional<ReluNetwork> ExtractReluNetwork(const Circuit& circuit, WorkBudget& budget) {
  if (circuit.input_count != 1 || circuit.outputs.size() != 1 ||
      std::ranges::none_of(circuit.nodes, IsKink, &CircuitNode::operation)) {
    return std::nullopt;
  }
  return NetworkExtractor(circuit, budget).Run();
}

}  // namespace keylease::compiler
