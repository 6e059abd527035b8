#include "store/client/write_arbitration.h"

#include "runtime/combinators.h"
#include "store/client/quorum_operations.h"

namespace keylease::store {
namespace {

constexpr size_t kFirstArbiter = 0;
constexpr size_t kSecondArbiter = 1;
constexpr size_t kLastSlot = 2;
// Both are beyond the hedge delay. A writer must not pass over an arbiter that is only distant,
// which also counts as lagging, or that has returned since its last call.
constexpr std::chrono::milliseconds kArbiterTimeout{1000};
constexpr std::chrono::milliseconds kLaggingArbiterTimeout{300};
// An arbiter whose version no peer can copy in this time is passed over.
constexpr std::chrono::seconds kCopyTimeout{2};
constexpr std::chrono::milliseconds kPollInterval{25};

// Returns the first reply of `slot` that a repetition would not change.
Task<absl::StatusOr<Reply>> CallSlot(ReplicaGroup& group, QuorumCall::Request request, size_t slot,
                                     Duration timeout) {
  request.only_slot = slot;
  request.required_reply_count = 1;
  request.is_broadcast = false;
  QuorumCall call(group, std::move(request), timeout);
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(Reply reply, co_await call.WaitForReply());
    if ((reply.status.ok() && reply.response.is_serving()) ||
        HasErrorCode(reply.status, ErrorCode::kAlreadyExists) ||
        HasErrorCode(reply.status, ErrorCode::kDeleted) ||
        HasErrorCode(reply.status, ErrorCode::kDiskFull)) {
      co_return reply;
    }
  }
}

// `first` has not accepted the version. If a full arbiter is the only one that responds, its error
// counts while the last slot is full too.
absl::StatusOr<Reply> ChooseReply(ReplicaGroup& group, absl::StatusOr<Reply> first,
                                  absl::StatusOr<Reply> second) {
  if (second.ok()) return second;
  if (!first.ok()) return first;
  const bool is_group_full =
      HasErrorCode(first->status, ErrorCode::kDiskFull) && group.GetWritableBytes() == 0;
  return is_group_full ? first : second;
}

// Without the last slot, a write needs the first arbiter anyway.
Task<absl::StatusOr<Reply>> BypassFirstArbiter(ReplicaGroup& group, QuorumCall::Request request,
                                               Duration timeout) {
  Runtime& runtime = group.GetRuntime();
  co_await runtime.Sleep(kLaggingArbiterTimeout +
                         group.GetHedgeDelay(request.header).GetDelay(request.payload.GetSize()));
  if (!group.IsLagging(kFirstArbiter, request.header)) {
    co_await runtime.Sleep(kArbiterTimeout - kLaggingArbiterTimeout);
  }
  KL_CO_RETURN_IF_ERROR((co_await CallSlot(group, {}, kLastSlot, timeout)).status());
  co_return co_await CallSlot(group, std::move(request), kSecondArbiter, timeout);
}

Task<absl::StatusOr<Reply>> WriteToArbiter(ReplicaGroup& group, QuorumCall::Request request,
                                           Duration timeout) {
  AsyncQueue<absl::StatusOr<Reply>> replies(group.GetRuntime());
  const auto add_reply = [&](absl::StatusOr<Reply> reply) { replies.Push(std::move(reply)); };
  TaskGroup calls;
  calls.Spawn(ForwardResult(CallSlot(group, request, kFirstArbiter, timeout), add_reply));
  calls.Spawn(ForwardResult(BypassFirstArbiter(group, std::move(request), timeout), add_reply));
  absl::StatusOr<Reply> first = co_await replies.Pop();
  const bool needs_other_arbiter =
      first.ok()
          ? first->slot == kSecondArbiter && HasErrorCode(first->status, ErrorCode::kDiskFull)
          : IsRetryable(first.status()) && !group.GetDescription().has_successor();
  if (!needs_other_arbiter) co_return first;
  absl::StatusOr<Reply> second = co_await replies.Pop();
  co_return ChooseReply(group, std::move(first), std::move(second));
}

// If the arbiter has another version, whose writer may have ended, this has the other stores copy
// it, and compares `object` with what two stores have. Fails with NOT_FOUND after kCopyTimeout.
Task<absl::Status> EvaluateReply(ReplicaGroup& group, v1::StoredObject object, Reply reply,
                                 Duration timeout) {
  if (!HasErrorCode(reply.status, ErrorCode::kAlreadyExists)) co_return reply.status;
  Runtime& runtime = group.GetRuntime();
  QuorumCall::Request request{.affinity = reply.slot};
  *request.header.mutable_scan()->mutable_range() = MakeRange(object.name());
  request.header.mutable_scan()->set_limit(1);
  for (const TimePoint deadline = runtime.GetTime() + kCopyTimeout; runtime.GetTime() < deadline;
       co_await runtime.Sleep(kPollInterval)) {
    KL_CO_ASSIGN_OR_RETURN(const ScanResult stored,
                           co_await ScanQuorum(group, request, timeout, kQuorumSize));
    KL_CO_RETURN_IF_ERROR(CheckAllDecided(stored));
    if (!stored.tombstones.empty()) co_return MakeDeletedError(object.name());
    if (!stored.objects.empty()) {
      const bool is_same = stored.objects.front().reference.digest() == object.digest();
      co_return is_same ? absl::OkStatus() : reply.status;
    }
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (slot != reply.slot) group.GetChannel(slot).RequestRepair(object.name());
    }
  }
  co_return MakeNotFoundError(object.name());
}

}  // namespace

Task<absl::Status> ArbitrateWrite(ReplicaGroup& group, QuorumCall::Request request,
                                  Duration timeout) {
  const v1::StoredObject object = request.header.write().changes(0).put();
  KL_CO_ASSIGN_OR_RETURN(Reply reply, co_await WriteToArbiter(group, request, timeout));
  absl::Status status = co_await EvaluateReply(group, object, reply, timeout);
  if (reply.slot == kFirstArbiter &&
      (HasErrorCode(status, ErrorCode::kDiskFull) || HasErrorCode(status, ErrorCode::kNotFound))) {
    absl::StatusOr<Reply> second =
        co_await CallSlot(group, std::move(request), kSecondArbiter, timeout);
    KL_CO_ASSIGN_OR_RETURN(reply, ChooseReply(group, std::move(reply), std::move(second)));
    status = co_await EvaluateReply(group, object, reply, timeout);
  }
  if (!HasErrorCode(status, ErrorCode::kNotFound)) co_return status;
  co_return MakeObjectError(ErrorCode::kUnavailable, object.name(),
                            "conflicts with an unfinished write");
}

}  // namespace keylease::store
