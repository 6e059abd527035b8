#include "coordinator/dispatcher.h"

#include "absl/algorithm/container.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "net/frames/hello.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

// Each Advance costs a pass of the policy and a write per worker, whatever its number of events. So
// advances are spaced out, but only while events arrive faster than one job produces them.
constexpr Duration kLoadedAdvanceInterval = std::chrono::milliseconds(1);
constexpr Duration kLoadWindow = std::chrono::milliseconds(20);
constexpr size_t kMinLoadedEventCount = 20;
// A worker waits longer than this for its first message.
constexpr Duration kAddressProbeTimeout = std::chrono::seconds(3);

void AddMinimumGeneration(const std::string& tenant, uint64_t generation,
                          v1::CoordinatorToWorker& message) {
  v1::MinimumGeneration& minimum_generation = *message.add_minimum_generations();
  minimum_generation.set_tenant(tenant);
  minimum_generation.set_generation(generation);
}

// Ends a run from a held input. Its shard runs the job again once the input is stored.
scheduler::JobCompletion MakeConflictCompletion(const JobKey& key) {
  return {.tenant = key.first,
          .job_id = key.second,
          .status = MakeError(ErrorCode::kUnavailable, "another coordinator has added the job"),
          .has_losing_attempts = true};
}

void ReportWorkerCount(size_t worker_count) {
  static auto& gauge = GetGauge("attached_workers", "Workers attached to this coordinator");
  gauge.Set(static_cast<double>(worker_count));
}

}  // namespace

absl::StatusOr<std::unique_ptr<scheduler::Scheduler>> CreateScheduler(
    const v1::ClusterSettings& settings, uint64_t epoch) {
  scheduler::SchedulerOptions options;
  if (!settings.policy().empty()) options.policy = settings.policy();
  options.epoch = epoch;
  options.tuning.insert(settings.tuning().begin(), settings.tuning().end());
  return scheduler::Scheduler::Create(options);
}

Dispatcher::Dispatcher(Runtime& runtime, uint64_t epoch,
                       std::unique_ptr<scheduler::Scheduler> scheduler)
    : runtime_(runtime),
      epoch_(epoch),
      scheduler_(std::move(scheduler)),
      links_(runtime,
             {.on_attach = std::bind_front(&Dispatcher::SendInitialState, this),
              .on_message = std::bind_front(&Dispatcher::HandleMessage, this),
              .on_detach = std::bind_front(&Dispatcher::HandleDetach, this),
              .on_silence_change = std::bind_front(&Dispatcher::HandleSilenceChange, this)}) {
  ReportWorkerCount(0);
  tasks_.Spawn(RunScheduler());
}

void Dispatcher::AttachWorker(net::Connection connection) {
  if (!links_.HasOtherInstance(connection)) return links_.Attach(std::move(connection));
  tasks_.Spawn(AttachIfAddressReaches(std::move(connection)));
}

Task<void> Dispatcher::AttachIfAddressReaches(net::Connection connection) {
  const std::string name = connection.peer.name;
  const auto worker = workers_.find(name);
  // The other process has not sent its address yet. This one connects again.
  if (worker == workers_.end()) co_return;
  const Endpoint endpoint{worker->second.peer.address(), Role::kWorker, name};
  const absl::StatusOr<v1::Hello> hello =
      co_await WithTimeout(runtime_, kAddressProbeTimeout, net::FetchHello(runtime_, endpoint));
  if ((hello.ok() && hello->instance_id() == connection.peer_instance_id) ||
      !links_.HasOtherInstance(connection)) {
    co_return links_.Attach(std::move(connection));
  }
  // The other process may have lost power a moment ago, which is no reason for a long delay.
  if (!hello.ok()) co_return;
  const absl::Status refusal = net::MakeReplacementError(name, endpoint.address);
  co_await net::RefuseStream(runtime_, std::move(connection), std::string(refusal.message()));
}

void Dispatcher::RequestAdvance() {
  if (++event_count_ == 1) has_events_.NotifyAll();
}

