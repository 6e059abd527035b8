// Circuit + parameters + available keys -> plan. Deterministic, thread-safe and free of I/O.
#pragma once

#include <cmath>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/parameter_choice.h"
#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

enum class Objective {
  // The least compute time plus a charge for each key byte.
  kKeyAware,
  // The least compute time. For policies that lease whole keys; see
  // journal/decisions/rotation-schedules.md.
  kConventional,
};

// The baby-step/giant-step variants of a matrix product.
enum class TransformVariant {
  // One hoisted rotation and one key per diagonal.
  kHoisted,
  // Hoisted baby steps, and one key per giant step.
  kDoubleHoisted,
  // Hoisted baby steps, and one key for all giant steps.
  kHorner,
  // Only keys for powers of two.
  kPowerOfTwo,
  // One key for all baby steps and one for all giant steps.
  kTwoKey,
  // Baby and giant steps that a search selects for a few scattered diagonals.
  kSparse,
};

enum class KeyForm {
  // Each key has the digits and special primes that suit its level.
  kHybrid,
  // One digit per prime, as in SEAL. A key serves every lower level by a prefix of its bytes.
  kChain,
};

// How a tree ensemble lies in the slots.
enum class TreeLayout {
  // One record per slot.
  kColumns,
  // One leaf per lane.
  kGrid,
};

// How the inputs of jobs that each fill much of a ciphertext reach disjoint record indices.
enum class InputPlacement {
  // An input repeats its range and has one more prime, and a mask selects one repetition.
  kSelection,
  // One key switch per job, and one key per position. For parameters without a spare prime.
  kRotation,
  // The client selects an offset, which may overlap another job's.
  kClientOffset,
};

// The state of a search for a plan that merges jobs.
struct MergeSearch {
  uint64_t batch_class = 0;
  // Only the layouts that have taken at most this time for that class without merging are tried.
  double max_unmerged_cost_us = INFINITY;
  // Whether to try those too that the unmerged search has not reached.
  bool tries_new_layouts = false;
  // If positive, the values repeat after the records that have this many slots each.
  size_t record_period = 0;
  InputPlacement placement = InputPlacement::kSelection;
  // If above 1, the search is for a plan that merges up to this many jobs during dot products.
  size_t dot_product_job_count = 1;
  // If positive, that search tries no other ring.
  size_t ring_degree = 0;
};

// Fails once the caller wants the work to end, and from then on. Null never fails.
using InterruptionCheck = std::function<absl::Status()>;

struct CompileOptions {
  absl::Status CheckInterruption() const {
    return interruption_check ? interruption_check() : absl::OkStatus();
  }
  // Policies that lease whole keys need chain keys.
  bool UsesHybridKeys() const {
    return key_form == KeyForm::kHybrid && objective == Objective::kKeyAware;
  }

  // The tenant's keys, as from plan::GetManifestKeys. Without a value, the compiler chooses freely.
  std::optional<std::vector<v1::KeySlice>> available_keys;
  // Slices that the tenant's other circuits read. The objective does not charge for them again.
  std::vector<v1::KeySlice> shared_keys;
  Objective objective = Objective::kKeyAware;
  // The batch size for which to plan, or zero if it is unknown. Only its plan::GetBatchClass
  // matters, and every plan accepts any batch.
  uint64_t record_count = 0;
  // Of the new keys of a fixed parameter set. The pools of the catalog have only hybrid keys.
  KeyForm key_form = KeyForm::kHybrid;
  // Forces one variant. Gains: the comparison in journal/decisions/rotation-schedules.md. Off
  // because the compiler otherwise selects the cheapest per product. Set it only to measure a
  // variant.
  std::optional<TransformVariant> variant;
  // Forces one layout. Gains: the comparison in journal/decisions/tree-ensembles.md. Off because
  // the compiler otherwise selects the cheaper per batch size. Set it only to measure or test a
  // layout.
  std::optional<TreeLayout> tree_layout;
  // What a task may use on the worker with the most workspace. Parts shrink to fit it, and a batch
  // takes columns only if they fit.
  uint64_t max_task_bytes = UINT64_MAX;
  // Passes Circuit::has_private_weights on to the circuits that the compiler derives from one.
  bool has_private_weights = false;
  // Whether the plan may have merged plans. See Circuit::merge_jobs.
  bool merges_jobs = true;
  // Whether `auto` may select the real ring. Clear it only to measure or test the cyclotomic plan;
  // see journal/decisions/real-ring.md.
  bool allows_real_ring = true;
  // Whether trees that are not private may take the ordered grid. The compiler clears it for keys
  // that were selected without it; see journal/decisions/ordered-grid.md.
  bool allows_ordered_grid = true;
  // Only the compiler sets this, for the circuits that it derives from one.
  std::optional<MergeSearch> merge_search;
  // Likewise. The compilers of those circuits append each one that has a plan; see
  // Plan.rewrite_number. Null if no plan is compared with the written circuit.
  std::vector<const Circuit*>* rewritten_circuits = nullptr;
  // Likewise. All of those compilers add the work units that they use.
  uint64_t* total_work_units = nullptr;
  // Bounds the compile time to a few seconds; see journal/decisions/review-compiler-and-client.md.
  uint64_t max_work_units = 5'000'000'000;
  // Is called on the compiling thread. Its error is the result.
  InterruptionCheck interruption_check;
};

// Returns INVALID_CIRCUIT if the circuit is too long, too deep or cannot meet `max_error`, with the
// node and a parameter set that would do, if it takes more than `max_work_units`, or if its plan
// fails ComparePlanWithCircuit. Returns MISSING_KEY if `available_keys` do not suffice.
absl::StatusOr<v1::Plan> Compile(const Circuit& circuit, const ckks::ParameterChoice& choice,
                                 const CompileOptions& options = {});

// Returns the slices to generate in addition to `existing_keys`, so that every circuit compiles
// against the union, for every batch size. The circuits share keys where that pays. A returned
// slice may be a deeper version of an existing key. The result is empty if the existing keys serve
// all circuits well.
absl::StatusOr<std::vector<v1::KeySlice>> SelectKeys(
    std::span<const Circuit> circuits, const ckks::ParameterChoice& choice,
    std::span<const v1::KeySlice> existing_keys = {}, Objective objective = Objective::kKeyAware,
    KeyForm key_form = KeyForm::kHybrid, const InterruptionCheck& interruption_check = {});

// The search for a plan depends on the available keys, so further keys can leave a circuit without
// one. Returns the slices that `circuits` need in addition to `existing_keys`, however slow their
// plans are with those.
absl::StatusOr<std::vector<v1::KeySlice>> SelectMissingKeys(
    std::span<const Circuit> circuits, const ckks::ParameterChoice& choice,
    std::span<const v1::KeySlice> existing_keys, const InterruptionCheck& interruption_check = {});

}  // namespace keylease::compiler
