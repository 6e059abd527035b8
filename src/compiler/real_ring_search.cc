// The part of CircuitCompiler that decides whether a plan takes the real ring, which has twice the
// slots. See journal/decisions/real-ring.md.
#include <algorithm>
#include <utility>

#include "ckks/ring/catalog.h"
#include "compiler/circuit_compiler.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/merging/input_merging.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

// On a client's link of 1 Gbit/s.
constexpr double kLinkByteMicroseconds = 0.008;

// Of a job on one core of an idle pool.
double EstimateLatencyMicroseconds(const v1::Plan& plan, uint64_t batch_class) {
  return EstimateJobMicroseconds(plan, batch_class, kLinkByteMicroseconds);
}

bool HasKeysOf(const ckks::Parameters& pool, const std::vector<v1::KeySlice>& keys) {
  return std::ranges::any_of(keys, [&](const v1::KeySlice& key) {
    return key.shape().parameters_digest() == pool.GetDigest();
  });
}

// Whether jobs fill much of the ciphertexts of `plan`, whose imaginary parts are unused.
bool NeedsMoreSlots(const v1::Plan& plan) {
  const size_t capacity = plan::GetRecordCapacity(plan);
  return capacity <= kMaxPlacementCapacity / 2 &&
         HasRoomForMerging(plan, plan::kSmallestBatchClass) &&
         std::ranges::none_of(plan::ListBlocks(plan.inputs()), &v1::PlanInput::has_paired_elements);
}

}  // namespace

// The known answers of a sum over the batch are imaginary, trees and segments fold or pair their
// inputs, and wards have no public key of a real pool.
bool CircuitCompiler::SuitsRealRing() const {
  return !circuit_.IsPerBatch() && !circuit_.allows_public_key &&
         circuit_.max_published_outputs == 0 && !HasTreeEnsemble(circuit_) &&
         !NeedsSegments(choice_) && std::ranges::none_of(circuit_.nodes, &CircuitNode::is_complex);
}

bool CircuitCompiler::MayUseRealRing() const {
  const auto has_keys = [&](const ckks::Parameters& pool) {
    return !options_.available_keys || HasKeysOf(pool, *options_.available_keys);
  };
  return options_.allows_real_ring && !choice_.GetFixed() && !affine_ && SuitsRealRing() &&
         std::ranges::any_of(ckks::GetCatalog(ckks::RingType::kReal), has_keys);
}

std::optional<v1::Plan> CircuitCompiler::FindRealRingPlan(const ckks::Parameters& pool,
                                                          uint64_t batch_class) {
  if (options_.available_keys && !HasKeysOf(pool, *options_.available_keys)) return std::nullopt;
  std::unique_ptr<CircuitCompiler>& compiler = real_ring_compilers_[pool.GetRingDegree()];
  if (!compiler) compiler = std::make_unique<CircuitCompiler>(circuit_, pool, options_);
  Attempt plan = compiler->FindPlan(batch_class);
  if (!plan.ok() || !plan->reserves_known_answer()) return std::nullopt;
  return *std::move(plan);
}

std::optional<v1::Plan> CircuitCompiler::FindFasterRealRingPlan(uint64_t batch_class) {
  if (!MayUseRealRing()) return std::nullopt;
  auto available_keys = std::exchange(options_.available_keys, std::nullopt);
  const Attempt cyclotomic = SearchPlans(batch_class);
  options_.available_keys = std::move(available_keys);
  if (!cyclotomic.ok() || !NeedsMoreSlots(*cyclotomic)) return std::nullopt;
  // Its slots hold lanes instead of records, which no fixed pool has.
  if (series_lanes_ && *series_lanes_) return std::nullopt;
  const std::span<const ckks::Parameters> pools = ckks::GetCatalog(ckks::RingType::kReal);
  const auto pool = std::ranges::find(pools, cyclotomic->parameters().ring_degree(),
                                      &ckks::Parameters::GetRingDegree);
  if (pool == pools.end()) return std::nullopt;
  std::optional<v1::Plan> plan = FindRealRingPlan(*pool, batch_class);
  if (!plan) return std::nullopt;
  // Without merging, only a batch of several ciphertexts gains.
  const double max_ratio = plan->merged_plans().empty() ? 1 : kMaxLoneCostRatio;
  if (EstimateLatencyMicroseconds(*plan, batch_class) >
      max_ratio * EstimateLatencyMicroseconds(*cyclotomic, batch_class)) {
    return std::nullopt;
  }
  return plan;
}

std::optional<v1::Plan> CircuitCompiler::FindAnyRealRingPlan(uint64_t batch_class) {
  if (!MayUseRealRing()) return std::nullopt;
  for (const ckks::Parameters& pool : ckks::GetCatalog(ckks::RingType::kReal)) {
    if (std::optional<v1::Plan> plan = FindRealRingPlan(pool, batch_class)) return plan;
  }
  return std::nullopt;
}

}  // namespace keylease::compiler
