#include "compiler/bootstrap/bootstrap_insertion.h"

#include <algorithm>

#include "base/identifiers.h"
#include "compiler/bootstrap/bootstrap_node.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/passes/splitting.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// The least distance between two known answers, over their error bound.
constexpr double kMinKnownAnswerSpread = 4;
// The last segment may end on fewer primes than a bootstrap reads.
constexpr size_t kFinalExtraDepth = kBootstrapInputLevel - kMinBootstrapOutputLevel;
constexpr uint64_t kDesignWork = 2'000'000;

// A bootstrap discards the imaginary part. Within a region, that of the argument's noise counts as
// exact.
std::vector<bool> FindCandidates(const Graph& graph) {
  std::vector<bool> is_in_region;
  std::vector<bool> awaits_rescale;
  std::vector<bool> is_candidate;
  for (const GraphNode& node : graph.nodes) {
    const auto reads_any = [&](const std::vector<bool>& flags) {
      return std::ranges::any_of(node.GetOperands(), [&](NodeId id) { return flags[id]; });
    };
    is_in_region.push_back(node.starts_region || (reads_any(is_in_region) && !node.region));
    awaits_rescale.push_back(node.defers_rescale ||
                             (reads_any(awaits_rescale) && node.GetMinRescaleCount() == 0));
    is_candidate.push_back(!is_in_region.back() && !awaits_rescale.back() &&
                           std::ranges::all_of(node.ranges, &Range::IsReal));
  }
  return is_candidate;
}

// The most rescales from a node to an output, and to the next candidate.
struct Distances {
  size_t to_output = 0;
  size_t to_candidate = 0;
};

std::vector<Distances> ComputeDistances(const Graph& graph, const std::vector<bool>& is_candidate) {
  std::vector<Distances> distances(graph.nodes.size());
  for (NodeId id = distances.size(); id-- > 0;) {
    const size_t count = graph.nodes[id].GetMinRescaleCount();
    for (const NodeId operand : graph.nodes[id].GetOperands()) {
      Distances& entry = distances[operand];
      entry.to_output = std::max(entry.to_output, count + distances[id].to_output);
      entry.to_candidate =
          std::max(entry.to_candidate, count + (is_candidate[id] ? 0 : distances[id].to_candidate));
    }
  }
  return distances;
}

}  // namespace

absl::Status CheckAdmitsBootstraps(const Circuit& circuit, const ckks::Parameters& ring,
                                   const CompileOptions& options, bool is_network) {
  // Flooding does not cover the sparse secret, a ward has no public key of the ring, the known
  // answers of private weights may be saturated, and a sum over the batch would hide them. Trees
  // have a planner of their own. A network's activations have no upper limit, so they do not
  // saturate.
  const std::pair<bool, std::string_view> exclusions[] = {
      {circuit.max_published_outputs > 0, "\"publish\""},
      {circuit.allows_public_key, "public-key encryption"},
      {!is_network && (circuit.has_private_weights || options.has_private_weights),
       "private weights"},
      {HasTreeEnsemble(circuit), "a tree ensemble"},
      {circuit.IsPerBatch(), "statistics of a batch"},
      {!options.UsesHybridKeys(), "a policy that leases whole keys"}};
  for (const auto& [applies, feature] : exclusions) {
    if (applies) return MakeCircuitError("a bootstrap cannot be combined with {}", feature);
  }
  const size_t max_length = ring.GetSlotCount() / (2 * kKnownAnswerIndexCount);
  if (is_network || GetMaxLength(circuit) <= max_length) return absl::OkStatus();
  return MakeCircuitError("a value has {} elements, but a bootstrap takes at most {}",
                          GetMaxLength(circuit), max_length);
}

Layout MakeBootstrapLayout(Layout layout, size_t segment_depth) {
  layout.sum_radix = kHoistedSumRadix;
  layout.reserves_known_answer = true;
  layout.extra_known_answer_count = kKnownAnswerIndexCount - 1;
  layout.max_segment_depth = segment_depth;
  return layout;
}

