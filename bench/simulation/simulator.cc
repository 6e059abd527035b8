#include "bench/simulation/simulator.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/status.h"
#include "bench/simulation/invariant_checker.h"
#include "bench/simulation/simulated_clients.h"
#include "bench/simulation/simulated_worker.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/task_memory.h"
#include "scheduler/tuning.h"
#include "worker/worker_options.h"

namespace keylease::scheduler {
namespace {

// WorkerOptions::task_workspace_bytes over a workspace budget of 4 GB.
constexpr double kTaskWorkspaceFraction = 0.74;

constexpr double kSlowLinkBytesPerSecond = 2.5e6;
constexpr double kSlowCoreFactor = 20;
// The workers attach at time zero, and event times count from here.
constexpr double kStartSeconds = 1;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

v1::ObjectReference MakeReference(const std::string& digest) {
  v1::ObjectReference reference;
  reference.set_digest(digest);
  return reference;
}

absl::StatusOr<SimulatedProgram> MakeProgram(std::shared_ptr<const v1::Plan> plan, std::string id,
                                             const v1::Manifest& manifest,
                                             ckks::KeyStorage storage) {
  KL_ASSIGN_OR_RETURN(auto created_keyset, plan::Keyset::Create(manifest, storage));
  const auto keyset = std::make_shared<const plan::Keyset>(std::move(created_keyset));
  KL_ASSIGN_OR_RETURN(StageKeys stage_keys, FindPlanKeys(*plan, *keyset));
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(plan->parameters()));
  SimulatedProgram program{plan,
                           keyset,
                           std::move(stage_keys),
                           keyset->ListKeys(parameters.GetDigest()),
                           std::move(id),
                           plan::MergeRules(*plan)};
  for (const v1::Plan& merged_plan : plan->merged_plans()) {
    KL_ASSIGN_OR_RETURN(StageKeys merged_keys, FindPlanKeys(merged_plan, *keyset));
    program.merged_programs.push_back(
        {.plan = {plan, &merged_plan},
         .stage_keys = std::move(merged_keys),
         .id = fmt::format("{}/m{}", program.id, program.merged_programs.size())});
  }
  return program;
}

class Simulation {
 public:
  Simulation(const std::vector<SimulatedTenant>& tenants, const std::vector<SimulatedEvent>& events,
             const SimulationOptions& options)
      : tenants_(tenants),
        events_(events),
        options_(options),
        environment_{.costs = options.costs},
        clock_(environment_.events),
        tenant_states_(tenants.size()),
        job_generations_(events.size()) {
    if (options.gateway_count == 0) return;
    clients_.emplace(clock_, options.gateway_count,
                     [this](size_t index) { return AdmitJob(index); });
  }

  absl::StatusOr<SimulationResult> Run() {
    KL_RETURN_IF_ERROR(StartScheduler());
    tuning_ = GetDefaultTuning(options_.scheduler.policy);
    KL_RETURN_IF_ERROR(ApplyTuningOverrides(options_.scheduler.tuning, tuning_));
    for (uint32_t index = 0; index < options_.worker_count; ++index) {
      StartWorker(fmt::format("worker-{}", index));
      workers_.back().GetSpeed().slowdown =
          options_.worker_slowdowns[index % options_.worker_slowdowns.size()];
    }
    for (size_t index = 0; index < tenants_.size(); ++index) {
      KL_RETURN_IF_ERROR(AddGeneration(index));
    }
    for (const SimulatedEvent& event : events_) {
      result_.latencies_s.push_back(event.kind == SimulatedEvent::Kind::kJob ? kInfinity : 0);
    }
    result_.job_costs.resize(events_.size());
    clock_.AddAfter(kStartSeconds + options_.warmup_s, [this] { AddTotals(-1); });
    bool is_hopeless = false;
    for (size_t index = 0; index < events_.size() && !is_hopeless; ++index) {
      clock_.RunUntil(TimePoint(FromSeconds(kStartSeconds + events_[index].time_s)));
      KL_RETURN_IF_ERROR(ApplyEvent(index));
      is_hopeless = HasTooManyLateJobs(index);
    }
    const double end_s = clock_.GetSeconds() + (is_hopeless ? 0 : options_.drain_s);
    for (bool is_drained = false; !is_drained && clock_.GetSeconds() < end_s;) {
      is_drained = open_jobs_.empty() && waiting_job_count_ == 0;
      clock_.RunUntil(clock_.GetTime() + std::chrono::seconds(1));
    }
    if (GetSeconds() >= options_.warmup_s) AddTotals(1);
    // A prefetch belongs to no job, so on a slow worker it may outlast all of them.
    while (IsAnyWorkerPrefetching() && clock_.GetSeconds() < end_s) {
      clock_.RunUntil(clock_.GetTime() + std::chrono::seconds(1));
    }
    for (const auto& worker : environment_.workers) {
      result_.remaining_operation_count += worker.second->CountOperations();
    }
    result_.pool = scheduler_->GetSnapshot();
    if (clients_) result_.overloaded_count = clients_->GetRefusalCount();
    if (checker_) KL_RETURN_IF_ERROR(checker_->GetStatus());
    return std::move(result_);
  }

