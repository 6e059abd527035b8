#include "bench/driver/keyset.h"

#include <algorithm>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <numeric>

#include "base/status.h"
#include "ckks/keys/resident_key.h"
#include "client/keys/key_generator.h"
#include "client/parallel.h"
#include "plan/plan.h"

namespace keylease::bench {
namespace {

bool IsWholeRotation(const v1::KeySlice& key) {
  return key.role() == v1::KEY_ROLE_ROTATION && !key.has_shape();
}

size_t CountRotations(const Keyset& keys) { return std::ranges::count_if(keys, IsWholeRotation); }

// Merges `candidates` into `keys` on all limbs, in order, until `keys` has `max_rotation_count`.
void AddWholeKeys(const ckks::Parameters& parameters, const Keyset& candidates, Keyset& keys,
                  size_t max_rotation_count = SIZE_MAX) {
  for (v1::KeySlice key : candidates) {
    if (IsWholeRotation(key) && CountRotations(keys) >= max_rotation_count) continue;
    if (!key.has_shape()) key.set_limb_count(parameters.GetMaxLimbCount());
    plan::MergeKey(key, keys);
  }
}

// Returns the bytes of all slices that the tenant's key-aware plans read, or with
// `largest_plan_only` those of the plan that reads the most.
absl::StatusOr<uint64_t> ComputeSliceBytes(const ckks::ParameterChoice& parameters,
                                           std::vector<compiler::Circuit> circuits,
                                           bool largest_plan_only) {
  // Keys that only save time by merging must not enlarge a scenario's budget.
  for (compiler::Circuit& circuit : circuits) circuit.merge_jobs = false;
  KL_ASSIGN_OR_RETURN(const Keyset slices, compiler::SelectKeys(circuits, parameters));
  if (!largest_plan_only) return plan::GetKeyBytes(parameters, slices);
  uint64_t largest_bytes = 0;
  for (const compiler::Circuit& circuit : circuits) {
    KL_ASSIGN_OR_RETURN(
        const v1::Plan plan,
        compiler::Compile(circuit, parameters, {.available_keys = slices, .record_count = 1}));
    largest_bytes =
        std::max(largest_bytes, plan::GetKeyBytes(parameters, plan::GetRequiredKeys(plan)));
  }
  return largest_bytes;
}

// Calls `compute` once per `id`. Concurrent callers wait for that call.
absl::StatusOr<Keyset> MemoizeKeyset(const std::string& id,
                                     const std::function<absl::StatusOr<Keyset>()>& compute) {
  static std::mutex mutex;
  static auto& results = *new std::map<std::string, std::shared_future<absl::StatusOr<Keyset>>>;
  std::unique_lock lock(mutex);
  std::shared_future<absl::StatusOr<Keyset>>& entry = results[id];
  if (!entry.valid()) entry = std::async(std::launch::deferred, compute);
  const std::shared_future<absl::StatusOr<Keyset>> result = entry;
  lock.unlock();
  return result.get();
}

// `existing_keys`, and the further keys that `circuits` need.
absl::StatusOr<Keyset> ExtendKeyset(const ckks::ParameterChoice& parameters,
                                    const std::vector<compiler::Circuit>& circuits,
                                    const Keyset& existing_keys) {
  std::string id = parameters.GetName();
  for (const compiler::Circuit& circuit : circuits) id += circuit.digest;
  for (const v1::KeySlice& key : existing_keys) id += key.SerializeAsString();
  return MemoizeKeyset(id, [&]() -> absl::StatusOr<Keyset> {
    KL_ASSIGN_OR_RETURN(Keyset keys, compiler::SelectKeys(circuits, parameters, existing_keys));
    plan::MergeKeys(existing_keys, keys);
    return keys;
  });
}

// The seeded size of the keys that the tenant's jobs read if they do not merge.
absl::StatusOr<uint64_t> ComputeDemandBytes(const ckks::ParameterChoice& parameters,
                                            const std::vector<compiler::Circuit>& circuits,
                                            const WorkloadTenant& tenant) {
  KL_ASSIGN_OR_RETURN(const Keyset slices, SelectTenantKeys(parameters, circuits, tenant));
  Keyset read_keys;
  for (size_t index = 0; index < circuits.size(); ++index) {
    const WorkloadCircuit& circuit = tenant.circuits[index];
    std::set<uint64_t> batch_classes;
    for (const uint32_t count : circuit.mix_record_counts) {
      batch_classes.insert(plan::GetBatchClass(count));
    }
    for (const uint32_t count : circuit.event_record_counts) {
      if (count > 0) batch_classes.insert(plan::GetBatchClass(count));
    }
    for (const uint64_t batch_class : batch_classes) {
      KL_ASSIGN_OR_RETURN(v1::Plan plan, compiler::Compile(circuits[index], parameters,
                                                           {.available_keys = slices,
                                                            .record_count = batch_class}));
      plan.clear_merged_plans();
      plan::MergeKeys(plan::GetRequiredKeys(plan), read_keys);
    }
  }
  uint64_t byte_count = 0;
  for (const v1::KeySlice& key : read_keys) {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, parameters.GetKeyRing(key));
    byte_count += ckks::GetResidentKeyBytes(ring, key, ckks::KeyStorage::kSeeded);
  }
  return byte_count;
}

}  // namespace

