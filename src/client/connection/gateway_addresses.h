// The last known IP addresses of the gateways, for the time in which a name server is down.
//
// gRPC looks a host name up for each new channel, and glibc waits 5 s for a name server before it
// asks the next. A library must not change that for its whole process.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease::client {

// No method blocks. Thread-safe.
class GatewayAddresses {
 public:
  // Returns the numeric addresses of "host:port", all of one family. It may block, and may outlast
  // this object.
  using LookupFunction =
      std::function<absl::StatusOr<std::vector<std::string>>(const std::string& address)>;

  explicit GatewayAddresses(LookupFunction look_up);

  // Does nothing if `address` is numeric, or its lookup is in progress.
  void StartLookup(const std::string& address);
  // The same, unless the last lookup is recent and did not time out. Each lookup takes a thread.
  void RefreshIfStale(const std::string& address);
  // Returns a gRPC target of the last known addresses while lookups are slow or that of `address`
  // fails. A channel to it does not follow the host name, so it must not be kept for long.
  std::optional<std::string> FindFallbackTarget(const std::string& address) const;

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

}  // namespace keylease::client
