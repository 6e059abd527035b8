#include "compiler/circuit_compiler.h"

#include <cmath>
#include <functional>
#include <utility>

#include "base/identifiers.h"
#include "ckks/ring/catalog.h"
#include "compiler/bootstrap/bootstrap_insertion.h"
#include "compiler/bootstrap/bootstrap_node.h"
#include "compiler/coefficients/coefficient_planner.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/functions/expansion.h"
#include "compiler/merging/dot_products.h"
#include "compiler/merging/input_merging.h"
#include "compiler/passes/acceptance.h"
#include "compiler/passes/key_scheduling.h"
#include "compiler/passes/lowering.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/splitting.h"
#include "compiler/plan_preference.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::compiler {
namespace {

// A smaller batch would leave most slots of the column layout empty.
constexpr uint64_t kMinColumnRecordCount = 2048;
// The slots per element that windows overlap, up to a limit, below which a ring is not tried.
constexpr size_t kSlotsPerOverlap = 4;
constexpr size_t kMaxWindowSlotCount = 16384;

absl::Status DescribeMissingKey(const v1::Plan& plan, std::span<const v1::KeySlice> keys) {
  for (const v1::Stage& stage : plan.stages()) {
    for (const v1::KeySlice& key : stage.keys()) {
      if (!plan::ContainsKey(keys, key)) return MakeMissingKeyError(stage.name(), key);
    }
  }
  for (const v1::Plan& merged_plan : plan.merged_plans()) {
    // The keys of a draft's positions are checked once it is complete.
    if (merged_plan.has_parameters()) KL_RETURN_IF_ERROR(DescribeMissingKey(merged_plan, keys));
  }
  return absl::OkStatus();
}

}  // namespace

// With available keys, a layout may be searched twice.
CircuitCompiler::CircuitCompiler(const Circuit& circuit, ckks::ParameterChoice choice,
                                 CompileOptions options)
    : choice_(std::move(choice)),
      options_(std::move(options)),
      final_steps_(options_),
      circuit_(final_steps_.RemoveFrom(circuit)),
      prepared_(circuit_, options_.max_work_units * (options_.available_keys ? 2 : 1)) {
  prepared_.budget.SetInterruptionCheck(options_.interruption_check);
  prepared_.budget.SetTotalCounter(options_.total_work_units);
  options_.has_private_weights |= circuit.has_private_weights;
  // The client applies the weights of lanes.
  if (options_.has_private_weights) prepared_.lane_period = 0;
  if (!choice_.GetFixed() || choice_.GetFixed()->IsCatalogPool()) {
    affine_ = ComposeAffineCircuit(circuit_, prepared_.budget);
  }
}

bool CircuitCompiler::UsesBootstraps(const ckks::ParameterChoice& choice) const {
  return choice.GetFixed() && !is_split_ && ckks::IsBootstrapRing(*choice.GetFixed());
}

bool CircuitCompiler::NeedsSegments(const ckks::ParameterChoice& choice) const {
  const ckks::Parameters& ring = choice.GetFixed() ? *choice.GetFixed() : ckks::GetCatalog().back();
  return !is_split_ && !HasTreeEnsemble(circuit_) && GetMaxLength(circuit_) > ring.GetSlotCount();
}

bool CircuitCompiler::HasOnlyChainKeys() const {
  return options_.available_keys &&
         std::none_of(options_.available_keys->begin(), options_.available_keys->end(),
                      std::mem_fn(&v1::KeySlice::has_shape));
}

absl::Status CircuitCompiler::HideWeights(v1::Plan& plan) const {
  return options_.has_private_weights ? MarkWeightsPrivate(circuit_, plan) : absl::OkStatus();
}

absl::Status CircuitCompiler::CheckKeysAvailable(const v1::Plan& plan) const {
  if (!options_.available_keys) return absl::OkStatus();
  for (const v1::Plan& merged_plan : plan.merged_plans()) {
    KL_RETURN_IF_ERROR(DescribeMissingKey(merged_plan, *options_.available_keys));
  }
  return DescribeMissingKey(plan, *options_.available_keys);
}

