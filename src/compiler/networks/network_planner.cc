#include "compiler/networks/network_planner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <set>

#include "base/identifiers.h"
#include "compiler/analysis/job_cost.h"
#include "compiler/bootstrap/bootstrap_insertion.h"
#include "compiler/networks/network_emission.h"
#include "compiler/passes/acceptance.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/staging.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Of `max_error`, for the ReLUs' polynomials by their estimate. The first has the least depth.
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
  std::optional<ReluNetwork> network = ExtractReluNetwork(circuit, budget);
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
      layer_gains_(network_.GetHiddenLayerCount()) {
  for (const std::vector<LayerGain>& gains : analysis_.exact_gains) {
    for (size_t index = 0; index < gains.size(); ++index) {
      layer_gains_[index] =
          std::max(layer_gains_[index], network_.output_factor * gains[index].magnitude_sum);
    }
  }
}

size_t NetworkPlanner::GetMinPeriod() const {
  return std::bit_ceil(std::max(network_.GetInputLength(), network_.layers.back().GetWidth()));
}

size_t NetworkPlanner::GetMaxPeriod() const {
  return ring_.GetSlotCount() / (2 * kKnownAnswerIndexCount);
}

// Half of the width doubles the records of a chunk, but also the plaintexts, so it ends there.
size_t NetworkPlanner::SelectPeriod(uint64_t batch_class) const {
  const auto estimate_cost = [&](size_t period) {
    const uint64_t capacity = ring_.GetSlotCount() / period - kKnownAnswerIndexCount;
    const std::vector<LayerDemand> demands = ListDemands(period);
    const std::vector<ReluLevels> levels = SelectReluLevels(demands, circuit_.max_error, 0);
    double cost = 0;
    for (size_t index = 0; index < levels.size(); ++index) {
      cost += EstimateReluCost(levels[index], demands[index].ciphertext_count);
    }
    // The known answers take a class's largest batch to one more chunk, so all of its sizes count.
    const uint64_t max_count =
        std::min(GetPlannedRecordCount(batch_class), 2 * plan::kLargestBatchClass);
    uint64_t chunk_count = 0;
    for (uint64_t count = max_count / 2 + 1; count <= max_count; ++count) {
      chunk_count += (count + capacity - 1) / capacity;
    }
    return cost * chunk_count;
  };
  const size_t whole =
      std::clamp(std::bit_ceil(network_.GetMaxWidth()), GetMinPeriod(), GetMaxPeriod());
  const size_t half = std::max(whole / 2, GetMinPeriod());
  return estimate_cost(half) < estimate_cost(whole) ? half : whole;
}

std::vector<LayerDemand> NetworkPlanner::ListDemands(size_t period) const {
  std::vector<LayerDemand> demands;
  demands.reserve(layer_gains_.size());
  for (size_t index = 0; index < layer_gains_.size(); ++index) {
    demands.push_back(
        {layer_gains_[index], CountBlocks(network_.layers[index].GetWidth(), period)});
  }
  return demands;
}

double NetworkPlanner::EstimateError(std::span<const ReluLevels> levels) const {
  double error = 0;
  for (size_t index = 0; index < levels.size(); ++index) {
    error += layer_gains_[index] * std::exp2(-EstimateReluBits(levels[index]));
  }
  return error;
}

const CertifiedRelu* NetworkPlanner::GetRelu(const ReluLevels& levels) {
  const auto [entry, is_new] = relus_.try_emplace(levels);
  if (is_new) {
    absl::StatusOr<ReluDesign> design = designer_.Design(levels);
    const std::optional<ReluError> error =
        design.ok() ? BoundReluError(keys_, *design, budget_) : std::nullopt;
    if (error) entry->second = {*std::move(design), *error};
  }
  return entry->second ? &*entry->second : nullptr;
}

std::optional<NetworkPlanner::Candidate> NetworkPlanner::TryLevels(
    std::span<const ReluLevels> levels, size_t period) {
  std::vector<const CertifiedRelu*> relus;
  for (const ReluLevels& entry : levels) {
    if (relus.emplace_back(GetRelu(entry)) == nullptr) return std::nullopt;
  }
  NetworkDesign design = DesignNetwork(ring_, network_, period, relus);
  const std::optional<OutputError> error =
      VerifyNetwork(circuit_, analysis_, design, keys_, budget_);
  if (!error) return std::nullopt;
  return Candidate{std::move(design), *error};
}

