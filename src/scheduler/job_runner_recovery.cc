// The members of JobRunner that repeat failed, lost and late work.
#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "scheduler/job_runner.h"
#include "scheduler/task_builder.h"
#include "tenancy/object_names.h"

namespace keylease::scheduler {

void JobRunner::HandleLostTask(const Worker& worker, uint64_t task_id) {
  const auto found = attempts_.find(task_id);
  if (found == attempts_.end() || found->second.worker != &worker) return;
  ++retried_task_count_;
  HandleValueLoss(*found->second.job, worker, {task_id});
}

void JobRunner::HandleWorkerLoss(const Worker& worker, Duration silence) {
  std::set<PartId> lost_parts;
  std::vector<uint64_t> task_ids;
  WorkerLoss& loss = worker_losses_[worker.name];
  loss = {.incarnation = worker.incarnation, .is_crash = silence == Duration::zero()};
  for (const auto& [task_id, attempt] : attempts_) {
    if (attempt.worker != &worker) continue;
    const PartId part_id(attempt.job->number, attempt.part_index);
    task_ids.push_back(task_id);
    if (!attempt.is_superseded) lost_parts.insert(part_id);
    if (attempt.state == Attempt::State::kComputing && !worker.is_stopping &&
        !attempt.follows_loss && attempt.dispatch_time + silence <= now_) {
      loss.parts.insert(part_id);
    }
  }
  for (const uint64_t task_id : task_ids) EraseAttempt(task_id, /*is_finished=*/false);
  for (const auto& [job_number, part_index] : loss.parts) {
    Part& part = FindJob(job_number)->parts[part_index];
    part.failures.RecordLoss();
    for (const uint64_t task_id : part.task_ids) attempts_.at(task_id).follows_loss = true;
  }
  if (loss.is_crash) RecordCrashes(loss.parts, worker.name);
  for (const auto& [job_number, part_index] : lost_parts) {
    if (Job* job = FindJob(job_number)) {
      ++retried_task_count_;
      const FailureHistory& failures = job->parts[part_index].failures;
      if (loss.parts.contains({job_number, part_index}) && failures.IsSuspect()) {
        DelayPart(*job, part_index, failures.GetLossDelay());
      }
      RestartPart(*job, part_index);
    }
  }
}

void JobRunner::HandleWorkerReturn(const Worker& worker) {
  const auto loss = worker_losses_.extract(worker.name);
  if (loss.empty()) return;
  const auto& [incarnation, parts, is_crash] = loss.mapped();
  if (incarnation != worker.incarnation) {
    if (!is_crash) RecordCrashes(parts, worker.name);
    return;
  }
  for (const auto& [job_number, part_index] : parts) {
    if (Job* job = FindJob(job_number)) job->parts[part_index].failures.RetractLoss(is_crash);
  }
}

void JobRunner::RecordCrashes(const std::set<PartId>& parts, const std::string& worker_name) {
  for (const auto& [job_number, part_index] : parts) {
    Job* job = FindJob(job_number);
    if (job == nullptr) continue;
    const absl::Status status = job->parts[part_index].failures.RecordCrash(worker_name);
    if (!status.ok()) CompleteJob(*job, status);
  }
}

void JobRunner::Hedge(uint64_t task_id) {
  const auto found = attempts_.find(task_id);
  if (found == attempts_.end() || found->second.is_superseded) return;
  Job& job = *found->second.job;
  const uint32_t part_index = found->second.part_index;
  if (!job.parts[part_index].failures.TryHedge(now_ - found->second.dispatch_time)) return;
  ++hedged_task_count_;
  for (const uint64_t source_id : found->second.source_ids) {
    const auto source = attempts_.find(source_id);
    if (source != attempts_.end() && source->second.worker->is_stalled) {
      source->second.is_superseded = true;
    }
  }
  SupersedeTask(task_id);
  RestartPart(job, part_index);
}

void JobRunner::MaybeExchangeWorkers(uint64_t task_id) {
  Job& job = *attempts_.at(task_id).job;
  const uint64_t late_id = attempts_.at(task_id).worker->id;
  for (const Worker* worker : pool_.GetWorkers()) {
    if (worker->IsAvailable() && !worker->has_failed_task &&
        job.value_losses.IsAvoided(worker->id) &&
        job.value_losses.TryExchangeWorkers(late_id, worker->id, now_)) {
      ++hedged_task_count_;
      return RestartParts(job, {}, late_id);
    }
  }
}

TimePoint JobRunner::ResumeDelayedParts(TimePoint now) {
  now_ = now;
  if (std::exchange(applied_recovery_count_, recovery_count_) != recovery_count_) {
    for (const ReadyTask& ready : std::exchange(isolated_tasks_, {})) {
      Enqueue(jobs_.at(ready.job_number), ready);
    }
  }
  for (const auto& [delay, part_id] : std::exchange(new_delays_, {})) {
    delayed_parts_.emplace(now + delay, part_id);
  }
  while (!delayed_parts_.empty() && delayed_parts_.begin()->first <= now) {
    const auto [job_number, part_index] = delayed_parts_.extract(delayed_parts_.begin()).mapped();
    if (Job* job = FindJob(job_number)) {
      job->parts[part_index].is_delayed = false;
      QueueReadyGroups(*job, part_index);
    }
  }
  return delayed_parts_.empty() ? TimePoint::max() : delayed_parts_.begin()->first;
}

void JobRunner::HandleFailure(uint64_t task_id, const v1::TaskResult& result) {
  const Attempt attempt = attempts_.at(task_id);
  Job& job = *attempt.job;
  Part& part = job.parts[attempt.part_index];
  job.completion.has_losing_attempts |= attempt.writes_result;
  EraseAttempt(task_id, /*is_finished=*/true);
  const absl::Status error = FromErrorProto(result.trace().error());
  // Another attempt would wait for the same gateway. The shard runs the job from a stored input.
  const auto& inputs = job.record->inputs();
  if (HasErrorCode(error, ErrorCode::kUnavailable) && !inputs.empty() &&
      IsHeldInput(inputs[0].name())) {
    return CompleteJob(job, error);
  }
  if (attempt.is_superseded) return;
  const absl::StatusOr<Duration> delay = part.failures.RecordError(
      error, !result.missing_task_ids().empty(), attempt.worker->id, recovery_count_);
  if (!delay.ok()) return CompleteJob(job, delay.status());
  ++retried_task_count_;
  // An intermediate value may be the cause of an error that is not transient.
  if (!IsRetryable(error) && result.missing_task_ids().empty() &&
      part.failures.HasPossiblyLocalErrors()) {
    for (const uint64_t other_id : TaskIds(part.task_ids)) {
      if (!attempts_.at(other_id).writes_result) EraseAttempt(other_id, /*is_finished=*/false);
    }
  }
  // A per-batch task also reads the values of other parts.
  std::set<uint64_t> lost_ids;
  for (const uint64_t missing_id : result.missing_task_ids()) {
    const auto source = attempts_.find(missing_id);
    if (source != attempts_.end() && source->second.job == &job) lost_ids.insert(missing_id);
  }
  DelayPart(job, attempt.part_index, *delay);
  HandleValueLoss(job, *attempt.worker, lost_ids, {attempt.part_index});
}

void JobRunner::HandleValueLoss(Job& job, const Worker& reader, const std::set<uint64_t>& lost_ids,
                                std::set<uint32_t> part_indexes) {
  if (lost_ids.empty()) return RestartParts(job, std::move(part_indexes), std::nullopt);
  std::multiset<uint64_t> producer_ids;
  for (const uint64_t task_id : lost_ids) {
    producer_ids.insert(attempts_.at(task_id).worker->id);
    part_indexes.insert(attempts_.at(task_id).part_index);
    EraseAttempt(task_id, /*is_finished=*/false);
  }
  const std::optional<uint64_t> avoided_id = job.value_losses.RecordLoss(reader.id, producer_ids);
  if (job.value_losses.IsExhausted(reader.id)) {
    return CompleteJob(
        job,
        MakeError(ErrorCode::kAttemptsExhausted,
                  fmt::format("{} keeps losing the job's intermediate values, and no other "
                              "worker can run it; ask the operator to check that worker's disk",
                              reader.name)));
  }
  RestartParts(job, std::move(part_indexes), avoided_id);
}

void JobRunner::RestartParts(Job& job, std::set<uint32_t> part_indexes,
                             std::optional<uint64_t> avoided_id) {
  for (uint32_t index = 0; avoided_id && index < job.parts.size(); ++index) {
    const Part& part = job.parts[index];
    for (const uint64_t task_id : TaskIds(part.task_ids)) {
      const Attempt& attempt = attempts_.at(task_id);
      if (attempt.worker->id != *avoided_id) continue;
      part_indexes.insert(index);
      attempt.writes_result ? SupersedeTask(task_id) : EraseAttempt(task_id, /*is_finished=*/false);
    }
    // The policy does not know which workers the job avoids.
    for (uint32_t group = part.first_group; group < part.end_group; ++group) {
      if (part.runs[group].state != GroupRun::State::kQueued) continue;
      Unqueue(job, MakeReadyTask(job, index, group));
      Enqueue(job, MakeReadyTask(job, index, group));
    }
  }
  const uint64_t job_number = job.number;
  for (const uint32_t index : part_indexes) {
    if (FindJob(job_number) != nullptr) RestartPart(job, index);
  }
}

void JobRunner::SupersedeTask(uint64_t task_id) {
  Attempt& attempt = attempts_.at(task_id);
  if (attempt.is_superseded) return;
  Part& part = attempt.job->parts[attempt.part_index];
  // Only the first superseded task of a group stays, since it has had the most time.
  const bool has_predecessor = std::ranges::any_of(part.task_ids, [&](uint64_t other_id) {
    const Attempt& other = attempts_.at(other_id);
    return other.is_superseded && other.state != Attempt::State::kKeepingValues &&
           other.groups.back() == attempt.groups.back();
  });
  if (has_predecessor) return EraseAttempt(task_id, /*is_finished=*/false);
  attempt.is_superseded = true;
  part.ResetRunningGroups(task_id);
}

void JobRunner::ResetGroup(Job& job, uint32_t part_index, uint32_t group) {
  GroupRun& run = job.parts[part_index].runs[group];
  if (run.state == GroupRun::State::kRunning) return SupersedeTask(run.task_id);
  if (run.state != GroupRun::State::kQueued) return;
  Unqueue(job, MakeReadyTask(job, part_index, group));
  run = {};
}

bool JobRunner::HasValues(const Part& part, uint32_t producer, uint32_t consumer) const {
  if (consumer < part.end_group && part.runs[consumer].state == GroupRun::State::kRunning &&
      std::ranges::count(attempts_.at(part.runs[consumer].task_id).groups, producer) > 0) {
    return true;
  }
  if (part.runs[producer].state != GroupRun::State::kDone) return false;
  const auto source = attempts_.find(part.runs[producer].task_id);
  // A task keeps no value that only its own groups read.
  return source != attempts_.end() && !source->second.is_superseded &&
         std::ranges::count(source->second.groups, consumer) == 0;
}

bool JobRunner::ResetLostGroups(Job& job, uint32_t part_index) {
  using State = GroupRun::State;
  Part& part = job.parts[part_index];
  bool has_changed = false;
  for (uint32_t consumer = job.plan->groups.size(); consumer-- > part.first_group;) {
    const bool is_in_part = consumer < part.end_group;
    if (is_in_part && part.runs[consumer].state == State::kDone) continue;
    for (const GroupInput& input : job.plan->groups[consumer].inputs) {
      const uint32_t producer = input.producer_group;
      if (producer < part.first_group || producer >= part.end_group ||
          HasValues(part, producer, consumer)) {
        continue;
      }
      if (part.runs[producer].state == State::kDone) {
        part.runs[producer] = {};
        has_changed = true;
      }
      if (is_in_part && part.runs[consumer].state != State::kWaiting) {
        ResetGroup(job, part_index, consumer);
        has_changed = true;
      }
    }
  }
  return has_changed;
}

void JobRunner::DelayPart(Job& job, uint32_t part_index, Duration delay) {
  job.parts[part_index].is_delayed = true;
  new_delays_.emplace_back(delay, PartId(job.number, part_index));
}

void JobRunner::RestartPart(Job& job, uint32_t part_index) {
  Part& part = job.parts[part_index];
  if (const absl::Status status = part.failures.RecordRestart(); !status.ok()) {
    return CompleteJob(job, status);
  }
  while (ResetLostGroups(job, part_index)) continue;
  if (part.is_finished && !part.AreAllGroupsDone()) {
    part.is_finished = false;
    --job.finished_part_count;
    const uint32_t batch_index = job.parts.size() - 1;
    for (uint32_t group = part.end_group; group < job.plan->groups.size(); ++group) {
      ResetGroup(job, batch_index, group);
    }
    while (ResetLostGroups(job, batch_index)) continue;
  }
  QueueReadyGroups(job, part_index);
}

}  // namespace keylease::scheduler