const CircuitCompiler::Attempt& CircuitCompiler::PlanLayout(const ckks::Parameters& parameters,
                                                            Layout layout, bool is_restricted) {
  static const Attempt& skipped = *new Attempt(MakeCircuitError("no layout suits merging"));
  if (SearchesDotProducts()) {
    if (!IsWorthMergingDotProducts(parameters, layout)) return skipped;
    layout.dot_product_job_count =
        std::min(options_.merge_search->dot_product_job_count, layout.record_period);
  } else if (options_.merge_search) {
    if (!IsWorthMerging(parameters, layout)) return skipped;
    if (const size_t record_period = options_.merge_search->record_period; record_period > 0) {
      layout = ResizeLayout(circuit_, parameters, layout, record_period,
                            options_.merge_search->batch_class);
    }
    // Each input would need keys of its own, and trees compute theirs.
    const bool has_one_input = circuit_.input_count == 1 && !circuit_.nodes[0].inherited_error;
    layout = MakeMergingLayout(
        layout, has_one_input ? options_.merge_search->placement : InputPlacement::kClientOffset);
  }
  const auto [entry, is_new] =
      attempts_.try_emplace({parameters.GetDigest(), layout, is_restricted});
  if (is_new) {
    CompileOptions options = options_;
    if (HasOnlyChainKeys() && layout.sum_radix != kHoistedSumRadix)
      options.key_form = KeyForm::kChain;
    if (!is_restricted) options.available_keys.reset();
    entry->second = SearchesDotProducts()
                        ? PlanDotProducts(prepared_, parameters, layout, options)
                        : PlanSlots(prepared_, parameters, layout, options, depends_on_parameters_);
  }
  return entry->second;
}

// The free choice comes first, because the search over the available keys is greedy and may end
// worse, even with the very keys that the free choice led to.
CircuitCompiler::Attempt CircuitCompiler::PlanWithAvailableKeys(const ckks::Parameters& parameters,
                                                                const Layout& layout) {
  const Attempt& free = PlanLayout(parameters, layout, false);
  if (!free.ok() || !options_.available_keys) return free;
  const absl::Status missing_key = DescribeMissingKey(*free, *options_.available_keys);
  if (missing_key.ok()) return free;
  const Attempt& restricted = PlanLayout(parameters, layout, true);
  const bool is_final = restricted.ok() || prepared_.budget.IsExhausted() ||
                        (LacksKey(restricted) && !parameters.IsCatalogPool());
  return is_final ? restricted : missing_key;
}

CircuitCompiler::Attempt CircuitCompiler::CompileForFixedSet(const ckks::Parameters& parameters,
                                                             uint64_t record_count) {
  absl::StatusOr<Layout> plain = GetPlainLayout(prepared_, parameters, record_count);
  if (!plain.ok()) {
    depends_on_parameters_ = true;
    return plain.status();
  }
  Layout layout = *plain;
  Attempt plan;
  // Some circuits compile only with fitted scales. They then need no key, or `keys extend`.
  const bool suits_chain_keys = HasOnlyChainKeys() && PlanLayout(parameters, layout, false).ok();
  if (options_.UsesHybridKeys() && !suits_chain_keys) {
    plan = CompileForRing(parameters, record_count);
    if (plan.ok() || prepared_.budget.IsExhausted()) return plan;
  }
  KeepBetter(PlanWithAvailableKeys(parameters, layout), record_count, plan);
  // With fewer records per chunk all steps shrink, so keys that suit no larger layout may serve.
  while (LacksKey(plan) && layout.record_capacity > 1 && !prepared_.budget.IsExhausted()) {
    layout = ResizeLayout(circuit_, parameters, layout, 2 * layout.record_period, record_count);
    KeepBetter(PlanLayout(parameters, layout, true), record_count, plan);
  }
  return plan;
}

