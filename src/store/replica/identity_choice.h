// The identity that a store's disk must have.
#pragma once

#include <string>

#include "store/client/disk_identity.h"

namespace keylease::store {

struct IdentityEvidence {
  std::string node_name;
  // `NodeConfig.cluster_id`, which may be empty.
  std::string cluster_id;
  // The configured membership.
  v1::StoreGroup topology;
  // As in etcd, or 0 until a coordinator has sent it.
  uint64_t restore_epoch = 0;
  // Of the store itself and of those that respond.
  DiskStates states;
};

// Returns an identity that some disk already has, or why the store must wait. The restore epoch
// decides. Without it, two disks that agree confirm their identity and pass it to an empty one, but
// no data is set aside.
absl::StatusOr<v1::DiskIdentity> ChooseIdentity(const IdentityEvidence& evidence);

}  // namespace keylease::store
