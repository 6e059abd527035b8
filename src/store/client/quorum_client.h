// The StoreClient that talks to store nodes.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "keylease/v1/node.pb.h"
#include "store/client/store_client.h"

namespace keylease::store {

struct ClientOptions {
  // An operation fails after this long, plus one second per 4 MiB that it transfers.
  std::chrono::milliseconds timeout{10'000};
  // Objects whose names start with this, if it is not empty, are expected to be deleted within
  // seconds. They are sent to two replicas, and to the third only if one is slow or fails.
  // Anti-entropy makes the third copy of those that remain.
  std::string short_lived_prefix;
  // Lets each write and deletion wait up to 50 ms, to share the commit of another client's.
  bool is_background = false;
};

// The client knows no group until SetGroups. Fails if the files of `tls` are unusable.
absl::StatusOr<std::unique_ptr<StoreClient>> CreateStoreClient(const v1::TlsFiles& tls,
                                                               const ClientOptions& options = {});

}  // namespace keylease::store
