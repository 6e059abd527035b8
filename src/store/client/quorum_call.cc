#include "store/client/quorum_call.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "store/client/succession.h"

namespace keylease::store {
namespace {

constexpr size_t kMinBytesPerMillisecond = 4 << 10;
constexpr std::chrono::milliseconds kMaxRetryDelay{250};
constexpr std::chrono::milliseconds kLagCheckInterval{25};
constexpr std::chrono::milliseconds kPermitRetryDelay{50};
constexpr std::chrono::milliseconds kProgressCheckInterval{250};
// Bounds the memory that a paused or slow replica holds. Anti-entropy delivers what it is not sent.
constexpr size_t kMaxBroadcastBacklogBytes = size_t{16} << 20;
// The excluded replica's copy of a smaller object is urgent too, because the two fastest replicas
// then decide the latency of a small job.
constexpr size_t kMinDeferredSpareSize = size_t{256} << 10;

}  // namespace

QuorumCall::QuorumCall(ReplicaGroup& group, Request request, Duration timeout)
    : group_(group),
      request_(std::move(request)),
      ranked_slots_(group.RankReplicas(request_.affinity)),
      replies_(group.GetRuntime()) {
  const size_t last_slot = ranked_slots_.back();
  const bool needs_all = request_.is_broadcast && !group.IsExcluded(last_slot);
  const bool sends_spare =
      request_.is_broadcast &&
      group.GetChannel(last_slot).GetBacklog().byte_count < kMaxBroadcastBacklogBytes;
  if (request_.is_broadcast && group.IsLagging(last_slot, request_.header)) {
    request_.header.set_lagging_slot(last_slot);
  }
  if (request_.is_forwarded) {
    contacted_count_ = kQuorumSize;
    is_forward_pending_ = true;
    request_.header.set_forward_slot(ranked_slots_[1]);
    SendTo(ranked_slots_[0]);
    request_.header.clear_forward_slot();
  }
  if (request_.only_slot) {
    contacted_count_ = kReplicaCount;
    SendTo(*request_.only_slot);
  }
  while (contacted_count_ < (needs_all ? kReplicaCount : request_.required_reply_count)) {
    SendToNextReplica();
  }
  if (sends_spare && contacted_count_ < kReplicaCount) {
    SendTo(ranked_slots_[contacted_count_++], /*is_spare=*/GetByteCount() >= kMinDeferredSpareSize);
  }
  tasks_.Spawn(RetryUntilTimeout(
      timeout + std::chrono::milliseconds(GetByteCount() / kMinBytesPerMillisecond)));
}

Task<absl::StatusOr<Reply>> QuorumCall::WaitForReply() {
  // The replies so far were inconclusive, and no other is expected.
  if (replies_.IsEmpty() && std::ranges::none_of(replicas_, &ReplicaState::is_in_flight)) {
    SendToNextReplica();
  }
  absl::StatusOr<Reply> reply = co_await replies_.Pop();
  if (reply.ok() && !reply->is_permit_update) {
    ReplicaState& replica = replicas_[reply->slot];
    ++replica.reply_count;
    replica.acknowledgment =
        reply->status.ok() ? GetAcknowledgment(reply->slot, reply->response) : std::nullopt;
  }
  co_return reply;
}

bool QuorumCall::AreInconsistent(size_t first_slot, size_t second_slot) const {
  const std::optional<Acknowledgment>& first = replicas_[first_slot].acknowledgment;
  const std::optional<Acknowledgment>& second = replicas_[second_slot].acknowledgment;
  return first && second && !AreConsistent(*first, *second);
}

bool QuorumCall::ConfirmCopies(SlotSet slots) {
  // Those for which the other two have consistent copies.
  SlotSet omissible_slots;
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    const auto& first = replicas_[(slot + 1) % kReplicaCount].acknowledgment;
    const auto& second = replicas_[(slot + 2) % kReplicaCount].acknowledgment;
    if (!first || !second || !slots[first->slot] || !slots[second->slot] ||
        !AreConsistent(*first, *second)) {
      continue;
    }
    if (request_.is_for_input || MayOmitThirdSlot(*first, *second)) return true;
    omissible_slots.set(slot);
  }
  if (omissible_slots.none() || omissible_slots.all()) return omissible_slots.all();
  const size_t slot = std::countr_zero(omissible_slots.to_ulong());
  ReplicaState& replica = replicas_[slot];
  replica.is_awaited = true;
  while (contacted_count_ < kReplicaCount) SendToNextReplica();
  // A scan first has the replica fetch what it lacks.
  const bool may_get_copy = replica.reply_count == 0 ||
                            (request_.header.has_scan() && replica.acknowledgment && !slots[slot]);
  if (!may_get_copy) StartExclusion(slot);
  if (is_past_hedge_delay_) StartLagTimers();
  return false;
}

