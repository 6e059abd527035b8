#include "scheduler/job_runner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/plan.h"
#include "scheduler/task_builder.h"
#include "scheduler/task_cost.h"
#include "scheduler/task_feedback.h"

namespace keylease::scheduler {
namespace {

constexpr size_t kMaxTraceCount = 32;
// See RunningTask::overdue_time.
constexpr std::chrono::milliseconds kMaxOvertakenDuration{100};

uint32_t GetBatchShare(const v1::Plan& plan, uint64_t record_count) {
  const v1::Plan& largest = *plan.merged_plans().rbegin();
  const double share =
      std::max(1.0 * plan::GetRangeWidth(plan, record_count) / plan::GetRecordCapacity(largest),
               1.0 / std::max(1U, largest.merging().max_member_count()));
  return std::ceil(share * kFullBatchShare);
}

// Adds the task's trace to its job and its worker.
void RecordTrace(const Attempt& attempt, const v1::TaskTrace& reported_trace) {
  Job& job = *attempt.job;
  attempt.worker->compute_us += reported_trace.compute_us();
  ++attempt.worker->finished_task_count;
  attempt.worker->checked_task_count += reported_trace.ran_once() ? 1 : 0;
  job.completion.compute_us += reported_trace.compute_us();
  if (job.completion.traces.size() >= kMaxTraceCount) return;
  v1::TaskTrace& trace = job.completion.traces.emplace_back(reported_trace);
  trace.set_worker(attempt.worker->name);
  trace.set_part_index(attempt.part_index < job.GetInputPartCount() ? attempt.part_index : 0);
  trace.set_dispatch_us(ToSeconds(attempt.dispatch_time - job.start_time) * 1e6);
  trace.clear_stages();
  for (const uint32_t group : attempt.groups) {
    const std::vector<uint32_t>& stages = job.plan->groups[group].stages;
    trace.mutable_stages()->Add(stages.begin(), stages.end());
  }
}

}  // namespace

JobRunner::JobRunner(Pool& pool, FairQueue& fair_queue, uint64_t epoch)
    : pool_(pool), fair_queue_(fair_queue), epoch_(epoch) {}

Job* JobRunner::OpenJob(std::shared_ptr<const v1::JobRecord> record, const v1::Plan& plan) {
  const v1::JobHeader& header = record->header();
  if (FindJob(header.identity().tenant(), header.job_id()) != nullptr) return nullptr;
  Job* const job = &jobs_[next_job_number_];
  job->number = next_job_number_++;
  job->completion = {.tenant = header.identity().tenant(), .job_id = header.job_id()};
  jobs_by_id_[{job->completion.tenant, job->completion.job_id}] = job;
  job->record = std::move(record);
  job->flow = &fair_queue_.GetFlow(header, plan);
  fair_queue_.OpenJob(*job->flow);
  return job;
}

Job* JobRunner::FindJob(const std::string& tenant, const std::string& job_id) const {
  const auto found = jobs_by_id_.find({tenant, job_id});
  return found == jobs_by_id_.end() ? nullptr : found->second;
}

Job* JobRunner::FindJob(uint64_t job_number) {
  const auto found = jobs_.find(job_number);
  return found == jobs_.end() ? nullptr : &found->second;
}

void JobRunner::StartJob(Job& job, BoundPlan& plan, TimePoint now) {
  job.plan = &plan;
  job.start_time = now;
  ++plan.open_job_count;
  const uint32_t chunk_group_count =
      std::count_if(plan.groups.begin(), plan.groups.end(),
                    [](const StageGroup& group) { return !group.is_per_batch; });
  const v1::JobHeader& header = job.record->header();
  const uint64_t record_count = header.record_count();
  job.is_mergeable =
      plan.merge_rules && !header.merge_key().empty() && plan.merge_rules->CanMerge(header);
  if (job.is_mergeable) job.batch_share = GetBatchShare(*plan.source, record_count);
  for (uint32_t index = 0; index < job.GetInputPartCount(); ++index) {
    AddPart(job, 0, chunk_group_count, plan::GetPartChunkCount(*plan.source, record_count, index),
            now);
  }
  if (chunk_group_count < plan.groups.size()) {
    AddPart(job, chunk_group_count, plan.groups.size(), 1, now);
  }
  job.completion.results.resize(job.HasBatchPart() ? 1 : job.GetInputPartCount());
  for (uint32_t index = 0; index < job.GetInputPartCount(); ++index) QueueReadyGroups(job, index);
}

JobCompletion JobRunner::CloseJob(Job& job) {
  for (uint32_t index = 0; index < job.parts.size(); ++index) {
    StopPart(job, index);
    ReturnWork(job, job.parts[index], /*was_served=*/false);
  }
  if (job.plan != nullptr) --job.plan->open_job_count;
  fair_queue_.CloseJob(*job.flow);
  jobs_by_id_.erase({job.completion.tenant, job.completion.job_id});
  JobCompletion completion = std::move(job.completion);
  const bool has_all_results = !job.parts.empty() && job.finished_part_count == job.parts.size();
  if (!has_all_results) {
    for (const v1::ObjectReference& result : std::exchange(completion.results, {})) {
      completion.has_losing_attempts |= !result.name().empty();
    }
  }
  jobs_.erase(jobs_.find(job.number));
  return completion;
}

void JobRunner::CompleteJob(Job& job, absl::Status status) {
  job.completion.status = std::move(status);
  completions_.push_back(CloseJob(job));
}

void JobRunner::Dispatch(ReadyTask ready, Worker& worker, TimePoint now) {
  Job& job = jobs_.at(ready.job_number);
  const Part& part = job.parts[ready.part_index];
  WorkingSet& working_set = *job.plan->working_sets[ready.group_index];
  Unqueue(job, ready);
  const uint64_t task_id = pool_.AllocateOperationId();
  Attempt attempt{.job = &job,
                  .part_index = ready.part_index,
                  .groups = ExtendGroups(job, ready, worker),
                  .worker = &worker,
                  .operation_id = task_id,
                  .rank = part.rank,
                  .dispatch_time = now,
                  .is_load = Pool::GetMissingBytes(worker, working_set) > 0};
  for (const uint32_t group : attempt.groups) {
    const WorkingSet& group_set = *job.plan->working_sets[group];
    attempt.compute_s += group_set.chunk_s * part.chunk_count * worker.slowdown;
    if (attempt.is_load || group_set.sample_count == 0) {
      attempt.setup_s += GetReadSeconds(job.record->plan().size()) +
                         pool_.GetCosts().GetEncodingSeconds(group_set.constant_bytes);
    }
    for (const GroupInput& input : job.plan->groups[group].inputs) {
      if (input.producer_group >= part.first_group &&
          std::ranges::count(attempt.groups, input.producer_group) == 0) {
        attempt.source_ids.push_back(part.runs[input.producer_group].task_id);
      }
    }
  }
  attempt.setup_s += GetValueReadSeconds(job, part, attempt.groups);
  v1::Task& task = SendTask(task_id, std::move(attempt));
  BeginCompute(attempts_.rbegin()->second, working_set, task);
  if (ready.bulk_s > 0) {
    pool_.GetBulkTasks().AddTask(
        worker, task_id, working_set,
        {.workspace_bytes = ready.workspace_bytes, .bulk_s = ready.bulk_s});
  }
  if (!job.is_mergeable) return;
  CorrectCharge(job, job.plan->GetLoneSeconds());
  QueueReadyGroups(job, ready.part_index);
  CorrectFirstRank(working_set);
}

void JobRunner::DispatchBatch(const Batch& batch, Worker& worker, TimePoint now) {
  const BoundPlan& plan = *batch.members.front()->plan;
  WorkingSet* const merged_set = plan.merged_plans[batch.merged_plan_index].working_set.get();
  WorkingSet& working_set = merged_set != nullptr ? *merged_set : *plan.working_sets.front();
  Attempt attempt{.groups = GroupIndexes(plan.groups.size()),
                  .worker = &worker,
                  .member_count = static_cast<uint32_t>(batch.members.size()),
                  .merged_plan_index = batch.merged_plan_index,
                  .planned_s = batch.planned_s,
                  .rank = batch.members.front()->parts[0].rank,
                  .compute_s = batch.compute_s * worker.slowdown,
                  .dispatch_time = now,
                  .is_load = Pool::GetMissingBytes(worker, working_set) > 0};
  std::iota(attempt.groups.begin(), attempt.groups.end(), 0);
  for (Job* job : batch.members) {
    Unqueue(*job, MakeReadyTask(*job, 0, 0));
    CorrectCharge(*job, batch.compute_s / attempt.member_count);
    const uint64_t task_id = pool_.AllocateOperationId();
    if (attempt.job == nullptr) attempt.operation_id = task_id;
    attempt.job = job;
    v1::Task& task = SendTask(task_id, attempt);
    task.mutable_batch()->set_task_id(attempt.operation_id);
    task.mutable_batch()->set_merged_plan_index(batch.merged_plan_index);
    if (task_id == attempt.operation_id) BeginCompute(attempt, working_set, task);
  }
  computing_member_counts_[attempt.operation_id] = attempt.member_count;
  ++merged_task_count_;
  merged_job_count_ += attempt.member_count;
  CorrectFirstRank(*plan.working_sets.front());
}

v1::Task& JobRunner::SendTask(uint64_t task_id, Attempt attempt) {
  Job& job = *attempt.job;
  Part& part = job.parts[attempt.part_index];
  for (const uint32_t group : attempt.groups)
    part.runs[group] = {GroupRun::State::kRunning, task_id};
  part.task_ids.push_back(task_id);
  job.is_running = true;
  v1::Task& task = *pool_.GetCommand(*attempt.worker).add_tasks();
  task.set_task_id(task_id);
  DescribeTask(
      job, attempt.part_index, attempt.groups, epoch_,
      [this](uint64_t id) -> const v1::Peer& { return attempts_.at(id).worker->peer; }, task);
  attempt.writes_result = !task.result_name().empty();
  part.is_split |= !attempt.writes_result;
  ++attempt.worker->attempt_count;
  attempts_.emplace_hint(attempts_.end(), task_id, std::move(attempt));
  return task;
}

void JobRunner::BeginCompute(const Attempt& attempt, WorkingSet& working_set, v1::Task& task) {
  Worker& worker = *attempt.worker;
  const Operation operation{
      &worker,
      attempt.rank,
      {&working_set, attempt.compute_s,
       attempt.job->plan->working_sets[attempt.groups.front()]->is_filling,
       attempt.dispatch_time + FromSeconds(attempt.compute_s) + kMaxOvertakenDuration}};
  if (attempt.is_load) {
    pool_.BeginLoad(attempt.operation_id, worker, working_set, *task.mutable_key_sources());
    loading_operations_[attempt.operation_id] = operation;
  } else {
    AddRunningTask(attempt.operation_id, operation);
  }
  if (++worker.open_task_count >= worker.thread_count) worker.free_time = TimePoint::max();
  worker.open_s += attempt.compute_s;
  ++dispatched_task_count_;
}

void JobRunner::AddRunningTask(uint64_t operation_id, const Operation& operation) {
  Worker& worker = *operation.worker;
  ++worker.running_task_count;
  worker.running_s += operation.task.compute_s;
  worker.running_tasks[{operation.rank, operation_id}] = operation.task;
}

void JobRunner::EndCompletedLoads() {
  for (const uint64_t operation_id : pool_.TakeCompletedLoads()) {
    const auto loading = loading_operations_.find(operation_id);
    if (loading == loading_operations_.end() ||
        loading->second.task.compute_s <= kMinBlockingSeconds) {
      continue;
    }
    pool_.EndLoad(operation_id);
    AddRunningTask(operation_id, loading->second);
    loading_operations_.erase(loading);
  }
}

std::map<uint64_t, uint32_t> JobRunner::CountComputingTasks(const Job& job) const {
  std::map<uint64_t, uint32_t> task_counts;
  for (const Part& part : job.parts) {
    for (const uint64_t task_id : part.task_ids) {
      const Attempt& attempt = attempts_.at(task_id);
      if (attempt.state == Attempt::State::kComputing) ++task_counts[attempt.worker->id];
    }
  }
  return task_counts;
}

std::set<uint64_t> JobRunner::ListWorkersWithSuspects() const {
  std::set<uint64_t> worker_ids;
  for (const auto& [task_id, attempt] : attempts_) {
    if (attempt.state != Attempt::State::kKeepingValues &&
        attempt.job->parts[attempt.part_index].failures.IsSuspect()) {
      worker_ids.insert(attempt.worker->id);
    }
  }
  return worker_ids;
}

void JobRunner::Promote(ReadyTask ready, uint64_t rank) {
  Job& job = jobs_.at(ready.job_number);
  job.parts[ready.part_index].is_promoted = true;
  SetRank(job, ready.part_index, rank);
}

void JobRunner::CorrectFirstRank(const WorkingSet& working_set) {
  if (working_set.queue.empty()) return;
  const ReadyTask& first = *working_set.queue.begin();
  Job& job = jobs_.at(first.job_number);
  const Part& part = job.parts[first.part_index];
  if (!part.charge) return;
  const uint64_t rank = FairQueue::GetCorrectedRank(*job.flow, *part.charge);
  if (rank < part.rank) SetRank(job, first.part_index, rank);
}

void JobRunner::ScaleRanks(const FairQueue::RankScales& scales) {
  if (scales.empty()) return;
  for (auto& [job_number, job] : jobs_) {
    const auto scale = scales.find(job.flow);
    if (scale == scales.end()) continue;
    for (uint32_t index = 0; index < job.parts.size(); ++index) {
      Part& part = job.parts[index];
      if (!part.charge) continue;
      FairQueue::ScaleCharge(*job.flow, *part.charge, scale->second);
      if (!part.is_promoted) SetRank(job, index, scale->second.ScaleRank(part.rank));
    }
  }
}

void JobRunner::SetRank(Job& job, uint32_t part_index, uint64_t rank) {
  Part& part = job.parts[part_index];
  const uint64_t old_rank = std::exchange(part.rank, rank);
  for (uint32_t group = part.first_group; group < part.end_group; ++group) {
    if (part.runs[group].state != GroupRun::State::kQueued) continue;
    TimePoint& backlog_time = job.plan->working_sets[group]->backlog_time;
    const TimePoint old_backlog_time = backlog_time;
    const ReadyTask ready = MakeReadyTask(job, part_index, group);
    Unqueue(job, {old_rank, job.number, part_index, group});
    Enqueue(job, ready);
    backlog_time = old_backlog_time;
  }
}

void JobRunner::CorrectCharge(Job& job, double work_s) {
  if (auto& charge = job.parts.front().charge) {
    fair_queue_.CorrectWork(*job.flow, *charge, work_s, pool_.GetThreadCount());
  }
}

void JobRunner::SuspendTask(ReadyTask ready) {
  Unqueue(jobs_.at(ready.job_number), ready);
  suspended_tasks_.insert(ready);
}

void JobRunner::RequeueSuspendedTasks() {
  for (const ReadyTask& ready : std::exchange(suspended_tasks_, {})) {
    Enqueue(jobs_.at(ready.job_number), ready);
  }
}

void JobRunner::HandleComputed(const Worker& worker, uint64_t task_id) {
  const auto found = attempts_.find(task_id);
  if (found != attempts_.end() && found->second.worker == &worker) {
    EndCompute(found->second);
  }
}

void JobRunner::HandleResult(Worker& worker, const v1::TaskResult& result) {
  const auto found = attempts_.find(result.task_id());
  if (found == attempts_.end() || found->second.worker != &worker ||
      found->second.state == Attempt::State::kKeepingValues) {
    return;
  }
  EndCompute(found->second);
  RecordTrace(found->second, result.trace());
  worker.has_failed_task =
      !result.trace().error().code().empty() && result.missing_task_ids().empty();
  if (result.trace().error().code().empty()) {
    UpdateEstimates(found->second, result, pool_.GetCosts());
    HandleSuccess(result.task_id(), result);
  } else {
    HandleFailure(result.task_id(), result);
  }
}

void JobRunner::AddCounters(v1::PoolSnapshot& snapshot) const {
  snapshot.set_dispatched_task_count(dispatched_task_count_);
  snapshot.set_retried_task_count(retried_task_count_);
  snapshot.set_merged_task_count(merged_task_count_);
  snapshot.set_merged_job_count(merged_job_count_);
  snapshot.set_hedged_task_count(hedged_task_count_);
}

void JobRunner::AddPart(Job& job, uint32_t first_group, uint32_t end_group, uint32_t chunk_count,
                        TimePoint now) {
  Part& part = job.parts.emplace_back(Part{.first_group = first_group,
                                           .end_group = end_group,
                                           .runs = decltype(Part::runs)(end_group),
                                           .chunk_count = chunk_count});
  double part_s = 0;
  for (uint32_t group = first_group; group < end_group; ++group) {
    WorkingSet& working_set = *job.plan->working_sets[group];
    if (working_set.sample_count == 0) {
      const StageGroup& planned = job.plan->groups[group];
      working_set.chunk_s =
          std::max(planned.min_chunk_s, planned.chunk_s * pool_.GetCosts().GetComputeFactor());
    }
    const double work_s =
        working_set.chunk_s * chunk_count * (job.is_mergeable ? job.plan->merged_cost_fraction : 1);
    working_set.demand.AddTask(work_s, now);
    if (GetBulkSeconds(job.plan->groups[group], chunk_count) == 0) {
      pool_.GetBulkTasks().AddShortWork(work_s, now);
    }
    part_s += work_s;
  }
  part.charge = fair_queue_.AddWork(*job.flow, part_s, pool_.GetThreadCount());
  part.rank = part.charge->rank;
  // It must not overtake the jobs whose ranks have not been corrected yet.
  const auto& queue = job.plan->working_sets.front()->queue;
  if (job.is_mergeable && !queue.empty() && queue.rbegin()->is_mergeable) {
    part.rank = std::max(part.rank, queue.rbegin()->rank);
  }
}

void JobRunner::QueueReadyGroups(Job& job, uint32_t part_index) {
  Part& part = job.parts[part_index];
  if (part.is_delayed || part.is_finished) return;
  for (uint32_t group = part.first_group; group < part.end_group; ++group) {
    GroupRun::State& state = part.runs[group].state;
    if (state == GroupRun::State::kWaiting && AreInputsReady(job, part, group)) {
      state = GroupRun::State::kQueued;
      Enqueue(job, MakeReadyTask(job, part_index, group));
    }
    // Its other groups would run in the same batch.
    if (group == 0 && state == GroupRun::State::kQueued && CanJoinBatch(job, part)) return;
  }
}

void JobRunner::Enqueue(Job& job, const ReadyTask& ready) {
  job.parts[ready.part_index].failures.MaybeEndIsolation(recovery_count_);
  if (job.parts[ready.part_index].failures.NeedsIsolation() ||
      job.value_losses.HasAvoidedWorkers()) {
    isolated_tasks_.insert(ready);
  } else {
    pool_.Enqueue(*job.plan->working_sets[ready.group_index], ready);
  }
}

void JobRunner::Unqueue(const Job& job, const ReadyTask& ready) {
  if (isolated_tasks_.erase(ready) == 0 && suspended_tasks_.erase(ready) == 0) {
    pool_.Dequeue(*job.plan->working_sets[ready.group_index], ready);
  }
}

void JobRunner::EndCompute(Attempt& attempt) {
  if (attempt.state != Attempt::State::kComputing) return;
  attempt.state = Attempt::State::kStoring;
  attempt.compute_end_time = now_;
  if (attempt.member_count > 0) {
    if (--computing_member_counts_.at(attempt.operation_id) > 0) return;
    computing_member_counts_.erase(attempt.operation_id);
  }
  Worker& worker = *attempt.worker;
  if (attempt.is_load && loading_operations_.erase(attempt.operation_id) > 0) {
    pool_.EndLoad(attempt.operation_id);
  } else {
    worker.running_s = --worker.running_task_count == 0 ? 0 : worker.running_s - attempt.compute_s;
    worker.running_tasks.erase({attempt.rank, attempt.operation_id});
  }
  pool_.GetBulkTasks().RemoveTask(worker, attempt.operation_id);
  worker.open_s = --worker.open_task_count == 0 ? 0 : worker.open_s - attempt.compute_s;
  pool_.NotifyWorkerFreed(worker);
}

void JobRunner::EraseAttempt(uint64_t task_id, bool is_finished) {
  const auto found = attempts_.find(task_id);
  Attempt& attempt = found->second;
  if (attempt.state == Attempt::State::kKeepingValues) {
    pool_.GetCommand(*attempt.worker).add_released_task_ids(task_id);
  } else if (!is_finished) {
    pool_.GetCommand(*attempt.worker).add_cancelled_task_ids(task_id);
    attempt.job->completion.has_losing_attempts |= attempt.writes_result;
  }
  EndCompute(attempt);
  Part& part = attempt.job->parts[attempt.part_index];
  part.ResetRunningGroups(task_id);
  part.task_ids.erase(std::ranges::find(part.task_ids, task_id));
  --attempt.worker->attempt_count;
  attempts_.erase(found);
}

void JobRunner::HandleSuccess(uint64_t task_id, const v1::TaskResult& result) {
  Attempt& attempt = attempts_.at(task_id);
  Job& job = *attempt.job;
  const uint32_t part_index = attempt.part_index;
  Part& part = job.parts[part_index];
  if (attempt.writes_result) {
    recovery_count_ += part.failures.HasTransientErrors() ? 1 : 0;
    job.completion.results[job.HasBatchPart() ? 0 : part_index] = result.result();
    EraseAttempt(task_id, /*is_finished=*/true);
    StopPart(job, part_index);
    FinishPart(job, part);
    // A superseded per-batch task can deliver the result while a lost part runs again.
    if (job.HasBatchPart()) job.finished_part_count = job.parts.size();
    if (job.finished_part_count == job.parts.size()) CompleteJob(job, absl::OkStatus());
    return;
  }
  attempt.state = Attempt::State::kKeepingValues;
  attempt.is_superseded = false;
  for (const uint32_t group : attempt.groups) {
    GroupRun& run = part.runs[group];
    if (run.state == GroupRun::State::kQueued) ResetGroup(job, part_index, group);
    if (run.state != GroupRun::State::kDone) run = {GroupRun::State::kDone, task_id};
  }
  ReleaseObsoleteTasks(job, part);
  if (part.AreAllGroupsDone()) {
    FinishPart(job, part);
    QueueReadyGroups(job, job.parts.size() - 1);
  } else {
    QueueReadyGroups(job, part_index);
  }
}

void JobRunner::ReleaseObsoleteTasks(Job& job, Part& part) {
  std::set<uint64_t> needed_ids;
  for (const uint64_t task_id : part.task_ids) {
    const Attempt& attempt = attempts_.at(task_id);
    if (part.AreGroupsDone(attempt.groups)) continue;
    if (attempt.state != Attempt::State::kKeepingValues) {
      needed_ids.insert(attempt.source_ids.begin(), attempt.source_ids.end());
    }
    needed_ids.insert(task_id);
  }
  for (uint32_t group = part.first_group; group < job.plan->groups.size(); ++group) {
    if (group < part.end_group && part.runs[group].state == GroupRun::State::kDone) continue;
    for (const GroupInput& input : job.plan->groups[group].inputs) {
      if (input.producer_group < part.end_group) {
        needed_ids.insert(part.runs[input.producer_group].task_id);
      }
    }
  }
  for (const uint64_t task_id : TaskIds(part.task_ids)) {
    if (!needed_ids.contains(task_id)) EraseAttempt(task_id, /*is_finished=*/false);
  }
}

void JobRunner::FinishPart(Job& job, Part& part) {
  part.is_finished = true;
  ++job.finished_part_count;
  ReturnWork(job, part, /*was_served=*/true);
}

void JobRunner::ReturnWork(const Job& job, Part& part, bool was_served) {
  if (const auto charge = std::exchange(part.charge, std::nullopt)) {
    fair_queue_.RemoveWork(*job.flow, *charge, was_served, pool_.GetThreadCount());
  }
}

void JobRunner::StopPart(Job& job, uint32_t part_index) {
  Part& part = job.parts[part_index];
  for (const uint64_t task_id : TaskIds(part.task_ids))
    EraseAttempt(task_id, /*is_finished=*/false);
  for (uint32_t group = part.first_group; group < part.end_group; ++group) {
    ResetGroup(job, part_index, group);
    part.runs[group] = {};
  }
}

}  // namespace keylease::scheduler
