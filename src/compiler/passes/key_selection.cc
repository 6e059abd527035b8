// SelectKeys of compiler.h: one keyset for all circuits of a tenant.
#include <algorithm>

#include "base/status.h"
#include "compiler/compiler.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Existing keys serve a circuit well if its plan takes at most this many times its best time.
constexpr double kAcceptableSlowdown = 1.25;

// A circuit's plan when it alone chooses its keys.
struct StandalonePlan {
  const Circuit* circuit;
  std::vector<v1::KeySlice> keys;
  double cost_per_record;
};

double GetCostPerRecord(const v1::Plan& plan) {
  return plan::GetCostMicroseconds(plan) / plan.records_per_chunk();
}

bool IsServedWell(const StandalonePlan& standalone, const ckks::ParameterChoice& choice,
                  const std::vector<v1::KeySlice>& keys, Objective objective) {
  const auto plan =
      Compile(*standalone.circuit, choice, {.available_keys = keys, .objective = objective});
  return plan.ok() && GetCostPerRecord(*plan) <= kAcceptableSlowdown * standalone.cost_per_record;
}

}  // namespace

absl::StatusOr<std::vector<v1::KeySlice>> SelectKeys(std::span<const Circuit> circuits,
                                                     const ckks::ParameterChoice& choice,
                                                     std::span<const v1::KeySlice> existing_keys,
                                                     Objective objective) {
  std::vector<v1::KeySlice> keys(existing_keys.begin(), existing_keys.end());
  std::vector<StandalonePlan> unserved;
  for (const Circuit& circuit : circuits) {
    KL_ASSIGN_OR_RETURN(const v1::Plan plan, Compile(circuit, choice, {.objective = objective}));
    StandalonePlan standalone{&circuit, plan::GetRequiredKeys(plan), GetCostPerRecord(plan)};
    if (keys.empty() || !IsServedWell(standalone, choice, keys, objective)) {
      unserved.push_back(std::move(standalone));
    }
  }
  // The circuit with the most key bytes chooses first, and the others adapt to its steps.
  std::stable_sort(unserved.begin(), unserved.end(), [&](const auto& left, const auto& right) {
    return plan::GetKeyBytes(choice, left.keys) > plan::GetKeyBytes(choice, right.keys);
  });
  for (const StandalonePlan& standalone : unserved) {
    std::vector<v1::KeySlice> extended = keys;
    const auto plan =
        Compile(*standalone.circuit, choice, {.shared_keys = keys, .objective = objective});
    if (plan.ok()) plan::MergeKeys(plan::GetRequiredKeys(*plan), extended);
    if (keys.empty() || IsServedWell(standalone, choice, extended, objective)) {
      keys = std::move(extended);
    } else {
      plan::MergeKeys(standalone.keys, keys);
    }
  }
  std::erase_if(keys,
                [&](const v1::KeySlice& key) { return plan::ContainsKey(existing_keys, key); });
  return keys;
}

}  // namespace keylease::compiler