void QuorumCall::StartLagTimers() {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (replicas_[slot].is_awaited && !std::exchange(replicas_[slot].is_timing_lag, true)) {
      tasks_.Spawn(ExcludeIfLagging(slot));
    }
  }
}

void QuorumCall::StartExclusion(size_t slot) {
  if (std::exchange(replicas_[slot].is_being_excluded, true)) return;
  tasks_.Spawn(RequestPermit((slot + 1) % kReplicaCount, slot));
  tasks_.Spawn(RequestPermit((slot + 2) % kReplicaCount, slot));
}

Task<void> QuorumCall::ExcludeIfLagging(size_t slot) {
  Runtime& runtime = group_.GetRuntime();
  group_.ReportLag(slot, request_.header);
  const TimePoint deadline = runtime.GetTime() + group_.GetHedgeDelay(request_.header).GetMaxLag();
  while (runtime.GetTime() < deadline && !group_.IsLagging(slot, request_.header)) {
    co_await runtime.Sleep(kLagCheckInterval);
  }
  StartExclusion(slot);
}

Task<void> QuorumCall::RequestPermit(size_t slot, size_t excluded_slot) {
  ReplicaState& replica = replicas_[slot];
  v1::StoreRequest request;
  request.set_excluded_slot(excluded_slot);
  for (;; co_await group_.GetRuntime().Sleep(kPermitRetryDelay)) {
    if (!replica.acknowledgment) continue;
    // A permit covers only the copies that the same process had before it was read.
    const size_t reply_count = replica.reply_count;
    Future<Reply> future(group_.GetRuntime());
    group_.Send(slot, request, {}, [promise = future.GetPromise()](Reply reply) mutable {
      promise.SetValue(std::move(reply));
    });
    const Reply reply = co_await future;
    permit_error_ = reply.status;
    const std::optional<Acknowledgment> update = GetAcknowledgment(slot, reply.response);
    if (!update || reply_count != replica.reply_count) continue;
    if (update->epoch != replica.acknowledgment->epoch ||
        update->incarnations[slot] != replica.acknowledgment->incarnations[slot]) {
      replica.is_retry_exempt = false;
    } else if (std::exchange(replica.acknowledgment->permits, update->permits) != update->permits) {
      replies_.Push(Reply{.slot = slot, .is_permit_update = true});
    }
  }
}

void QuorumCall::SendTo(size_t slot, bool is_spare) {
  replicas_[slot].is_in_flight = true;
  replicas_[slot].send_time = group_.GetRuntime().GetTime();
  request_.header.set_is_deferrable(is_spare || request_.is_background);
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
  if (request_.header.has_write() && group_.GetDescription().has_successor() &&
      !IsAllowedAfterSeal(request_.header.write())) {
    return replies_.Push(MakeSealedError(group_.GetDescription()));
  }
  replies_.Push(std::move(reply));
  if (!replica.last_error.ok()) return SendToNextReplica();
  // The hedge delay follows the two fastest replicas, and so tells whether the third lags.
  if (replica.is_awaited) return;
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
    is_past_hedge_delay_ = true;
    StartLagTimers();
    if (contacted_count_ < kReplicaCount) {
      SendToNextReplica();
      continue;
    }
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (IsEligible(slot) && !replicas_[slot].is_in_flight && !replicas_[slot].is_retry_exempt) {
        SendTo(slot);
      }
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
      if (IsEligible(slot) && replicas_[slot].last_error.ok()) ++reply_count;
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
    if (!IsEligible(slot)) continue;
    const ReplicaState& replica = replicas_[slot];
    const char* outcome = replica.is_in_flight ? "no response" : "responded";
    message +=
        fmt::format("; slot {}: {}", slot,
                    replica.last_error.ok() ? outcome : std::string(replica.last_error.message()));
  }
  if (!permit_error_.ok()) message += "; " + std::string(permit_error_.message());
  return MakeError(ErrorCode::kUnavailable, message);
}

}  // namespace keylease::store
