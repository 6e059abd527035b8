#include "scheduler/scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <queue>

#include "absl/strings/str_split.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "plan/plan.h"
#include "scheduler/batch_former.h"
#include "scheduler/generation_prefetch_queue.h"
#include "scheduler/job_runner.h"
#include "scheduler/plan_registry.h"
#include "scheduler/policies/late_binding.h"
#include "scheduler/policies/policy.h"
#include "scheduler/snapshot.h"
#include "scheduler/stall_detector.h"

namespace keylease::scheduler {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kTickInterval(10);
constexpr milliseconds kStallCheckInterval(50);
constexpr std::chrono::minutes kPlanLifetime(10);
// How long a job waits for the return of a worker that is large enough for it.
constexpr std::chrono::minutes kLargeWorkerTimeout(2);
constexpr milliseconds kBudgetCheckInterval(1000);
constexpr milliseconds kFailedWorkerLoadInterval(1000);
// See PromoteLateTasks.
constexpr milliseconds kPromotionDelay(300);
// Of the pool's cores. See journal/decisions/slot-utilization.md.
constexpr double kMaxPartialBatchFraction = 0.1;
constexpr milliseconds kAttachPause(100);
constexpr milliseconds kMaxAttachPeriod(1000);

struct PolicyDescription {
  std::string_view name;
  std::unique_ptr<Policy> (*create)(Pool&, const Tuning&);
  v1::LeaseMode lease_mode;
};

constexpr std::array<PolicyDescription, 6> kPolicies = {{
    {"schedule", CreateSchedulePolicy, v1::LEASE_MODE_SLICES},
    {"bounded-hash", CreateBoundedHashPolicy, v1::LEASE_MODE_WHOLE_KEYS},
    {"bounded-hash-slices", CreateBoundedHashPolicy, v1::LEASE_MODE_SLICES},
    {"pinned", CreatePinnedPolicy, v1::LEASE_MODE_WHOLE_KEYS},
    {"least-loaded", CreateLeastLoadedPolicy, v1::LEASE_MODE_WHOLE_KEYSET},
    {"least-loaded-holder", CreateLeastLoadedHolderPolicy, v1::LEASE_MODE_SLICES},
}};

const PolicyDescription* FindPolicy(std::string_view name) {
  for (const PolicyDescription& policy : kPolicies) {
    if (policy.name == name) return &policy;
  }
  return nullptr;
}

// After a failover the workers attach one by one. Placing keys on the first would duplicate what
// the others hold, so tasks wait until the attachments pause, but no longer than a limit.
struct AttachPeriod {
  bool CheckEnded(TimePoint now) {
    if (std::exchange(has_new_worker, false)) {
      start_time = std::min(start_time, now);
      end_time = std::min(now + kAttachPause, start_time + kMaxAttachPeriod);
    }
    has_ended |= now >= end_time;
    return has_ended;
  }

  bool has_new_worker = false;
  bool has_ended = false;
  TimePoint start_time = TimePoint::max();
  TimePoint end_time;
};

class ShardScheduler final : public Scheduler {
 public:
  ShardScheduler(const PolicyDescription& description, const Tuning& tuning, uint64_t epoch,
                 SchedulerObserver* observer)
      : policy_name_(description.name),
        observer_(observer),
        tuning_(tuning),
        pool_(tuning_, epoch),
        plans_(pool_, tuning_, description.lease_mode),
        fair_queue_(tuning_),
        runner_(pool_, fair_queue_, epoch),
        stall_detector_(pool_, tuning_),
        policy_(description.create(pool_, tuning_)) {}

  void AttachWorker(const v1::WorkerHello& hello) override {
    DetachWorker(hello.name(), Duration::zero());
    departed_workers_.erase(hello.name());
    runner_.HandleWorkerReturn(pool_.AddWorker(hello));
    attach_period_.has_new_worker = true;
  }

  void DetachWorker(const std::string& name, Duration silence) override {
    Worker* worker = pool_.FindWorker(name);
    if (worker == nullptr) return;
    runner_.HandleWorkerLoss(*worker, silence);
    departed_workers_[name] = {worker->budgets};
    stall_detector_.ForgetWorker(*worker);
    pool_.RemoveWorker(*worker);
    if (pool_.GetWorkers().empty()) attach_period_ = {};
    NotifyObserver();
  }

  void SetWorkerDraining(const std::string& name, bool is_draining) override {
    if (Worker* worker = pool_.FindWorker(name)) pool_.SetDraining(*worker, is_draining);
  }

