// The step of `cluster init` and `cluster restore` that gives the stores' disks their identity.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "keylease/v1/node.pb.h"
#include "runtime/runtime.h"
#include "store/client/disk_identity.h"

namespace keylease::store {

// By the index of the store group.
using ClusterDisks = std::map<uint32_t, DiskStates>;

// Sends `request`, whose response has a DiskState, to `store`.
Task<absl::StatusOr<v1::DiskState>> CallDisk(Runtime& runtime, v1::NodeDescription store,
                                             v1::StoreRequest request);

// Fails unless each of `stores` responds.
Task<absl::StatusOr<ClusterDisks>> FetchDisks(Runtime& runtime,
                                              std::vector<v1::NodeDescription> stores);

struct AssignmentOptions {
  // With their spares.
  std::vector<v1::NodeDescription> stores;
  // The groups that the cluster may have written to. If they have a `restore_epoch`, it is
  // assigned, and otherwise that of their disks. The data of any other group of `stores` is set
  // aside unless it has that epoch.
  std::vector<v1::StoreGroup> registered_groups;
  // `NodeConfig.cluster_id`, which may be empty.
  std::string configured_cluster_id;
  // Supplies what neither `registered_groups` nor their disks have.
  v1::DiskIdentity new_identity;
  Duration timeout;
};

// Returns the restore epoch once every store has it, or 0 if a disk of an earlier release has no
// space for it. Fails with FAILED_PRECONDITION, and changes nothing, if several disks of a
// registered group are of other data. It may be repeated after an interruption.
Task<absl::StatusOr<uint64_t>> AssignIdentities(Runtime& runtime, AssignmentOptions options);

}  // namespace keylease::store
