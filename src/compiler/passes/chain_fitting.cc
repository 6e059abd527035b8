#include "compiler/passes/chain_fitting.h"

#include <bit>

#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

// AssignScales may add rescales, after which the chain is fitted again.
constexpr int kMaxFitCount = 3;
// Keeps the requested scales of the lowest level clear of the modulus that they must fit.
constexpr double kFillMargin = 1.01;
// Of a value whose noise reaches no output, relative to its magnitude.
constexpr double kMinRelativeScale = 0x1p12;
// The operand of a multiplier may end at this many times its least scale.
constexpr double kMultiplierMargin = 4;
constexpr uint64_t kWorkPerBasis = 50;

// `base` with every count of the widest other primes and every subset of the narrower ones. Outside
// the catalog, SEAL may hold the secret, so only the prefixes of the chain qualify.
std::vector<PrimeSet> ListExtensions(const ckks::Parameters& parameters, PrimeSet base) {
  std::vector<PrimeSet> bases;
  if (!parameters.IsCatalogPool()) {
    while (bases.size() < parameters.GetMaxLimbCount())
      bases.push_back(PrimeSet::MakePrefix(bases.size() + 1));
    return bases;
  }
  const int wide_bit_count = std::bit_width(parameters.GetPrime(0));
  std::vector<PrimeSet> subsets = {base};
  PrimeSet wide;
  for (const size_t index : parameters.GetPool() - base) {
    if (static_cast<int>(std::bit_width(parameters.GetPrime(index))) == wide_bit_count) {
      wide = wide | PrimeSet{index};
      continue;
    }
    for (size_t count = subsets.size(); count-- > 0;) {
      subsets.push_back(subsets[count] | PrimeSet{index});
    }
  }
  for (PrimeSet primes : subsets) {
    bases.push_back(primes);
    for (const size_t index : wide) bases.push_back(primes = primes | PrimeSet{index});
  }
  return bases;
}

v1::KeyRole GetKeyRole(const GraphNode& node) {
  if (node.HasCube()) return v1::KEY_ROLE_CUBIC_RELINEARIZATION;
  if (node.HasProduct()) return v1::KEY_ROLE_RELINEARIZATION;
  if (node.kind == NodeKind::kSwitchKey) return v1::KEY_ROLE_SWITCH;
  return node.kind == NodeKind::kConjugate ? v1::KEY_ROLE_CONJUGATION : v1::KEY_ROLE_ROTATION;
}

class ChainFitter {
 public:
  ChainFitter(const Graph& graph, const ckks::Parameters& parameters,
              std::span<const NodeLimits> limits, std::span<const KeyBasis> key_bases,
              std::vector<NodeScale> structure, WorkBudget& budget)
      : graph_(graph),
        parameters_(parameters),
        model_(parameters),
        limits_(limits),
        key_bases_(key_bases),
        structure_(std::move(structure)),
        budget_(budget),
        min_scales_(graph.nodes.size()),
        min_unrescaled_scales_(graph.nodes.size()),
        is_squared_(graph.nodes.size()),
        targets_{.scales = std::vector<double>(graph.nodes.size()),
                 .weight_scales = std::vector<double>(graph.nodes.size())} {}

