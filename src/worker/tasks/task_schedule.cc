#include "worker/tasks/task_schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/byte_size.h"
#include "base/digest.h"
#include "ckks/evaluator/operation_figures.h"
#include "plan/basis.h"
#include "plan/check/linear_check.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/step_memory.h"
#include "plan/task_memory.h"

namespace keylease::worker {
namespace {

// Ways to run a task, from the fastest to the one with the least workspace.
enum class Strategy {
  kCacheConstants,
  kCacheRepeatedConstants,
  kEncodePerOperation,
  kSplitHoistedOperations,
  kUseOneThread
};

// Each step copies the values that enter it, so short stages are joined up to this estimated time.
constexpr double kMinStepCostUs = 1000;
// A task holds less step scratch space than this for itself, which saves the bookkeeping.
constexpr uint64_t kMinSharedStepBytes = uint64_t{1} << 20;
// Relative to two runs, which detect a flip with certainty and can share their steps.
constexpr double kMaxSegmentedCost = 0.9;
// A check for the whole task has about this cost, so below it no build would pay.
constexpr double kWholeCheckCost = 0.6;

template <typename Indexes>
bool AreBelow(const Indexes& indexes, int limit) {
  return std::all_of(indexes.begin(), indexes.end(),
                     [limit](uint32_t index) { return index < static_cast<uint32_t>(limit); });
}

absl::Status ValidateTask(const v1::Task& task, const LoadedPlan& loaded) {
  const v1::Plan& plan = loaded.GetMessage();
  if (task.header().plan_digest() != loaded.GetDigest()) {
    return MakeError(ErrorCode::kPlanMismatch, "the job was encrypted for another plan");
  }
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(plan, task.header().record_count()));
  const auto& stages = task.stages();
  const auto has_known_values = [&plan](const v1::IntermediateSource& source) {
    return AreBelow(source.values(), plan.values_size());
  };
  const bool is_valid =
      !stages.empty() && AreBelow(stages, plan.stages_size()) &&
      std::adjacent_find(stages.begin(), stages.end(), std::greater_equal<>()) == stages.end() &&
      (*stages.rbegin() + 1 == static_cast<uint32_t>(plan.stages_size())) !=
          task.result_name().empty() &&
      task.part_index() < plan::GetPartCount(plan, task.header().record_count()) &&
      AreBelow(task.kept_values(), plan.values_size()) &&
      std::all_of(task.intermediates().begin(), task.intermediates().end(), has_known_values);
  if (is_valid) return absl::OkStatus();
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("the stages, values, part_index or result_name of task {} do not match its plan",
                  task.task_id()));
}

class ScheduleBuilder {
 public:
  ScheduleBuilder(const v1::Task& task, const Program& program, const WorkerOptions& options)
      : task_(task),
        program_(program),
        plan_(program.plan->GetMessage()),
        options_(options),
        step_memory_(program.plan->GetParameters(), plan_) {}

  absl::StatusOr<TaskSchedule> Build() {
    KL_RETURN_IF_ERROR(SelectKeys(options_.key_budget_bytes));
    schedule_.primes = FindPrimes();
    if (!plan_.stages(task_.stages(0)).is_per_batch()) {
      schedule_.chunk_count =
          plan::GetPartChunkCount(plan_, task_.header().record_count(), task_.part_index());
    }
    memory_ = plan::GetTaskMemory(plan_, task_.stages(), schedule_.chunk_count);
    memory_.input_part_bytes = task_.input().size();
    return TryStrategies() ? std::move(schedule_) : BuildOversized();
  }

