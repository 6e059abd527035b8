#include "compiler/trees/tree_planner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <set>

#include "base/identifiers.h"
#include "ckks/ring/catalog.h"
#include "compiler/analysis/job_cost.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/trees/grid_layout.h"
#include "compiler/trees/leaf_paths.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

// In order of precision. The last allows scales above a prime, which `publish` needs.
constexpr std::array<DivisorWidths, 3> kDivisorWidths = {{{1, 1}, {2, 1}, {2, 2}}};
// The errors of the trees and the targets of the downstream plan depend on each other a little.
constexpr size_t kMaxIterationCount = 4;
constexpr double kErrorMargin = 1.05;
// Each doubling of the lanes takes a rotation key. More are used only if a chunk would not fit.
constexpr size_t kMaxOptionalLaneCount = 8;
// Smaller inputs are not worth a key.
constexpr double kMinUnpackedBytes = 16e6;
// What a task of columns may take if the workers have more. See the journal for what more gains.
constexpr uint64_t kMaxColumnTaskBytes = uint64_t{5} << 29;
constexpr uint64_t kMaxInteractiveBatchClass = 64;
constexpr double kMaxGridPartMicroseconds = 250'000;

// The rough figures by which the candidates are ordered, in passes over one limb per squared limb
// count, from the stages' own estimates for default XGBoost and LightGBM.
constexpr double kPassesPerStep = 8.5;
constexpr double kPassesPerSplit = 8;
constexpr double kPassesPerInput = 10;
constexpr double kPassesPerDiagonal = 1.2;
constexpr double kPassesPerBlock = 120;
constexpr double kGridFill = 0.8;
constexpr double kGridCopyCount = 2.2;
constexpr double kPassesPerOrderedInput = 55;
constexpr double kPassesPerOrderedOutput = 35;
// An ordered grid's elements per split, since its columns repeat the starts of their paths.
constexpr double kOrderedCopyCount = 1.25;
// About the time to load the rotation keys of an ordered grid. Columns of small trees need none.
constexpr double kGridKeyMicroseconds = 60'000;
// The client also encrypts and uploads each byte, often over a slow link.
constexpr double kInputByteWeight = 4;
constexpr double kLimbBytesPerCoefficient = 6.25;

double Square(size_t limb_count) { return limb_count * limb_count; }

double EstimateMicroseconds(const ckks::Parameters& ring, double pass_count, double input_bytes,
                            uint64_t chunk_count) {
  return chunk_count * (pass_count * ckks::EstimatePassMicroseconds(ring, 1) +
                        kInputByteWeight * kPayloadByteMicroseconds * input_bytes);
}

// Of the inputs, if the targets have one prime.
size_t CountLimbs(const DivisorWidths& widths, size_t level_count) {
  return 1 + widths.base_prime_count + widths.level_prime_count * level_count;
}

uint64_t CountChunks(uint64_t batch_class, size_t capacity) {
  // Most batches of the smallest class have one record.
  constexpr uint64_t kSmallBatchRecordCount = 4;
  const uint64_t record_count = batch_class == plan::kSmallestBatchClass
                                    ? kSmallBatchRecordCount
                                    : GetPlannedRecordCount(batch_class);
  return (record_count + capacity - 1) / capacity;
}

struct GridEstimate {
  size_t lane_count = 0;
  double input_count = 0;
  // Per squared limb count.
  double pass_count = 0;
};

GridEstimate EstimateGrid(const Forest& forest, size_t slot_count) {
  const double output_count = forest.outputs.size();
  const double leaf_lane_count =
      (forest.CountSplits() + forest.trees.size()) / kGridFill / output_count;
  const double copy_count = kGridCopyCount * forest.comparisons.size();
  const size_t lane_count = std::min(
      slot_count, std::bit_ceil<size_t>(std::max({64.0, leaf_lane_count, copy_count / 2})));
  return {lane_count, std::ceil(copy_count / 2 / lane_count),
          output_count * std::ceil(leaf_lane_count / lane_count) *
              (kPassesPerBlock + kPassesPerDiagonal * std::sqrt(copy_count))};
}

GridEstimate EstimateOrderedGrid(const Forest& forest, size_t slot_count) {
  const double used_count = kOrderedCopyCount * (forest.CountSplits() + forest.trees.size()) / 2;
  const size_t lane_count =
      std::clamp(std::bit_ceil<size_t>(used_count), Grid::kMinLaneCount, slot_count);
  const double input_count = std::ceil(used_count / lane_count);
  return {lane_count, input_count,
          kPassesPerOrderedInput * input_count + kPassesPerOrderedOutput * forest.outputs.size()};
}

