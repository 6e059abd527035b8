// The name under which the thread-per-connection transport's users know TlsCredentials.
#pragma once

#include "runtime/asio/tls_session.h"

namespace keylease::net {
using keylease::TlsCredentials;
}  // namespace keylease::net
