// The StoreClient that talks to store nodes.
#pragma once

#include <chrono>
#include <memory>

#include "keylease/v1/node.pb.h"
#include "store/store_client.h"

namespace keylease::store {

struct ClientOptions {
  // An operation fails after this long, plus one second per 4 MiB that it transfers.
  std::chrono::milliseconds timeout{10'000};
};

// The client knows no group until SetGroups. Fails if the files of `tls` are unusable.
absl::StatusOr<std::unique_ptr<StoreClient>> CreateStoreClient(const v1::TlsFiles& tls,
                                                               const ClientOptions& options = {});

}  // namespace keylease::store
