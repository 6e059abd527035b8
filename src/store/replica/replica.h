// One incarnation of a store: its data, its background work and its request handlers.
#pragma once

#include <array>
#include <memory>

#include "keylease/v1/node.pb.h"
#include "store/replica/peer_follower.h"

namespace keylease::store {

struct ReplicaConfig {
  v1::StoreGroup group;
  size_t slot = 0;
  StoreOptions options;
};

// A replica cannot know whether its disk is old, and a write may be on either peer, so it serves
// only after it has caught up with both. Until then it applies writes and responds to requests, but
// marks its responses so that they count toward no quorum. Not thread-safe.
class Replica {
 public:
  Replica(Runtime& runtime, const ReplicaConfig& config, std::shared_ptr<LocalStore> store);

  // `request` has passed the access check.
  Task<net::Message> HandleRequest(v1::StoreRequest request, Buffer payload);
  // Maintains the disk until that fails. The store must then be reopened.
  Task<absl::Status> RunUntilFailure();
  void FillStatus(v1::NodeStatus& status) const;

 private:
  bool IsCaughtUp() const;
  bool IsDiskStalled() const;
  Task<absl::Status> Write(v1::WriteRequest request, Buffer payload, Urgency urgency,
                           v1::StoreResponse& response);
  // Sets the fields for a request without an operation.
  void DescribeLog(v1::StoreResponse& response) const;
  // Sets the fields that every response has, after the operation.
  void DescribeReplica(v1::StoreResponse& response) const;

  Runtime& runtime_;
  const size_t slot_;
  AsyncStore store_;
  // Absent before the first maintenance.
  std::optional<DiskReport> disk_report_;
  std::array<Peer, 2> peers_;
  Repairer repairer_;
  PeerFollower::Context follower_context_;
  std::array<PeerFollower, 2> followers_;
};

}  // namespace keylease::store
