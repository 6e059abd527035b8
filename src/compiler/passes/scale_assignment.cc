#include "compiler/passes/scale_assignment.h"

#include "compiler/analysis/chebyshev.h"
#include "compiler/bootstrap/bootstrap_node.h"
#include "compiler/merging/result_split.h"

namespace keylease::compiler {
namespace {

// The first prime exceeds a result's scaled magnitude by this many bits, at no extra bits.
constexpr int kHeadroomBits = 5;
constexpr int kFreeExtraBits = 3;
// A value with several users stays within this factor of its natural scale.
constexpr double kSharedScaleFactor = 4;
constexpr int kMaxRequestRaises = 6;
constexpr uint64_t kWorkPerMultiplier = 20;
// Covers the change of primes between iterations.
constexpr double kRequestMargin = 1.001;
// A fitted rescale may remove few bits or none, so an excess is measured against this instead.
constexpr double kMinExcessiveRatio = 0x1p40;
// Lets the weights absorb the rounding of a fitted scale.
constexpr double kWeightScaleMargin = 0.99;
constexpr double kMinMagnitude = 0x1p-60;
// Keeps the scale of a small result below the first prime.
constexpr double kMinOutputMagnitude = 1.0 / 8;

double GetTermScale(const Term& term, const std::vector<NodeScale>& scales) {
  double scale = 1;
  for (const NodeId factor : term.ListFactors()) scale *= scales[factor].scale;
  return scale;
}

double RoundToMultiple(double value, double step) {
  return std::max(1.0, std::round(value / step)) * step;
}

// The attempts to bring the terms of one sum to one scale.
struct Matching {
  double min_request = 0;
  int raise_count = 0;
  // Whether the sum has an extra rescale instead, which makes room for large multipliers.
  bool has_failed = false;
};

class ScaleAssigner {
 public:
  ScaleAssigner(const Graph& graph, const ModulusChain& chain, const ScaleTargets& targets,
                WorkBudget& budget)
      : graph_(graph),
        nodes_(graph.nodes),
        outputs_(graph.outputs),
        chain_(chain),
        targets_(targets),
        budget_(budget),
        scales_(nodes_.size()),
        matchings_(nodes_.size()),
        is_output_(nodes_.size()),
        is_shared_(nodes_.size()),
        is_flexible_(nodes_.size()) {
    std::vector<std::optional<size_t>> user_sources(nodes_.size());
    for (const GraphOutput& output : outputs_) {
      is_output_[output.node] = true;
      user_sources[output.node] = SIZE_MAX;
    }
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      scales_[id].rescale_count =
          IsFitted() ? targets.rescale_counts[id] : nodes_[id].GetMinRescaleCount();
      for (const NodeId operand : nodes_[id].GetOperands()) {
        if (user_sources[operand].value_or(nodes_[id].source) != nodes_[id].source) {
          is_shared_[operand] = true;
        }
        user_sources[operand] = nodes_[id].source;
      }
    }
    for (NodeId id = 0; id < nodes_.size(); ++id) is_flexible_[id] = ComputeFlexibility(id);
  }

  // Scales depend on the primes, and so on the levels, which grow when a scale needs another
  // rescale or limb. The levels never shrink and requests are raised a bounded number of times, so
  // the iteration ends.
  std::vector<NodeScale> Run() && {
    RaiseLevels(graph_, scales_);
    do {
      has_changed_ = false;
      for (NodeScale& entry : scales_) entry.scale = 0;
      for (const GraphOutput& output : outputs_) AssignScale(output.node);
      for (NodeId id = 0; id < nodes_.size(); ++id) AssignScale(id);
      RaiseLevels(graph_, scales_);
    } while (has_changed_ && !budget_.IsExhausted() &&
             GetMaxLevel(scales_) <= chain_.GetLevelCount());
    return std::move(scales_);
  }

 private:
  bool IsFitted() const { return !targets_.scales.empty(); }