  absl::StatusOr<TaskSchedule> BuildMerged(size_t member_count) {
    KL_RETURN_IF_ERROR(SelectKeys(options_.key_budget_bytes));
    schedule_.primes = FindPrimes();
    memory_ =
        plan::GetMergedTaskMemory(program_.input_plan->GetMessage(), plan_).GetTotal(member_count);
    if (schedule_.is_streamed || !TryStrategies()) {
      return MakeError(ErrorCode::kExceedsBudget,
                       fmt::format("a merged task of {} jobs exceeds the worker's budgets for keys "
                                   "or workspace",
                                   member_count));
    }
    std::vector<Step>& steps = schedule_.steps;
    if (steps.front().is_per_batch) steps.emplace(steps.begin());
    steps.front().kind = Step::Kind::kMerge;
    steps.push_back({.kind = Step::Kind::kSplit});
    return std::move(schedule_);
  }

 private:
  // Finishes the schedule with the fastest strategy that fits the workspace, if any does.
  bool TryStrategies() {
    schedule_.output_bytes = memory_.output_bytes;
    const uint64_t budget = options_.task_workspace_bytes;
    const uint64_t limit_bytes =
        plan::GetWorkspaceLimit(SumResidentBytes(schedule_.keys), budget,
                                schedule_.is_streamed ? 0 : options_.max_task_workspace_bytes);
    for (const Strategy strategy : {Strategy::kCacheConstants, Strategy::kCacheRepeatedConstants,
                                    Strategy::kEncodePerOperation,
                                    Strategy::kSplitHoistedOperations, Strategy::kUseOneThread}) {
      const uint64_t needed_bytes = ApplyStrategy(strategy);
      // A bulk task would keep the borrowed memory from short ones for too long.
      const bool may_borrow = GetRunSeconds() < plan::kMinBulkSeconds &&
                              plan::BorrowsForConstants(cached_bytes_, limit_bytes);
      const uint64_t max_bytes = may_borrow ? limit_bytes : budget;
      if (needed_bytes > max_bytes) continue;
      if (strategy == Strategy::kCacheConstants &&
          plan::CachesOnlyRepeatedConstants(GetChunkSeconds(), needed_bytes, budget)) {
        continue;
      }
      FinishSchedule(max_bytes - needed_bytes, budget - std::min(needed_bytes, budget));
      if (!schedule_.is_streamed) SeparateStepScratch();
      return true;
    }
    return false;
  }

  double GetChunkSeconds() const {
    double cost_us = 0;
    for (const uint32_t stage : task_.stages()) cost_us += plan_.stages(stage).cost_us();
    return cost_us / 1e6;
  }

  double GetRunSeconds() const {
    return (GetChunkSeconds() + uncached_bytes_ * plan::kEncodingSecondsPerByte) *
           std::max(schedule_.chunk_count, 1U);
  }

  // For a task that exceeds the workspace under every strategy. Requires that the leanest one was
  // applied last.
  absl::StatusOr<TaskSchedule> BuildOversized() {
    const uint64_t budget = options_.task_workspace_bytes;
    const uint64_t min_bytes = schedule_.scratch_bytes + schedule_.output_bytes;
    const uint64_t lendable_bytes = options_.max_task_workspace_bytes - budget;
    const auto get_limit = [&](uint64_t key_bytes) {
      return budget + lendable_bytes - std::min(key_bytes, lendable_bytes);
    };
    uint64_t stage_key_bytes = 0;
    for (const uint32_t stage : task_.stages()) {
      KL_ASSIGN_OR_RETURN(const auto keys, program_.keyset->FindStageKeys(plan_.stages(stage)));
      stage_key_bytes = std::max(stage_key_bytes, SumResidentBytes(keys));
    }
    const uint64_t limit_bytes = get_limit(stage_key_bytes);
    if (min_bytes > limit_bytes) {
      return MakeError(
          ErrorCode::kExceedsBudget,
          fmt::format("the job needs {} of workspace, but a worker has at most {} for one task; "
                      "submit fewer records or raise --workspace-budget",
                      FormatByteSize(min_bytes), FormatByteSize(limit_bytes)));
    }
    // Taking the whole workspace makes the task run alone, so it may as well use all threads,
    // unless their memory would displace its keys.
    const uint64_t parallel_bytes = ApplyStrategy(Strategy::kSplitHoistedOperations);
    const bool is_parallel = parallel_bytes <= get_limit(SumResidentBytes(schedule_.keys));
    const uint64_t needed_bytes =
        (is_parallel ? parallel_bytes : min_bytes) + program_.excess_bytes;
    schedule_.borrowed_bytes = std::min(needed_bytes, limit_bytes) - budget;
    KL_RETURN_IF_ERROR(SelectKeys(options_.key_budget_bytes - schedule_.borrowed_bytes));
    ApplyStrategy(is_parallel ? Strategy::kSplitHoistedOperations : Strategy::kUseOneThread);
    schedule_.has_oversized_outputs = schedule_.output_bytes > budget;
    schedule_.output_bytes = std::min(schedule_.output_bytes, budget);
    schedule_.scratch_bytes = budget - schedule_.output_bytes;
    FinishSchedule(0, 0);
    schedule_.limb_bytes = 0;
    return std::move(schedule_);
  }

