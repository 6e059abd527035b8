// A circuit of exact operations and function sites, which is analysed while it is built.
#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "compiler/functions/function_site.h"
#include "compiler/functions/scalar_graph.h"

namespace keylease::compiler {

enum class FusionScope {
  kAll,
  // abs, relu, minimum and maximum stay alone, where compositions reach any accuracy.
  kSmoothFunctions,
};

// Its methods return a node's index. A site's node has the operation chebyshev and no series yet.
class FusedCircuit {
 public:
  FusedCircuit(FusionScope fusion_scope, WorkBudget& work_budget)
      : scope(fusion_scope), budget(work_budget), graph(work_budget) {}

  // Removes every node and site.
  void Clear();
  // Takes the node as it is, or finds an equal one.
  size_t AddNode(CircuitNode node, const ConstantErrors& errors = {});
  // An element-wise operation on two nodes, or on one and `constants`.
  size_t AddOperation(Operation operation, std::vector<size_t> operands,
                      std::vector<double> constants = {}, const ConstantErrors& errors = {});
  // A new node with the operand's value.
  size_t AddCopy(size_t operand);
  // See FunctionSite for `gap`.
  size_t AddFunction(size_t operand, const UnivariateFunction& function, double gap = 0);
  // The polynomial or the Chebyshev series of `node`.
  size_t AddPolynomial(size_t operand, const CircuitNode& node);

  const FusionScope scope;
  WorkBudget& budget;
  Circuit circuit;
  ScalarGraph graph;
  std::vector<FunctionSite> sites;
  // The name of new nodes: that of the original node that they help to compute.
  std::string node_name;

 private:
  CircuitNode MakeNode(Operation operation, std::vector<size_t> operands) const;
  template <typename ImageFunction>
  size_t AddSite(size_t operand, FunctionSite site, const ImageFunction& compute_image);

  // Nodes of length 1 with at most one weight, by operation, operands, column and constants.
  std::map<std::tuple<Operation, std::vector<size_t>, std::vector<double>, ConstantErrors>, size_t>
      scalar_nodes_;
};

}  // namespace keylease::compiler
