#include "compiler/slot_planner.h"

#include <bit>

#include "base/identifiers.h"
#include "compiler/analysis/job_cost.h"
#include "compiler/bootstrap/bootstrap_insertion.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/merging/dot_product_graph.h"
#include "compiler/merging/input_merging.h"
#include "compiler/merging/result_split.h"
#include "compiler/passes/acceptance.h"
#include "compiler/passes/chain_fitting.h"
#include "compiler/passes/known_answers.h"
#include "compiler/passes/lowering.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/staging.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// How often the emitter reads or copies each node.
constexpr uint64_t kEmissionPassCount = 3;
// With fewer record indices per ciphertext, one for a known answer would cost too much.
constexpr size_t kMinReservingCapacity = 8;
// The shares of `max_error` for approximations. The first suits nearly all circuits, and has the
// least depth.
constexpr std::array kApproximationShares = {0.9, 0.3};
// For a chain whose primes are given.
constexpr std::array kExtraScaleBits = {0,  3,  4,  5,  6,  7,  8,  10, 12,
                                        15, 18, 22, 26, 30, 35, 41, 48};
constexpr size_t kFreeExtraScaleBitsCount = 2;
// For a fitted chain: by how many bits the noise stays below its allocation, which is a little
// cautious because not all of its sources peak together.
constexpr std::array kMarginBits = {-1.0, -0.75, -0.5, -0.25, 0.0, 0.5, 1.0, 2.0, 3.0, 5.0, 8.0};
// The share of its cost that a bit of margin is worth, because a retrained model then fits the same
// chain and needs no new keys.
constexpr double kMarginBitValue = 0.03;
constexpr double kMaxValuedMarginBits = 1;

struct ScaleOption {
  ScaleAssignment scales;
  double margin_bits = 0;
  double cost_us = 0;
};

struct Candidate {
  Schedule schedule;
  Program program;
  Verification verification;
  // Empty, or one per output.
  std::vector<ResultSplit> splits;
};

absl::StatusOr<Graph> Lower(PreparedCircuit& prepared, const Layout& layout, double share) {
  KL_ASSIGN_OR_RETURN(Graph graph, LowerCircuit(prepared.folded, layout,
                                                share * (prepared.circuit.max_error -
                                                         prepared.circuit.source_error),
                                                prepared.approximations, prepared.budget));
  if (layout.max_segment_depth > 0) return InsertBootstraps(graph);
  if (layout.dot_product_job_count > 1 && !CanMergeDotProducts(graph)) {
    return MakeCircuitError("it is not a function of dot products of its inputs");
  }
  return graph;
}

class SlotPlanner {
 public:
  SlotPlanner(PreparedCircuit& prepared, const ckks::Parameters& parameters,
              const CompileOptions& options)
      : prepared_(prepared),
        circuit_(prepared.circuit),
        budget_(prepared.budget),
        parameters_(parameters),
        options_(options) {}

  // A pass that the budget interrupts fails for a reason that is not the circuit's own.
  absl::StatusOr<v1::Plan> Run(const Layout& layout, bool& depends_on_parameters) {
    absl::StatusOr<v1::Plan> plan = SearchPrecisions(layout, depends_on_parameters);
    if (plan.ok() || !budget_.IsExhausted()) return plan;
    return MakeCircuitError("{}; split the circuit{}", std::string(budget_.Check().message()),
                            failure_.ok() ? ""
                                          : " or raise max_error. In the best attempt, " +
                                                std::string(failure_.message()));
  }

 private:
  absl::StatusOr<v1::Plan> SearchPrecisions(const Layout& layout, bool& depends_on_parameters) {
    for (const double share : kApproximationShares) {
      const absl::StatusOr<Graph> graph = Lower(prepared_, layout, share);
      if (!graph.ok()) return failure_.ok() ? graph.status() : failure_;
      depends_on_parameters = true;
      limits_.reset();
      const std::vector<ScaleOption> scale_options =
          layout.has_fitted_scales ? ListFittedScales(*graph)
                                   : ListChainScales(*graph, share == kApproximationShares[0]);
      for (const ScaleOption& option : scale_options) {
        KL_RETURN_IF_ERROR(budget_.Check());
        if (absl::Status depth = CheckDepth(*graph, option.scales); !depth.ok()) {
          if (failure_.ok()) return depth;
          break;
        }
        KL_ASSIGN_OR_RETURN(std::optional<Candidate> candidate, TryScales(*graph, option));
        KL_RETURN_IF_ERROR(budget_.Check());
        if (!candidate) continue;
        candidate = WidenDigits(*graph, *std::move(candidate));
        return layout.dot_product_job_count > 1 ? BuildMergedPlans(*graph, candidate->schedule)
                                                : BuildPlan(*graph, *std::move(candidate));
      }
      if (failure_.ok()) break;
    }
    if (!failure_.ok()) return failure_;
    return MakeCircuitError("no chain of parameter set {} fits the circuit", parameters_.GetName());
  }

