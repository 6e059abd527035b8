// Serves resident keys and kept values to other workers.
#pragma once

#include "net/frames/frame_connection.h"
#include "worker/key_cache.h"
#include "worker/value_store.h"

namespace keylease::worker {

class PeerService {
 public:
  PeerService(const Environment& environment, KeyCache& keys, const ValueStore& values)
      : environment_(environment),
        keys_(keys),
        values_(values),
        transfer_budget_(environment.options.transfer_bytes) {}

  // Runs on the connection's thread and waits for the strand, so the server must stop before the
  // loop.
  void HandleRequest(net::FrameConnection& connection, const net::Frame& frame);

 private:
  absl::StatusOr<net::SharedBytes> ReadPayload(const std::string& request_bytes,
                                               v1::PeerResponse& response);
  absl::StatusOr<net::SharedBytes> ReadKey(const v1::ReadKeyRequest& request);

  const Environment& environment_;
  KeyCache& keys_;
  const ValueStore& values_;
  // For keys. A value is sent from the memory in which it is kept.
  TransferBudget transfer_budget_;
};

}  // namespace keylease::worker
