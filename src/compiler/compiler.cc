#include "compiler/compiler.h"

#include <bit>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "ckks/keys/key_format.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/passes/lowering.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/staging.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// How often the error analysis reads each node.
constexpr uint64_t kAnalysisPassCount = 2;

// A way to meet `max_error`.
struct Precision {
  // The share of `max_error` for approximations. The rest is for noise and rounding.
  double approximation_share;
  std::vector<int> extra_scale_bits;
};

struct Candidate {
  Schedule schedule;
  ErrorAnalysis analysis;
};

// What does not depend on the parameters.
struct PreparedCircuit {
  const Circuit& circuit;
  const FoldedCircuit folded;
  WorkBudget budget;
  ApproximationCache approximations{budget};
};

class Compilation {
 public:
  Compilation(PreparedCircuit& prepared, const ckks::Parameters& parameters,
              const CompileOptions& options)
      : circuit_(prepared.circuit),
        folded_(prepared.folded),
        approximations_(prepared.approximations),
        budget_(prepared.budget),
        parameters_(parameters),
        options_(options) {}

  // With fewer records per chunk all steps shrink, so keys that suit no larger layout may serve.
  absl::StatusOr<v1::Plan> Run() {
    KL_ASSIGN_OR_RETURN(size_t records_per_chunk, GetMaxRecordsPerChunk());
    absl::StatusOr<v1::Plan> plan = CompileLayout(records_per_chunk);
    while (HasErrorCode(plan.status(), ErrorCode::kMissingKey) && records_per_chunk > 1 &&
           !budget_.IsExhausted()) {
      records_per_chunk /= 2;
      is_smaller_layout_ = true;
      if (auto smaller = CompileLayout(records_per_chunk); smaller.ok()) plan = std::move(smaller);
    }
    if (plan.ok()) KL_RETURN_IF_ERROR(CheckKeysAvailable(*plan));
    return plan;
  }

  // Whether the failure is one that other parameters may avoid.
  bool DependsOnParameters() const { return depends_on_parameters_; }

 private:
  std::string GetNodeName(const Graph& graph, NodeId id) const {
    return QuoteText(circuit_.nodes[graph.nodes[id].source].name);
  }

  absl::StatusOr<size_t> GetMaxRecordsPerChunk() {
    size_t count = parameters_.GetSlotCount();
    for (size_t index = 0; index < circuit_.nodes.size(); ++index) {
      const CircuitNode& node = folded_.circuit.nodes[index];
      if (index >= circuit_.input_count && folded_.use_counts[index] == 0) continue;
      count = std::min(count, parameters_.GetSlotCount() / std::bit_ceil(node.length));
      if (count > 0) continue;
      depends_on_parameters_ = true;
      return MakeCircuitError("node {} has length {}, but parameter set {} has {} slots",
                              QuoteText(node.name), node.length, parameters_.GetName(),
                              parameters_.GetSlotCount());
    }
    // Each doubling costs a sum over the batch one more rotation.
    return circuit_.IsPerBatch() ? std::min<size_t>(count, std::bit_ceil(circuit_.max_records))
                                 : count;
  }

  // A pass that the budget interrupts fails for a reason that is not the circuit's own.
  absl::StatusOr<v1::Plan> CompileLayout(size_t records_per_chunk) {
    failure_ = absl::OkStatus();
    absl::StatusOr<v1::Plan> plan = SearchPrecisions(records_per_chunk);
    if (plan.ok() || !budget_.IsExhausted()) return plan;
    return MakeCircuitError("{}; split the circuit{}", std::string(budget_.Check().message()),
                            failure_.ok() ? ""
                                          : " or raise max_error. In the best attempt, " +
                                                std::string(failure_.message()));
  }

  // The first precision suits nearly all circuits, and has the least depth.
  absl::StatusOr<v1::Plan> SearchPrecisions(size_t records_per_chunk) {
    for (const Precision& precision :
         {Precision{0.9, {0, 3}},
          Precision{0.4, {0, 3, 4, 5, 6, 7, 8, 10, 12, 15, 18, 22, 26, 30, 35, 41, 48}}}) {
      const absl::StatusOr<Graph> graph = LowerCircuit(
          folded_, records_per_chunk, precision.approximation_share * circuit_.max_error,
          approximations_, budget_);
      if (!graph.ok()) return failure_.ok() ? graph.status() : failure_;
      depends_on_parameters_ = true;
      for (const std::vector<NodeScale>& scales : ListScales(*graph, precision)) {
        KL_RETURN_IF_ERROR(budget_.Check());
        if (const absl::Status depth = CheckDepth(*graph, scales); !depth.ok()) {
          if (failure_.ok()) return depth;
          break;
        }
        KL_ASSIGN_OR_RETURN(const std::optional<Candidate> best, SelectSchedule(*graph, scales));
        KL_RETURN_IF_ERROR(budget_.Check());
        if (best) return BuildPlan(*graph, WidenDigits(*graph, *best));
      }
    }
    return failure_;
  }

