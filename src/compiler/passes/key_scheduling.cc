#include "compiler/passes/key_scheduling.h"

#include <map>
#include <numeric>

#include "base/identifiers.h"
#include "compiler/frontend/json_fields.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// What the key-aware objective charges per key byte that a plan reads: the transfer, times the
// chance that a job must make it. See journal/decisions/rotation-schedules.md.
constexpr double kKeyByteMicroseconds = 1e-4;
// The keys of the catalog's pools are small enough to stay resident.
constexpr double kCatalogKeyByteMicroseconds = 2e-5;
// Breaks ties toward fewer keys under the conventional objective.
constexpr double kNegligibleKeyByteMicroseconds = 1e-7;
// Bounds the size of a plan whose steps are composed from few keys.
constexpr size_t kMaxRotationCount = 16384;
// Bounds the compile time of a circuit with many matrices.
constexpr size_t kMaxSparseSearchCount = 32;
// Of the shapes that keys already have, the fastest are tried.
constexpr size_t kMaxHeldShapeCount = 24;
// The most hoisted keys for which a shape is optimized. More diagonals take giant steps.
constexpr size_t kMaxHoistedKeyCount = 12;
constexpr uint64_t kWorkPerKey = 100;
constexpr uint64_t kWorkPerShape = 3000;

struct NodeChoice {
  NodeKeys keys;
  std::vector<v1::KeySlice> slices;
  double cost = 0;
};

class KeyScheduler {
 public:
  KeyScheduler(const Circuit& circuit, const Graph& graph, const ScaleAssignment& scales,
               std::span<const NodeLimits> limits, const ckks::Parameters& parameters,
               const CompileOptions& options, WorkBudget& budget)
      : circuit_(circuit),
        graph_(graph),
        scales_(scales),
        limits_(limits),
        parameters_(parameters),
        model_(parameters),
        options_(options),
        budget_(budget),
        paid_(options.shared_keys) {}

  // Single rotations have little choice and go first. The other nodes follow from the highest level
  // to the lowest, so that each can reuse the keys of the earlier ones.
  absl::StatusOr<KeySchedule> Run() && {
    std::vector<NodeId> order(graph_.nodes.size());
    std::iota(order.begin(), order.end(), 0);
    const auto get_rank = [&](NodeId id) {
      return std::pair(graph_.nodes[id].kind == NodeKind::kRotate,
                       scales_.nodes[id].GetWorkingLevel());
    };
    std::stable_sort(order.begin(), order.end(),
                     [&](NodeId left, NodeId right) { return get_rank(left) > get_rank(right); });
    result_.nodes.resize(order.size());
    size_t rotation_count = 0;
    for (const NodeId id : order) {
      if (!graph_.nodes[id].MaySwitchKeys()) continue;
      KL_ASSIGN_OR_RETURN(NodeChoice choice, SelectKeys(id));
      rotation_count += choice.keys.rotations.babies.size() + choice.keys.rotations.giants.size();
      if (rotation_count > kMaxRotationCount) return MakeRotationLimitError(id);
      budget_.Charge(kWorkPerKey * choice.slices.size() * paid_.size());
      plan::MergeKeys(choice.slices, result_.keys);
      plan::MergeKeys(choice.slices, paid_);
      result_.cost += choice.cost;
      result_.nodes[id] = std::move(choice.keys);
    }
    return std::move(result_);
  }

 private:
  std::string GetNodeName(NodeId id) const {
    return QuoteText(circuit_.nodes[graph_.nodes[id].source].name);
  }

  absl::Status MakeRotationLimitError(NodeId id) const {
    const bool is_restricted = options_.available_keys.has_value();
    return MakeError(
        is_restricted ? ErrorCode::kMissingKey : ErrorCode::kInvalidCircuit,
        fmt::format("node {} brings the plan above the limit of {} rotations; {}", GetNodeName(id),
                    kMaxRotationCount,
                    is_restricted ? "run `keylease keys extend`" : "split the circuit"));
  }

  bool PrefersChainKeys() const {
    return !parameters_.IsCatalogPool() && !options_.UsesHybridKeys();
  }

  // The last of the consecutive rotation sums that start at `id`, which work best on one shape.
  NodeId FindLastSum(NodeId id) const {
    while (graph_.nodes[id].kind == NodeKind::kRotationSum && id + 1 < graph_.nodes.size() &&
           graph_.nodes[id + 1].kind == NodeKind::kRotationSum &&
           graph_.nodes[id + 1].GetOperand() == id && scales_.nodes[id].rescale_count == 0) {
      ++id;
    }
    return id;
  }