 private:
  struct Generation {
    std::shared_ptr<const v1::Manifest> manifest;
    v1::ObjectReference reference;
    uint64_t open_job_count = 0;
  };

  struct TenantState {
    std::deque<Generation> generations;
    size_t current_index = 0;
    size_t dropped_generation_count = 0;
  };

  double GetSeconds() const { return clock_.GetSeconds() - kStartSeconds; }

  bool IsAnyWorkerPrefetching() const {
    return std::ranges::any_of(environment_.workers,
                               [](const auto& worker) { return worker.second->IsPrefetching(); });
  }

  static std::string GetPlanDigest(const SimulatedTenant& tenant, size_t plan_index) {
    return fmt::format("{}/p{}", tenant.name, plan_index);
  }

  absl::Status ApplyEvent(size_t index) {
    const SimulatedEvent& event = events_[index];
    RequestAdvance();
    switch (event.kind) {
      case SimulatedEvent::Kind::kJob:
        SubmitJob(index);
        break;
      case SimulatedEvent::Kind::kTakeover:
        return BeginTakeover();
      case SimulatedEvent::Kind::kNewGeneration:
        return AddGeneration(event.tenant_index);
      default:
        InjectFault(event.kind, event.duration_s);
        break;
    }
    return absl::OkStatus();
  }

  absl::Status StartScheduler() {
    if (checker_) KL_RETURN_IF_ERROR(checker_->GetStatus());
    SchedulerOptions options = options_.scheduler;
    options.epoch += takeover_count_;
    if (options_.checks_invariants) options.observer = &checker_.emplace(options);
    KL_ASSIGN_OR_RETURN(scheduler_, Scheduler::Create(options));
    for (const SimulatedTenant& tenant : tenants_)
      scheduler_->SetTenant(tenant.name, tenant.options);
    return absl::OkStatus();
  }

  absl::Status BeginTakeover() {
    ++takeover_count_;
    KL_RETURN_IF_ERROR(StartScheduler());
    has_leader_ = false;
    if (clients_) clients_->SetHasLeader(false);
    clock_.AddAfter(options_.costs.takeover_s, [this, takeover_count = takeover_count_] {
      if (takeover_count != takeover_count_) return;
      has_leader_ = true;
      for (const auto& [name, worker] :
           std::map(environment_.workers.begin(), environment_.workers.end())) {
        AttachWorker(name, *worker);
      }
      for (const auto& [index, submission] : open_jobs_) scheduler_->AddJob(submission);
      if (clients_) clients_->SetHasLeader(true);
    });
    return absl::OkStatus();
  }

  void StartWorker(const std::string& name) {
    v1::WorkerHello hello;
    hello.set_name(name);
    hello.set_address(name);
    hello.set_incarnation(workers_.size());
    hello.set_key_budget_bytes(options_.key_budget_bytes);
    hello.set_workspace_budget_bytes(
        options_.workspace_budget_bytes > 0
            ? options_.workspace_budget_bytes
            : plan::GetDefaultWorkspaceBytes(options_.key_budget_bytes));
    // A simulated task never waits for workspace, but the scheduler counts that of bulk tasks.
    hello.set_task_workspace_bytes(kTaskWorkspaceFraction * hello.workspace_budget_bytes());
    hello.set_max_task_workspace_bytes(
        options_.workspace_budget_bytes > 0 ? hello.task_workspace_bytes() : UINT64_MAX);
    hello.set_max_shared_chunk_count(worker::WorkerOptions().max_shared_chunk_count);
    hello.set_thread_count(options_.thread_count);
    AttachWorker(name, workers_.emplace_back(environment_, hello,
                                             [this, name](const v1::WorkerReport& report) {
                                               scheduler_->HandleReport(name, report);
                                               RequestAdvance();
                                             }));
  }

