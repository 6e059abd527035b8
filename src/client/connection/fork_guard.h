// gRPC's threads do not survive a fork, and a child that wrote to an inherited TLS connection would
// repeat its parent's AES-GCM nonces. So such a child is refused before any I/O.
#pragma once

#include "absl/status/status.h"

namespace keylease::client {

// Records that this process uses gRPC. Fails with FAILED_PRECONDITION in a forked descendant of a
// process that did. Thread-safe.
absl::Status ClaimNetwork();

// Whether this is such a descendant. It must not destroy the clients that it inherited.
bool IsNetworkInherited();

}  // namespace keylease::client