CircuitCompiler::Attempt CircuitCompiler::CompileForRing(const ckks::Parameters& ring,
                                                         uint64_t record_count) {
  if (affine_ && ring.IsCatalogPool() && !ring.IsRealRing()) {
    // Slots would take more limbs, more keys and twice the coefficients.
    CompileOptions options = options_;
    options.record_count = record_count;
    std::optional<v1::Plan> plan =
        PlanInCoefficients(circuit_, *affine_, ring, options, prepared_.budget);
    if (plan) return *std::move(plan);
  }
  std::vector<Layout> layouts = ListFittedLayouts(prepared_, ring, record_count);
  if (is_split_) {
    // Pieces leave no idle slots for lanes, and take their pairs if they have any.
    std::erase_if(layouts, std::mem_fn(&Layout::uses_lanes));
    layouts.resize(std::min<size_t>(layouts.size(), 1));
  }
  Attempt best;
  TryLayouts(ring, layouts, record_count, best);
  if (ring.IsCatalogPool() && !ring.IsRealRing() && !is_split_ &&
      (!options_.merge_search || SearchesDotProducts()) && (best.ok() || LacksKey(best))) {
    if (auto plan = CompileRepetitions(ring, layouts.front().record_period, record_count)) {
      KeepBetter(*std::move(plan), record_count, best);
    }
  }
  if (best.ok() || prepared_.budget.IsExhausted()) return best;
  // Scales of one prime each take more limbs, but suit any graph.
  absl::StatusOr<Layout> layout = GetPlainLayout(prepared_, ring, record_count);
  if (layout.ok() && is_split_ && !layouts.empty()) {
    layout = layouts.front();
    layout->has_fitted_scales = false;
  }
  if (layout.ok()) {
    layout->sum_radix = kHoistedSumRadix;
    TryLayouts(ring, {*layout}, record_count, best);
  } else {
    KeepBetter(layout.status(), record_count, best);
  }
  return best;
}

void CircuitCompiler::TryLayouts(const ckks::Parameters& ring, const std::vector<Layout>& layouts,
                                 uint64_t record_count, Attempt& best) {
  for (const Layout& layout : layouts) {
    KeepBetter(PlanWithAvailableKeys(ring, layout), record_count, best);
  }
  if (const std::optional<Layout> folded = FoldBestLayout(ring, layouts, record_count)) {
    Attempt plan = PlanWithAvailableKeys(ring, *folded);
    if (plan.ok() || (LacksKey(plan) && !LacksKey(best)))
      KeepBetter(std::move(plan), record_count, best);
  }
}

std::optional<Layout> CircuitCompiler::FoldBestLayout(const ckks::Parameters& pool,
                                                      const std::vector<Layout>& layouts,
                                                      uint64_t record_count) {
  if (!pool.IsCatalogPool() || pool.IsRealRing()) return std::nullopt;
  std::optional<Layout> best;
  double best_cost = INFINITY;
  for (const Layout& layout : layouts) {
    // A search for merging selects by the unmerged plans, where it has them.
    const auto known = attempts_.find({pool.GetDigest(), layout, false});
    const Attempt& plan =
        known != attempts_.end() ? known->second : PlanLayout(pool, layout, false);
    if (!plan.ok()) continue;
    if (const double cost = EstimateJobMicroseconds(*plan, record_count); cost < best_cost) {
      best = layout;
      best_cost = cost;
    }
  }
  // A chunk that is too large may fit once it is folded.
  if (!best && !layouts.empty() &&
      circuit_.input_count * pool.GetPackedBytes(pool.GetPool()) > kMaxChunkBytes) {
    best = layouts.front();
  }
  for (size_t index = 0; best && index < circuit_.input_count; ++index) {
    best->folds_inputs |= CanFoldInput(prepared_.folded, *best, index);
  }
  return best && best->folds_inputs ? best : std::nullopt;
}