  // Uses `spare_bytes` for an oversized program and to retain the input. `unborrowed_bytes` of them
  // may also serve to run more chunks together.
  void FinishSchedule(uint64_t spare_bytes, uint64_t unborrowed_bytes) {
    schedule_.run_s = GetRunSeconds();
    const uint64_t program_bytes = std::min(program_.excess_bytes, spare_bytes);
    schedule_.scratch_bytes += program_bytes;
    spare_bytes -= program_bytes;
    schedule_.retains_input = memory_.input_part_bytes <= spare_bytes / 4;
    if (schedule_.retains_input) {
      schedule_.scratch_bytes += memory_.input_part_bytes;
      spare_bytes -= memory_.input_part_bytes;
    }
    spare_bytes = std::min(spare_bytes, unborrowed_bytes);
    if (schedule_.chunk_count > 0 && !TryScheduleSegments(spare_bytes)) {
      schedule_.is_streamed ? RepeatStepsPerPass(spare_bytes) : ShareSteps(spare_bytes);
    }
    // The input's second copy can take the place of one chunk's step.
    schedule_.limb_bytes = schedule_.shared_chunk_count * step_bytes_ -
                           std::min(step_bytes_, memory_.input_part_bytes);
    if (schedule_.segments && schedule_.segments->relative_cost <= kWholeCheckCost) return;
    // A build reads every key and constant again.
    if (options_.uses_linear_checks && program_.plan->AllowsLinearCheck() &&
        !schedule_.is_streamed && schedule_.caches_all_constants) {
      DescribeCheck();
    }
  }

  // Returns whether a segmented run pays with the checks that fit in `spare_bytes`.
  bool TryScheduleSegments(uint64_t spare_bytes) {
    if (!options_.uses_linear_checks || !program_.plan->AllowsLinearCheck() ||
        schedule_.is_streamed || !plan::SuitsSegmentedRun(plan_, task_.stages())) {
      return false;
    }
    // The second copies of the inputs and outputs.
    const uint64_t copy_bytes = memory_.value_bytes + memory_.output_bytes;
    plan::SegmentedTask task{.chunk_count = schedule_.chunk_count,
                             .thread_count = schedule_.thread_count,
                             .kept_values = task_.kept_values(),
                             .cached_constant_stages = schedule_.cached_constant_stages,
                             // The rest is left to other tasks.
                             .max_held_bytes = spare_bytes / 2};
    for (const Step& step : schedule_.steps) task.calls.emplace_back(step.stages);
    plan::SegmentSchedule segments =
        plan::ScheduleSegments(program_.plan->GetParameters(), plan_, task);
    // The first of two runs of a group copies what the second consumes. During a build, a step's
    // results are live beside the values that have entered it.
    const uint64_t step_bytes =
        std::max(step_bytes_ + GetMaxValueBytes(), 2 * live_bytes_ + segments.build_bytes);
    const uint64_t added_bytes = segments.held_bytes + copy_bytes + step_bytes - step_bytes_;
    if (segments.relative_cost > kMaxSegmentedCost || added_bytes > spare_bytes) return false;
    schedule_.scratch_bytes += added_bytes;
    step_bytes_ = step_bytes;
    schedule_.segments = std::move(segments);
    return true;
  }