  std::vector<NodeLimits> GetLimits(const Graph& graph, double margin_bits) {
    if (!limits_) limits_ = AllocateNoise(circuit_, graph, parameters_.GetRingDegree(), budget_);
    return ScaleLimits(*limits_, std::exp2(-margin_bits));
  }

  // In order of levels, which do not always grow with the extra bits.
  std::vector<ScaleOption> ListChainScales(const Graph& graph, bool adds_no_level) const {
    const ModulusChain chain =
        ModulusChain::FromPrefixes(parameters_, parameters_.GetMaxLimbCount());
    std::vector<ScaleOption> options;
    for (const int bits : kExtraScaleBits) {
      if (adds_no_level && options.size() == kFreeExtraScaleBitsCount) break;
      options.push_back({{chain, AssignScales(graph, chain, {bits}, budget_)}, bits / 4.0});
    }
    std::stable_sort(options.begin(), options.end(), [](const auto& left, const auto& right) {
      return GetMaxLevel(left.scales.nodes) < GetMaxLevel(right.scales.nodes);
    });
    return options;
  }

  // In order of cost.
  std::vector<ScaleOption> ListFittedScales(const Graph& graph) {
    std::vector<KeyBasis> key_bases;
    if (options_.available_keys && parameters_.IsCatalogPool()) {
      for (const v1::KeySlice& key : *options_.available_keys) {
        if (key.shape().parameters_digest() != parameters_.GetDigest()) continue;
        key_bases.push_back({key.role(), ckks::GetKeyShape(parameters_, key).GetBasis().data});
      }
    }
    std::vector<ScaleOption> options;
    for (const double margin_bits : kMarginBits) {
      std::optional<ScaleAssignment> scales =
          FitScales(graph, parameters_, GetLimits(graph, margin_bits), key_bases, budget_);
      if (!scales) continue;
      if (!options.empty() && options.back().scales.chain == scales->chain &&
          margin_bits <= kMaxValuedMarginBits) {
        options.pop_back();
      }
      options.push_back({*std::move(scales), margin_bits});
    }
    for (ScaleOption& option : options) option.cost_us = EstimateCost(graph, option);
    std::stable_sort(options.begin(), options.end(), [](const auto& left, const auto& right) {
      return left.cost_us < right.cost_us;
    });
    return options;
  }

  // Without the search for giant steps, which would change all chains' costs alike.
  double EstimateCost(const Graph& graph, const ScaleOption& option) {
    const absl::StatusOr<KeySchedule> keys =
        ScheduleKeys(circuit_, graph, option.scales, GetLimits(graph, option.margin_bits),
                     parameters_, {.variant = TransformVariant::kHoisted}, budget_);
    double cost_us = keys.ok() ? keys->cost : INFINITY;
    for (NodeId id = 0; id < graph.input_count; ++id) {
      cost_us +=
          kPayloadByteMicroseconds * parameters_.GetPackedBytes(option.scales.GetWorkingPrimes(id));
    }
    return cost_us * (1 - kMarginBitValue * std::min(option.margin_bits, kMaxValuedMarginBits));
  }

  // Returns no value if the program misses `max_error`, or if other scales may find their keys.
  absl::StatusOr<std::optional<Candidate>> TryScales(const Graph& graph,
                                                     const ScaleOption& option) {
    absl::StatusOr<KeySchedule> keys =
        ScheduleKeys(circuit_, graph, option.scales, GetLimits(graph, option.margin_bits),
                     parameters_, options_, budget_);
    if (!keys.ok()) {
      if (!graph.has_fitted_scales) return keys.status();
      if (failure_.ok()) failure_ = keys.status();
      return std::nullopt;
    }
    KL_ASSIGN_OR_RETURN(Candidate candidate,
                        EmitAndVerify(graph, {option.scales, *std::move(keys)}));
    const std::optional<Rejection> rejection =
        FindRejection(circuit_, graph, candidate.verification, parameters_);
    if (!rejection) return std::optional(std::move(candidate));
    if (failure_.ok() || rejection->needed_max_error < failure_error_) {
      failure_ = rejection->status;
      failure_error_ = rejection->needed_max_error;
    }
    return std::nullopt;
  }

