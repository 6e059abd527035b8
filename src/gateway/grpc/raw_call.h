// Carries the serialized messages of one tenant call between gRPC's threads and the loop.
#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>

#include "absl/synchronization/mutex.h"
#include "gateway/grpc/connection_limiter.h"
#include "runtime/runtime.h"

namespace keylease::gateway {

using RawReactor = grpc::ServerBidiReactor<grpc::ByteBuffer, grpc::ByteBuffer>;

// Every method is served as a stream of raw messages, which a client cannot tell from a unary
// method. gRPC then announces a call at its headers, so the gateway can refuse it before the
// request is received, and charge the request before it is parsed.
//
// It keeps itself alive until gRPC has released it. Except for Create, call it on the loop.
class RawCall final : public RawReactor, public std::enable_shared_from_this<RawCall> {
 public:
  // The call is cancelled once it has waited `transfer_timeout` in total for its client to send
  // requests and to read the response, unless OpenCall::GetTimeoutExtension allows more. gRPC's
  // notifications reach the loop through `events`.
  static std::shared_ptr<RawCall> Create(Runtime& runtime, Executor& events,
                                         grpc::CallbackServerContext& context,
                                         Duration transfer_timeout);
  RawCall(Runtime& runtime, Executor& events, grpc::CallbackServerContext& context,
          Duration transfer_timeout);

  // Must precede the methods below, and `open_call` must outlive their tasks.
  void SetOpenCall(ConnectionLimiter::OpenCall& open_call) { open_call_ = &open_call; }
  // No extension of the transfer timeout lasts beyond `end_time`.
  void LimitTimeoutExtension(TimePoint end_time) { extension_end_time_ = end_time; }

  // Returns null at the end of the request stream. After a cancellation, only Respond may follow.
  Task<absl::StatusOr<std::shared_ptr<grpc::ByteBuffer>>> ReadMessage();
  // Sends a message ahead of the response, one at a time. After a cancellation or an error, only
  // Respond with an error may follow.
  Task<absl::Status> WriteMessage(grpc::ByteBuffer message);
  // Fails with PERMISSION_DENIED if the caller's certificate no longer passes Authorize.
  absl::Status CheckCertificate() ABSL_LOCKS_EXCLUDED(mutex_);
  // Discards what the client has not received yet. Returns whether the call was still open.
  bool Cancel() ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns CANCELLED once the client has cancelled the call or disconnected.
  Task<absl::Status> WaitForCancellation();
  // Ends the call, and finishes once gRPC has released the response. Must be awaited exactly once.
  Task<void> Respond(absl::StatusOr<grpc::ByteBuffer> response);

 private:
  // Returns the value of `transfer`, or cancels the call at the transfer timeout.
  Task<absl::StatusOr<bool>> WaitForClient(Future<absl::StatusOr<bool>> transfer)
      ABSL_LOCKS_EXCLUDED(mutex_);
  Task<absl::StatusOr<bool>> FailAtTransferTimeout();
  void OnReadDone(bool ok) override { std::exchange(read_finished_, std::nullopt)->SetValue(ok); }
  void OnWriteDone(bool ok) override;
  void OnCancel() override { cancelled_promise_.SetValue(); }
  void OnDone() override ABSL_LOCKS_EXCLUDED(mutex_);

  Runtime& runtime_;
  Executor& events_;
  // Negative during an extension.
  Duration remaining_transfer_time_;
  TimePoint extension_end_time_ = TimePoint::max();
  ConnectionLimiter::OpenCall* open_call_ = nullptr;
  std::shared_ptr<RawCall> self_;
  grpc::ByteBuffer request_;
  grpc::ByteBuffer response_;
  std::optional<Promise<absl::StatusOr<bool>>> read_finished_;
  std::optional<Promise<absl::StatusOr<bool>>> write_finished_;
  Future<> cancelled_;
  const Promise<> cancelled_promise_ = cancelled_.GetPromise();
  Future<absl::StatusOr<bool>> released_;
  const Promise<absl::StatusOr<bool>> released_promise_ = released_.GetPromise();

  // Keeps a write on another thread from starting during or after the end of the call.
  absl::Mutex write_mutex_;
  bool is_finished_ ABSL_GUARDED_BY(write_mutex_) = false;

  absl::Mutex mutex_;
  // Null once the call was cancelled here or released by gRPC.
  grpc::CallbackServerContext* context_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace keylease::gateway
