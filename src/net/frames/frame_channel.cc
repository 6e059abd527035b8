#include "net/frames/frame_channel.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/status.h"
#include "net/frames/socket.h"

namespace keylease::net {
namespace {

constexpr size_t kMinLargeTransferSize = size_t{512} << 10;
// A lane with more outstanding bytes than this is busy.
constexpr size_t kBusyLaneBytes = size_t{2} << 20;
constexpr std::chrono::seconds kCallTimeout{5};
constexpr size_t kMinBytesPerMillisecond = 4 << 10;
constexpr std::chrono::milliseconds kReconnectDelay{50};

}  // namespace

FrameChannel::FrameChannel(std::shared_ptr<TlsCredentials> credentials, Endpoint server,
                           Clock::duration idle_timeout)
    : credentials_(std::move(credentials)),
      server_(std::move(server)),
      idle_timeout_(idle_timeout) {}

void FrameChannel::Close() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  for (const Lane& lane : lanes_) {
    if (lane.connection) lane.connection->Close();
  }
}

absl::Status FrameChannel::Call(std::string_view header, SharedBytes payload, size_t response_size,
                                ResponseHandler handler, Clock::duration allowed_delay) {
  const size_t byte_count = (payload ? payload->size() : 0) + response_size;
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(mutex_);
  if (is_stopped_) return MakeError(ErrorCode::kUnavailable, "the channel was closed");
  Lane& lane = ChooseLane(byte_count);
  const bool is_new = !lane.connection;
  if (is_new) {
    if (now < reconnect_time_) return last_failure_;
    lane.connection = std::make_shared<FrameConnection>();
  }
  const std::shared_ptr<FrameConnection> connection = lane.connection;
  lane.byte_count += byte_count;
  const Clock::time_point deadline =
      now + kCallTimeout + std::chrono::milliseconds(lane.byte_count / kMinBytesPerMillisecond);
  if (lane.calls.empty()) connection->SetDeadline(deadline);
  if (is_new) {
    absl::Status status = threads_.Start(
        [this, &lane, connection] { FailLane(lane, RunConnection(lane, *connection)); });
    if (!status.ok()) {
      lane = {};
      return status;
    }
  }
  const uint64_t call_id = next_call_id_++;
  lane.calls.emplace_hint(
      lane.calls.end(), call_id,
      PendingCall{std::move(handler), byte_count, now + allowed_delay, deadline});
  lock.unlock();
  connection->Send(call_id, header, std::move(payload));
  return absl::OkStatus();
}

FrameChannel::Backlog FrameChannel::GetBacklog() const {
  const Clock::time_point now = Clock::now();
  Backlog backlog;
  const std::lock_guard lock(mutex_);
  for (const Lane& lane : lanes_) {
    if (lane.calls.empty()) continue;
    backlog.byte_count += lane.byte_count;
    backlog.oldest_call_age =
        std::max(backlog.oldest_call_age, now - lane.calls.begin()->second.start_time);
  }
  return backlog;
}

FrameChannel::Lane& FrameChannel::ChooseLane(size_t byte_count) {
  const std::span lanes = std::span(lanes_).subspan(
      byte_count < kMinLargeTransferSize ? 0 : kLanesPerClass, kLanesPerClass);
  // Of equally loaded lanes the first is chosen, so that the others stay unconnected.
  return *std::min_element(lanes.begin(), lanes.end(), [](const Lane& left, const Lane& right) {
    return left.byte_count / kBusyLaneBytes < right.byte_count / kBusyLaneBytes;
  });
}

absl::Status FrameChannel::RunConnection(Lane& lane, FrameConnection& connection) {
  KL_ASSIGN_OR_RETURN(FileDescriptor socket, StartConnecting(server_.address));
  TlsSession session(*credentials_, std::move(socket), TlsSession::Side::kClient);
  KL_RETURN_IF_ERROR(connection.Handshake(session));
  KL_RETURN_IF_ERROR(CheckServerIdentity(server_, session.GetPeerCertificate().identity_uri));
  return connection.Run(session, SIZE_MAX,
                        [&](Frame response) { CompleteCall(lane, std::move(response)); });
}

void FrameChannel::CompleteCall(Lane& lane, Frame response) {
  std::unique_lock lock(mutex_);
  const auto call = lane.calls.extract(response.call_id);
  if (call.empty()) return;
  lane.byte_count -= call.mapped().byte_count;
  const Clock::time_point idle_deadline =
      &lane == &lanes_.front() ? Clock::time_point::max() : Clock::now() + idle_timeout_;
  lane.connection->SetDeadline(lane.calls.empty() ? idle_deadline
                                                  : lane.calls.begin()->second.deadline);
  lock.unlock();
  call.mapped().handler(std::move(response));
}

void FrameChannel::FailLane(Lane& lane, const absl::Status& status) {
  const absl::Status failure = AddContext(status, server_.address);
  std::unique_lock lock(mutex_);
  const Lane failed_lane = std::exchange(lane, {});
  // An idle connection that ends says nothing about a new one.
  if (!failed_lane.calls.empty()) {
    last_failure_ = failure;
    reconnect_time_ = Clock::now() + kReconnectDelay;
  }
  lock.unlock();
  failed_lane.connection->Close();
  for (const auto& [call_id, call] : failed_lane.calls) call.handler(failure);
}

}  // namespace keylease::net