  void SetWorkerSilent(const std::string& name, bool is_silent) override {
    if (const Worker* worker = pool_.FindWorker(name))
      stall_detector_.SetSilent(*worker, is_silent);
  }

  void HandleReport(const std::string& name, const v1::WorkerReport& report) override {
    Worker* worker = pool_.FindWorker(name);
    if (worker == nullptr) return;
    pool_.ApplyReport(*worker, report);
    runner_.EndCompletedLoads();
    stall_detector_.RecordReport(*worker, report);
    for (const uint64_t task_id : report.computed_task_ids())
      runner_.HandleComputed(*worker, task_id);
    for (const v1::TaskResult& result : report.results()) runner_.HandleResult(*worker, result);
    for (const uint64_t task_id : report.lost_task_ids()) runner_.HandleLostTask(*worker, task_id);
    if (report.is_stopping()) {
      pool_.SetStopping(*worker);
      runner_.HandleWorkerLoss(*worker);
    }
    NotifyObserver();
  }

  void SetTenant(const std::string& name, const TenantOptions& options) override {
    fair_queue_.SetTenant(name, options);
  }

  void SetOverloaded(bool is_overloaded) override { fair_queue_.SetOverloaded(is_overloaded); }

  absl::Status CheckAdmission(const v1::JobHeader& header, const v1::Plan& plan,
                              const v1::Manifest& manifest) override {
    KL_RETURN_IF_ERROR(plan::ValidateRecordCount(plan, header.record_count()));
    KL_ASSIGN_OR_RETURN(const TaskNeeds needs, plans_.GetJobNeeds(header, plan, manifest));
    if (!pool_.GetWorkers().empty() && !pool_.FitsAttachedWorker(needs)) {
      for (const auto& [name, worker] : departed_workers_) {
        if (!worker.budgets.CanHold(needs)) continue;
        return MakeError(ErrorCode::kUnavailable,
                         fmt::format("the job fits only workers that are down, such as {}", name));
      }
      return MakeBudgetError(plan, needs, pool_.GetAttachedBudgets());
    }
    return fair_queue_.CheckAdmission(header.identity().tenant(), fair_queue_.GetFlow(header, plan),
                                      pool_.GetThreadCount());
  }

  void AddJob(JobSubmission submission) override {
    Job* job = runner_.OpenJob(submission.record, *submission.plan);
    if (job == nullptr) return;
    new_jobs_.emplace_back(job->number, std::move(submission));
  }

  std::optional<JobCompletion> RemoveJob(const std::string& tenant,
                                         const std::string& job_id) override {
    Job* job = runner_.FindJob(tenant, job_id);
    if (job == nullptr) return std::nullopt;
    return runner_.CloseJob(*job);
  }

  bool IsJobRunning(const std::string& tenant, const std::string& job_id) const override {
    const Job* job = runner_.FindJob(tenant, job_id);
    return job != nullptr && job->is_running;
  }

  std::vector<v1::TaskTrace> GetJobTraces(const std::string& tenant,
                                          const std::string& job_id) const override {
    const Job* job = runner_.FindJob(tenant, job_id);
    return job == nullptr ? std::vector<v1::TaskTrace>() : job->completion.traces;
  }

  void PrefetchGeneration(std::shared_ptr<const v1::Manifest> manifest,
                          const v1::ObjectReference& reference) override {
    if (tuning_.prefetch) prefetch_queue_.AddGeneration(std::move(manifest), reference);
  }

  bool IsLoadingKeys(const v1::GenerationIdentity& identity) const override {
    return (prefetch_queue_.Contains(identity) && !pool_.GetWorkers().empty()) ||
           pool_.CountLoads(identity) > 0;
  }

  void DropGeneration(const std::string& tenant, uint64_t generation) override {
    prefetch_queue_.RemoveGenerations(tenant, generation);
    plans_.RemoveGenerations(tenant, generation);
  }

