#include "compiler/networks/network_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/identifiers.h"
#include "compiler/analysis/job_cost.h"
#include "compiler/bootstrap/bootstrap_insertion.h"
#include "compiler/networks/network_emission.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/staging.h"
#include "plan/plan.h"
#include "plan/sparse_constant.h"

namespace keylease::compiler {
namespace {

// The compact keys are preferred up to this cost, relative to the full ones. The estimate does not
// know that their bootstraps have fewer digits.
constexpr double kMaxCompactCostRatio = 1.1;
// Of 1, 2 and 5 times the powers of ten.
constexpr int kMaxSuggestionCount = 24;
// Beyond it, the remaining rows of a layout take the first free positions.
constexpr uint64_t kMaxLayoutWork = 2'000'000'000;
// Of all diagonals, zeros included. They take 256 MiB while a plan is built.
constexpr size_t kMaxDiagonalEntryCount = size_t{1} << 25;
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

// The blocks are the plan's first values. CompleteInterface gives them their columns.
void CutInputIntoBlocks(size_t period, v1::Plan& plan) {
  v1::PlanInput& input = *plan.mutable_inputs(0);
  const auto factors = std::exchange(*input.mutable_packing_factors(), {});
  input.clear_period();
  for (size_t first = 0; first < input.length(); first += period) {
    v1::PlanInput& block = *input.add_blocks();
    DescribeValue(plan, first / period, block);
    block.set_length(std::min(period, input.length() - first));
    block.set_period(period);
    block.mutable_packing_factors()->Add(factors.begin() + first,
                                         factors.begin() + first + block.length());
  }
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
      full_search_(circuit, analysis_, ring_, NetworkKeySet::kFull, budget),
      compact_search_(circuit, analysis_, ring_, NetworkKeySet::kCompact, budget) {}

size_t NetworkPlanner::CountLayers(Activation activation) const {
  return std::ranges::count(network_.layers, activation, &NetworkLayer::activation);
}

size_t NetworkPlanner::GetMinPeriod() const {
  size_t width = std::min(network_.GetInputLength(), GetMaxPeriod());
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
  const auto estimate_cost = [&](size_t period) {
    const uint64_t capacity = ring_.GetSlotCount() / period - kKnownAnswerIndexCount;
    // The known answers take a class's largest batch to one more chunk, so all of its sizes count.
    const uint64_t max_count =
        std::min(GetPlannedRecordCount(batch_class), 2 * plan::kLargestBatchClass);
    uint64_t chunk_count = 0;
    for (uint64_t count = max_count / 2 + 1; count <= max_count; ++count) {
      chunk_count += (count + capacity - 1) / capacity;
    }
    return full_search_.EstimateCost(GetLayout(period)) * chunk_count;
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

absl::Status NetworkPlanner::CheckOptionsExist() const {
  for (size_t index = 0; index < GetHiddenLayerCount(); ++index) {
    if (!full_search_.GetDemands()[index].options.empty()) continue;
    const NetworkLayer& layer = network_.layers[index];
    const std::string name = QuoteText(circuit_.nodes[layer.node_index].name);
    if (layer.activation == Activation::kGelu) {
      return MakeCircuitError(
          "the argument of the GELU or SiLU at node {} may reach {:.3g}, which is too wide for any "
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
    if (full_search_.FindCandidate(max_error, layout, needed_max_error)) {
      suggestion = fmt::format("; max_error {:g} would fit", max_error);
    }
  }
  // An argument may then leave its activation's domain, even with the most precise layers.
  if (suggestion.empty() && !budget_.IsExhausted())
    suggestion = "; no max_error would fit as it is";
  double gain = 0;
  for (const LayerDemand& demand : full_search_.GetDemands()) gain += demand.gain;
  const bool has_only_relus = CountLayers(Activation::kRelu) == GetHiddenLayerCount();
  return MakeCircuitError(
      "node {} cannot meet max_error {}: within the inputs' ranges, its {} {}layers may multiply a "
      "unit's relative error by {:.3g} in all, which bootstraps cannot keep that small; train with "
      "more regularization (alpha or weight decay) or with fewer or narrower layers, {}narrow the "
      "inputs' ranges or raise max_error{}",
      QuoteText(circuit_.nodes[circuit_.outputs.front()].name), circuit_.max_error,
      GetHiddenLayerCount(), has_only_relus ? "ReLU " : "", gain,
      CountLayers(Activation::kNormalization) > 0
          ? "give its layer normalizations a larger eps or use batch normalization, "
          : "",
      suggestion);
}

absl::StatusOr<v1::Plan> NetworkPlanner::BuildPlan(const NetworkCandidate& candidate) const {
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
      CutStages(circuit_, graph, EmitNetwork(network_, design, *candidate.keys), ring_, plan);
  for (v1::PlanConstant& constant : *plan.mutable_constants()) plan::OmitZeros(constant);
  KL_RETURN_IF_ERROR(DescribeSlotInterface(circuit_, folded, graph, {{candidate.error}}, ring_,
                                           outputs, {}, plan));
  if (layout.input_block_count > 1) {
    CutInputIntoBlocks(layout.period, plan);
    KL_RETURN_IF_ERROR(CompleteInterface(circuit_, ring_, plan));
  }
  return plan;
}

absl::StatusOr<std::vector<v1::Plan>> NetworkPlanner::ListPlans(const NetworkLayout& layout) {
  size_t diagonal_count = 0;
  for (const MatrixLayout& matrix : layout.matrices) diagonal_count += matrix.diagonal_count;
  if (diagonal_count * layout.period > kMaxDiagonalEntryCount) {
    return MakeCircuitError(
        "its matrices have {} diagonals of {} weights, but the limit is {}; train it with fewer "
        "channels or narrower layers",
        diagonal_count, layout.period, kMaxDiagonalEntryCount / layout.period);
  }
  double needed_max_error = INFINITY;
  const std::optional<NetworkCandidate> full =
      full_search_.FindCandidate(circuit_.max_error, layout, needed_max_error);
  if (!full) {
    if (!std::isfinite(needed_max_error)) KL_RETURN_IF_ERROR(budget_.Check());
    return DescribeRefusal(layout, needed_max_error);
  }
  std::vector<v1::Plan> plans;
  KL_ASSIGN_OR_RETURN(plans.emplace_back(), BuildPlan(*full));
  // All batch sizes take the same set if they can, or the tenant would need both.
  const NetworkLayout& reference = SelectLayout(plan::kUnboundedBatchClass);
  if (compact_search_.EstimateCost(reference) >
      kMaxCompactCostRatio * full_search_.EstimateCost(reference)) {
    return plans;
  }
  budget_.Reset();
  const std::optional<NetworkCandidate> compact =
      compact_search_.FindCandidate(circuit_.max_error, layout, needed_max_error);
  if (compact) {
    KL_ASSIGN_OR_RETURN(*plans.emplace(plans.begin()), BuildPlan(*compact));
  }
  return plans;
}

absl::StatusOr<v1::Plan> NetworkPlanner::PlanBatch(uint64_t batch_class,
                                                   const PlanFilter& has_keys) {
  if (GetHiddenLayerCount() > kMaxHiddenLayerCount) {
    return MakeCircuitError(
        "it has {} layers of activations and maxima, but at most {} can be bootstrapped together; "
        "train it with fewer layers",
        GetHiddenLayerCount(), kMaxHiddenLayerCount);
  }
  KL_RETURN_IF_ERROR(CheckOptionsExist());
  const NetworkLayout& layout = SelectLayout(batch_class);
  const auto [entry, is_new] = plans_.try_emplace(layout.period);
  if (is_new) entry->second = ListPlans(layout);
  KL_RETURN_IF_ERROR(entry->second.status());
  const std::vector<v1::Plan>& plans = *entry->second;
  const auto found = has_keys ? std::ranges::find_if(plans, has_keys) : plans.end();
  return found != plans.end() ? *found : plans.front();
}

}  // namespace keylease::compiler
