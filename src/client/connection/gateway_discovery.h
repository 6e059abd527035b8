// Learns the cluster's current gateways, and remembers them in the tenant's home.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "client/connection/gateway_probe.h"
#include "keylease/v1/node.pb.h"

namespace keylease::client {

struct GatewayRoute {
  std::string address;
  // As in ChannelOptions.
  std::string proxy;
};

// A list is adopted only if it has an address that the client knows already. So a client that
// reaches the cluster through a load balancer or a translated address never bypasses that.
// Not thread-safe.
class GatewayDiscovery {
 public:
  using Clock = Ping::Clock;

  // Ignores a `gateways.json` that is unreadable, or is for other addresses than those of `config`.
  GatewayDiscovery(const std::filesystem::path& home_directory, const v1::ClientConfig& config);

  // Of the last adopted list, which may be from an earlier process. Empty before the first.
  std::vector<GatewayRoute> ListRoutes() const;

  // Asks for the list at most once in a few seconds.
  void MaybeRequestList(const GatewayStub& stub, Clock::time_point now);
  bool IsRequestPending() const { return ping_ != nullptr; }
  // Returns whether a response has changed the list.
  bool CollectResponse();
  // Returns a function that saves the present list, and may run on any thread. A read-only home is
  // no error.
  std::function<void()> MakeSaver() const;

 private:
  const std::filesystem::path path_;
  const std::string configured_proxy_;
  v1::KnownGateways known_;
  std::unique_ptr<Ping> ping_;
  Clock::time_point next_request_time_;
};

}  // namespace keylease::client
