// Finds the set-aside data that is of a store's own cluster, if that cluster has no identifier.
#pragma once

#include <vector>

#include "store/replica/async_store.h"

namespace keylease::store {

// Calls RecordRelatedHistory for each directory that shares a sample object with store group
// `group_index`, or whose history a restore record names. `history` is the confirmed one of
// `store`, and `groups` includes that group and group 0. It must not overlap a purge of set-aside
// data.
Task<absl::Status> IdentifySetAsideData(Runtime& runtime, AsyncStore& store, v1::History history,
                                        std::vector<v1::StoreGroup> groups, uint32_t group_index);

}  // namespace keylease::store
