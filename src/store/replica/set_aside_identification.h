// Recognizes set-aside data of an earlier release, which names no cluster, as this cluster's.
#pragma once

#include "store/replica/async_store.h"

namespace keylease::store {

// Calls ClaimDirectory for each unidentified directory of `store` that shares a sample object with
// `group`, whose disks have `identity`. It must not overlap a purge of set-aside data.
Task<absl::Status> IdentifySetAsideData(Runtime& runtime, AsyncStore& store,
                                        v1::DiskIdentity identity, v1::StoreGroup group);

}  // namespace keylease::store