  bool IsFixed(NodeId id) const { return !targets_.is_fixed.empty() && targets_.is_fixed[id]; }

  bool IsFlexible(NodeId id) const { return is_flexible_[id] && scales_[id].scale == 0; }

  bool IsFlexible(const Term& term) const {
    return IsFlexible(term.left) || (term.right && IsFlexible(*term.right));
  }

  // Whether the node can probably take any scale that a user requests.
  bool ComputeFlexibility(NodeId id) const {
    const GraphNode& node = nodes_[id];
    if (is_shared_[id] || IsFixed(id)) return false;
    if (node.kind == NodeKind::kTransform || node.kind == NodeKind::kBootstrap ||
        (node.GetMinRescaleCount() > 0 && !node.HasProduct())) {
      return true;
    }
    return std::all_of(node.terms.begin(), node.terms.end(), [&](const Term& term) {
      return IsFlexible(term) || (node.HasProduct() && !term.right);
    });
  }

  double GetTermMagnitude(const Term& term) const {
    double magnitude = std::abs(term.coefficient);
    for (const NodeId factor : term.ListFactors()) magnitude *= nodes_[factor].magnitude;
    return magnitude;
  }

  // The scale of a value of magnitude 1.
  double GetUnitScale(NodeId id) const {
    const size_t level = scales_[id].level;
    const double prime = chain_.GetDivisor(std::max<size_t>(level - 1, 1));
    const double limit = std::ldexp(chain_.GetDivisor(0), -kHeadroomBits);
    return std::ldexp(level == 1 ? std::min(prime, limit) : prime, targets_.extra_bits);
  }

  double GetNaturalScale(NodeId id) const {
    if (IsFitted()) return targets_.scales[id];
    double magnitude =
        std::max(nodes_[id].magnitude, is_output_[id] ? kMinOutputMagnitude : kMinMagnitude);
    if (nodes_[id].kind == NodeKind::kCombine) {
      // After cancellation, the operands' errors are still relative to their own magnitudes.
      for (const Term& term : nodes_[id].terms) {
        magnitude = std::max(magnitude, 0x1p-12 * GetTermMagnitude(term));
      }
    }
    return GetUnitScale(id) / magnitude;
  }

  double GetDivisor(const NodeScale& entry) const {
    double divisor = 1;
    for (size_t index = entry.level; index < entry.GetWorkingLevel(); ++index) {
      divisor *= chain_.GetDivisor(index);
    }
    return divisor;
  }

  // Whether `unrescaled_scale` leaves so much above `desired` that another rescale is due.
  bool IsExcessive(const NodeScale& entry, double unrescaled_scale, double desired) const {
    return unrescaled_scale / GetDivisor(entry) / desired >=
           (IsFitted() ? kMinExcessiveRatio : chain_.GetDivisor(entry.GetWorkingLevel()) / 16);
  }

  void AddRescale(NodeScale& entry) {
    ++entry.rescale_count;
    has_changed_ = true;
  }

  // Returns the node's scale, which is `requested` if that is possible.
  double AssignScale(NodeId id, std::optional<double> requested = std::nullopt) {
    NodeScale& entry = scales_[id];
    if (entry.scale != 0) return entry.scale;
    budget_.Charge(nodes_[id].EstimatePassWork());
    const double natural = GetNaturalScale(id);
    const double factor = IsFixed(id) ? 1 : is_shared_[id] ? kSharedScaleFactor : 0x1p200;
    const double desired =
        std::clamp(requested.value_or(natural), natural / factor, natural * factor);
    entry.unrescaled_scale = SelectUnrescaledScale(id, desired, std::min(desired, natural));
    entry.scale = entry.unrescaled_scale / GetDivisor(entry);
    const double bits = std::log2(entry.scale * GetLargestMagnitude(id) * kModulusMargin);
    while (chain_.GetModulusBits(entry.min_level) < bits &&
           entry.min_level <= ckks::kMaxLimbCount) {
      has_changed_ |= ++entry.min_level > entry.level;
    }
    return entry.scale;
  }

