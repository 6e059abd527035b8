// SelectKeys of compiler.h: one keyset for all circuits of a tenant.
#include <algorithm>

#include "base/status.h"
#include "compiler/circuit_compiler.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Existing keys serve a circuit well if its plan takes at most this many times its best time.
constexpr double kAcceptableSlowdown = 1.25;

// A circuit's plan when it alone chooses its keys.
struct StandalonePlan {
  const Circuit* circuit;
  uint64_t record_count;
  std::vector<v1::KeySlice> keys;
  double cost_per_record;
};

double GetCostPerRecord(const v1::Plan& plan) {
  return plan::GetCostMicroseconds(plan) / plan.records_per_chunk();
}

bool IsServedWell(const StandalonePlan& standalone, const ckks::Parameters& parameters,
                  const std::vector<v1::KeySlice>& keys, Objective objective) {
  const auto plan = Compile(
      *standalone.circuit, parameters,
      {.available_keys = keys, .objective = objective, .record_count = standalone.record_count});
  return plan.ok() && GetCostPerRecord(*plan) <= kAcceptableSlowdown * standalone.cost_per_record;
}

// The circuits share one ring, and so can share keys.
absl::Status AddKeysForFixedSet(std::span<const Circuit> circuits,
                                const ckks::Parameters& parameters, Objective objective,
                                std::vector<v1::KeySlice>& keys) {
  std::vector<StandalonePlan> unserved;
  for (const Circuit& circuit : circuits) {
    // Only the keys of a sum over the batch depend on whether the batch size is known.
    for (uint64_t record_count = 0; record_count <= circuit.IsPerBatch(); ++record_count) {
      KL_ASSIGN_OR_RETURN(
          const v1::Plan plan,
          Compile(circuit, parameters, {.objective = objective, .record_count = record_count}));
      StandalonePlan standalone{&circuit, record_count, plan::GetRequiredKeys(plan),
                                GetCostPerRecord(plan)};
      if (keys.empty() || !IsServedWell(standalone, parameters, keys, objective)) {
        unserved.push_back(std::move(standalone));
      }
    }
  }
  // The circuit with the most key bytes chooses first, and the others adapt to its steps.
  std::stable_sort(unserved.begin(), unserved.end(), [&](const auto& left, const auto& right) {
    return plan::GetKeyBytes(parameters, left.keys) > plan::GetKeyBytes(parameters, right.keys);
  });
  for (const StandalonePlan& standalone : unserved) {
    std::vector<v1::KeySlice> extended = keys;
    const auto plan = Compile(
        *standalone.circuit, parameters,
        {.shared_keys = keys, .objective = objective, .record_count = standalone.record_count});
    if (plan.ok()) plan::MergeKeys(plan::GetRequiredKeys(*plan), extended);
    if (keys.empty() || IsServedWell(standalone, parameters, extended, objective)) {
      keys = std::move(extended);
    } else {
      plan::MergeKeys(standalone.keys, keys);
    }
  }
  return absl::OkStatus();
}

// Zero, and all other classes from the largest to the smallest.
std::vector<uint64_t> ListBatchClasses() {
  std::vector<uint64_t> classes = {0, plan::kUnboundedBatchClass};
  for (uint64_t count = plan::kLargestBatchClass; count >= plan::kSmallestBatchClass; count /= 2) {
    classes.push_back(count);
  }
  return classes;
}

// A batch size gets keys of its own only if the plans for the others are much slower on it.
absl::Status AddKeysForCatalog(const Circuit& circuit, const ckks::ParameterChoice& choice,
                               Objective objective, std::vector<v1::KeySlice>& keys) {
  CircuitCompiler free_compiler(circuit, choice, {.objective = objective});
  CircuitCompiler restricted_compiler(circuit, choice,
                                      {.available_keys = keys, .objective = objective});
  const bool has_keys = !keys.empty();
  std::vector<v1::Plan> selected;
  for (const uint64_t record_count : ListBatchClasses()) {
    KL_ASSIGN_OR_RETURN(v1::Plan best, free_compiler.CompilePlan(record_count));
    const double max_cost = kAcceptableSlowdown * EstimateJobMicroseconds(best, record_count);
    const auto is_acceptable = [&](const v1::Plan& plan) {
      return EstimateJobMicroseconds(plan, record_count) <= max_cost;
    };
    // A sum over the batch has other keys if the batch size is unknown.
    if (circuit.IsPerBatch() && record_count == plan::kUnboundedBatchClass) selected.clear();
    if (std::any_of(selected.begin(), selected.end(), is_acceptable)) continue;
    absl::StatusOr<v1::Plan> served;
    if (has_keys) served = restricted_compiler.CompilePlan(record_count);
    selected.push_back(served.ok() && is_acceptable(*served) ? *std::move(served)
                                                             : std::move(best));
    plan::MergeKeys(plan::GetRequiredKeys(selected.back()), keys);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<v1::KeySlice>> SelectKeys(std::span<const Circuit> circuits,
                                                     const ckks::ParameterChoice& choice,
                                                     std::span<const v1::KeySlice> existing_keys,
                                                     Objective objective) {
  std::vector<v1::KeySlice> keys(existing_keys.begin(), existing_keys.end());
  if (choice.GetFixed() && !choice.GetFixed()->IsCatalogPool()) {
    KL_RETURN_IF_ERROR(AddKeysForFixedSet(circuits, *choice.GetFixed(), objective, keys));
  } else {
    for (const Circuit& circuit : circuits) {
      KL_RETURN_IF_ERROR(AddKeysForCatalog(circuit, choice, objective, keys));
    }
  }
  std::erase_if(keys,
                [&](const v1::KeySlice& key) { return plan::ContainsKey(existing_keys, key); });
  return keys;
}

}  // namespace keylease::compiler