// A larger ring never costs less per record, so the first pool that works is the best.
CircuitCompiler::Attempt CircuitCompiler::CompileForCatalog(uint64_t record_count) {
  Attempt best;
  for (const ckks::Parameters& pool : ckks::GetCatalog()) {
    KeepBetter(CompileForRing(pool, record_count), record_count, best);
    if (best.ok() || prepared_.budget.IsExhausted()) break;
  }
  return best;
}

CircuitCompiler::Attempt CircuitCompiler::CompileForBootstrapRing(const ckks::Parameters& ring,
                                                                  uint64_t record_count) {
  KL_RETURN_IF_ERROR(CheckAdmitsBootstraps(circuit_, ring, options_));
  KL_ASSIGN_OR_RETURN(const Layout plain, GetPlainLayout(prepared_, ring, record_count));
  Attempt plan;
  // The scales may take rescales that the graph does not foresee.
  for (size_t depth = kMaxSegmentDepth; depth >= kMinSegmentDepth; --depth) {
    Attempt attempt = PlanWithAvailableKeys(ring, MakeBootstrapLayout(plain, depth));
    if (depth == kMaxSegmentDepth || attempt.ok() || LacksKey(attempt)) plan = std::move(attempt);
    if (plan.ok() || LacksKey(plan) || prepared_.budget.IsExhausted()) break;
  }
  if (plan.ok()) KL_RETURN_IF_ERROR(CheckKeysAvailable(*plan));
  if (plan.ok()) KL_RETURN_IF_ERROR(CheckKnownAnswersDiffer(*plan));
  return plan;
}

NetworkPlanner* CircuitCompiler::GetNetworkPlanner() {
  if (network_planner_) return network_planner_->get();
  const ckks::Parameters& ring =
      choice_.GetFixed() ? *choice_.GetFixed() : ckks::GetBootstrapPool();
  network_planner_.emplace();
  if (ckks::IsBootstrapRing(ring) &&
      CheckAdmitsBootstraps(circuit_, ring, options_, /*is_network=*/true).ok()) {
    prepared_.budget.Reset();
    network_planner_ = NetworkPlanner::Create(circuit_, ring, prepared_.budget);
  }
  return network_planner_->get();
}

CircuitCompiler::Attempt CircuitCompiler::CompileNetwork(uint64_t batch_class) {
  prepared_.budget.Reset();
  const auto has_keys = [&](const v1::Plan& plan) {
    if (options_.available_keys) return CheckKeysAvailable(plan).ok();
    return std::ranges::any_of(plan::GetRequiredKeys(plan), [&](const v1::KeySlice& key) {
      return plan::ContainsKey(options_.shared_keys, key);
    });
  };
  KL_ASSIGN_OR_RETURN(v1::Plan plan, GetNetworkPlanner()->PlanBatch(batch_class, has_keys));
  if (options_.has_private_weights) KL_RETURN_IF_ERROR(MarkWeightsPrivate(circuit_, plan));
  KL_RETURN_IF_ERROR(CheckKnownAnswersDiffer(plan));
  KL_RETURN_IF_ERROR(CheckKeysAvailable(plan));
  return plan;
}

std::optional<CircuitCompiler::Attempt> CircuitCompiler::TryNetwork(uint64_t batch_class) {
  if (GetNetworkPlanner() == nullptr) return std::nullopt;
  Attempt plan = CompileNetwork(batch_class);
  if (!HasErrorCode(plan.status(), ErrorCode::kInvalidCircuit)) return plan;
  // The pools without bootstraps may be more precise for one layer, and have their own suggestion.
  if (GetNetworkPlanner()->GetHiddenLayerCount() > 1) network_refusal_ = plan.status();
  return std::nullopt;
}