  // The modulus must also hold the plaintexts, which exceed the result where terms cancel or an
  // operand's element is nearly zero.
  double GetLargestMagnitude(NodeId id) const {
    const GraphNode& node = nodes_[id];
    double magnitude = std::max(node.magnitude, GetMaxMagnitude(node.constants));
    // SEAL encodes and decodes only at a scale below the modulus.
    if (!chain_.IsInCatalog() && (node.kind == NodeKind::kInput || is_output_[id])) {
      magnitude = std::max(magnitude, 1.0);
    }
    if (is_output_[id]) {
      magnitude = std::max(magnitude, GetSplitMagnitude(graph_, id, chain_.IsInCatalog() ? 0 : 1));
    }
    if (node.kind != NodeKind::kTransform && node.kind != NodeKind::kMaskRecords) return magnitude;
    const double operand_scale = scales_[node.GetOperand()].scale;
    return std::max(magnitude, node.GetLinearGain() / operand_scale / GetDivisor(scales_[id]));
  }

  // `precision` is the scale whose noise the node may add.
  double SelectUnrescaledScale(NodeId id, double desired, double precision) {
    switch (nodes_[id].kind) {
      case NodeKind::kInput:
        return desired;
      case NodeKind::kBootstrap:
        AssignScale(nodes_[id].GetOperand());
        return desired;
      case NodeKind::kCombine:
        return SelectCombineScale(id, desired, precision);
      case NodeKind::kTransform:
      case NodeKind::kMaskRecords:
        return SelectPlaintextProductScale(id, desired, precision);
      default:
        return AssignScale(nodes_[id].GetOperand(), desired * GetDivisor(scales_[id]));
    }
  }

  double SelectPlaintextProductScale(NodeId id, double desired, double precision) {
    const NodeId operand = nodes_[id].GetOperand();
    const int slack_bits = targets_.extra_bits <= kFreeExtraBits ? 8 : kFreeExtraBits;
    // Below this, the rounding of the plaintext would dominate the error.
    const double minimum =
        IsFitted()
            ? AssignScale(operand) * targets_.weight_scales[id] * kWeightScaleMargin
            : std::ldexp(AssignScale(operand) * nodes_[operand].magnitude * precision, -slack_bits);
    while (IsExcessive(scales_[id], minimum, desired)) AddRescale(scales_[id]);
    return std::max(minimum, desired * GetDivisor(scales_[id]));
  }

  // Returns the scale that the term has without a multiplier, which is `requested` if possible.
  double AssignTermScale(const Term& term, std::optional<double> requested, double precision) {
    const double factor = std::abs(term.coefficient);
    if (!requested || factor == 0) {
      AssignScale(term.left);
      if (term.right) AssignScale(*term.right);
    } else if (!term.right) {
      AssignScale(term.left, *requested * factor);
    } else if (term.is_cube) {
      AssignScale(term.left, std::cbrt(*requested * factor));
    } else if (term.left == term.right) {
      AssignScale(term.left, std::sqrt(*requested * factor));
    } else {
      const bool is_swapped = IsFlexible(term.left) && !IsFlexible(*term.right);
      const NodeId first = is_swapped ? *term.right : term.left;
      const NodeId second = is_swapped ? term.left : *term.right;
      // A first factor with a large scale must not cost the second its precision.
      const double minimum =
          std::min(precision * factor * nodes_[first].magnitude, GetNaturalScale(second));
      AssignScale(second, std::max(*requested * factor / AssignScale(first),
                                   std::ldexp(minimum, -kFreeExtraBits)));
    }
    return GetTermScale(term, scales_) / factor;
  }

  // Products, and the terms of a sum without a rescale, have no room for a large multiplier.
  bool MustMatch(NodeId id, const Term& term) const {
    return term.right || scales_[id].rescale_count == 0;
  }

