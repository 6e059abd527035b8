#include "compiler/passes/lowering.h"

#include <bit>
#include <map>
#include <utility>

#include "base/identifiers.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/passes/polynomial_lowering.h"
#include "compiler/passes/sum_builder.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMaxGraphNodeCount = 8192;
// Ranges and diagonal weights together.
constexpr size_t kMaxGraphNumberCount = size_t{1} << 23;
constexpr size_t kMaxApproximationCount = 64;
constexpr int kMaxToleranceAdjustments = 6;

// A matrix product whose positions are still to be summed modulo `stride`. Products of one shape
// are added first, so that they share that sum's key switches and its rescale.
struct PartialProduct {
  NodeId node = 0;
  size_t stride = 0;
  bool is_paired = false;
};

// A sum that is not yet a graph node. Consecutive additions and scalar factors collect in one
// expression, so that its products share one relinearization and one rescale.
struct Expression {
  std::vector<Term> terms;
  // Empty, or one per position of a period.
  std::vector<double> constants;
  double folding_error = 0;
  // Only for a node whose one use is an addition.
  std::vector<PartialProduct> partial_products;

  static Expression FromNode(NodeId id) { return {{{1, id}}}; }
  bool IsScaledNode() const {
    return terms.size() == 1 && !terms[0].right && constants.empty() && folding_error == 0;
  }
};

void AddConstants(const std::vector<double>& addends, double factor, std::vector<double>& sums) {
  if (addends.empty()) return;
  std::vector<double> result(std::max(addends.size(), sums.size()));
  for (size_t position = 0; position < result.size(); ++position) {
    result[position] = (sums.empty() ? 0 : sums[position % sums.size()]) +
                       factor * addends[position % addends.size()];
  }
  sums = std::move(result);
}

// Multiplies the coefficient of `term` by a factor that has an error of its own.
void MultiplyCoefficient(double factor, double factor_error, Term& term) {
  const double product = term.coefficient * factor;
  const bool is_exact = std::abs(factor) == 1 || std::abs(term.coefficient) == 1;
  term.coefficient_error = term.coefficient_error * (std::abs(factor) + factor_error) +
                           factor_error * std::abs(term.coefficient) +
                           (is_exact ? 0 : kUnitRoundoff * std::abs(product) + kUnderflowError);
  term.coefficient = product;
}

void AddExpression(const Expression& addend, double factor, Expression& sum) {
  for (const Term& term : addend.terms)
    MultiplyCoefficient(factor, 0, sum.terms.emplace_back(term));
  if (addend.constants.empty() && addend.folding_error == 0) return;
  AddConstants(addend.constants, factor, sum.constants);
  sum.folding_error += std::abs(factor) * (addend.folding_error +
                                           kUnitRoundoff * GetMaxMagnitude(addend.constants)) +
                       kUnitRoundoff * GetMaxMagnitude(sum.constants) + kUnderflowError;
}

// `values` in the first positions of their period, and zero in the padding.
std::vector<double> PadConstants(std::vector<double> values) {
  if (IsUniform(values) && values.front() == 0) return {};
  values.resize(std::bit_ceil(values.size()));
  return values;
}

// With paired elements, the product plus its conjugate is the result.
std::vector<Diagonal> MakeDiagonals(const LinearMap& map, const DiagonalLayout& layout,
                                    size_t operand_period, size_t period, bool is_paired) {
  std::vector<Diagonal> diagonals(layout.offset_period, {.weights = {}});
  for (const MatrixEntry& entry : map.entries) {
    const size_t offset = (entry.column - entry.row) & (layout.offset_period - 1);
    Diagonal& diagonal = diagonals[offset];
    diagonal.offset = offset;
    diagonal.weights.resize(period);
    if (is_paired) diagonal.imaginary_weights.resize(period);
    const size_t position =
        layout.offset_period < operand_period ? (entry.column - offset) & (period - 1) : entry.row;
    if (entry.column < operand_period) {
      diagonal.weights[position] = is_paired ? entry.value / 2 : entry.value;
    } else {
      diagonal.imaginary_weights[position] = -entry.value / 2;
    }
  }
  std::erase_if(diagonals, [](const Diagonal& diagonal) { return diagonal.weights.empty(); });
  return diagonals;
}

