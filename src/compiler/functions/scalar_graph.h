// A circuit as operations on single elements, with what is known of each element's exact value.
//
// Ranges are the intersection of intervals and affine forms (zonotopes). The forms keep what the
// operands of a sum have in common, and so stay tight through the layers of a network.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compiler/frontend/circuit.h"
#include "compiler/functions/lattice.h"
#include "compiler/functions/univariate.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

using ScalarId = uint32_t;

struct WeightedScalar {
  ScalarId id = 0;
  double weight = 1;
};

// center + the sum of each weight times an unknown in [-1, 1], give or take `remainder`. An unknown
// has the identifier of the scalar that introduced it.
struct AffineForm {
  double center = 0;
  std::vector<WeightedScalar> terms;
  double remainder = 0;

  double GetRadius() const;
};

// The values of an element, or of all elements of a node.
struct ValueSet {
  Interval range;
  std::optional<Lattice> lattice;

  bool IsTabulable() const;
  auto operator<=>(const ValueSet&) const = default;
};

// What a function gives for a set of arguments: also `slope` times the argument plus `residual`.
struct FunctionImage {
  ValueSet values;
  double slope = 0;
  Interval residual;
};

FunctionImage ComputeImage(const UnivariateFunction& function, const ValueSet& arguments,
                           WorkBudget& budget);

enum class ScalarKind {
  // An input, or a value that depends on its operand at most by the weight, such as a batch's sum.
  kOpaque,
  kSum,
  kProduct,
  kFunction,
};

struct Scalar {
  ScalarKind kind = ScalarKind::kOpaque;
  std::vector<WeightedScalar> operands;
  double constant = 0;
  // kFunction: the index of its FunctionSite.
  size_t site_index = 0;
  // Bounds what the rounding of the weights and the constant changes.
  double rounding_error = 0;
  // Otherwise the range is the diameter of a disc in the complex plane.
  bool is_real = true;
  ValueSet values;
  AffineForm form;
};

// Bounds the distance of a node's weights and constants from the exact ones.
struct ConstantErrors {
  double weight = 0;
  double constant = 0;

  auto operator<=>(const ConstantErrors&) const = default;
};

class ScalarGraph {
 public:
  explicit ScalarGraph(WorkBudget& budget) : budget_(budget) {}

  // These two append the last node of `circuit`. This one takes any exact operation but chebyshev.
  void AddExactNode(const Circuit& circuit, const ConstantErrors& errors);
  void AddFunctionNode(const Circuit& circuit, size_t site_index,
                       std::span<const FunctionImage> images);

  // In topological order.
  const std::vector<Scalar>& GetScalars() const { return scalars_; }
  const std::vector<ScalarId>& GetElements(size_t node_index) const { return nodes_[node_index]; }
  const ValueSet& GetValues(size_t node_index, size_t element) const {
    return scalars_[nodes_[node_index][element]].values;
  }
  // Of all elements.
  ValueSet JoinValues(size_t node_index) const;
  bool IsReal(size_t node_index) const;

 private:
  // Adds a new unknown of magnitude `radius` to the scalar's form, and narrows its range by it.
  ScalarId AddScalar(Scalar scalar, double radius = 0);
  ScalarId AddInput(const CircuitNode& input, size_t element);
  ScalarId AddSum(std::vector<WeightedScalar> operands, double constant = 0,
                  const ConstantErrors& errors = {});
  ScalarId AddProduct(ScalarId left, ScalarId right);
  ScalarId AddOpaque(ScalarId operand, const Interval& factor);
  ScalarId AddElement(const Circuit& circuit, size_t element);
  std::vector<ScalarId> AddWindowSums(const std::vector<ScalarId>& elements, size_t window);
  AffineForm CombineForms(std::span<const WeightedScalar> operands, double constant);

  WorkBudget& budget_;
  std::vector<Scalar> scalars_;
  // Per circuit node.
  std::vector<std::vector<ScalarId>> nodes_;
  // The terms that CombineForms has read.
  uint64_t form_term_count_ = 0;
  // By unknown, and zero between the calls of CombineForms.
  std::vector<double> weight_sums_;
};

}  // namespace keylease::compiler
