#include "compiler/compiler.h"

#include <bit>

#include "base/identifiers.h"
#include "ckks/keys/key_format.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/passes/acceptance.h"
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

// A way to meet `max_error`.
struct Precision {
  // The share of `max_error` for approximations. The rest is for noise and rounding.
  double approximation_share;
  std::vector<int> extra_scale_bits;
};

struct Candidate {
  Schedule schedule;
  Program program;
  Verification verification;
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
    KL_ASSIGN_OR_RETURN(size_t record_capacity, GetMaxRecordCapacity());
    absl::StatusOr<v1::Plan> plan = CompileLayout(record_capacity);
    while (HasErrorCode(plan.status(), ErrorCode::kMissingKey) && record_capacity > 1 &&
           !budget_.IsExhausted()) {
      record_capacity /= 2;
      is_smaller_layout_ = true;
      if (auto smaller = CompileLayout(record_capacity); smaller.ok()) plan = std::move(smaller);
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

  absl::StatusOr<size_t> GetMaxRecordCapacity() {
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
    return circuit_.IsPerBatch()
               ? std::min<size_t>(count,
                                  std::bit_ceil(circuit_.max_records + (options_.record_count > 0)))
               : count;
  }

  // A known answer tells a chunk from the others, so a batch of one chunk needs none.
  bool ReservesKnownAnswer(size_t record_capacity) const {
    if (record_capacity < kMinReservingCapacity) return false;
    if (!circuit_.IsPerBatch()) return plan::GetBatchClass(options_.record_count) > record_capacity;
    return options_.record_count > 0 && CanSumKnownAnswers(circuit_);
  }

  // A pass that the budget interrupts fails for a reason that is not the circuit's own.
  absl::StatusOr<v1::Plan> CompileLayout(size_t record_capacity) {
    failure_ = absl::OkStatus();
    absl::StatusOr<v1::Plan> plan =
        SearchPrecisions({record_capacity, ReservesKnownAnswer(record_capacity)});
    if (plan.ok() || !budget_.IsExhausted()) return plan;
    return MakeCircuitError("{}; split the circuit{}", std::string(budget_.Check().message()),
                            failure_.ok() ? ""
                                          : " or raise max_error. In the best attempt, " +
                                                std::string(failure_.message()));
  }

  // The first precision suits nearly all circuits, and has the least depth.
  absl::StatusOr<v1::Plan> SearchPrecisions(const Layout& layout) {
    for (const Precision& precision :
         {Precision{0.9, {0, 3}},
          Precision{0.3, {0, 3, 4, 5, 6, 7, 8, 10, 12, 15, 18, 22, 26, 30, 35, 41, 48}}}) {
      const absl::StatusOr<Graph> graph =
          LowerCircuit(folded_, layout,
                       precision.approximation_share * (circuit_.max_error - circuit_.source_error),
                       approximations_, budget_);
      if (!graph.ok()) return failure_.ok() ? graph.status() : failure_;
      depends_on_parameters_ = true;
      for (const std::vector<NodeScale>& scales : ListScales(*graph, precision)) {
        KL_RETURN_IF_ERROR(budget_.Check());
        if (absl::Status depth = CheckDepth(*graph, scales); !depth.ok()) {
          if (failure_.ok()) return depth;
          break;
        }
        KL_ASSIGN_OR_RETURN(std::optional<Candidate> best, SelectSchedule(*graph, scales));
        KL_RETURN_IF_ERROR(budget_.Check());
        if (best) return BuildPlan(*graph, WidenDigits(*graph, *std::move(best)));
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
    Schedule schedule{scales};
    KL_ASSIGN_OR_RETURN(schedule.rotations,
                        ScheduleRotations(circuit_, graph, scales, parameters_, options, budget_));
    KL_ASSIGN_OR_RETURN(Candidate candidate, EmitAndVerify(graph, std::move(schedule)));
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
    KL_ASSIGN_OR_RETURN(Verification verification,
                        VerifyProgram(graph, program, parameters_, budget_));
    for (OutputError& output : verification.outputs) {
      output.error.parts[kSourceModel] = circuit_.source_error;
    }
    return Candidate{std::move(schedule), std::move(program), std::move(verification)};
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
  Candidate WidenDigits(const Graph& graph, Candidate candidate) const {
    Schedule schedule = candidate.schedule;
    schedule.two_prime_nodes = ListTwoPrimeNodes(graph, schedule.scales, parameters_);
    if (schedule.two_prime_nodes.empty()) return candidate;
    absl::StatusOr<Candidate> widened = EmitAndVerify(graph, std::move(schedule));
    if (!widened.ok() || FindRejection(circuit_, graph, widened->verification, parameters_)) {
      return candidate;
    }
    return *std::move(widened);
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

  absl::StatusOr<v1::Plan> BuildPlan(const Graph& graph, Candidate candidate) const {
    v1::Plan plan;
    plan.set_circuit_name(circuit_.name);
    plan.set_circuit_digest(circuit_.digest);
    *plan.mutable_parameters() = parameters_.ToProto();
    const std::vector<uint32_t> outputs =
        CutStages(circuit_, graph, std::move(candidate.program), parameters_, plan);
    KL_RETURN_IF_ERROR(
        DescribeInterface(circuit_, folded_, graph, candidate.verification, outputs, plan));
    plan.set_depends_on_batch_class(true);
    plan.set_format_version(plan::GetOldestFormatVersion(plan));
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

absl::StatusOr<v1::Plan> Compile(const Circuit& circuit, const ckks::ParameterChoice& choice,
                                 const CompileOptions& options) {
  if (!choice.GetFixed()) return MakeCircuitError("the compiler needs a fixed parameter set");
  const ckks::Parameters& parameters = *choice.GetFixed();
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
