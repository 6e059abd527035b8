#include "compiler/functions/fused_circuit.h"

#include <memory>

namespace keylease::compiler {

void FusedCircuit::Clear() {
  const FusionScope fusion_scope = scope;
  WorkBudget& work_budget = budget;
  std::destroy_at(this);
  std::construct_at(this, fusion_scope, work_budget);
}

CircuitNode FusedCircuit::MakeNode(Operation operation, std::vector<size_t> operands) const {
  const CircuitNode& first = circuit.nodes[operands.front()];
  const bool is_complex = first.is_complex || circuit.nodes[operands.back()].is_complex;
  return {.name = node_name,
          .operation = operation,
          .operands = std::move(operands),
          .length = first.length,
          .is_complex = is_complex,
          .is_per_batch = first.is_per_batch};
}

size_t FusedCircuit::AddNode(CircuitNode node, const ConstantErrors& errors) {
  if (node.length == 1 && node.entries.size() <= 1 &&
      (node.operation == Operation::kAffine ||
       GetTraits(node.operation).shape == OperationShape::kBinary)) {
    std::vector<double> numbers = node.constants;
    for (const MatrixEntry& entry : node.entries) {
      numbers.insert(numbers.end(), {1.0 * entry.column, entry.value});
    }
    const auto [entry, is_new] = scalar_nodes_.try_emplace(
        {node.operation, node.operands, std::move(numbers), errors}, circuit.nodes.size());
    if (!is_new) return entry->second;
  }
  circuit.nodes.push_back(std::move(node));
  graph.AddExactNode(circuit, errors);
  return circuit.nodes.size() - 1;
}

size_t FusedCircuit::AddOperation(Operation operation, std::vector<size_t> operands,
                                  std::vector<double> constants, const ConstantErrors& errors) {
  CircuitNode node = MakeNode(operation, std::move(operands));
  node.constants = std::move(constants);
  if (node.constants.size() == 1) node.constants = std::vector(node.length, node.constants[0]);
  return AddNode(std::move(node), errors);
}

size_t FusedCircuit::AddCopy(size_t operand) {
  CircuitNode& copy = circuit.nodes.emplace_back(MakeNode(Operation::kMultiply, {operand}));
  copy.constants.assign(copy.length, 1);
  graph.AddExactNode(circuit, {});
  return circuit.nodes.size() - 1;
}

template <typename ImageFunction>
size_t FusedCircuit::AddSite(size_t operand, FunctionSite site,
                             const ImageFunction& compute_image) {
  std::vector<FunctionImage> images(circuit.nodes[operand].length);
  for (size_t element = 0; element < images.size() && !budget.IsExhausted(); ++element) {
    const ValueSet& arguments = graph.GetValues(operand, element);
    const bool is_repeated = element > 0 && arguments == graph.GetValues(operand, element - 1);
    images[element] = is_repeated ? images[element - 1] : compute_image(arguments);
  }
  site.node_index = circuit.nodes.size();
  circuit.nodes.push_back(MakeNode(Operation::kChebyshev, {operand}));
  graph.AddFunctionNode(circuit, sites.size(), images);
  site.results = graph.JoinValues(site.node_index).range;
  return sites.emplace_back(std::move(site)).node_index;
}

size_t FusedCircuit::AddFunction(size_t operand, const UnivariateFunction& function, double gap) {
  return AddSite(operand,
                 MakeFunctionSite(function, graph.JoinValues(operand), gap,
                                  scope != FusionScope::kAll, budget),
                 [&](const ValueSet& arguments) {
                   return gap > 0 ? FunctionImage{{{0, 1}, Lattice{0, 1, 1}}, 0, {0, 1}}
                                  : ComputeImage(function, arguments, budget);
                 });
}

size_t FusedCircuit::AddPolynomial(size_t operand, const CircuitNode& node) {
  const FunctionSite site = MakePolynomialSite(node, graph.JoinValues(operand), budget);
  const SeriesRange values(site.given_series.stages[0]);
  return AddSite(operand, site, [&](const ValueSet& arguments) {
    budget.Charge(values.EstimateWork() / 16);
    const Interval offsets = arguments.range + Interval::FromPoint(-site.domain.GetCenter());
    const Interval range = values.GetRange(RoundOutward(offsets * (1 / site.domain.GetRadius())))
                               .Widen(2 * site.given_series.error);
    return FunctionImage{{range}, 0, range};
  });
}

}  // namespace keylease::compiler
