// A store's part in recording which slots of its group have every acknowledged write.
// tests/models/in_sync_set.pml checks the protocol.
#pragma once

#include <array>

#include "store/replica/in_sync_client.h"
#include "store/replica/peer_follower.h"

namespace keylease::store {

// A write needs all three replicas, or two that both have a permit to omit the third. A store gets
// a permit by excluding that slot in etcd, and holds it only in memory. So a slot that is in sync
// has every acknowledged write, and a restarted store can catch up from that one peer. Inputs are
// exempt: they are most of the bytes and last seconds, so any two replicas suffice.
//
// Either of the other two stores includes a slot again: it drops its permit, waits until the slot
// has applied its log, and changes the record unless the slot has had another grant meanwhile.
//
// A store that lacks space or content also keeps a checkpoint: it drops its permits, and stores the
// identifiers of its peers' last grants. If they are unchanged after a restart, no write has relied
// on this slot and only one peer since, however old the disk is. The new process then inherits the
// RefusalBounds. See journal/bugs/store/restarted-full-store.md.
//
// One instance covers one epoch of the membership. Not thread-safe.
class InSyncMember {
 public:
  // The arguments must outlive this. It sets `context.in_sync_slots`.
  InSyncMember(PeerFollower::Context& context, std::array<Peer, 2>& peers,
               const std::array<PeerFollower, 2>& followers, InSyncClient& client);

  // Returns the exclusion's identifier, or 0.
  uint64_t GetPermit(size_t slot) const;
  // Starts to obtain a permit, or to renew one that may be of an earlier exclusion.
  void RequestPermit(size_t slot);
  bool IsPermitPending(size_t slot) const { return slots_[slot].is_grant_pending; }
  // Why the last request for a permit has failed or is pending.
  absl::Status GetPermitError(size_t slot) const;
  // Keeps an excluded slot so for `StoreOptions::inclusion_delay`.
  void PostponeInclusion(size_t slot);
  // The outcome of the latest call to the metadata nodes. A serving store repeats a failed one.
  const absl::Status& GetLastCallStatus() const { return last_call_status_; }
  // Whether no store can use the record of an earlier epoch any more.
  bool HasRecordedEpoch() const { return has_recorded_epoch_ || !client_.HasRecord(); }
  // Whether this store has caught up, and the record has all three slots in sync now.
  Task<bool> AreAllSlotsInSync();
  void SetDiskFull(bool is_full) { is_disk_full_ = is_full; }
  // Whether the store may still inherit RefusalBounds.
  bool IsCheckpointPending() const { return is_checkpoint_pending_; }

 private:
  struct SlotState {
    const PeerFollower* follower = nullptr;
    uint64_t permit = 0;
    // The permit ends with the peer's process that was known before it was requested. The other
    // store may have included the slot, and a later process may then catch up from this one alone.
    uint64_t peer_incarnation = 0;
    bool is_grant_pending = false;
    // Of the requests for a permit.
    uint64_t grant_count = 0;
    absl::Status grant_error;
    TimePoint next_grant_time = TimePoint::min();
    TimePoint earliest_inclusion_time = TimePoint::min();
  };

  Task<absl::StatusOr<v1::InSyncRecord>> Call(v1::InSyncRequest request);
  Task<void> ReadInSyncSlotsUntilCaughtUp();
  Task<void> ObtainPermit(size_t slot);
  Task<void> RunInclusions(Peer& peer);
  // Returns whether the peer is in sync.
  Task<bool> TryInclusion(Peer& peer);
  // Returns how far a peer that is fit for inclusion has applied this store's log.
  Task<std::optional<v1::LogPosition>> FetchAppliedPosition(Peer& peer,
                                                            v1::LogPosition awaited_position);
  Task<void> RunCheckpoints();
  Task<void> InheritRefusalBounds();
  // Returns false if the store needs no checkpoint, or cannot write one now.
  Task<bool> UpdateCheckpoint();
  // Changes with each grant that omits a peer.
  uint64_t CombinePeerGrants(const v1::InSyncRecord& record) const;

  PeerFollower::Context& context_;
  InSyncClient& client_;
  std::array<SlotState, kReplicaCount> slots_;
  bool has_recorded_epoch_ = false;
  bool is_disk_full_ = false;
  bool is_checkpoint_pending_ = false;
  // CombinePeerGrants of the last checkpoint that this instance has written.
  uint64_t checkpoint_grants_ = 0;
  absl::Status last_call_status_;
  TaskGroup tasks_;
};

}  // namespace keylease::store
