#include "net/frames/message_stream.h"

#include <fmt/format.h>

#include "net/frames/message_splitter.h"
#include "runtime/combinators.h"

namespace keylease::net {
namespace {

Task<absl::Status> DiscardFrames(Stream& stream) {
  while (true) KL_CO_RETURN_IF_ERROR((co_await ReadFrame(stream)).status());
}

}  // namespace

Task<void> RefuseStream(Runtime& runtime, Connection connection, std::string reason) {
  if (!(co_await WriteFrame(*connection.stream, kRefusalCallId, std::move(reason))).ok()) co_return;
  // A close before the client's could discard the frame.
  co_await IgnoreResult(WithTimeout(runtime, kMaxMissedHeartbeatCount * kHeartbeatInterval,
                                    DiscardFrames(*connection.stream)));
}

MessageStreamBase::MessageStreamBase(Runtime& runtime, Connection connection)
    : runtime_(runtime), connection_(std::move(connection)) {}

void MessageStreamBase::Close(absl::Status reason) {
  close_reason_.Update(std::move(reason));
  closed_.NotifyAll();
}

void MessageStreamBase::Start() {
  is_deferred_ = false;
  detector_.RecordHeartbeat();
  started_.NotifyAll();
}

void MessageStreamBase::ScheduleOutput() {
  if (!std::exchange(has_output_, true)) output_scheduled_.NotifyAll();
}

Task<absl::Status> MessageStreamBase::Exchange(Proto& inbox, Proto& outbox,
                                               std::function<void()> handle_inbox) {
  return WhenAny(runtime_, WaitForClose(), ExchangeHeartbeats(), SerializeMessages(outbox),
                 writer_.Run(*connection_.stream), ReadMessages(inbox, std::move(handle_inbox)),
                 WaitForExpiry(runtime_, connection_));
}

Task<absl::Status> MessageStreamBase::ReadMessages(Proto& inbox,
                                                   std::function<void()> handle_inbox) {
  // The peer's heartbeats wait behind a large message.
  const ProgressObserver observer{runtime_,
                                  [this](uint64_t /*call_id*/) { detector_.RecordHeartbeat(); }};
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(const TaggedMessage frame,
                           co_await ReadFrame(*connection_.stream, &observer));
    KL_CO_RETURN_IF_ERROR(close_reason_);
    if (frame.call_id == kRefusalCallId) {
      co_return MakeError(ErrorCode::kFailedPrecondition, frame.message.header);
    }
    detector_.RecordHeartbeat();
    if (frame.message.header.empty()) continue;
    if (!inbox.ParseFromString(frame.message.header)) {
      co_return MakeError(
          ErrorCode::kUnavailable,
          fmt::format("{} sent a malformed {}", GetPeer().name, inbox.GetTypeName()));
    }
    handle_inbox();
  }
}

Task<absl::Status> MessageStreamBase::SerializeMessages(Proto& outbox) {
  // Clear keeps a message's buffers for the next one, which only small messages deserve.
  constexpr size_t kMaxRetainedBytes = size_t{256} << 10;
  while (true) {
    while (!has_output_) co_await output_scheduled_.Wait();
    co_await writer_.WaitUntilUnsentAtMost(0);
    has_output_ = false;
    has_sent_ = true;
    if (outbox.ByteSizeLong() <= kMaxRetainedBytes) {
      writer_.Send(kStreamCallId, {outbox.SerializeAsString()});
      outbox.Clear();
      continue;
    }
    for (bool has_remainder = true; has_remainder;) {
      const std::unique_ptr<Proto> remainder(outbox.New());
      has_remainder = SplitMessage(outbox, kMaxHeaderSize / 2, *remainder);
      writer_.Send(kStreamCallId, {outbox.SerializeAsString()});
      outbox.GetReflection()->Swap(&outbox, remainder.get());
    }
  }
}

Task<absl::Status> MessageStreamBase::ExchangeHeartbeats() {
  while (is_deferred_) co_await started_.Wait();
  // A client's first heartbeat tells the server that the connection is a stream.
  writer_.Send(kStreamCallId, {});
  while (GetMissedHeartbeatCount() <= kMaxMissedHeartbeatCount) {
    co_await detector_.WaitForNextInterval();
    if (!std::exchange(has_sent_, false)) writer_.Send(kStreamCallId, {});
  }
  co_return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("{} missed {} heartbeats", GetPeer().name, kMaxMissedHeartbeatCount));
}

Task<absl::Status> MessageStreamBase::WaitForClose() {
  while (close_reason_.ok()) co_await closed_.Wait();
  co_return close_reason_;
}

}  // namespace keylease::net
