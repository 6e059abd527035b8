#include "store/client/quorum_operation.h"

#include <fmt/format.h>

#include <algorithm>

namespace keylease::store {
namespace {

constexpr size_t kMinBytesPerMillisecond = 4 << 10;
constexpr std::chrono::milliseconds kMaxRetryDelay{250};
// Bounds the memory that a paused replica holds. Anti-entropy delivers what it is not sent.
constexpr size_t kMaxBroadcastBacklogBytes = size_t{16} << 20;
// The third copy of a smaller object is urgent too, because the two fastest replicas then decide
// the latency of a small job.
constexpr size_t kMinDeferredSpareSize = size_t{256} << 10;

}  // namespace

void QuorumOperation::Start(ReplicaGroup& group, Clock::duration timeout,
                            std::function<void()> on_finish) {
  const std::lock_guard lock(mutex_);
  if (is_finished_) return;
  group_ = &group;
  on_finish_ = std::move(on_finish);
  request_.header.set_group(group.GetDescription().index());
  retry_delay_ = group.GetHedgeDelay(request_.header).GetDelay(GetByteCount());
  const Clock::time_point now = Clock::now();
  deadline_ = now + timeout + std::chrono::milliseconds(GetByteCount() / kMinBytesPerMillisecond);
  retry_time_ = std::min(now + retry_delay_, deadline_);
  ranked_slots_ = group.RankReplicas(request_.affinity);
  const bool asks_all = request_.is_broadcast &&
                        group.GetBacklogBytes(ranked_slots_.back()) < kMaxBroadcastBacklogBytes;
  AskFurtherReplicas(request_.required_reply_count);
  if (asks_all && asked_count_ < kReplicaCount) {
    SendTo(ranked_slots_[asked_count_++], /*is_spare=*/GetByteCount() >= kMinDeferredSpareSize);
  }
}

void QuorumOperation::HandleTick(Clock::time_point now) {
  // The lock is held while a reply is verified, and the next tick comes soon.
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || is_finished_ || group_ == nullptr || now < retry_time_) return;
  if (now >= deadline_) return Finish(lock, MakeFailure(MakeTimeoutError()));
  if (retry_delay_ < kMaxRetryDelay) retry_delay_ *= 2;
  retry_time_ = std::min(now + retry_delay_, deadline_);
  if (asked_count_ < kReplicaCount) return AskFurtherReplicas(1);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (!replicas_[slot].is_in_flight && PrepareRetry(slot)) SendTo(slot);
  }
}

void QuorumOperation::Fail(const absl::Status& status) {
  std::unique_lock lock(mutex_);
  if (!is_finished_) Finish(lock, MakeFailure(status));
}

void QuorumOperation::SendTo(size_t slot, bool is_spare) {
  request_.header.set_slot(slot);
  request_.header.set_is_deferrable(is_spare || request_.is_background);
  const absl::Status status = group_->Send(slot, request_.header, request_.payload,
                                           [self = shared_from_this(), slot](Reply reply) {
                                             self->ReceiveReply(slot, std::move(reply));
                                           });
  replicas_[slot] = {.is_in_flight = status.ok(), .last_error = status, .send_time = Clock::now()};
}

void QuorumOperation::AskFurtherReplicas(size_t count) {
  while (count > 0 && asked_count_ < kReplicaCount) {
    const size_t slot = ranked_slots_[asked_count_++];
    SendTo(slot);
    if (replicas_[slot].is_in_flight) --count;
  }
}

absl::Status QuorumOperation::MakeTimeoutError() const {
  std::string message = fmt::format("store group {} has no quorum", request_.header.group());
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    const ReplicaState& replica = replicas_[slot];
    const char* outcome = replica.is_in_flight ? "no answer" : "answered";
    message +=
        fmt::format("; slot {}: {}", slot,
                    replica.last_error.ok() ? outcome : std::string(replica.last_error.message()));
  }
  return MakeError(ErrorCode::kUnavailable, message);
}

void QuorumOperation::Finish(std::unique_lock<std::mutex>& lock, const Completion& completion) {
  is_finished_ = true;
  request_.payload = nullptr;
  if (on_finish_) on_finish_();
  lock.unlock();
  completion();
}

void QuorumOperation::ReceiveReply(size_t slot, Reply reply) {
  std::unique_lock lock(mutex_);
  if (is_finished_) return;
  absl::Status error = reply.status;
  if (error.ok() && !reply.response.is_serving()) {
    error = MakeError(ErrorCode::kUnavailable, "the replica is catching up");
  }
  if (error.ok()) {
    group_->GetHedgeDelay(request_.header)
        .RecordLatency(GetByteCount(), Clock::now() - replicas_[slot].send_time);
  }
  replicas_[slot] = {.last_error = error};
  if (HasErrorCode(error, ErrorCode::kInvalidArgument) ||
      HasErrorCode(error, ErrorCode::kPermissionDenied)) {
    return Finish(lock, MakeFailure(error));
  }
  if (const Completion completion = HandleReply(slot, std::move(reply))) {
    return Finish(lock, completion);
  }
  const bool is_idle = std::none_of(replicas_.begin(), replicas_.end(),
                                    [](const ReplicaState& state) { return state.is_in_flight; });
  if (!error.ok() || is_idle) AskFurtherReplicas(1);
}

}  // namespace keylease::store
