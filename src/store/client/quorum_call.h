// The hedging, retries and timeout that all operations on a group share.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "runtime/synchronization.h"
#include "store/client/replica_group.h"

namespace keylease::store {

// Sends one request to replicas for as long as its owner waits for replies. It first sends to as
// few as can decide the outcome; to another when one is inconclusive or slow; and to all again
// after a growing delay. Requests that are in flight at its destruction continue, except those
// to a replica with a large backlog.
class QuorumCall {
 public:
  struct Request {
    v1::StoreRequest header;
    Buffer payload;
    // Requests with equal affinity prefer the same replicas.
    size_t affinity = 0;
    // How many replies can decide the outcome.
    size_t required_reply_count = kQuorumSize;
    // Whether the third replica gets the request at once, unless it is excluded and backlogged.
    bool is_broadcast = false;
    // Whether the first replica sends the request to the second. Hedges and retries go directly.
    bool is_forwarded = false;
    // Whether every replica may defer the commit.
    bool is_background = false;
    // Whether any two copies are durable, whichever replicas are in sync.
    bool is_for_input = false;
    // No other slot gets the request. Requires a `required_reply_count` of 1, and no broadcast.
    std::optional<size_t> only_slot;
  };

  // `group` must outlive this.
  QuorumCall(ReplicaGroup& group, Request request, Duration timeout);

  // Returns the next reply, which may be a replica's error. Fails at the timeout, and if a replica
  // finds the request invalid or forbidden.
  Task<absl::StatusOr<Reply>> WaitForReply();
  // Whether what the latest replies of `slots` have in common is durable: on all three replicas, or
  // on two while the third is excluded. Two others wait for the third, and have it excluded if it
  // fails or lags. WaitForReply then returns permit updates.
  bool ConfirmCopies(SlotSet slots);
  // Whether the latest replies of two slots contradict each other, so that both must be repeated.
  bool AreInconsistent(size_t first_slot, size_t second_slot) const;
  // Whether retries leave out `slot`.
  void SetRetryExempt(size_t slot, bool is_exempt) { replicas_[slot].is_retry_exempt = is_exempt; }

  const v1::StoreRequest& GetHeader() const { return request_.header; }

 private:
  struct ReplicaState {
    bool is_in_flight = false;
    bool is_retry_exempt = false;
    // For the message of a timeout.
    absl::Status last_error;
    TimePoint send_time;
    // Of the replies that WaitForReply has returned, and of the last one if that succeeded.
    size_t reply_count = 0;
    std::optional<Acknowledgment> acknowledgment;
    // The other two have a copy, and no permit to omit this replica.
    bool is_awaited = false;
    bool is_timing_lag = false;
    bool is_being_excluded = false;
  };

  size_t GetByteCount() const {
    return request_.payload.GetSize() + request_.header.read().length();
  }
  bool IsEligible(size_t slot) const { return request_.only_slot.value_or(slot) == slot; }
  void SendTo(size_t slot, bool is_spare = false);
  void SendToNextReplica();
  void ReceiveReply(Reply reply);
  void ReceiveForwardedReply(v1::StoreResponse response);
  void StartLagTimers();
  void StartExclusion(size_t slot);
  Task<void> ExcludeIfLagging(size_t slot);
  Task<void> RequestPermit(size_t slot, size_t excluded_slot);
  Task<void> RetryUntilTimeout(Duration timeout);
  bool CanSlowTransfersDecide() const;
  absl::Status MakeNoQuorumError() const;

  ReplicaGroup& group_;
  Request request_;
  const std::array<size_t, kReplicaCount> ranked_slots_;
  // How many of `ranked_slots_` have been sent the request.
  size_t contacted_count_ = 0;
  // Whether the first replica's reply is to include that of the second.
  bool is_forward_pending_ = false;
  bool is_past_hedge_delay_ = false;
  // Why a replica has last refused a permit.
  absl::Status permit_error_;
  std::array<ReplicaState, kReplicaCount> replicas_;
  AsyncQueue<absl::StatusOr<Reply>> replies_;
  // Tells the handlers of late replies that this is gone.
  const std::shared_ptr<QuorumCall> self_{this, [](QuorumCall* /*call*/) {}};
  TaskGroup backlogged_calls_;
  TaskGroup tasks_;
};

}  // namespace keylease::store
