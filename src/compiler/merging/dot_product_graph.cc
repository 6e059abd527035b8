#include "compiler/merging/dot_product_graph.h"

#include <algorithm>

namespace keylease::compiler {
namespace {

bool CanSharePositions(const Graph& graph, const GraphNode& node) {
  const auto is_input = [&](NodeId id) { return id < graph.input_count; };
  switch (node.kind) {
    case NodeKind::kInput:
      return !node.inherited_error;
    case NodeKind::kTransform:
      return !node.MaySwitchKeys();
    case NodeKind::kCombine:
    case NodeKind::kRotationSum:
    case NodeKind::kConjugate:
    case NodeKind::kSwitchKey:
      return std::ranges::none_of(node.GetOperands(), is_input);
    default:
      return false;
  }
}

}  // namespace

bool CanMergeDotProducts(const Graph& graph) {
  const auto is_one_element = [&](const GraphOutput& output) {
    return output.node >= graph.input_count && graph.nodes[output.node].period == 1;
  };
  const auto can_share = [&](const GraphNode& node) { return CanSharePositions(graph, node); };
  return std::ranges::all_of(graph.outputs, is_one_element) &&
         std::ranges::all_of(graph.nodes, can_share);
}

bool MasksJobs(const Graph& graph, const GraphNode& node) {
  return graph.dot_product_job_count > 1 && node.kind == NodeKind::kTransform &&
         node.GetOperand() < graph.input_count;
}

std::vector<std::set<size_t>> ListJobOffsets(const Graph& graph) {
  const size_t job_count = graph.dot_product_job_count;
  std::vector<std::set<size_t>> offsets(graph.nodes.size(), {0});
  for (NodeId id = graph.nodes.size(); id-- > graph.input_count;) {
    const GraphNode& node = graph.nodes[id];
    for (const NodeId operand : node.GetOperands()) {
      for (const size_t offset : offsets[id]) {
        offsets[operand].insert(offset);
        for (const Diagonal& diagonal : node.diagonals) {
          offsets[operand].insert((offset + diagonal.offset) % job_count);
        }
      }
    }
  }
  for (NodeId id = 0; id < graph.input_count; ++id) {
    for (size_t job = 1; job < job_count; ++job) offsets[id].insert(job);
  }
  return offsets;
}

Diagonal MaskDiagonal(const Diagonal& diagonal, size_t job_count, size_t residue) {
  const auto mask_weights = [&](const std::vector<double>& weights) {
    std::vector<double> masked(weights.empty() ? 0 : std::max(weights.size(), job_count));
    for (size_t position = residue; position < masked.size(); position += job_count) {
      masked[position] = weights[position % weights.size()];
    }
    return masked;
  };
  return {diagonal.offset, mask_weights(diagonal.weights),
          mask_weights(diagonal.imaginary_weights)};
}

// The rounding of each of the N coefficients has the variance 1/12. That of real weights is
// real too, so the real part gets all of its variance instead of half.
double GetLeakVariance(const ckks::Parameters& parameters, double magnitude,
                       bool has_real_weights) {
  return (has_real_weights ? 2.0 : 1.0) * parameters.GetExpansionFactor() * magnitude * magnitude /
         12;
}

}  // namespace keylease::compiler
