// Fetches and verifies a run of one key's segments.
#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "plan/keyset.h"
#include "store/client/store_client.h"
#include "worker/peer_client.h"

namespace keylease::worker {

using plan::KeyDescriptor;
using plan::KeyRequirement;

// Verified key bytes received, as sent on the wire.
struct KeyTraffic {
  KeyTraffic& operator+=(const KeyTraffic& other) {
    store_bytes += other.store_bytes;
    peer_bytes += other.peer_bytes;
    return *this;
  }

  uint64_t store_bytes = 0;
  uint64_t peer_bytes = 0;
};

struct KeyTransfer {
  // The depth to reach, which must be charged to the key budget.
  KeyRequirement target;
  std::shared_ptr<const ckks::Context> context;
  // Empty if only the stores are to be asked.
  std::string peer_address;
  // Null until the header has arrived. After a failure it keeps the segments that were verified.
  std::shared_ptr<ckks::ResidentKey> resident;
  KeyTraffic traffic;
};

// Blocks until `transfer.resident` has the target depth. What the peer does not deliver correctly
// comes from the stores, so only a failure of the stores is an error.
absl::Status RunKeyTransfer(store::StoreClient& stores, PeerClient& peers,
                            const std::stop_token& stop, KeyTransfer& transfer);

}  // namespace keylease::worker