CircuitCompiler::Attempt CircuitCompiler::CompileWithBootstraps(uint64_t batch_class,
                                                                const absl::Status& refusal) {
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  if (std::optional<Attempt> plan = TryNetwork(batch_class)) return *std::move(plan);
  absl::Status status = CheckAdmitsBootstraps(circuit_, pool, options_);
  if (status.ok()) {
    if (!bootstrap_compiler_) {
      bootstrap_compiler_ = std::make_unique<CircuitCompiler>(circuit_, pool, options_);
    }
    Attempt plan = bootstrap_compiler_->SearchPlans(batch_class);
    if (plan.ok() && plan::CountBootstraps(*plan) == 0) return refusal;
    if (!HasErrorCode(plan.status(), ErrorCode::kInvalidCircuit)) return plan;
    status = plan.status();
  }
  if (status.message() == refusal.message()) return refusal;
  return MakeCircuitError("{} (with bootstraps: {})", std::string(refusal.message()),
                          std::string(status.message()));
}

// The slots that overlap the next segment are wasted, and a larger ring wastes a smaller share.
CircuitCompiler::Attempt CircuitCompiler::CompileSegmentsForCatalog(uint64_t record_count) {
  const size_t min_slot_count =
      std::min(kSlotsPerOverlap * GetMaxWindowOverlap(circuit_), kMaxWindowSlotCount);
  Attempt best;
  for (const ckks::Parameters& pool : ckks::GetCatalog()) {
    if (pool.GetSlotCount() < min_slot_count) continue;
    KeepBetter(CompileSegments(pool, record_count), record_count, best);
    if (best.ok() || prepared_.budget.IsExhausted()) break;
  }
  return best;
}

// A ciphertext holds one record, so the plan is the same for every batch size.
const CircuitCompiler::Attempt& CircuitCompiler::CompileSegments(const ckks::Parameters& ring,
                                                                 uint64_t record_count) {
  depends_on_parameters_ = true;
  const auto [entry, is_new] = segment_attempts_.try_emplace({ring.GetDigest(), record_count > 0});
  Attempt& plan = entry->second;
  if (!is_new) return plan;
  const std::optional<Circuit> segments =
      SplitIntoSegments(circuit_, ring.GetSlotCount(), ring.IsCatalogPool());
  if (!segments) {
    return plan = MakeCircuitError(
               "its values of up to {} elements cannot be cut into segments of the {} slots of "
               "parameter set {}: that takes too many nodes, or a softmax is that long",
               GetMaxLength(circuit_), ring.GetSlotCount(), ring.GetName());
  }
  CircuitCompiler compiler(*segments, ring, options_);
  compiler.options_.rewritten_circuits = nullptr;
  compiler.affine_.reset();
  compiler.is_split_ = true;
  plan = compiler.CompileForChoice(ring, record_count);
  prepared_.budget.IncludeWork(compiler.prepared_.budget);
  if (plan.ok()) plan = JoinBlocks(circuit_, *std::move(plan));
  return plan;
}

void CircuitCompiler::SetRewriteNumber(v1::Plan& plan) {
  if (options_.rewritten_circuits == nullptr || plan.rewrite_number() > 0) return;
  if (rewrite_number_ == 0) {
    options_.rewritten_circuits->push_back(&circuit_);
    rewrite_number_ = options_.rewritten_circuits->size();
  }
  plan.set_rewrite_number(rewrite_number_);
}

CircuitCompiler::Attempt CircuitCompiler::CompileForChoice(const ckks::ParameterChoice& choice,
                                                           uint64_t record_count) {
  Attempt plan = SelectPlanner(choice, record_count);
  if (plan.ok()) SetRewriteNumber(*plan);
  return plan;
}

