#include "compiler/analysis/noise_allocation.h"

#include <array>

#include "compiler/analysis/error_network.h"
#include "compiler/merging/dot_product_graph.h"
#include "plan/noise_budget.h"

namespace keylease::compiler {
namespace {

// Of what the approximations leave. The rest is for the client's added noise.
constexpr double kBoundShare = 0.4;
// Of what they leave of a rounded output's gap. The rest is for compacting the result.
constexpr double kGapShare = 0.7;
// A noise's share is the bits of modulus that one more bit of precision would cost. Precision that
// costs none, or only special primes, gets this.
constexpr double kMinShare = 0.06;
constexpr double kWeightShare = 1;

std::vector<double> ListMagnitudes(const GraphNode& node, double factor) {
  if (node.starts_region) return {factor * node.magnitude};
  std::vector<double> magnitudes;
  magnitudes.reserve(node.ranges.size());
  for (const Range& range : node.ranges) magnitudes.push_back(factor * range.GetMagnitude());
  return magnitudes;
}

// One site per node, at which the node's noise enters.
class GainAnalysis {
 public:
  GainAnalysis(const Graph& graph, WorkBudget& budget)
      : graph_(graph), network_(graph.GetMaxPeriod(), budget) {}

  std::vector<SiteGain> ComputeGains(const std::vector<GraphOutput>& graph_outputs) && {
    // The users of a region's start read this site, so that its error reaches only the region's
    // end.
    const SiteId exact_site = network_.AddSite({});
    for (const GraphNode& node : graph_.nodes) {
      sites_.push_back(network_.AddSite({ListEdges(node), {}, 1}));
      used_sites_.push_back(node.starts_region ? exact_site : sites_.back());
    }
    std::vector<SiteRange> outputs;
    outputs.reserve(graph_outputs.size());
    for (const GraphOutput& output : graph_outputs) {
      outputs.push_back({sites_[output.node], output.length});
    }
    std::vector<SiteGain> gains = network_.ComputeGains(outputs);
    gains.erase(gains.begin());
    return gains;
  }

 private:
  std::vector<ErrorEdge> ListEdges(const GraphNode& node) const {
    std::vector<ErrorEdge> edges;
    for (const Diagonal& diagonal : node.diagonals) {
      edges.push_back({used_sites_[node.GetOperand()], diagonal.ListGains(), diagonal.offset});
      if (node.adds_conjugate) edges.push_back(edges.back());
    }
    for (size_t index = 0; node.diagonals.empty() && index < node.terms.size(); ++index) {
      AddTermEdges(node, node.terms[index], edges);
    }
    if (const std::optional<Region>& region = node.region) {
      for (const size_t shift : region->ListShifts(graph_.GetMaxPeriod())) {
        edges.push_back({sites_[region->start], {region->argument_gain * region->gain}, shift});
      }
    }
    return edges;
  }

  void AddTermEdges(const GraphNode& node, const Term& term, std::vector<ErrorEdge>& edges) const {
    double factor = std::abs(term.coefficient) * graph_.GetBatchGain(node);
    if (!term.right) {
      edges.push_back({used_sites_[term.left],
                       {factor},
                       node.crosses_records ? 0 : static_cast<size_t>(node.steps)});
      return;
    }
    if (term.is_cube) factor *= 1.5 * graph_.nodes[term.left].magnitude;
    edges.push_back({used_sites_[term.left], ListMagnitudes(graph_.nodes[*term.right], factor)});
    edges.push_back({used_sites_[*term.right], ListMagnitudes(graph_.nodes[term.left], factor)});
  }