  SchedulerOutput Advance(TimePoint now) override {
    TimePoint wake_time = std::min(runner_.ResumeDelayedParts(now), ExpireDepartedWorkers(now));
    if (!pool_.GetWorkers().empty() && attach_period_.CheckEnded(now)) {
      if (budgets_version_ != pool_.GetBudgetsVersion()) {
        budgets_version_ = pool_.GetBudgetsVersion();
        budget_check_time_ = now + kLargeWorkerTimeout;
        runner_.RequeueSuspendedTasks();
      }
      const bool is_tick = now >= tick_time_ + kTickInterval;
      if (is_tick) {
        RunPeriodicChecks(now);
        batch_former_.UpdateHeldWork();
        batch_former_.MeasureBacklog(now);
        policy_->BeginTick(now);
      }
      StartNewWork(now);
      if (is_tick)
        pool_.GetBulkTasks().UpdateLimit(pool_.GetWorkers(), GetBulkWaitSeconds(now), now);
      DispatchIsolatedTasks(now);
      DispatchTasks(is_tick, now);
      if (is_tick) {
        const double elapsed_s = ToSeconds(std::min<Duration>(now - tick_time_, 2 * kTickInterval));
        pool_.MeasureTransfers(elapsed_s, now);
        fair_queue_.SetReceivingFraction(pool_.GetReceivingFraction());
        policy_->Rebalance(elapsed_s, now);
        tick_time_ = now;
      }
      if (observer_ != nullptr) observer_->ObserveDispatch(pool_, runner_, now);
    }
    NotifyObserver();
    if (!pool_.GetWorkers().empty() && HasPendingWork()) {
      wake_time =
          std::min(wake_time, (attach_period_.has_ended ? tick_time_ : now) + kTickInterval);
    }
    return {pool_.TakeCommands(), runner_.TakeCompletions(), wake_time};
  }

  v1::PoolSnapshot GetSnapshot() const override {
    v1::PoolSnapshot snapshot = DescribePool(pool_, fair_queue_);
    snapshot.set_policy(policy_name_);
    runner_.AddCounters(snapshot);
    return snapshot;
  }

 private:
  struct DepartedWorker {
    WorkerBudgets budgets;
    // Set by the next Advance, because events carry no time.
    std::optional<TimePoint> expiry_time;
  };

  void NotifyObserver() const {
    if (observer_ != nullptr) observer_->ObserveEvent(pool_, runner_);
  }

  // Returns the time of the next expiry.
  TimePoint ExpireDepartedWorkers(TimePoint now) {
    TimePoint next_time = TimePoint::max();
    for (auto entry = departed_workers_.begin(); entry != departed_workers_.end();) {
      const TimePoint expiry_time = entry->second.expiry_time.value_or(now + kLargeWorkerTimeout);
      entry->second.expiry_time = expiry_time;
      if (expiry_time > now) next_time = std::min(next_time, expiry_time);
      entry = expiry_time > now ? std::next(entry) : departed_workers_.erase(entry);
    }
    return next_time;
  }

  bool HasPendingWork() const {
    return !pool_.GetBacklog().empty() || pool_.HasLoads() || !runner_.GetAttempts().empty() ||
           !runner_.GetIsolatedTasks().empty() || !runner_.GetSuspendedTasks().empty() ||
           !new_jobs_.empty() || !prefetch_queue_.IsEmpty();
  }

  // Whether the task's job avoids every other available worker, so that a hedge could run nowhere.
  bool LacksSubstitute(uint64_t task_id) const {
    const auto found = runner_.GetAttempts().find(task_id);
    if (found == runner_.GetAttempts().end()) return false;
    const Attempt& attempt = found->second;
    const ValueLosses& losses = attempt.job->value_losses;
    if (!attempt.worker->is_stalled || attempt.worker->is_cut_off ||
        attempt.worker->has_failed_task || !losses.HasAvoidedWorkers() ||
        losses.IsAvoided(attempt.worker->id)) {
      return false;
    }
    return std::ranges::none_of(pool_.GetWorkers(), [&](const Worker* worker) {
      return worker->IsAvailable() && !losses.IsAvoided(worker->id);
    });
  }

  void RunPeriodicChecks(TimePoint now) {
    if (now >= stall_check_time_ + kStallCheckInterval) {
      stall_check_time_ = now;
      runner_.ScaleRanks(fair_queue_.UpdateShares(now));
      for (const auto& [id, working_set] :
           absl::btree_map<uint64_t, WorkingSet*>(pool_.GetBacklog())) {
        runner_.CorrectFirstRank(*working_set);
      }
      PromoteLateTasks(now);
      for (const uint64_t task_id : stall_detector_.FindLateTasks(runner_.GetAttempts(), now)) {
        if (LacksSubstitute(task_id)) {
          runner_.MaybeExchangeWorkers(task_id);
        } else {
          runner_.Hedge(task_id);
        }
      }
    }
    if (now >= budget_check_time_) {
      budget_check_time_ = now + kBudgetCheckInterval;
      FailOversizedJobs();
    }
    if (now >= plan_expiry_time_) {
      plan_expiry_time_ = now + kPlanLifetime;
      plans_.RemovePlansUnusedSince(now - kPlanLifetime);
    }
  }

