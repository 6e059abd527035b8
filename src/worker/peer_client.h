// Blocking reads from other workers.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "keylease/v1/peer.pb.h"
#include "net/frames/frame_channel.h"

namespace keylease::worker {

// A serialized v1::KeptValue, and the digest that its producer computed.
struct SerializedValue {
  net::SharedBytes bytes;
  std::string digest;
};

// Keeps connections to a bounded number of peers. The caller verifies what it reads. Thread-safe.
class PeerClient {
 public:
  // Where to read, and how many bytes to expect, from which the timeout follows.
  struct Call {
    std::string address;
    uint64_t byte_count = 0;
    std::stop_token stop;
  };

  explicit PeerClient(std::shared_ptr<net::TlsCredentials> credentials)
      : credentials_(std::move(credentials)) {}

  // Fails at once with OVERLOADED while the peer is suspended.
  absl::StatusOr<std::string> ReadKey(const Call& call, const v1::ReadKeyRequest& request);
  absl::StatusOr<SerializedValue> ReadValue(const Call& call, const v1::ReadValueRequest& request);

  // Stops asking the peer for keys for a few seconds.
  void SuspendPeer(const std::string& address);

 private:
  using Clock = std::chrono::steady_clock;

  struct Peer {
    std::shared_ptr<net::FrameChannel> channel;
    Clock::time_point last_use;
    Clock::time_point suspended_until;
  };

  Peer GetPeer(const std::string& address);

  const std::shared_ptr<net::TlsCredentials> credentials_;
  std::mutex mutex_;
  std::map<std::string, Peer> peers_;  // Guarded by mutex_.
};

}  // namespace keylease::worker
