#include "client/connection/job_stream.h"

#include <utility>

#include "base/status.h"
#include "net/grpc/job_stream_format.h"
#include "net/grpc/rpc.h"

namespace keylease::client {
namespace {

// A larger request costs more per byte than per call, and would delay the calls behind it.
constexpr size_t kMaxRequestBytes = kMaxStreamMessageBytes / 2;
// Counted for each call besides its request. It also keeps a message within the limit on fields.
constexpr size_t kCallOverheadBytes = 2 << 10;
constexpr int kMaxDeletionCount = 16;

absl::Status MakeEndedError() {
  return MakeError(ErrorCode::kUnavailable, "the job stream has ended");
}

bool HasFewFields(const google::protobuf::Message& request) {
  using google::protobuf::DynamicCastToGenerated;
  if (const auto* submission = DynamicCastToGenerated<v1::SubmitJobRequest>(&request)) {
    return submission->upload_tokens().empty();
  }
  const auto* deletion = DynamicCastToGenerated<v1::DeleteJobsRequest>(&request);
  return deletion == nullptr || deletion->job_ids_size() <= kMaxDeletionCount;
}

}  // namespace

bool JobStream::CanCarry(const Message& request, size_t request_bytes) {
  return request_bytes <= kMaxRequestBytes && HasFewFields(request) &&
         FindRequestField(*request.GetDescriptor()) != nullptr;
}

bool JobStream::AcceptsCalls() const {
  const absl::MutexLock lock(&mutex_);
  // Below kMaxOpenCallCount, waiting calls delay neither later calls nor cancellations.
  return !is_closed_ && !is_writing_finished_ && open_calls_.size() + 1 < kMaxOpenCallCount;
}

uint64_t JobStream::StartCall(const Message& request, Message& response, Callback on_finished) {
  v1::StreamedRequest call;
  call.GetReflection()
      ->MutableMessage(&call, FindRequestField(*request.GetDescriptor()))
      ->CopyFrom(request);
  const size_t byte_count = call.ByteSizeLong() + kCallOverheadBytes;
  absl::ReleasableMutexLock lock(&mutex_);
  const uint64_t call_id = ++last_call_id_;
  if (is_closed_ || is_writing_finished_) {
    lock.Release();
    on_finished(MakeEndedError());
    return call_id;
  }
  call.set_call_id(call_id);
  open_calls_.emplace(call_id, OpenCall{&response, std::move(on_finished)});
  *ReserveQueuedBytes(byte_count).add_requests() = std::move(call);
  lock.Release();
  ContinueWriting();
  return call_id;
}

void JobStream::AbandonCall(uint64_t call_id) {
  {
    const absl::MutexLock lock(&mutex_);
    if (!open_calls_.contains(call_id)) return;
    ReserveQueuedBytes(kCallOverheadBytes).add_requests()->set_call_id(call_id);
  }
  ContinueWriting();
  FinishCall(call_id, MakeError(ErrorCode::kDeadlineExceeded, "the call was abandoned"), nullptr);
}

void JobStream::Close() {
  {
    const absl::MutexLock lock(&mutex_);
    is_closed_ = true;
  }
  ContinueWriting();
}

v1::StreamJobsRequest& JobStream::ReserveQueuedBytes(size_t byte_count) {
  if (queued_messages_.empty() ||
      queued_messages_.back().byte_count + byte_count > kMaxStreamMessageBytes) {
    queued_messages_.emplace_back();
  }
  queued_messages_.back().byte_count += byte_count;
  return queued_messages_.back().message;
}

// gRPC's operations start without the lock, because they may run a reaction. A hold keeps OnDone
// from running until the state is kEnded.
void JobStream::ContinueWriting() {
  absl::ReleasableMutexLock lock(&mutex_);
  if (write_state_ == WriteState::kWriting || write_state_ == WriteState::kEnded) return;
  const bool is_started = write_state_ != WriteState::kNotStarted;
  if (is_writing_finished_) {
    write_state_ = WriteState::kEnded;
    lock.Release();
    return RemoveHold();
  }
  if (queued_messages_.empty()) {
    if (!is_closed_ || !is_started) return;
    write_state_ = WriteState::kWriting;
    lock.Release();
    return StartWritesDone();
  }
  write_state_ = WriteState::kWriting;
  written_message_ = std::move(queued_messages_.front().message);
  queued_messages_.pop_front();
  if (!is_started) self_ = shared_from_this();
  lock.Release();
  if (is_started) return StartWrite(&written_message_);
  stub_->async()->StreamJobs(&context_, this);
  AddHold();
  StartWrite(&written_message_);
  StartRead(&read_message_);
  ClientBidiReactor::StartCall();
}

void JobStream::FinishCall(uint64_t call_id, const absl::Status& status, Message* response) {
  absl::ReleasableMutexLock lock(&mutex_);
  const auto entry = open_calls_.extract(call_id);
  lock.Release();
  if (entry.empty()) return;
  const OpenCall& call = entry.mapped();
  if (!status.ok()) return call.on_finished(status);
  if (response == nullptr || response->GetDescriptor() != call.response->GetDescriptor()) {
    return call.on_finished(
        MakeError(ErrorCode::kInternal, "the gateway's response is not that of the called method"));
  }
  response->GetReflection()->Swap(response, call.response);
  call.on_finished(status);
}

void JobStream::OnWriteDone(bool ok) {
  {
    const absl::MutexLock lock(&mutex_);
    write_state_ = WriteState::kIdle;
    is_writing_finished_ |= !ok;
  }
  ContinueWriting();
}

void JobStream::OnReadDone(bool ok) {
  if (!ok) {
    {
      const absl::MutexLock lock(&mutex_);
      is_writing_finished_ = true;
    }
    return ContinueWriting();
  }
  v1::StreamJobsResponse message = std::move(read_message_);
  StartRead(&read_message_);
  for (v1::StreamedResponse& response : *message.mutable_responses()) {
    FinishCall(response.call_id(), FromErrorProto(response.error()), FindOneofMessage(response));
  }
}

void JobStream::OnDone(const grpc::Status& grpc_status) {
  absl::Status status = grpc_status.ok() ? MakeEndedError() : FromGrpcStatus(grpc_status);
  absl::ReleasableMutexLock lock(&mutex_);
  const std::shared_ptr<JobStream> self = std::move(self_);
  const auto calls = std::exchange(open_calls_, {});
  queued_messages_.clear();
  lock.Release();
  for (const auto& [call_id, call] : calls) call.on_finished(status);
}

}  // namespace keylease::client
