// The worker role: leases key slices, runs stages and stores results. See docs/architecture.md.
#pragma once

#include <memory>

#include "net/hosted_node.h"
#include "net/node.h"
#include "store/client/object_store.h"

namespace keylease::worker {

// Starts a worker on a production runtime, and limits the free memory that the process's allocators
// retain.
absl::StatusOr<std::unique_ptr<Node>> StartWorker(const v1::NodeConfig& config);

// Creates a worker on `runtime`. `stores` must use the same runtime.
Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateWorker(
    Runtime& runtime, v1::NodeConfig config, std::unique_ptr<store::ObjectStore> stores);

}  // namespace keylease::worker
