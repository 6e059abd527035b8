#include "compiler/passes/lane_lowering.h"

#include <utility>

namespace keylease::compiler {
namespace {

// The lanes' ranges allow for this much error in the argument.
constexpr double kMaxArgumentError = 0x1p-13;

// Per position, the value of its lane.
template <typename Value>
std::vector<Value> SpreadOverLanes(const std::vector<Value>& values, size_t lane_period) {
  std::vector<Value> spread;
  for (const Value& value : values) spread.insert(spread.end(), lane_period, value);
  return spread;
}

// Returns the node of the lanes' last squares, plus constants whose weighted sum is the bias.
NodeId AddSquarings(const LanePolynomial& polynomial, NodeId variable, Graph& graph) {
  const std::vector<Lane>& lanes = polynomial.lanes;
  const size_t lane_period = graph.nodes[variable].period;
  const size_t squaring_count = lanes.front().addends.size();
  double square_sum = 0;
  for (const Lane& lane : lanes) square_sum += lane.weight * lane.weight;
  // Each lane's values, and how far an error in the argument can move them in the complex plane.
  std::vector<Interval> intervals(lanes.size(), Interval().Widen(kLaneSlope));
  std::vector<double> margins(lanes.size(), kLaneSlope * kMaxArgumentError);
  NodeId value = variable;
  for (size_t stage = 0; stage <= squaring_count; ++stage) {
    std::vector<double> addends(lanes.size());
    std::vector<Range> ranges(lanes.size());
    for (size_t index = 0; index < lanes.size(); ++index) {
      addends[index] = stage < squaring_count ? lanes[index].addends[stage]
                                              : polynomial.bias * lanes[index].weight / square_sum;
      const Interval interval = intervals[index] + Interval{addends[index], addends[index]};
      ranges[index] = {interval.Widen(margins[index])};
      margins[index] *= 2 * interval.GetMagnitude() + margins[index];
      intervals[index] = interval.Square();
    }
    value = graph.AddNode({.terms = {stage == 0 ? Term{kLaneSlope, value} : Term{1, value, value}},
                           .constants = SpreadOverLanes(addends, lane_period),
                           .ranges = SpreadOverLanes(ranges, lane_period)},
                          graph.nodes[variable].source);
  }
  return value;
}

}  // namespace

NodeId AddLanes(const LanePolynomial& polynomial, NodeId variable,
                const std::optional<ArgumentSum>& argument_sum, GraphNode result, Graph& graph) {
  const size_t lane_period = graph.nodes[variable].period;
  // By Markov's inequality, the lanes' derivatives are near those of the series.
  const double degree = std::exp2(polynomial.lanes.front().addends.size());
  Region region = *std::exchange(result.region, std::nullopt);
  region.gain += polynomial.error * degree * degree;
  region.curvature += polynomial.error * std::pow(degree, 4);
  ErrorBound ideal_error = result.added_error;
  ideal_error.parts[kApproximation] += polynomial.error;
  ideal_error.AddScaled(graph.ideal_errors[variable], region.gain);

  result.kind = NodeKind::kLaneSum;
  result.terms = {{1, AddSquarings(polynomial, variable, graph)}};
  for (const Lane& lane : polynomial.lanes) {
    result.diagonals.push_back({result.diagonals.size() * lane_period, {lane.weight}});
  }
  const NodeId id = graph.AddNode(std::move(result), graph.nodes[variable].source);
  graph.ideal_errors[id] = ideal_error;
  // Noise that differs between the lanes does not cancel as the polynomial's terms do. Only a sum
  // over all of a record's slots gives every lane the same error.
  if (argument_sum && graph.nodes[argument_sum->addends].period == graph.record_period) {
    region.start = argument_sum->addends;
    region.max_error = std::min(region.max_error, kMaxArgumentError);
    region.argument_gain = argument_sum->factor * graph.nodes[variable].terms[0].coefficient;
    region.sum_stride = lane_period;
    graph.nodes[region.start].starts_region = true;
    graph.nodes[id].region = region;
  }
  return id;
}

}  // namespace keylease::compiler
