// Observes and ends a TCP connection whose descriptor belongs to a library.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace keylease {

// It holds no descriptor. Once the owner has closed its own, no method affects the socket that
// reuses the number.
class SocketObserver {
 public:
  struct Traffic {
    uint64_t received_bytes = 0;
    // Of the sent bytes.
    uint64_t acknowledged_bytes = 0;
    // Whether written bytes are waiting for the peer or the link.
    bool is_sending_blocked = false;
  };

  // Returns nothing if `descriptor` is no longer connected.
  static std::optional<SocketObserver> Create(int descriptor);

  // As "IPV4:PORT" or "[IPV6]:PORT".
  const std::string& GetPeerAddress() const { return peer_address_; }
  // Returns nothing once the owner has closed the socket.
  std::optional<Traffic> ReadTraffic() const;
  bool HasUnreadBytes() const;
  // The owner then finds the connection closed.
  void ShutDown() const;

 private:
  bool IsSameSocket(int descriptor) const;

  int descriptor_ = -1;
  dev_t device_ = 0;
  ino_t inode_ = 0;
  std::string peer_address_;
};

// Converts the result of grpc::ServerContext::peer to the form of SocketObserver::GetPeerAddress.
std::string ConvertGrpcPeerAddress(std::string_view peer_uri);

}  // namespace keylease
