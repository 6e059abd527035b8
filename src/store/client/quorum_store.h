// The ObjectStore that talks to store nodes.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>

#include "store/client/object_store.h"

namespace keylease::store {

struct QuorumOptions {
  // An operation fails after this long, plus one second per 4 MiB that it transfers. Transfers
  // that make progress at that time may finish.
  Duration timeout = std::chrono::seconds(10);
  // For a client whose writes no job waits for. Its deletions and small writes wait up to 5 ms to
  // share one request, and up to 50 ms to share the commit of another client's write.
  bool is_background = false;
  // "gateway.forward_inputs": an input of this size goes to one replica, which sends it to a
  // second. Gains: a gateway sends 45% fewer bytes per job. Off because the stores send those bytes
  // instead, and an input crosses two links in series. Turn it on where the gateways' links are the
  // limit; see journal/decisions/input-forwarding.md.
  size_t min_forwarded_size = SIZE_MAX;
  // For a client with thousands of concurrent writes. They share requests as with `is_background`,
  // but do not wait for another client's commit.
  bool is_bulk = false;
  // Every operation reaches the stores of the group that it names, even if that has a successor.
  bool ignores_successors = false;
};

// The client knows no group until SetGroups.
std::unique_ptr<ObjectStore> CreateQuorumStore(Runtime& runtime, const QuorumOptions& options = {});

}  // namespace keylease::store
