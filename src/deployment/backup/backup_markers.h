// Proves that a store group has not lost the objects of a backup.
//
// Unused names are deleted in ranges, so a group that returns to old disks later has tombstones for
// objects that nobody has deleted. Each backup therefore has a marker: an object with a random
// name, which it writes only to stores that have each of its objects or that object's tombstone.
// Stores copy a marker after the objects that preceded it, so a group that loses those also loses
// the marker. Keys and results are not compared, because a merge keeps those that a record refers
// to. A store that starts without a marker deletes its name, so a disk that returns later does not
// bring it back (store/replica/marker_invalidation.h). A marker proves nothing about the objects
// that a backup has from the coordinators.
#pragma once

#include "deployment/backup/backup_contents.h"
#include "deployment/store_connection.h"

namespace keylease::deployment {

// Gives `index` a new `marker_id`, and the `earlier_markers` of its groups. Call it after the
// tombstones have been copied.
absl::Status AddMarkersToIndex(const StoreConnection& connection, v1::BackupIndex& index);

// Whether `group` had the marker of `previous` at the end of `next`.
bool HasMarker(const v1::BackupIndex& next, uint32_t group, const v1::BackupIndex& previous);

// Writes each marker to the stores that have all objects of `backup`. Any two others that
// together have all get one part each, and the marker counts only with both.
Task<absl::Status> WriteToGroup(Runtime& runtime, v1::StoreGroup description,
                                const BackupContents& backup, std::vector<std::string> marker_ids);

enum class MarkerSelection { kOwn, kOwnAndEarlier };

// Writes markers of `backup` to the stores of each of its groups, whose memberships are in
// `groups`. Fails with UNAVAILABLE if no two stores together have its objects within a timeout.
absl::Status WriteMarkers(const StoreConnection& connection,
                          const std::vector<v1::StoreGroup>& groups, const BackupContents& backup,
                          MarkerSelection selection);

}  // namespace keylease::deployment
