// The store role.
#pragma once

#include <memory>

#include "net/node.h"
#include "store/replica/store_options.h"

namespace keylease::store {

// Returns once the node listens. It serves after it has caught up with both peers of its group.
absl::StatusOr<std::unique_ptr<Node>> StartStore(const v1::NodeConfig& config);
absl::StatusOr<std::unique_ptr<Node>> StartStoreWithOptions(const v1::NodeConfig& config,
                                                            const StoreOptions& options);

}  // namespace keylease::store
