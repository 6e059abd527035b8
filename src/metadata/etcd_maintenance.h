// The administration of a running etcd cluster. Each function is idempotent.
#pragma once

#include "metadata/etcd_client.h"

namespace keylease::metadata {

// Enables etcd's access control. Metadata nodes may do everything. Coordinators may write the keys
// of shards and read the recovery marker.
Task<absl::Status> RestrictAccess(EtcdClient& member);

// For a sole voter, which accepts this transaction because it has one operation.
Task<absl::Status> ReplaceRecoveryMarker(Runtime& runtime, EtcdClient& member);

// Disarms every alarm, since an alarm stops the whole cluster. After NOSPACE it first frees the
// unused space of `member`. CORRUPT needs no other action, because MemberCheck finds the member.
Task<absl::Status> ClearAlarms(EtcdClient& member);

}  // namespace keylease::metadata