Task<void> Dispatcher::RunScheduler() {
  TimePoint window_start_time = runtime_.GetTime();
  size_t window_event_count = 0;
  while (true) {
    const TimePoint now = runtime_.GetTime();
    if (now - window_start_time > kLoadWindow) {
      window_start_time = now;
      window_event_count /= 2;
    }
    window_event_count += std::exchange(event_count_, 0);
    scheduler::SchedulerOutput output = scheduler_->Advance(now);
    for (scheduler::AddressedCommand& command : output.commands) {
      const auto worker = workers_.find(command.worker);
      if (worker == workers_.end()) continue;
      DeliverPlacements(command.command, worker->second.peer);
      v1::CoordinatorToWorker& outbox = worker->second.link->stream.GetOutbox();
      if (outbox.has_command()) {
        outbox.mutable_command()->MergeFrom(command.command);
      } else {
        *outbox.mutable_command() = std::move(command.command);
      }
    }
    for (scheduler::JobCompletion& completion : output.completions) {
      DeliverCompletion(std::move(completion));
    }
    advanced_.NotifyAll();

    if (window_event_count >= kMinLoadedEventCount) co_await runtime_.Sleep(kLoadedAdvanceInterval);
    if (event_count_ > 0) continue;
    if (output.wake_time == scheduler::TimePoint::max()) {
      co_await has_events_.Wait();
    } else {
      co_await WhenAny(runtime_, has_events_.Wait(),
                       runtime_.Sleep(output.wake_time - runtime_.GetTime()));
    }
  }
}

void Dispatcher::SendInitialState(Links::Peer& link) {
  v1::CoordinatorToWorker& message = link.stream.GetOutbox();
  message.set_epoch(epoch_);
  *message.mutable_store_groups() = shard_.store_groups();
  for (const auto& [tenant, generation] : minimum_generations_) {
    AddMinimumGeneration(tenant, generation, message);
  }
}

void Dispatcher::HandleMessage(Links::Peer& link, v1::WorkerToCoordinator& message) {
  const std::string& name = link.GetName();
  if (message.has_hello()) {
    Worker& worker = workers_[name];
    if (worker.link != nullptr && worker.link != &link) {
      worker.link->stream.Close(MakeError(ErrorCode::kCancelled, "the worker has attached again"));
    }
    worker = {&link};
    worker.peer.set_name(name);
    worker.peer.set_address(message.hello().address());
    // The certificate names the worker.
    message.mutable_hello()->set_name(name);
    scheduler_->AttachWorker(message.hello());
    UpdateMaxWorkspace(message.hello());
    has_had_worker_ = true;
    ApplyDraining(name);
    ReportWorkerCount(workers_.size());
    LogEvent(LogLevel::kInfo, "worker_attached", {{"worker", name}});
  }
  const auto worker = workers_.find(name);
  if (worker == workers_.end() || worker->second.link != &link) return;
  if (message.has_report()) scheduler_->HandleReport(name, message.report());
  for (const v1::MinimumGeneration& applied : message.applied_minimum_generations()) {
    const auto expected = minimum_generations_.find(applied.tenant());
    if (expected != minimum_generations_.end() && expected->second <= applied.generation()) {
      worker->second.unconfirmed_tenants.erase(applied.tenant());
    }
  }
  RequestAdvance();
}

void Dispatcher::UpdateMaxWorkspace(const v1::WorkerHello& hello) {
  const uint64_t lendable_bytes = hello.max_task_workspace_bytes() - hello.task_workspace_bytes();
  const uint64_t byte_count = hello.workspace_budget_bytes() + lendable_bytes;
  if (byte_count <= max_workspace_bytes_) return;
  max_workspace_bytes_ = byte_count;
  if (handle_workspace_growth_) handle_workspace_growth_();
}

void Dispatcher::HandleDetach(Links::Peer& link) {
  const auto worker = workers_.find(link.GetName());
  if (worker == workers_.end() || worker->second.link != &link) return;
  workers_.erase(worker);
  // A worker that crashes on a task may have sent its last heartbeat just before it got the task.
  const int silent_interval_count = std::max(0, link.stream.GetMissedHeartbeatCount() - 2);
  scheduler_->DetachWorker(link.GetName(), silent_interval_count * net::kHeartbeatInterval);
  RequestAdvance();
  ReportWorkerCount(workers_.size());
  LogEvent(LogLevel::kWarning, "worker_detached", {{"worker", link.GetName()}});
}

