#include "compiler/passes/rotation_scheduling.h"

#include <fmt/format.h>

#include <bit>
#include <map>
#include <numeric>
#include <set>

#include "base/identifiers.h"
#include "base/status.h"
#include "compiler/analysis/cost_model.h"
#include "compiler/passes/sparse_search.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Bounds the compile time of a circuit with many matrices.
constexpr size_t kMaxSparseSearchCount = 32;
// Bounds the size of a plan whose steps are composed from few keys.
constexpr size_t kMaxRotationCount = 16384;
// Breaks ties toward fewer keys under the conventional objective.
constexpr double kNegligibleKeyLimbCost = 1e-3;
constexpr uint64_t kWorkPerKey = 100;
constexpr uint64_t kWorkPerKeyComparison = 8;

// From a rotation in slots to a limb count.
using KeyDepths = std::map<int64_t, size_t>;

KeyDepths ListRotationKeys(const ckks::Parameters& parameters, std::span<const v1::KeySlice> keys) {
  KeyDepths depths;
  for (const v1::KeySlice& key : keys) {
    if (key.role() != v1::KEY_ROLE_ROTATION) continue;
    const absl::StatusOr<int64_t> steps = parameters.GetRotationSteps(key.galois_element());
    if (steps.ok()) depths[*steps] = std::max<size_t>(depths[*steps], key.limb_count());
  }
  return depths;
}

struct KeyChoice {
  int64_t slot_steps = 0;
  double cost = 0;
};

// The keys for steps of `unit` slots on a value that repeats after `modulus` such steps.
struct StepKeys {
  size_t unit = 1;
  size_t modulus = 1;
  size_t limb_count = 1;
  // The cheapest key that exists, or is already selected, for each step.
  std::map<size_t, KeyChoice> held;
  // No value if only the held keys may be used.
  std::optional<double> new_key_cost;

  std::optional<KeyChoice> FindKey(size_t step) const {
    if (const auto found = held.find(step); found != held.end()) return found->second;
    if (!new_key_cost) return std::nullopt;
    return KeyChoice{static_cast<int64_t>(step * unit), *new_key_cost};
  }

  std::vector<size_t> ListHeldSteps() const {
    std::vector<size_t> steps;
    steps.reserve(held.size());
    for (const auto& entry : held) steps.push_back(entry.first);
    return steps;
  }
};

struct Tree {
  std::vector<RotationEdge> edges;
  // The key of each edge, as a rotation in slots.
  std::vector<int64_t> slot_steps;
  double cost = 0;
};

struct Candidate {
  Tree babies;
  Tree giants;
  std::vector<size_t> giant_steps;

  double GetCost() const { return babies.cost + giants.cost; }
};

// Leaves share the decomposition of their parent. Other nodes are computed by themselves.
double GetHoistedCost(const std::vector<RotationEdge>& edges, size_t limb_count) {
  const std::set<size_t> parents = ListParents(edges);
  std::set<size_t> decomposed;
  double cost = 0;
  for (const RotationEdge& edge : edges) {
    if (parents.contains(edge.offset)) {
      cost += GetKeySwitchCost(limb_count) + GetDivisionCost(limb_count);
      continue;
    }
    cost += GetKeyProductCost(limb_count);
    if (decomposed.insert(edge.parent).second) cost += GetDecompositionCost(limb_count);
  }
  return cost;
}

std::optional<Tree> BuildTree(const std::vector<size_t>& targets, std::vector<size_t> steps,
                              const StepKeys& keys, bool is_hoisted, WorkBudget& budget) {
  std::erase_if(steps, [&](size_t step) { return step == 0 || !keys.FindKey(step); });
  auto edges = BuildRotationTree(targets, steps, keys.modulus, budget);
  if (!edges) return std::nullopt;
  Tree tree{.cost = is_hoisted ? GetHoistedCost(*edges, keys.limb_count)
                               : edges->size() * GetKeySwitchCost(keys.limb_count)};
  std::set<int64_t> used_keys;
  for (const RotationEdge& edge : *edges) {
    const KeyChoice key = *keys.FindKey((edge.offset - edge.parent) & (keys.modulus - 1));
    tree.slot_steps.push_back(key.slot_steps);
    if (used_keys.insert(key.slot_steps).second) tree.cost += key.cost;
  }
  tree.edges = *std::move(edges);
  return tree;
}

