#include "compiler/functions/depth_allocation.h"

#include <algorithm>

#include "base/identifiers.h"

namespace keylease::compiler {
namespace {

// Of `max_error`, and of a rounded output's gap. The rest is for noise.
constexpr double kErrorShare = 0.8;
constexpr double kGapShare = 0.5;
// Of a limit: what all sites together may lose by stopping short of the best approximation.
constexpr double kNegligibleShare = 0.125;
constexpr double kMinRelativeError = 0x1p-46;
constexpr uint64_t kWorkPerOperand = 6;

// A scalar whose error must not exceed `limit`: an output, or the argument of a function.
struct Constraint {
  ScalarId id = 0;
  double limit = 0;
};

struct SiteState {
  // Each is more accurate than the one before. The last is in use.
  std::vector<SiteApproximation> approximations;
  size_t tried_depth = 0;
  double negligible_error = INFINITY;
  bool is_final = false;
};

// Deepens one site at a time: the one that removes the most error per cost from the constraint
// that is furthest from its limit.
class DepthAllocator {
 public:
  DepthAllocator(const FusedCircuit& fused, SiteApproximator& approximator, size_t max_limb_count)
      : fused_(fused),
        circuit_(fused.circuit),
        scalars_(fused.graph.GetScalars()),
        approximator_(approximator),
        max_limb_count_(max_limb_count),
        errors_(scalars_.size()) {
    for (const FunctionSite& site : fused.sites) {
      states_.push_back({{approximator.Approximate(site, 0, INFINITY)}});
      states_.back().is_final = !site.function;
      AddConstraints(circuit_.nodes[site.node_index].operands[0], site.GetMaxArgumentError());
    }
    for (const size_t output : circuit_.outputs) {
      const double gap = circuit_.nodes[output].rounding_gap;
      AddConstraints(output, gap > 0 ? kGapShare * gap
                                     : kErrorShare * (circuit_.max_error - circuit_.source_error));
    }
    for (const Scalar& scalar : scalars_)
      pass_work_ += kWorkPerOperand * (1 + scalar.operands.size());
  }

  absl::StatusOr<DepthAllocation> Run() && {
    while (const Constraint* constraint = FindViolation()) {
      KL_RETURN_IF_ERROR(fused_.budget.Check());
      KL_RETURN_IF_ERROR(DeepenOneSite(*constraint));
    }
    // A later step may have made an earlier one unnecessary.
    for (SiteState& state : states_) {
      if (state.approximations.size() == 1 || fused_.budget.IsExhausted()) continue;
      SiteApproximation deeper = std::move(state.approximations.back());
      state.approximations.pop_back();
      if (FindViolation() != nullptr) state.approximations.push_back(std::move(deeper));
    }
    PropagateErrors();
    DepthAllocation result{.errors = std::move(errors_)};
    for (SiteState& state : states_) {
      result.approximations.push_back(std::move(state.approximations.back()));
    }
    return result;
  }

 private:
  double CountProducts(size_t depth) const {
    return depth <= approximator_.GetMaxSeriesDepth() ? 2 * std::exp2(depth / 2.0) : 3.0 * depth;
  }

  void AddConstraints(size_t node_index, double limit) {
    for (const ScalarId id : fused_.graph.GetElements(node_index)) {
      constraints_.push_back({id, limit});
    }
  }

  const SiteApproximation& GetApproximation(size_t site_index) const {
    return states_[site_index].approximations.back();
  }

  // The factor by which the error of one operand enters, to first order.
  double GetGain(const Scalar& scalar, size_t operand_index) const {
    if (scalar.kind == ScalarKind::kFunction) return GetApproximation(scalar.site_index).gain;
    if (scalar.kind != ScalarKind::kProduct) return std::abs(scalar.operands[operand_index].weight);
    return scalars_[scalar.operands[1 - operand_index].id].values.range.GetMagnitude();
  }

  void PropagateErrors() {
    fused_.budget.Charge(pass_work_);
    for (ScalarId id = 0; id < scalars_.size(); ++id) {
      const Scalar& scalar = scalars_[id];
      double error = scalar.rounding_error;
      for (size_t index = 0; index < scalar.operands.size(); ++index) {
        error += GetGain(scalar, index) * errors_[scalar.operands[index].id];
      }
      if (scalar.kind == ScalarKind::kFunction) error += GetApproximation(scalar.site_index).error;
      if (scalar.kind == ScalarKind::kProduct) {
        error += errors_[scalar.operands[0].id] * errors_[scalar.operands[1].id];
      }
      errors_[id] = std::isnan(error) ? INFINITY : error * (1 + 0x1p-30);
    }
  }

  const Constraint* FindViolation() {
    PropagateErrors();
    const Constraint& worst = *std::ranges::max_element(
        constraints_, {}, [&](const Constraint& entry) { return errors_[entry.id] / entry.limit; });
    return errors_[worst.id] <= worst.limit ? nullptr : &worst;
  }

  // Per site, the factor by which its error reaches `target`.
  std::vector<double> ComputeSiteGains(ScalarId target) const {
    fused_.budget.Charge(pass_work_);
    std::vector<double> gains(target + 1);
    std::vector<double> site_gains(states_.size());
    gains[target] = 1;
    for (ScalarId id = target + 1; id-- > 0;) {
      const Scalar& scalar = scalars_[id];
      if (gains[id] == 0) continue;
      if (scalar.kind == ScalarKind::kFunction) site_gains[scalar.site_index] += gains[id];
      for (size_t index = 0; index < scalar.operands.size(); ++index) {
        gains[scalar.operands[index].id] += gains[id] * GetGain(scalar, index);
      }
    }
    return site_gains;
  }

