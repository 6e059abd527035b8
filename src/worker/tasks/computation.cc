#include "worker/tasks/computation.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "worker/tasks/task_execution.h"

namespace keylease::worker {
namespace {

// Reads each leased slice of `step_keys` once.
bool AreKeysIntact(const Computation& computation) {
  const TaskSchedule& schedule = computation.schedule;
  // By key digest, the deepest requirement.
  std::map<std::string_view, std::pair<const ckks::ResidentKey*, const KeyRequirement*>> keys;
  for (size_t step = 0; step < computation.step_keys.size(); ++step) {
    for (size_t index = 0; index < computation.step_keys[step].size(); ++index) {
      const KeyRequirement& requirement = schedule.steps[step].keys[index];
      auto& [key, deepest] = keys[requirement.GetDigest()];
      key = computation.step_keys[step][index].get();
      if (!deepest || deepest->limb_count < requirement.limb_count) deepest = &requirement;
    }
  }
  return std::ranges::all_of(keys, [&](const auto& entry) {
    const auto& [key, requirement] = entry.second;
    v1::KeySlice slice = requirement->key->entry.slice();
    slice.set_limb_count(requirement->limb_count);
    const v1::GenerationIdentity& identity = computation.request->header().identity();
    const absl::StatusOr<ckks::BoundKey> bound =
        schedule.is_lease_expanded ? key->BindExpanded(identity, entry.first, slice)
                                   : key->Bind(identity, entry.first, slice);
    return bound.ok() && bound->IsIntact();
  });
}

// Drops the cached constants that have changed in memory.
bool AreConstantsIntact(const Computation& computation) {
  bool are_intact = true;
  // The stages of all bootstraps share their sets.
  std::set<const ConstantSet*> read_sets;
  for (const auto& [stage, constants] : computation.scratch_lease->constants) {
    if (read_sets.insert(&*constants.set).second) constants.set->DropCorruptPlaintexts();
    are_intact = are_intact && constants.set->GetCorruptionCount() == constants.corruption_count;
  }
  return are_intact;
}

// Repairs the tables that have changed in memory.
bool AreTablesIntact(const Computation& computation) {
  return computation.program.context->VerifyTables(computation.schedule.primes) ==
         computation.table_repair_count;
}

// Takes the outputs of a run whose steps have all succeeded.
absl::Status FinishRun(Computation& computation) {
  const std::unique_ptr<Execution> execution = std::move(computation.execution);
  const bool has_failed_check = execution->HasFailedCheck();
  const LoadedPlan& plan = *computation.program.plan;
  if (computation.is_second_run || !computation.runs_twice) {
    const bool verifies_all =
        computation.is_second_run || computation.IsRunSegmented() || has_failed_check;
    if (!computation.program.IsPlanIntact()) return MakeCorruptionError("plan");
    if (verifies_all && !AreConstantsIntact(computation)) return MakeCorruptionError("constant");
    // Both encodings of a mask read the same tables.
    if ((verifies_all || plan.HasMask()) && !AreTablesIntact(computation)) {
      return MakeCorruptionError("table");
    }
  }
  if (has_failed_check) return MakeCorruptionError("computation");
  std::optional<TaskOutputs> outputs = execution->TakeOutputs();
  if (!outputs) return MakeCorruptionError("computation");
  computation.outputs = *std::move(outputs);
  return absl::OkStatus();
}

}  // namespace

// Both must hold the same expansions and constants, because each verifies only its own. Constants
// that are not cached must take each run's own encoding path.
bool Computation::CanShareStep(const Computation& other) const {
  return program.plan == other.program.plan && program.keyset == other.program.keyset &&
         schedule.is_lease_expanded == other.schedule.is_lease_expanded &&
         schedule.caches_all_constants == other.schedule.caches_all_constants &&
         (schedule.caches_all_constants ||
          (is_second_run == other.is_second_run &&
           schedule.cached_constant_stages == other.schedule.cached_constant_stages)) &&
         !recorder && !builder && !other.recorder && !other.builder && !IsRunSegmented() &&
         !other.IsRunSegmented() && CanContinue() && other.CanContinue() &&
         schedule.steps[next_step_index].kind == Step::Kind::kStages &&
         schedule.steps[next_step_index].stages ==
             other.schedule.steps[other.next_step_index].stages;
}

void Computation::SelectProtection(bool is_on_probation, Runtime& runtime) {
  if (schedule.segments && !check && !recorder) segment_seed = runtime.GenerateRandom();
  runs_twice = !(check || segment_seed) || is_on_probation;
}

void Computation::StartSecondRun() {
  is_second_run = true;
  next_step_index = 0;
  step_keys.clear();
  inputs = {};
}

// A streamed task has given up the keys of its earlier steps.
bool Computation::HasUnconfirmedError() const {
  return !status.ok() && !HasErrorCode(status, ErrorCode::kDataLoss) && !is_second_run &&
         !is_cancelled && !schedule.is_streamed;
}

void Computation::SetMemberInputs(std::vector<VerifiedPart> parts) {
  for (size_t index = 0; index < parts.size(); ++index) {
    for (plan::MemberTable& table : member_tables) {
      table.members[index].input_digest = parts[index].checksum;
    }
    members[index].input = std::move(parts[index]);
  }
}

void Computation::RestartRun() {
  execution = nullptr;
  recorder = nullptr;
  runs_twice = true;
  status = absl::OkStatus();
  next_step_index = 0;
  step_keys.clear();
}

void Computation::AdvanceBuild() {
  check = builder->Advance();
  if (check) builder = nullptr;
}

absl::StatusOr<std::vector<plan::ChunkInputs>> Computation::PrepareStep(
    const ckks::ParallelFor& parallel_for) {
  if (execution) return execution->PrepareStep();
  if (!is_second_run) table_repair_count = program.context->GetRepairCount();
  RunOptions options{
      .constants = &scratch_lease->constants,
      .is_cancelled = &is_cancelled,
      .parallel_for = schedule.thread_count > 1 ? parallel_for : nullptr,
      .encoding_path = is_second_run ? ckks::EncodingPath::kNegated : ckks::EncodingPath::kDirect,
      .recorder = recorder.get(),
      .check = IsRunChecked() ? check.get() : nullptr,
      .segment_seed = IsRunSegmented() ? segment_seed : std::nullopt};
  if (!members.empty()) {
    const size_t table_index = is_second_run ? 1 : 0;
    execution = std::make_unique<MergedExecution>(
        *request, program, schedule, std::move(options),
        MergedInputs{members, member_tables[table_index], member_tables[1 - table_index]});
    return execution->PrepareStep();
  }
  auto task_execution =
      std::make_unique<TaskExecution>(*request, program, schedule, std::move(options));
  KL_RETURN_IF_ERROR(task_execution->SetInputs(std::exchange(inputs, {}),
                                               std::exchange(second_intermediates, {})));
  execution = std::move(task_execution);
  return execution->PrepareStep();
}

void Computation::FinishStep(const absl::Status& step_status, std::span<plan::ValueMap> results) {
  status = step_status.ok() ? execution->FinishStep(results) : step_status;
  // No input can cause this code in a step.
  if (HasErrorCode(status, ErrorCode::kDataLoss) && !IsCorruptionError(status)) {
    status = MakeCorruptionError("encoding");
  }
  const bool is_step_finished = next_step_index != execution->GetStepIndex();
  next_step_index = execution->GetStepIndex();
  const bool is_last_key_use = IsComputed() || (schedule.is_streamed && is_step_finished);
  if (IsComputed()) status = FinishRun(*this);
  if (((is_second_run || IsRunSegmented()) && is_last_key_use) || IsCorruptionError(status)) {
    has_corrupt_key = !AreKeysIntact(*this);
  }
}

void Computation::DiagnoseFailure() {
  if (status.ok()) return;
  if (IsCorruptionError(status)) {
    // A corrupt table can fail a run before that has verified it.
    AreTablesIntact(*this);
    return;
  }
  if (HasErrorCode(status, ErrorCode::kDataLoss)) return;
  if (!program.IsPlanIntact()) {
    status = MakeCorruptionError("plan");
  } else if (is_second_run && !is_cancelled && !has_corrupt_key) {
    // The first run did not have this error.
    status = MakeCorruptionError("computation");
  }
}

absl::Status PrepareMergedComputation(Computation& computation, const plan::MergeLayout& layout,
                                      const WorkerOptions& options, std::string_view random_seed) {
  Program& program = computation.program;
  const LoadedPlan* const merged_plan = program.plan->FindMergedPlan(layout.merged_plan_index);
  if (merged_plan == nullptr || layout.position_indexes.size() != computation.members.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("merged plan {} with {} positions does not suit {} members",
                                 layout.merged_plan_index, layout.position_indexes.size(),
                                 computation.members.size()));
  }
  for (plan::MemberTable& table : computation.member_tables) {
    table = {layout.merged_plan_index};
    for (size_t index = 0; index < computation.members.size(); ++index) {
      const v1::Task& member = *computation.members[index].request;
      table.members.push_back({.header = member.header(),
                               .position_index = layout.position_indexes[index],
                               .padding_seed = fmt::format("{} {}", random_seed, index)});
    }
  }
  program.input_plan = program.plan;
  program.plan = {program.input_plan, merged_plan};
  KL_ASSIGN_OR_RETURN(
      computation.schedule,
      ScheduleMergedTask(*computation.request, program, computation.members.size(), options));
  return absl::OkStatus();
}

}  // namespace keylease::worker
