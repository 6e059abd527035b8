#include "gateway/cell_client.h"

#include <utility>

#include "base/status.h"

namespace keylease::gateway {
namespace {

constexpr std::chrono::milliseconds kFlushInterval{50};

}  // namespace

absl::Status MakeDetachedError() {
  return MakeError(ErrorCode::kUnavailable, "the gateway has no active coordinator");
}

CellClient::CellClient(const TlsContext& tls, const std::vector<Endpoint>& coordinators,
                       store::StoreClient& stores, TenantDirectory& tenants)
    : stores_(stores),
      tenants_(tenants),
      link_(tls, coordinators,
            {[this] { timer_.Post([this] { FlushQueue(); }); },
             std::bind_front(&CellClient::HandleMessage, this), [this] { FailSentCalls(); }}) {
  timer_.PostPeriodically(kFlushInterval, [this] { FlushQueue(); });
  link_.Start();
}

void CellClient::Stop() {
  link_.Stop();
  timer_.Stop();
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  FlushQueue();
}

std::string CellClient::GetUploadTokenKey() {
  const std::lock_guard lock(mutex_);
  return upload_token_key_;
}

void CellClient::Call(v1::TenantRequest request, ResponseCallback done) {
  // Registering the call inside Send orders it before the end of the stream that carries it.
  const bool is_sent = link_.Send([&](v1::GatewayToCoordinator& message) {
    const std::lock_guard lock(mutex_);
    request.set_id(next_request_id_++);
    sent_calls_.emplace(request.id(), std::move(done));
    *message.add_requests() = std::move(request);
  });
  if (is_sent) return;
  std::unique_lock lock(mutex_);
  if (is_stopped_) {
    lock.unlock();
    return done(MakeDetachedError());
  }
  queued_calls_.push_back(
      {EventLoop::Clock::now() + kAttachTimeout, std::move(request), std::move(done)});
}

void CellClient::FlushQueue() {
  const bool is_attached = link_.IsAttached();
  std::vector<QueuedCall> due_calls;
  {
    const std::lock_guard lock(mutex_);
    const auto now = EventLoop::Clock::now();
    const auto end = std::find_if(
        queued_calls_.begin(), queued_calls_.end(),
        [&](const auto& call) { return !is_attached && !is_stopped_ && call.deadline > now; });
    due_calls.assign(std::make_move_iterator(queued_calls_.begin()), std::make_move_iterator(end));
    queued_calls_.erase(queued_calls_.begin(), end);
  }
  for (QueuedCall& call : due_calls) {
    if (is_attached) {
      Call(std::move(call.request), std::move(call.done));
    } else {
      call.done(MakeDetachedError());
    }
  }
}

void CellClient::HandleMessage(v1::CoordinatorToGateway& message) {
  if (!message.store_groups().empty()) {
    stores_.SetGroups({message.store_groups().begin(), message.store_groups().end()});
  }
  tenants_.Update(message);
  if (!message.upload_token_key().empty()) {
    const std::lock_guard lock(mutex_);
    upload_token_key_ = message.upload_token_key();
  }
  for (v1::TenantResponse& response : *message.mutable_responses()) {
    std::unique_lock lock(mutex_);
    const auto call = sent_calls_.extract(response.id());
    lock.unlock();
    if (call.empty()) continue;
    if (response.has_error()) {
      call.mapped()(FromErrorProto(response.error()));
    } else {
      call.mapped()(std::move(response));
    }
  }
}

void CellClient::FailSentCalls() {
  std::unique_lock lock(mutex_);
  const auto calls = std::exchange(sent_calls_, {});
  lock.unlock();
  for (const auto& call : calls) call.second(MakeDetachedError());
}

}  // namespace keylease::gateway
