#include "compiler/functions/expansion.h"

#include <algorithm>

#include "ckks/ring/catalog.h"
#include "compiler/bootstrap/bootstrap_node.h"
#include "compiler/functions/depth_allocation.h"
#include "compiler/functions/fusion.h"

namespace keylease::compiler {
namespace {

// A series tolerates at least this much noise in u, or else kMaxOverstep / degree^2.
constexpr double kMinNoiseMargin = 0x1p-12;
constexpr double kStageNoiseMargin = 0x1p-7;
// With less of its greatest slope, a stage would get more noise than its margin allows.
constexpr double kMinLocalSlopeShare = 0x1p-10;
// Within this / degree^2 of [-1, 1], |T_k| <= cosh(k / degree) and |T_k'| <= k^2 cosh(1).
constexpr double kMaxOverstep = 0.5;

// Replaces each site of a fused circuit by the nodes of its approximation.
class SiteExpander {
 public:
  SiteExpander(const FusedCircuit& fused, const DepthAllocation& allocation)
      : fused_(fused), allocation_(allocation), result_(fused.circuit) {}

  Circuit Run() && {
    std::vector<CircuitNode> nodes = std::exchange(result_.nodes, {});
    for (const size_t output : result_.outputs) {
      for (const ScalarId id : fused_.graph.GetElements(output)) {
        nodes[output].approximation_error =
            std::max(nodes[output].approximation_error, allocation_.errors[id]);
      }
    }
    std::vector<size_t> indices;
    size_t site_index = 0;
    for (CircuitNode& node : nodes) {
      for (size_t& operand : node.operands) operand = indices[operand];
      if (node.operation == Operation::kChebyshev) {
        AddSite(site_index++, std::move(node));
      } else {
        result_.nodes.push_back(std::move(node));
      }
      indices.push_back(result_.nodes.size() - 1);
    }
    for (size_t& output : result_.outputs) output = indices[output];
    return std::move(result_);
  }

 private:
  // Per element, the range of the value with its approximation error.
  std::vector<Interval> ListRanges(size_t node_index) const {
    std::vector<Interval> ranges;
    for (const ScalarId id : fused_.graph.GetElements(node_index)) {
      ranges.push_back(fused_.graph.GetScalars()[id].values.range.Widen(allocation_.errors[id]));
    }
    return ranges;
  }

  // `used` is the range of u with `bounds.max_noise`.
  void AddSeries(CircuitNode node, const ChebyshevSeries& series, const Interval& domain,
                 const Interval& used, SeriesBounds bounds) {
    const ChebyshevSeries derivative = DifferentiateSeries(series);
    const double overstep = kMaxOverstep / (series.size() * series.size());
    bounds.may_overstep = bounds.max_noise < std::min(kMinNoiseMargin, overstep);
    if (bounds.may_overstep) {
      bounds.max_noise = overstep;
      bounds.slope = std::cosh(1.0) * SumMagnitudes(derivative);
    } else {
      const SeriesRange slopes(derivative);
      fused_.budget.Charge(slopes.EstimateWork());
      bounds.slope = slopes.GetRange(used).GetMagnitude();
    }
    node.coefficients = series;
    node.domain_minimum = domain.minimum;
    node.domain_maximum = domain.maximum;
    node.series_bounds = std::move(bounds);
    result_.nodes.push_back(std::move(node));
  }

  // The last stage of a sign is nearly flat on the values that reach it, which takes about 8 bits
  // off the noise of all earlier stages. Only a kink's argument may be inside the gap. The result
  // is then multiplied by that small argument, so the slope counts in proportion to it.
  void LocalizeSlope(const FunctionSite& site, const SiteApproximation& sign,
                     CircuitNode& stage) const {
    SeriesBounds& bounds = *stage.series_bounds;
    const Interval used{sign.last_gap - kStageNoiseMargin, kMaxStageValue + kStageNoiseMargin};
    const double slope =
        SeriesRange(DifferentiateSeries(stage.coefficients)).GetRange(used).GetMagnitude();
    double share = kMinLocalSlopeShare;
    for (const Interval& range : ListRanges(fused_.circuit.nodes[site.node_index].operands[0])) {
      if (!sign.multiplies_argument) break;
      share = std::max(share, sign.first_gap * site.domain.GetRadius() / range.GetMagnitude());
    }
    bounds.slope = std::min(bounds.slope, std::max(slope, share * bounds.slope));
    bounds.is_slope_local = true;
  }

