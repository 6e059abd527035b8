#include "compiler/passes/chain_fitting.h"

#include <bit>

#include "compiler/analysis/chebyshev.h"
#include "compiler/merging/dot_product_graph.h"
#include "compiler/merging/input_merging.h"
#include "compiler/merging/result_split.h"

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
// The least multiplier of a product with a fixed scale. Its rounding keeps the result near that
// scale, whereas without one any deviation would double with each square.
constexpr double kMinFixedMultiplier = 4;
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
              std::vector<NodeScale> structure, bool fixes_shared_scales, WorkBudget& budget)
      : graph_(graph),
        parameters_(parameters),
        model_(parameters),
        limits_(limits),
        key_bases_(key_bases),
        structure_(std::move(structure)),
        fixes_shared_scales_(fixes_shared_scales),
        budget_(budget),
        min_scales_(graph.nodes.size()),
        min_unrescaled_scales_(graph.nodes.size()),
        is_final_(graph.nodes.size()),
        is_pinned_(graph.nodes.size()),
        targets_{.scales = std::vector<double>(graph.nodes.size()),
                 .weight_scales = std::vector<double>(graph.nodes.size())} {}

  std::optional<ScaleAssignment> Run() && {
    if (fixes_shared_scales_) MarkFixedScales();
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) DeriveMinScales(id);
    if (fixes_shared_scales_) PinScales();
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
  void MarkFixedScales() {
    std::vector<size_t> use_counts(graph_.nodes.size());
    for (const GraphNode& node : graph_.nodes) {
      for (const NodeId operand : node.GetOperands()) ++use_counts[operand];
      product_counts_.push_back(node.GetOperands().size() - node.terms.size());
    }
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      targets_.is_fixed.push_back(use_counts[id] > 1);
      targets_.tolerances.push_back(limits_[id].rounding.bound / 4);
    }
  }

  bool IsFixed(NodeId id) const { return !targets_.is_fixed.empty() && targets_.is_fixed[id]; }

  bool HasGivenFormat(NodeId id) const { return id < graph_.input_formats.size(); }

  // Whether the node has its operand's scale, up to its coefficient.
  bool IsAlias(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    return node.kind == NodeKind::kCombine && node.terms.size() == 1 &&
           structure_[id].rescale_count == 0 && node.terms[0].coefficient != 0;
  }

  // The aliases of a shared value cannot differ in their scales, so all take the largest minimum.
  void PinScales() {
    for (NodeId id = graph_.nodes.size(); id-- > 0;) {
      if (!IsAlias(id)) continue;
      const Term& term = graph_.nodes[id].terms[0];
      min_scales_[term.left] =
          std::max(min_scales_[term.left], min_scales_[id] * std::abs(term.coefficient));
    }
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      DeriveMinScales(id);
      is_pinned_[id] = IsFixed(id) || (IsAlias(id) && is_pinned_[graph_.nodes[id].GetOperand()]);
    }
    is_final_ = is_pinned_;
  }

  // What a term's operands would give without a multiplier.
  double GetMinTermScale(const Term& term) const {
    double scale = 1 / std::abs(term.coefficient);
    for (const NodeId factor : term.ListFactors()) scale *= min_scales_[factor];
    return scale;
  }

  // The rounding of the coefficients adds up over the diagonals, at the worst of many slots.
  double GetMinWeightScale(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    const bool masks_jobs = MasksJobs(graph_, node);
    const double count = masks_jobs ? graph_.dot_product_job_count : node.diagonals.size();
    const double magnitude = graph_.nodes[node.GetOperand()].magnitude;
    const Noise leak{
        .variance = masks_jobs
                        ? count * GetLeakVariance(parameters_, magnitude,
                                                  node.diagonals.front().imaginary_weights.empty())
                        : 0};
    const double error = node.kind == NodeKind::kMaskRecords
                             ? model_.GetEncodingBound()
                             : std::sqrt(parameters_.GetExpansionFactor() / 12.0) *
                                   (0.8 * count + 3.2 * std::sqrt(count));
    return std::max({error * magnitude / limits_[id].weight_error,
                     masks_jobs ? limits_[id].rounding.GetMinScale(leak) : 0,
                     1 / std::max(node.GetLinearGain(), 0x1p-60)});
  }

  // A product of two fixed scales matches the node's other products only by its multiplier.
  double GetMinMultiplier(NodeId id, const Term& term) const {
    const GraphNode& node = graph_.nodes[id];
    if (!term.right) return 1;
    const double minimum = IsFixed(id) ? kMinFixedMultiplier : 1;
    if (!IsFixed(term.left) || !IsFixed(*term.right) || product_counts_[id] == 1) return minimum;
    return std::max(minimum, node.terms.size() * std::abs(term.coefficient) *
                                 graph_.nodes[term.left].magnitude *
                                 graph_.nodes[*term.right].magnitude / targets_.tolerances[id]);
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
                                  : GetMinTermScale(term) * GetMinMultiplier(id, term));
    }
    return IsUniform(node.constants)
               ? scale
               : std::max(scale, model_.GetEncodingBound() / limits_[id].rounding.bound);
  }

  void DeriveMinScales(NodeId id) {
    const GraphNode& node = graph_.nodes[id];
    budget_.Charge(node.EstimatePassWork());
    double& scale = min_scales_[id];
    scale = std::max(scale, kMinRelativeScale / std::max(node.magnitude, 0x1p-60));
    if (HasGivenFormat(id)) {
      scale = graph_.input_formats[id].scale;
      return;
    }
    if (node.kind == NodeKind::kInput) {
      // This assumes that the input leaves a prime to divide by. The verifier does not.
      const Noise encryption = graph_.allows_public_key
                                   ? model_.GetPublicKeyNoise(std::exp2(ckks::kMinPrimeBits))
                                   : model_.GetEncryptionNoise();
      const Noise noise = node.inherited_error
                              ? model_.GetRoundingNoise()
                              : EstimateMergedInputNoise(model_, graph_, encryption);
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
    if (is_final_[id] || HasGivenFormat(id)) return;
    targets_.scales[id] = std::max(targets_.scales[id], scale);
  }

  // The node's requested scale, times what the rescales between its levels so far divide by.
  double GetUnrescaledScale(NodeId id) const {
    return targets_.scales[id] *
           ckks::GetScaleFactor(parameters_, levels_[structure_[id].level - 1], levels_.back());
  }

  void RequestTermScale(const Term& term, double scale) {
    const std::vector<NodeId> factors = term.ListFactors();
    const double excess = scale / GetMinTermScale(term);
    if (factors.size() == 2 && is_final_[factors[0]] != is_final_[factors[1]]) {
      const NodeId fixed = factors[is_final_[factors[1]]];
      const NodeId free = factors[is_final_[factors[0]]];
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
      if (!is_working(id) || term.right != term.left || term.coefficient == 0 ||
          is_pinned_[term.left])
        continue;
      if (!is_final_[term.left]) targets_.scales[term.left] = 0;
      is_final_[term.left] = false;
      RequestTermScale(term, GetUnrescaledScale(id) / GetMinMultiplier(id, term));
      is_final_[term.left] = true;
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
        if (term.coefficient != 0 && !has_multiplier)
          RequestTermScale(term, scale / GetMinMultiplier(id, term));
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
    for (NodeId id = 0; HasGivenFormat(id); ++id) {
      if (structure_[id].level != level) continue;
      // The first instruction drops the input's other primes.
      const PrimeSet given = PrimeSet::FromMask(graph_.input_formats[id].primes);
      for (PrimeSet& primes : candidates) primes = primes & given;
    }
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
    for (const GraphOutput& output : graph_.outputs) {
      if (structure_[output.node].level != 1) continue;
      largest = std::max(largest, targets_.scales[output.node] *
                                      GetSplitMagnitude(graph_, output.node, min_magnitude));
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
  // Whether a value with several uses stays at its least scale. A polynomial of high degree has
  // hundreds of them, and a request from one use would disturb the others. See
  // journal/decisions/functions.md.
  const bool fixes_shared_scales_;
  WorkBudget& budget_;
  std::vector<double> min_scales_;
  std::vector<double> min_unrescaled_scales_;
  // Whether the scale is final: a square or a cube has determined it, or it is pinned.
  std::vector<bool> is_final_;
  // Whether it stays at its least scale, as a fixed value or an alias of one.
  std::vector<bool> is_pinned_;
  // Empty unless some scales are fixed.
  std::vector<size_t> product_counts_;
  std::vector<PrimeSet> levels_;
  ScaleTargets targets_;
};

size_t CountLimbs(const ScaleAssignment& assignment) {
  size_t count = 0;
  for (NodeId id = 0; id < assignment.nodes.size(); ++id) {
    count += assignment.GetWorkingPrimes(id).GetCount();
  }
  return count;
}

std::optional<ScaleAssignment> FitChain(const Graph& graph, const ckks::Parameters& parameters,
                                        std::span<const NodeLimits> limits,
                                        std::span<const KeyBasis> key_bases, WorkBudget& budget) {
  std::optional<ScaleAssignment> best;
  for (const bool fixes_shared_scales : {false, true}) {
    std::vector<NodeScale> structure(graph.nodes.size());
    for (NodeId id = 0; id < structure.size(); ++id) {
      structure[id].rescale_count = graph.nodes[id].GetMinRescaleCount();
    }
    for (int fit_count = 0; fit_count < kMaxFitCount && !budget.IsExhausted(); ++fit_count) {
      RaiseLevels(graph, structure);
      std::optional<ScaleAssignment> assignment =
          ChainFitter(graph, parameters, limits, key_bases, structure, fixes_shared_scales, budget)
              .Run();
      if (!assignment) break;
      if (assignment->IsFeasible(graph)) {
        if (!best || CountLimbs(*assignment) < CountLimbs(*best)) best = std::move(assignment);
        // Fixed scales take more bits, and pay only by avoiding rescales.
        if (fit_count == 0) return best;
        break;
      }
      for (NodeId id = 0; id < structure.size(); ++id) {
        structure[id] = {.rescale_count = assignment->nodes[id].rescale_count};
      }
    }
  }
  return best;
}

// Replaces the relinearization keys by the subsets of `primes`, which a key on those can switch.
std::vector<KeyBasis> ListSubsetBases(const ckks::Parameters& parameters,
                                      std::span<const KeyBasis> key_bases, PrimeSet primes) {
  std::vector<KeyBasis> bases(key_bases.begin(), key_bases.end());
  std::erase_if(bases,
                [](const KeyBasis& key) { return key.role == v1::KEY_ROLE_RELINEARIZATION; });
  for (const PrimeSet extension : ListExtensions(parameters, {})) {
    bases.push_back({v1::KEY_ROLE_RELINEARIZATION, extension & primes});
  }
  return bases;
}

}  // namespace

std::optional<ScaleAssignment> FitScales(const Graph& graph, const ckks::Parameters& parameters,
                                         std::span<const NodeLimits> limits,
                                         std::span<const KeyBasis> key_bases, WorkBudget& budget) {
  std::optional<ScaleAssignment> best = FitChain(graph, parameters, limits, key_bases, budget);
  if (best ||
      (graph.dot_product_job_count == 1 && graph.input_formats.empty() && !graph.uses_lanes))
    return best;
  // Merged plans and their lone plan, which may have lanes, share keys between levels. A level may
  // then have no key of its own.
  for (const KeyBasis& key : key_bases) {
    if (key.role != v1::KEY_ROLE_RELINEARIZATION) continue;
    std::optional<ScaleAssignment> scales = FitChain(
        graph, parameters, limits, ListSubsetBases(parameters, key_bases, key.primes), budget);
    if (scales && (!best || CountLimbs(*scales) < CountLimbs(*best))) best = std::move(scales);
  }
  return best;
}

}  // namespace keylease::compiler
