// The keys that a benchmark tenant uploads, and the budgets that follow from them.
#pragma once

#include <span>
#include <vector>

#include "bench/workload/workload.h"
#include "compiler/compiler.h"
#include "keylease/v1/scenario.pb.h"

namespace keylease::bench {

using Keyset = std::vector<v1::KeySlice>;

inline constexpr size_t kKeysetRotationCount = 60;

// The set that gives a scenario its record counts, whole keys and latency limit: `full` for `auto`.
ckks::Parameters GetReferenceParameters(const ckks::ParameterChoice& parameters);

// Returns the keys of `slices`, the chain keys on all limbs, with relinearization and further
// rotations added up to kKeysetRotationCount.
Keyset MakeWholeKeyset(const ckks::Parameters& parameters, const Keyset& slices);

// Returns a whole keyset for the plans with the least compute. If those need more than
// kKeysetRotationCount rotations together, the earlier circuits get theirs first. Fails under
// `auto`, which has no whole keys.
absl::StatusOr<Keyset> SelectConventionalKeyset(const ckks::ParameterChoice& choice,
                                                std::span<const compiler::Circuit> circuits);

// The slices that a tenant selects for the circuits that all tenants share, and then adds for its
// own. `circuits` were parsed from `tenant`. The process remembers the results, which take seconds.
absl::StatusOr<Keyset> SelectTenantKeys(const ckks::ParameterChoice& parameters,
                                        std::span<const compiler::Circuit> circuits,
                                        const WorkloadTenant& tenant);

// Resolves the scenario's `budget` to bytes per worker. `circuits` has one entry per tenant. Only
// `key_demand_factor` needs `tenants`, from which those were parsed.
absl::StatusOr<uint64_t> ComputeKeyBudget(
    const v1::Scenario& scenario, const ckks::ParameterChoice& parameters,
    const std::vector<std::vector<compiler::Circuit>>& circuits,
    std::span<const WorkloadTenant> tenants = {});

}  // namespace keylease::bench
