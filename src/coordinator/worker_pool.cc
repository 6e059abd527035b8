#include "coordinator/worker_pool.h"

#include <algorithm>

#include "common/logging.h"
#include "common/metrics.h"

namespace keylease::coordinator {
namespace {

void AddFloor(v1::CoordinatorToWorker& message, const std::string& tenant, uint64_t generation) {
  v1::GenerationFloor& floor = *message.add_floors();
  floor.set_tenant(tenant);
  floor.set_generation(generation);
}

void ReportWorkerCount(size_t worker_count) {
  static auto& gauge = GetGauge("attached_workers", "Workers attached to this coordinator");
  gauge.Set(static_cast<double>(worker_count));
}

}  // namespace

WorkerPool::WorkerPool(TermContext& context, Registry& registry, placement::Scheduler& scheduler)
    : context_(context),
      registry_(registry),
      scheduler_(scheduler),
      streams_(context, {std::bind_front(&WorkerPool::GreetWorker, this),
                         std::bind_front(&WorkerPool::HandleMessage, this),
                         std::bind_front(&WorkerPool::HandleDetach, this)}) {}

void WorkerPool::GreetWorker(const Streams::PeerPointer& peer) {
  v1::CoordinatorToWorker& message = streams_.GetOutbox(peer);
  message.set_epoch(context_.GetEpoch());
  *message.mutable_store_groups() = registry_.GetCell().store_groups();
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    // `retiring` is cleared only after `current` has become durable.
    const uint64_t floor =
        (tenant.has_retiring() ? tenant.retiring() : tenant.current()).identity().generation();
    if (floor > 1) AddFloor(message, name, floor);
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
  auto& unconfirmed_floors = worker->second.unconfirmed_floors;
  for (const v1::GenerationFloor& floor : message.applied_floors()) {
    const auto expected = unconfirmed_floors.find(floor.tenant());
    if (expected != unconfirmed_floors.end() && expected->second <= floor.generation()) {
      unconfirmed_floors.erase(expected);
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

void WorkerPool::SendCommand(placement::AddressedCommand command) {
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
    *streams_.GetOutbox(peer).mutable_store_groups() = registry_.GetCell().store_groups();
    ApplyDraining(peer->name);
  }
}

void WorkerPool::PublishFloor(const std::string& tenant, uint64_t generation) {
  for (const Streams::PeerPointer& peer : streams_.GetPeers()) {
    AddFloor(streams_.GetOutbox(peer), tenant, generation);
  }
  for (auto& entry : workers_) entry.second.unconfirmed_floors[tenant] = generation;
}

bool WorkerPool::IsFloorApplied(const std::string& tenant) const {
  return std::none_of(workers_.begin(), workers_.end(), [&](const auto& entry) {
    return entry.second.unconfirmed_floors.contains(tenant);
  });
}

}  // namespace keylease::coordinator
