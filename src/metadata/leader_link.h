// When a follower asks for etcd's leadership because the leader's link is slow or partly cut.
#pragma once

#include <string>

#include "keylease/v1/metadata.pb.h"

namespace keylease::metadata {

// Raft's heartbeats are pipelined, so latency causes no election, but it delays every commit. True
// for one of the two followers if both are far from the leader and near to each other.
bool ShouldRequestLeadership(const v1::MemberState& follower, const v1::MemberState& other_follower,
                             const std::string& leader_name);

// A follower that is cut off from the leader serves no reads, and a coordinator's takeover needs
// reads from two members. True if `other_follower` lacks a quorum and is much nearer to `follower`
// than to the leader, or gets no entries on a sound disk, as if only Raft's port or large packets
// are cut. It would then have a quorum with `follower` as the leader, even if that has a slow disk.
bool ShouldLeadCutOffFollower(const v1::MemberState& follower,
                              const v1::MemberState& other_follower,
                              const std::string& leader_name);

}  // namespace keylease::metadata
