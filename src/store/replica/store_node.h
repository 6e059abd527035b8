// The store role.
#pragma once

#include <memory>

#include "net/hosted_node.h"
#include "net/node.h"
#include "store/disk/disk.h"
#include "store/replica/store_options.h"

namespace keylease::store {

// Finishes once the node listens. It serves after it has caught up with both peers of its group.
Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateStore(Runtime& runtime,
                                                              v1::NodeConfig config,
                                                              std::shared_ptr<Disk> disk,
                                                              StoreOptions options = {});

// Runs CreateStore in production.
absl::StatusOr<std::unique_ptr<Node>> StartStore(const v1::NodeConfig& config,
                                                 const StoreOptions& options = {});

}  // namespace keylease::store