  std::optional<ScaleAssignment> Run() && {
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) DeriveMinScales(id);
    targets_.scales = min_scales_;
    if (!FitLowestLevel()) return std::nullopt;
    for (size_t level = 2; level <= GetMaxLevel(structure_); ++level) {
      if (!FitLevel(level)) return std::nullopt;
    }
    for (const NodeScale& entry : structure_)
      targets_.rescale_counts.push_back(entry.rescale_count);
    ModulusChain chain(parameters_, levels_);
    std::vector<NodeScale> scales = AssignScales(graph_, chain, targets_, budget_);
    return ScaleAssignment{std::move(chain), std::move(scales)};
  }

 private:
  // What a term's operands would give without a multiplier.
  double GetMinTermScale(const Term& term) const {
    double scale = 1 / std::abs(term.coefficient);
    for (const NodeId factor : term.ListFactors()) scale *= min_scales_[factor];
    return scale;
  }

  // The rounding of the coefficients adds up over the diagonals, at the worst of many slots.
  double GetMinWeightScale(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    const double count = node.diagonals.size();
    const double error = node.kind == NodeKind::kMaskRecords
                             ? model_.GetEncodingBound()
                             : std::sqrt(parameters_.GetRingDegree() / 12.0) *
                                   (0.8 * count + 3.2 * std::sqrt(count));
    return std::max(error * graph_.nodes[node.GetOperand()].magnitude / limits_[id].weight_error,
                    1 / std::max(node.GetLinearGain(), 0x1p-60));
  }

  double GetMinCombinationScale(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    double scale = 0;
    for (const Term& term : node.terms) {
      if (term.coefficient == 0) continue;
      const bool has_multiplier = !term.right && structure_[id].rescale_count > 0;
      scale = std::max(scale, has_multiplier
                                  ? min_scales_[id] * min_scales_[term.left] * kMultiplierMargin *
                                        graph_.nodes[term.left].magnitude * node.terms.size() /
                                        kMultiplierTolerance
                                  : GetMinTermScale(term));
    }
    return IsUniform(node.constants)
               ? scale
               : std::max(scale, model_.GetEncodingBound() / limits_[id].rounding.bound);
  }

  void DeriveMinScales(NodeId id) {
    const GraphNode& node = graph_.nodes[id];
    budget_.Charge(node.EstimatePassWork());
    double& scale = min_scales_[id];
    scale = kMinRelativeScale / std::max(node.magnitude, 0x1p-60);
    if (node.kind == NodeKind::kInput) {
      // This assumes that the input leaves a prime to divide by. The verifier does not.
      const Noise noise = graph_.allows_public_key
                              ? model_.GetPublicKeyNoise(std::exp2(ckks::kMinPrimeBits))
                              : model_.GetEncryptionNoise();
      scale = std::max(scale, limits_[id].rounding.GetMinScale(noise));
      return;
    }
    if (structure_[id].rescale_count > 0 || node.MaySwitchKeys()) {
      scale = std::max(scale, limits_[id].rounding.GetMinScale(model_.GetRoundingNoise()));
    }
    double& unrescaled_scale = min_unrescaled_scales_[id];
    if (node.kind == NodeKind::kTransform || node.kind == NodeKind::kMaskRecords) {
      targets_.weight_scales[id] = GetMinWeightScale(id);
      // A baby step with children is divided by P at the operand's scale.
      const double rotation_scale =
          node.MaySwitchKeys()
              ? node.GetLinearGain() * limits_[id].key.GetMinScale(model_.GetRoundingNoise())
              : 0;
      unrescaled_scale =
          targets_.weight_scales[id] * std::max(min_scales_[node.GetOperand()], rotation_scale);
    } else {
      unrescaled_scale = node.kind == NodeKind::kCombine ? GetMinCombinationScale(id)
                                                         : min_scales_[node.GetOperand()];
    }
    if (structure_[id].rescale_count == 0) scale = std::max(scale, unrescaled_scale);
  }

  // Any more than a square requests would double with each further square.
  void RequestScale(NodeId id, double scale) {
    if (!is_squared_[id]) targets_.scales[id] = std::max(targets_.scales[id], scale);
  }

  // The node's requested scale, times what the rescales between its levels so far divide by.
  double GetUnrescaledScale(NodeId id) const {
    return targets_.scales[id] *
           ckks::GetScaleFactor(parameters_, levels_[structure_[id].level - 1], levels_.back());
  }

  void RequestTermScale(const Term& term, double scale) {
    const std::vector<NodeId> factors = term.ListFactors();
    const double excess = scale / GetMinTermScale(term);
    if (factors.size() == 2 && is_squared_[factors[0]] != is_squared_[factors[1]]) {
      const NodeId fixed = factors[is_squared_[factors[1]]];
      const NodeId free = factors[is_squared_[factors[0]]];
      RequestScale(free, min_scales_[free] * excess * min_scales_[fixed] / targets_.scales[fixed]);
      return;
    }
    for (const NodeId factor : factors) {
      RequestScale(factor, min_scales_[factor] * std::pow(excess, 1.0 / factors.size()));
    }
  }

  // Passes the scales of the nodes that work on the newest level to their operands.
  void PropagateScales() {
    const auto is_working = [&](NodeId id) {
      return structure_[id].GetWorkingLevel() == levels_.size();
    };
    for (NodeId id = graph_.input_count; id < graph_.nodes.size(); ++id) {
      const Term& term = graph_.nodes[id].terms.front();
      if (!is_working(id) || term.right != term.left || term.coefficient == 0) continue;
      if (!is_squared_[term.left]) targets_.scales[term.left] = 0;
      is_squared_[term.left] = false;
      RequestTermScale(term, GetUnrescaledScale(id));
      is_squared_[term.left] = true;
    }
    for (NodeId id = graph_.nodes.size(); id-- > graph_.input_count;) {
      const GraphNode& node = graph_.nodes[id];
      if (!is_working(id)) continue;
      const double scale = GetUnrescaledScale(id);
      if (node.kind != NodeKind::kCombine) {
        const double weight_scale = targets_.weight_scales[id];
        RequestScale(node.GetOperand(), weight_scale == 0 ? scale : scale / weight_scale);
        continue;
      }
      for (const Term& term : node.terms) {
        const bool has_multiplier = !term.right && structure_[id].rescale_count > 0;
        if (term.coefficient != 0 && !has_multiplier) RequestTermScale(term, scale);
      }
    }
  }

  // Whether a value of `level` or above gets to a lower level by dropping limbs.
  bool MustContainLowerLevel(size_t level) const {
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      if (structure_[id].GetWorkingLevel() >= level) continue;
      for (const NodeId operand : graph_.nodes[id].GetOperands()) {
        if (structure_[operand].level >= level) return true;
      }
    }
    return false;
  }

  // The bases of the keys that the first key switch on `level` could use. Empty if it has none.
  std::vector<PrimeSet> ListKeyBases(size_t level) const {
    std::vector<PrimeSet> bases;
    for (NodeId id = 0; id < graph_.nodes.size() && bases.empty(); ++id) {
      const GraphNode& node = graph_.nodes[id];
      if (structure_[id].GetWorkingLevel() != level || !node.MaySwitchKeys()) continue;
      for (const KeyBasis& key : key_bases_) {
        if (key.role == GetKeyRole(node)) bases.push_back(key.primes);
      }
    }
    return bases;
  }

  std::optional<PrimeSet> SelectPrimes(size_t level, double min_bits) const {
    const PrimeSet base = level > 1 && MustContainLowerLevel(level) ? levels_.back() : PrimeSet();
    std::vector<PrimeSet> candidates = ListKeyBases(level);
    if (candidates.empty()) candidates = ListExtensions(parameters_, base);
    budget_.Charge(kWorkPerBasis * (candidates.size() + graph_.nodes.size()));
    std::optional<PrimeSet> best;
    const auto get_rank = [&](PrimeSet primes) {
      return std::pair(primes.GetCount(), parameters_.GetModulusBits(primes));
    };
    for (const PrimeSet primes : candidates) {
      if (primes.IsEmpty() || !primes.Contains(base)) continue;
      if (!(parameters_.GetModulusBits(primes) >= min_bits)) continue;
      if (!best || get_rank(primes) < get_rank(*best)) best = primes;
    }
    return best;
  }

  // All scales of this level are proportional to those of the outputs, and grow to fill it.
  bool FitLowestLevel() {
    levels_ = {PrimeSet()};
    PropagateScales();
    // SEAL encodes and decodes only at a scale below the modulus.
    const double min_magnitude = parameters_.IsCatalogPool() ? 0 : 1;
    double largest = 1;
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      const GraphNode& node = graph_.nodes[id];
      if (structure_[id].level != 1) continue;
      largest = std::max(
          largest, targets_.scales[id] *
                       std::max({node.magnitude, GetMaxMagnitude(node.constants), min_magnitude}));
    }
    const double min_bits = std::log2(largest * kModulusMargin * kFillMargin);
    const std::optional<PrimeSet> primes = SelectPrimes(1, min_bits);
    if (!primes) return false;
    levels_ = {*primes};
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      if (structure_[id].level != 1) continue;
      targets_.scales[id] *= std::exp2(parameters_.GetModulusBits(*primes) - min_bits);
    }
    return true;
  }

  bool FitLevel(size_t level) {
    double divisor = 1;
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      if (structure_[id].rescale_count == 0 || structure_[id].GetWorkingLevel() != level) continue;
      divisor = std::max(divisor, min_unrescaled_scales_[id] / GetUnrescaledScale(id));
    }
    const std::optional<PrimeSet> primes =
        SelectPrimes(level, parameters_.GetModulusBits(levels_.back()) + std::log2(divisor));
    if (!primes) return false;
    levels_.push_back(*primes);
    PropagateScales();
    return true;
  }

  const Graph& graph_;
  const ckks::Parameters& parameters_;
  const NoiseModel model_;
  const std::span<const NodeLimits> limits_;
  const std::span<const KeyBasis> key_bases_;
  // Only the levels and rescale counts.
  const std::vector<NodeScale> structure_;
  WorkBudget& budget_;
  std::vector<double> min_scales_;
  std::vector<double> min_unrescaled_scales_;
  // Whether a square or a cube has determined the scale.
  std::vector<bool> is_squared_;
  std::vector<PrimeSet> levels_;
  ScaleTargets targets_;
};

}  // namespace

std::optional<ScaleAssignment> FitScales(const Graph& graph, const ckks::Parameters& parameters,
                                         std::span<const NodeLimits> limits,
                                         std::span<const KeyBasis> key_bases, WorkBudget& budget) {
  std::vector<NodeScale> structure(graph.nodes.size());
  for (NodeId id = 0; id < structure.size(); ++id) {
    structure[id].rescale_count = graph.nodes[id].GetMinRescaleCount();
  }
  for (int fit_count = 0; fit_count < kMaxFitCount && !budget.IsExhausted(); ++fit_count) {
    RaiseLevels(graph, structure);
    std::optional<ScaleAssignment> assignment =
        ChainFitter(graph, parameters, limits, key_bases, structure, budget).Run();
    if (!assignment || assignment->IsFeasible(graph)) return assignment;
    for (NodeId id = 0; id < structure.size(); ++id) {
      structure[id] = {.rescale_count = assignment->nodes[id].rescale_count};
    }
  }
  return std::nullopt;
}

}  // namespace keylease::compiler