  // In order of limb count, which does not always grow with the extra bits.
  std::vector<std::vector<NodeScale>> ListScales(const Graph& graph,
                                                 const Precision& precision) const {
    std::vector<std::vector<NodeScale>> assignments;
    assignments.reserve(precision.extra_scale_bits.size());
    for (const int bits : precision.extra_scale_bits) {
      assignments.push_back(AssignScales(graph, parameters_, bits, budget_));
    }
    std::stable_sort(assignments.begin(), assignments.end(),
                     [](const auto& left, const auto& right) {
                       return GetMaxLimbCount(left) < GetMaxLimbCount(right);
                     });
    return assignments;
  }

  // Returns no value if the schedule misses `max_error`.
  absl::StatusOr<std::optional<Candidate>> TrySchedule(const Graph& graph,
                                                       const std::vector<NodeScale>& scales,
                                                       const CompileOptions& options) {
    Candidate candidate{{scales}};
    KL_ASSIGN_OR_RETURN(candidate.schedule.rotations,
                        ScheduleRotations(circuit_, graph, scales, parameters_, options, budget_));
    for (const GraphNode& node : graph.nodes)
      budget_.Charge(kAnalysisPassCount * node.EstimatePassWork());
    candidate.analysis = AnalyzeErrors(graph, candidate.schedule, parameters_);
    const absl::Status status = CheckErrors(graph, candidate.analysis);
    if (status.ok()) return std::optional(std::move(candidate));
    if (failure_.ok() || candidate.analysis.GetLargestError() < failure_error_) {
      failure_ = status;
      failure_error_ = candidate.analysis.GetLargestError();
    }
    return std::nullopt;
  }

  // The free choice competes with the search over the available keys, because that search is greedy
  // and may end worse, even with the very keys that the free choice led to.
  absl::StatusOr<std::optional<Candidate>> SelectSchedule(const Graph& graph,
                                                          const std::vector<NodeScale>& scales) {
    auto restricted = TrySchedule(graph, scales, options_);
    if (!options_.available_keys || is_smaller_layout_) return restricted;
    CompileOptions free_options = options_;
    free_options.available_keys.reset();
    KL_ASSIGN_OR_RETURN(std::optional<Candidate> free, TrySchedule(graph, scales, free_options));
    const bool has_restricted = restricted.ok() && *restricted;
    // Keys are not missing for a precision that is too low with any keys.
    if (!free) return has_restricted ? *std::move(restricted) : std::nullopt;
    const RotationPlan& rotations = free->schedule.rotations;
    const bool is_available = std::all_of(
        rotations.keys.begin(), rotations.keys.end(),
        [&](const v1::KeySlice& key) { return plan::ContainsKey(*options_.available_keys, key); });
    if (is_available &&
        (!has_restricted || rotations.cost <= (*restricted)->schedule.rotations.cost)) {
      return free;
    }
    return restricted;
  }

  // Returns `candidate` with digits of two primes, unless it would then miss `max_error`.
  Candidate WidenDigits(const Graph& graph, const Candidate& candidate) const {
    Candidate widened{candidate.schedule};
    widened.schedule.two_prime_nodes =
        ListTwoPrimeNodes(graph, candidate.schedule.scales, parameters_);
    widened.analysis = AnalyzeErrors(graph, widened.schedule, parameters_);
    return CheckErrors(graph, widened.analysis).ok() ? widened : candidate;
  }

  absl::Status CheckDepth(const Graph& graph, const std::vector<NodeScale>& scales) const {
    std::vector<size_t> depths(scales.size());
    std::optional<NodeId> first_excess;
    size_t limb_count = 0;
    for (NodeId id = 0; id < scales.size(); ++id) {
      for (const NodeId operand : graph.nodes[id].GetOperands()) {
        depths[id] = std::max(depths[id], depths[operand] + scales[id].rescale_count);
      }
      limb_count = std::max(limb_count, depths[id] + scales[id].min_limb_count);
      if (!first_excess && limb_count > parameters_.GetMaxLimbCount()) first_excess = id;
    }
    if (!first_excess) return absl::OkStatus();
    return MakeCircuitError(
        "the circuit is too deep from node {} on: it needs {} limbs, but parameter set {} has {}",
        GetNodeName(graph, *first_excess), limb_count, parameters_.GetName(),
        parameters_.GetMaxLimbCount());
  }

