// The worker role: leases key slices, runs stages and stores results. See docs/worker.md.
#pragma once

#include <memory>

#include "net/node.h"
#include "store/client/store_client.h"

namespace keylease::worker {

// Also limits the free memory that the process's allocators retain.
absl::StatusOr<std::unique_ptr<Node>> StartWorker(const v1::NodeConfig& config);

// As StartWorker, with the given store client. If another owner shares it, no operation of the
// worker may be pending when the node is destroyed.
absl::StatusOr<std::unique_ptr<Node>> StartWorkerWithStores(
    const v1::NodeConfig& config, std::shared_ptr<store::StoreClient> stores);

}  // namespace keylease::worker
