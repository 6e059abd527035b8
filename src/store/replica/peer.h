// A replica's connection to another replica of its group.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "store/client/protocol.h"

namespace keylease::store {

// Thread-safe. The methods return what the peer has, whether or not it has caught up.
class Peer {
 public:
  Peer(std::shared_ptr<net::TlsCredentials> credentials, std::string address, uint32_t group,
       size_t slot)
      : group_(group),
        slot_(slot),
        channel_(std::move(credentials), std::move(address), Role::kStore) {}

  absl::StatusOr<v1::StoreResponse> Call(v1::StoreRequest request);

  // Reads all of `object`. Fails with DATA_LOSS unless the content matches its digest.
  void FetchAsync(const v1::StoredObject& object, StoreClient::Callback<std::string> done);

  // Makes the pending and all later calls fail.
  void Close() { channel_.Close(); }

  size_t GetSlot() const { return slot_; }

 private:
  void CallAsync(v1::StoreRequest request, const std::function<void(Reply)>& done);

  const uint32_t group_;
  const size_t slot_;
  net::FrameChannel channel_;
};

}  // namespace keylease::store
