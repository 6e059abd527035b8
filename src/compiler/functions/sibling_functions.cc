#include "compiler/functions/sibling_functions.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "compiler/frontend/reference.h"
#include "compiler/functions/element_polynomial.h"
#include "compiler/functions/final_steps.h"

namespace keylease::compiler {
namespace {

using enum Operation;

// Of std::log, with a margin.
constexpr double kLogRelativeError = 0x1p-50;

// An operation with its constant or exponent.
using Step = std::pair<Operation, double>;

// Consecutive operations on one element, of which the first and the last are functions. It computes
// steps(factor * root + shift) + offset.
struct Chain {
  size_t root = 0;
  size_t last = 0;
  double factor = 1;
  // These two are rounded logarithms.
  double shift = 0;
  double offset = 0;
};

// Chains with equal counts of functions before them do not depend on each other.
using Groups = std::map<std::pair<size_t, std::vector<Step>>, std::vector<Chain>>;

ElementPolynomial MakeLogarithm(double value) {
  return MakeConstant({value, kLogRelativeError * std::abs(value)});
}

bool IsScalarStep(const CircuitNode& node) {
  return node.length == 1 && node.operands.size() == 1 && !node.is_complex && !node.is_per_batch &&
         IsElementWise(node.operation);
}

bool IsSmoothFunction(const CircuitNode& node) {
  constexpr std::array kFunctions = {kExp, kInverse, kLog, kSigmoid, kSqrt, kTanh};
  return IsScalarStep(node) &&
         (std::ranges::count(kFunctions, node.operation) > 0 ||
          (node.operation == kPower && node.exponent != std::floor(node.exponent)));
}

bool IsAffineStep(const CircuitNode& node) {
  return IsScalarStep(node) &&
         (node.operation == kAdd || node.operation == kSubtract || node.operation == kMultiply);
}

class SiblingJoiner {
 public:
  explicit SiblingJoiner(const Circuit& circuit)
      : circuit_(circuit),
        nodes_(circuit.nodes),
        users_(nodes_.size()),
        depths_(nodes_.size()),
        is_replaced_(nodes_.size()),
        indices_(nodes_.size()),
        polynomials_(nodes_.size()),
        builder_(circuit) {
    const std::vector<bool> is_used = ListUsedNodes(circuit);
    for (const size_t output : circuit.outputs) users_[output].push_back(SIZE_MAX);
    for (size_t index = circuit.input_count; index < nodes_.size(); ++index) {
      is_replaced_[index] = !is_used[index];
      for (const size_t operand : nodes_[index].operands) {
        if (is_used[index]) users_[operand].push_back(index);
      }
    }
  }

  std::optional<Circuit> Run(const CompileOptions& options) && {
    FindChains();
    if (groups_.empty()) return std::nullopt;
    NormalizeLogarithms(options);
    auto group = groups_.begin();
    for (size_t depth = 0; depth <= std::ranges::max(depths_); ++depth) {
      for (; group != groups_.end() && group->first.first == depth; ++group) {
        AddGroup(group->first.second, group->second);
      }
      for (size_t index = 0; index < nodes_.size(); ++index) {
        if (depths_[index] == depth && !is_replaced_[index]) CopyNode(index);
      }
    }
    Circuit& joined = builder_.GetCircuit();
    for (const size_t output : circuit_.outputs) joined.outputs.push_back(AddOutput(output));
    return RemoveUnusedNodes(std::move(joined));
  }

 private:
  // A function of another function of the same element is cheaper when the two are fused.
  bool StartsChain(size_t index) const {
    if (!IsSmoothFunction(nodes_[index]) || is_replaced_[index]) return false;
    do {
      index = nodes_[index].operands[0];
    } while (IsAffineStep(nodes_[index]));
    return GetTraits(nodes_[index].operation).is_exact && !nodes_[index].is_complex;
  }

  size_t FindLastFunction(size_t index) const {
    size_t last = index;
    while (users_[index].size() == 1 && users_[index][0] != SIZE_MAX) {
      index = users_[index][0];
      if (IsSmoothFunction(nodes_[index])) {
        last = index;
      } else if (!IsAffineStep(nodes_[index])) {
        break;
      }
    }
    return last;
  }

  // c exp(x) is ±exp(x + log |c|), so chains that differ only in c get equal steps.
  std::vector<Step> ListSteps(size_t first, Chain& chain) const {
    std::vector<Step> steps;
    for (size_t index = chain.last; index != chain.root; index = nodes_[index].operands[0]) {
      const CircuitNode& node = nodes_[index];
      steps.emplace_back(node.operation, IsAffineStep(node) ? node.constants[0] : node.exponent);
    }
    std::ranges::reverse(steps);
    if (nodes_[first].operation == kExp && steps.size() > 1 && steps[1].first == kMultiply &&
        steps[1].second != 0) {
      chain.shift = std::log(std::abs(steps[1].second));
      steps[1].second = std::copysign(1.0, steps[1].second);
    }
    return steps;
  }

