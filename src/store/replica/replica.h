// One incarnation of a store: its data, its background work and its request handlers.
#pragma once

#include <array>
#include <memory>

#include "keylease/v1/node.pb.h"
#include "net/identity.h"
#include "store/replica/replication.h"

namespace keylease::store {

// A replica cannot know whether its disk is old, and a write may be on either peer, so it serves
// only after it has caught up with both. Until then it applies writes and responds to requests, but
// marks its responses so that they count toward no quorum. Not thread-safe.
class Replica {
 public:
  // `membership` is the one on the disk, or else the topology's.
  Replica(Runtime& runtime, std::string node_name, v1::StoreGroup membership,
          std::shared_ptr<LocalStore> store, const StoreOptions& options);

  const v1::StoreGroup& GetMembership() const { return membership_; }
  // `request` has passed the access check, and is for this group.
  Task<net::Message> HandleRequest(Role caller, v1::StoreRequest request, Buffer payload);
  // Maintains the disk until that fails. The store must then be reopened.
  Task<absl::Status> RunUntilFailure();
  void FillStatus(v1::NodeStatus& status) const;

 private:
  // Has no effect unless `membership` is later than the present one.
  Task<absl::Status> AdoptMembership(v1::StoreGroup membership);
  void StartReplication();
  bool IsCaughtUp() const { return replication_ && replication_->IsCaughtUp(); }
  bool CountsTowardQuorum() const;
  bool IsDiskStalled() const;
  absl::Status CheckSlot(uint32_t slot) const;
  // Returns the response's payload.
  Task<absl::StatusOr<net::Message>> RunOperation(v1::StoreRequest request, Buffer payload,
                                                  v1::StoreResponse& response);
  Task<absl::Status> Write(v1::WriteRequest request, Buffer payload, Urgency urgency,
                           v1::StoreResponse& response);
  // Sets `response.forwarded` if the peer in `request.forward_slot` has stored the write in time.
  Task<absl::Status> ForwardWrite(v1::StoreRequest request, Buffer payload,
                                  v1::StoreResponse& response);
  // Sets the fields for a request without an operation.
  void DescribeLog(v1::StoreResponse& response) const;
  // Sets the fields that every response has, after the operation.
  void DescribeReplica(v1::StoreResponse& response) const;

  Runtime& runtime_;
  const std::string node_name_;
  const StoreOptions options_;
  AsyncStore store_;
  // Absent before the first maintenance.
  std::optional<DiskReport> disk_report_;
  v1::StoreGroup membership_;
  Semaphore membership_lock_;
  // Null on a spare.
  std::unique_ptr<Replication> replication_;
  // By slot, created at first use. Calls in flight keep those of an earlier membership.
  std::array<std::shared_ptr<ReplicaChannel>, kReplicaCount> forwarding_channels_;
};

}  // namespace keylease::store
