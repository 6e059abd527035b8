// One incarnation of a store: its data, its background work and its request handlers.
#pragma once

#include <array>
#include <memory>

#include "keylease/v1/node.pb.h"
#include "net/identity.h"
#include "store/replica/identity_monitor.h"
#include "store/replica/replication.h"

namespace keylease::store {

// A replica cannot know whether its disk is old, and a write may be on either peer, so it serves
// only after it has caught up with both, or with one that is in sync (in_sync_member.h). Until then
// it applies writes and responds to requests, but marks its responses so that they count toward no
// quorum. Before that, the identity of its disk must be confirmed. Until then it only returns
// content by its digest. Not thread-safe.
class Replica {
 public:
  // `membership` is the one on the disk, or else `topology`.
  Replica(Runtime& runtime, const v1::NodeConfig& config, v1::StoreGroup topology,
          v1::StoreGroup membership, std::shared_ptr<LocalStore> store,
          const StoreOptions& options);

  const v1::StoreGroup& GetMembership() const { return membership_; }
  // `request` has passed the access check, and is for this group.
  Task<net::Message> HandleRequest(Role caller, v1::StoreRequest request, Buffer payload);
  // Maintains the disk until that fails, or its data must be set aside or erased. The store must
  // then be reopened.
  Task<absl::Status> RunUntilFailure();
  // Whether the store has lost its slot, and must erase its objects before it is reopened.
  bool HasObsoleteObjects() const { return has_obsolete_objects_; }
  void FillStatus(v1::NodeStatus& status) const;

 private:
  // Has no effect unless `membership` is later than the present one.
  Task<absl::Status> AdoptMembership(v1::StoreGroup membership);
  void StartReplication();
  // Runs until `unpurged_tenants_` is empty and no identification is due.
  Task<void> PurgeTenants();
  // Calls RecoverSetAsideContent, and sets `next_recovery_time_`.
  Task<void> RecoverContent();
  bool IsRecoveryDue() const { return IsCaughtUp() && runtime_.GetTime() >= next_recovery_time_; }
  // A disk that is not stamped yet has no cluster identifier to give to set-aside data.
  bool IsIdentificationDue() const {
    return needs_identification_ && identity_monitor_.GetIdentity().restore_epoch() != 0;
  }
  // Calls IdentifySetAsideData if that is due.
  Task<absl::Status> RunIdentification();
  bool IsCaughtUp() const { return replication_ && replication_->IsCaughtUp(); }
  // Inputs are written to any two stores, so only such a store can tell that one does not exist.
  bool HasCopiedBothPeers() const;
  // Requires a serving store without HasCopiedBothPeers.
  absl::Status MakeUnlistedInputError() const;
  bool HasAllContent() const { return IsCaughtUp() && !replication_->GetRepairer().LacksObjects(); }
  // Whether the last round with each peer succeeded.
  bool IsReplicating() const;
  bool CountsTowardQuorum() const;
  bool IsDiskStalled() const;
  // Returns why deleted data is still on the disk, or the empty string. Requires `disk_report_`.
  std::string DescribeUnerasedData() const;
  absl::Status CheckIdentity(Role caller, const v1::StoreRequest& request) const;
  // Responds to a request that failed CheckIdentity with `status`.
  Task<net::Message> HandleWithoutIdentity(v1::StoreRequest request, absl::Status status);
  // For the operations that depend neither on the slot nor on the identity.
  Task<absl::StatusOr<v1::DiskState>> RunDiskOperation(v1::StoreRequest request);
  Task<absl::StatusOr<std::vector<DataDirectory>>> ListUnidentifiedData();
  absl::Status CheckSlot(uint32_t slot) const;
  // Returns the response's payload.
  Task<absl::StatusOr<net::Message>> RunOperation(v1::StoreRequest request, Buffer payload,
                                                  v1::StoreResponse& response);
  Task<absl::Status> Write(v1::WriteRequest request, Buffer payload, Urgency urgency,
                           v1::StoreResponse& response);
  // Sets `response.forwarded` if the peer in `request.forward_slot` has stored the write in time.
  Task<absl::Status> ForwardWrite(v1::StoreRequest request, Buffer payload,
                                  v1::StoreResponse& response);
  Task<absl::Status> WaitForPermit(size_t slot);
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
  bool has_obsolete_objects_ = false;
  InSyncClient in_sync_client_;
  // Null on a spare, and until the identity is confirmed.
  std::unique_ptr<Replication> replication_;
  // By slot, created at first use. Calls in flight keep those of an earlier membership.
  std::array<std::shared_ptr<ReplicaChannel>, kReplicaCount> forwarding_channels_;
  IdentityMonitor identity_monitor_;
  // From the tombstones, or on a spare with set-aside data from the other stores.
  std::vector<std::string> deleted_tenants_;
  std::vector<std::string> unpurged_tenants_;
  // True at the start, while the group may still have the objects that it shares with set-aside
  // data, and after each deletion of a tenant, because a restore may have followed the start.
  bool needs_identification_ = true;
  bool has_tried_identification_ = false;
  // The deleted tenants must be erased from a directory that was claimed.
  bool has_new_claim_ = false;
  // TimePoint::max() once the set-aside data has nothing more to supply.
  TimePoint next_recovery_time_ = TimePoint::min();
  // The consecutive calls of RecoverSetAsideContent that need a retry.
  size_t recovery_retry_count_ = 0;
  // The error of the last one, unless that is DISK_FULL.
  absl::Status recovery_error_;
  // Of the last attempt of PurgeTenants to erase `unpurged_tenants_`.
  absl::Status purge_error_;
  // Whether PurgeTenants or RecoverContent runs. Both open the set-aside indexes.
  bool is_purging_ = false;
  TaskGroup purge_task_;
};

}  // namespace keylease::store
