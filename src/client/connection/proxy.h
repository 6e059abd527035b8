// Selects the HTTP CONNECT proxy through which a gateway is reached.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace keylease::client {

// Returns the proxy's URL for `address`, which is "HOST:PORT", or an empty string for a direct
// connection. `configured_proxy` is from client.json. Without it, `https_proxy` applies to every
// host that is neither loopback nor in `no_proxy`. Either variable may be in upper case.
absl::StatusOr<std::string> SelectProxy(std::string_view address,
                                        std::string_view configured_proxy);

}  // namespace keylease::client
