// The part of CircuitCompiler that decides whether a circuit's jobs merge.
#include <algorithm>
#include <cmath>
#include <utility>

#include "compiler/circuit_compiler.h"
#include "compiler/merging/dot_products.h"
#include "compiler/merging/input_merging.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::compiler {
namespace {

// The same for a batch that cannot merge. Below 1, it rules out the unmerged plan's own layout.
constexpr double kMaxLargeBatchCostRatio = 0.99;
// Of a job in the largest merged task, to the same.
constexpr double kMaxMergedCostRatio = 2.0 / 3;
// A merged plan repeats the constants, and a plan must fit one message.
constexpr size_t kMaxDraftBytes = size_t{32} << 20;

}  // namespace

bool CircuitCompiler::MayMerge(uint64_t batch_class) const {
  return options_.merges_jobs && circuit_.merge_jobs != false && batch_class > 0 && !affine_ &&
         !circuit_.IsPerBatch() && circuit_.max_published_outputs == 0 &&
         !UsesBootstraps(choice_) && !NeedsSegments(choice_);
}

// Merging only adds to a layout's cost, and the margin for that is too small for a second-best one.
bool CircuitCompiler::IsWorthMerging(const ckks::Parameters& parameters,
                                     const Layout& layout) const {
  const MergeSearch& search = *options_.merge_search;
  const auto unmerged = attempts_.find({parameters.GetDigest(), layout, false});
  if (unmerged == attempts_.end()) return search.tries_new_layouts;
  return unmerged->second.ok() && EstimateJobMicroseconds(*unmerged->second, search.batch_class) <=
                                      search.max_unmerged_cost_us;
}

CircuitCompiler::Attempt CircuitCompiler::SearchMergingPlans(uint64_t batch_class,
                                                             const MergeSearch& search) {
  options_.merge_search = search;
  Attempt draft = SearchPlans(batch_class);
  options_.merge_search.reset();
  KL_RETURN_IF_ERROR(draft.status());
  if (!HasRoomForMerging(*draft, plan::kSmallestBatchClass) ||
      draft->ByteSizeLong() > kMaxDraftBytes) {
    return MakeCircuitError("its records or constants are too large to merge jobs");
  }
  KL_RETURN_IF_ERROR(HideWeights(*draft));
  KL_ASSIGN_OR_RETURN(v1::Plan plan, CompleteDraft(*std::move(draft)));
  KL_RETURN_IF_ERROR(CheckKeysAvailable(plan));
  return plan;
}

std::optional<v1::Plan> CircuitCompiler::FindMergingPlanWithin(uint64_t batch_class,
                                                               const Attempt& unmerged,
                                                               double max_cost_ratio) {
  const bool is_requested = circuit_.merge_jobs == true;
  MergeSearch search{.batch_class = batch_class, .tries_new_layouts = is_requested};
  double max_cost_us = INFINITY;
  double max_merged_cost_us = INFINITY;
  if (unmerged.ok()) {
    if (!HasRoomForMerging(*unmerged, plan::kSmallestBatchClass)) return std::nullopt;
    const double cost_us = EstimateJobMicroseconds(*unmerged, batch_class);
    max_cost_us = max_cost_ratio * cost_us;
    if (std::isfinite(max_cost_ratio)) search.max_unmerged_cost_us = std::min(cost_us, max_cost_us);
    if (!is_requested && max_cost_ratio > 1) {
      const double lone_cost_us = EstimateJobMicroseconds(*unmerged, 1);
      max_merged_cost_us = kMaxMergedCostRatio * lone_cost_us;
      // A job's own bytes take that long.
      if (lone_cost_us - plan::GetCostMicroseconds(*unmerged) > max_merged_cost_us) {
        return std::nullopt;
      }
    }
  }
  Attempt plan = SearchMergingPlans(batch_class, search);
  if (HasErrorCode(plan.status(), ErrorCode::kInvalidCircuit) &&
      (!unmerged.ok() || plan::GetRecordCapacity(*unmerged) <= kMaxPlacementCapacity)) {
    search.placement = InputPlacement::kRotation;
    plan = SearchMergingPlans(batch_class, search);
  }
  if (is_requested && HasErrorCode(plan.status(), ErrorCode::kMissingKey)) {
    search.placement = InputPlacement::kClientOffset;
    plan = SearchMergingPlans(batch_class, search);
  }
  if (!plan.ok() || EstimateJobMicroseconds(*plan, batch_class) > max_cost_us ||
      EstimateMergedJobMicroseconds(*plan) > max_merged_cost_us ||
      (unmerged.ok() &&
       plan::GetUncutWorkspaceBytes(*plan, 1) >
           std::max(options_.max_task_bytes, plan::GetUncutWorkspaceBytes(*unmerged, 1)))) {
    return std::nullopt;
  }
  return *std::move(plan);
}