ckks::Parameters GetReferenceParameters(const ckks::ParameterChoice& parameters) {
  return parameters.GetFixed() != nullptr ? *parameters.GetFixed()
                                          : *ckks::Parameters::FromName("full");
}

Keyset MakeWholeKeyset(const ckks::Parameters& parameters, const Keyset& slices) {
  Keyset keys;
  AddWholeKeys(parameters, slices, keys);
  std::vector<int64_t> steps(kKeysetRotationCount);
  std::iota(steps.begin(), steps.end(), 1);
  AddWholeKeys(parameters, client::ListWholeKeys(parameters, steps), keys, kKeysetRotationCount);
  return keys;
}

absl::StatusOr<Keyset> SelectConventionalKeyset(const ckks::ParameterChoice& choice,
                                                std::span<const compiler::Circuit> circuits) {
  if (choice.GetFixed() == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a policy that leases whole keys needs a fixed parameter set instead of auto");
  }
  const ckks::Parameters& parameters = *choice.GetFixed();
  constexpr auto kConventional = compiler::Objective::kConventional;
  Keyset keys;
  for (size_t conventional_count = circuits.size();; --conventional_count) {
    keys.clear();
    KL_ASSIGN_OR_RETURN(
        const Keyset preferred,
        compiler::SelectKeys(circuits.first(conventional_count), parameters, {}, kConventional));
    AddWholeKeys(parameters, preferred, keys);
    KL_ASSIGN_OR_RETURN(
        const Keyset required,
        compiler::SelectKeys(circuits.subspan(conventional_count), parameters, keys,
                             compiler::Objective::kKeyAware, compiler::KeyForm::kChain));
    AddWholeKeys(parameters, required, keys);
    if (CountRotations(keys) <= kKeysetRotationCount || conventional_count == 0) break;
  }
  KL_ASSIGN_OR_RETURN(const Keyset useful,
                      compiler::SelectKeys(circuits, parameters, keys, kConventional));
  AddWholeKeys(parameters, useful, keys, kKeysetRotationCount);
  return MakeWholeKeyset(parameters, keys);
}

absl::StatusOr<Keyset> SelectTenantKeys(const ckks::ParameterChoice& parameters,
                                        std::span<const compiler::Circuit> circuits,
                                        const WorkloadTenant& tenant) {
  std::vector<compiler::Circuit> shared_circuits;
  std::vector<compiler::Circuit> own_circuits;
  for (size_t index = 0; index < circuits.size(); ++index) {
    (tenant.circuits[index].is_shared ? shared_circuits : own_circuits).push_back(circuits[index]);
  }
  KL_ASSIGN_OR_RETURN(const Keyset shared_keys, ExtendKeyset(parameters, shared_circuits, {}));
  return ExtendKeyset(parameters, own_circuits, shared_keys);
}

absl::StatusOr<uint64_t> ComputeKeyBudget(
    const v1::Scenario& scenario, const ckks::ParameterChoice& parameters,
    const std::vector<std::vector<compiler::Circuit>>& circuits,
    std::span<const WorkloadTenant> tenants) {
  if (scenario.has_key_budget_bytes()) return scenario.key_budget_bytes();
  if (scenario.has_key_budget_whole_keys()) {
    const ckks::Parameters reference = GetReferenceParameters(parameters);
    return scenario.key_budget_whole_keys() * ckks::GetResidentKeyBytes(reference,
                                                                        reference.GetMaxLimbCount(),
                                                                        ckks::KeyStorage::kWords);
  }
  std::vector<uint64_t> bytes(circuits.size());
  KL_RETURN_IF_ERROR(client::RunInParallel(circuits.size(), 0, [&](size_t tenant) -> absl::Status {
    KL_ASSIGN_OR_RETURN(bytes[tenant],
                        scenario.has_key_demand_factor() && !tenants.empty()
                            ? ComputeDemandBytes(parameters, circuits[tenant], tenants[tenant])
                            : ComputeSliceBytes(parameters, circuits[tenant],
                                                scenario.has_key_budget_job_fraction()));
    return absl::OkStatus();
  }));
  if (scenario.has_key_budget_job_fraction()) {
    return scenario.key_budget_job_fraction() * *std::min_element(bytes.begin(), bytes.end());
  }
  const double pool_fraction = scenario.has_key_demand_factor()
                                   ? 1 / scenario.key_demand_factor()
                                   : scenario.key_budget_pool_fraction();
  return pool_fraction * std::reduce(bytes.begin(), bytes.end()) / scenario.worker_count();
}

}  // namespace keylease::bench