  void AttachWorker(const std::string& name, SimulatedWorker& worker) {
    environment_.workers[name] = &worker;
    if (has_leader_) scheduler_->AttachWorker(worker.Attach());
    RequestAdvance();
  }

  void InjectFault(SimulatedEvent::Kind kind, double duration_s) {
    const v1::PoolSnapshot pool = scheduler_->GetSnapshot();
    const v1::WorkerSnapshot* busiest = nullptr;
    for (const v1::WorkerSnapshot& worker : pool.workers()) {
      if (environment_.workers.contains(worker.name()) &&
          (busiest == nullptr || worker.task_count() > busiest->task_count())) {
        busiest = &worker;
      }
    }
    if (busiest == nullptr) return;
    const std::string name = busiest->name();
    if (kind == SimulatedEvent::Kind::kSlowWorkerLink ||
        kind == SimulatedEvent::Kind::kSlowWorkerCores) {
      SimulatedWorker::Speed& speed = environment_.workers.at(name)->GetSpeed();
      if (kind == SimulatedEvent::Kind::kSlowWorkerLink) {
        speed.link_bytes_per_s = kSlowLinkBytesPerSecond;
        clock_.AddAfter(duration_s, [&speed] { speed.link_bytes_per_s = 0; });
      } else {
        speed.slowdown *= kSlowCoreFactor;
        clock_.AddAfter(duration_s, [&speed] { speed.slowdown /= kSlowCoreFactor; });
      }
      return;
    }
    const bool is_crash = kind == SimulatedEvent::Kind::kKillWorker;
    SimulatedWorker* worker = environment_.workers.extract(name).mapped();
    worker->SetPaused(true);
    const CostModel& costs = options_.costs;
    clock_.AddAfter(is_crash ? costs.crash_detection_s : costs.pause_detection_s, [this, name] {
      scheduler_->DetachWorker(name);
      RequestAdvance();
    });
    clock_.AddAfter(duration_s, [this, name, worker, is_crash] {
      if (is_crash) return StartWorker(name);
      AttachWorker(name, *worker);
      worker->SetPaused(false);
    });
  }

  absl::Status AddGeneration(size_t tenant_index) {
    const SimulatedTenant& tenant = tenants_[tenant_index];
    std::deque<Generation>& generations = tenant_states_[tenant_index].generations;
    const uint64_t number = generations.size() + 1;
    const Generation& generation = generations.emplace_back(
        Generation{std::make_shared<v1::Manifest>(MakeSimulatedManifest(tenant, number)),
                   MakeReference(fmt::format("/g{}", number))});
    for (size_t index = 0; index < tenant.plans.size(); ++index) {
      KL_ASSIGN_OR_RETURN(
          environment_.programs[GetPlanDigest(tenant, index) + generation.reference.digest()],
          MakeProgram(tenant.plans[index], GetPlanDigest(tenant, index), *generation.manifest,
                      tuning_.key_storage));
    }
    scheduler_->PrefetchGeneration(generation.manifest, generation.reference);
    if (number > 1)
      AdmitGenerationWhenLoaded(tenant_index, GetSeconds() + ToSeconds(kGenerationPrefetchTimeout));
    return absl::OkStatus();
  }

  void AdmitGenerationWhenLoaded(size_t tenant_index, double deadline_s) {
    clock_.AddAfter(options_.costs.job_delay_s, [this, tenant_index, deadline_s] {
      TenantState& state = tenant_states_[tenant_index];
      const v1::Manifest& next = *state.generations[state.current_index + 1].manifest;
      if (GetSeconds() < deadline_s && scheduler_->IsLoadingKeys(next.identity())) {
        return AdmitGenerationWhenLoaded(tenant_index, deadline_s);
      }
      ++state.current_index;
      DropFinishedGenerations(tenant_index);
    });
  }

