// A replica's requests to another replica of its group.
#pragma once

#include <optional>
#include <string>

#include "store/client/replica_channel.h"

namespace keylease::store {

// The methods return what the peer has, whether or not it has caught up. They fail if its identity
// is not `identity`. Not thread-safe.
class Peer {
 public:
  Peer(Runtime& runtime, const v1::StoreGroup& group, size_t slot, v1::DiskIdentity identity)
      : runtime_(runtime),
        epoch_(group.epoch()),
        identity_(std::move(identity)),
        channel_(runtime, group, slot) {}

  Task<absl::StatusOr<v1::StoreResponse>> Call(v1::StoreRequest request);
  // Returns no object if the peer has none under `name`.
  Task<absl::StatusOr<std::optional<v1::StoredObject>>> FindObject(std::string name);
  // Whether the peer has certainly acknowledged no object under `name`. Fails unless it serves in
  // this epoch.
  Task<absl::StatusOr<bool>> IsUnacknowledged(std::string name);
  // Reads all of `object`. Fails with DATA_LOSS unless the content matches its digest.
  Task<absl::StatusOr<Buffer>> FetchContent(v1::StoredObject object);

  size_t GetSlot() const { return channel_.GetSlot(); }

 private:
  Runtime& runtime_;
  const uint64_t epoch_;
  const v1::DiskIdentity identity_;
  ReplicaChannel channel_;
};

}  // namespace keylease::store