  // Whether the batches that yield would take few cores if each ran after kPromotionDelay. In a
  // saturated pool they would take the cores that end the backlog.
  bool CanAffordPartialBatches(TimePoint now) const {
    double core_count = 0;
    for (const auto& [id, working_set] : pool_.GetBacklog()) {
      if (!working_set->is_filling) continue;
      core_count += working_set->plan->GetLoneSeconds() *
                    std::min(working_set->demand.GetTaskRate(now), 1 / ToSeconds(kPromotionDelay));
    }
    return core_count <= kMaxPartialBatchFraction * pool_.GetThreadCount();
  }

  // Ranks count only arithmetic, and serve each flow's first work in order of arrival. So while
  // transfers and round trips limit the pool, that work can take seconds. A task of a light flow
  // that has waited behind such a backlog overtakes it. The new rank is that of the
  // first other task, so none starves.
  void PromoteLateTasks(TimePoint now) {
    if (!tuning_.fair_queueing) return;
    uint64_t first_rank = UINT64_MAX;
    TimePoint backlog_start_time = TimePoint::max();
    for (const auto& [id, working_set] : pool_.GetBacklog()) {
      const ReadyTask& first = *working_set->queue.begin();
      if (!first.is_promoted) first_rank = std::min(first_rank, first.rank);
      if (fair_queue_.HasShortPartBacklog(*runner_.FindJob(first.job_number)->flow,
                                          pool_.GetThreadCount())) {
        backlog_start_time = std::min(backlog_start_time, first.job_start_time);
      }
    }
    if (backlog_start_time == TimePoint::max() || first_rank == UINT64_MAX) return;
    const bool promotes_partial_batches = CanAffordPartialBatches(now);
    std::vector<ReadyTask> late_tasks;
    for (const auto& [id, working_set] : pool_.GetBacklog()) {
      const ReadyTask& first = *working_set->queue.begin();
      if (working_set->is_filling && !promotes_partial_batches) continue;
      if (!first.is_promoted && first.job_start_time >= backlog_start_time &&
          first.job_start_time + kPromotionDelay < now &&
          fair_queue_.IsLight(*runner_.FindJob(first.job_number)->flow)) {
        late_tasks.push_back(first);
      }
    }
    for (const ReadyTask& ready : late_tasks) runner_.Promote(ready, first_rank);
  }

  // The longest that a bulk task at the head of a queue has waited.
  double GetBulkWaitSeconds(TimePoint now) const {
    double wait_s = 0;
    for (const auto& [id, working_set] : pool_.GetBacklog()) {
      if (working_set->queue.begin()->bulk_s == 0) continue;
      wait_s = std::max(wait_s, working_set->GetWaitSeconds(now));
    }
    return wait_s;
  }

  const WorkingSet& GetWorkingSet(const ReadyTask& ready) {
    return *runner_.FindJob(ready.job_number)->plan->working_sets[ready.group_index];
  }

  TaskNeeds GetNeeds(const ReadyTask& ready) {
    return {GetWorkingSet(ready).stage_key_bytes, ready.workspace_bytes, ready.bulk_s};
  }

  // A job that only a draining worker can run keeps waiting, because that worker may return.
  void FailOversizedJobs() {
    for (const ReadyTask& ready : std::set(runner_.GetSuspendedTasks())) {
      Job* job = runner_.FindJob(ready.job_number);
      if (job == nullptr || pool_.FitsAttachedWorker(GetNeeds(ready))) continue;
      runner_.CompleteJob(
          *job, MakeBudgetError(*job->plan->source, GetNeeds(ready), pool_.GetAttachedBudgets()));
    }
  }

  // Returns whether it suspended the task.
  bool MaybeSuspendTask(const ReadyTask& ready) {
    if (pool_.FitsActiveWorker(GetNeeds(ready))) return false;
    runner_.SuspendTask(ready);
    return true;
  }

  void StartNewWork(TimePoint now) {
    prefetch_queue_.StartPrefetches(now);
    for (const auto& [job_number, submission] : new_jobs_) {
      if (runner_.FindJob(job_number) == nullptr) continue;
      Job& job = *runner_.FindJob(job_number);
      const absl::StatusOr<BoundPlan*> plan = plans_.BindPlan(
          {submission.plan, job.record->plan(), *submission.manifest, job.record->manifest(),
           plan::GetPartChunkCount(*submission.plan, job.record->header().record_count(), 0)},
          now);
      if (!plan.ok()) {
        runner_.CompleteJob(job, plan.status());
        continue;
      }
      runner_.StartJob(job, **plan, now);
    }
    new_jobs_.clear();
  }