// Levels take the widest primes of a pool, and the base the next. A fixed set has its own order.
std::optional<TreeChain> SelectChain(const ckks::Parameters& ring,
                                     std::span<const TreeTarget> targets,
                                     const DivisorWidths& widths, size_t level_count) {
  const size_t base_prime_count = widths.base_prime_count;
  const size_t upper_prime_count = widths.level_prime_count * level_count;
  PrimeSet primes;
  for (const TreeTarget& target : targets) primes = primes | target.primes;
  std::vector<size_t> free;
  for (const size_t index : ring.GetPool() - primes) free.push_back(index);
  // A key switch needs a special prime.
  if (free.size() <= base_prime_count + upper_prime_count) return std::nullopt;
  if (ring.IsCatalogPool()) {
    const auto get_bit_count = [&](size_t index) { return std::bit_width(ring.GetPrime(index)); };
    std::ranges::stable_sort(free, std::greater(), get_bit_count);
    if (level_count > 0 && get_bit_count(free[upper_prime_count - 1]) < get_bit_count(0)) {
      return std::nullopt;
    }
    std::rotate(free.begin(), free.begin() + upper_prime_count,
                free.begin() + upper_prime_count + base_prime_count);
  }
  TreeChain chain{ring, targets};
  for (size_t index = 0; index < base_prime_count; ++index) {
    chain.base = chain.base | PrimeSet{free[index]};
  }
  chain.levels = {primes | chain.base};
  for (size_t index = 0; index < upper_prime_count; ++index) {
    if (index % widths.level_prime_count == 0) chain.levels.push_back(chain.levels.back());
    chain.levels.back() = chain.levels.back() | PrimeSet{free[base_prime_count + index]};
  }
  return chain;
}

// One thread runs a part, and a job of a few records has someone waiting for it.
void LimitGridParts(uint64_t batch_class, v1::Plan& plan) {
  if (batch_class == 0 || batch_class > kMaxInteractiveBatchClass) return;
  const double chunk_count = kMaxGridPartMicroseconds / plan::GetCostMicroseconds(plan);
  plan.set_chunks_per_part(std::clamp<double>(chunk_count, 1, plan.chunks_per_part()));
  LimitPartWorkspace(UINT64_MAX, plan);
}

bool HasRequiredKeys(const v1::Plan& plan, const CompileOptions& options) {
  return !options.available_keys ||
         std::ranges::all_of(plan::GetRequiredKeys(plan), [&](const v1::KeySlice& key) {
           return plan::ContainsKey(*options.available_keys, key);
         });
}

bool IsWithin(const InheritedError& error, const InheritedError& limit) {
  return error.variance <= limit.variance &&
         std::ranges::equal(error.error.parts, limit.error.parts, std::less_equal());
}

// Raises `limits` to `errors` with a margin. Returns whether they were within the limits already.
bool RaiseLimits(std::span<const InheritedError> errors, std::vector<InheritedError>& limits) {
  if (std::ranges::equal(errors, limits, IsWithin)) return true;
  limits.resize(errors.size());
  for (size_t index = 0; index < errors.size(); ++index) {
    InheritedError& limit = limits[index];
    limit.variance = std::max(limit.variance, kErrorMargin * errors[index].variance);
    for (size_t source = 0; source < kErrorSourceCount; ++source) {
      limit.error.parts[source] =
          std::max(limit.error.parts[source], kErrorMargin * errors[index].error.parts[source]);
    }
  }
  return false;
}

}  // namespace

TreePlanner::TreePlanner(const Circuit& circuit, const CompileOptions& options, WorkBudget& budget,
                         DownstreamCompiler compile_downstream)
    : circuit_(circuit),
      options_(options),
      budget_(budget),
      compile_downstream_(std::move(compile_downstream)),
      downstream_(DownstreamCircuit::Create(circuit)) {
  if (downstream_.ok()) column_forest_ = ShortenTrees(downstream_->GetForest());
  if (downstream_.ok() && !downstream_->GetForest().outputs.empty() && !circuit.IsPerBatch()) {
    grid_level_count_ = CountGridLevels(downstream_->GetForest());
  }
  // The order of the inputs would show a subscriber the structure of private trees. Every other
  // client receives the whole plan.
  if (grid_level_count_ && options.allows_ordered_grid && !options.has_private_weights) {
    split_lanes_ = SelectSplitLanes(downstream_->GetForest());
    ordered_level_count_ = CountOrderedGridLevels(split_lanes_);
  }
}