  void DropFinishedGenerations(size_t tenant_index) {
    TenantState& state = tenant_states_[tenant_index];
    const std::string& name = tenants_[tenant_index].name;
    while (state.dropped_generation_count < state.current_index &&
           state.generations[state.dropped_generation_count].open_job_count == 0) {
      scheduler_->DropGeneration(name, ++state.dropped_generation_count);
      for (SimulatedWorker& worker : workers_) {
        worker.DropGeneration(name, state.dropped_generation_count);
      }
    }
  }

  void SubmitJob(size_t index) {
    ++waiting_job_count_;
    if (!clients_) return AdmitJob(index).IgnoreError();
    const SimulatedEvent& event = events_[index];
    const SimulatedTenant& tenant = tenants_[event.tenant_index];
    v1::JobHeader header;
    header.mutable_identity()->set_tenant(tenant.name);
    header.set_plan_digest(GetPlanDigest(tenant, event.plan_index));
    header.set_record_count(event.record_count);
    clients_->SubmitJob(index, GetSubmissionFlow(header));
  }

  absl::Status AdmitJob(size_t index) {
    const SimulatedEvent& event = events_[index];
    const SimulatedTenant& tenant = tenants_[event.tenant_index];
    const std::shared_ptr<const v1::Plan>& plan = tenant.plans[event.plan_index];
    TenantState& state = tenant_states_[event.tenant_index];
    Generation& generation = state.generations[state.current_index];
    const auto record = std::make_shared<v1::JobRecord>();
    record->mutable_header()->set_job_id(std::to_string(index));
    *record->mutable_header()->mutable_identity() = generation.manifest->identity();
    record->mutable_header()->set_record_count(event.record_count);
    record->mutable_header()->set_record_offset(event.record_offset);
    record->mutable_header()->set_merge_key("client");
    *record->mutable_plan() = MakeReference(GetPlanDigest(tenant, event.plan_index));
    *record->mutable_manifest() = generation.reference;
    record->mutable_header()->set_plan_digest(record->plan().digest());
    absl::Status status = scheduler_->CheckAdmission(record->header(), *plan, *generation.manifest);
    if (clients_ && HasErrorCode(status, ErrorCode::kOverloaded)) return status;
    --waiting_job_count_;
    if (!status.ok()) {
      ++result_.refused_job_count;
      return status;
    }
    uint64_t chunk_bytes = 0;
    chunk_bytes += plan::GetChunkBytes(*plan, plan->inputs());
    for (uint32_t part = 0; part < plan::GetPartCount(*plan, event.record_count); ++part) {
      record->add_inputs()->set_size(chunk_bytes *
                                     plan::GetPartChunkCount(*plan, event.record_count, part));
    }
    job_generations_[index] = &generation;
    ++generation.open_job_count;
    result_.job_costs[index].window_s = GetSeconds() - event.time_s;
    scheduler_->AddJob(open_jobs_[index] = {record, plan, generation.manifest});
    RequestAdvance();
    return status;
  }

  void CompleteJob(const JobCompletion& completion) {
    const size_t index = std::stoul(completion.job_id);
    if (completion.status.ok()) {
      result_.latencies_s[index] =
          GetSeconds() - events_[index].time_s + options_.costs.job_delay_s;
      SimulatedJobCost& cost = result_.job_costs[index];
      cost.compute_s = completion.compute_us / 1e6;
      cost.task_share = 1.0 / std::max(1U, completion.traces.back().merged_job_count());
      for (const v1::TaskTrace& trace : completion.traces) {
        cost.dispatch_s = std::max(cost.dispatch_s, trace.dispatch_us() / 1e6);
        cost.queue_s = std::max(cost.queue_s, trace.queue_us() / 1e6);
      }
    } else {
      ++result_.failed_job_count;
    }
    open_jobs_.erase(index);
    if (clients_) clients_->FinishJob(index);
    --job_generations_[index]->open_job_count;
    DropFinishedGenerations(events_[index].tenant_index);
  }

  bool HasTooManyLateJobs(size_t last_index) {
    for (; events_[checked_event_count_].time_s + options_.late_s < events_[last_index].time_s;
         ++checked_event_count_) {
      if (events_[checked_event_count_].time_s >= options_.warmup_s &&
          result_.latencies_s[checked_event_count_] > options_.late_s) {
        ++late_job_count_;
      }
    }
    return late_job_count_ > options_.max_late_job_count;
  }

