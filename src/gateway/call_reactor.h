// Carries one tenant call over gRPC, and charges its memory before the memory is allocated.
#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/grpcpp.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "gateway/call.h"
#include "gateway/transfer_watchdog.h"

namespace keylease::gateway {

using RawReactor = grpc::ServerBidiReactor<grpc::ByteBuffer, grpc::ByteBuffer>;

// Every method is served as a stream of raw messages, which a client cannot tell from a unary
// method. gRPC then announces a call at its headers, not once it has received and parsed the
// request. The reactor holds the call's charges until the response has been sent, and then deletes
// itself.
class CallReactor final : public RawReactor {
 public:
  using Message = google::protobuf::Message;
  // Gets false at the end of the request stream.
  using ReadCallback = std::function<void(absl::StatusOr<bool>)>;

  CallReactor(Backend& backend, TransferWatchdog& watchdog, grpc::CallbackServerContext& context,
              std::unique_ptr<Message> request, std::unique_ptr<Message> response);

  // Authorizes the caller, and charges one call and `byte_count` to its quotas. Must precede the
  // methods below, except FinishCall.
  absl::Status AdmitCall(uint64_t byte_count);

  const Call& GetCall() const { return call_; }

  // Receives the next message into the request. `done` must not block.
  void ReadRequest(ReadCallback done);

  // Sends the response if `status` is OK. The reactor may be deleted at any time afterwards.
  void FinishCall(const absl::Status& status);

 private:
  absl::Status ChargeBytes(uint64_t byte_count);
  absl::Status ParseRequest();
  void OnReadDone(bool ok) override;
  void OnDone() override { delete this; }

  grpc::CallbackServerContext& context_;
  Call call_;
  std::vector<MemoryQuota::Charge> charges_;
  // The charge for the largest message so far.
  uint64_t request_bytes_ = 0;
  std::unique_ptr<Message> request_;
  std::unique_ptr<Message> response_;
  grpc::ByteBuffer buffer_;
  ReadCallback on_read_;
  TransferWatchdog::Timer timer_;
};

}  // namespace keylease::gateway