  // Between two steps a task holds only its live values, or two copies of its input.
  void SeparateStepScratch() {
    const uint64_t held_bytes = std::max(live_bytes_ + GetSplitBytes(), memory_.input_part_bytes);
    if (step_bytes_ < held_bytes + kMinSharedStepBytes) return;
    schedule_.step_demand = {reinterpret_cast<uintptr_t>(program_.plan.get()),
                             schedule_.shared_chunk_count, step_bytes_ - held_bytes};
    const uint64_t shared_bytes = schedule_.shared_chunk_count * (step_bytes_ - held_bytes);
    schedule_.scratch_bytes -= shared_bytes;
    schedule_.limb_bytes -= shared_bytes;
  }

  // The values that a merged task keeps for the split of its result.
  uint64_t GetSplitBytes() const {
    uint64_t byte_count = 0;
    if (!plan_.has_merging()) return 0;
    for (const v1::PlanOutput* block : plan::ListBlocks(plan_.outputs())) {
      byte_count += plan_.values(block->split().source_value()).memory_bytes();
    }
    return byte_count;
  }

  uint64_t GetMaxValueBytes() const {
    uint64_t byte_count = 0;
    for (const v1::PlanValue& value : plan_.values())
      byte_count = std::max(byte_count, value.memory_bytes());
    return byte_count;
  }

  void DescribeCheck() {
    std::set<uint32_t> read_values;
    for (const v1::IntermediateSource& source : task_.intermediates()) {
      read_values.insert(source.values().begin(), source.values().end());
    }
    std::string description =
        fmt::format("{} read {} keep {}", program_.plan->GetDigest(), fmt::join(read_values, ","),
                    fmt::join(task_.kept_values(), ","));
    for (const Step& step : schedule_.steps) {
      fmt::format_to(std::back_inserter(description), " step {}", fmt::join(step.stages, ","));
    }
    for (const KeyRequirement& key : schedule_.keys) description += key.GetDigest();
    schedule_.check_id = ComputeDigest(description);

    // The second copy of one input, or of a mask, the limbs of one output, and unpacked weights.
    const uint64_t value_bytes = GetMaxValueBytes();
    const uint64_t limb_bytes = program_.plan->GetParameters().GetRingDegree() * sizeof(uint64_t);
    schedule_.check_scratch_bytes =
        2 * value_bytes + schedule_.thread_count * plan::kMaxUnpackedLimbCount * limb_bytes;
    // GetMergedTaskMemory includes the other copies, which exist for one member at a time.
    if (!plan_.has_merging()) {
      schedule_.check_scratch_bytes += memory_.value_bytes + memory_.output_bytes;
    }
  }

  // Most of the spare memory is left to other tasks and to constants.
  void ShareSteps(uint64_t spare_bytes) {
    schedule_.shared_chunk_count =
        std::min<uint64_t>(std::min(schedule_.chunk_count, options_.max_shared_chunk_count),
                           1 + spare_bytes / 4 / std::max<uint64_t>(step_bytes_, 1));
    schedule_.scratch_bytes += (schedule_.shared_chunk_count - 1) * step_bytes_;
  }

  // Each pass fetches the keys again, so it takes as many chunks as fit.
  void RepeatStepsPerPass(uint64_t spare_bytes) {
    const uint32_t chunk_count = schedule_.chunk_count;
    const uint32_t pass_chunk_count =
        std::min<uint64_t>(chunk_count, 1 + spare_bytes / std::max<uint64_t>(live_bytes_, 1));
    schedule_.scratch_bytes += (pass_chunk_count - 1) * live_bytes_;
    const std::vector<Step> steps = std::exchange(schedule_.steps, {});
    const auto batch_steps = steps.begin() + schedule_.chunk_step_count;
    for (uint32_t first_chunk = 0; first_chunk < chunk_count; first_chunk += pass_chunk_count) {
      for (auto step = steps.begin(); step != batch_steps; ++step) {
        Step& copy = schedule_.steps.emplace_back(*step);
        copy.first_chunk = first_chunk;
        copy.end_chunk = std::min(chunk_count, first_chunk + pass_chunk_count);
      }
    }
    schedule_.chunk_step_count = schedule_.steps.size();
    schedule_.steps.insert(schedule_.steps.end(), batch_steps, steps.end());
  }