class Lowering {
 public:
  Lowering(const FoldedCircuit& folded, const Layout& layout, double tolerance,
           ApproximationCache& approximations, WorkBudget& budget)
      : folded_(folded),
        circuit_(folded.circuit),
        tolerance_(tolerance),
        approximations_(approximations),
        budget_(budget) {
    static_cast<Layout&>(graph_) = layout;
    graph_.input_count = circuit_.input_count;
    graph_.allows_public_key = circuit_.allows_public_key;
    graph_.relative_snap_error = circuit_.relative_snap_error;
    graph_.max_chunk_count =
        (circuit_.max_records + layout.GetRecordsPerChunk() - 1) / layout.GetRecordsPerChunk();
  }

  absl::StatusOr<Graph> Run() && {
    for (source_ = 0; source_ < circuit_.input_count; ++source_) AddInput(circuit_.nodes[source_]);
    for (source_ = 0; source_ < circuit_.nodes.size(); ++source_) {
      const CircuitNode& node = circuit_.nodes[source_];
      expressions_.emplace_back();
      if (source_ >= circuit_.input_count && folded_.use_counts[source_] == 0) continue;
      const absl::Status status = LowerAndCheck(node);
      if (!status.ok()) return AddContext(status, "node " + QuoteText(node.name));
    }
    for (const size_t output : circuit_.outputs) {
      const CircuitNode& node = circuit_.nodes[output];
      graph_.outputs.push_back({GetNode(output), node.length, node.rounding_gap});
    }
    return std::move(graph_);
  }

 private:
  absl::Status LowerAndCheck(const CircuitNode& node) {
    KL_ASSIGN_OR_RETURN(expressions_[source_], LowerNode(node));
    const auto& outputs = circuit_.outputs;
    if (std::count(outputs.begin(), outputs.end(), source_) > 0 ||
        (folded_.use_counts[source_] > 1 && !expressions_[source_].IsScaledNode())) {
      GetNode(source_);
    }
    return CheckLimits();
  }

  absl::Status CheckLimits() {
    for (; checked_node_count_ < graph_.nodes.size(); ++checked_node_count_) {
      const GraphNode& node = graph_.nodes[checked_node_count_];
      number_count_ += node.ranges.size();
      budget_.Charge(node.EstimatePassWork() + kWorkPerRange * node.ranges.size() *
                                                   (1 + node.terms.size() + node.diagonals.size()));
      const double magnitude = node.magnitude + graph_.ideal_errors[checked_node_count_].GetTotal();
      if (!(magnitude <= kMaxNumber)) {
        return MakeCircuitError(
            "its values may reach {:.3g}, but the limit is {}; narrow the "
            "inputs' ranges",
            magnitude, kMaxNumber);
      }
    }
    KL_RETURN_IF_ERROR(budget_.Check());
    if (graph_.nodes.size() <= kMaxGraphNodeCount && number_count_ <= kMaxGraphNumberCount &&
        approximation_count_ <= kMaxApproximationCount) {
      return absl::OkStatus();
    }
    return MakeCircuitError(
        "the circuit up to here takes {} operations, {} padded weights and elements, and {} "
        "approximations, but the limits are {}, {} and {}; split the circuit",
        graph_.nodes.size(), number_count_, approximation_count_, kMaxGraphNodeCount,
        kMaxGraphNumberCount, kMaxApproximationCount);
  }

  NodeId AddNode(GraphNode node) { return graph_.AddNode(std::move(node), source_); }

  size_t GetDepth(const Term& term) const {
    const size_t depth = graph_.nodes[term.left].depth;
    return term.right ? std::max(depth, graph_.nodes[*term.right].depth) + 1 : depth;
  }