enum class StepSet { kOwnKeys, kPowersOfTwo, kOneKey, kHeldKeys };

std::vector<size_t> ListSteps(StepSet set, const std::vector<size_t>& targets,
                              const StepKeys& keys) {
  if (set == StepSet::kOwnKeys) return targets;
  if (set == StepSet::kHeldKeys) return keys.ListHeldSteps();
  const size_t stride =
      std::accumulate(targets.begin(), targets.end(), size_t{0}, std::gcd<size_t, size_t>);
  if (set == StepSet::kOneKey) return {stride};
  std::vector<size_t> steps;
  for (size_t step = 1; step < keys.modulus; step *= 2) steps.push_back(step);
  return steps;
}

std::optional<Tree> SelectTree(std::vector<size_t> targets, const std::vector<StepSet>& sets,
                               const StepKeys& keys, bool is_hoisted, WorkBudget& budget) {
  std::sort(targets.begin(), targets.end());
  targets.erase(std::unique(targets.begin(), targets.end()), targets.end());
  std::optional<Tree> best;
  for (const StepSet set : sets) {
    std::optional<Tree> tree =
        BuildTree(targets, ListSteps(set, targets, keys), keys, is_hoisted, budget);
    if (tree && (!best || tree->cost < best->cost)) best = std::move(tree);
  }
  return best;
}

std::vector<StepSet> ListStepSets(std::optional<TransformVariant> variant, bool is_baby) {
  if (!variant) {
    return {StepSet::kOwnKeys, StepSet::kOneKey, StepSet::kPowersOfTwo, StepSet::kHeldKeys};
  }
  if (variant == TransformVariant::kPowerOfTwo) return {StepSet::kPowersOfTwo};
  const bool has_one_key =
      variant == TransformVariant::kTwoKey || (variant == TransformVariant::kHorner && !is_baby);
  return {has_one_key ? StepSet::kOneKey : StepSet::kOwnKeys};
}

// Powers of two, in units of the offsets' common divisor. Their triples suit other numbers of
// diagonals, but no other circuit would share those keys.
std::vector<size_t> ListStrides(const std::vector<size_t>& offsets) {
  const size_t divisor = std::max<size_t>(
      1, std::accumulate(offsets.begin(), offsets.end(), size_t{0}, std::gcd<size_t, size_t>));
  std::vector<size_t> strides;
  for (size_t stride = divisor; stride <= offsets.back(); stride *= 2) {
    strides.push_back(stride);
    if (3 * stride <= offsets.back() && !std::has_single_bit(offsets.size())) {
      strides.push_back(3 * stride);
    }
  }
  return strides;
}

std::vector<double> ListStepCosts(const StepKeys& keys, size_t period, double compute_cost) {
  std::vector<double> costs(period);
  for (size_t step = 0; step < period; ++step) {
    const std::optional<KeyChoice> key = keys.FindKey(step);
    // A missing key means a composition from several others.
    costs[step] = compute_cost + (key ? key->cost : 4 * GetKeySwitchCost(keys.limb_count));
  }
  return costs;
}

class Scheduler {
 public:
  Scheduler(const Circuit& circuit, const Graph& graph, const std::vector<NodeScale>& scales,
            const ckks::Parameters& parameters, const CompileOptions& options, WorkBudget& budget)
      : circuit_(circuit),
        graph_(graph),
        scales_(scales),
        parameters_(parameters),
        budget_(budget),
        variant_(options.variant),
        key_limb_cost_(options.objective == Objective::kKeyAware ? kKeyLimbCost
                                                                 : kNegligibleKeyLimbCost),
        paid_(ListRotationKeys(parameters, options.shared_keys)) {
    if (options.available_keys) available_ = ListRotationKeys(parameters, *options.available_keys);
  }

