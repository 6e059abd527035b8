// Serves resident keys and kept values to other workers.
#pragma once

#include "net/frames/message.h"
#include "worker/keys/key_cache.h"
#include "worker/memory/value_store.h"

namespace keylease::worker {

class PeerService {
 public:
  PeerService(const Environment& environment, KeyCache& keys, ValueStore& values)
      : environment_(environment),
        keys_(keys),
        values_(values),
        buffer_bytes_(environment.runtime, environment.options.transfer_bytes) {}

  Task<net::Message> HandleRequest(net::Message request);

 private:
  Task<absl::StatusOr<SerializedValue>> ReadPayload(std::string request_bytes);
  Task<absl::StatusOr<Buffer>> ReadKey(v1::ReadKeyRequest request);

  const Environment& environment_;
  KeyCache& keys_;
  ValueStore& values_;
  // For keys. A value is sent from the memory in which it is kept.
  Semaphore buffer_bytes_;
};

}  // namespace keylease::worker