  // If the deepest term is not a product, the shallower terms get a rescale of their own. It brings
  // them to the scale of the deepest term without making the result deeper.
  void SeparateShallowTerms(std::vector<Term>& terms, size_t source) {
    size_t linear_depth = 0;
    size_t product_depth = 0;
    for (const Term& term : terms) {
      size_t& depth = term.right ? product_depth : linear_depth;
      depth = std::max(depth, GetDepth(term));
    }
    if (product_depth > linear_depth) return;
    const auto shallow = std::stable_partition(terms.begin(), terms.end(), [&](const Term& term) {
      return !term.right && GetDepth(term) == linear_depth;
    });
    if (shallow == terms.end()) return;
    GraphNode node{.terms = {shallow, terms.end()}, .forces_rescale = true};
    terms.erase(shallow, terms.end());
    terms.push_back({1, graph_.AddNode(std::move(node), source)});
  }

  NodeId AddSum(Expression expression, size_t source) {
    if (expression.IsScaledNode() && expression.terms[0].coefficient == 1 &&
        expression.terms[0].coefficient_error == 0) {
      return expression.terms[0].left;
    }
    SeparateShallowTerms(expression.terms, source);
    // Zero padding stays zero. With the constant, a product of centered values would be large
    // there.
    const GraphNode& first = graph_.nodes[expression.terms[0].left];
    if (const size_t size = expression.constants.size();
        size > 0 && size < first.period && first.GetRange(size).GetMagnitude() == 0) {
      expression.constants.resize(first.period);
    }
    GraphNode node{.terms = std::move(expression.terms),
                   .constants = std::move(expression.constants)};
    node.added_error.parts[kFloatingPoint] = expression.folding_error;
    return graph_.AddNode(std::move(node), source);
  }

  // The graph node of a circuit node.
  NodeId GetNode(size_t index) {
    const NodeId id = AddSum(std::move(expressions_[index]), index);
    expressions_[index] = Expression::FromNode(id);
    return id;
  }

  absl::StatusOr<Expression> LowerNode(const CircuitNode& node) {
    switch (node.operation) {
      case Operation::kInput:
        return Expression::FromNode(LowerInput());
      case Operation::kAdd:
      case Operation::kSubtract:
        return LowerAddition(node);
      case Operation::kMultiply:
        return LowerMultiplication(node);
      case Operation::kAffine:
      case Operation::kConvolve:
        return IsLongConvolution(node) ? LowerConvolution(node) : LowerMatrix(node);
      default:
        return LowerUnaryNode(node, GetNode(node.operands[0]));
    }
  }

  absl::StatusOr<Expression> LowerUnaryNode(const CircuitNode& node, NodeId operand) {
    const CircuitNode& argument = circuit_.nodes[node.operands[0]];
    switch (node.operation) {
      case Operation::kRotate:
        // In a padded vector, the elements that wrap around move by another offset than the rest.
        if (node.steps != 0 && node.length != graph_.nodes[operand].period) {
          return LowerMatrix(node);
        }
        return Expression::FromNode(sums_.AddRotation(operand, node.steps));
      case Operation::kSum:
        return LowerSum(node, operand, argument.length);
      case Operation::kSumRecords:
      case Operation::kMeanRecords:
        if (argument.is_per_batch) return Expression::FromNode(operand);
        return Expression::FromNode(sums_.AddBatchSum(
            operand,
            {circuit_.max_records, node.operation == Operation::kMeanRecords, HasArithmeticUse()}));
      case Operation::kRollingSum:
        return Expression::FromNode(sums_.AddRollingSum(operand, node.window));
      case Operation::kConjugate:
        return Expression::FromNode(
            node.is_complex ? AddNode({.kind = NodeKind::kConjugate, .terms = {{1, operand}}})
                            : operand);
      case Operation::kSwitchKey:
        return Expression::FromNode(AddNode(
            {.kind = NodeKind::kSwitchKey, .terms = {{1, operand}}, .target = node.target}));
      default:
        approximation_count_ += IsAnalytic(node.operation);
        KL_RETURN_IF_ERROR(CheckLimits());
        KL_ASSIGN_OR_RETURN(const NodeId result,
                            LowerFunction(circuit_, MakeCall(node, operand), approximations_,
                                          budget_, bases_, graph_));
        return Expression::FromNode(result);
    }
  }

