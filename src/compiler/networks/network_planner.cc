#include "compiler/networks/network_planner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <set>

#include "base/identifiers.h"
#include "compiler/analysis/job_cost.h"
#include "compiler/bootstrap/bootstrap_insertion.h"
#include "compiler/networks/gelu_gate.h"
#include "compiler/networks/network_emission.h"
#include "compiler/networks/normalization_gates.h"
#include "compiler/networks/relu_error.h"
#include "compiler/passes/acceptance.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/staging.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "plan/sparse_constant.h"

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
// Of 1, 2 and 5 times the powers of ten.
constexpr int kMaxSuggestionCount = 24;
constexpr uint64_t kLevelSelectionWorkPerLayer = 500'000;
constexpr uint64_t kNormalizationOptionWork = 50'000'000;
// Beyond it, the remaining rows of a layout take the first free positions.
constexpr uint64_t kMaxLayoutWork = 2'000'000'000;
// A narrower period has more records in a chunk, but also more plaintexts. It is at least half of
// the widest layer's, or a quarter if that is at least this.
constexpr size_t kMinQuarterPeriod = 128;

// The least of 1, 2 and 5 times a power of ten that exceeds `number`.
double FindNextRoundNumber(double number) {
  const double power = std::pow(10.0, std::floor(std::log10(number)));
  for (const double factor : {2, 5, 10}) {
    if (factor * power > number * (1 + 1e-9)) return factor * power;
  }
  return 20 * power;
}

}  // namespace

std::unique_ptr<NetworkPlanner> NetworkPlanner::Create(const Circuit& circuit,
                                                       const ckks::Parameters& ring,
                                                       WorkBudget& budget) {
  std::optional<NeuralNetwork> network = ExtractNetwork(circuit, budget);
  if (!network) return nullptr;
  std::optional<NetworkAnalysis> analysis = NetworkAnalysis::Create(*std::move(network), budget);
  if (!analysis) return nullptr;
  auto planner = std::make_unique<NetworkPlanner>(circuit, *std::move(analysis), ring, budget);
  if (planner->GetMinPeriod() > planner->GetMaxPeriod()) return nullptr;
  return planner;
}

NetworkPlanner::NetworkPlanner(const Circuit& circuit, NetworkAnalysis analysis,
                               ckks::Parameters ring, WorkBudget& budget)
    : circuit_(circuit),
      analysis_(std::move(analysis)),
      network_(analysis_.network),
      ring_(std::move(ring)),
      budget_(budget),
      keys_(ring_),
      designer_(ring_, budget),
      options_(network_.GetHiddenLayerCount()),
      demands_(options_.size()) {
  for (size_t index = 0; index < demands_.size() && index < kMaxHiddenLayerCount; ++index) {
    const NetworkLayer& layer = network_.layers[index];
    const bool is_normalization = layer.activation == Activation::kNormalization;
    if (layer.activation == Activation::kGelu) options_[index] = ListGeluOptions(layer.gelu_radius);
    if (is_normalization) {
      budget_.Charge(kNormalizationOptionWork);
      options_[index] = ListNormalizationOptions(GetArgumentNorms(layer));
    }
    LayerDemand& demand = demands_[index];
    demand.options = layer.activation == Activation::kRelu ? GetReluOptions() : options_[index];
    for (const std::vector<LayerGain>& gains : analysis_.exact_gains) {
      const auto [sum, norm] = gains[index];
      demand.gain = std::max(demand.gain, network_.output_factor * (is_normalization ? norm : sum));
      demand.unit_gain = std::max(demand.unit_gain, network_.output_factor * sum);
    }
  }
}

size_t NetworkPlanner::CountLayers(Activation activation) const {
  return std::ranges::count(network_.layers, activation, &NetworkLayer::activation);
}

size_t NetworkPlanner::GetMinPeriod() const {
  size_t width = network_.GetInputLength();
  for (const NetworkLayer& layer : network_.layers) {
    if (layer.activation == Activation::kNone || layer.activation == Activation::kNormalization) {
      width = std::max(width, layer.GetWidth());
    }
  }
  return std::bit_ceil(width);
}

size_t NetworkPlanner::GetMaxPeriod() const {
  return ring_.GetSlotCount() / (2 * kKnownAnswerIndexCount);
}

const NetworkLayout& NetworkPlanner::GetLayout(size_t period) {
  if (!layouts_.contains(period)) {
    // With the shared budget, a layout would depend on the batch classes before it.
    WorkBudget budget(kMaxLayoutWork);
    layouts_[period] = LayOutNetwork(network_, period, budget);
  }
  return layouts_.at(period);
}