  absl::StatusOr<Candidate> EmitAndVerify(const Graph& graph, Schedule schedule) const {
    for (const GraphNode& node : graph.nodes) {
      budget_.Charge(kEmissionPassCount * node.EstimatePassWork());
    }
    Program program = EmitProgram(graph, schedule, parameters_);
    if (graph.position_count > 1) {
      program.position_method =
          SelectPositionMethod(parameters_, schedule.scales.GetWorkingPrimes(0),
                               parameters_.IsCatalogPool() || options_.UsesHybridKeys());
    }
    if (graph.selects_ranges) {
      program.mask_prime_index = SelectMaskPrime(parameters_, schedule.scales.GetWorkingPrimes(0));
    }
    KL_ASSIGN_OR_RETURN(Verification verification,
                        VerifyProgram(graph, program, parameters_, budget_));
    for (OutputError& output : verification.outputs) {
      if (output.rounding_gap == 0) output.error.parts[kSourceModel] = circuit_.source_error;
    }
    std::vector<ResultSplit> splits;
    if (graph.splits_results) {
      splits = SplitOutputs(circuit_, graph, program, parameters_, verification);
    }
    return Candidate{std::move(schedule), std::move(program), std::move(verification),
                     std::move(splits)};
  }

  // Returns `candidate` with digits of two primes, unless it would then miss `max_error`.
  Candidate WidenDigits(const Graph& graph, Candidate candidate) const {
    Schedule schedule = candidate.schedule;
    schedule.two_prime_nodes = ListTwoPrimeNodes(graph, schedule, parameters_);
    if (schedule.two_prime_nodes.empty()) return candidate;
    absl::StatusOr<Candidate> widened = EmitAndVerify(graph, std::move(schedule));
    if (!widened.ok() || FindRejection(circuit_, graph, widened->verification, parameters_)) {
      return candidate;
    }
    return *std::move(widened);
  }

  absl::Status CheckDepth(const Graph& graph, const ScaleAssignment& scales) const {
    KL_RETURN_IF_ERROR(CheckBootstraps(circuit_, graph, scales, parameters_, budget_));
    std::vector<size_t> depths(graph.nodes.size());
    std::optional<NodeId> first_excess;
    size_t level = 0;
    for (NodeId id = 0; id < depths.size(); ++id) {
      for (const NodeId operand : graph.nodes[id].GetOperands()) {
        depths[id] = std::max(depths[id], depths[operand] + scales.nodes[id].rescale_count);
      }
      if (graph.nodes[id].kind == NodeKind::kBootstrap) depths[id] = 0;
      level = std::max(level, depths[id] + scales.nodes[id].min_level);
      if (!first_excess && level > scales.chain.GetLevelCount()) first_excess = id;
    }
    if (!first_excess) return absl::OkStatus();
    return MakeCircuitError(
        "the circuit is too deep from node {} on: it needs {} limbs, but parameter set {} has {}",
        QuoteText(circuit_.nodes[graph.nodes[*first_excess].source].name), level,
        parameters_.GetName(), scales.chain.GetLevelCount());
  }

  absl::StatusOr<v1::Plan> BuildPlan(const Graph& graph, Candidate candidate) const {
    KL_RETURN_IF_ERROR(budget_.Check());
    v1::Plan plan;

    *plan.mutable_parameters() = parameters_.ToProto();
    if (graph.input_addend_count > 0) {
      DescribeDraft(parameters_, graph, candidate.program, plan);
    }
    std::vector<uint32_t> outputs =
        CutStages(circuit_, graph, std::move(candidate.program), parameters_, plan);
    std::vector<v1::OutputSplit> splits;
    if (graph.splits_results) {
      splits = AppendScalingStage(parameters_, candidate.splits, outputs, plan);
    }
    KL_RETURN_IF_ERROR(DescribeSlotInterface(circuit_, prepared_.folded, graph,
                                             candidate.verification, parameters_, outputs, splits,
                                             plan));
    return plan;
  }

  // One schedule serves all job counts, so that their plans have the same keys and input format.
  absl::StatusOr<v1::Plan> BuildMergedPlans(Graph graph, const Schedule& schedule) const {
    v1::Plan plans;
    for (; graph.dot_product_job_count > 1; graph.dot_product_job_count /= 2) {
      KL_ASSIGN_OR_RETURN(Candidate candidate, EmitAndVerify(graph, schedule));
      if (FindRejection(circuit_, graph, candidate.verification, parameters_)) continue;
      KL_ASSIGN_OR_RETURN(*plans.add_merged_plans(), BuildPlan(graph, std::move(candidate)));
    }
    return plans;
  }

  PreparedCircuit& prepared_;
  const Circuit& circuit_;
  WorkBudget& budget_;
  const ckks::Parameters& parameters_;
  const CompileOptions& options_;
  // Of the current graph, once they are needed.
  std::optional<std::vector<NodeLimits>> limits_;
  // Of the program that came closest to `max_error`.
  absl::Status failure_;
  double failure_error_ = 0;
};

