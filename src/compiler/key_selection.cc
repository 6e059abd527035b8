// SelectKeys of compiler.h: one keyset for all circuits of a tenant.
#include <algorithm>
#include <utility>

#include "base/status.h"
#include "compiler/circuit_compiler.h"
#include "compiler/functions/threshold_alignment.h"
#include "compiler/merging/input_merging.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Existing keys serve a circuit well if its plan takes at most this many times its best time.
constexpr double kAcceptableSlowdown = 1.25;
// Its keys are selected first. Its layout is dense, and one that the compiler tries for every
// class.
constexpr uint64_t kFirstBatchClass = 1024;

// A circuit's plan when it alone chooses its keys.
struct StandalonePlan {
  const Circuit* circuit;
  CompileOptions options;
  std::vector<v1::KeySlice> keys;
  // Infinite for an unknown batch size, which current clients do not request: any plan serves it.
  double cost_per_record;
  bool merges_jobs;
};

bool MergesJobs(const v1::Plan& plan) { return !plan.merged_plans().empty(); }

// The bytes of its inputs are a larger share of a merged job than of a lone one.
bool MergesAsCheaply(const v1::Plan& plan, const v1::Plan& best) {
  return MergesJobs(plan) && EstimateMergedJobMicroseconds(plan) <=
                                 kAcceptableSlowdown * EstimateMergedJobMicroseconds(best);
}

double GetCostPerRecord(const v1::Plan& plan) {
  return plan::GetCostMicroseconds(plan) / plan.records_per_chunk();
}

bool IsServedWell(const StandalonePlan& standalone, const ckks::Parameters& parameters,
                  const std::vector<v1::KeySlice>& keys) {
  CompileOptions options = standalone.options;
  options.available_keys = keys;
  const auto plan = Compile(*standalone.circuit, parameters, options);
  return plan.ok() && GetCostPerRecord(*plan) <= kAcceptableSlowdown * standalone.cost_per_record &&
         (MergesJobs(*plan) || !standalone.merges_jobs);
}

