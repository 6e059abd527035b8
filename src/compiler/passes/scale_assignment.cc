#include "compiler/passes/scale_assignment.h"

#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

// The first prime exceeds a result's scaled magnitude by this many bits, at no extra bits.
constexpr int kHeadroomBits = 5;
constexpr int kFreeExtraBits = 3;
// The modulus must exceed twice the scaled magnitude, with a margin for the error.
constexpr double kModulusMargin = 2.5;
// The rounding of multipliers may add this much error, times the scale. A rescale adds more.
constexpr double kMultiplierTolerance = 0x1p12;
// A value with several users stays within this factor of its natural scale.
constexpr double kSharedScaleFactor = 4;
constexpr int kMaxRequestRaises = 6;
constexpr uint64_t kWorkPerMultiplier = 20;
// Covers the change of primes between iterations.
constexpr double kRequestMargin = 1.001;
constexpr double kMinMagnitude = 0x1p-60;
// Keeps the scale of a small result below the first prime.
constexpr double kMinOutputMagnitude = 1.0 / 8;

// Continues the chain with its last prime, so that a refusal can state the limbs that it needs.
double GetPrime(const ckks::Parameters& parameters, size_t index) {
  const std::span<const uint64_t> primes = parameters.GetDataPrimes();
  return static_cast<double>(primes[std::min(index, primes.size() - 1)]);
}