  // Of one complex slot, before the division by the scale.
  double GetMaxKeyVariance(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    // Baby steps precede the weights.
    const double scale = node.kind == NodeKind::kTransform
                             ? scales_.nodes[node.GetOperand()].scale / node.GetLinearGain()
                             : scales_.nodes[id].unrescaled_scale;
    const Noise unit = model_.MakeProductNoise(1);
    double variance = std::pow(scale / limits_[id].key.GetMinScale(unit), 2);
    if (node.kind == NodeKind::kRotationSum) variance /= std::pow(node.GetLinearGain(), 2);
    // The first of two relinearizations has its noise multiplied by the secret.
    if (node.HasCube() && !parameters_.IsCatalogPool())
      variance /= std::pow(parameters_.GetExpansionFactor(), 2);
    // Less noise than that of the division by P would gain nothing.
    return std::max(variance, model_.GetRoundingNoise().variance / 4);
  }

  std::optional<ckks::KeySwitchShape> SelectNewShape(NodeId id, size_t key_count) const {
    const GraphNode& node = graph_.nodes[id];
    const NodeId last = FindLastSum(id);
    const NodeScale& entry = scales_.nodes[last];
    const ckks::PrimeSet data = scales_.GetWorkingPrimes(id);
    const ckks::PrimeSet kept =
        entry.rescale_count > 0 ? scales_.chain.GetPrimes(entry.GetWorkingLevel() - 1) : data;
    double variance = GetMaxKeyVariance(id);
    if (node.kind == NodeKind::kRotationSum) {
      NodeId first = id;
      while (first > 0 && FindLastSum(first - 1) == last) --first;
      for (; first <= last; ++first) variance = std::min(variance, GetMaxKeyVariance(first));
    }
    budget_.Charge(kWorkPerShape * data.GetCount());
    std::optional<ckks::KeySwitchShape> shape = ckks::SelectKeySwitchShape(
        parameters_, data, kept, variance / model_.GetSlotVariance(1), key_count);
    if (shape || data == parameters_.GetPool()) return shape;
    // The least noise that the pool allows.
    shape = {{}, parameters_.GetPool() - data};
    for (const size_t index : data) shape->digits.push_back({index});
    return shape;
  }

  // A matrix product may take giant steps, which suit another shape than its hoisted steps do.
  std::vector<ckks::KeySwitchShape> ListNewShapes(NodeId id) const {
    const GraphNode& node = graph_.nodes[id];
    // The terms of a sum over merged jobs have different operands.
    const bool is_hoisted =
        node.kind == NodeKind::kRotationSum && graph_.dot_product_job_count == 1;
    std::vector<size_t> key_counts = {is_hoisted ? graph_.sum_radix - 1 : 1};
    if (node.kind == NodeKind::kTransform) {
      key_counts.push_back(std::min(node.diagonals.size(), kMaxHoistedKeyCount));
    }
    std::vector<ckks::KeySwitchShape> shapes;
    for (const size_t key_count : key_counts) {
      const std::optional<ckks::KeySwitchShape> shape = SelectNewShape(id, key_count);
      if (shape && (shapes.empty() || shapes.back() != *shape)) shapes.push_back(*shape);
    }
    return shapes;
  }

  // The hybrid shapes among `keys` that can switch the node.
  std::vector<SwitchMethod> ListHeldMethods(NodeId id, std::span<const v1::KeySlice> keys) const {
    const ckks::PrimeSet data = scales_.GetWorkingPrimes(id);
    std::map<std::string, SwitchMethod> methods;
    budget_.Charge(kWorkPerKey * keys.size());
    for (const v1::KeySlice& key : keys) {
      if (key.shape().parameters_digest() != parameters_.GetDigest()) continue;
      const ckks::KeySwitchShape shape = ckks::GetKeyShape(parameters_, key);
      if (!shape.GetBasis().data.Contains(data)) continue;
      if (methods.try_emplace(key.shape().SerializeAsString(), parameters_, data, shape).second) {
        budget_.Charge(kWorkPerShape);
      }
    }
    std::vector<SwitchMethod> list;
    list.reserve(methods.size());
    for (auto& entry : methods) list.push_back(std::move(entry.second));
    std::stable_sort(list.begin(), list.end(), [](const auto& left, const auto& right) {
      return left.GetKeySwitchCost() < right.GetKeySwitchCost();
    });
    return list;
  }