void Dispatcher::HandleSilenceChange(Links::Peer& link) {
  const auto worker = workers_.find(link.GetName());
  if (worker == workers_.end() || worker->second.link != &link) return;
  scheduler_->SetWorkerSilent(link.GetName(), link.is_silent);
  RequestAdvance();
}

void Dispatcher::ApplyDraining(const std::string& worker_name) {
  scheduler_->SetWorkerDraining(worker_name,
                                absl::c_linear_search(shard_.draining_workers(), worker_name));
}

void Dispatcher::SetShard(const v1::ShardRecord& shard) {
  shard_ = shard;
  for (Links::Peer& link : links_.GetPeers()) {
    *link.stream.GetOutbox().mutable_store_groups() = shard_.store_groups();
    ApplyDraining(link.GetName());
  }
  RequestAdvance();
}

void Dispatcher::SetMinimumGeneration(const std::string& tenant, uint64_t generation) {
  // A shard repeats its minimum generations when it attaches, and so does a tenant's next shard.
  uint64_t& minimum_generation = minimum_generations_[tenant];
  if (generation <= minimum_generation) return;
  minimum_generation = generation;
  scheduler_->DropGeneration(tenant, generation - 1);
  RequestAdvance();
  for (Links::Peer& link : links_.GetPeers()) {
    AddMinimumGeneration(tenant, generation, link.stream.GetOutbox());
  }
  for (auto& [name, worker] : workers_) worker.unconfirmed_tenants.insert(tenant);
}

void Dispatcher::DeliverPlacements(const v1::WorkerCommand& command, const v1::Peer& worker) {
  for (const v1::Task& task : command.tasks()) {
    if (!IsHeldInput(task.input().name())) continue;
    const auto entry = job_owners_.find(GetJobKey(task.header()));
    if (entry == job_owners_.end()) continue;
    const PlacementHandler& handle_placement = entry->second.links.front()->handle_placement_;
    if (!handle_placement) continue;
    handle_placement({entry->first.first, entry->first.second, task.input().name(), worker.name(),
                      worker.address()});
  }
}

void Dispatcher::DeliverCompletion(scheduler::JobCompletion completion) {
  const JobKey key(completion.tenant, completion.job_id);
  if (!discarded_completions_.extract(key).empty()) return;
  const auto entry = job_owners_.extract(key);
  if (entry.empty()) return;
  const auto& owners = entry.mapped().links;
  for (size_t index = 1; index < owners.size(); ++index)
    owners[index]->handle_completion_(completion);
  owners.front()->handle_completion_(std::move(completion));
}

void LocalSchedulerLink::Reset(CompletionHandler handle_completion) {
  std::set<JobKey> keys;
  for (const auto& [key, owners] : dispatcher_.job_owners_) {
    if (absl::c_linear_search(owners.links, this)) keys.insert(key);
  }
  for (const JobKey& key : keys) DisownJob(key);
  handle_completion_ = std::move(handle_completion);
}

void LocalSchedulerLink::SetTenantWeight(const std::string& tenant, double weight) {
  scheduler_.SetTenant(tenant, {.weight = weight});
  dispatcher_.RequestAdvance();
}

Task<absl::Status> LocalSchedulerLink::CheckAdmission(
    const v1::JobHeader& header, const std::shared_ptr<const v1::Plan>& plan,
    const std::shared_ptr<const v1::Manifest>& manifest) {
  for (;; co_await dispatcher_.runtime_.Sleep(std::chrono::milliseconds(20))) {
    if (auto status = TryCheckAdmission(header, plan, manifest)) co_return *std::move(status);
  }
}

std::optional<absl::Status> LocalSchedulerLink::TryCheckAdmission(
    const v1::JobHeader& header, const std::shared_ptr<const v1::Plan>& plan,
    const std::shared_ptr<const v1::Manifest>& manifest) {
  // The workers attach to a new leader one by one, and a larger one may be among the last. A
  // standby that reaches a larger one also takes over within this time.
  constexpr std::chrono::seconds kAttachDuration{10};
  // Without any worker, the scheduler would also admit a job that fits none.
  constexpr std::chrono::seconds kFirstAttachmentTimeout{2};
  if (!dispatcher_.has_had_worker_ &&
      dispatcher_.runtime_.GetTime() < dispatcher_.start_time_ + kFirstAttachmentTimeout) {
    return std::nullopt;
  }
  absl::Status status = scheduler_.CheckAdmission(header, *plan, *manifest);
  if (HasErrorCode(status, ErrorCode::kExceedsBudget) &&
      dispatcher_.runtime_.GetTime() < dispatcher_.start_time_ + kAttachDuration) {
    return MakeError(ErrorCode::kUnavailable,
                     "the job fits none of the workers that have attached so far");
  }
  return status;
}