double GetExtendedModulusBits(const ckks::Parameters& parameters, size_t limb_count) {
  const size_t chain_limbs = std::min(limb_count, parameters.GetMaxLimbCount());
  return parameters.GetModulusBits(chain_limbs) +
         (limb_count - chain_limbs) * std::log2(GetPrime(parameters, limb_count));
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
  ScaleAssigner(const Graph& graph, const ckks::Parameters& parameters, int extra_bits,
                WorkBudget& budget)
      : nodes_(graph.nodes),
        outputs_(graph.outputs),
        parameters_(parameters),
        extra_bits_(extra_bits),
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
      scales_[id].rescale_count = nodes_[id].GetMinRescaleCount();
      for (const NodeId operand : nodes_[id].GetOperands()) {
        if (user_sources[operand].value_or(nodes_[id].source) != nodes_[id].source) {
          is_shared_[operand] = true;
        }
        user_sources[operand] = nodes_[id].source;
      }
    }
    for (NodeId id = 0; id < nodes_.size(); ++id) is_flexible_[id] = ComputeFlexibility(id);
  }

  // Scales depend on the primes, and so on the limb counts, which grow when a scale needs another
  // rescale or limb. The counts never shrink and requests are raised a bounded number of times, so
  // the iteration ends.
  std::vector<NodeScale> Run() && {
    AssignLimbCounts();
    do {
      has_changed_ = false;
      for (NodeScale& entry : scales_) entry.scale = 0;
      for (const GraphOutput& output : outputs_) AssignScale(output.node);
      for (NodeId id = 0; id < nodes_.size(); ++id) AssignScale(id);
      AssignLimbCounts();
    } while (has_changed_ && !budget_.IsExhausted() &&
             GetMaxLimbCount(scales_) <= parameters_.GetMaxLimbCount());
    return std::move(scales_);
  }

 private:
  void AssignLimbCounts() {
    for (NodeId id = nodes_.size(); id-- > 0;) {
      NodeScale& entry = scales_[id];
      entry.limb_count = std::max(entry.limb_count, entry.min_limb_count);

      for (const NodeId operand : nodes_[id].GetOperands()) {
        scales_[operand].limb_count =
            std::max(scales_[operand].limb_count, entry.GetWorkingLimbCount());
      }
    }
  }

  bool IsFlexible(NodeId id) const { return is_flexible_[id] && scales_[id].scale == 0; }

  bool IsFlexible(const Term& term) const {
    return IsFlexible(term.left) || (term.right && IsFlexible(*term.right));
  }

  // Whether the node can probably take any scale that a user requests.
  bool ComputeFlexibility(NodeId id) const {
    const GraphNode& node = nodes_[id];
    if (is_shared_[id]) return false;
    if (node.GetMinRescaleCount() > 0 && !node.HasProduct()) return true;
    return std::all_of(node.terms.begin(), node.terms.end(), [&](const Term& term) {
      return IsFlexible(term) || (node.HasProduct() && !term.right);
    });
  }

  double GetTermMagnitude(const Term& term) const {
    return std::abs(term.coefficient) * nodes_[term.left].magnitude *
           (term.right ? nodes_[*term.right].magnitude : 1);
  }

  // The scale of a value of magnitude 1.
  double GetUnitScale(NodeId id) const {
    const size_t limb_count = scales_[id].limb_count;
    const double prime = GetPrime(parameters_, std::max<size_t>(limb_count - 1, 1));
    const double limit = std::ldexp(GetPrime(parameters_, 0), -kHeadroomBits);
    return std::ldexp(limb_count == 1 ? std::min(prime, limit) : prime, extra_bits_);
  }

  double GetNaturalScale(NodeId id) const {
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
    for (size_t index = entry.limb_count; index < entry.GetWorkingLimbCount(); ++index) {
      divisor *= GetPrime(parameters_, index);
    }
    return divisor;
  }

  // Whether `unrescaled_scale` leaves so much above `desired` that another rescale is due.
  bool IsExcessive(const NodeScale& entry, double unrescaled_scale, double desired) const {
    return unrescaled_scale / GetDivisor(entry) / desired >=
           GetPrime(parameters_, entry.GetWorkingLimbCount()) / 16;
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
    const double factor = is_shared_[id] ? kSharedScaleFactor : 0x1p200;
    const double desired =
        std::clamp(requested.value_or(natural), natural / factor, natural * factor);
    entry.unrescaled_scale = SelectUnrescaledScale(id, desired, std::min(desired, natural));
    entry.scale = entry.unrescaled_scale / GetDivisor(entry);
    const double bits = std::log2(entry.scale * GetLargestMagnitude(id) * kModulusMargin);
    while (GetExtendedModulusBits(parameters_, entry.min_limb_count) < bits &&
           entry.min_limb_count <= ckks::kMaxLimbCount) {
      has_changed_ |= ++entry.min_limb_count > entry.limb_count;
    }
    return entry.scale;
  }

  // The modulus must also hold the plaintexts, which exceed the result where terms cancel or an
  // operand's element is nearly zero.
  double GetLargestMagnitude(NodeId id) const {
    const GraphNode& node = nodes_[id];
    double magnitude = std::max(node.magnitude, GetMaxMagnitude(node.constants));
    // SEAL encodes and decodes only at a scale below the modulus.
    if (node.kind == NodeKind::kInput || is_output_[id]) magnitude = std::max(magnitude, 1.0);
    for (const Diagonal& diagonal : node.diagonals) {
      magnitude =
          std::max(magnitude, GetMaxMagnitude(diagonal.weights) / scales_[node.GetOperand()].scale);
    }
    if (node.kind != NodeKind::kMaskRecords) return magnitude;
    return std::max(magnitude, 1 / scales_[node.GetOperand()].scale);
  }

  // `precision` is the scale whose noise the node may add.
  double SelectUnrescaledScale(NodeId id, double desired, double precision) {
    switch (nodes_[id].kind) {
      case NodeKind::kInput:
        return desired;
      case NodeKind::kCombine:
        return SelectCombineScale(id, desired, precision);
      case NodeKind::kTransform:
      case NodeKind::kMaskRecords:
        return SelectPlaintextProductScale(id, desired, precision);
      default:
        return AssignScale(nodes_[id].GetOperand(), desired);
    }
  }

  double SelectPlaintextProductScale(NodeId id, double desired, double precision) {
    const NodeId operand = nodes_[id].GetOperand();
    const int slack_bits = extra_bits_ <= kFreeExtraBits ? 8 : kFreeExtraBits;
    // Below this, the rounding of the plaintext would dominate the error.
    const double minimum =
        std::ldexp(AssignScale(operand) * nodes_[operand].magnitude * precision, -slack_bits);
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
        uses_all_rescales ? GetDivisor(scales_[id]) : GetPrime(parameters_, scales_[id].limb_count);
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
    for (;; AddRescale(entry)) {
      const double ideal = std::max(request, desired * GetDivisor(entry));
      bool is_excessive = false;
      for (const double scale : ListCandidates(id, term_scales, ideal)) {
        if (!TryMultipliers(id, term_scales, scale, kMultiplierTolerance / precision)) continue;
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

  const std::vector<GraphNode>& nodes_;
  const std::vector<GraphOutput>& outputs_;
  const ckks::Parameters& parameters_;
  const int extra_bits_;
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

std::vector<NodeScale> AssignScales(const Graph& graph, const ckks::Parameters& parameters,
                                    int extra_bits, WorkBudget& budget) {
  return ScaleAssigner(graph, parameters, extra_bits, budget).Run();
}

size_t GetMaxLimbCount(const std::vector<NodeScale>& scales) {
  size_t limb_count = 0;
  for (const NodeScale& entry : scales) limb_count = std::max(limb_count, entry.limb_count);
  return limb_count;
}

double GetTermScale(const Term& term, const std::vector<NodeScale>& scales) {
  return scales[term.left].scale * (term.right ? scales[*term.right].scale : 1);
}

}  // namespace keylease::compiler