  const Graph& graph_;
  ErrorNetwork network_;
  std::vector<SiteId> sites_;
  std::vector<SiteId> used_sites_;
};

struct NodeShares {
  double rounding = 0;
  double key = 0;
  double weights = 0;
};

std::vector<NodeShares> ListShares(const Graph& graph) {
  // Per node, how many other factors a product has that takes the node at its scale.
  std::vector<double> cofactor_counts(graph.nodes.size());
  std::vector<NodeShares> shares(graph.nodes.size());
  for (NodeId id = graph.nodes.size(); id-- > 0;) {
    const GraphNode& node = graph.nodes[id];
    // The division after a folded input's conjugation has more noise than its encryption.
    const bool sets_scale = node.kind == NodeKind::kInput || node.GetMinRescaleCount() > 0 ||
                            graph.nodes[node.GetOperand()].is_folded;
    const bool has_weights =
        node.kind == NodeKind::kTransform || node.kind == NodeKind::kMaskRecords;
    shares[id] = {sets_scale ? std::max(cofactor_counts[id], kMinShare) : 0,
                  node.MaySwitchKeys() ? kMinShare : 0, has_weights ? kWeightShare : 0};
    if (MasksJobs(graph, node)) shares[id].rounding = kWeightShare;
    for (const Term& term : node.terms) {
      double count = sets_scale ? 0 : cofactor_counts[id];
      if (term.right) count = term.is_cube ? 2 : 1;
      for (const NodeId operand : {term.left, term.right.value_or(term.left)}) {
        cofactor_counts[operand] = std::max(cofactor_counts[operand], count);
      }
    }
  }
  return shares;
}

// The outputs that get added noise, the rounded ones, and the variables of series. Like a rounded
// output, a variable must stay within a margin, however little its series affects the outputs.
std::array<std::vector<GraphOutput>, 3> GroupLimitedValues(const Graph& graph) {
  std::array<std::vector<GraphOutput>, 3> groups;
  for (const GraphOutput& output : graph.outputs) groups[output.rounding_gap > 0].push_back(output);
  for (const GraphNode& node : graph.nodes) {
    if (node.region && node.region->has_margin) {
      groups[2].push_back({node.region->start, 1, node.region->max_error});
    }
  }
  return groups;
}

// For one of those groups.
NoiseLimit GetOutputLimit(const Circuit& circuit, const Graph& graph,
                          const std::vector<GraphOutput>& outputs, size_t ring_degree) {
  double ideal_error = 0;
  double gap_remainder = INFINITY;
  for (const GraphOutput& output : outputs) {
    const double error = graph.ideal_errors[output.node].GetTotal();
    ideal_error = std::max(ideal_error, error);
    gap_remainder = std::min(gap_remainder,
                             std::max(output.rounding_gap - error, output.rounding_gap * 0x1p-20));
  }
  if (gap_remainder > 0) return {.bound = kGapShare * gap_remainder};
  const double remainder =
      std::max(circuit.max_error - circuit.source_error - ideal_error, circuit.max_error * 0x1p-20);
  const double added_stddev = (1 - kBoundShare) * remainder / plan::kMaxAddedNoiseStddevs;
  return {std::min(kBoundShare * remainder,
                   added_stddev / plan::GetFloodingFactor(circuit.max_published_outputs)),
          2 * added_stddev * added_stddev * ring_degree / plan::kMinSafeOutputCount};
}

}  // namespace

std::vector<NodeLimits> AllocateNoise(const Circuit& circuit, const Graph& graph,
                                      size_t ring_degree, WorkBudget& budget) {
  const std::vector<NodeShares> shares = ListShares(graph);
  double variance_share_sum = 0;
  double bound_share_sum = 0;
  for (const NodeShares& share : shares) {
    variance_share_sum += share.rounding + share.key;
    bound_share_sum += share.rounding + share.key + share.weights;
  }
  std::vector<NodeLimits> limits(graph.nodes.size());
  for (const std::vector<GraphOutput>& outputs : GroupLimitedValues(graph)) {
    if (outputs.empty()) continue;
    const std::vector<SiteGain> gains = GainAnalysis(graph, budget).ComputeGains(outputs);
    const NoiseLimit total = GetOutputLimit(circuit, graph, outputs, ring_degree);
    for (NodeId id = 0; id < limits.size(); ++id) {
      const auto tighten = [&](const NoiseLimit& limit, double share) {
        share = std::max(share, kMinShare);
        return NoiseLimit{
            std::min(limit.bound, total.bound * share / bound_share_sum / gains[id].of_bound),
            std::min(limit.variance, total.variance * share / variance_share_sum *
                                         graph.GetAddendCount(id) / gains[id].of_variance)};
      };
      limits[id] = {tighten(limits[id].rounding, shares[id].rounding),
                    tighten(limits[id].key, shares[id].key),
                    tighten({limits[id].weight_error}, shares[id].weights).bound};
    }
  }
  return limits;
}

std::vector<NodeLimits> ScaleLimits(std::vector<NodeLimits> limits, double factor) {
  for (NodeLimits& entry : limits) {
    entry = {entry.rounding * factor, entry.key * factor, entry.weight_error * factor};
  }
  return limits;
}

}  // namespace keylease::compiler