std::optional<NetworkPlanner::Candidate> NetworkPlanner::FindCandidate(double max_error,
                                                                       size_t period,
                                                                       double& needed_max_error) {
  const Circuit limits{.max_error = max_error};
  const size_t degree = ring_.GetRingDegree();
  std::set<std::vector<ReluLevels>> tried = {{}};
  for (const double share : kApproximationShares) {
    for (const size_t min_level : kMinArgumentLevels) {
      if (budget_.IsExhausted()) return std::nullopt;
      budget_.Charge(kLevelSelectionWorkPerLayer * layer_gains_.size());
      const std::vector<ReluLevels> levels = SelectReluLevels(
          ListDemands(period), share * (max_error - circuit_.source_error), min_level);
      if (!tried.insert(levels).second) continue;
      if (EstimateError(levels) > kEstimateTolerance * max_error) continue;
      std::optional<Candidate> candidate = TryLevels(levels, period);
      if (!candidate) continue;
      if (IsAcceptable(limits, candidate->error, degree)) return candidate;
      const double noise_room = plan::kMaxAddedNoiseStddevs * candidate->error.noise_stddev *
                                std::sqrt(plan::kMinSafeOutputCount / degree);
      needed_max_error = std::min(needed_max_error, candidate->error.error.GetTotal() + noise_room);
    }
  }
  return std::nullopt;
}

absl::Status NetworkPlanner::DescribeRefusal(size_t period, double needed_max_error) {
  std::string suggestion;
  double max_error = circuit_.max_error;
  budget_.Reset();
  for (int count = 0; count < kMaxSuggestionCount && suggestion.empty(); ++count) {
    max_error = FindNextRoundNumber(
        std::max(max_error, std::isfinite(needed_max_error) ? needed_max_error : 0));
    if (FindCandidate(max_error, period, needed_max_error)) {
      suggestion = fmt::format("; max_error {:g} would fit", max_error);
    }
  }
  return MakeCircuitError(
      "node {} cannot meet max_error {}: within the inputs' ranges, its {} ReLU layers may "
      "multiply "
      "a unit's relative error by {:.3g} in all, which bootstraps cannot keep that small; train "
      "with more regularization (alpha or weight decay) or with fewer or narrower layers, narrow "
      "the inputs' ranges or raise max_error{}",
      QuoteText(circuit_.nodes[circuit_.outputs.front()].name), circuit_.max_error,
      layer_gains_.size(), std::accumulate(layer_gains_.begin(), layer_gains_.end(), 0.0),
      suggestion);
}

absl::StatusOr<v1::Plan> NetworkPlanner::BuildPlan(const Candidate& candidate) const {
  const NetworkDesign& design = candidate.design;
  // The staging pass and the ports read only this much of a graph.
  Graph graph;
  static_cast<Layout&>(graph) = MakeBootstrapLayout(
      {.record_capacity = ring_.GetSlotCount() / design.period, .compacts_results = true}, 0);
  graph.nodes = {{.kind = NodeKind::kInput, .period = design.input.period}};
  for (const NetworkLayer& layer : network_.layers) {
    graph.nodes.push_back({.period = design.period, .source = layer.node_index});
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
  KL_RETURN_IF_ERROR(DescribeSlotInterface(circuit_, folded, graph, {{candidate.error}}, ring_,
                                           outputs, {}, plan));
  return plan;
}

absl::StatusOr<v1::Plan> NetworkPlanner::PlanBatch(uint64_t batch_class) {
  if (GetHiddenLayerCount() > kMaxHiddenLayerCount) {
    return MakeCircuitError(
        "it has {} layers of ReLUs or other kinks, but at most {} can be bootstrapped together; "
        "train it with fewer layers",
        GetHiddenLayerCount(), kMaxHiddenLayerCount);
  }
  const size_t period = SelectPeriod(batch_class);
  if (const auto found = plans_.find(period); found != plans_.end()) return found->second;
  double needed_max_error = INFINITY;
  const std::optional<Candidate> candidate =
      FindCandidate(circuit_.max_error, period, needed_max_error);
  if (candidate) return plans_[period] = BuildPlan(*candidate);
  if (!std::isfinite(needed_max_error)) KL_RETURN_IF_ERROR(budget_.Check());
  return plans_[period] = DescribeRefusal(period, needed_max_error);
}

}  // namespace keylease::compiler
