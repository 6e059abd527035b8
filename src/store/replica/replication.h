// What a store does with its peers for one slot, during one epoch of the group's membership.
#pragma once

#include <array>

#include "store/replica/peer_follower.h"

namespace keylease::store {

// Not thread-safe.
class Replication {
 public:
  // `store` must outlive this.
  Replication(Runtime& runtime, AsyncStore& store, const Assignment& assignment,
              const StoreOptions& options)
      : peers_{Peer(runtime, assignment.group, (assignment.slot + 1) % kReplicaCount,
                    assignment.identity),
               Peer(runtime, assignment.group, (assignment.slot + 2) % kReplicaCount,
                    assignment.identity)},
        repairer_(runtime, store, peers_, options, assignment.is_candidate),
        context_{runtime, store, repairer_, assignment, options},
        followers_{PeerFollower(context_, peers_[0]), PeerFollower(context_, peers_[1])} {}

  const Assignment& GetAssignment() const { return context_.assignment; }
  Repairer& GetRepairer() { return repairer_; }
  const std::array<PeerFollower, 2>& GetFollowers() const { return followers_; }
  bool IsCaughtUp() const { return context_.IsCaughtUp(); }

 private:
  std::array<Peer, 2> peers_;
  Repairer repairer_;
  PeerFollower::Context context_;
  std::array<PeerFollower, 2> followers_;
};

}  // namespace keylease::store
