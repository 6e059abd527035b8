#include "gateway/held_inputs.h"

#include "base/digest.h"
#include "base/logging.h"
#include "runtime/combinators.h"

namespace keylease::gateway {
namespace {

// The stores also have the result, so a slower response is not awaited.
constexpr std::chrono::milliseconds kResultTimeout{50};
constexpr uint64_t kMinBytesPerMillisecond = 10'000;
// By then the scheduler has noticed a worker that has failed, and places no further task on it.
constexpr std::chrono::seconds kWorkerFailureDelay{2};
constexpr std::chrono::seconds kSuspensionDuration{30};
// Exceeds kSuspensionDuration, so that a link's failure outlasts it.
constexpr std::chrono::seconds kIdleLinkTimeout{60};

}  // namespace

HeldInputs::Entry::Entry(HeldInputs& owner, Identity caller, std::string job_id, Buffer input)
    : owner_(owner),
      ticket_(owner.next_ticket_++),
      caller_(std::move(caller)),
      job_id_(std::move(job_id)),
      input_(std::move(input)) {
  owner.entries_.emplace(ticket_, this);
}

Task<Buffer> HeldInputs::Entry::TakeResult(const v1::ObjectReference& result) {
  Runtime& runtime = owner_.runtime_;
  if (results_.empty() && pending_exchange_count_ > 0) {
    Future<> ended(runtime);
    exchange_ended_ = ended.GetPromise();
    const Duration timeout =
        kResultTimeout + std::chrono::milliseconds(result.size() / kMinBytesPerMillisecond);
    co_await WhenAny(runtime, IgnoreResult(AwaitFuture(std::move(ended))), runtime.Sleep(timeout));
  }
  for (const ChargedResult& candidate : std::exchange(results_, {})) {
    const Buffer& content = candidate.content;
    const std::string digest = co_await ProcessBytes(
        runtime, content.GetSize(), [content] { return ComputeDigest(content.GetView()); });
    if (digest == result.digest()) co_return content;
  }
  co_return Buffer();
}

HeldInputs::HeldInputs(Runtime& runtime, CoordinatorClient& coordinator, TenantLimits& limits)
    : runtime_(runtime), coordinator_(coordinator), limits_(limits) {
  tasks_.Spawn(RunPeriodically(runtime, kIdleLinkTimeout, [this] { CloseIdleLinks(); }));
}

void HeldInputs::HandlePlacement(const v1::Placement& placement) {
  auto link = links_.find({placement.worker_name(), placement.worker_address()});
  if (link == links_.end()) {
    const Endpoint worker{placement.worker_address(), Role::kWorker, placement.worker_name()};
    link = links_.try_emplace({worker.node_name, worker.address}, runtime_, worker).first;
  }
  net::Message request{placement.SerializeAsString()};
  if (const auto entry = entries_.find(placement.ticket()); entry != entries_.end()) {
    request.payload = entry->second->input_;
    ++entry->second->pending_exchange_count_;
  }
  tasks_.Spawn(ExchangePayloads(placement.ticket(), link->second, std::move(request)));
}

Task<void> HeldInputs::ExchangePayloads(uint64_t ticket, WorkerLink& link, net::Message request) {
  const TimePoint start_time = runtime_.GetTime();
  link.was_used = true;
  ++link.exchange_count;
  absl::StatusOr<net::Message> response = co_await link.channel.Call(std::move(request));
  --link.exchange_count;
  if (response.ok()) {
    link.failure_time.reset();
  } else {
    RecordFailure(link, start_time, response.status());
  }

  const auto found = entries_.find(ticket);
  if (found == entries_.end()) co_return;
  Entry& entry = *found->second;
  --entry.pending_exchange_count_;
  if (!response.ok()) {
    v1::TenantRequest promotion;
    promotion.set_tenant(entry.caller_.name);
    promotion.set_certificate_serial(entry.caller_.serial);
    promotion.set_promote_job(entry.job_id_);
    coordinator_.PostRequest(std::move(promotion));
  } else if (!response->payload.IsEmpty()) {
    auto charge = limits_.ChargeBytes(entry.caller_.name, response->payload.GetSize());
    if (charge.ok()) entry.results_.push_back({std::move(response->payload), *std::move(charge)});
  }
  if (entry.exchange_ended_ && (!entry.results_.empty() || entry.pending_exchange_count_ == 0)) {
    entry.exchange_ended_->SetValue();
  }
}

void HeldInputs::RecordFailure(WorkerLink& link, TimePoint start_time, const absl::Status& status) {
  const TimePoint now = runtime_.GetTime();
  if (!link.failure_time) link.failure_time = now;
  if (start_time < *link.failure_time + kWorkerFailureDelay) return;
  if (CanReachWorkers()) {
    LogEvent(LogLevel::kWarning, "worker_unreachable",
             {{"worker", link.channel.GetServer().node_name}, {"error", status}});
  }
  suspension_end_time_ = now + kSuspensionDuration;
}

void HeldInputs::CloseIdleLinks() {
  for (auto entry = links_.begin(); entry != links_.end();) {
    WorkerLink& link = entry->second;
    const bool is_idle = !std::exchange(link.was_used, false) && link.exchange_count == 0;
    entry = is_idle ? links_.erase(entry) : std::next(entry);
  }
}

}  // namespace keylease::gateway
