// The client's end of Gateway.StreamJobs.
#pragma once

#include <grpcpp/grpcpp.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "keylease/v1/gateway.grpc.pb.h"

namespace keylease::client {

// Carries many calls over one gRPC call. The calls that start during a write share the next
// message, so a lone call waits for nothing, and calls queue here while the gateway does not read.
//
// From its first call it keeps itself alive until it is closed, cancelled or broken. Thread-safe.
class JobStream final
    : private grpc::ClientBidiReactor<v1::StreamJobsRequest, v1::StreamJobsResponse>,
      public std::enable_shared_from_this<JobStream> {
 public:
  using Message = google::protobuf::Message;
  using Callback = std::function<void(const absl::Status&)>;

  // Whether the stream has the method of `request`, and the request is small enough to gain.
  static bool CanCarry(const Message& request, size_t request_bytes);

  explicit JobStream(std::shared_ptr<v1::Gateway::Stub> stub) : stub_(std::move(stub)) {}

  // Cancelling it ends all calls with UNAVAILABLE.
  grpc::ClientContext& GetContext() { return context_; }
  bool AcceptsCalls() const;

  // Returns the call's identifier. `response` must stay valid until `on_finished`, which runs once,
  // on any thread.
  uint64_t StartCall(const Message& request, Message& response, Callback on_finished);
  // Ends the call with DEADLINE_EXCEEDED and stops its handler, unless it has finished.
  void AbandonCall(uint64_t call_id);
  // Ends the stream after the calls in progress. Later calls fail with UNAVAILABLE.
  void Close();

 private:
  struct OpenCall {
    Message* response;
    Callback on_finished;
  };
  struct QueuedMessage {
    v1::StreamJobsRequest message;
    size_t byte_count = 0;
  };

  // Returns the queued message that has room for `byte_count` more.
  v1::StreamJobsRequest& ReserveQueuedBytes(size_t byte_count)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Starts the next operation of the writing side, if one is due and none is in progress.
  void ContinueWriting() ABSL_LOCKS_EXCLUDED(mutex_);
  void FinishCall(uint64_t call_id, const absl::Status& status, Message* response)
      ABSL_LOCKS_EXCLUDED(mutex_);

  void OnWriteDone(bool ok) override;
  void OnWritesDoneDone(bool /*ok*/) override { OnWriteDone(false); }
  void OnReadDone(bool ok) override;
  void OnDone(const grpc::Status& grpc_status) override;

  const std::shared_ptr<v1::Gateway::Stub> stub_;
  grpc::ClientContext context_;
  // Each belongs to the operation in progress.
  v1::StreamJobsRequest written_message_;
  v1::StreamJobsResponse read_message_;

  mutable absl::Mutex mutex_;
  std::shared_ptr<JobStream> self_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_call_id_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_map<uint64_t, OpenCall> open_calls_ ABSL_GUARDED_BY(mutex_);
  std::deque<QueuedMessage> queued_messages_ ABSL_GUARDED_BY(mutex_);
  enum class WriteState { kNotStarted, kIdle, kWriting, kEnded };
  WriteState write_state_ ABSL_GUARDED_BY(mutex_) = WriteState::kNotStarted;
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
  // Set once a read or a write has failed, or the last write has finished.
  bool is_writing_finished_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace keylease::client