  // Single rotations have little choice and go first. The matrices follow from the most limbs to
  // the fewest, so that each can reuse the keys of the earlier ones.
  absl::StatusOr<RotationPlan> Run() && {
    std::vector<NodeId> order(graph_.nodes.size());
    std::iota(order.begin(), order.end(), 0);
    const auto get_rank = [&](NodeId id) {
      return std::pair(graph_.nodes[id].kind == NodeKind::kRotate,
                       scales_[id].GetWorkingLimbCount());
    };
    std::stable_sort(order.begin(), order.end(),
                     [&](NodeId left, NodeId right) { return get_rank(left) > get_rank(right); });
    result_.nodes.resize(order.size());
    size_t rotation_count = 0;
    for (const NodeId id : order) {
      const NodeKind kind = graph_.nodes[id].kind;
      if (kind != NodeKind::kRotate && kind != NodeKind::kTransform) continue;
      KL_ASSIGN_OR_RETURN(Candidate best,
                          kind == NodeKind::kRotate ? ScheduleRotation(id) : ScheduleTransform(id));
      rotation_count += best.babies.edges.size() + best.giants.edges.size();
      if (rotation_count > kMaxRotationCount) return MakeRotationLimitError(id);
      result_.cost += best.GetCost();
      result_.nodes[id] = {CommitTree(best.babies, id), CommitTree(best.giants, id),
                           std::move(best.giant_steps)};
    }
    return std::move(result_);
  }

 private:
  StepKeys GetStepKeys(NodeId id, size_t unit, size_t modulus) const {
    const size_t limb_count = scales_[id].GetWorkingLimbCount();
    StepKeys keys{unit, modulus, limb_count};
    if (!available_) keys.new_key_cost = key_limb_cost_ * GetKeyLimbs(limb_count);
    for (const auto& [slot_steps, depth] : available_ ? *available_ : paid_) {
      budget_.Charge(kWorkPerKey);
      if (slot_steps % unit != 0 || (available_ && depth < limb_count)) continue;
      const auto paid = paid_.find(slot_steps);
      const size_t paid_depth = paid == paid_.end() ? 0 : std::min(paid->second, limb_count);
      const KeyChoice key{slot_steps,
                          key_limb_cost_ * (GetKeyLimbs(limb_count) - GetKeyLimbs(paid_depth))};
      KeyChoice& best = keys.held.try_emplace(slot_steps / unit % modulus, key).first->second;
      if (key.cost < best.cost) best = key;
    }
    return keys;
  }

