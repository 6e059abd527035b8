#include "worker/task_runner.h"

#include <deque>
#include <optional>

#include "worker/task_tracer.h"

namespace keylease::worker {

using Phase = TaskTracer::Phase;

// The added members belong to the strand.
struct TaskRunner::Task : Computation {
  std::pair<uint64_t, uint64_t> GetQueueKey() const { return {request.rank(), request.task_id()}; }

  // The keys of the first step that has no lease, or of all steps.
  const std::vector<KeyRequirement>& GetNextKeys() const {
    return schedule.is_streamed ? schedule.steps[leased_step_count].keys : schedule.keys;
  }

  TaskTracer tracer;
  v1::TaskResult result;

  // For a streamed task, one for each of the last steps below `leased_step_count`.
  std::deque<LeaseId> key_leases;
  size_t leased_step_count = 0;
  size_t loading_key_count = 0;
  std::optional<LeaseId> scratch_lease;
  std::optional<LeaseId> output_lease;

  // Each read fills its own member of `inputs`, on another thread.
  size_t pending_read_count = 0;
  // Whether the task is in the compute queue.
  bool is_computing = false;
  bool is_storing = false;
  // Compute threads read this.
  std::atomic<bool> is_accepted = false;
  // A result that was computed before the job's acceptance.
  std::string held_result;
};

TaskRunner::TaskRunner(const Environment& environment, Caches& caches,
                       const std::string& own_address)
    : environment_(environment),
      caches_(caches),
      intermediate_reader_(environment, caches.values, own_address),
      compute_queue_(environment.options, environment.compute_threads) {}

void TaskRunner::StartTask(v1::Task request) {
  const auto task = std::make_shared<Task>();
  task->request = std::move(request);
  task->is_accepted = !task->request.awaits_acceptance();
  if (!tasks_.emplace(task->request.task_id(), task).second) return;
  caches_.catalog.Load(
      task->request.header().identity(), task->request.manifest(), task->request.plan(),
      [this, task](absl::StatusOr<Program> program) { QueueTask(task, std::move(program)); });
}

void TaskRunner::QueueTask(const TaskPointer& task, absl::StatusOr<Program> program) {
  if (task->is_ended) return;
  const absl::Status status = [&] {
    KL_RETURN_IF_ERROR(caches_.keys.CheckGeneration(task->request.header().identity()));
    KL_ASSIGN_OR_RETURN(task->program, std::move(program));
    KL_ASSIGN_OR_RETURN(task->schedule,
                        ScheduleTask(task->request, task->program, environment_.options));
    return absl::OkStatus();
  }();
  if (!status.ok()) return FinishTask(task, status);
  task->step_keys.resize(task->schedule.steps.size());
  task->tracer.RecordSchedule(task->schedule);
  task->tracer.EnterPhase(Phase::kQueue);
  waiting_.emplace(task->GetQueueKey(), task);
}

void TaskRunner::AdmitTasks() {
  while (const TaskPointer task = GrantNextLease()) MaybeCompute(task);
}

TaskRunner::TaskPointer TaskRunner::GrantNextLease() {
  if (!HasWaitingTask()) return nullptr;
  const bool is_streamed_first =
      waiting_.empty() ||
      (!streaming_.empty() && streaming_.begin()->first < waiting_.begin()->first);
  TaskPointer first = (is_streamed_first ? streaming_ : waiting_).begin()->second;
  if (is_streamed_first ? TryLeaseNextKeys(first) : TryAdmit(first)) return first;
  if (is_streamed_first) return nullptr;
  // `first` may need the workspace of a streamed task, which therefore has to advance.
  for (const auto& entry : streaming_) {
    TaskPointer streamed = entry.second;
    if (streamed->key_leases.empty()) return TryLeaseNextKeys(streamed) ? streamed : nullptr;
  }
  return nullptr;
}

bool TaskRunner::TryAdmit(const TaskPointer& task) {
  const LoadedPlan& plan = *task->program.plan;
  const TaskSchedule& schedule = task->schedule;
  while (!caches_.workspace.CanReserve(plan, schedule.cached_constant_stages,
                                       schedule.scratch_bytes + schedule.output_bytes)) {
    if (!caches_.values.SpillOne()) return false;
  }
  if (!TryLeaseNextKeys(task)) return false;
  waiting_.erase(task->GetQueueKey());
  Workspace::Lease lease =
      caches_.workspace.Reserve(plan, schedule.cached_constant_stages, schedule.scratch_bytes);
  task->scratch_lease = lease.id;
  task->inputs.constants = std::move(lease.constants);
  task->output_lease = caches_.workspace.Reserve(plan, {}, schedule.output_bytes).id;
  task->tracer.EnterPhase(Phase::kFetch);
  FetchInputs(task);
  return true;
}

bool TaskRunner::TryLeaseNextKeys(const TaskPointer& task) {
  const std::optional<LeaseId> lease = caches_.keys.Reserve(task->GetNextKeys());
  if (!lease) return false;
  const size_t step_count = task->schedule.steps.size();
  task->key_leases.push_back(*lease);
  if (!task->schedule.is_streamed) {
    task->schedule.is_lease_expanded = caches_.keys.TryExpandLease(*lease);
  }
  task->leased_step_count = task->schedule.is_streamed ? task->leased_step_count + 1 : step_count;
  if (task->leased_step_count < step_count) {
    streaming_.emplace(task->GetQueueKey(), task);
  } else {
    streaming_.erase(task->GetQueueKey());
  }
  task->loading_key_count += caches_.keys.Load(
      *lease, task->request.rank(), task->request.key_sources(), task->program.plan->GetContext(),
      [this, task](const absl::Status& status, const KeyRequirement& key,
                   const KeyTraffic& traffic) {
        --task->loading_key_count;
        task->tracer.RecordFetchedKey(key, traffic);
        status.ok() ? MaybeCompute(task) : FinishTask(task, status);
      });
  return true;
}

void TaskRunner::FetchInputs(const TaskPointer& task) {
  const auto post_status = [this, task](const absl::Status& status) {
    environment_.strand.Post([this, task, status] { FinishInput(task, status); });
  };
  if (task->request.has_input()) {
    ++task->pending_read_count;
    auto on_read = [task, post_status](absl::StatusOr<std::string> part) {
      if (part.ok()) task->inputs.part = std::move(*part);
      // A write that had not finished says nothing about the job's data.
      const bool is_transient = !part.ok() && task->request.awaits_acceptance();
      post_status(is_transient
                      ? MakeError(ErrorCode::kUnavailable, std::string(part.status().message()))
                      : part.status());
    };
    if (task->request.awaits_acceptance()) {
      environment_.stores.AwaitAsync(task->request.input(), std::move(on_read));
    } else {
      environment_.stores.GetAsync(task->request.input(), std::move(on_read));
    }
  }
  if (!task->request.intermediates().empty() || task->schedule.steps.back().is_per_batch) {
    ++task->pending_read_count;
    environment_.value_threads.Post(task->request.rank(), [this, task, post_status] {
      Intermediates& intermediates = task->inputs.intermediates;
      const absl::Status status =
          intermediate_reader_.Read(task->request, task->program, task->is_ended, intermediates);
      environment_.strand.Post([task, missing = intermediates.missing_task_ids] {
        task->result.mutable_missing_task_ids()->Assign(missing.begin(), missing.end());
      });
      post_status(status);
    });
  }
}

void TaskRunner::FinishInput(const TaskPointer& task, const absl::Status& status) {
  --task->pending_read_count;
  status.ok() && !task->is_ended ? MaybeCompute(task) : FinishTask(task, status);
}

void TaskRunner::MaybeCompute(const TaskPointer& task) {
  const bool waits_for_all_keys =
      !task->schedule.is_streamed && task->request.lease_mode() == v1::LEASE_MODE_WHOLE_KEYSET;
  if (task->is_ended || task->pending_read_count > 0) return;
  if (waits_for_all_keys && task->loading_key_count > 0) return;
  while (task->ready_step_count < task->leased_step_count) {
    const std::vector<KeyRequirement>& required = task->schedule.steps[task->ready_step_count].keys;
    StepKeys& keys = task->step_keys[task->ready_step_count];
    while (keys.size() < required.size()) {
      auto key = caches_.keys.FindResident(required[keys.size()]);
      if (!key) break;
      keys.push_back(std::move(key));
    }
    if (keys.size() < required.size()) break;
    ++task->ready_step_count;
  }
  if (task->is_computing || task->next_step_index >= task->ready_step_count) return;
  task->is_computing = true;
  task->tracer.EnterPhase(Phase::kQueue);
  compute_queue_.Submit(task, [this, task] { HandlePause(task); });
}

void TaskRunner::HandlePause(const TaskPointer& task) {
  std::string result = std::exchange(task->outputs.result, {});
  if (result.empty() || task->is_accepted) {
    environment_.strand.Post([this, task] { FinishCompute(task); });
    if (!result.empty()) StoreResult(task, std::move(result));
    return;
  }
  environment_.strand.Post([this, task, result = std::move(result)]() mutable {
    FinishCompute(task);
    task->held_result = std::move(result);
    MaybeStoreHeldResult(task);
  });
}

void TaskRunner::AcceptTask(uint64_t task_id) {
  const auto found = tasks_.find(task_id);
  if (found == tasks_.end()) return;
  found->second->is_accepted = true;
  MaybeStoreHeldResult(found->second);
}

// StoreResult discards the result of a task that has ended, and then releases its memory.
void TaskRunner::MaybeStoreHeldResult(const TaskPointer& task) {
  if (task->held_result.empty() || !(task->is_accepted || task->is_ended)) return;
  StoreResult(task, std::exchange(task->held_result, {}));
}

void TaskRunner::StoreResult(const TaskPointer& task, std::string result) {
  auto post_outcome = [this, task](absl::StatusOr<v1::ObjectReference> stored) {
    environment_.strand.Post([this, task, stored = std::move(stored)] {
      task->is_storing = false;
      if (stored.ok()) *task->result.mutable_result() = *stored;
      FinishTask(task, stored.status());
    });
  };
  if (task->is_ended) return post_outcome(MakeError(ErrorCode::kCancelled, "the task has ended"));
  environment_.stores.PutAsync(task->request.result_group(), task->request.result_name(),
                               std::move(result), std::move(post_outcome));
}

void TaskRunner::FinishCompute(const TaskPointer& task) {
  const absl::Status& status = task->status;
  task->is_computing = false;
  const bool is_computed = task->IsComputed();
  task->is_storing = is_computed && !task->request.result_name().empty();
  if (task->is_ended || !status.ok()) return FinishTask(task, status);
  if (task->is_storing) {
    environment_.report.add_computed_task_ids(task->request.task_id());
    task->tracer.EnterPhase(Phase::kStore);
    return ReleaseMemory(*task);
  }
  if (is_computed) {
    caches_.values.Keep(task->request.task_id(), task->request.header().identity(),
                        std::move(task->outputs.kept_values),
                        *std::exchange(task->output_lease, {}));
    return FinishTask(task, status);
  }
  while (task->schedule.is_streamed &&
         task->leased_step_count - task->key_leases.size() < task->next_step_index) {
    caches_.keys.Release(task->key_leases.front());
    task->key_leases.pop_front();
  }
  task->tracer.EnterPhase(Phase::kFetch);
  MaybeCompute(task);
}

void TaskRunner::FinishTask(const TaskPointer& task, const absl::Status& status) {
  if (!task->is_ended) {
    // A changed bit in the cached plan or manifest can cause any error but a transient one.
    if (!status.ok() && !IsRetryable(status)) {
      caches_.catalog.DropCachedObjects(task->request.manifest(), task->request.plan());
    }
    task->result.set_task_id(task->request.task_id());
    *task->result.mutable_trace() = task->tracer.Finish(
        task->request, status,
        task->is_computing ? TaskTracer::Clock::duration() : task->compute_time);
    environment_.report.add_results()->Swap(&task->result);
  }
  EndTask(task);
}

void TaskRunner::EndTask(const TaskPointer& task) {
  if (!task->is_ended.exchange(true)) {
    waiting_.erase(task->GetQueueKey());
    streaming_.erase(task->GetQueueKey());
    tasks_.erase(task->request.task_id());
    MaybeStoreHeldResult(task);
  }
  ReleaseMemory(*task);
}

// Each lease lasts until no other thread can use its memory. Those threads then report to the
// strand, which calls this again.
void TaskRunner::ReleaseMemory(Task& task) {
  if (task.is_computing) return;
  task.execution = nullptr;
  for (const LeaseId lease : std::exchange(task.key_leases, {})) caches_.keys.Release(lease);
  if (task.pending_read_count > 0) return;
  task.inputs = {};
  if (task.scratch_lease) caches_.workspace.Release(*std::exchange(task.scratch_lease, {}));
  if (task.is_storing) return;
  task.outputs = {};
  if (task.output_lease) caches_.workspace.Release(*std::exchange(task.output_lease, {}));
}

void TaskRunner::CancelTask(uint64_t task_id) {
  caches_.values.Drop(task_id);
  const auto found = tasks_.find(task_id);
  if (found != tasks_.end()) EndTask(TaskPointer(found->second));
}

void TaskRunner::CancelAllTasks() {
  caches_.values.DropIf([](const v1::GenerationIdentity& /*identity*/) { return true; });
  for (const auto& [id, task] : std::exchange(tasks_, {})) EndTask(task);
}

void TaskRunner::FailTasksWithKey(const std::string& key_digest, const absl::Status& status) {
  const auto has_digest = [&](const KeyRequirement& key) { return key.GetDigest() == key_digest; };
  const auto tasks = tasks_;
  for (const auto& [id, task] : tasks) {
    if (task->leased_step_count > 0 && std::ranges::any_of(task->schedule.keys, has_digest)) {
      FinishTask(task, status);
    }
  }
}

void TaskRunner::FailRetiredTasks() {
  caches_.values.DropIf([this](const v1::GenerationIdentity& identity) {
    return !caches_.keys.CheckGeneration(identity).ok();
  });
  const auto tasks = tasks_;
  for (const auto& [id, task] : tasks) {
    const absl::Status status = caches_.keys.CheckGeneration(task->request.header().identity());
    if (!status.ok()) FinishTask(task, status);
  }
}

}  // namespace keylease::worker
