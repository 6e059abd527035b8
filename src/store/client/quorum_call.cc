#include "store/client/quorum_call.h"

#include <fmt/format.h>

#include <algorithm>

#include "store/client/succession.h"

namespace keylease::store {
namespace {

constexpr size_t kMinBytesPerMillisecond = 4 << 10;
constexpr std::chrono::milliseconds kMaxRetryDelay{250};
constexpr std::chrono::milliseconds kProgressCheckInterval{250};
// Bounds the memory that a paused or slow replica holds. Anti-entropy delivers what it is not sent.
constexpr size_t kMaxBroadcastBacklogBytes = size_t{16} << 20;
// The third copy of a smaller object is urgent too, because the two fastest replicas then decide
// the latency of a small job.
constexpr size_t kMinDeferredSpareSize = size_t{256} << 10;

}  // namespace

QuorumCall::QuorumCall(ReplicaGroup& group, Request request, Duration timeout)
    : group_(group),
      request_(std::move(request)),
      ranked_slots_(group.RankReplicas(request_.affinity)),
      replies_(group.GetRuntime()) {
  const bool sends_to_all =
      request_.is_broadcast &&
      group.GetChannel(ranked_slots_.back()).GetBacklog().byte_count < kMaxBroadcastBacklogBytes;
  if (request_.is_forwarded) {
    contacted_count_ = kQuorumSize;
    is_forward_pending_ = true;
    request_.header.set_forward_slot(ranked_slots_[1]);
    SendTo(ranked_slots_[0]);
  } else {
    for (size_t count = 0; count < request_.required_reply_count; ++count) SendToNextReplica();
  }
  if (sends_to_all && contacted_count_ < kReplicaCount) {
    SendTo(ranked_slots_[contacted_count_++], /*is_spare=*/GetByteCount() >= kMinDeferredSpareSize);
  }
  timer_.Spawn(RetryUntilTimeout(
      timeout + std::chrono::milliseconds(GetByteCount() / kMinBytesPerMillisecond)));
}

Task<absl::StatusOr<Reply>> QuorumCall::WaitForReply() {
  // The replies so far were inconclusive, and no other is expected.
  if (replies_.IsEmpty() && std::ranges::none_of(replicas_, &ReplicaState::is_in_flight)) {
    SendToNextReplica();
  }
  return replies_.Pop();
}

void QuorumCall::SendTo(size_t slot, bool is_spare) {
  replicas_[slot].is_in_flight = true;
  replicas_[slot].send_time = group_.GetRuntime().GetTime();
  request_.header.set_is_deferrable(is_spare || request_.is_background);
  if (!is_forward_pending_ || slot != ranked_slots_[0]) request_.header.clear_forward_slot();
  const bool is_backlogged =
      group_.GetChannel(slot).GetBacklog().byte_count >= kMaxBroadcastBacklogBytes;
  const auto handle_reply = [self = std::weak_ptr(self_)](Reply reply) {
    if (const auto call = self.lock()) call->ReceiveReply(std::move(reply));
  };
  group_.Send(slot, request_.header, request_.payload, handle_reply,
              is_backlogged ? &backlogged_calls_ : nullptr);
}

void QuorumCall::SendToNextReplica() {
  if (contacted_count_ < kReplicaCount) SendTo(ranked_slots_[contacted_count_++]);
}

void QuorumCall::ReceiveReply(Reply reply) {
  if (reply.slot == ranked_slots_[0] && std::exchange(is_forward_pending_, false)) {
    ReceiveForwardedReply(std::move(*reply.response.mutable_forwarded()));
  }
  ReplicaState& replica = replicas_[reply.slot];
  replica.is_in_flight = false;
  replica.last_error = reply.status;
  if (reply.status.ok() && !reply.response.is_serving()) {
    replica.last_error = MakeError(ErrorCode::kUnavailable, "the replica is catching up");
  }
  if (HasErrorCode(reply.status, ErrorCode::kInvalidArgument) ||
      HasErrorCode(reply.status, ErrorCode::kPermissionDenied)) {
    return replies_.Push(reply.status);
  }
  if (request_.header.has_write() && group_.GetDescription().has_successor()) {
    return replies_.Push(MakeSealedError(group_.GetDescription()));
  }
  replies_.Push(std::move(reply));
  if (!replica.last_error.ok()) return SendToNextReplica();
  group_.GetHedgeDelay(request_.header)
      .RecordLatency(GetByteCount(), group_.GetRuntime().GetTime() - replica.send_time);
}

void QuorumCall::ReceiveForwardedReply(v1::StoreResponse response) {
  const size_t slot = ranked_slots_[1];
  if (response.is_serving() && response.incarnations_size() == kReplicaCount) {
    replies_.Push(Reply{.slot = slot, .response = std::move(response)});
  } else if (!replicas_[slot].is_in_flight) {
    SendTo(slot);
  }
}

Task<void> QuorumCall::RetryUntilTimeout(Duration timeout) {
  Runtime& runtime = group_.GetRuntime();
  const TimePoint deadline = runtime.GetTime() + timeout;
  for (Duration delay = group_.GetHedgeDelay(request_.header).GetDelay(GetByteCount());;) {
    co_await runtime.Sleep(std::min(delay, deadline - runtime.GetTime()));
    if (runtime.GetTime() >= deadline) break;
    if (delay < kMaxRetryDelay) delay *= 2;
    if (contacted_count_ < kReplicaCount) {
      SendToNextReplica();
      continue;
    }
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (!replicas_[slot].is_in_flight && !replicas_[slot].is_retry_exempt) SendTo(slot);
    }
  }
  while (CanSlowTransfersDecide()) co_await runtime.Sleep(kProgressCheckInterval);
  replies_.Push(MakeNoQuorumError());
}

bool QuorumCall::CanSlowTransfersDecide() const {
  const TimePoint now = group_.GetRuntime().GetTime();
  size_t transfer_count = 0;
  size_t reply_count = 0;
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (!replicas_[slot].is_in_flight) {
      if (replicas_[slot].last_error.ok()) ++reply_count;
    } else if (now <
               group_.GetChannel(slot).GetBacklog().progress_time + net::Channel::kCallTimeout) {
      ++transfer_count;
    }
  }
  return transfer_count > 0 && transfer_count + reply_count >= request_.required_reply_count;
}

absl::Status QuorumCall::MakeNoQuorumError() const {
  std::string message =
      fmt::format("store group {} has no quorum", group_.GetDescription().index());
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    const ReplicaState& replica = replicas_[slot];
    const char* outcome = replica.is_in_flight ? "no response" : "responded";
    message +=
        fmt::format("; slot {}: {}", slot,
                    replica.last_error.ok() ? outcome : std::string(replica.last_error.message()));
  }
  return MakeError(ErrorCode::kUnavailable, message);
}

}  // namespace keylease::store
