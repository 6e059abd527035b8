#include "scheduler/task_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "plan/task_memory.h"
#include "scheduler/pool.h"
#include "scheduler/task_cost.h"
#include "tenancy/object_names.h"

namespace keylease::scheduler {
namespace {

bool ContainsGroup(const GroupIndexes& groups, uint32_t group_index) {
  return std::find(groups.begin(), groups.end(), group_index) != groups.end();
}

uint64_t GetWorkspaceBytes(const BoundPlan& plan, const GroupIndexes& groups,
                           uint32_t chunk_count) {
  std::vector<uint32_t> stages;
  for (const uint32_t index : groups) {
    stages.insert(stages.end(), plan.groups[index].stages.begin(), plan.groups[index].stages.end());
  }
  return plan::GetTaskMemory(*plan.source, stages, chunk_count).GetMinBytes();
}

void AddIntermediates(const Job& job, const Part& part, const GroupIndexes& groups,
                      const TaskLocator& locate_task, v1::Task& task) {
  std::map<uint64_t, std::set<uint32_t>> values_by_task;
  for (const uint32_t group_index : groups) {
    for (const GroupInput& input : job.plan->groups[group_index].inputs) {
      if (ContainsGroup(groups, input.producer_group)) continue;
      if (input.producer_group >= part.first_group) {
        values_by_task[part.runs[input.producer_group].task_id].insert(input.value);
        continue;
      }
      for (uint32_t index = 0; index < job.GetInputPartCount(); ++index) {
        values_by_task[job.parts[index].runs[input.producer_group].task_id].insert(input.value);
      }
    }
  }
  for (const auto& [task_id, values] : values_by_task) {
    v1::IntermediateSource& source = *task.add_intermediates();
    source.set_task_id(task_id);
    *source.mutable_peer() = locate_task(task_id);
    source.mutable_values()->Add(values.begin(), values.end());
  }
}

void AddKeptValues(const BoundPlan& plan, const GroupIndexes& groups, v1::Task& task) {
  std::set<uint32_t> values;
  for (uint32_t consumer = groups.front() + 1; consumer < plan.groups.size(); ++consumer) {
    if (ContainsGroup(groups, consumer)) continue;
    for (const GroupInput& input : plan.groups[consumer].inputs) {
      if (ContainsGroup(groups, input.producer_group)) values.insert(input.value);
    }
  }
  task.mutable_kept_values()->Add(values.begin(), values.end());
}

}  // namespace

bool AreInputsReady(const Job& job, const Part& part, uint32_t group_index,
                    const GroupIndexes& planned_groups) {
  const StageGroup& group = job.plan->groups[group_index];
  if (group.is_per_batch && job.finished_part_count < job.GetInputPartCount()) return false;
  return std::all_of(group.inputs.begin(), group.inputs.end(), [&](const GroupInput& input) {
    return input.producer_group < part.first_group ||
           part.runs[input.producer_group].state == GroupRun::State::kDone ||
           ContainsGroup(planned_groups, input.producer_group);
  });
}

bool CanJoinBatch(const Job& job, const Part& part) {
  return job.is_mergeable && !part.is_split && part.failures.AllowsMerging();
}

double GetValueReadSeconds(const Job& job, const Part& part, const GroupIndexes& groups) {
  double read_s = 0;
  for (const uint32_t group_index : groups) {
    for (const GroupInput& input : job.plan->groups[group_index].inputs) {
      if (ContainsGroup(groups, input.producer_group)) continue;
      const uint32_t source_count =
          input.producer_group < part.first_group ? job.GetInputPartCount() : 1;
      read_s += source_count * GetReadSeconds(job.plan->source->values(input.value).wire_bytes() *
                                              part.chunk_count);
    }
  }
  return read_s;
}

ReadyTask MakeReadyTask(const Job& job, uint32_t part_index, uint32_t group_index) {
  const Part& part = job.parts[part_index];
  uint64_t& workspace_bytes =
      job.plan->working_sets[group_index]->workspace_bytes[part.chunk_count];
  if (workspace_bytes == 0) {
    workspace_bytes = GetWorkspaceBytes(*job.plan, {group_index}, part.chunk_count);
  }
  const bool is_mergeable = group_index == 0 && CanJoinBatch(job, part);
  return {part.rank,
          job.number,
          part_index,
          group_index,
          job.start_time,
          workspace_bytes,
          part.is_promoted,
          is_mergeable,
          is_mergeable ? job.batch_share : 0,
          static_cast<float>(GetBulkSeconds(job.plan->groups[group_index], part.chunk_count)),
          part.chunk_count};
}

GroupIndexes ExtendGroups(const Job& job, const ReadyTask& ready, const Worker& worker) {
  const Part& part = job.parts[ready.part_index];
  GroupIndexes groups = {ready.group_index};
  uint64_t key_bytes = job.plan->working_sets[ready.group_index]->key_bytes;
  for (uint32_t index = ready.group_index + 1; index < part.end_group; ++index) {
    const WorkingSet& working_set = *job.plan->working_sets[index];
    if (part.runs[index].state == GroupRun::State::kWaiting &&
        key_bytes + working_set.key_bytes <= worker.budgets.key_bytes &&
        Pool::GetMissingBytes(worker, working_set) == 0 &&
        AreInputsReady(job, part, index, groups)) {
      groups.push_back(index);
      key_bytes += working_set.key_bytes;
    }
  }
  const uint64_t limit_bytes = std::max(worker.budgets.task_workspace_bytes, ready.workspace_bytes);
  while (groups.size() > 1 &&
         GetWorkspaceBytes(*job.plan, groups, part.chunk_count) > limit_bytes) {
    groups.pop_back();
  }
  return groups;
}

void DescribeTask(const Job& job, uint32_t part_index, const GroupIndexes& groups, uint64_t epoch,
                  const TaskLocator& locate_task, v1::Task& task) {
  const BoundPlan& plan = *job.plan;
  const Part& part = job.parts[part_index];
  const uint32_t input_index = part_index < job.GetInputPartCount() ? part_index : 0;
  const v1::ObjectReference& input = job.record->inputs(input_index);
  *task.mutable_header() = job.record->header();
  *task.mutable_plan() = plan.plan_reference;
  *task.mutable_manifest() = plan.manifest_reference;
  task.set_part_index(input_index);
  task.set_lease_mode(plan.working_sets[groups.front()]->lease_mode);
  task.set_rank(part.rank);
  for (const uint32_t group_index : groups) {
    const StageGroup& group = plan.groups[group_index];
    task.mutable_stages()->Add(group.stages.begin(), group.stages.end());
    if (group.reads_input) *task.mutable_input() = input;
  }
  AddIntermediates(job, part, groups, locate_task, task);
  AddKeptValues(plan, groups, task);
  if (groups.back() + 1 == plan.groups.size()) {
    const std::string& job_id = task.header().job_id();
    const std::string prefix =
        IsHeldInput(input.name())
            ? GetHeldResultPrefix(job.GetTenant(), job_id, job.record->admission_number())
            : GetResultPrefix(job.GetTenant(), job_id) + std::to_string(input_index);
    task.set_result_name(fmt::format("{}-{}-{}", prefix, epoch, task.task_id()));
  }
}

}  // namespace keylease::scheduler
