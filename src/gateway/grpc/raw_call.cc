#include "gateway/grpc/raw_call.h"

#include "base/metrics.h"
#include "net/grpc/rpc.h"
#include "runtime/combinators.h"
#include "runtime/sent_bytes.h"

namespace keylease::gateway {
namespace {

absl::Status MakeCancellationError() {
  return MakeError(ErrorCode::kCancelled, "the client cancelled the call");
}

}  // namespace

std::shared_ptr<RawCall> RawCall::Create(Runtime& runtime, Executor& events,
                                         grpc::CallbackServerContext& context,
                                         Duration transfer_timeout) {
  auto call = std::make_shared<RawCall>(runtime, events, context, transfer_timeout);
  call->self_ = call;
  return call;
}

RawCall::RawCall(Runtime& runtime, Executor& events, grpc::CallbackServerContext& context,
                 Duration transfer_timeout)
    : runtime_(runtime),
      events_(events),
      remaining_transfer_time_(transfer_timeout),
      cancelled_(events),
      released_(events),
      context_(&context) {}

Task<absl::StatusOr<std::shared_ptr<grpc::ByteBuffer>>> RawCall::ReadMessage() {
  Future<absl::StatusOr<bool>> has_message(events_);
  read_finished_ = has_message.GetPromise();
  StartRead(&request_);
  KL_CO_ASSIGN_OR_RETURN(const bool is_read, co_await WaitForClient(std::move(has_message)));
  if (!is_read) co_return nullptr;
  open_call_->RecordRequest(request_.Length());
  auto message = std::make_shared<grpc::ByteBuffer>();
  message->Swap(&request_);
  co_return message;
}

Task<absl::Status> RawCall::WriteMessage(grpc::ByteBuffer message) {
  Future<absl::StatusOr<bool>> written(events_);
  write_finished_ = written.GetPromise();
  response_.Swap(&message);
  open_call_->RecordResponse(response_.Length());
  GetSentBytesCounter().Increment(static_cast<double>(response_.Length()));
  co_await ProcessBytes(runtime_, response_.Length(), [self = shared_from_this()] {
    const absl::MutexLock lock(&self->write_mutex_);
    if (!self->is_finished_) self->StartWrite(&self->response_);
  });
  KL_CO_ASSIGN_OR_RETURN(const bool is_written, co_await WaitForClient(std::move(written)));
  response_.Clear();
  co_return is_written ? absl::OkStatus() : MakeCancellationError();
}

void RawCall::OnWriteDone(bool ok) {
  if (const auto promise = std::exchange(write_finished_, std::nullopt)) promise->SetValue(ok);
}

absl::Status RawCall::CheckCertificate() {
  const absl::MutexLock lock(&mutex_);
  if (context_ == nullptr) return MakeCancellationError();
  return Authorize(*context_, {Role::kTenant, Role::kOperator}).status();
}

bool RawCall::Cancel() {
  // gRPC never runs OnDone inside TryCancel.
  const absl::MutexLock lock(&mutex_);
  if (context_ == nullptr) return false;
  std::exchange(context_, nullptr)->TryCancel();
  return true;
}

Task<absl::Status> RawCall::WaitForCancellation() {
  co_await AwaitFuture(std::move(cancelled_));
  co_return MakeCancellationError();
}

Task<void> RawCall::Respond(absl::StatusOr<grpc::ByteBuffer> response) {
  if (response.ok()) {
    response_.Swap(&*response);
    open_call_->RecordResponse(response_.Length());
    GetSentBytesCounter().Increment(static_cast<double>(response_.Length()));
    // gRPC encrypts and sends on the calling thread.
    co_await ProcessBytes(runtime_, response_.Length(), [self = shared_from_this()] {
      self->StartWriteAndFinish(&self->response_, {}, grpc::Status::OK);
    });
  } else {
    const absl::MutexLock lock(&write_mutex_);
    is_finished_ = true;
    const absl::Status& error = response.status();
    // No ErrorCode corresponds to UNIMPLEMENTED.
    Finish(absl::IsUnimplemented(error)
               ? grpc::Status(grpc::StatusCode::UNIMPLEMENTED, std::string(error.message()))
               : ToGrpcStatus(error));
  }
  co_await IgnoreResult(WaitForClient(std::move(released_)));
}

Task<absl::StatusOr<bool>> RawCall::WaitForClient(Future<absl::StatusOr<bool>> transfer) {
  static auto& timeout_count =
      GetCounter("gateway_transfer_timeouts_total", "Calls cancelled because of a slow client");
  const TimePoint start_time = runtime_.GetTime();
  absl::StatusOr<bool> result =
      co_await WhenAny(runtime_, AwaitFuture(std::move(transfer)), FailAtTransferTimeout());
  remaining_transfer_time_ -= runtime_.GetTime() - start_time;
  if (!result.ok() && Cancel()) timeout_count.Increment();
  co_return result;
}

Task<absl::StatusOr<bool>> RawCall::FailAtTransferTimeout() {
  const TimePoint deadline = runtime_.GetTime() + remaining_transfer_time_;
  Duration delay = std::max(remaining_transfer_time_, Duration::zero());
  do {
    co_await runtime_.Sleep(delay);
    const TimePoint now = runtime_.GetTime();
    delay = std::min(open_call_->GetTimeoutExtension(now - deadline), extension_end_time_ - now);
  } while (delay > Duration::zero());
  co_return MakeError(ErrorCode::kDeadlineExceeded, "the client exceeded the transfer timeout");
}

void RawCall::OnDone() {
  const std::shared_ptr<RawCall> self = std::move(self_);
  const absl::MutexLock lock(&mutex_);
  context_ = nullptr;
  released_promise_.SetValue(true);
}

}  // namespace keylease::gateway
