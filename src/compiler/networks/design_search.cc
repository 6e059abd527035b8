#include "compiler/networks/design_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "compiler/networks/gelu_gate.h"
#include "compiler/networks/normalization_gates.h"
#include "compiler/networks/relu_error.h"
#include "compiler/passes/acceptance.h"
#include "plan/noise_budget.h"

namespace keylease::compiler {
namespace {

// Of `max_error`, for the activations by their estimate. The first has the least depth.
constexpr std::array kApproximationShares = {2.0, 1.4, 1.0,  0.8,  0.6,  0.45, 0.3,
                                             0.2, 0.1, 0.03, 1e-3, 1e-5, 1e-8};
// On a higher level, more polynomials precede the last ReLU's first bootstrap, and divide its
// noise.
constexpr std::array kMinArgumentLevels = {kSineInputLevel, kSineInputLevel + 2,
                                           kSineInputLevel + 4};
// Levels whose estimate exceeds `max_error` by this factor are not worth their certificates.
constexpr double kEstimateTolerance = 1.15;
// Of a bootstrap of units: its error per unit, and the room that its deviation needs.
constexpr double kRefreshError = 0x1p-23;
constexpr double kRefreshNoiseRoom = 0x1p-18;
constexpr int kMaxSelectionCount = 8;
constexpr uint64_t kLevelSelectionWorkPerLayer = 500'000;
constexpr uint64_t kNormalizationOptionWork = 50'000'000;
// Fewer would not repay the build of their linear checks.
constexpr ptrdiff_t kMinSharingBootstrapCount = 3;

// What the bootstraps of a ReLU must give.
std::span<const size_t> ListSineLevels(const ActivationOption& option) {
  return std::span(option.gates.front().segment_levels).subspan(1);
}

}  // namespace

DesignSearch::DesignSearch(const Circuit& circuit, const NetworkAnalysis& analysis,
                           const ckks::Parameters& ring, NetworkKeySet key_set, WorkBudget& budget)
    : circuit_(circuit),
      analysis_(analysis),
      network_(analysis.network),
      budget_(budget),
      keys_(ring, key_set),
      designer_(keys_, budget),
      relu_options_(ListReluOptions(keys_.GetMaxSineLevel())),
      options_(network_.GetHiddenLayerCount()),
      demands_(options_.size()) {
  for (size_t index = 0; index < demands_.size() && index < kMaxHiddenLayerCount; ++index) {
    const NetworkLayer& layer = network_.layers[index];
    const bool is_normalization = layer.activation == Activation::kNormalization;
    if (layer.activation == Activation::kGelu)
      options_[index] = ListGeluOptions(layer.curve, layer.gelu_radius, keys_.GetMaxSineLevel());
    if (is_normalization) {
      budget_.Charge(kNormalizationOptionWork);
      options_[index] = ListNormalizationOptions(GetArgumentNorms(layer), keys_.GetMaxSineLevel());
    }
    LayerDemand& demand = demands_[index];
    demand.options = layer.activation == Activation::kRelu ? relu_options_ : options_[index];
    for (size_t output = 0; output < analysis_.exact_gains.size(); ++output) {
      const auto [sum, norm] = analysis_.exact_gains[output][index];
      demand.gain = std::max(demand.gain, network_.output_factor * (is_normalization ? norm : sum));
      const double noise_gain = analysis_.polynomial_gains[output][index].euclidean_norm;
      demand.refresh_error =
          std::max(demand.refresh_error,
                   network_.output_factor * (kRefreshError * sum + kRefreshNoiseRoom * noise_gain));
    }
  }
}

std::vector<LayerDemand> DesignSearch::ListDemands(const NetworkLayout& layout) const {
  std::vector<LayerDemand> demands = demands_;
  for (size_t index = 0; index < demands.size(); ++index) {
    demands[index].ciphertext_count = layout.matrices[index].block_count;
    demands[index].matrix_cost = layout.matrices[index].cost;
  }
  return demands;
}

std::optional<CertifiedActivation> DesignSearch::DesignActivation(const NetworkLayer& layer,
                                                                  const ActivationOption& option,
                                                                  size_t period,
                                                                  size_t shared_level) {
  if (layer.activation == Activation::kNormalization) {
    return DesignNormalization(keys_, GetArgumentNorms(layer), period, option.gates, budget_);
  }
  if (layer.activation == Activation::kGelu) {
    return DesignGelu(keys_, layer.curve, layer.gelu_radius, option.gates.front(), budget_);
  }
  absl::StatusOr<GateDesign> gate = designer_.Design(option.gates.front(), shared_level);
  if (!gate.ok()) return std::nullopt;
  const std::optional<ActivationError> error = BoundReluError(keys_, *gate, budget_);
  if (!error || !kPolynomialSlopes.Contains(error->slopes)) return std::nullopt;
  return CertifiedActivation{{*std::move(gate)}, *error};
}

const CertifiedActivation* DesignSearch::GetActivation(size_t layer_index,
                                                       const ActivationOption& option,
                                                       size_t period, size_t shared_level) {
  const NetworkLayer& layer = network_.layers[layer_index];
  const auto is_raised = [&](size_t level) {
    return level != shared_level && CanShareSineLevel(level, shared_level);
  };
  if (layer.activation != Activation::kRelu ||
      std::ranges::none_of(ListSineLevels(option), is_raised)) {
    shared_level = 0;
  }
  const auto [entry, is_new] = activations_.try_emplace(
      {&option, layer.activation == Activation::kNormalization ? period : shared_level});
  if (is_new) entry->second = DesignActivation(layer, option, period, shared_level);
  return entry->second ? &*entry->second : nullptr;
}

std::optional<LevelSelection> DesignSearch::SelectCertifiedLevels(double max_error, double share,
                                                                  size_t min_level,
                                                                  const NetworkLayout& layout,
                                                                  OptionSet& excluded) {
  for (int count = 0; count < kMaxSelectionCount && !budget_.IsExhausted(); ++count) {
    budget_.Charge(kLevelSelectionWorkPerLayer * demands_.size());
    std::optional<LevelSelection> selection =
        SelectLevels(ListDemands(layout), share * (max_error - circuit_.source_error), min_level,
                     keys_.GetMaxSineLevel(), excluded);
    if (!selection || selection->error > kEstimateTolerance * max_error) break;
    bool is_certified = true;
    for (size_t index = 0; index < demands_.size(); ++index) {
      if (GetActivation(index, *selection->options[index], layout.period)) continue;
      excluded.insert(selection->options[index]);
      is_certified = false;
    }
    if (is_certified) return selection;
  }
  return std::nullopt;
}

std::optional<NetworkCandidate> DesignSearch::TryLevels(const LevelSelection& selection,
                                                        const NetworkLayout& layout,
                                                        size_t shared_level, bool allows_pairs) {
  std::vector<const CertifiedActivation*> activations;
  activations.reserve(selection.options.size());
  for (const ActivationOption* option : selection.options) {
    activations.push_back(GetActivation(activations.size(), *option, layout.period, shared_level));
    if (activations.back() == nullptr) return std::nullopt;
  }
  std::optional<NetworkDesign> design =
      DesignNetwork(keys_, network_, layout, activations, allows_pairs, budget_);
  if (!design) return std::nullopt;
  const std::optional<OutputError> error =
      VerifyNetwork(circuit_, analysis_, *design, keys_, budget_);
  if (!error) return std::nullopt;
  return NetworkCandidate{&keys_, *std::move(design), *error};
}

size_t DesignSearch::SelectSharedLevel(const LevelSelection& selection) const {
  std::vector<size_t> levels;
  for (size_t index = 0; index < selection.options.size(); ++index) {
    if (network_.layers[index].activation != Activation::kRelu) continue;
    std::ranges::copy(ListSineLevels(*selection.options[index]), std::back_inserter(levels));
  }
  size_t best_level = 0;
  ptrdiff_t best_count = kMinSharingBootstrapCount - 1;
  for (const size_t shared_level : std::set(levels.begin(), levels.end())) {
    const ptrdiff_t count = std::ranges::count_if(
        levels, [&](size_t level) { return CanShareSineLevel(level, shared_level); });
    if (count <= best_count) continue;
    best_count = count;
    best_level = shared_level;
  }
  return best_level;
}

std::optional<NetworkCandidate> DesignSearch::FindCandidate(double max_error,
                                                            const NetworkLayout& layout,
                                                            double& needed_max_error) {
  const Circuit limits{.max_error = max_error};
  const size_t degree = keys_.GetParameters().GetRingDegree();
  std::set<std::vector<const ActivationOption*>> tried;
  OptionSet excluded;
  for (const double share : kApproximationShares) {
    for (const size_t min_level : kMinArgumentLevels) {
      if (budget_.IsExhausted()) return std::nullopt;
      const std::optional<LevelSelection> selection =
          SelectCertifiedLevels(max_error, share, min_level, layout, excluded);
      if (!selection || !tried.insert(selection->options).second) continue;
      std::optional<NetworkCandidate> candidate = TryLevels(*selection, layout);
      if (!candidate) continue;
      if (IsAcceptable(limits, candidate->error, degree)) {
        // These take less time, but add a little noise.
        for (const bool allows_pairs : {true, false}) {
          std::optional<NetworkCandidate> faster =
              TryLevels(*selection, layout, SelectSharedLevel(*selection), allows_pairs);
          if (faster && IsAcceptable(limits, faster->error, degree)) return faster;
        }
        return candidate;
      }
      const double noise_room = plan::kMaxAddedNoiseStddevs * candidate->error.noise_stddev *
                                std::sqrt(plan::kMinSafeOutputCount / degree);
      needed_max_error = std::min(needed_max_error, candidate->error.error.GetTotal() + noise_room);
    }
  }
  return std::nullopt;
}

double DesignSearch::EstimateCost(const NetworkLayout& layout) const {
  const std::optional<LevelSelection> selection =
      SelectLevels(ListDemands(layout), circuit_.max_error, 0, keys_.GetMaxSineLevel());
  return selection ? selection->cost : INFINITY;
}

}  // namespace keylease::compiler