  bool IsWithinLimit(NodeId id, const SwitchMethod& method) const {
    return model_.GetKeyNoise(method.MakeKey(v1::KEY_ROLE_RELINEARIZATION), method.GetShape())
               .variance <= 2 * GetMaxKeyVariance(id);
  }

  absl::StatusOr<NodeChoice> SelectKeys(NodeId id) {
    const ckks::PrimeSet data = scales_.GetWorkingPrimes(id);
    std::vector<SwitchMethod> preferred;
    // The verifier may still accept these, if the others lack a key.
    std::vector<SwitchMethod> noisy;
    if (options_.available_keys || !PrefersChainKeys()) {
      for (SwitchMethod& method :
           ListHeldMethods(id, options_.available_keys ? *options_.available_keys : paid_)) {
        std::vector<SwitchMethod>& list = IsWithinLimit(id, method) ? preferred : noisy;
        if (list.size() < kMaxHeldShapeCount) list.push_back(std::move(method));
      }
    }
    if (PrefersChainKeys() || (options_.available_keys && !parameters_.IsCatalogPool())) {
      preferred.emplace_back(parameters_, data);
    } else {
      for (const ckks::KeySwitchShape& shape : ListNewShapes(id)) {
        preferred.emplace_back(parameters_, data, shape);
      }
    }
    if (preferred.empty()) {
      return MakeCircuitError("node {} leaves no prime of parameter set {} for its key switch",
                              GetNodeName(id), parameters_.GetName());
    }
    absl::StatusOr<NodeChoice> choice = SelectCheapest(id, preferred);
    if (choice.ok() || noisy.empty()) return choice;
    absl::StatusOr<NodeChoice> noisy_choice = SelectCheapest(id, noisy);
    return noisy_choice.ok() ? noisy_choice : choice;
  }

  // Without any success, returns the error of the last method.
  absl::StatusOr<NodeChoice> SelectCheapest(NodeId id, std::span<const SwitchMethod> methods) {
    const NodeKind kind = graph_.nodes[id].kind;
    sparse_search_count_ += kind == NodeKind::kTransform && IsSparse(graph_.nodes[id]);
    absl::StatusOr<NodeChoice> best;
    for (const SwitchMethod& method : methods) {
      absl::StatusOr<NodeChoice> choice =
          kind == NodeKind::kRotate || kind == NodeKind::kTransform
              ? PlanRotations(id, method, &method == &methods.back())
              : PlanFixedKeys(id, method);
      if (!best.ok() || (choice.ok() && choice->cost < best->cost)) best = std::move(choice);
    }
    return best;
  }

  double GetKeyByteCost() const {
    if (options_.objective == Objective::kConventional) return kNegligibleKeyByteMicroseconds;
    return parameters_.IsCatalogPool() ? kCatalogKeyByteMicroseconds : kKeyByteMicroseconds;
  }

  // The charge for the bytes of `key` beyond those that are paid for.
  double GetKeyCost(const SwitchMethod& method, const v1::KeySlice& key) const {
    uint64_t paid_bytes = 0;
    budget_.Charge(kWorkPerKey + paid_.size());
    for (const v1::KeySlice& paid : paid_) {
      if (paid.galois_element() != key.galois_element() || !ckks::IsSameKey(paid, key)) continue;
      paid_bytes = std::min(method.GetKeyBytes(), ckks::GetResidentKeyBytes(parameters_, paid));
    }
    return GetKeyByteCost() * (method.GetKeyBytes() - paid_bytes);
  }

  std::vector<v1::KeySlice> ListFixedKeys(const GraphNode& node, const SwitchMethod& method) const {
    std::vector<v1::KeySlice> keys;
    if (node.kind == NodeKind::kRotationSum) {
      for (const uint32_t element : ListSumElements(graph_, node, parameters_)) {
        if (element != 0) keys.push_back(method.MakeGaloisKey(element));
      }
    } else if (node.kind == NodeKind::kConjugate) {
      keys = {method.MakeGaloisKey(parameters_.GetConjugationElement())};
    } else if (node.kind == NodeKind::kSwitchKey) {
      keys = {method.MakeKey(v1::KEY_ROLE_SWITCH)};
      keys.front().set_target(node.target);
    } else {
      keys = {method.MakeKey(v1::KEY_ROLE_RELINEARIZATION)};
      if (node.HasCube() && method.HasCubeKey()) {
        keys.push_back(method.MakeKey(v1::KEY_ROLE_CUBIC_RELINEARIZATION));
      }
    }
    return keys;
  }