  void FindChains() {
    for (size_t index = circuit_.input_count; index < nodes_.size(); ++index) {
      for (const size_t operand : nodes_[index].operands) {
        depths_[index] = std::max(depths_[index], depths_[operand]);
      }
      if (!StartsChain(index)) continue;
      Chain chain{.root = nodes_[index].operands[0], .last = FindLastFunction(index)};
      std::vector<Step> steps = ListSteps(index, chain);
      groups_[{++depths_[index], std::move(steps)}].push_back(chain);
    }
    std::erase_if(groups_, [](const auto& group) { return group.second.size() < 2; });
  }

  // log(x) is log(x / m) + log(m), so arguments of any magnitudes share a narrow domain.
  void NormalizeLogarithms(const CompileOptions& options) {
    Circuit arguments = circuit_;
    arguments.outputs.clear();
    std::vector<Chain*> logarithms;
    for (auto& [key, chains] : groups_) {
      if (key.second != std::vector<Step>{{kLog, 0}}) continue;
      for (Chain& chain : chains) {
        logarithms.push_back(&chain);
        arguments.outputs.push_back(chain.root);
      }
    }
    if (logarithms.empty()) return;
    const std::vector<std::vector<Interval>> ranges = ProveOutputRanges(arguments, options);
    for (size_t index = 0; index < ranges.size(); ++index) {
      const double factor = 1 / ranges[index][0].maximum;
      if (!std::isnormal(factor) || factor < 0) continue;
      logarithms[index]->factor = factor;
      logarithms[index]->offset = -std::log(factor);
    }
  }

  // Also records the node's polynomial, from which a group or an output may compute it instead.
  void CopyNode(size_t index) {
    CircuitNode node = nodes_[index];
    std::vector<const ElementPolynomial*> operands;
    bool is_expandable = node.length == 1 && !node.is_complex && !node.is_per_batch;
    for (size_t& operand : node.operands) {
      operands.push_back(&polynomials_[operand]);
      is_expandable &= !nodes_[operand].is_complex;
      operand = indices_[operand];
    }
    std::optional<ElementPolynomial> polynomial;
    if (is_expandable && !operands.empty())
      polynomial = ExpandNode(node, operands, node.operands[0]);
    indices_[index] = builder_.AddNode(std::move(node));
    polynomials_[index] = polynomial.value_or(MakeVariable({indices_[index]}));
  }

  void AddGroup(std::span<const Step> steps, std::span<const Chain> chains) {
    const CircuitNode& source = nodes_[chains[0].last];
    std::vector<ElementPolynomial> arguments;
    for (const Chain& chain : chains) {
      arguments.push_back(AddPolynomials(
          MultiplyPolynomials(polynomials_[chain.root], MakeConstant({chain.factor})),
          MakeLogarithm(chain.shift)));
    }
    size_t value = AddPolynomialVector(source, std::move(arguments), builder_);
    for (const auto& [operation, number] : steps) {
      value = builder_.AddOperation(source, operation, {value}, chains.size());
      CircuitNode& node = builder_.GetCircuit().nodes[value];
      if (GetTraits(operation).is_exact) {
        node.constants.assign(chains.size(), number);
      } else {
        node.exponent = number;
      }
    }
    group_values_.push_back(value);
    for (uint32_t element = 0; element < chains.size(); ++element) {
      const Chain& chain = chains[element];
      polynomials_[chain.last] =
          AddPolynomials(MakeVariable({value, element}), MakeLogarithm(chain.offset));
      indices_[chain.last] =
          AddPolynomialVector(nodes_[chain.last], {polynomials_[chain.last]}, builder_);
      for (size_t index = chain.last; index != chain.root; index = nodes_[index].operands[0]) {
        is_replaced_[index] = true;
      }
    }
  }

  // A choice among a group's results takes one product as a dot product, however deep its nesting.
  size_t AddOutput(size_t index) {
    std::optional<size_t> result;
    for (auto value = group_values_.rbegin(); !result && value != group_values_.rend(); ++value) {
      result = AddDotProduct(nodes_[index], polynomials_[index], *value, builder_);
    }
    return result.value_or(indices_[index]);
  }

  const Circuit& circuit_;
  const std::vector<CircuitNode>& nodes_;
  // These five are per node of `circuit_`. An output has the user SIZE_MAX.
  std::vector<std::vector<size_t>> users_;
  // The most chains on a path from an input, one that it is part of included.
  std::vector<size_t> depths_;
  // Whether it is unused, or part of a joined chain.
  std::vector<bool> is_replaced_;
  std::vector<size_t> indices_;
  // In the nodes of the new circuit.
  std::vector<ElementPolynomial> polynomials_;
  Groups groups_;
  std::vector<size_t> group_values_;
  CircuitBuilder builder_;
};

}  // namespace

std::optional<Circuit> JoinSiblingFunctions(const Circuit& circuit, const CompileOptions& options) {
  return SiblingJoiner(circuit).Run(options);
}

}  // namespace keylease::compiler
