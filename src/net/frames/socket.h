// The names under which the thread-per-connection transport's users know runtime/asio/socket.h.
#pragma once

#include "runtime/asio/socket.h"

namespace keylease::net {
using keylease::ListenOnAddress;
using keylease::StartConnecting;
}  // namespace keylease::net