  // Assigns the operands, the inflexible ones first. Returns each term's scale.
  std::vector<double> AssignTermScales(NodeId id, double requested, double precision) {
    const std::vector<Term>& terms = nodes_[id].terms;
    std::vector<double> term_scales(terms.size());
    bool is_first = true;
    for (const bool takes_flexible : {false, true}) {
      for (size_t index = 0; index < terms.size(); ++index) {
        const Term& term = terms[index];
        if (!MustMatch(id, term) || term.coefficient == 0 || term_scales[index] != 0) continue;
        if (!takes_flexible && IsFlexible(term)) continue;
        term_scales[index] = AssignTermScale(term, requested, precision);
        if (is_first) requested = RoundToMultiple(requested, term_scales[index]);
        is_first = false;
      }
    }
    for (size_t index = 0; index < terms.size(); ++index) {
      term_scales[index] = AssignTermScale(terms[index], std::nullopt, precision);
    }
    return term_scales;
  }

  // Sets the multipliers for `scale`, and returns whether their rounding is within `tolerance`.
  bool TryMultipliers(NodeId id, const std::vector<double>& term_scales, double scale,
                      double tolerance) {
    const std::vector<Term>& terms = nodes_[id].terms;
    budget_.Charge(kWorkPerMultiplier * terms.size());
    scales_[id].multipliers.clear();
    for (size_t index = 0; index < terms.size(); ++index) {
      const double ratio = scale / term_scales[index];
      scales_[id].multipliers.push_back(std::copysign(std::round(ratio), terms[index].coefficient));
      const double relative_error = ratio == 0 ? 1 : std::abs(std::round(ratio) / ratio - 1);
      tolerance -= std::max(0.0, relative_error - 0x1p-48) * GetTermMagnitude(terms[index]);
    }
    return tolerance >= 0;
  }

  // The scale to request for the terms that must match.
  double GetTermRequest(NodeId id, double desired, double precision) const {
    const GraphNode& node = nodes_[id];
    const double request = std::max(desired, matchings_[id].min_request);
    if (!node.HasProduct()) return request;
    // A second rescale is usually due to a large factor. A flexible one can still match exactly.
    const bool uses_all_rescales =
        !matchings_[id].has_failed &&
        std::any_of(node.terms.begin(), node.terms.end(), [&](const Term& term) {
          return term.right && term.left != term.right && IsFlexible(term);
        });
    const double divisor =
        uses_all_rescales ? GetDivisor(scales_[id]) : chain_.GetDivisor(scales_[id].level);
    if (IsFitted()) return std::max(request, desired * divisor);
    return std::max(
        {request, desired * divisor, std::ldexp(precision * GetUnitScale(id), -kFreeExtraBits)});
  }

  // The scales at or near `ideal`, nearest first, that suit some term exactly: the multiples of its
  // own scale, and of its operands' for the case of integer coefficients.
  std::vector<double> ListCandidates(NodeId id, const std::vector<double>& term_scales,
                                     double ideal) const {
    std::vector<double> candidates;
    for (size_t index = 0; index < term_scales.size(); ++index) {
      const Term& term = nodes_[id].terms[index];
      if (GetTermMagnitude(term) == 0) continue;
      candidates.push_back(RoundToMultiple(ideal, term_scales[index]));
      candidates.push_back(RoundToMultiple(ideal, GetTermScale(term, scales_)));
    }
    if (scales_[id].rescale_count > 0 || candidates.empty()) candidates.push_back(ideal);
    std::sort(candidates.begin(), candidates.end(), [&](double left, double right) {
      return std::pair(std::abs(left - ideal), left) < std::pair(std::abs(right - ideal), right);
    });
    candidates.erase(std::unique(candidates.begin(), candidates.end()), candidates.end());
    return candidates;
  }