  void RequestAdvance() {
    if (std::exchange(is_advance_requested_, true)) return;
    clock_.AddAfter(0, [this] { Advance(); });
  }

  void Advance() {
    is_advance_requested_ = false;
    SchedulerOutput output = scheduler_->Advance(clock_.GetTime());
    for (AddressedCommand& command : output.commands) {
      clock_.AddAfter(options_.costs.message_delay_s, [this, command = std::move(command)] {
        const auto worker = environment_.workers.find(command.worker);
        if (worker != environment_.workers.end()) worker->second->HandleCommand(command.command);
      });
    }
    for (const JobCompletion& completion : output.completions) CompleteJob(completion);
    if (wake_time_ <= clock_.GetTime()) wake_time_ = TimePoint::max();
    if (output.wake_time < wake_time_) {
      wake_time_ = output.wake_time;
      clock_.AddAt(wake_time_, [this] { RequestAdvance(); });
    }
  }

  // `sign` is -1 at the end of the warm-up and 1 at the end of the simulation.
  void AddTotals(int sign) {
    result_.store_key_bytes += sign * environment_.store_key_bytes;
    result_.peer_key_bytes += sign * environment_.peer_key_bytes;
    result_.intermediate_bytes += sign * environment_.intermediate_bytes;
    result_.run_s += sign * environment_.run_s;
    result_.checked_run_s += sign * environment_.checked_run_s;
    for (const SimulatedWorker& worker : workers_) {
      result_.compute_core_s += sign * worker.GetCpu().GetBusySeconds(SimulatedCpu::kCompute);
      result_.transfer_core_s += sign * worker.GetCpu().GetBusySeconds(SimulatedCpu::kTransfer);
      result_.peak_key_bytes =
          std::max(result_.peak_key_bytes, worker.GetKeyCache().GetPeakBytes());
    }
  }

  const std::vector<SimulatedTenant>& tenants_;
  const std::vector<SimulatedEvent>& events_;
  const SimulationOptions& options_;
  std::optional<InvariantChecker> checker_;
  std::unique_ptr<Scheduler> scheduler_;
  uint64_t takeover_count_ = 0;
  bool has_leader_ = true;
  Tuning tuning_;
  SimulatedEnvironment environment_;
  EventQueue& clock_;
  // Crashed workers stay, because pending events refer to them.
  std::deque<SimulatedWorker> workers_;
  std::vector<TenantState> tenant_states_;
  // By event index.
  std::vector<Generation*> job_generations_;
  std::optional<SimulatedClients> clients_;
  // The jobs that are neither admitted nor refused.
  uint64_t waiting_job_count_ = 0;
  // By event index.
  std::map<size_t, JobSubmission> open_jobs_;
  size_t checked_event_count_ = 0;
  size_t late_job_count_ = 0;
  bool is_advance_requested_ = false;
  TimePoint wake_time_ = TimePoint::max();
  SimulationResult result_;
};

}  // namespace

absl::StatusOr<SimulationResult> Simulate(const std::vector<SimulatedTenant>& tenants,
                                          const std::vector<SimulatedEvent>& events,
                                          const SimulationOptions& options) {
  return Simulation(tenants, events, options).Run();
}

v1::Manifest MakeSimulatedManifest(const SimulatedTenant& tenant, uint64_t generation) {
  v1::Manifest manifest;
  manifest.mutable_identity()->set_tenant(tenant.name);
  manifest.mutable_identity()->set_generation(generation);
  if (!tenant.plans.empty()) {
    const v1::ParameterSet& first = tenant.plans.front()->parameters();
    const auto ring = ckks::Parameters::FromProto(first);
    *manifest.mutable_parameters() =
        ring.ok() && ring->IsCatalogPool() ? ckks::ParameterChoice().ToProto() : first;
  }
  for (const v1::KeySlice& slice : tenant.keys) {
    v1::ManifestEntry& entry = *manifest.add_keys();
    *entry.mutable_slice() = slice;
    entry.set_key_digest(fmt::format("{}/{}/{}", manifest.keys_size(), generation, tenant.name));
  }
  return manifest;
}

}  // namespace keylease::scheduler
