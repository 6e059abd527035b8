#include "compiler/passes/graph.h"

#include <numeric>

#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

constexpr uint64_t kWorkPerTerm = 150;

size_t GetPeriod(const Graph& graph, const GraphNode& node) {
  size_t period = std::max(node.period, node.constants.size());
  if (!node.diagonals.empty()) period = node.diagonals.front().weights.size();
  for (const NodeId operand : node.GetOperands()) {
    period = std::max(period, graph.nodes[operand].period);
  }
  return period;
}

Range GetTermRange(const Graph& graph, const Term& term, size_t position) {
  const Range& left = graph.nodes[term.left].GetRange(position);
  if (!term.right) return left * term.coefficient;
  const Range& right = graph.nodes[*term.right].GetRange(position);
  return (term.left == term.right ? left.Square() : left * right) * term.coefficient;
}

}  // namespace

double ErrorBound::GetTotal() const { return std::accumulate(parts.begin(), parts.end(), 0.0); }

void ErrorBound::AddScaled(const ErrorBound& other, double gain) {
  for (size_t source = 0; source < parts.size(); ++source) {
    if (gain != 0 && other.parts[source] != 0) parts[source] += gain * other.parts[source];
  }
}

bool GraphNode::HasProduct() const {
  return std::any_of(terms.begin(), terms.end(), [](const Term& term) { return term.right; });
}

size_t GraphNode::GetMinRescaleCount() const {
  return kind == NodeKind::kTransform || kind == NodeKind::kMaskRecords || forces_rescale ||
         HasProduct();
}

uint64_t GraphNode::EstimatePassWork() const {
  return kWorkPerTerm * (terms.size() + 1) + 2 * (constants.size() + diagonals.size() * period);
}

std::vector<NodeId> GraphNode::GetOperands() const {
  std::vector<NodeId> operands;
  for (const Term& term : terms) {
    operands.push_back(term.left);
    if (term.right) operands.push_back(*term.right);
  }
  return operands;
}

std::vector<Range> Graph::DeriveRanges(const GraphNode& node) const {
  std::vector<Range> ranges(GetPeriod(*this, node));
  const GraphNode& operand = nodes[node.GetOperand()];
  if (node.kind == NodeKind::kTransform) {
    for (const Diagonal& diagonal : node.diagonals) {
      for (size_t position = 0; position < ranges.size(); ++position) {
        ranges[position] = ranges[position] + operand.GetRange(position + diagonal.offset) *
                                                  diagonal.weights[position];
      }
    }
    return ranges;
  }
  for (size_t position = 0; position < ranges.size(); ++position) {
    Range& range = ranges[position];
    for (const Term& term : node.terms) {
      range = range + GetTermRange(*this, term, position + node.steps);
    }
    if (!node.constants.empty()) {
      const double constant = node.constants[position % node.constants.size()];
      range.real = range.real + Interval{constant, constant};
    }
    if (node.kind == NodeKind::kConjugate) range.imaginary = range.imaginary * -1;
  }
  return ranges;
}

NodeId Graph::AddNode(GraphNode node, size_t source) {
  node.source = source;
  node.period = GetPeriod(*this, node);
  node.is_per_batch = node.kind == NodeKind::kSumChunks;
  for (const NodeId operand : node.GetOperands()) {
    node.is_per_batch |= nodes[operand].is_per_batch;
    node.depth = std::max(node.depth, nodes[operand].depth + node.GetMinRescaleCount());
  }
  if (node.ranges.empty()) node.ranges = DeriveRanges(node);
  for (const Range& range : node.ranges) {
    const double magnitude = range.GetMagnitude();
    node.magnitude = std::isnan(magnitude) ? INFINITY : std::max(node.magnitude, magnitude);
  }
  nodes.push_back(std::move(node));
  const NodeId id = nodes.size() - 1;
  ErrorBound error = PropagateErrors(id, ideal_errors);
  error.AddScaled(nodes[id].added_error, 1);
  ideal_errors.push_back(error);
  return id;
}

ErrorBound Graph::PropagateErrors(NodeId id, std::span<const ErrorBound> errors) const {
  const GraphNode& node = nodes[id];
  const auto get_error = [&](NodeId operand) {
    return nodes[operand].starts_region ? ErrorBound() : errors[operand];
  };
  double gain = node.kind == NodeKind::kSumChunks ? max_chunk_count : 1;
  if (node.kind == NodeKind::kTransform) gain = GetTransformGain(node);
  ErrorBound result;
  for (const Term& term : node.terms) {
    const double factor = gain * std::abs(term.coefficient);
    if (!term.right) {
      result.AddScaled(get_error(term.left), factor);
      continue;
    }
    const ErrorBound right_error = get_error(*term.right);
    result.AddScaled(get_error(term.left),
                     factor * (nodes[*term.right].magnitude + right_error.GetTotal()));
    result.AddScaled(right_error, factor * nodes[term.left].magnitude);
  }
  if (node.region) result.AddScaled(errors[node.region->start], node.region->gain);
  return result;
}

double Graph::GetTransformGain(const GraphNode& node) {
  std::vector<double> sums(node.period);
  for (const Diagonal& diagonal : node.diagonals) {
    for (size_t position = 0; position < sums.size(); ++position) {
      sums[position] += std::abs(diagonal.weights[position]);
    }
  }
  return GetMaxMagnitude(sums);
}

}  // namespace keylease::compiler