CircuitCompiler::Attempt CircuitCompiler::SelectPlanner(const ckks::ParameterChoice& choice,
                                                        uint64_t record_count) {
  if (HasTreeEnsemble(circuit_)) return CompileTrees(choice, record_count);
  const ckks::Parameters* fixed = choice.GetFixed();
  if (NeedsSegments(choice)) {
    return fixed ? CompileSegments(*fixed, record_count) : CompileSegmentsForCatalog(record_count);
  }
  if (NeedsExpansion(circuit_)) return CompileExpansion(choice, record_count);
  Attempt plan = !fixed                   ? CompileForCatalog(record_count)
                 : UsesBootstraps(choice) ? CompileForBootstrapRing(*fixed, record_count)
                 : fixed->IsCatalogPool() ? CompileForRing(*fixed, record_count)
                                          : CompileForFixedSet(*fixed, record_count);
  // The expansion has higher degrees than the lowering's own approximations, and tighter ranges.
  // It may also need other keys, so it is tried after a missing key too.
  if (!(plan.ok() ? HasNestedFunction(circuit_) : HasFunctions(circuit_)) ||
      prepared_.budget.IsExhausted() || (options_.merge_search && !expansion_)) {
    return plan;
  }
  const bool keeps_refusal = depends_on_parameters_;
  Attempt expanded = CompileExpansion(choice, record_count);
  if (expanded.ok() || LacksKey(expanded) || !keeps_refusal) {
    KeepBetter(std::move(expanded), record_count, plan);
  }
  return plan;
}

CircuitCompiler::Attempt CircuitCompiler::CompileTrees(const ckks::ParameterChoice& choice,
                                                       uint64_t record_count) {
  depends_on_parameters_ = true;
  if (!tree_planner_) {
    tree_planner_.emplace(circuit_, options_, prepared_.budget,
                          std::bind_front(&CircuitCompiler::CompileDownstream, this));
  }
  Attempt plan = tree_planner_->PlanBatch(choice, record_count);
  if (plan.ok()) KL_RETURN_IF_ERROR(CheckKeysAvailable(*plan));
  return plan;
}

CircuitCompiler::Attempt CircuitCompiler::CompileDownstream(const Circuit& circuit,
                                                            const ckks::Parameters& ring,
                                                            uint64_t record_count,
                                                            size_t record_period) {
  CompileOptions options = options_;
  options.rewritten_circuits = nullptr;
  // A chain that follows other keys would change the primes of the trees, and so their keys.
  if (ring.IsCatalogPool()) options.available_keys.reset();
  // The new compiler has no unmerged attempts to compare with.
  if (options.merge_search) {
    options.merge_search->tries_new_layouts = true;
    options.merge_search->record_period = record_period;
  }
  CircuitCompiler compiler(circuit, ring, options);
  compiler.affine_.reset();
  compiler.is_split_ = true;
  Attempt plan = compiler.CompileForChoice(ring, record_count);
  prepared_.budget.IncludeWork(compiler.prepared_.budget);
  return plan;
}

CircuitCompiler::Attempt CircuitCompiler::SearchPlans(uint64_t batch_class) {
  prepared_.budget.Reset();
  Attempt plan = CompileForChoice(choice_, batch_class);
  // Joined functions take more depth, so they suit no circuit that is refused without them.
  if (!choice_.GetFixed() && !HasTreeEnsemble(circuit_) && !NeedsSegments(choice_) &&
      (plan.ok() || LacksKey(plan) || options_.merge_search)) {
    std::optional<Attempt> joined = CompileSiblings(batch_class);
    if (joined && joined->ok()) KeepBetter(*std::move(joined), batch_class, plan);
    std::optional<Attempt> spread = CompileSeriesLanes(batch_class);
    if (spread && spread->ok()) KeepBetter(*std::move(spread), batch_class, plan);
  }
  // In columns each element has a function of its own, which may take less depth at any batch size.
  const bool suits_columns = batch_class >= kMinColumnRecordCount &&
                             (plan.ok() ? !plan->has_coefficient_layout() : LacksKey(plan));
  if (!choice_.GetFixed() && !HasTreeEnsemble(circuit_) &&
      (suits_columns || NeedsExpansion(circuit_))) {
    if (auto columns = CompileColumns(batch_class))
      KeepBetter(*std::move(columns), batch_class, plan);
  }
  if (!choice_.GetFixed()) ConsiderSeriesDigits(batch_class, plan);
  return plan;
}