  ckks::PrimeSet FindPrimes() const {
    const ckks::Parameters& parameters = program_.plan->GetParameters();
    ckks::PrimeSet primes;
    for (const v1::PlanValue& value : plan_.values()) {
      primes = primes | plan::GetBasis(parameters, value).GetPrimes();
    }
    for (const KeyRequirement& key : schedule_.keys) {
      const v1::KeySlice& slice = key.key->entry.slice();
      primes =
          primes | (slice.has_shape() ? ckks::PrimeSet::FromMask(slice.shape().special_primes())
                                      : parameters.GetChainBasis(1, true).special);
    }
    return primes;
  }

  absl::Status SelectKeys(uint64_t budget_bytes) {
    schedule_.is_streamed = false;
    const bool has_slices = task_.lease_mode() == v1::LEASE_MODE_SLICES;
    if (task_.lease_mode() != v1::LEASE_MODE_STREAMED) {
      KL_RETURN_IF_ERROR(FindStageKeys(/*takes_whole_keys=*/!has_slices));
      if (task_.lease_mode() == v1::LEASE_MODE_WHOLE_KEYSET) {
        for (const KeyRequirement& key :
             program_.keyset->ListKeys(program_.plan->GetParameters().GetDigest())) {
          MergeRequirement(key, schedule_.keys);
        }
      }
      if (SumResidentBytes(schedule_.keys) <= budget_bytes) return absl::OkStatus();
    }
    schedule_.is_streamed = true;
    KL_RETURN_IF_ERROR(FindStageKeys(/*takes_whole_keys=*/false));
    for (int position = 0; position < task_.stages_size(); ++position) {
      const uint64_t key_bytes = SumResidentBytes(stage_keys_[position]);
      if (key_bytes <= budget_bytes) continue;
      return MakeError(
          ErrorCode::kExceedsBudget,
          fmt::format("node '{}' reads {} of keys in one operation, but a worker's key budget is "
                      "{}; use smaller parameters or raise --key-budget",
                      plan_.stages(task_.stages(position)).name(), FormatByteSize(key_bytes),
                      FormatByteSize(budget_bytes)));
    }
    return absl::OkStatus();
  }

  absl::Status FindStageKeys(bool takes_whole_keys) {
    stage_keys_.clear();
    schedule_.keys.clear();
    for (const uint32_t stage : task_.stages()) {
      KL_ASSIGN_OR_RETURN(stage_keys_.emplace_back(),
                          program_.keyset->FindStageKeys(plan_.stages(stage)));
      for (KeyRequirement& key : stage_keys_.back()) {
        if (takes_whole_keys) key = key.GetWholeKey();
        MergeRequirement(key, schedule_.keys);
      }
    }
    return absl::OkStatus();
  }