  // Returns the workers that can run the task, without those that its job avoids while another
  // works. The blame for a lost value may have fallen on the only healthy worker.
  std::vector<Worker*> ListCandidates(const Job& job, const ReadyTask& ready) {
    const WorkingSet& working_set = GetWorkingSet(ready);
    const TaskNeeds needs = GetNeeds(ready);
    std::vector<Worker*> workers = pool_.GetWorkers();
    std::erase_if(workers,
                  [&](const Worker* worker) { return !pool_.CanRun(*worker, working_set, needs); });
    const auto is_avoided = [&](const Worker* worker) {
      return job.value_losses.IsAvoided(worker->id);
    };
    const auto is_substitute = [&](const Worker* worker) {
      return !is_avoided(worker) && !worker->has_failed_task;
    };
    // A stall ends by itself.
    const auto is_stalled_substitute = [&](const Worker* worker) {
      return worker->is_stalled && worker->IsActive() && is_substitute(worker);
    };
    if (std::ranges::any_of(workers, is_substitute) ||
        std::ranges::any_of(pool_.GetWorkers(), is_stalled_substitute)) {
      std::erase_if(workers, is_avoided);
    }
    return workers;
  }

  // During an outage every part becomes isolated, and moving its keys would not help it. So a
  // worker loads keys for one isolated task at a time, and rarely while its tasks fail. A
  // streamed task counts as a load to its end, and so only limits the rate too.
  static bool CanLoadForIsolatedTask(const Worker& worker, TimePoint now) {
    return !worker.is_receiving_keys &&
           ((worker.load_count == 0 && !worker.has_failed_task) ||
            now >= worker.isolated_load_time + kFailedWorkerLoadInterval);
  }

  void DispatchIsolatedTasks(TimePoint now) {
    if (runner_.GetIsolatedTasks().empty()) return;
    std::set<uint64_t> excluded_ids = runner_.ListWorkersWithSuspects();
    // All tasks of a job that avoids workers come here, so each worker takes only a few at once.
    std::map<uint64_t, std::map<uint64_t, uint32_t>> task_counts_by_job;
    std::set<uint64_t> saturated_job_numbers;
    for (const ReadyTask& ready : std::set(runner_.GetIsolatedTasks())) {
      if (excluded_ids.size() == pool_.GetWorkers().size()) return;
      if (saturated_job_numbers.contains(ready.job_number) || MaybeSuspendTask(ready)) continue;
      const Job& job = *runner_.FindJob(ready.job_number);
      const bool is_limited = job.value_losses.HasAvoidedWorkers();
      const auto [task_counts, is_new] = task_counts_by_job.try_emplace(job.number);
      if (is_new && is_limited) task_counts->second = runner_.CountComputingTasks(job);
      const WorkingSet& working_set = GetWorkingSet(ready);
      const auto get_cost = [&](const Worker& worker) {
        return std::tuple(job.parts[ready.part_index].failures.CountErrors(worker.id),
                          worker.has_failed_task,
                          worker.GetBacklogSeconds() +
                              pool_.GetFetchSeconds(Pool::GetMissingBytes(worker, working_set)));
      };
      const auto needs_load = [&](const Worker& worker) {
        return !is_limited && Pool::GetMissingBytes(worker, working_set) > 0;
      };
      Worker* best_worker = nullptr;
      for (Worker* worker : ListCandidates(job, ready)) {
        if (needs_load(*worker) && !CanLoadForIsolatedTask(*worker, now)) {
          excluded_ids.insert(worker->id);
        }
        if (excluded_ids.contains(worker->id) || IsBlocked(*worker, ready.rank)) continue;
        if (is_limited && task_counts->second[worker->id] > worker->thread_count) continue;
        if (best_worker == nullptr || get_cost(*worker) < get_cost(*best_worker)) {
          best_worker = worker;
        }
      }
      if (best_worker == nullptr) {
        if (is_limited) saturated_job_numbers.insert(job.number);
        continue;
      }
      excluded_ids.insert(best_worker->id);
      if (needs_load(*best_worker)) best_worker->isolated_load_time = now;
      runner_.Dispatch(ready, *best_worker, now);
    }
  }