// The longest padded value, and its node.
std::pair<size_t, const CircuitNode*> FindLongestValue(const FoldedCircuit& folded,
                                                       bool pairs_elements) {
  std::pair<size_t, const CircuitNode*> longest = {0, nullptr};
  for (size_t index = 0; index < folded.circuit.nodes.size(); ++index) {
    const CircuitNode& node = folded.circuit.nodes[index];
    if (index >= folded.circuit.input_count && folded.use_counts[index] == 0) continue;
    const size_t period =
        std::bit_ceil(node.length) / (pairs_elements && CanPairElements(folded, index) ? 2 : 1);
    if (period > longest.first) longest = {period, &node};
  }
  return longest;
}

}  // namespace

// A known answer tells a chunk from the others, so a batch of one chunk needs none.
bool ReservesKnownAnswer(size_t record_capacity, uint64_t record_count) {
  return record_capacity >= kMinReservingCapacity &&
         plan::GetBatchClass(record_count) > record_capacity;
}

Layout ResizeLayout(const Circuit& circuit, const ckks::Parameters& parameters, Layout layout,
                    size_t record_period, uint64_t record_count) {
  size_t capacity = parameters.GetSlotCount() / record_period;
  if (circuit.IsPerBatch()) {
    // Each doubling costs a sum over the batch one more rotation.
    capacity = std::min<size_t>(capacity, std::bit_ceil(circuit.max_records + (record_count > 0)));
  }
  layout.record_capacity = capacity;
  layout.record_period = parameters.GetSlotCount() / capacity;
  // A client that states no batch size may only know plans of version 1.
  layout.compacts_results = record_count > 0 || parameters.IsCatalogPool();
  layout.reserves_known_answer =
      circuit.IsPerBatch()
          ? capacity >= kMinReservingCapacity && record_count > 0 && CanSumKnownAnswers(circuit)
          : ReservesKnownAnswer(capacity, record_count);
  // The client has no imaginary part to check there, so every ciphertext gets a known answer.
  if (parameters.IsRealRing()) layout.reserves_known_answer = capacity > 1;
  return layout;
}

absl::StatusOr<Layout> GetPlainLayout(const PreparedCircuit& prepared,
                                      const ckks::Parameters& parameters, uint64_t record_count) {
  const auto [period, node] = FindLongestValue(prepared.folded, false);
  if (period <= parameters.GetSlotCount()) {
    return ResizeLayout(prepared.circuit, parameters, {}, period, record_count);
  }
  return MakeCircuitError("node {} has length {}, but parameter set {} has {} slots",
                          QuoteText(node->name), node->length, parameters.GetName(),
                          parameters.GetSlotCount());
}

std::vector<Layout> ListFittedLayouts(PreparedCircuit& prepared, const ckks::Parameters& parameters,
                                      uint64_t record_count) {
  if (!prepared.lane_period) {
    const absl::StatusOr<Graph> graph = Lower(prepared, {}, kApproximationShares[0]);
    prepared.lane_period = graph.ok() ? graph->lane_period : 0;
  }
  const size_t lane_period = *prepared.lane_period;
  const size_t plain_period = FindLongestValue(prepared.folded, false).first;
  std::vector<Layout> layouts;
  for (const bool uses_lanes : {true, false}) {
    for (const bool pairs_elements : {true, false}) {
      const size_t period = FindLongestValue(prepared.folded, pairs_elements).first;
      const size_t record_period = std::max(period, uses_lanes ? lane_period : 0);
      if ((uses_lanes && lane_period == 0) || (pairs_elements && parameters.IsRealRing()) ||
          (pairs_elements && record_period >= plain_period) ||
          record_period > parameters.GetSlotCount()) {
        continue;
      }
      // Under a fixed set, keys must suit SEAL and every batch size, and a client that states no
      // batch size may know no lanes.
      if (!parameters.IsCatalogPool() &&
          (pairs_elements || record_period > period || (uses_lanes && record_count == 0))) {
        continue;
      }
      layouts.push_back(ResizeLayout(prepared.circuit, parameters,
                                     {.sum_radix = kHoistedSumRadix,
                                      .pairs_elements = pairs_elements,
                                      .uses_lanes = uses_lanes,
                                      .has_fitted_scales = true},
                                     record_period, record_count));
    }
  }
  return layouts;
}

absl::StatusOr<v1::Plan> PlanSlots(PreparedCircuit& prepared, const ckks::Parameters& parameters,
                                   const Layout& layout, const CompileOptions& options,
                                   bool& depends_on_parameters) {
  return SlotPlanner(prepared, parameters, options).Run(layout, depends_on_parameters);
}

}  // namespace keylease::compiler
