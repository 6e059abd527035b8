// Blocking reads from other workers.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <string_view>

#include "common/rpc.h"
#include "keylease/v1/peer.grpc.pb.h"

namespace keylease::worker {

// Keeps a bounded number of connections. Thread-safe.
class PeerClient {
 public:
  // Where to read, and how many bytes to expect, from which the timeout follows.
  struct Call {
    std::string address;
    uint64_t byte_count = 0;
    std::stop_token stop;
  };

  explicit PeerClient(TlsContext tls) : tls_(std::move(tls)) {}

  // Passes each piece to `consume` and stops at its first error. A peer that was unreachable or
  // sent a bad piece is not asked for keys again for a few seconds: the call fails at once.
  absl::Status ReadKey(const Call& call, const v1::ReadKeyRequest& request,
                       const std::function<absl::Status(std::string_view)>& consume);

  // The caller verifies the value.
  absl::StatusOr<v1::KeptValue> ReadValue(const Call& call, const v1::ReadValueRequest& request);

 private:
  using Clock = std::chrono::steady_clock;

  struct Peer {
    std::shared_ptr<v1::Peer::Stub> stub;
    Clock::time_point last_use;
    Clock::time_point skip_until;
  };

  Peer GetPeer(const std::string& address);
  void SkipPeer(const std::string& address);

  const TlsContext tls_;
  std::mutex mutex_;
  std::map<std::string, Peer> peers_;  // Guarded by mutex_.
};

}  // namespace keylease::worker