void LocalSchedulerLink::AddJob(scheduler::JobSubmission submission) {
  const v1::JobRecord& record = *submission.record;
  const bool is_held = !record.inputs().empty() && IsHeldInput(record.inputs(0).name());
  auto [entry, is_new] = dispatcher_.job_owners_.try_emplace(GetJobKey(record.header()));
  if (absl::c_linear_search(entry->second.links, this)) return;
  if (entry->second.held_record != nullptr) {
    const JobKey key = entry->first;
    LocalSchedulerLink& previous_owner = *entry->second.links.front();
    previous_owner.DisownJob(key);
    previous_owner.handle_completion_(MakeConflictCompletion(key));
    return AddJob(std::move(submission));
  }
  if (is_held && !is_new) return handle_completion_(MakeConflictCompletion(entry->first));
  entry->second.links.push_back(this);
  // No record is created constant.
  if (is_held)
    entry->second.held_record = std::const_pointer_cast<v1::JobRecord>(submission.record);
  scheduler_.AddJob(std::move(submission));
  dispatcher_.RequestAdvance();
}

void LocalSchedulerLink::ReplaceHeldInput(const v1::JobRecord& record) {
  const auto entry = dispatcher_.job_owners_.find(GetJobKey(record.header()));
  if (entry == dispatcher_.job_owners_.end()) return;
  const auto& [links, held_record] = entry->second;
  if (held_record != nullptr && links.front() == this) {
    *held_record->mutable_inputs() = record.inputs();
  }
}

std::optional<scheduler::JobCompletion> LocalSchedulerLink::DisownJob(const JobKey& key) {
  const auto entry = dispatcher_.job_owners_.find(key);
  if (entry == dispatcher_.job_owners_.end()) return std::nullopt;
  auto& owners = entry->second.links;
  owners.erase(std::remove(owners.begin(), owners.end(), this), owners.end());
  if (!owners.empty()) return std::nullopt;
  dispatcher_.job_owners_.erase(entry);
  dispatcher_.RequestAdvance();
  std::optional<scheduler::JobCompletion> removed = scheduler_.RemoveJob(key.first, key.second);
  if (!removed) dispatcher_.discarded_completions_.insert(key);
  return removed;
}

Task<std::optional<scheduler::JobCompletion>> LocalSchedulerLink::RemoveJob(
    const v1::JobHeader& header) {
  co_return DisownJob(GetJobKey(header));
}

Task<JobProgress> LocalSchedulerLink::GetJobProgress(const v1::JobHeader& header) {
  const std::string& tenant = header.identity().tenant();
  if (!scheduler_.IsJobRunning(tenant, header.job_id())) co_return JobProgress();
  co_return JobProgress{true, scheduler_.GetJobTraces(tenant, header.job_id())};
}

Task<void> LocalSchedulerLink::PrefetchGeneration(std::shared_ptr<const v1::Manifest> manifest,
                                                  v1::ObjectReference reference) {
  scheduler_.PrefetchGeneration(manifest, reference);
  dispatcher_.RequestAdvance();
  while (scheduler_.IsLoadingKeys(manifest->identity())) co_await dispatcher_.advanced_.Wait();
}

void LocalSchedulerLink::SetMinimumGeneration(const std::string& tenant, uint64_t generation) {
  dispatcher_.SetMinimumGeneration(tenant, generation);
}

Task<void> LocalSchedulerLink::WaitForMinimumGeneration(std::string tenant) {
  const auto is_unconfirmed = [&](const auto& entry) {
    return entry.second.unconfirmed_tenants.contains(tenant);
  };
  // Each confirmation and each detachment is followed by an Advance.
  while (absl::c_any_of(dispatcher_.workers_, is_unconfirmed))
    co_await dispatcher_.advanced_.Wait();
}

}  // namespace keylease::coordinator
