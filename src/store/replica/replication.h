// What a store does with its peers for one slot, during one epoch of the group's membership.
#pragma once

#include <array>

#include "store/replica/in_sync_member.h"
#include "store/replica/peer_follower.h"

namespace keylease::store {

// Not thread-safe.
class Replication {
 public:
  // `store` and `in_sync_client` must outlive this.
  Replication(Runtime& runtime, AsyncStore& store, InSyncClient& in_sync_client,
              const Assignment& assignment, const StoreOptions& options)
      : peers_{Peer(runtime, assignment.group, (assignment.slot + 1) % kReplicaCount,
                    assignment.identity),
               Peer(runtime, assignment.group, (assignment.slot + 2) % kReplicaCount,
                    assignment.identity)},
        repairer_(
            runtime, store, peers_, options,
            {.is_candidate = assignment.is_candidate,
             .is_caught_up = [this] { return IsCaughtUp(); },
             .are_all_slots_in_sync = [this] { return in_sync_member_.AreAllSlotsInSync(); }}),
        context_{runtime, store, repairer_, assignment, options},
        followers_{PeerFollower(context_, peers_[0], peers_[1]),
                   PeerFollower(context_, peers_[1], peers_[0])},
        in_sync_member_(context_, peers_, followers_, in_sync_client) {}

  const Assignment& GetAssignment() const { return context_.assignment; }
  Repairer& GetRepairer() { return repairer_; }
  const std::array<PeerFollower, 2>& GetFollowers() const { return followers_; }
  void Expedite(const v1::LogPosition& position) {
    for (PeerFollower& follower : followers_) follower.Expedite(position);
  }
  InSyncMember& GetInSyncMember() { return in_sync_member_; }
  bool IsCaughtUp() const { return context_.IsCaughtUp(); }

 private:
  std::array<Peer, 2> peers_;
  Repairer repairer_;
  PeerFollower::Context context_;
  std::array<PeerFollower, 2> followers_;
  InSyncMember in_sync_member_;
};

}  // namespace keylease::store
