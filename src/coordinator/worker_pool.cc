#include "coordinator/worker_pool.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"

namespace keylease::coordinator {
namespace {

void AddMinimumGeneration(v1::CoordinatorToWorker& message, const std::string& tenant,
                          uint64_t generation) {
  v1::MinimumGeneration& minimum_generation = *message.add_minimum_generations();
  minimum_generation.set_tenant(tenant);
  minimum_generation.set_generation(generation);
}

void ReportWorkerCount(size_t worker_count) {
  static auto& gauge = GetGauge("attached_workers", "Workers attached to this coordinator");
  gauge.Set(static_cast<double>(worker_count));
}

}  // namespace

WorkerPool::WorkerPool(TermContext& context, Registry& registry, scheduler::Scheduler& scheduler)
    : context_(context),
      registry_(registry),
      scheduler_(scheduler),
      streams_(context, {std::bind_front(&WorkerPool::SendInitialWorkerState, this),
                         std::bind_front(&WorkerPool::HandleMessage, this),
                         std::bind_front(&WorkerPool::HandleDetach, this)}) {}

void WorkerPool::SendInitialWorkerState(const Streams::PeerPointer& peer) {
  v1::CoordinatorToWorker& message = streams_.GetOutbox(peer);
  message.set_epoch(context_.GetEpoch());
  *message.mutable_store_groups() = registry_.GetDurableStoreGroups();
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    // `retiring` is cleared only after `current` has become durable.
    const uint64_t minimum_generation =
        (tenant.has_retiring() ? tenant.retiring() : tenant.current()).identity().generation();
    if (minimum_generation > 1) AddMinimumGeneration(message, name, minimum_generation);
  }
}

void WorkerPool::HandleMessage(const Streams::PeerPointer& peer, v1::WorkerToCoordinator& message) {
  if (message.has_hello()) {
    if (const auto earlier = workers_.find(peer->name); earlier != workers_.end()) {
      streams_.Detach(Streams::PeerPointer(earlier->second.peer));
    }
    workers_[peer->name] = {peer};
    // The certificate names the worker.
    message.mutable_hello()->set_name(peer->name);
    scheduler_.AttachWorker(message.hello());
    ApplyDraining(peer->name);
    ReportWorkerCount(workers_.size());
    LogEvent(LogLevel::kInfo, "worker_attached", {{"worker", peer->name}});
  }
  const auto worker = workers_.find(peer->name);
  if (worker == workers_.end() || worker->second.peer != peer) return;
  if (message.has_report()) scheduler_.HandleReport(peer->name, message.report());
  auto& unconfirmed_minimum_generations = worker->second.unconfirmed_minimum_generations;
  for (const v1::MinimumGeneration& minimum_generation : message.applied_minimum_generations()) {
    const auto expected = unconfirmed_minimum_generations.find(minimum_generation.tenant());
    if (expected != unconfirmed_minimum_generations.end() &&
        expected->second <= minimum_generation.generation()) {
      unconfirmed_minimum_generations.erase(expected);
    }
  }
}

void WorkerPool::HandleDetach(const Streams::PeerPointer& peer) {
  const auto worker = workers_.find(peer->name);
  if (worker == workers_.end() || worker->second.peer != peer) return;
  workers_.erase(worker);
  scheduler_.DetachWorker(peer->name);
  ReportWorkerCount(workers_.size());
  LogEvent(LogLevel::kWarning, "worker_detached", {{"worker", peer->name}});
}

void WorkerPool::SendCommand(scheduler::AddressedCommand command) {
  const auto worker = workers_.find(command.worker);
  if (worker == workers_.end()) return;
  v1::CoordinatorToWorker& outbox = streams_.GetOutbox(worker->second.peer);
  // Advance gives one command per worker, and the outbox is flushed after each Advance.
  *outbox.mutable_command() = std::move(command.command);
}

void WorkerPool::ApplyDraining(const std::string& name) {
  const auto& names = registry_.GetCell().draining_workers();
  scheduler_.SetWorkerDraining(name, std::find(names.begin(), names.end(), name) != names.end());
}

void WorkerPool::PublishCell() {
  for (const Streams::PeerPointer& peer : streams_.GetPeers()) {
    *streams_.GetOutbox(peer).mutable_store_groups() = registry_.GetDurableStoreGroups();
    ApplyDraining(peer->name);
  }
}

void WorkerPool::PublishMinimumGeneration(const std::string& tenant, uint64_t generation) {
  for (const Streams::PeerPointer& peer : streams_.GetPeers()) {
    AddMinimumGeneration(streams_.GetOutbox(peer), tenant, generation);
  }
  for (auto& entry : workers_) entry.second.unconfirmed_minimum_generations[tenant] = generation;
}

bool WorkerPool::IsMinimumGenerationApplied(const std::string& tenant) const {
  return std::none_of(workers_.begin(), workers_.end(), [&](const auto& entry) {
    return entry.second.unconfirmed_minimum_generations.contains(tenant);
  });
}

}  // namespace keylease::coordinator
