// The StoreClient that runs a quorum store on a runtime of its own.
#pragma once

#include <memory>

#include "keylease/v1/node.pb.h"
#include "store/client/quorum_store.h"
#include "store/client/store_client.h"

namespace keylease::store {

// The client knows no group until SetGroups. Fails if the files of `tls` are unusable.
absl::StatusOr<std::unique_ptr<StoreClient>> CreateStoreClient(const v1::TlsFiles& tls,
                                                               const QuorumOptions& options = {});

}  // namespace keylease::store
