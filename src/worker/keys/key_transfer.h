// Fetches and verifies a run of one key's segments.
#pragma once

#include <memory>

#include "plan/keyset.h"
#include "worker/environment.h"

namespace keylease::worker {

// Verified key bytes received, as sent on the wire.
struct KeyTraffic {
  KeyTraffic& operator+=(const KeyTraffic& other) {
    store_bytes += other.store_bytes;
    peer_bytes += other.peer_bytes;
    disk_bytes += other.disk_bytes;
    return *this;
  }

  uint64_t store_bytes = 0;
  uint64_t peer_bytes = 0;
  uint64_t disk_bytes = 0;
};

struct KeyTransfer {
  // The depth to reach, which must be charged to the key budget.
  plan::KeyRequirement target;
  // Of the key's ring.
  std::shared_ptr<const ckks::Context> context;
  // Without an address, only the stores are read.
  v1::Peer peer;
  // Null until the header has arrived. After a failure it keeps the segments that were verified.
  std::shared_ptr<ckks::ResidentKey> resident;
  KeyTraffic traffic;
};

// Brings `transfer.resident` to the target depth. What neither the disk cache nor the peer delivers
// correctly comes from the stores, so only a failure of the stores is an error. No segment is
// appended after the task has finished; cancel it only when the worker stops.
Task<absl::Status> RunKeyTransfer(const Environment& environment, KeyTransfer& transfer);

}  // namespace keylease::worker
