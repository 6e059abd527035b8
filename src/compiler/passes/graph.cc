#include "compiler/passes/graph.h"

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

std::vector<NodeId> Term::ListFactors() const {
  if (is_cube) return {left, left, left};
  if (right) return {left, *right};
  return {left};
}

Range Diagonal::GetWeight(size_t position) const {
  const double real = weights[position & (weights.size() - 1)];
  const double imaginary = imaginary_weights.empty() ? 0 : imaginary_weights[position];
  return {{real, real}, {imaginary, imaginary}};
}

std::vector<double> Diagonal::ListGains() const {
  std::vector<double> gains(weights.size());
  for (size_t position = 0; position < gains.size(); ++position) {
    gains[position] = GetWeight(position).GetMagnitude();
  }
  return gains;
}

std::vector<size_t> Region::ListShifts(size_t period) const {
  std::vector<size_t> shifts = {0};
  while (sum_stride > 0 && shifts.back() + sum_stride < period) {
    shifts.push_back(shifts.back() + sum_stride);
  }
  return shifts;
}

bool GraphNode::MaySwitchKeys() const {
  if (kind == NodeKind::kTransform) return diagonals.back().offset != 0;
  return kind == NodeKind::kRotationSum || kind == NodeKind::kRotate ||
         kind == NodeKind::kConjugate || kind == NodeKind::kSwitchKey || HasProduct();
}

double GraphNode::GetLinearGain() const {
  if (diagonals.empty()) return 1;
  std::vector<double> sums(diagonals.front().weights.size());
  for (const Diagonal& diagonal : diagonals) {
    for (size_t position = 0; position < sums.size(); ++position) {
      sums[position] += diagonal.GetWeight(position).GetMagnitude();
    }
  }
  return (adds_conjugate ? 2 : 1) * GetMaxMagnitude(sums);
}

bool GraphNode::HasProduct() const {
  return std::any_of(terms.begin(), terms.end(), [](const Term& term) { return term.right; });
}

size_t GraphNode::GetMinRescaleCount() const {
  return (kind == NodeKind::kTransform && !defers_rescale) || kind == NodeKind::kMaskRecords ||
         forces_rescale || HasProduct();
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
  if (!node.diagonals.empty()) {
    for (const Diagonal& diagonal : node.diagonals) {
      for (size_t position = 0; position < ranges.size(); ++position) {
        const Range& value = operand.GetRange(position + diagonal.offset);
        const Range weight = diagonal.GetWeight(position);
        ranges[position] =
            ranges[position] + (weight.IsReal() ? value * weight.real.minimum : value * weight);
      }
    }
    if (node.adds_conjugate) {
      for (Range& range : ranges) range = {range.real * 2};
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
  has_mean |= node.divides_by_record_count;
  node.period = GetPeriod(*this, node);
  node.is_per_batch = node.kind == NodeKind::kSumChunks;
  for (const NodeId operand : node.GetOperands()) {
    node.is_per_batch |= nodes[operand].is_per_batch;
    node.depth = std::max(node.depth, nodes[operand].depth + node.GetMinRescaleCount());
  }
  ideal_errors.push_back(DeriveIdealError(node));
  if (node.ranges.empty()) node.ranges = DeriveRanges(node);
  for (const Range& range : node.ranges) {
    const double magnitude = range.GetMagnitude();
    node.magnitude = std::isnan(magnitude) ? INFINITY : std::max(node.magnitude, magnitude);
  }
  nodes.push_back(std::move(node));
  return nodes.size() - 1;
}

size_t Graph::GetMaxPeriod() const {
  size_t period = 1;
  for (const GraphNode& node : nodes) period = std::max(period, node.period);
  return period;
}

double Graph::GetAddendCount(NodeId id) const {
  if (nodes[id].is_per_batch) return nodes[id].addend_count;
  // The mean of one record has all of its noise.
  return IsPerBatch() && !has_mean ? max_chunk_count * record_capacity : 1;
}

double Graph::GetBatchGain(const GraphNode& node) const {
  if (node.kind == NodeKind::kSumChunks) return max_chunk_count;
  return node.divides_by_record_count ? 1.0 / (max_chunk_count * record_capacity) : 1;
}

ErrorBound Graph::DeriveIdealError(const GraphNode& node) const {
  const auto get_error = [&](NodeId operand) {
    return nodes[operand].starts_region ? ErrorBound() : ideal_errors[operand];
  };
  const double gain = GetBatchGain(node) * node.GetLinearGain();
  ErrorBound result = node.added_error;
  double magnitude_sum = GetMaxMagnitude(node.constants);
  for (const Term& term : node.terms) {
    const double factor = gain * (std::abs(term.coefficient) + term.coefficient_error);
    double magnitude = nodes[term.left].magnitude;
    if (term.right) {
      const ErrorBound right_error = get_error(*term.right);
      result.AddScaled(get_error(term.left),
                       factor * (nodes[*term.right].magnitude + right_error.GetTotal()));
      result.AddScaled(right_error, factor * magnitude);
      magnitude *= nodes[*term.right].magnitude;
    } else {
      result.AddScaled(get_error(term.left), factor);
    }
    result.parts[kFloatingPoint] += term.coefficient_error * magnitude;
    magnitude_sum += factor * magnitude;
  }
  // DeriveRanges rounds to nearest, and the users of its ranges widen them by this error.
  const size_t rounding_count = node.ranges.empty() ? node.terms.size() + node.diagonals.size() : 0;
  result.parts[kFloatingPoint] += kUnitRoundoff * rounding_count * magnitude_sum + kUnderflowError;
  if (node.region) result.AddScaled(ideal_errors[node.region->start], node.region->gain);
  return result;
}

}  // namespace keylease::compiler