// Returns `error`, of one batch size, unless the circuit has a plan for an unknown size instead.
absl::Status CheckDefaultPlan(const Circuit& circuit, const ckks::ParameterChoice& choice,
                              CompileOptions options, const absl::Status& error) {
  if (!HasErrorCode(error, ErrorCode::kInvalidCircuit)) return error;
  options.record_count = 0;
  if (Compile(circuit, choice, options).ok()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(options.CheckInterruption());
  return error;
}

// The circuits share one ring, and so can share keys.
absl::Status AddKeysForFixedSet(std::span<const Circuit> circuits,
                                const ckks::Parameters& parameters, CompileOptions options,
                                std::vector<v1::KeySlice>& keys) {
  std::vector<StandalonePlan> unserved;
  for (const Circuit& circuit : circuits) {
    // The keys depend only on whether the batch size is known.
    for (const uint64_t record_count : {1, 0}) {
      // Chain keys serve both, unless the circuit sums over the batch.
      if (record_count == 0 && !options.UsesHybridKeys() && !circuit.IsPerBatch()) continue;
      options.record_count = record_count;
      const absl::StatusOr<v1::Plan> plan = Compile(circuit, parameters, options);
      if (!plan.ok()) {
        KL_RETURN_IF_ERROR(CheckDefaultPlan(circuit, parameters, options, plan.status()));
        continue;
      }
      StandalonePlan standalone{&circuit, options, plan::GetRequiredKeys(*plan),
                                record_count == 0 ? INFINITY : GetCostPerRecord(*plan),
                                MergesJobs(*plan)};
      if (keys.empty() || !IsServedWell(standalone, parameters, keys)) {
        unserved.push_back(std::move(standalone));
      }
    }
  }
  // The circuit with the most key bytes chooses first, and the others adapt to its steps.
  std::stable_sort(unserved.begin(), unserved.end(), [&](const auto& left, const auto& right) {
    return std::pair(left.options.record_count, plan::GetKeyBytes(parameters, left.keys)) >
           std::pair(right.options.record_count, plan::GetKeyBytes(parameters, right.keys));
  });
  for (const StandalonePlan& standalone : unserved) {
    if (standalone.options.record_count == 0 && IsServedWell(standalone, parameters, keys))
      continue;
    std::vector<v1::KeySlice> extended = keys;
    options = standalone.options;
    options.shared_keys = keys;
    const auto plan = Compile(*standalone.circuit, parameters, options);
    if (plan.ok()) plan::MergeKeys(plan::GetRequiredKeys(*plan), extended);
    if (keys.empty() || IsServedWell(standalone, parameters, extended)) {
      keys = std::move(extended);
    } else {
      plan::MergeKeys(standalone.keys, keys);
    }
  }
  return absl::OkStatus();
}

// kFirstBatchClass, the others from the largest to the smallest, and zero.
std::vector<uint64_t> ListBatchClasses() {
  std::vector<uint64_t> classes = {kFirstBatchClass, plan::kUnboundedBatchClass};
  for (uint64_t count = plan::kLargestBatchClass; count >= plan::kSmallestBatchClass; count /= 2) {
    if (count != kFirstBatchClass) classes.push_back(count);
  }
  classes.push_back(0);
  return classes;
}

// These tell the sets of bootstrap keys apart. A network can take either.
std::vector<v1::KeySlice> ListRaisedKeys(std::span<const v1::KeySlice> keys) {
  std::vector<v1::KeySlice> raised_keys;
  std::ranges::copy_if(keys, std::back_inserter(raised_keys), [](const v1::KeySlice& key) {
    return key.role() == v1::KEY_ROLE_FROM_SPARSE;
  });
  return raised_keys;
}

// A batch size gets keys of its own only if the plans for the others are much slower on it.
absl::Status AddKeysForCatalog(const Circuit& circuit, const ckks::ParameterChoice& choice,
                               CompileOptions options, std::vector<v1::KeySlice>& keys) {
  options.shared_keys = ListRaisedKeys(keys);
  CircuitCompiler free_compiler(circuit, choice, options);
  CompileOptions restricted_options = options;
  restricted_options.available_keys = keys;
  CircuitCompiler restricted_compiler(circuit, choice, std::move(restricted_options));
  const bool has_keys = !keys.empty();
  std::vector<v1::Plan> selected;
  std::vector<std::pair<uint64_t, absl::StatusOr<v1::Plan>>> free_plans;
  for (const uint64_t record_count : ListBatchClasses()) {
    free_plans.emplace_back(record_count, free_compiler.CompilePlan(record_count));
  }
  // The keys of a merging plan also serve an unmerged one, but not the reverse.
  std::ranges::stable_partition(
      free_plans, [](const auto& entry) { return entry.second.ok() && MergesJobs(*entry.second); });
  for (auto& entry : free_plans) {
    const uint64_t record_count = entry.first;
    absl::StatusOr<v1::Plan>& best = entry.second;
    if (!best.ok()) {
      KL_RETURN_IF_ERROR(CheckDefaultPlan(circuit, choice, options, best.status()));
      continue;
    }
    const double max_cost = kAcceptableSlowdown * EstimateJobMicroseconds(*best, record_count);
    const auto is_acceptable = [&](const v1::Plan& plan) {
      return EstimateJobMicroseconds(plan, record_count) <= max_cost &&
             (!MergesJobs(*best) || MergesAsCheaply(plan, *best));
    };
    // A sum over the batch has other keys if the batch size is unknown.
    if (circuit.IsPerBatch() && record_count == 0) selected.clear();
    if (std::any_of(selected.begin(), selected.end(), is_acceptable)) continue;
    absl::StatusOr<v1::Plan> served;
    if (has_keys) served = restricted_compiler.CompilePlan(record_count);
    // Keys that were accepted for an unmerged plan may also give one that merges.
    const bool is_served =
        served.ok() && (is_acceptable(*served) || (MergesJobs(*served) && !MergesJobs(*best) &&
                                                   EstimateJobMicroseconds(*served, record_count) <=
                                                       kMaxLoneCostRatio * max_cost));
    selected.push_back(is_served ? *std::move(served) : *std::move(best));
    plan::MergeKeys(plan::GetRequiredKeys(selected.back()), keys);
  }
  return absl::OkStatus();
}

// A circuit that adds a second set of bootstrap keys goes first instead, so that the others share
// it.
absl::Status AddKeysForCircuits(std::span<const Circuit> circuits,
                                const ckks::ParameterChoice& choice, const CompileOptions& options,
                                std::vector<v1::KeySlice>& keys) {
  const std::vector<v1::KeySlice> existing_keys = keys;
  for (const Circuit& circuit : circuits) {
    const size_t raised_count = ListRaisedKeys(keys).size();
    KL_RETURN_IF_ERROR(AddKeysForCatalog(circuit, choice, options, keys));
    if (raised_count == ListRaisedKeys(existing_keys).size() ||
        raised_count == ListRaisedKeys(keys).size()) {
      continue;
    }
    keys = existing_keys;
    KL_RETURN_IF_ERROR(AddKeysForCatalog(circuit, choice, options, keys));
    for (const Circuit& other : circuits) {
      if (&other != &circuit) KL_RETURN_IF_ERROR(AddKeysForCatalog(other, choice, options, keys));
    }
    break;
  }
  return absl::OkStatus();
}

// The compiler does not try every layout for every batch size, and its search depends on the keys.
// So keys that run one plan of a circuit may give it none for another batch size.
// Adds the keys of the first such class, and returns whether there was one.
bool AddKeysForUnservedClass(const Circuit& circuit, const ckks::ParameterChoice& choice,
                             CompileOptions options, std::vector<v1::KeySlice>& keys) {
  options.shared_keys = ListRaisedKeys(keys);
  CompileOptions restricted_options = options;
  restricted_options.available_keys = keys;
  CircuitCompiler restricted_compiler(circuit, choice, std::move(restricted_options));
  for (const uint64_t record_count : ListBatchClasses()) {
    const absl::Status status = restricted_compiler.CompilePlan(record_count).status();
    if (!HasErrorCode(status, ErrorCode::kMissingKey)) continue;
    const auto plan = CircuitCompiler(circuit, choice, options).CompilePlan(record_count);
    if (!plan.ok()) continue;
    const std::vector<v1::KeySlice> required = plan::GetRequiredKeys(*plan);
    const auto is_selected = [&](const v1::KeySlice& key) { return plan::ContainsKey(keys, key); };
    if (std::ranges::all_of(required, is_selected)) continue;
    plan::MergeKeys(required, keys);
    return true;
  }
  return false;
}

// Adds to `keys` until they serve every class of every circuit, and returns those that
// `existing_keys` lack.
absl::StatusOr<std::vector<v1::KeySlice>> CompleteKeys(std::span<const Circuit> circuits,
                                                       const ckks::ParameterChoice& choice,
                                                       const CompileOptions& options,
                                                       std::span<const v1::KeySlice> existing_keys,
                                                       std::vector<v1::KeySlice> keys) {
  for (bool has_added_keys = true; std::exchange(has_added_keys, false);) {
    for (const Circuit& circuit : circuits) {
      has_added_keys |= AddKeysForUnservedClass(circuit, choice, options, keys);
      KL_RETURN_IF_ERROR(options.CheckInterruption());
    }
  }
  std::erase_if(keys,
                [&](const v1::KeySlice& key) { return plan::ContainsKey(existing_keys, key); });
  return keys;
}

absl::StatusOr<std::vector<Circuit>> AlignCircuits(std::span<const Circuit> circuits,
                                                   const InterruptionCheck& interruption_check) {
  std::vector<Circuit> aligned_circuits;
  for (const Circuit& circuit : circuits) {
    KL_ASSIGN_OR_RETURN(AlignedCircuit aligned,
                        AlignThresholds(circuit, {.interruption_check = interruption_check}));
    aligned_circuits.push_back(std::move(aligned.circuit));
  }
  return aligned_circuits;
}

}  // namespace