std::optional<v1::Plan> CircuitCompiler::FindCoveredFreePlan(uint64_t batch_class) {
  if (!free_compiler_) {
    CompileOptions options = options_;
    options.available_keys.reset();
    free_compiler_ = std::make_unique<CircuitCompiler>(circuit_, choice_, options);
  }
  Attempt plan = free_compiler_->SearchPlans(batch_class);
  if (!plan.ok() || !DescribeMissingKey(*plan, *options_.available_keys).ok()) return std::nullopt;
  return *std::move(plan);
}

// An interruption exhausts the budgets, which may give a refusal or a worse plan.
absl::StatusOr<v1::Plan> CircuitCompiler::CompilePlan(uint64_t record_count) {
  KL_RETURN_IF_ERROR(options_.CheckInterruption());
  Attempt plan = FindPlan(record_count);
  if (plan.ok()) {
    SetRewriteNumber(*plan);
    final_steps_.AddToPlan(circuit_, *plan);
    CopyFinalSteps(*plan);
  }
  KL_RETURN_IF_ERROR(options_.CheckInterruption());
  return plan;
}

CircuitCompiler::Attempt CircuitCompiler::FindPlan(uint64_t record_count) {
  const uint64_t batch_class = plan::GetBatchClass(record_count);
  const auto limit_parts = [&](v1::Plan plan) {
    LimitPartWorkspace(options_.max_task_bytes, plan);
    return plan;
  };
  if (HasRealRing() && !SuitsRealRing()) return MakeCircuitError("it needs the cyclotomic ring");
  if (auto real = FindFasterRealRingPlan(batch_class)) return *std::move(real);
  if (auto merging = FindCoveredMergingPlan(batch_class)) return limit_parts(*std::move(merging));
  std::optional<Attempt> network = UsesBootstraps(choice_) ? TryNetwork(batch_class) : std::nullopt;
  if (network && network->ok()) return *std::move(network);
  Attempt plan = network ? *std::move(network) : SearchPlans(batch_class);
  // A missing key prolongs the search, which may exhaust its budget before it reaches the plan that
  // the keys were selected for.
  if (options_.available_keys && LacksKey(plan)) {
    if (auto free_plan = FindCoveredFreePlan(batch_class)) plan = *std::move(free_plan);
  }
  if (auto merging = FindMergingPlan(batch_class, plan)) return limit_parts(*std::move(merging));
  if (LacksKey(plan)) {
    if (auto unordered = CompileWithoutOrderedGrid(record_count)) return *std::move(unordered);
    if (auto real = FindAnyRealRingPlan(batch_class)) return *std::move(real);
  }
  if (HasErrorCode(plan.status(), ErrorCode::kInvalidCircuit)) {
    // The caller has the cyclotomic ring's plan.
    if (HasRealRing()) return plan;
    // The client then decrypts more than the result, so only bootstraps come later.
    if (auto clamped = CompileWithClientClamps(record_count)) return *std::move(clamped);
    if (auto divided = CompileWithClientDivision(record_count)) return *std::move(divided);
    if (!choice_.GetFixed() && (depends_on_parameters_ || HasFunctions(circuit_))) {
      plan = CompileWithBootstraps(batch_class, plan.status());
    }
    if (HasUnboundedNoise(plan.status())) {
      if (auto stricter = CompileWithSmallerError(record_count)) return *std::move(stricter);
    }
  }
  if (plan.ok()) {
    LimitPartWorkspace(options_.max_task_bytes, *plan);
    KL_RETURN_IF_ERROR(HideWeights(*plan));
    return plan;
  }
  return ExplainRefusal(plan.status(), batch_class);
}

}  // namespace keylease::compiler