void TreePlanner::AddColumnCandidates(const ckks::Parameters& ring, uint64_t batch_class,
                                      std::vector<Candidate>& candidates) const {
  const Forest& forest = column_forest_;
  // A sum over the batch would add the lanes.
  const size_t max_lane_count = circuit_.IsPerBatch() ? 1 : std::bit_ceil(forest.features.size());
  for (const size_t digit_count : {1, 2, 4}) {
    for (const DivisorWidths& widths : kDivisorWidths) {
      const size_t limb_count = CountLimbs(widths, CountColumnLevels(forest, digit_count));
      ColumnOptions columns{
          .digit_count = digit_count,
          .max_task_bytes = std::min(options_.max_task_bytes, kMaxColumnTaskBytes)};
      const auto get_bytes = [&] {
        return (1 + circuit_.allows_public_key - 0.5 * columns.folds_inputs) * limb_count *
               kLimbBytesPerCoefficient * ring.GetRingDegree() *
               CountColumnInputs(forest, digit_count, columns.lane_count);
      };
      const double bit_count = CountColumnInputs(forest, digit_count, 1);
      columns.folds_inputs = ring.IsCatalogPool() && get_bytes() > kMinUnpackedBytes;
      const size_t free_lane_count = std::min<size_t>(
          kMaxOptionalLaneCount, ring.GetSlotCount() / GetPlannedRecordCount(batch_class));
      const bool takes_free_lanes =
          free_lane_count == kMaxOptionalLaneCount && get_bytes() > kMinUnpackedBytes;
      while (columns.lane_count < std::min(max_lane_count, ring.GetSlotCount()) &&
             (get_bytes() > kMaxChunkBytes ||
              (takes_free_lanes && columns.lane_count < free_lane_count))) {
        columns.lane_count *= 2;
      }
      if (get_bytes() > kMaxChunkBytes) continue;
      // Each doubling of the digits adds a limb to the comparisons, but none to the splits.
      const size_t split_limb_count = CountLimbs(widths, CountColumnLevels(forest, 1));
      const bool unpacks_inputs = columns.folds_inputs || columns.lane_count > 1;
      const double pass_count = kPassesPerSplit * forest.CountSplits() * Square(split_limb_count) +
                                (digit_count > 1) * kPassesPerStep * forest.comparisons.size() *
                                    Square(split_limb_count + 1) +
                                unpacks_inputs * kPassesPerInput * bit_count * Square(limb_count);
      candidates.push_back(
          {&ring, columns, widths,
           EstimateMicroseconds(
               ring, pass_count, get_bytes(),
               CountChunks(batch_class, ring.GetSlotCount() / columns.lane_count))});
    }
  }
}

double TreePlanner::EstimateGridMicroseconds(const Candidate& candidate,
                                             uint64_t batch_class) const {
  const ckks::Parameters& ring = *candidate.ring;
  const auto [lane_count, input_count, pass_count] =
      (candidate.is_ordered ? EstimateOrderedGrid : EstimateGrid)(downstream_->GetForest(),
                                                                  ring.GetSlotCount());
  const size_t limb_count = CountLimbs(candidate.widths, *GetGridLevelCount(candidate));
  const double input_bytes = (1 + circuit_.allows_public_key) * input_count * limb_count *
                             kLimbBytesPerCoefficient * ring.GetRingDegree();
  const uint64_t chunk_count = CountChunks(batch_class, ring.GetSlotCount() / lane_count);
  const double estimated_us =
      EstimateMicroseconds(ring, pass_count * Square(limb_count), input_bytes, chunk_count);
  if (!candidate.is_ordered) return estimated_us;
  // It replaces columns wherever the other grid would, and elsewhere only if it repays its keys and
  // its upload fits a chunk of columns.
  const double unordered_us =
      EstimateGridMicroseconds({.ring = &ring, .widths = candidate.widths}, batch_class);
  const double margin_us =
      chunk_count * input_bytes <= kMaxChunkBytes ? kGridKeyMicroseconds : INFINITY;
  return std::clamp(unordered_us, estimated_us, estimated_us + margin_us);
}

