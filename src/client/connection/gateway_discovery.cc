#include "client/connection/gateway_discovery.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/strings/numbers.h"
#include "base/file_io.h"
#include "client/connection/proxy.h"

namespace keylease::client {
namespace {

constexpr char kKnownGatewaysFile[] = "gateways.json";
constexpr std::chrono::seconds kRequestInterval{5};
constexpr std::chrono::seconds kRequestTimeout{10};

// gRPC gives other targets, such as "unix:/path", a meaning of their own.
bool IsHostAndPort(const std::string& address) {
  const size_t colon = address.find(':');
  uint32_t port = 0;
  return colon != std::string::npos && absl::SimpleAtoi(address.substr(colon + 1), &port);
}

}  // namespace

GatewayDiscovery::GatewayDiscovery(const std::filesystem::path& home_directory,
                                   const v1::ClientConfig& config)
    : path_(home_directory / kKnownGatewaysFile), configured_proxy_(config.proxy()) {
  if (ReadProtoJson(path_, known_, UnknownFields::kIgnore).ok() &&
      std::ranges::equal(known_.configured_addresses(), config.gateway_addresses())) {
    return;
  }
  known_.Clear();
  *known_.mutable_configured_addresses() = config.gateway_addresses();
}

std::vector<GatewayRoute> GatewayDiscovery::ListRoutes() const {
  std::vector<GatewayRoute> routes;
  for (const std::string& address : known_.addresses()) {
    absl::StatusOr<std::string> proxy = SelectProxy(address, configured_proxy_);
    if (proxy.ok() && IsHostAndPort(address)) routes.push_back({address, *std::move(proxy)});
  }
  return routes;
}

void GatewayDiscovery::MaybeRequestList(const GatewayStub& stub, Clock::time_point now) {
  if (ping_ || now < next_request_time_) return;
  next_request_time_ = now + kRequestInterval;
  ping_ = std::make_unique<Ping>(stub, kRequestTimeout);
}

bool GatewayDiscovery::CollectResponse() {
  if (!ping_ || !ping_->IsFinished()) return false;
  const std::unique_ptr<Ping> ping = std::move(ping_);
  // The next call, which may take another gateway, asks again.
  if (!ping->IsServing()) next_request_time_ = {};
  const auto& addresses = ping->GetResponse().gateway_addresses();
  const auto is_known = [&](const std::string& address) {
    return absl::c_linear_search(known_.configured_addresses(), address) ||
           absl::c_linear_search(known_.addresses(), address);
  };
  if (absl::c_none_of(addresses, is_known) ||
      std::ranges::equal(addresses, known_.addresses().empty() ? known_.configured_addresses()
                                                               : known_.addresses())) {
    return false;
  }
  *known_.mutable_addresses() = addresses;
  return true;
}

std::function<void()> GatewayDiscovery::MakeSaver() const {
  return [path = path_, json = FormatProtoJson(known_)] {
    WriteFileAtomically(path, json).IgnoreError();
  };
}

}  // namespace keylease::client