bool CircuitCompiler::SearchesDotProducts() const {
  return options_.merge_search && options_.merge_search->dot_product_job_count > 1;
}

bool CircuitCompiler::IsWorthMergingDotProducts(const ckks::Parameters& parameters,
                                                const Layout& layout) const {
  const MergeSearch& search = *options_.merge_search;
  return !is_split_ && SuitsDotProducts(layout, search.batch_class) &&
         (search.ring_degree == 0 || search.ring_degree == parameters.GetRingDegree()) &&
         StartsWithDotProducts(prepared_.folded);
}

std::optional<v1::Plan> CircuitCompiler::FindDotProductPlan(uint64_t batch_class,
                                                            const Attempt& unmerged) {
  if (!unmerged.ok() || !StartsWithDotProducts(prepared_.folded)) return std::nullopt;
  const bool is_optional = circuit_.merge_jobs != true;
  options_.merge_search = {.batch_class = batch_class,
                           .dot_product_job_count = kMaxDotProductJobCount,
                           .ring_degree = is_optional ? unmerged->parameters().ring_degree() : 0};
  Attempt plan = SearchPlans(batch_class);
  options_.merge_search.reset();
  if (!plan.ok() || !HideWeights(*plan).ok()) return std::nullopt;
  if (is_optional && EstimateJobMicroseconds(*plan, batch_class) >
                         kMaxLoneCostRatio * EstimateJobMicroseconds(*unmerged, batch_class)) {
    return std::nullopt;
  }
  CopyKnownAnswers(*plan);
  return *std::move(plan);
}

// A tenant whose keys were selected for merging may have no other plan, or only a slow one, also
// for batches that are too large to merge.
std::optional<v1::Plan> CircuitCompiler::FindMergingPlan(uint64_t batch_class,
                                                         const Attempt& unmerged) {
  if (!MayMerge(batch_class)) return std::nullopt;
  // It has smaller inputs than addition, and its jobs need no disjoint offsets.
  if (auto plan = FindDotProductPlan(batch_class, unmerged)) return plan;
  if (unmerged.ok() && HasRoomForMerging(*unmerged, batch_class)) {
    return FindMergingPlanWithin(batch_class, unmerged,
                                 circuit_.merge_jobs == true ? INFINITY : kMaxLoneCostRatio);
  }
  if (!options_.available_keys ||
      !(unmerged.ok() || HasErrorCode(unmerged.status(), ErrorCode::kMissingKey))) {
    return std::nullopt;
  }
  return FindMergingPlanWithin(batch_class, unmerged, kMaxLargeBatchCostRatio);
}

// It spares the search for an unmerged plan over keys that do not suit one, which is slow.
std::optional<v1::Plan> CircuitCompiler::FindCoveredMergingPlan(uint64_t batch_class) {
  if (!options_.available_keys || !MayMerge(batch_class) || HasOnlyChainKeys()) return std::nullopt;
  auto available_keys = std::exchange(options_.available_keys, std::nullopt);
  const Attempt unmerged = SearchPlans(batch_class);
  std::optional<v1::Plan> plan = FindMergingPlan(batch_class, unmerged);
  const auto is_covered = [&](const v1::Plan& candidate) {
    return std::ranges::all_of(plan::GetRequiredKeys(candidate), [&](const v1::KeySlice& key) {
      return plan::ContainsKey(*available_keys, key);
    });
  };
  if (!plan && unmerged.ok() && !HasRoomForMerging(*unmerged, batch_class) &&
      !is_covered(*unmerged)) {
    plan = FindMergingPlanWithin(batch_class, unmerged, kMaxLoneCostRatio);
  }
  if (plan && !is_covered(*plan)) plan.reset();
  options_.available_keys = std::move(available_keys);
  return plan;
}

}  // namespace keylease::compiler