  absl::StatusOr<NodeChoice> PlanFixedKeys(NodeId id, const SwitchMethod& method) const {
    NodeChoice choice{{method},
                      ListFixedKeys(graph_.nodes[id], method),
                      method.GetDecompositionCost() + method.GetDivisionCost()};
    for (const v1::KeySlice& key : choice.slices) {
      if (options_.available_keys && !plan::ContainsKey(*options_.available_keys, key)) {
        return MakeMissingKeyError(circuit_.nodes[graph_.nodes[id].source].name, key);
      }
      choice.cost += method.GetKeyProductCost() + GetKeyCost(method, key);
    }
    return choice;
  }

  absl::StatusOr<NodeChoice> PlanRotations(NodeId id, const SwitchMethod& method,
                                           bool is_new) const {
    RotationKeys keys{&method};
    if (!options_.available_keys) keys.new_key_cost = GetKeyByteCost() * method.GetKeyBytes();
    for (const v1::KeySlice& held : options_.available_keys ? *options_.available_keys : paid_) {
      if (held.role() != v1::KEY_ROLE_ROTATION || !method.HasShapeOf(held)) continue;
      const v1::KeySlice key = method.MakeGaloisKey(held.galois_element());
      const absl::StatusOr<int64_t> steps = parameters_.GetRotationSteps(held.galois_element());
      if (!steps.ok() || (options_.available_keys && !ckks::Covers(held, key))) continue;
      keys.costs_by_steps[*steps] = GetKeyCost(method, key);
    }
    // The search is slow, and a shape without any rotation key cannot beat the new one.
    const bool is_promising = !keys.costs_by_steps.empty() || (is_new && keys.new_key_cost);
    absl::StatusOr<RotationSchedule> rotations = ScheduleRotations(
        graph_, id, parameters_, keys,
        {options_.variant, is_promising && sparse_search_count_ <= kMaxSparseSearchCount}, budget_);
    if (!rotations.ok()) return AddContext(rotations.status(), "node " + GetNodeName(id));
    NodeChoice choice{{method},
                      {},
                      rotations->cost + method.GetDivisionCost() +
                          graph_.nodes[id].diagonals.size() * method.GetPassCost()};
    for (const auto* tree : {&rotations->babies, &rotations->giants}) {
      for (const ScheduledRotation& rotation : *tree) {
        plan::MergeKey(method.MakeGaloisKey(rotation.galois_element), choice.slices);
      }
    }
    choice.keys.rotations = *std::move(rotations);
    return choice;
  }

  const Circuit& circuit_;
  const Graph& graph_;
  const ScaleAssignment& scales_;
  const std::span<const NodeLimits> limits_;
  const ckks::Parameters& parameters_;
  const NoiseModel model_;
  const CompileOptions& options_;
  WorkBudget& budget_;
  // The shared keys, and those that this plan already reads.
  std::vector<v1::KeySlice> paid_;
  KeySchedule result_;
  size_t sparse_search_count_ = 0;
};

}  // namespace

std::vector<uint32_t> ListSumElements(const Graph& graph, const GraphNode& node,
                                      const ckks::Parameters& parameters) {
  std::vector<uint32_t> elements;
  for (const Diagonal& diagonal : node.diagonals) {
    const uint32_t element = parameters.GetGaloisElement(diagonal.offset * graph.record_capacity);
    elements.push_back(element == ckks::kIdentityGaloisElement ? 0 : element);
    if (node.adds_conjugate) elements.push_back(parameters.GetRootOrder() - element);
  }
  return elements;
}

absl::Status MakeMissingKeyError(std::string_view node_name, const v1::KeySlice& key) {
  return MakeError(
      ErrorCode::kMissingKey,
      fmt::format("node {} needs the {}, which the tenant lacks; run `keylease keys extend`",
                  QuoteText(node_name), ckks::DescribeKeySlice(key)));
}

absl::StatusOr<KeySchedule> ScheduleKeys(const Circuit& circuit, const Graph& graph,
                                         const ScaleAssignment& scales,
                                         std::span<const NodeLimits> limits,
                                         const ckks::Parameters& parameters,
                                         const CompileOptions& options, WorkBudget& budget) {
  return KeyScheduler(circuit, graph, scales, limits, parameters, options, budget).Run();
}

}  // namespace keylease::compiler
