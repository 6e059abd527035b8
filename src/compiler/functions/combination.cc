#include "compiler/functions/combination.h"

#include <algorithm>

namespace keylease::compiler {
namespace {

// Of a function's magnitude. One that is this close to a line is taken for that line.
constexpr double kLinearityTolerance = 0x1p-45;
constexpr uint64_t kWorkPerTerm = 200;
constexpr Interval kOne = {1, 1};

bool IsPoint(const Interval& interval) { return interval.minimum == interval.maximum; }

// These two keep exact results exact, so that a weight of 1 is still recognized.
Interval AddNumbers(const Interval& left, const Interval& right) {
  const Interval sum = left + right;
  const bool is_exact = IsPoint(left) && IsPoint(right) &&
                        sum.minimum - left.minimum == right.minimum &&
                        sum.minimum - right.minimum == left.minimum;
  return is_exact || left == Interval() || right == Interval() ? sum : RoundOutward(sum);
}

Interval MultiplyNumbers(const Interval& left, const Interval& right) {
  const Interval product = left * right;
  const bool is_exact = IsPoint(left) && IsPoint(right) &&
                        std::fma(left.minimum, right.minimum, -product.minimum) == 0;
  return is_exact || left == kOne || right == kOne ? product : RoundOutward(product);
}

}  // namespace

Combination Combination::MakeConstant(double value) const {
  return {{{{weights.begin()->first.root}, {}}}, Interval::FromPoint(value)};
}

bool Combination::IsConstant() const {
  return weights.size() == 1 && weights.begin()->second == Interval();
}

std::optional<size_t> Combination::GetOnlyRoot() const {
  const size_t root = weights.begin()->first.root;
  return root == weights.rbegin()->first.root ? std::optional(root) : std::nullopt;
}

Combination operator+(Combination left, const Combination& right) {
  for (const auto& [atom, weight] : right.weights) {
    left.weights[atom] = AddNumbers(left.weights[atom], weight);
  }
  std::erase_if(left.weights, [](const auto& term) { return term.second == Interval(); });
  if (left.weights.empty()) left.weights = right.MakeConstant(0).weights;
  left.constant = AddNumbers(left.constant, right.constant);
  return left;
}

Combination operator*(Combination value, const Interval& factor) {
  if (factor == Interval()) return value.MakeConstant(0);
  for (auto& [atom, weight] : value.weights) weight = MultiplyNumbers(weight, factor);
  value.constant = MultiplyNumbers(value.constant, factor);
  return value;
}

Combination operator-(const Combination& left, const Combination& right) {
  return left + right * Interval::FromPoint(-1);
}

bool HaveSameRoot(const Combination& left, const Combination& right) {
  return left.GetOnlyRoot() && left.GetOnlyRoot() == right.GetOnlyRoot();
}

bool CombinationAlgebra::IsPolynomial(const Combination& value) const {
  return std::ranges::all_of(
      value.weights, [&](const auto& term) { return pool_.IsPolynomial(term.first.function); });
}

ExpressionId CombinationAlgebra::GetExpression(const Combination& value) {
  std::optional<ExpressionId> sum;
  for (const auto& [atom, weight] : value.weights) {
    ExpressionId term = atom.function;
    const Interval addend = sum ? Interval() : value.constant;
    if (weight != kOne || addend != Interval()) {
      term = pool_.AddStep({Operation::kAffine, term, kVariable, weight, addend});
    }
    sum = sum ? pool_.AddStep({Operation::kAdd, *sum, term}) : term;
  }
  return *sum;
}

FunctionImage CombinationAlgebra::GetImage(const Atom& atom) {
  return ComputeImage(pool_.MakeFunction(atom.function), fused_.graph.JoinValues(atom.root),
                      fused_.budget);
}

Interval CombinationAlgebra::GetRange(const Combination& value) {
  return GetImage({*value.GetOnlyRoot(), GetExpression(value)}).values.range;
}

std::vector<Interval> CombinationAlgebra::ListElementRanges(const Combination& value) {
  std::vector ranges(fused_.circuit.nodes[value.weights.begin()->first.root].length,
                     value.constant);
  for (const auto& [atom, weight] : value.weights) {
    std::optional<Interval> image;
    if (atom.function != kVariable) image = GetImage(atom).values.range;
    for (size_t element = 0; element < ranges.size(); ++element) {
      const Interval term = image.value_or(fused_.graph.GetValues(atom.root, element).range);
      ranges[element] = AddNumbers(ranges[element], MultiplyNumbers(term, weight));
    }
  }
  return ranges;
}

Combination CombinationAlgebra::Compose(ExpressionStep step, const Combination& left,
                                        const Combination& right) {
  step.left = GetExpression(left);
  step.right = GetExpression(right);
  const Atom atom{*left.GetOnlyRoot(), pool_.AddStep(step)};
  // Any function of a binary input is linear, and so is a kink that the range does not include.
  const FunctionImage image = GetImage(atom);
  const double tolerance = kLinearityTolerance * image.values.range.GetMagnitude();
  if (!std::isfinite(tolerance)) return {{{atom, kOne}}};
  if (image.values.range.GetRadius() <= tolerance) return {{{{atom.root}, {}}}, image.values.range};
  if (image.residual.GetRadius() > tolerance) return {{{atom, kOne}}};
  return {{{{atom.root}, Interval::FromPoint(image.slope)}}, image.residual};
}

std::optional<Combination> CombinationAlgebra::CompareOnLattice(Operation operation,
                                                                const Combination& left,
                                                                const Combination& right,
                                                                bool admits_tie) {
  if (!HaveSameRoot(left, right)) return std::nullopt;
  const ValueSet arguments = fused_.graph.JoinValues(*left.GetOnlyRoot());
  if (!arguments.IsTabulable()) return std::nullopt;
  const UnivariateFunction function =
      pool_.MakeFunction(pool_.AddStep({operation, GetExpression(left), GetExpression(right)}));
  const double tie_tolerance = admits_tie ? kRelativeTieTolerance : 0;
  for (size_t index = 0; index <= arguments.lattice->step_count; ++index) {
    if (!IsPoint(function.Enclose(arguments.lattice->EnclosePoint(index), tie_tolerance).value)) {
      return std::nullopt;
    }
  }
  return Compose({operation}, left, right);
}

Combination CombinationAlgebra::Multiply(const Combination& left, const Combination& right) {
  if (left.IsConstant()) return right * left.constant;
  if (right.IsConstant()) return left * right.constant;
  if (HaveSameRoot(left, right)) return Compose({Operation::kMultiply}, left, right);
  return Combination::FromNode(
      fused_.AddOperation(Operation::kMultiply, {GetNode(left), GetNode(right)}));
}

Combination CombinationAlgebra::AddStep(const Combination& value, double gap) {
  const ExpressionId step =
      pool_.AddStep({Operation::kGreater, kVariable, GetExpression(value.MakeConstant(0))});
  return Combination::FromNode(fused_.AddFunction(GetNode(value), pool_.MakeFunction(step), gap));
}

size_t CombinationAlgebra::GetNode(const Atom& atom) {
  if (atom.function == kVariable) return atom.root;
  if (const auto found = atom_nodes_.find(atom); found != atom_nodes_.end()) return found->second;
  if (!pool_.IsPolynomial(atom.function)) {
    return atom_nodes_[atom] = fused_.AddFunction(atom.root, pool_.MakeFunction(atom.function));
  }
  const ExpressionStep step = pool_.GetStep(atom.function);
  const size_t left = GetNode(Atom{atom.root, step.left});
  return atom_nodes_[atom] =
             step.operation == Operation::kAffine
                 ? GetNode(Combination{{{{left}, step.factor}}, step.addend})
                 : fused_.AddOperation(step.operation,
                                       {left, GetNode(Atom{atom.root, step.right})});
}

Combination CombinationAlgebra::JoinFunctions(const Combination& value) {
  Combination result{.constant = value.constant};
  std::map<size_t, Combination> functions_by_root;
  for (const auto& [atom, weight] : value.weights) {
    const bool is_joined = !pool_.IsPolynomial(atom.function) && !atom_nodes_.contains(atom);
    (is_joined ? functions_by_root[atom.root] : result).weights[atom] = weight;
  }
  for (const auto& [root, sum] : functions_by_root) {
    result = result +
             (sum.weights.size() == 1 ? sum : Combination{{{{root, GetExpression(sum)}, kOne}}});
  }
  return result;
}

size_t CombinationAlgebra::GetNode(const Combination& value) {
  fused_.budget.Charge(kWorkPerTerm * value.weights.size());
  if (const auto found = nodes_.find(value); found != nodes_.end()) return found->second;
  std::optional<size_t> sum;
  for (const auto& [atom, weight] : JoinFunctions(value).weights) {
    size_t term = GetNode(atom);
    if (weight != kOne) {
      term = fused_.AddOperation(Operation::kMultiply, {term}, {weight.GetCenter()},
                                 {.weight = 2 * weight.GetRadius()});
    }
    sum = sum ? fused_.AddOperation(Operation::kAdd, {*sum, term}) : term;
  }
  if (value.constant != Interval()) {
    sum = fused_.AddOperation(Operation::kAdd, {*sum}, {value.constant.GetCenter()},
                              {.constant = 2 * value.constant.GetRadius()});
  }
  return nodes_[value] = *sum;
}

size_t CombinationAlgebra::AddOutputNode(const Combination& value, bool may_fuse) {
  // Only a function that is itself an output can be evaluated in lanes.
  if (may_fuse && value.weights.size() == 1 && !IsPolynomial(value) &&
      !atom_nodes_.contains(value.weights.begin()->first)) {
    return fused_.AddFunction(*value.GetOnlyRoot(), pool_.MakeFunction(GetExpression(value)));
  }
  return fused_.AddCopy(GetNode(value));
}

}  // namespace keylease::compiler