  // Between ticks, only the queues that an event may have unblocked are examined.
  absl::btree_map<uint64_t, WorkingSet*> ListUnblockedSets(bool is_tick) {
    PoolChanges changes = pool_.TakeChanges();
    if (is_tick) return pool_.GetBacklog();
    if (changes.workers.empty()) return std::move(changes.working_sets);
    for (const auto& worker : changes.workers) {
      for (const auto& [id, copy] : worker.second->copies) {
        if (!copy.working_set->queue.empty()) changes.working_sets[id] = copy.working_set;
      }
    }
    changes.working_sets.insert(pool_.GetKeylessBacklog().begin(), pool_.GetKeylessBacklog().end());
    return std::move(changes.working_sets);
  }

  void DispatchTasks(bool is_tick, TimePoint now) {
    // Those that fill their batches come last, and the oldest of them first.
    using Head = std::tuple<TimePoint, ReadyTask, WorkingSet*>;
    std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
    const auto add_head = [&](WorkingSet& working_set) {
      if (working_set.queue.empty()) return;
      batch_former_.UpdateFilling(working_set, now);
      const ReadyTask& first = *working_set.queue.begin();
      heads.emplace(working_set.is_filling ? first.job_start_time : TimePoint::min(), first,
                    &working_set);
    };
    for (const auto& [id, working_set] : ListUnblockedSets(is_tick)) add_head(*working_set);
    while (!heads.empty()) {
      const auto [filling_time, ready, working_set] = heads.top();
      heads.pop();
      if (!MaybeSuspendTask(ready)) {
        Worker* worker = policy_->ChooseWorker(*working_set, now);
        if (worker != nullptr && ready.is_mergeable)
          worker = batch_former_.BindLate(*working_set, *worker, now);
        if (worker == nullptr) continue;
        const std::optional<Batch> batch =
            ready.is_mergeable ? batch_former_.FormBatch(*working_set, *worker, now) : std::nullopt;
        batch ? runner_.DispatchBatch(*batch, *worker, now) : runner_.Dispatch(ready, *worker, now);
      }
      add_head(*working_set);
    }
  }

  const std::string policy_name_;
  SchedulerObserver* const observer_;
  const Tuning tuning_;
  Pool pool_;
  PlanRegistry plans_;
  FairQueue fair_queue_;
  JobRunner runner_;
  StallDetector stall_detector_;
  const std::unique_ptr<Policy> policy_;
  BatchFormer batch_former_{pool_, runner_, tuning_};
  GenerationPrefetchQueue prefetch_queue_{pool_, plans_, *policy_};

  // Jobs that wait for the next Advance, with their numbers. They may have been closed.
  std::vector<std::pair<uint64_t, JobSubmission>> new_jobs_;

  // By name, the workers that may still return.
  std::map<std::string, DepartedWorker> departed_workers_;

  AttachPeriod attach_period_;
  TimePoint tick_time_;
  TimePoint stall_check_time_;
  TimePoint plan_expiry_time_;
  TimePoint budget_check_time_;
  uint64_t budgets_version_ = 0;
};

}  // namespace

SchedulerOptions ParsePolicyLabel(const std::string& label) {
  const std::vector<std::string> fields = absl::StrSplit(label, ':');
  SchedulerOptions options{.policy = fields[0]};
  for (const std::string& field : std::span(fields).subspan(1)) {
    const std::pair<std::string, std::string> entry =
        absl::StrSplit(field, absl::MaxSplits('=', 1));
    options.tuning[entry.first] = entry.second;
  }
  return options;
}

std::vector<std::string> ListPolicyNames() {
  std::vector<std::string> names;
  names.reserve(kPolicies.size());
  for (const PolicyDescription& policy : kPolicies) names.emplace_back(policy.name);
  return names;
}

bool UsesWholeKeys(std::string_view policy) {
  const PolicyDescription* description = FindPolicy(policy);
  return description != nullptr && description->lease_mode != v1::LEASE_MODE_SLICES;
}

absl::StatusOr<std::unique_ptr<Scheduler>> Scheduler::Create(const SchedulerOptions& options) {
  const PolicyDescription* description = FindPolicy(options.policy);
  if (description == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("policy {} is not one of {}", QuoteText(options.policy),
                                 fmt::join(ListPolicyNames(), ", ")));
  }
  Tuning tuning = GetDefaultTuning(description->name);
  KL_RETURN_IF_ERROR(ApplyTuningOverrides(options.tuning, tuning));
  return std::make_unique<ShardScheduler>(*description, tuning, options.epoch, options.observer);
}

}  // namespace keylease::scheduler