  absl::Status CheckErrors(const Graph& graph, const ErrorAnalysis& analysis) const {
    if (analysis.unbounded_node) {
      return MakeCircuitError(
          "node {} cannot meet max_error {}: with the {} limbs of parameter set {}, its noise may "
          "overflow the modulus or leave the polynomial's domain",
          GetNodeName(graph, *analysis.unbounded_node), circuit_.max_error,
          parameters_.GetMaxLimbCount(), parameters_.GetName());
    }
    for (size_t index = 0; index < graph.outputs.size(); ++index) {
      const ErrorBound& error = analysis.output_errors[index];
      if (SelectRoundingGrid(error, circuit_.max_error)) continue;
      const auto* largest = std::max_element(error.parts.begin(), error.parts.end());
      return MakeCircuitError(
          "node {} cannot meet max_error {}: with the {} limbs of parameter set {}, its error is "
          "up to {:.3g} before rounding, mostly from {}",
          QuoteText(circuit_.nodes[circuit_.outputs[index]].name), circuit_.max_error,
          parameters_.GetMaxLimbCount(), parameters_.GetName(), error.GetTotal(),
          kErrorSourceNames[largest - error.parts.begin()]);
    }
    return absl::OkStatus();
  }

  absl::StatusOr<v1::Plan> BuildPlan(const Graph& graph, const Candidate& candidate) const {
    v1::Plan plan;
    plan.set_format_version(kPlanVersion);
    plan.set_circuit_name(circuit_.name);
    plan.set_circuit_digest(circuit_.digest);
    *plan.mutable_parameters() = parameters_.ToProto();
    Program program = EmitProgram(graph, candidate.schedule, parameters_, plan);
    KL_RETURN_IF_ERROR(
        DescribeInterface(circuit_, folded_, graph, candidate.analysis, program, plan));
    CutStages(circuit_, std::move(program), parameters_, plan);
    return plan;
  }

  absl::Status CheckKeysAvailable(const v1::Plan& plan) const {
    if (!options_.available_keys) return absl::OkStatus();
    for (const v1::Stage& stage : plan.stages()) {
      for (const v1::KeySlice& key : stage.keys()) {
        if (plan::ContainsKey(*options_.available_keys, key)) continue;
        return MakeError(ErrorCode::kMissingKey,
                         fmt::format("node {} needs the {}, which the tenant lacks; run `keylease "
                                     "keys extend`",
                                     QuoteText(stage.name()), ckks::DescribeKeySlice(key)));
      }
    }
    return absl::OkStatus();
  }

  const Circuit& circuit_;
  const FoldedCircuit& folded_;
  ApproximationCache& approximations_;
  WorkBudget& budget_;
  const ckks::Parameters& parameters_;
  const CompileOptions& options_;
  bool depends_on_parameters_ = false;
  bool is_smaller_layout_ = false;
  // Of the schedule that came closest to `max_error`.
  absl::Status failure_;
  double failure_error_ = 0;
};

std::string SuggestParameters(PreparedCircuit& prepared, const ckks::Parameters& failed) {
  for (const std::string_view name : {"small", "medium", "full"}) {
    const absl::StatusOr<ckks::Parameters> parameters = ckks::Parameters::FromName(name);
    if (!parameters.ok() || *parameters == failed) continue;
    if (Compilation(prepared, *parameters, {}).Run().ok()) {
      return fmt::format("parameter set {} would do", name);
    }
    if (prepared.budget.IsExhausted()) return "other parameter sets were not all tried";
  }
  return "no other built-in secure parameter set would do, so shorten the circuit, narrow its "
         "ranges or raise max_error";
}

}  // namespace

absl::StatusOr<v1::Plan> Compile(const Circuit& circuit, const ckks::Parameters& parameters,
                                 const CompileOptions& options) {
  // With available keys, SelectSchedule searches twice.
  const WorkBudget budget(options.max_work_units * (options.available_keys ? 2 : 1));
  PreparedCircuit prepared{circuit, FoldCircuit(circuit), budget};
  Compilation compilation(prepared, parameters, options);
  absl::StatusOr<v1::Plan> plan = compilation.Run();
  if (plan.ok()) return plan;
  absl::Status status = plan.status();
  if (HasErrorCode(status, ErrorCode::kInvalidCircuit) && compilation.DependsOnParameters() &&
      !prepared.budget.IsExhausted()) {
    status = MakeCircuitError("{}; {}", std::string(status.message()),
                              SuggestParameters(prepared, parameters));
  }
  return AddContext(status, "circuit " + QuoteText(circuit.name));
}

}  // namespace keylease::compiler