absl::StatusOr<std::vector<v1::KeySlice>> SelectKeys(std::span<const Circuit> circuits,
                                                     const ckks::ParameterChoice& choice,
                                                     std::span<const v1::KeySlice> existing_keys,
                                                     Objective objective, KeyForm key_form,
                                                     const InterruptionCheck& interruption_check) {
  KL_ASSIGN_OR_RETURN(const std::vector<Circuit> aligned,
                      AlignCircuits(circuits, interruption_check));
  std::vector<v1::KeySlice> keys(existing_keys.begin(), existing_keys.end());
  CompileOptions options{.objective = objective, .interruption_check = interruption_check};
  if (choice.GetFixed() && !choice.GetFixed()->IsCatalogPool()) {
    options.key_form = key_form;
    KL_RETURN_IF_ERROR(AddKeysForFixedSet(aligned, *choice.GetFixed(), options, keys));
  } else {
    KL_RETURN_IF_ERROR(AddKeysForCircuits(aligned, choice, options, keys));
  }
  return CompleteKeys(aligned, choice, options, existing_keys, std::move(keys));
}

absl::StatusOr<std::vector<v1::KeySlice>> SelectMissingKeys(
    std::span<const Circuit> circuits, const ckks::ParameterChoice& choice,
    std::span<const v1::KeySlice> existing_keys, const InterruptionCheck& interruption_check) {
  const CompileOptions options{.objective = Objective::kKeyAware,
                               .interruption_check = interruption_check};
  KL_ASSIGN_OR_RETURN(const std::vector<Circuit> aligned,
                      AlignCircuits(circuits, interruption_check));
  return CompleteKeys(aligned, choice, options, existing_keys,
                      {existing_keys.begin(), existing_keys.end()});
}

}  // namespace keylease::compiler