void TreePlanner::AddGridCandidates(const ckks::Parameters& ring, uint64_t batch_class,
                                    bool is_ordered, std::vector<Candidate>& candidates) const {
  Candidate candidate{.ring = &ring, .is_ordered = is_ordered};
  if (!ring.IsCatalogPool() || !GetGridLevelCount(candidate)) return;
  for (const DivisorWidths& widths : kDivisorWidths) {
    candidate.widths = widths;
    candidate.estimated_us = EstimateGridMicroseconds(candidate, batch_class);
    // Wider divisors serve only circuits that lack precision.
    if (widths == kDivisorWidths.front()) candidates.emplace_back(candidate).has_small_keys = true;
    candidates.push_back(candidate);
  }
}

std::vector<TreePlanner::Candidate> TreePlanner::ListCandidates(const ckks::ParameterChoice& choice,
                                                                uint64_t batch_class) {
  std::vector<Candidate> candidates;
  if (options_.merge_search && circuit_.merge_jobs != true) {
    const auto selected = selected_candidates_.find(batch_class);
    if (selected != selected_candidates_.end()) candidates.push_back(selected->second);
    return candidates;
  }
  for (const ckks::Parameters& ring :
       choice.GetFixed() ? std::span(choice.GetFixed(), 1) : ckks::GetCatalog()) {
    if (downstream_->GetForest().outputs.empty()) {
      candidates.push_back({&ring});
      continue;
    }
    if (options_.tree_layout != TreeLayout::kGrid)
      AddColumnCandidates(ring, batch_class, candidates);
    if (options_.tree_layout == TreeLayout::kColumns) continue;
    for (const bool is_ordered : {true, false}) {
      AddGridCandidates(ring, batch_class, is_ordered, candidates);
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::estimated_us);
  return candidates;
}

const absl::StatusOr<TreeStages>& TreePlanner::PlanStages(const Candidate& candidate,
                                                          const v1::Plan& downstream_plan) {
  const ckks::Parameters& ring = *candidate.ring;
  const std::vector<TreeTarget> targets = downstream_->ListTargets(downstream_plan);
  const size_t addend_count = downstream_plan.merged_plans().empty()
                                  ? 0
                                  : downstream_plan.merged_plans(0).merging().max_member_count();
  const auto [entry, is_new] =
      stages_.try_emplace({ring.GetDigest(), candidate.columns, candidate.is_ordered,
                           candidate.widths, candidate.has_small_keys, targets, addend_count});
  absl::StatusOr<TreeStages>& stages = entry->second;
  // The budget of an earlier batch size may have ended the attempt.
  if (!is_new && !HasErrorCode(stages.status(), ErrorCode::kCancelled)) return stages;
  const Forest& forest = candidate.columns ? column_forest_ : downstream_->GetForest();
  const size_t level_count = candidate.columns
                                 ? CountColumnLevels(forest, candidate.columns->digit_count)
                                 : *GetGridLevelCount(candidate);
  std::optional<TreeChain> chain = SelectChain(ring, targets, candidate.widths, level_count);
  if (!chain) {
    return stages = MakeCircuitError(
               "the trees of node {} have a depth of {}, for which parameter set {} has too few "
               "primes; lower their depth",
               QuoteText(forest.node_name), forest.GetMaxHeight(), ring.GetName());
  }
  chain->input_addend_count = addend_count;
  if (candidate.columns) {
    stages = PlanColumns(circuit_, forest, *chain, *candidate.columns, budget_);
  } else {
    const auto [grid, is_new_grid] =
        grids_.try_emplace({ring.GetSlotCount(), candidate.is_ordered});
    if (is_new_grid) {
      grid->second = candidate.is_ordered ? PlaceSplits(split_lanes_, ring.GetSlotCount(), budget_)
                                          : PlaceLeaves(forest, ring.GetSlotCount(), budget_);
    }
    stages =
        grid->second
            ? PlanGrid(circuit_, forest, *chain, *grid->second, candidate.has_small_keys, budget_)
            : MakeCircuitError("the leaves of node {} fit no grid", QuoteText(forest.node_name));
  }
  if (budget_.IsExhausted()) stages = MakeError(ErrorCode::kCancelled, "the budget is exhausted");
  return stages;
}

size_t TreePlanner::GetRecordPeriod(const Candidate& candidate) const {
  const auto grid = grids_.find({candidate.ring->GetSlotCount(), candidate.is_ordered});
  const bool has_grid = !candidate.columns && grid != grids_.end() && grid->second;
  return options_.merge_search && has_grid ? grid->second->lane_count : 0;
}

absl::StatusOr<v1::Plan> TreePlanner::PlanCandidate(const Candidate& candidate, v1::Plan plan,
                                                    uint64_t batch_class, bool& is_imprecise) {
  if (downstream_->GetForest().outputs.empty()) {
    return downstream_->JoinPlans({}, std::move(plan), batch_class);
  }
  std::vector<InheritedError> limits;
  for (size_t iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    const absl::StatusOr<TreeStages>& stages = PlanStages(candidate, plan);
    KL_RETURN_IF_ERROR(stages.status());
    if (RaiseLimits(stages->errors, limits)) {
      KL_ASSIGN_OR_RETURN(plan, downstream_->JoinPlans(*stages, std::move(plan), batch_class));
      if (!candidate.columns) LimitGridParts(batch_class, plan);
      return plan;
    }
    absl::StatusOr<v1::Plan> next = compile_downstream_(
        downstream_->MakeCircuit(limits), *candidate.ring, batch_class, GetRecordPeriod(candidate));
    is_imprecise = !next.ok();
    KL_ASSIGN_OR_RETURN(plan, std::move(next));
  }
  return MakeCircuitError("no chain of parameter set {} fits the circuit",
                          candidate.ring->GetName());
}

absl::StatusOr<v1::Plan> TreePlanner::PlanBatch(const ckks::ParameterChoice& choice,
                                                uint64_t batch_class) {
  KL_RETURN_IF_ERROR(downstream_.status());
  absl::Status failure = MakeCircuitError(
      "the features of node {} have too many thresholds: their ciphertexts exceed the limit of {} "
      "bytes per chunk",
      QuoteText(downstream_->GetForest().node_name), kMaxChunkBytes);
  // Of failures, a missing key is the most useful, and then one of precision.
  int failure_rank = 0;
  std::map<std::pair<const ckks::Parameters*, size_t>, absl::StatusOr<v1::Plan>> exact_plans;
  // The layouts that were too imprecise with the widest divisors.
  std::set<std::pair<bool, bool>> imprecise_layouts;
  // Columns that no worker has the memory for. A grid with its keys is preferred, however slow.
  std::optional<v1::Plan> oversized;
  for (const Candidate& candidate : ListCandidates(choice, batch_class)) {
    const std::pair layout(candidate.columns.has_value(), candidate.is_ordered);
    if (imprecise_layouts.contains(layout)) continue;
    if (oversized && candidate.columns) continue;
    const auto [exact, is_new] =
        exact_plans.try_emplace({candidate.ring, GetRecordPeriod(candidate)});
    if (is_new) {
      exact->second = compile_downstream_(downstream_->MakeCircuit({}), *candidate.ring,
                                          batch_class, GetRecordPeriod(candidate));
    }
    bool is_imprecise = false;
    absl::StatusOr<v1::Plan> plan =
        exact->second.ok() ? PlanCandidate(candidate, *exact->second, batch_class, is_imprecise)
                           : exact->second.status();
    if (plan.ok() && (plan::GetUncutWorkspaceBytes(*plan, 1) <= options_.max_task_bytes ||
                      (!candidate.columns && !oversized))) {
      if (!oversized || HasRequiredKeys(*plan, options_)) {
        if (!options_.merge_search) selected_candidates_[batch_class] = candidate;
        return plan;
      }
    }
    if (plan.ok()) {
      // The tenant may still have the keys of the other grid.
      if (oversized && candidate.is_ordered) continue;
      if (oversized) break;
      oversized = *std::move(plan);
      continue;
    }
    if (budget_.IsExhausted()) {
      if (failure_rank == 0) failure = budget_.Check();
      break;
    }
    const int rank = HasErrorCode(plan.status(), ErrorCode::kMissingKey) ? 2 : is_imprecise;
    if (rank >= failure_rank) failure = plan.status();
    failure_rank = std::max(failure_rank, rank);
    if (is_imprecise && candidate.widths == kDivisorWidths.back() &&
        candidate.ring->GetRingDegree() >= ckks::kMaxRingDegree / 2) {
      imprecise_layouts.insert(layout);
    }
  }
  if (oversized) return *std::move(oversized);
  return failure;
}

}  // namespace keylease::compiler