const NetworkLayout& NetworkPlanner::SelectLayout(uint64_t batch_class) {
  const auto estimate_cost = [&](size_t period) -> double {
    const uint64_t capacity = ring_.GetSlotCount() / period - kKnownAnswerIndexCount;
    const std::optional<LevelSelection> selection =
        SelectLevels(ListDemands(GetLayout(period)), circuit_.max_error, 0);
    if (!selection) return INFINITY;
    // The known answers take a class's largest batch to one more chunk, so all of its sizes count.
    const uint64_t max_count =
        std::min(GetPlannedRecordCount(batch_class), 2 * plan::kLargestBatchClass);
    uint64_t chunk_count = 0;
    for (uint64_t count = max_count / 2 + 1; count <= max_count; ++count) {
      chunk_count += (count + capacity - 1) / capacity;
    }
    return selection->cost * chunk_count;
  };
  const size_t whole =
      std::clamp(std::bit_ceil(network_.GetMaxWidth()), GetMinPeriod(), GetMaxPeriod());
  size_t best = whole;
  for (const size_t period : {whole / 2, whole / 4}) {
    if (period < GetMinPeriod() || (period < whole / 2 && period < kMinQuarterPeriod)) break;
    if (estimate_cost(period) < estimate_cost(best)) best = period;
  }
  return GetLayout(best);
}

std::vector<LayerDemand> NetworkPlanner::ListDemands(const NetworkLayout& layout) const {
  std::vector<LayerDemand> demands = demands_;
  for (size_t index = 0; index < demands.size(); ++index) {
    demands[index].ciphertext_count = layout.matrices[index].block_count;
    demands[index].matrix_cost = layout.matrices[index].cost;
  }
  return demands;
}

std::optional<CertifiedActivation> NetworkPlanner::DesignActivation(const NetworkLayer& layer,
                                                                    const ActivationOption& option,
                                                                    size_t period) {
  if (layer.activation == Activation::kNormalization) {
    return DesignNormalization(keys_, GetArgumentNorms(layer), period, option.gates, budget_);
  }
  if (layer.activation == Activation::kGelu) {
    return DesignGelu(keys_, layer.gelu_radius, option.gates.front(), budget_);
  }
  absl::StatusOr<GateDesign> gate = designer_.Design(option.gates.front());
  if (!gate.ok()) return std::nullopt;
  const std::optional<ActivationError> error = BoundReluError(keys_, *gate, budget_);
  if (!error) return std::nullopt;
  return CertifiedActivation{{*std::move(gate)}, *error};
}

const CertifiedActivation* NetworkPlanner::GetActivation(size_t layer_index,
                                                         const ActivationOption& option,
                                                         size_t period) {
  const NetworkLayer& layer = network_.layers[layer_index];
  const auto [entry, is_new] = activations_.try_emplace(
      {&option, layer.activation == Activation::kNormalization ? period : 0});
  if (is_new) entry->second = DesignActivation(layer, option, period);
  return entry->second ? &*entry->second : nullptr;
}

std::optional<NetworkPlanner::Candidate> NetworkPlanner::TryLevels(const LevelSelection& selection,
                                                                   const NetworkLayout& layout) {
  std::vector<const CertifiedActivation*> activations;
  for (const ActivationOption* option : selection.options) {
    activations.push_back(GetActivation(activations.size(), *option, layout.period));
    if (activations.back() == nullptr) return std::nullopt;
  }
  std::optional<NetworkDesign> design =
      DesignNetwork(ring_, network_, layout, activations, budget_);
  if (!design) return std::nullopt;
  const std::optional<OutputError> error =
      VerifyNetwork(circuit_, analysis_, *design, keys_, budget_);
  if (!error) return std::nullopt;
  return Candidate{*std::move(design), *error};
}

std::optional<NetworkPlanner::Candidate> NetworkPlanner::FindCandidate(double max_error,
                                                                       const NetworkLayout& layout,
                                                                       double& needed_max_error) {
  const Circuit limits{.max_error = max_error};
  const size_t degree = ring_.GetRingDegree();
  std::set<std::vector<const ActivationOption*>> tried;
  for (const double share : kApproximationShares) {
    for (const size_t min_level : kMinArgumentLevels) {
      if (budget_.IsExhausted()) return std::nullopt;
      budget_.Charge(kLevelSelectionWorkPerLayer * demands_.size());
      const std::optional<LevelSelection> selection =
          SelectLevels(ListDemands(layout), share * (max_error - circuit_.source_error), min_level);
      if (!selection || !tried.insert(selection->options).second) continue;
      if (selection->error > kEstimateTolerance * max_error) continue;
      std::optional<Candidate> candidate = TryLevels(*selection, layout);
      if (!candidate) continue;
      if (IsAcceptable(limits, candidate->error, degree)) return candidate;
      const double noise_room = plan::kMaxAddedNoiseStddevs * candidate->error.noise_stddev *
                                std::sqrt(plan::kMinSafeOutputCount / degree);
      needed_max_error = std::min(needed_max_error, candidate->error.error.GetTotal() + noise_room);
    }
  }
  return std::nullopt;
}