  FunctionCall MakeCall(const CircuitNode& node, NodeId operand) const {
    const auto& outputs = circuit_.outputs;
    FunctionCall call{source_, operand, tolerance_,
                      folded_.use_counts[source_] == 1 && !node.is_per_batch &&
                          std::count(outputs.begin(), outputs.end(), source_) == 1};
    const auto sum = matrix_sums_.find(node.operands[0]);
    if (sum != matrix_sums_.end() && folded_.use_counts[node.operands[0]] == 1) {
      call.argument_sum = sum->second;
    }
    return call;
  }

  NodeId LowerInput() {
    if (!graph_.nodes[source_].is_folded) return source_;
    return AddNode({.kind = NodeKind::kRotationSum,
                    .terms = {{1, source_}},
                    .adds_conjugate = true,
                    .diagonals = {{}}});
  }

  void AddInput(const CircuitNode& input) {
    const bool is_paired = graph_.pairs_elements && CanPairElements(folded_, source_);
    GraphNode node{.kind = NodeKind::kInput,
                   .has_paired_elements = is_paired,
                   .is_folded = graph_.folds_inputs && CanFoldInput(folded_, graph_, source_),
                   .inherited_error = input.inherited_error,
                   .period = std::bit_ceil(input.length) / (is_paired ? 2 : 1)};
    node.ranges.resize(node.period);
    for (size_t index = 0; index < input.length; ++index) {
      const Interval interval =
          Interval{input.minimum[index], input.maximum[index]} * (node.is_folded ? 0.5 : 1);
      Range& range = node.ranges[index % node.period];
      if (index < node.period) range.real = interval;
      if (index >= node.period || input.is_complex) range.imaginary = interval;
    }
    AddNode(std::move(node));
  }

  // x + conj(x) and x * conj(x) are real, which range analysis alone would not find.
  std::optional<Expression> LowerConjugatePair(const CircuitNode& node) {
    const auto [first, second] = std::minmax(node.operands.front(), node.operands.back());
    if (node.operation == Operation::kSubtract || first == second ||
        circuit_.nodes[second].operation != Operation::kConjugate ||
        circuit_.nodes[second].operands[0] != first) {
      return std::nullopt;
    }
    const NodeId value = GetNode(first);
    const NodeId conjugate = GetNode(second);
    const bool is_sum = node.operation == Operation::kAdd;
    GraphNode result{.terms = {{1, value, conjugate}}};
    if (is_sum) result.terms = {{1, value}, {1, conjugate}};
    for (const Range& range : graph_.nodes[value].ranges) {
      result.ranges.push_back(
          {is_sum ? range.real * 2 : range.real.Square() + range.imaginary.Square()});
    }
    return Expression::FromNode(AddNode(std::move(result)));
  }

  Expression LowerAddition(const CircuitNode& node) {
    if (auto pair = LowerConjugatePair(node)) return *std::move(pair);
    const double sign = node.operation == Operation::kSubtract ? -1 : 1;
    Expression sum = expressions_[node.operands[0]];
    AddExpression(node.operands.size() == 2 ? expressions_[node.operands[1]]
                                            : Expression{.constants = PadConstants(node.constants)},
                  sign, sum);
    if (node.operands.size() == 2) {
      for (const PartialProduct& product : expressions_[node.operands[1]].partial_products) {
        AddPartialProduct(product, sum);
      }
    }
    if (!IsOnlyAdded()) CompletePartialProducts(sum);
    return sum;
  }

  // Whether the current node's one use is an addition of two nodes.
  bool IsOnlyAdded() const {
    if (folded_.use_counts[source_] != 1) return false;
    for (size_t index = source_ + 1; index < circuit_.nodes.size(); ++index) {
      const CircuitNode& node = circuit_.nodes[index];
      if (folded_.use_counts[index] == 0 || std::ranges::count(node.operands, source_) == 0)
        continue;
      return node.operation == Operation::kAdd && node.operands.size() == 2;
    }
    return false;
  }

