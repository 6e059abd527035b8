// Copies many objects between replicas with one request, one disk call and one commit per batch.
#pragma once

#include <functional>
#include <vector>

#include "store/replica/async_store.h"
#include "store/replica/peer.h"

namespace keylease::store {

struct BatchCopyOutcome {
  // In the order of the arguments.
  std::vector<bool> is_copied;
  size_t object_count = 0;
  uint64_t byte_count = 0;
  // The first failure of a request. No batch starts after it.
  absl::Status peer_status;
};

// Stores those of `objects` whose content `peer` supplies with the right digest. It skips objects
// above kMaxBatchReadBytes, and stops on a full disk. The caller copies the rest one by one, which
// tells why each has failed. With `is_serving`, commits stay short, because clients wait for them.
// `report_progress` is called for each batch that arrives.
Task<BatchCopyOutcome> CopyInBatches(
    Runtime& runtime, AsyncStore& store, Peer& peer, const std::vector<v1::StoredObject>& objects,
    bool is_serving, std::function<void()> report_progress = [] {});

}  // namespace keylease::store
