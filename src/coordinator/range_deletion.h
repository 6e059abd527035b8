// Deletes objects whose store group is not recorded.
#pragma once

#include <string>
#include <utility>

#include "runtime/status_join.h"
#include "store/client/store_client.h"

namespace keylease::coordinator {

// Deletes the names in [begin, end). `done` may run on any thread.
inline void DeleteRangeInAllGroups(store::StoreClient& stores, const std::string& begin,
                                   const std::string& end,
                                   store::StoreClient::StatusCallback done) {
  StatusJoin join(std::move(done));
  for (const uint32_t group : stores.GetGroupIndexes()) {
    stores.DeleteRangeAsync(group, begin, end, join.AddOperation());
  }
}

}  // namespace keylease::coordinator