  void AddPartialProduct(const PartialProduct& product, Expression& sum) {
    const auto get_shape = [&](const PartialProduct& other) {
      const GraphNode& node = graph_.nodes[other.node];
      return std::tuple(node.period, node.depth, other.stride, other.is_paired);
    };
    const auto match = std::ranges::find(sum.partial_products, get_shape(product), get_shape);
    if (match == sum.partial_products.end()) return sum.partial_products.push_back(product);
    match->node = AddNode({.terms = {{1, match->node}, {1, product.node}},
                           .defers_rescale = graph_.nodes[product.node].defers_rescale});
  }

  void CompletePartialProducts(Expression& sum) {
    for (const auto& [node, stride, is_paired] : std::exchange(sum.partial_products, {})) {
      sum.terms.push_back({1, sums_.AddPeriodSum(node, stride, is_paired)});
    }
  }

  absl::StatusOr<Expression> LowerMultiplication(const CircuitNode& node) {
    if (node.operands.size() == 1) {
      if (!IsUniform(node.constants)) return LowerMatrix(node);
      Expression product;
      AddExpression(expressions_[node.operands[0]], node.constants[0], product);
      return product;
    }
    if (auto pair = LowerConjugatePair(node)) return *std::move(pair);
    for (const size_t operand : node.operands) {
      if (!expressions_[operand].IsScaledNode()) GetNode(operand);
    }
    Term product = expressions_[node.operands[0]].terms[0];
    const Term& right = expressions_[node.operands[1]].terms[0];
    MultiplyCoefficient(right.coefficient, right.coefficient_error, product);
    product.right = right.left;
    return Expression{{product}};
  }

  absl::StatusOr<Expression> LowerMatrix(const CircuitNode& node) {
    const NodeId operand = GetNode(node.operands[0]);
    const size_t operand_period = graph_.nodes[operand].period;
    const LinearMap map = *GetLinearMap(node, circuit_.nodes[node.operands[0]].length);
    const FoldingError& error = folded_.errors[source_];
    Expression result{{{0, operand}},
                      PadConstants(map.bias),
                      error.relative * (graph_.nodes[operand].magnitude +
                                        graph_.ideal_errors[operand].GetTotal()) +
                          error.absolute};
    // The constants also give the result its period.
    if (map.entries.empty()) result.constants.resize(std::bit_ceil(node.length));
    if (map.entries.empty()) return Expression::FromNode(AddSum(std::move(result), source_));

    const DiagonalLayout layout = SelectDiagonalLayout(map, operand_period);
    const size_t period = std::max(operand_period, std::bit_ceil(node.length));
    number_count_ += layout.diagonal_count * period;
    KL_RETURN_IF_ERROR(CheckLimits());
    const bool is_paired = graph_.nodes[operand].has_paired_elements;
    const bool has_sum = is_paired || layout.offset_period < operand_period;
    const NodeId product =
        AddNode({.kind = NodeKind::kTransform,
                 .terms = {{1, operand}},
                 .defers_rescale = has_sum && graph_.sum_radix > 2,
                 .diagonals = MakeDiagonals(map, layout, operand_period, period, is_paired)});
    result.terms.clear();
    if (has_sum) {
      matrix_sums_[source_] = {product, is_paired ? 2.0 : 1.0};
      result.partial_products = {{product, layout.offset_period, is_paired}};
    } else {
      result.terms = {{1, product}};
    }
    if (!IsOnlyAdded()) CompletePartialProducts(result);
    return result;
  }

  // One weight per diagonal. The padding gets the windows that wrap around.
  absl::StatusOr<Expression> LowerConvolution(const CircuitNode& node) {
    const NodeId operand = GetNode(node.operands[0]);
    GraphNode product{.kind = NodeKind::kTransform, .terms = {{1, operand}}};
    for (size_t tap = 0; tap < node.coefficients.size(); ++tap) {
      if (node.coefficients[tap] == 0) continue;
      product.diagonals.push_back({tap * node.dilation, {node.coefficients[tap]}});
    }
    if (product.diagonals.empty()) return Expression{{{0, operand}}};
    budget_.Charge(kWorkPerRange * product.diagonals.size() * graph_.nodes[operand].period);
    KL_RETURN_IF_ERROR(CheckLimits());
    return Expression::FromNode(AddNode(std::move(product)));
  }