  // Returns the workspace that the task then needs for one chunk at a time.
  uint64_t ApplyStrategy(Strategy strategy) {
    schedule_.thread_count = strategy == Strategy::kUseOneThread
                                 ? 1
                                 : options_.GetTaskThreadCount(program_.plan->GetParameters());
    GroupStages(strategy);
    live_bytes_ = MarkDeadValues();
    step_bytes_ = 0;
    uncached_bytes_ = 0;
    cached_bytes_ = 0;
    // Stages with equal constants, such as those of two bootstraps, share one set.
    std::set<std::string_view> cached_sets;
    schedule_.cached_constant_stages.clear();
    schedule_.caches_all_constants = strategy == Strategy::kCacheConstants;
    std::map<std::string_view, uint32_t> use_counts;
    if (strategy == Strategy::kCacheRepeatedConstants) {
      for (const uint32_t index : task_.stages()) {
        ++use_counts[program_.plan->GetConstantSetDigest(index)];
      }
    }
    for (const Step& step : schedule_.steps) {
      uint64_t step_bytes = CountStepBytes(step) + CountHelperBytes(step);
      for (const uint32_t index : step.stages) {
        const v1::Stage& stage = plan_.stages(index);
        const std::string& digest = program_.plan->GetConstantSetDigest(index);
        if (schedule_.caches_all_constants || use_counts[digest] > 1) {
          schedule_.cached_constant_stages.push_back(index);
          if (cached_sets.insert(digest).second) {
            cached_bytes_ += stage.constant_bytes();
          }
        } else {
          step_bytes += stage.constant_bytes();
          uncached_bytes_ += stage.constant_bytes();
        }
      }
      step_bytes_ = std::max(step_bytes_, step_bytes);
    }
    schedule_.scratch_bytes = memory_.GetScratchBytes(step_bytes_);
    return schedule_.scratch_bytes + schedule_.output_bytes + cached_bytes_;
  }

  // The values and the scratch space of one chunk and one thread.
  uint64_t CountStepBytes(const Step& step) const {
    const uint64_t stated_bytes = plan::GetStepBytes(plan_, step.stages);
    const std::optional<uint64_t> execution_bytes = CountExecutionBytes(step);
    // The scheduler counts the stated figures of bulk tasks.
    if (!execution_bytes || GetChunkSeconds() >= plan::kMinBulkSeconds) return stated_bytes;
    return std::min(stated_bytes, step.entry_bytes + *execution_bytes + GetSplitBytes());
  }

  std::optional<uint64_t> CountExecutionBytes(const Step& step) const {
    if (!IsMergeStep(step)) return step_memory_.GetExecutionBytes(step.stages);
    // One position runs at a time.
    uint64_t peak_bytes = 0;
    for (const v1::Merging::Position& position : plan_.merging().positions()) {
      if (position.stages().empty()) continue;
      const auto bytes = step_memory_.GetExecutionBytes(absl::MakeConstSpan(position.stages()));
      if (!bytes) return std::nullopt;
      peak_bytes = std::max(peak_bytes, *bytes);
    }
    return peak_bytes;
  }

  // Its inputs exist for one member at a time, and GetMergedTaskMemory includes them.
  bool IsMergeStep(const Step& step) const { return plan_.has_merging() && !step.is_per_batch; }

  // The scratch space of the threads besides the one that Stage.workspace_bytes includes.
  uint64_t CountHelperBytes(const Step& step) const {
    const ckks::Parameters& parameters = program_.plan->GetParameters();
    if (schedule_.thread_count == 1) return 0;
    const auto count_bytes = [&](const auto& shape) -> uint64_t {
      return ckks::GetWorkspaceBytes(parameters, shape, step.keys.size(), schedule_.thread_count) -
             ckks::GetWorkspaceBytes(parameters, shape, step.keys.size());
    };
    uint64_t byte_count = count_bytes(size_t{0});
    for (const KeyRequirement& key : step.keys) {
      const v1::KeySlice& slice = key.key->entry.slice();
      byte_count =
          std::max(byte_count, slice.has_shape() ? count_bytes(ckks::GetKeyShape(parameters, slice))
                                                 : count_bytes(size_t{key.limb_count}));
    }
    return byte_count;
  }

