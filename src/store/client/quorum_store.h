// The ObjectStore that talks to store nodes.
#pragma once

#include <chrono>
#include <memory>

#include "store/client/object_store.h"

namespace keylease::store {

struct QuorumOptions {
  // An operation fails after this long, plus one second per 4 MiB that it transfers.
  Duration timeout = std::chrono::seconds(10);
  // For a client whose writes no job waits for. Its deletions and small writes wait up to 5 ms to
  // share one request, and up to 50 ms to share the commit of another client's write.
  bool is_background = false;
};

// The client knows no group until SetGroups.
std::unique_ptr<ObjectStore> CreateQuorumStore(Runtime& runtime, const QuorumOptions& options = {});

}  // namespace keylease::store
