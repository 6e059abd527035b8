// Values that are not yet nodes: sums of functions of single nodes. Keeping them in this form lets
// later operations join those functions.
#pragma once

#include <map>
#include <optional>

#include "compiler/functions/fused_circuit.h"

namespace keylease::compiler {

// An element-wise function of one node of the fused circuit, its root.
struct Atom {
  size_t root = 0;
  ExpressionId function = kVariable;

  auto operator<=>(const Atom&) const = default;
};

// The intervals enclose the exact weights and constant. There is always a term, for the shape.
struct Combination {
  std::map<Atom, Interval> weights;
  Interval constant;

  static Combination FromNode(size_t node_index) { return {{{{node_index}, {1, 1}}}}; }
  // With this one's shape.
  Combination MakeConstant(double value) const;
  bool IsConstant() const;
  // No value if the terms have several roots.
  std::optional<size_t> GetOnlyRoot() const;

  auto operator<=>(const Combination&) const = default;
};

Combination operator+(Combination left, const Combination& right);
Combination operator*(Combination value, const Interval& factor);
Combination operator-(const Combination& left, const Combination& right);
bool HaveSameRoot(const Combination& left, const Combination& right);

class CombinationAlgebra {
 public:
  explicit CombinationAlgebra(FusedCircuit& fused) : fused_(fused) {}

  // Adds the nodes that compute the value, unless they exist.
  size_t GetNode(const Combination& value);
  Combination MakeRoot(const Combination& value) { return Combination::FromNode(GetNode(value)); }
  // A node of its own. With `may_fuse`, a function takes the final weight and constant into itself.
  size_t AddOutputNode(const Combination& value, bool may_fuse);

  Combination Multiply(const Combination& left, const Combination& right);
  // `step` on two values of one root. A unary step takes the same value twice.
  Combination Compose(ExpressionStep step, const Combination& left, const Combination& right);
  // No value unless both have one root with a small lattice, on which each comparison is decided.
  std::optional<Combination> CompareOnLattice(Operation operation, const Combination& left,
                                              const Combination& right, bool admits_tie);
  // 0 below zero and 1 above, for a value that is not within `gap` of zero.
  Combination AddStep(const Combination& value, double gap);

  // For a value of one root, over all elements.
  Interval GetRange(const Combination& value);
  // For any value, per element. It takes the terms as independent, and adds no node.
  std::vector<Interval> ListElementRanges(const Combination& value);
  bool IsPolynomial(const Combination& value) const;

 private:
  // For a value of one root.
  ExpressionId GetExpression(const Combination& value);
  FunctionImage GetImage(const Atom& atom);
  size_t GetNode(const Atom& atom);
  // Joins the functions of each root that have no node yet.
  Combination JoinFunctions(const Combination& value);

  FusedCircuit& fused_;
  ExpressionPool pool_;
  std::map<Atom, size_t> atom_nodes_;
  std::map<Combination, size_t> nodes_;
};

}  // namespace keylease::compiler