  // If a term could not come down to `request`, asks all terms for its scale in the next iteration.
  bool TryRaiseRequest(NodeId id, const std::vector<double>& term_scales, double request) {
    double largest = 0;
    for (size_t index = 0; index < term_scales.size(); ++index) {
      const Term& term = nodes_[id].terms[index];
      if (MustMatch(id, term) && GetTermMagnitude(term) > 0)
        largest = std::max(largest, term_scales[index]);
    }
    Matching& matching = matchings_[id];
    if (largest <= request * kRequestMargin || matching.raise_count == kMaxRequestRaises)
      return false;
    matching = {largest * kRequestMargin, matching.raise_count + 1};
    has_changed_ = true;
    return true;
  }

  double SelectCombineScale(NodeId id, double desired, double precision) {
    NodeScale& entry = scales_[id];
    const double request = GetTermRequest(id, desired, precision);
    const std::vector<double> term_scales = AssignTermScales(id, request, precision);
    const double tolerance = std::max(kMultiplierTolerance / precision,
                                      targets_.tolerances.empty() ? 0 : targets_.tolerances[id]);
    for (;; AddRescale(entry)) {
      const double ideal = std::max(request, desired * GetDivisor(entry));
      bool is_excessive = false;
      for (const double scale : ListCandidates(id, term_scales, ideal)) {
        if (!TryMultipliers(id, term_scales, scale, tolerance)) continue;
        is_excessive = IsExcessive(entry, scale, desired);
        if (!is_excessive) return scale;
        break;
      }
      // The caller refuses such a limb count.
      if (entry.rescale_count > ckks::kMaxLimbCount) return ideal;
      if (is_excessive) continue;
      if (!matchings_[id].has_failed && TryRaiseRequest(id, term_scales, request)) {
        return std::max(ideal, matchings_[id].min_request);
      }
      matchings_[id] = {.has_failed = true};
    }
  }

  const Graph& graph_;
  const std::vector<GraphNode>& nodes_;
  const std::vector<GraphOutput>& outputs_;
  const ModulusChain& chain_;
  const ScaleTargets& targets_;
  WorkBudget& budget_;
  std::vector<NodeScale> scales_;
  std::vector<Matching> matchings_;
  std::vector<bool> is_output_;
  // Whether several circuit nodes, or one and the outputs, use the value.
  std::vector<bool> is_shared_;
  std::vector<bool> is_flexible_;
  bool has_changed_ = false;
};

}  // namespace

bool ScaleAssignment::IsFeasible(const Graph& graph) const {
  if (GetMaxLevel(nodes) > chain.GetLevelCount()) return false;
  for (NodeId id = 0; id < nodes.size(); ++id) {
    for (const NodeId operand : graph.nodes[id].GetOperands()) {
      if (!chain.GetPrimes(nodes[operand].level).Contains(GetWorkingPrimes(id))) return false;
    }
  }
  return true;
}

std::vector<NodeScale> AssignScales(const Graph& graph, const ModulusChain& chain,
                                    const ScaleTargets& targets, WorkBudget& budget) {
  return ScaleAssigner(graph, chain, targets, budget).Run();
}

void RaiseLevels(const Graph& graph, std::vector<NodeScale>& scales) {
  for (NodeId id = scales.size(); id-- > 0;) {
    scales[id].level = std::max(scales[id].level, scales[id].min_level);
    const bool is_bootstrap = graph.nodes[id].kind == NodeKind::kBootstrap;
    if (is_bootstrap) scales[id].level = std::max(scales[id].level, kMinBootstrapOutputLevel);
    for (const NodeId operand : graph.nodes[id].GetOperands()) {
      scales[operand].level =
          std::max(scales[operand].level,
                   is_bootstrap ? kBootstrapInputLevel : scales[id].GetWorkingLevel());
    }
  }
}

size_t GetMaxLevel(const std::vector<NodeScale>& scales) {
  size_t level = 0;
  for (const NodeScale& entry : scales) level = std::max(level, entry.level);
  return level;
}

}  // namespace keylease::compiler
