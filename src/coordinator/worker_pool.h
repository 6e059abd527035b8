// Connects the attached workers to the scheduler.
#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "coordinator/registry.h"
#include "coordinator/stream_set.h"
#include "scheduler/scheduler.h"

namespace keylease::coordinator {

class WorkerPool {
 public:
  using Streams = StreamSet<v1::WorkerToCoordinator, v1::CoordinatorToWorker>;

  WorkerPool(TermContext& context, Registry& registry, scheduler::Scheduler& scheduler);

  Streams& GetStreams() { return streams_; }

  void SendCommand(scheduler::AddressedCommand command);

  // Applies the cell's store groups and draining workers.
  void PublishCell();

  // Tells every worker to drop the tenant's generations below `generation`, which must be durable.
  void PublishMinimumGeneration(const std::string& tenant, uint64_t generation);
  // Whether every attached worker has applied the tenant's last published minimum generation.
  bool IsMinimumGenerationApplied(const std::string& tenant) const;

 private:
  struct Worker {
    Streams::PeerPointer peer;
    // By tenant.
    std::map<std::string, uint64_t> unconfirmed_minimum_generations;
  };

  void SendInitialWorkerState(const Streams::PeerPointer& peer);
  void HandleMessage(const Streams::PeerPointer& peer, v1::WorkerToCoordinator& message);
  void HandleDetach(const Streams::PeerPointer& peer);
  void ApplyDraining(const std::string& name);

  TermContext& context_;
  Registry& registry_;
  scheduler::Scheduler& scheduler_;
  Streams streams_;
  // Those that have sent their hello, by name.
  std::unordered_map<std::string, Worker> workers_;
};

}  // namespace keylease::coordinator
