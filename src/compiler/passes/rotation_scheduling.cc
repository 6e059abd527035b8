#include "compiler/passes/rotation_scheduling.h"

#include <fmt/format.h>

#include <bit>
#include <map>
#include <numeric>
#include <set>

#include "base/status.h"
#include "compiler/passes/sparse_search.h"

namespace keylease::compiler {
namespace {

constexpr uint64_t kWorkPerKey = 100;

struct KeyChoice {
  int64_t slot_steps = 0;
  double cost = 0;
};

// The keys for steps of `unit` slots on a value that repeats after `modulus` such steps.
struct StepKeys {
  size_t unit = 1;
  size_t modulus = 1;
  const SwitchMethod* method = nullptr;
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
double GetHoistedCost(const std::vector<RotationEdge>& edges, const SwitchMethod& method) {
  const std::set<size_t> parents = ListParents(edges);
  std::set<size_t> decomposed;
  double cost = 0;
  for (const RotationEdge& edge : edges) {
    if (parents.contains(edge.offset)) {
      cost += method.GetKeySwitchCost() + method.GetDivisionCost();
      continue;
    }
    cost += method.GetKeyProductCost();
    if (decomposed.insert(edge.parent).second) cost += method.GetDecompositionCost();
  }
  return cost;
}

std::optional<Tree> BuildTree(const std::vector<size_t>& targets, std::vector<size_t> steps,
                              const StepKeys& keys, bool is_hoisted, WorkBudget& budget) {
  std::erase_if(steps, [&](size_t step) { return step == 0 || !keys.FindKey(step); });
  auto edges = BuildRotationTree(targets, steps, keys.modulus, budget);
  if (!edges) return std::nullopt;
  Tree tree{.cost = is_hoisted ? GetHoistedCost(*edges, *keys.method)
                               : edges->size() * keys.method->GetKeySwitchCost()};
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
    costs[step] = compute_cost + (key ? key->cost : 4 * keys.method->GetKeySwitchCost());
  }
  return costs;
}

class Scheduler {
 public:
  Scheduler(const Graph& graph, const ckks::Parameters& parameters, const RotationKeys& keys,
            const RotationOptions& options, WorkBudget& budget)
      : graph_(graph),
        parameters_(parameters),
        keys_(keys),
        variant_(options.variant),
        allows_sparse_search_(options.allows_sparse_search),
        budget_(budget) {}

  absl::StatusOr<RotationSchedule> Run(NodeId id) const {
    KL_ASSIGN_OR_RETURN(Candidate best, graph_.nodes[id].kind == NodeKind::kRotate
                                            ? ScheduleRotation(id)
                                            : ScheduleTransform(id));
    return RotationSchedule{ListRotations(best.babies), ListRotations(best.giants),
                            std::move(best.giant_steps), best.GetCost()};
  }

 private:
  StepKeys GetStepKeys(size_t unit, size_t modulus) const {
    StepKeys keys{unit, modulus, keys_.method, {}, keys_.new_key_cost};
    for (const auto& [slot_steps, cost] : keys_.costs_by_steps) {
      budget_.Charge(kWorkPerKey);
      if (slot_steps % unit != 0) continue;
      const KeyChoice key{slot_steps, cost};
      KeyChoice& best = keys.held.try_emplace(slot_steps / unit % modulus, key).first->second;
      if (key.cost < best.cost) best = key;
    }
    return keys;
  }

  std::vector<ScheduledRotation> ListRotations(const Tree& tree) const {
    std::vector<ScheduledRotation> rotations;
    rotations.reserve(tree.edges.size());
    for (size_t index = 0; index < tree.edges.size(); ++index) {
      rotations.push_back(
          {tree.edges[index], parameters_.GetGaloisElement(tree.slot_steps[index])});
    }
    return rotations;
  }

  absl::Status MakeMissingKeyError(const std::vector<size_t>& offsets, const StepKeys& keys) const {
    const std::vector<size_t> steps = keys.ListHeldSteps();
    const size_t offset = *std::find_if(offsets.begin(), offsets.end() - 1, [&](size_t target) {
      return !BuildRotationTree({&target, 1}, steps, keys.modulus, budget_);
    });
    const auto slot_steps = static_cast<int64_t>(offset * keys.unit);
    return MakeError(
        ErrorCode::kMissingKey,
        fmt::format("it needs the rotation step {} (in slots; Galois element {}) on {} limbs, "
                    "which cannot be composed from the tenant's keys; run `keylease keys extend`",
                    slot_steps, parameters_.GetGaloisElement(slot_steps),
                    keys.method->GetBasis().data.GetCount()));
  }

  absl::StatusOr<Candidate> ScheduleRotation(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    const size_t unit = node.crosses_records ? 1 : graph_.record_capacity;
    const StepKeys keys = GetStepKeys(unit, node.period * graph_.record_capacity / unit);
    const std::vector<size_t> targets = {node.steps & (keys.modulus - 1)};
    auto chain = SelectTree(targets, {StepSet::kOwnKeys, StepSet::kHeldKeys}, keys, false, budget_);
    if (!chain) return MakeMissingKeyError(targets, keys);
    return Candidate{*std::move(chain)};
  }

  // The splits of the offsets to try, each as one giant step per offset.
  std::vector<std::vector<size_t>> ListSplits(const std::vector<size_t>& offsets,
                                              const StepKeys& baby_keys,
                                              const StepKeys& giant_keys) const {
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
        allows_sparse_search_) {
      const SwitchMethod& method = *keys_.method;
      splits.push_back(SearchGiantSteps(
          offsets, ListStepCosts(baby_keys, baby_keys.modulus, method.GetKeyProductCost()),
          ListStepCosts(giant_keys, baby_keys.modulus, method.GetKeySwitchCost()), budget_));
    }
    return splits;
  }

  absl::StatusOr<Candidate> ScheduleTransform(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    const size_t operand_period = graph_.nodes[node.GetOperand()].period;
    const StepKeys baby_keys = GetStepKeys(graph_.record_capacity, operand_period);
    const StepKeys giant_keys = GetStepKeys(graph_.record_capacity, node.period);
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
                      baby_keys.method->GetAccumulationCost();
      Candidate candidate{*std::move(babies), *std::move(giants), std::move(giant_steps)};
      if (!best || candidate.GetCost() < best->GetCost()) best = std::move(candidate);
    }
    if (!best) return MakeMissingKeyError(offsets, baby_keys);
    return *std::move(best);
  }

  const Graph& graph_;
  const ckks::Parameters& parameters_;
  const RotationKeys& keys_;
  const std::optional<TransformVariant> variant_;
  const bool allows_sparse_search_;
  WorkBudget& budget_;
};

}  // namespace

bool IsSparse(const GraphNode& node) {
  return node.diagonals.size() > 2 && node.diagonals.size() <= kMaxSparseDiagonalCount;
}

absl::StatusOr<RotationSchedule> ScheduleRotations(const Graph& graph, NodeId id,
                                                   const ckks::Parameters& parameters,
                                                   const RotationKeys& keys,
                                                   RotationOptions options, WorkBudget& budget) {
  options.allows_sparse_search &= IsSparse(graph.nodes[id]);
  return Scheduler(graph, parameters, keys, options, budget).Run(id);
}

}  // namespace keylease::compiler