absl::Status NetworkPlanner::CheckOptionsExist() const {
  for (size_t index = 0; index < demands_.size(); ++index) {
    if (!demands_[index].options.empty()) continue;
    const NetworkLayer& layer = network_.layers[index];
    const std::string name = QuoteText(circuit_.nodes[layer.node_index].name);
    if (layer.activation == Activation::kGelu) {
      return MakeCircuitError(
          "the argument of the GELU at node {} may reach {:.3g}, which is too wide for any "
          "max_error; put a layer normalization before it, use ReLU, train with more weight decay "
          "or narrow the inputs' ranges",
          name, kMaxUnitMagnitude * layer.gelu_radius);
    }
    return MakeCircuitError(
        "the divisor of the normalization at node {} may vary by a factor of {:.3g}, which is too "
        "wide for any max_error; give it a larger eps, use batch normalization or narrow the "
        "inputs' ranges",
        name, kMaxUnitNorm / layer.min_norm);
  }
  return absl::OkStatus();
}

absl::Status NetworkPlanner::DescribeRefusal(const NetworkLayout& layout, double needed_max_error) {
  std::string suggestion;
  double max_error = circuit_.max_error;
  budget_.Reset();
  for (int count = 0; count < kMaxSuggestionCount && suggestion.empty(); ++count) {
    max_error = FindNextRoundNumber(
        std::max(max_error, std::isfinite(needed_max_error) ? needed_max_error : 0));
    if (FindCandidate(max_error, layout, needed_max_error)) {
      suggestion = fmt::format("; max_error {:g} would fit", max_error);
    }
  }
  // An argument may then leave its activation's domain, even with the most precise layers.
  if (suggestion.empty() && !budget_.IsExhausted())
    suggestion = "; no max_error would fit as it is";
  double gain = 0;
  for (const LayerDemand& demand : demands_) gain += demand.gain;
  const bool has_only_relus = CountLayers(Activation::kRelu) == demands_.size();
  return MakeCircuitError(
      "node {} cannot meet max_error {}: within the inputs' ranges, its {} {}layers may multiply a "
      "unit's relative error by {:.3g} in all, which bootstraps cannot keep that small; train with "
      "more regularization (alpha or weight decay) or with fewer or narrower layers, {}narrow the "
      "inputs' ranges or raise max_error{}",
      QuoteText(circuit_.nodes[circuit_.outputs.front()].name), circuit_.max_error, demands_.size(),
      has_only_relus ? "ReLU " : "", gain,
      CountLayers(Activation::kNormalization) > 0
          ? "give its layer normalizations a larger eps or use batch normalization, "
          : "",
      suggestion);
}

absl::StatusOr<v1::Plan> NetworkPlanner::BuildPlan(const Candidate& candidate) const {
  const NetworkDesign& design = candidate.design;
  const NetworkLayout& layout = *design.layout;
  // The staging pass and the ports read only this much of a graph.
  Graph graph;
  static_cast<Layout&>(graph) = MakeBootstrapLayout(
      {.record_capacity = ring_.GetSlotCount() / layout.period, .compacts_results = true}, 0);
  graph.nodes = {{.kind = NodeKind::kInput, .period = layout.input_period}};
  for (size_t index = 0; index < network_.layers.size(); ++index) {
    graph.nodes.push_back({.period = layout.matrices[index].result_period,
                           .source = network_.layers[index].node_index});
  }
  for (const Interval& range : network_.output_ranges) graph.nodes.back().ranges.push_back({range});
  graph.outputs = {{graph.nodes.size() - 1, network_.output_ranges.size()}};
  graph.input_count = 1;
  graph.ideal_errors.resize(graph.nodes.size());
  FoldedCircuit folded;
  folded.packing_factors = {network_.packing_factors};
  v1::Plan plan;
  *plan.mutable_parameters() = ring_.ToProto();
  const std::vector<uint32_t> outputs =
      CutStages(circuit_, graph, EmitNetwork(network_, design, keys_), ring_, plan);
  for (v1::PlanConstant& constant : *plan.mutable_constants()) plan::OmitZeros(constant);
  KL_RETURN_IF_ERROR(DescribeSlotInterface(circuit_, folded, graph, {{candidate.error}}, ring_,
                                           outputs, {}, plan));
  return plan;
}

absl::StatusOr<v1::Plan> NetworkPlanner::PlanBatch(uint64_t batch_class) {
  if (GetHiddenLayerCount() > kMaxHiddenLayerCount) {
    return MakeCircuitError(
        "it has {} layers of activations and maxima, but at most {} can be bootstrapped together; "
        "train it with fewer layers",
        GetHiddenLayerCount(), kMaxHiddenLayerCount);
  }
  KL_RETURN_IF_ERROR(CheckOptionsExist());
  const NetworkLayout& layout = SelectLayout(batch_class);
  const size_t period = layout.period;
  if (const auto found = plans_.find(period); found != plans_.end()) return found->second;
  double needed_max_error = INFINITY;
  const std::optional<Candidate> candidate =
      FindCandidate(circuit_.max_error, layout, needed_max_error);
  if (candidate) return plans_[period] = BuildPlan(*candidate);
  if (!std::isfinite(needed_max_error)) KL_RETURN_IF_ERROR(budget_.Check());
  return plans_[period] = DescribeRefusal(layout, needed_max_error);
}

}  // namespace keylease::compiler
