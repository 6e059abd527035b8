// The histories of the store groups. A group that loses all its disks begins a new one.
#pragma once

#include <vector>

#include "deployment/cluster_directory.h"
#include "keylease/v1/backup.pb.h"

namespace keylease::deployment {

using GroupHistories = google::protobuf::RepeatedPtrField<v1::GroupHistory>;

// Returns the history on which two stores of each of `groups` agree. Fails with UNAVAILABLE if they
// do not within a timeout.
absl::StatusOr<GroupHistories> ReadGroupHistories(const ClusterDirectory& directory,
                                                  const std::vector<v1::StoreGroup>& groups);

// Whether `group` has kept its history on at least two disks between `earlier` and `later`. Either
// is empty if it is from a release that recorded no history.
bool HasSameHistory(uint32_t group, const GroupHistories& earlier, const GroupHistories& later);

// An old copy of the directory takes each store group that it lacks for a new one. This removes the
// derived identifier from the configuration of a registered group whose running stores have none.
absl::Status ReconcileGroupIdentifiers(const ClusterDirectory& directory);

}  // namespace keylease::deployment
