// What the other end of a connection has proved in its handshake.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace keylease {

struct PeerCertificate {
  // The first URI among the subject's alternative names, or empty.
  std::string identity_uri;
  uint64_t expiry_unix_ms = 0;
  // See ParseRevocationIds.
  std::vector<uint64_t> revocation_ids;
};

}  // namespace keylease