  // Per site, the products that one more level costs. On the longest path it also adds a limb.
  // Fails if no ring has enough limbs for that path.
  absl::StatusOr<std::vector<double>> EstimateCosts() const {
    const std::vector<CircuitNode>& nodes = circuit_.nodes;
    fused_.budget.Charge(4 * kWorkPerOperand * nodes.size());
    std::vector<size_t> own_depths(nodes.size());
    double product_count = 0;
    for (size_t index = 0; index < nodes.size(); ++index) {
      own_depths[index] =
          nodes[index].operation == Operation::kMultiply && nodes[index].operands.size() == 2;
      product_count += own_depths[index];
    }
    for (size_t index = 0; index < states_.size(); ++index) {
      const size_t depth = std::max(states_[index].tried_depth, GetApproximation(index).depth);
      own_depths[fused_.sites[index].node_index] = depth;
      product_count += CountProducts(depth);
    }
    std::vector<size_t> depths = own_depths;
    std::vector<size_t> heights(nodes.size());
    for (size_t index = 0; index < nodes.size(); ++index) {
      for (const size_t operand : nodes[index].operands) {
        depths[index] = std::max(depths[index], depths[operand] + own_depths[index]);
      }
    }
    for (size_t index = nodes.size(); index-- > 0;) {
      for (const size_t operand : nodes[index].operands) {
        heights[operand] = std::max(heights[operand], heights[index] + own_depths[index]);
      }
    }
    const size_t total_depth = std::ranges::max(depths);
    if (total_depth >= max_limb_count_) {
      const size_t last = std::ranges::max_element(depths) - depths.begin();
      return MakeCircuitError(
          "the circuit is too deep: up to node {}, its functions need more than the {} limbs of "
          "the "
          "largest ring; shorten the circuit, narrow its ranges or raise max_error",
          QuoteText(nodes[last].name), max_limb_count_);
    }
    std::vector<double> costs;
    for (const FunctionSite& site : fused_.sites) {
      const bool is_critical = depths[site.node_index] + heights[site.node_index] == total_depth;
      costs.push_back(CountProducts(own_depths[site.node_index]) / 2 +
                      (is_critical ? 2 * product_count / (total_depth + 1) : 0));
    }
    return costs;
  }

  absl::Status DeepenOneSite(const Constraint& constraint) {
    const std::vector<double> gains = ComputeSiteGains(constraint.id);
    KL_ASSIGN_OR_RETURN(const std::vector<double> costs, EstimateCosts());
    std::optional<size_t> best;
    std::optional<size_t> worst_final;
    double final_error = 0;
    const auto get_error = [&](size_t index) {
      return gains[index] * GetApproximation(index).error;
    };
    for (size_t index = 0; index < states_.size(); ++index) {
      if (!(get_error(index) > 0)) continue;
      if (states_[index].is_final) {
        final_error += get_error(index);
        if (!worst_final || get_error(index) > get_error(*worst_final)) worst_final = index;
      } else if (!best || get_error(index) / costs[index] > get_error(*best) / costs[*best]) {
        best = index;
      }
    }
    if (!best || final_error > constraint.limit) return DescribeFailure(worst_final);
    DeepenSite(*best, kNegligibleShare * constraint.limit / gains[*best] / states_.size());
    return absl::OkStatus();
  }

  void DeepenSite(size_t index, double negligible_error) {
    const FunctionSite& site = fused_.sites[index];
    SiteState& state = states_[index];
    const double error = GetApproximation(index).error;
    const double min_error = kMinRelativeError * site.results.GetMagnitude();
    // A site that stopped at its negligible error can be more accurate at the same depth.
    const bool keeps_depth = state.tried_depth > 0 && error <= 2 * state.negligible_error;
    state.negligible_error =
        std::max(std::min({state.negligible_error, negligible_error, error / 8}), min_error);
    state.is_final = error <= 16 * min_error ||
                     (!keeps_depth && state.tried_depth == approximator_.GetMaxDepth(site));
    if (state.is_final) return;
    state.tried_depth += !keeps_depth;
    SiteApproximation next =
        approximator_.Approximate(site, state.tried_depth, state.negligible_error);
    if (next.error < error) state.approximations.push_back(std::move(next));
  }

  absl::Status DescribeFailure(std::optional<size_t> site_index) const {
    if (!site_index) {
      return MakeCircuitError(
          "the rounding of its constants to double precision is too large; raise max_error or "
          "narrow the inputs' ranges");
    }
    const FunctionSite& site = fused_.sites[*site_index];
    return MakeCircuitError(
        "node {}: a function's argument spans [{:.6g}, {:.6g}], where the best approximation in "
        "double precision, of degree at most {}, errs by {:.3g}, which is too much under any "
        "parameter set; narrow the inputs' ranges, declare their \"resolution\" or raise max_error",
        QuoteText(circuit_.nodes[site.node_index].name), site.arguments.range.minimum,
        site.arguments.range.maximum, (size_t{1} << approximator_.GetMaxSeriesDepth()) - 1,
        GetApproximation(*site_index).error);
  }

  const FusedCircuit& fused_;
  const Circuit& circuit_;
  const std::vector<Scalar>& scalars_;
  SiteApproximator& approximator_;
  const size_t max_limb_count_;
  std::vector<Constraint> constraints_;
  std::vector<SiteState> states_;
  std::vector<double> errors_;
  uint64_t pass_work_ = 0;
};

}  // namespace

absl::StatusOr<DepthAllocation> AllocateDepths(const FusedCircuit& fused,
                                               SiteApproximator& approximator,
                                               size_t max_limb_count) {
  return DepthAllocator(fused, approximator, max_limb_count).Run();
}

}  // namespace keylease::compiler
