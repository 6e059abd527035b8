// Makes the loss of a backup's marker (deployment/backup/backup_markers.h) permanent.
//
// A group that serves on old disks may delete the names of the objects that it has lost. A newer
// disk that returns afterwards loses those objects to the tombstones, and must lose the marker too.
#pragma once

#include "store/replica/async_store.h"

namespace keylease::store {

// Deletes the marker names that precede `unix_ms`, except `peer_names` and those in `store`. Call
// it after both peers have been copied.
Task<absl::Status> InvalidateLostMarkers(AsyncStore& store, uint64_t unix_ms,
                                         std::set<std::string> peer_names);

}  // namespace keylease::store
