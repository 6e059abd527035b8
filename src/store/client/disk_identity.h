// The identity of a store's disk, and the rule by which a disk may be given another.
//
// `cluster init` and `cluster restore` issue the identity, and etcd records its restore epoch. Each
// request names that epoch, so a disk of another cluster, or from the other side of a restore,
// never counts toward a quorum. Stores only copy an identity.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/history.pb.h"
#include "keylease/v1/store.pb.h"

namespace keylease::store {

// No object has this name. A standby, which does not know the restore epoch, may look it up.
inline constexpr char kProbeName[] = "records/probe";

// By node name, for the stores of one group.
using DiskStates = std::map<std::string, v1::DiskState>;

// Compares the restore epochs, or the legacy identifiers unless both have an epoch.
bool IsSameIdentity(const v1::DiskIdentity& left, const v1::DiskIdentity& right);
// Adds to `destination` what only `source` has. They must be the same, or `destination` empty.
void MergeIdentity(const v1::DiskIdentity& source, v1::DiskIdentity& destination);
// Whether `identity` may be of the cluster with the configured `cluster_id`, which may be empty.
bool MatchesCluster(const v1::DiskIdentity& identity, const std::string& cluster_id);
// For the functions of base/history.h.
v1::History ConvertToHistory(const v1::DiskIdentity& identity);

// Whether the store `node_name` is a holder or a candidate in its own membership. Any other may
// have been down since before a restore.
bool HasSlot(const std::string& node_name, const v1::DiskState& state);

// Returns the merged identity of the disks in `states` with `restore_epoch`. Without such a disk,
// it has only that epoch.
v1::DiskIdentity CollectIdentity(const DiskStates& states, uint64_t restore_epoch);

// Returns the latest of `membership` and the memberships on the disks with `identity`.
v1::StoreGroup FindLatestMembership(const DiskStates& states, const v1::DiskIdentity& identity,
                                    v1::StoreGroup membership);

// Returns the histories of the holders of `membership` whose data is not of `identity`. Only one of
// them may be set aside: two may have replaced the only disks with an acknowledged write.
std::map<std::string, v1::History> ListOtherHolders(const DiskStates& states,
                                                    const v1::DiskIdentity& identity,
                                                    const v1::StoreGroup& membership);
// Returns FAILED_PRECONDITION for several such holders, with the remedy.
absl::Status MakeOtherDisksError(const std::map<std::string, v1::History>& histories_by_node);

}  // namespace keylease::store
