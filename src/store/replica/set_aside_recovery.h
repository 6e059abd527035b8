// Repairs objects from a store's set-aside data.
#pragma once

#include "store/replica/async_store.h"

namespace keylease::store {

// Fills each entry without content from a set-aside object with its name and digest. It adds no
// name and no tombstone, so the data may have any identity. A failure in one directory does not
// stop the rest. It must not overlap a purge of set-aside data.
//
// Sets `objects_by_name` of the store's RecoverableContent. Fails if a retry may find further
// objects, which excludes corrupt data.
Task<absl::Status> RecoverSetAsideContent(AsyncStore& store);

// Whether the store's RecoverableContent has objects, and none of them fits on the disk.
Task<bool> IsRecoveryOutOfSpace(AsyncStore& store);

}  // namespace keylease::store