  // Unlike a series, it leaves the noise of its argument free.
  void AddConstant(double value, CircuitNode node) {
    node.operation = Operation::kMultiply;
    node.constants.assign(node.length, 0);
    result_.nodes.push_back(node);
    node.operation = Operation::kAdd;
    node.operands = {result_.nodes.size() - 1};
    node.constants.assign(node.length, value);
    result_.nodes.push_back(std::move(node));
  }

  void AddSite(size_t site_index, CircuitNode node) {
    const FunctionSite& site = fused_.sites[site_index];
    const SiteApproximation& approximation = allocation_.approximations[site_index];
    if (approximation.stages.size() == 1 && approximation.stages[0].size() == 1) {
      return AddConstant(approximation.stages[0][0], std::move(node));
    }
    const size_t argument = node.operands[0];
    std::vector<Interval> ranges = ListRanges(fused_.circuit.nodes[site.node_index].operands[0]);
    for (const ChebyshevSeries& series : approximation.stages) {
      const bool is_first = &series == &approximation.stages.front();
      const bool is_result =
          &series == &approximation.stages.back() && !approximation.multiplies_argument;
      SeriesBounds bounds{std::move(ranges)};
      if (is_result) {
        bounds.result_ranges = ListRanges(site.node_index);
      } else {
        const bool is_last = &series == &approximation.stages.back();
        bounds.result_ranges.assign(
            node.length, Interval().Widen(is_last ? SumMagnitudes(series) : kMaxStageValue));
      }
      ranges = bounds.result_ranges;
      const Interval used =
          is_first ? site.GetUsedRange() : Interval().Widen(kMaxStageValue + kStageNoiseMargin);
      bounds.max_noise = is_first ? 1 - used.GetMagnitude() : kStageNoiseMargin;
      AddSeries(node, series, is_first ? site.domain : Interval{-1, 1}, used, std::move(bounds));
      node.operands = {result_.nodes.size() - 1};
    }
    if (approximation.stages.size() > 1) LocalizeSlope(site, approximation, result_.nodes.back());
    if (!approximation.multiplies_argument) return;
    node.operation = Operation::kMultiply;
    node.operands.push_back(argument);
    result_.nodes.push_back(std::move(node));
  }

  const FusedCircuit& fused_;
  const DepthAllocation& allocation_;
  Circuit result_;
};

}  // namespace

bool HasFunctions(const Circuit& circuit) {
  return std::ranges::any_of(
      circuit.nodes, [](const CircuitNode& node) { return !GetTraits(node.operation).is_exact; });
}

bool HasNestedFunction(const Circuit& circuit) {
  std::vector<bool> is_affine;
  for (const CircuitNode& node : circuit.nodes) {
    const bool has_affine_operands = std::ranges::all_of(
        node.operands, [&](size_t operand) -> bool { return is_affine[operand]; });
    const bool is_exact = GetTraits(node.operation).is_exact;
    if (!is_exact && !has_affine_operands) return true;
    is_affine.push_back(has_affine_operands && is_exact &&
                        node.operation != Operation::kPolynomial &&
                        (node.operation != Operation::kMultiply || node.operands.size() == 1));
  }
  return false;
}

bool NeedsExpansion(const Circuit& circuit) {
  return std::ranges::any_of(circuit.nodes, [](const CircuitNode& node) {
    if (node.operation == Operation::kChebyshev) return !node.series_bounds;
    return !GetTraits(node.operation).is_exact && !IsAnalytic(node.operation);
  });
}

absl::StatusOr<Circuit> ExpandFunctions(const Circuit& circuit, WorkBudget& budget,
                                        bool allows_bootstraps) {
  SiteApproximator approximator(budget, allows_bootstraps ? kMaxSegmentDepth : kMaxSeriesDepth);
  const size_t max_limb_count =
      allows_bootstraps ? SIZE_MAX : ckks::GetCatalog().back().GetMaxLimbCount();
  absl::Status failure;
  for (const FusionScope scope : {FusionScope::kAll, FusionScope::kSmoothFunctions}) {
    FusedCircuit fused(scope, budget);
    const absl::Status status = FuseFunctions(circuit, fused);
    const absl::StatusOr<DepthAllocation> allocation =
        status.ok() ? AllocateDepths(fused, approximator, max_limb_count) : status;
    if (allocation.ok()) return SiteExpander(fused, *allocation).Run();
    failure.Update(allocation.status());
    if (!status.ok() || std::ranges::none_of(circuit.nodes, IsKink, &CircuitNode::operation)) break;
  }
  return failure;
}

}  // namespace keylease::compiler
