// Sends the inputs of provisional jobs to the workers that the scheduler chooses, and receives
// their results. worker/payload_exchange.h has the protocol.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "gateway/coordinator_client.h"
#include "gateway/limits/tenant_limits.h"
#include "net/frames/channel.h"

namespace keylease::gateway {

// Not thread-safe.
class HeldInputs {
 public:
  // One job's input, which placements can name by its ticket while this exists.
  class Entry {
   public:
    Entry(HeldInputs& owner, Identity caller, std::string job_id, Buffer input);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { owner_.entries_.erase(ticket_); }

    uint64_t GetTicket() const { return ticket_; }
    // Returns the content of `result` if a worker has sent it, and otherwise an empty buffer. Waits
    // briefly for a response in transit.
    Task<Buffer> TakeResult(const v1::ObjectReference& result);

   private:
    friend class HeldInputs;
    struct ChargedResult {
      Buffer content;
      MemoryQuota::Charge charge;
    };

    HeldInputs& owner_;
    const uint64_t ticket_;
    const Identity caller_;
    const std::string job_id_;
    const Buffer input_;
    size_t pending_exchange_count_ = 0;
    // A task that ran twice may have produced two.
    std::vector<ChargedResult> results_;
    std::optional<Promise<>> exchange_ended_;
  };

  HeldInputs(Runtime& runtime, CoordinatorClient& coordinator, TenantLimits& limits);

  // False while a worker that gets tasks is unreachable from here. Jobs must then store their
  // inputs.
  bool CanReachWorkers() const { return runtime_.GetTime() >= suspension_end_time_; }
  void HandlePlacement(const v1::Placement& placement);

 private:
  struct WorkerLink {
    WorkerLink(Runtime& runtime, Endpoint worker) : channel(runtime, std::move(worker)) {}

    net::Channel channel;
    size_t exchange_count = 0;
    bool was_used = false;
    // Of the first failure since the last response.
    std::optional<TimePoint> failure_time;
  };

  Task<void> ExchangePayloads(uint64_t ticket, WorkerLink& link, net::Message request);
  void RecordFailure(WorkerLink& link, TimePoint start_time, const absl::Status& status);
  void CloseIdleLinks();

  Runtime& runtime_;
  CoordinatorClient& coordinator_;
  TenantLimits& limits_;
  uint64_t next_ticket_ = 1;
  // By ticket.
  absl::flat_hash_map<uint64_t, Entry*> entries_;
  // By the worker's name and address.
  std::map<std::pair<std::string, std::string>, WorkerLink> links_;
  TimePoint suspension_end_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace keylease::gateway
