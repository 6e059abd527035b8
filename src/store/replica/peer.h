// A replica's requests to another replica of its group.
#pragma once

#include <optional>
#include <string>

#include "store/client/replica_channel.h"
#include "store/disk/local_store.h"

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
  // Like FindObject, but the peer may still find the content of an object that it lacks.
  Task<absl::StatusOr<std::optional<v1::StoredObject>>> FindVersion(std::string name);
  // Whether the peer has certainly acknowledged no object under `name`. Fails unless it serves in
  // this epoch.
  Task<absl::StatusOr<bool>> IsUnacknowledged(std::string name);
  // Reads all of `object`. Fails with DATA_LOSS unless the content matches its digest.
  Task<absl::StatusOr<Buffer>> FetchContent(v1::StoredObject object);
  Task<absl::StatusOr<ContentBatch>> FetchBatch(v1::ReadBatchRequest batch);
  // The size for the next FetchBatch. It doubles with each success and is small after a failure, so
  // that a slow link that fails repeatedly completes some batches in between.
  uint64_t GetBatchBytes() const { return batch_bytes_; }

  size_t GetSlot() const { return channel_.GetSlot(); }

 private:
  static constexpr uint64_t kMinBatchBytes = uint64_t{64} << 10;

  Task<Reply> Exchange(v1::StoreRequest request);

  Runtime& runtime_;
  const uint64_t epoch_;
  const v1::DiskIdentity identity_;
  ReplicaChannel channel_;
  uint64_t batch_bytes_ = kMinBatchBytes;
};

}  // namespace keylease::store