Graph InsertBootstraps(const Graph& graph) {
  const std::vector<bool> is_candidate = FindCandidates(graph);
  const std::vector<Distances> distances = ComputeDistances(graph, is_candidate);
  Graph result = graph;
  result.nodes.clear();
  result.ideal_errors.clear();
  // By node of `graph`: what its users read, and the rescales since an input or a bootstrap.
  std::vector<NodeId> new_ids;
  std::vector<size_t> depths;
  const auto append_node = [&](GraphNode node) {
    result.nodes.push_back(std::move(node));
    result.ideal_errors.push_back(graph.ideal_errors[new_ids.size()]);
  };
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    GraphNode node = graph.nodes[id];
    size_t depth = 0;
    for (const NodeId operand : node.GetOperands()) {
      depth = std::max(depth, depths[operand] + node.GetMinRescaleCount());
    }
    for (Term& term : node.terms) {
      term.left = new_ids[term.left];
      if (term.right) term.right = new_ids[*term.right];
    }
    if (node.region) node.region->start = new_ids[node.region->start];
    append_node(node);
    if (is_candidate[id] && depth > 0 &&
        depth + distances[id].to_candidate > graph.max_segment_depth &&
        depth + distances[id].to_output > graph.max_segment_depth + kFinalExtraDepth) {
      append_node({.kind = NodeKind::kBootstrap,
                   .terms = {{1, result.nodes.size() - 1}},
                   .ranges = node.ranges,
                   .period = node.period,
                   .source = node.source,
                   .magnitude = node.magnitude,
                   .depth = node.depth});
      depth = 0;
    }
    new_ids.push_back(result.nodes.size() - 1);
    depths.push_back(depth);
  }
  for (GraphOutput& output : result.outputs) output.node = new_ids[output.node];
  return result;
}

absl::Status CheckBootstraps(const Circuit& circuit, const Graph& graph,
                             const ScaleAssignment& scales, const ckks::Parameters& parameters,
                             WorkBudget& budget) {
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const GraphNode& node = graph.nodes[id];
    if (node.kind != NodeKind::kBootstrap) continue;
    const NodeScale& entry = scales.nodes[id];
    const std::string name = QuoteText(circuit.nodes[node.source].name);
    if (entry.level > kMaxBootstrapOutputLevel) {
      return MakeCircuitError(
          "the circuit is too deep after node {}: it needs {} limbs up to the next value that can "
          "be bootstrapped, but a bootstrap gives {}",
          name, entry.level, kMaxBootstrapOutputLevel);
    }
    budget.Charge(kDesignWork);
    const BootstrapCall call{scales.nodes[node.GetOperand()].scale, entry.scale, entry.level};
    if (const auto design = DesignBootstrapNode(parameters, node, call); !design.ok()) {
      return MakeCircuitError("node {} cannot be bootstrapped: {}", name,
                              std::string(design.status().message()));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckKnownAnswersDiffer(const v1::Plan& plan) {
  if (plan::CountBootstraps(plan) == 0) return absl::OkStatus();
  for (const v1::PlanOutput& output : plan.outputs()) {
    const auto& answers = output.known_answer();
    bool differs = false;
    for (int index = output.minimum_size(); index < answers.size(); ++index) {
      differs |= std::abs(answers[index] - answers[index % output.minimum_size()]) >
                 kMinKnownAnswerSpread * output.unrounded_error_bound();
    }
    if (differs) continue;
    return MakeCircuitError(
        "output {} changes by at most {} times its error bound of {:.3g} between its known "
        "answers, "
        "so they could not expose corrupt data after a bootstrap; lower max_error",
        QuoteText(output.name()), kMinKnownAnswerSpread, output.unrounded_error_bound());
  }
  return absl::OkStatus();
}

}  // namespace keylease::compiler