  void GroupStages(Strategy strategy) {
    std::vector<Step>& steps = schedule_.steps;
    steps.clear();
    schedule_.chunk_step_count = 0;
    for (int position = 0; position < task_.stages_size(); ++position) {
      const v1::Stage& stage = plan_.stages(task_.stages(position));
      if (steps.empty() || !CanJoinStep(steps.back(), position, strategy)) {
        steps.push_back({.is_per_batch = stage.is_per_batch()});
        if (!stage.is_per_batch()) ++schedule_.chunk_step_count;
      }
      Step& step = steps.back();
      step.stages.push_back(task_.stages(position));
      step.cost_us += stage.cost_us();
      for (const KeyRequirement& key : stage_keys_[position]) MergeRequirement(key, step.keys);
    }
  }

  bool CanJoinStep(const Step& step, int position, Strategy strategy) const {
    const v1::Stage& stage = plan_.stages(task_.stages(position));
    if (plan_.has_merging() && !stage.is_per_batch()) return true;
    if (strategy >= Strategy::kSplitHoistedOperations ||
        step.is_per_batch != stage.is_per_batch() ||
        step.stages.back() + 1 != task_.stages(position)) {
      return false;
    }
    // Half the budget is left for the next step, whose keys arrive while this one computes.
    if (schedule_.is_streamed &&
        SumResidentBytes(step.keys) + SumResidentBytes(stage_keys_[position]) >
            options_.key_budget_bytes / 2) {
      return false;
    }
    return stage.split_cost_us() > 0 ||
           (strategy == Strategy::kCacheConstants && step.cost_us < kMinStepCostUs);
  }

  // Returns the most bytes of one chunk that are live between two steps.
  uint64_t MarkDeadValues() {
    std::vector<bool> is_read_later(plan_.values_size());
    uint64_t live_bytes = 0;
    uint64_t peak_bytes = 0;
    for (auto step = schedule_.steps.rbegin(); step != schedule_.steps.rend(); ++step) {
      for (auto stage = step->stages.rbegin(); stage != step->stages.rend(); ++stage) {
        for (const uint32_t value : plan_.stages(*stage).output_values()) {
          if (is_read_later[value]) {
            live_bytes -= plan_.values(value).memory_bytes();
          } else {
            step->dead_values.push_back(value);
          }
        }
        for (const uint32_t value : plan_.stages(*stage).input_values()) {
          if (is_read_later[value]) continue;
          is_read_later[value] = true;
          live_bytes += plan_.values(value).memory_bytes();
          step->dead_values.push_back(value);
        }
      }
      step->entry_bytes = IsMergeStep(*step) ? 0 : live_bytes;
      peak_bytes = std::max(peak_bytes, step->entry_bytes);
    }
    return peak_bytes;
  }

  const v1::Task& task_;
  const Program& program_;
  const v1::Plan& plan_;
  const WorkerOptions& options_;
  const plan::StepMemory step_memory_;
  plan::TaskMemory memory_;
  // By position in the task's stages.
  std::vector<std::vector<KeyRequirement>> stage_keys_;
  // Of one chunk: between two steps, and during a step.
  uint64_t live_bytes_ = 0;
  uint64_t step_bytes_ = 0;
  // The constants that are leased, and those that are encoded for every chunk.
  uint64_t cached_bytes_ = 0;
  uint64_t uncached_bytes_ = 0;
  TaskSchedule schedule_;
};

}  // namespace

absl::StatusOr<TaskSchedule> ScheduleTask(const v1::Task& task, const Program& program,
                                          const WorkerOptions& options) {
  KL_RETURN_IF_ERROR(ValidateTask(task, *program.plan));
  return ScheduleBuilder(task, program, options).Build();
}

absl::StatusOr<TaskSchedule> ScheduleMergedTask(const v1::Task& task, const Program& program,
                                                size_t member_count, const WorkerOptions& options) {
  KL_RETURN_IF_ERROR(ValidateTask(task, *program.input_plan));
  v1::Task merged_task;
  merged_task.set_lease_mode(task.lease_mode());
  for (int index = 0; index < program.plan->GetMessage().stages_size(); ++index) {
    merged_task.add_stages(index);
  }
  return ScheduleBuilder(merged_task, program, options).BuildMerged(member_count);
}

}  // namespace keylease::worker
