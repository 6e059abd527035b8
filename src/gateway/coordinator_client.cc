#include "gateway/coordinator_client.h"

namespace keylease::gateway {
namespace {

constexpr std::chrono::seconds kAttachTimeout{3};

absl::Status MakeDetachedError() {
  return MakeError(ErrorCode::kUnavailable, "the gateway has no active coordinator");
}

}  // namespace

CoordinatorClient::CoordinatorClient(Runtime& runtime, std::vector<Endpoint> coordinators,
                                     UpdateHandler handle_update)
    : runtime_(runtime),
      handle_update_(std::move(handle_update)),
      link_(runtime, std::move(coordinators),
            {.on_attach = [this] { attached_.NotifyAll(); },
             .on_message = std::bind_front(&CoordinatorClient::HandleMessage, this),
             .on_detach = [this] { FailPendingCalls(); }}) {}

absl::Status CoordinatorClient::CheckLink() const {
  if (!IsAttached()) return MakeDetachedError();
  if (!link_.IsSuspected()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, "the gateway's coordinator has missed heartbeats");
}

Task<absl::Status> CoordinatorClient::WaitForCoordinator() {
  if (!IsAttached())
    co_await WhenAny(runtime_, WaitUntilAttached(), runtime_.Sleep(kAttachTimeout));
  co_return IsAttached() ? absl::OkStatus() : MakeDetachedError();
}

Task<CoordinatorClient::Result> CoordinatorClient::Call(v1::TenantRequest request) {
  if (!IsAttached()) KL_CO_RETURN_IF_ERROR(co_await WaitForCoordinator());
  const uint64_t request_id = next_request_id_++;
  request.set_id(request_id);
  *link_.GetOutbox()->add_requests() = std::move(request);
  Future<Result> response(runtime_);
  pending_calls_.emplace_hint(pending_calls_.end(), request_id, response.GetPromise());
  const absl::Cleanup remove_call = [&] { pending_calls_.erase(request_id); };
  co_return co_await response;
}

Task<void> CoordinatorClient::WaitUntilAttached() {
  while (!IsAttached()) co_await attached_.Wait();
}

void CoordinatorClient::HandleMessage(v1::CoordinatorToGateway& message) {
  handle_update_(message);
  for (v1::TenantResponse& response : *message.mutable_responses()) {
    const auto call = pending_calls_.find(response.id());
    if (call == pending_calls_.end()) continue;
    call->second.SetValue(response.has_error() ? Result(FromErrorProto(response.error()))
                                               : Result(std::move(response)));
  }
}

void CoordinatorClient::FailPendingCalls() {
  for (const auto& [request_id, call] : pending_calls_) call.SetValue(MakeDetachedError());
}

}  // namespace keylease::gateway