  absl::StatusOr<Expression> LowerSum(const CircuitNode& node, NodeId operand, size_t length) {
    if (length == 1) return Expression::FromNode(operand);
    double padding_sum = 0;
    for (size_t position = length; position < graph_.nodes[operand].period; ++position) {
      const Range& range = graph_.nodes[operand].GetRange(position);
      // Padding that depends on the inputs takes a mask.
      if (range.real.GetRadius() != 0 || !range.IsReal()) return LowerMatrix(node);
      padding_sum += range.real.minimum;
    }
    const double rounding_error = 0x1p-48 * graph_.nodes[operand].period * std::abs(padding_sum);
    return Expression{
        {{1, sums_.AddPeriodSum(operand, 1)}}, PadConstants({-padding_sum}), rounding_error};
  }

  bool HasArithmeticUse() const {
    for (size_t index = source_ + 1; index < circuit_.nodes.size(); ++index) {
      const CircuitNode& node = circuit_.nodes[index];
      if (folded_.use_counts[index] > 0 && node.operation != Operation::kSwitchKey &&
          std::count(node.operands.begin(), node.operands.end(), source_) > 0) {
        return true;
      }
    }
    return false;
  }

  const FoldedCircuit& folded_;
  const Circuit& circuit_;
  const double tolerance_;
  ApproximationCache& approximations_;
  WorkBudget& budget_;
  Graph graph_;
  size_t source_ = 0;
  SumBuilder sums_{graph_, source_, budget_};
  // Per circuit node.
  std::vector<Expression> expressions_;
  SharedBases bases_;
  // By circuit node, the matrix products that end with a sum over their period.
  std::map<size_t, ArgumentSum> matrix_sums_;
  size_t checked_node_count_ = 0;
  size_t number_count_ = 0;
  size_t approximation_count_ = 0;
};

// Two outputs may share a node, whose error must then cover both.
void AddExpansionErrors(const Circuit& circuit, Graph& graph) {
  for (size_t index = 0; index < graph.outputs.size(); ++index) {
    graph.ideal_errors[graph.outputs[index].node].parts[kApproximation] +=
        circuit.nodes[circuit.outputs[index]].approximation_error;
  }
}

}  // namespace

bool CanPairElements(const FoldedCircuit& folded, size_t node_index) {
  const std::vector<CircuitNode>& nodes = folded.circuit.nodes;
  const CircuitNode& input = nodes[node_index];
  if (input.operation != Operation::kInput || input.is_complex || input.length < 2) return false;
  size_t reader_count = 0;
  for (size_t index = node_index + 1; index < nodes.size(); ++index) {
    const CircuitNode& node = nodes[index];
    reader_count += folded.use_counts[index] > 0 && node.operation == Operation::kAffine &&
                    node.operands[0] == node_index &&
                    2 * node.length <= std::bit_ceil(input.length);
  }
  return reader_count == folded.use_counts[node_index];
}

bool CanFoldInput(const FoldedCircuit& folded, const Layout& layout, size_t node_index) {
  const CircuitNode& input = folded.circuit.nodes[node_index];
  return !input.is_complex && !input.inherited_error && folded.use_counts[node_index] > 0 &&
         !(layout.pairs_elements && CanPairElements(folded, node_index));
}

absl::StatusOr<Graph> LowerCircuit(const FoldedCircuit& folded, const Layout& layout,
                                   double approximation_budget, ApproximationCache& approximations,
                                   WorkBudget& budget) {
  // A large tolerance would only widen the ranges of later nodes.
  double tolerance = std::min(approximation_budget, 0.05);
  for (int adjustment = 0;; ++adjustment) {
    KL_ASSIGN_OR_RETURN(Graph graph,
                        Lowering(folded, layout, tolerance, approximations, budget).Run());
    double error = 0;
    for (const GraphOutput& output : graph.outputs) {
      error = std::max(error, graph.ideal_errors[output.node].parts[kApproximation]);
    }
    if (error <= approximation_budget || adjustment == kMaxToleranceAdjustments) {
      AddExpansionErrors(folded.circuit, graph);
      return graph;
    }
    tolerance *= 0.75 * approximation_budget / error;
  }
}

}  // namespace keylease::compiler