  std::vector<ScheduledRotation> CommitTree(const Tree& tree, NodeId id) {
    std::vector<ScheduledRotation> rotations;
    for (size_t index = 0; index < tree.edges.size(); ++index) {
      const int64_t steps = tree.slot_steps[index];
      rotations.push_back({tree.edges[index], parameters_.GetGaloisElement(steps)});
      const size_t limb_count = scales_[id].GetWorkingLimbCount();
      budget_.Charge(kWorkPerKeyComparison * result_.keys.size());
      plan::MergeKey(
          plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, rotations.back().galois_element, limb_count),
          result_.keys);
      paid_[steps] = std::max(paid_[steps], limb_count);
    }
    return rotations;
  }

  std::string GetNodeName(NodeId id) const {
    return QuoteText(circuit_.nodes[graph_.nodes[id].source].name);
  }

  absl::Status MakeRotationLimitError(NodeId id) const {
    return MakeError(available_ ? ErrorCode::kMissingKey : ErrorCode::kInvalidCircuit,
                     fmt::format("node {} brings the plan above the limit of {} rotations; {}",
                                 GetNodeName(id), kMaxRotationCount,
                                 available_ ? "run `keylease keys extend`" : "split the circuit"));
  }

  absl::Status MakeMissingKeyError(NodeId id, const std::vector<size_t>& offsets,
                                   const StepKeys& keys) const {
    const std::vector<size_t> steps = keys.ListHeldSteps();
    const size_t offset = *std::find_if(offsets.begin(), offsets.end() - 1, [&](size_t target) {
      return !BuildRotationTree({&target, 1}, steps, keys.modulus, budget_);
    });
    const auto slot_steps = static_cast<int64_t>(offset * keys.unit);
    return MakeError(
        ErrorCode::kMissingKey,
        fmt::format("node {} needs the rotation step {} (in slots; Galois element {}) on {} limbs, "
                    "which cannot be composed from the tenant's keys; run `keylease keys extend`",
                    GetNodeName(id), slot_steps, parameters_.GetGaloisElement(slot_steps),
                    keys.limb_count));
  }

  absl::StatusOr<Candidate> ScheduleRotation(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    const size_t unit = node.crosses_records ? 1 : graph_.record_capacity;
    const StepKeys keys = GetStepKeys(id, unit, node.period * graph_.record_capacity / unit);
    const std::vector<size_t> targets = {node.steps & (keys.modulus - 1)};
    auto chain = SelectTree(targets, {StepSet::kOwnKeys, StepSet::kHeldKeys}, keys, false, budget_);
    if (!chain) return MakeMissingKeyError(id, targets, keys);
    return Candidate{*std::move(chain)};
  }

  // The splits of the offsets to try, each as one giant step per offset.
  std::vector<std::vector<size_t>> ListSplits(const std::vector<size_t>& offsets,
                                              const StepKeys& baby_keys,
                                              const StepKeys& giant_keys) {
    std::vector<std::vector<size_t>> splits;
    splits.emplace_back(offsets.size(), 0);
    if (variant_ == TransformVariant::kHoisted) return splits;
    // Baby steps that are multiples of the stride come first, and so win a tie: they are the same
    // fractions of the slots in every layout, so circuits of different lengths share their keys.
    for (const bool has_long_baby_steps : {true, false}) {
      for (const size_t stride : ListStrides(offsets)) {
        std::vector<size_t>& giant_steps = splits.emplace_back();
        for (const size_t offset : offsets) {
          giant_steps.push_back(has_long_baby_steps ? offset % stride : offset - offset % stride);
        }
      }
    }
    if (variant_.value_or(TransformVariant::kSparse) == TransformVariant::kSparse &&
        offsets.size() > 2 && offsets.size() <= kMaxSparseDiagonalCount &&
        ++sparse_search_count_ <= kMaxSparseSearchCount) {
      const size_t limb_count = baby_keys.limb_count;
      splits.push_back(SearchGiantSteps(
          offsets, ListStepCosts(baby_keys, baby_keys.modulus, GetKeyProductCost(limb_count)),
          ListStepCosts(giant_keys, baby_keys.modulus, GetKeySwitchCost(limb_count)), budget_));
    }
    return splits;
  }

  absl::StatusOr<Candidate> ScheduleTransform(NodeId id) {
    const GraphNode& node = graph_.nodes[id];
    const size_t operand_period = graph_.nodes[node.GetOperand()].period;
    const StepKeys baby_keys = GetStepKeys(id, graph_.record_capacity, operand_period);
    const StepKeys giant_keys = GetStepKeys(id, graph_.record_capacity, node.period);
    std::vector<size_t> offsets;
    offsets.reserve(node.diagonals.size());
    for (const Diagonal& diagonal : node.diagonals) offsets.push_back(diagonal.offset);

    std::optional<Candidate> best;
    for (std::vector<size_t>& giant_steps : ListSplits(offsets, baby_keys, giant_keys)) {
      std::vector<size_t> baby_steps;
      baby_steps.reserve(offsets.size());
      for (size_t index = 0; index < offsets.size(); ++index) {
        baby_steps.push_back((offsets[index] - giant_steps[index]) & (operand_period - 1));
      }
      auto babies = SelectTree(baby_steps, ListStepSets(variant_, true), baby_keys, true, budget_);
      auto giants =
          SelectTree(giant_steps, ListStepSets(variant_, false), giant_keys, false, budget_);
      if (!babies || !giants) continue;
      // Each parent after the first yields its own sums, which are added to the earlier ones.
      giants->cost += (ListParents(babies->edges).size() - 1) * (giants->edges.size() + 1) *
                      GetAccumulationCost(baby_keys.limb_count);
      Candidate candidate{*std::move(babies), *std::move(giants), std::move(giant_steps)};
      if (!best || candidate.GetCost() < best->GetCost()) best = std::move(candidate);
    }
    if (!best) return MakeMissingKeyError(id, offsets, baby_keys);
    return *std::move(best);
  }

  const Circuit& circuit_;
  const Graph& graph_;
  const std::vector<NodeScale>& scales_;
  const ckks::Parameters& parameters_;
  WorkBudget& budget_;
  const std::optional<TransformVariant> variant_;
  const double key_limb_cost_;
  std::optional<KeyDepths> available_;
  // The shared keys, and those that this plan already reads.
  KeyDepths paid_;
  RotationPlan result_;
  size_t sparse_search_count_ = 0;
};

}  // namespace

absl::StatusOr<RotationPlan> ScheduleRotations(const Circuit& circuit, const Graph& graph,
                                               const std::vector<NodeScale>& scales,
                                               const ckks::Parameters& parameters,
                                               const CompileOptions& options, WorkBudget& budget) {
  return Scheduler(circuit, graph, scales, parameters, options, budget).Run();
}

}  // namespace keylease::compiler
