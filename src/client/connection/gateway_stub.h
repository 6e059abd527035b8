// A stub with its own connection to a gateway, and the process's limit on connection attempts.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "keylease/v1/gateway.grpc.pb.h"
#include "net/grpc/channel_sockets.h"

namespace keylease::client {

using GatewayStub = std::shared_ptr<v1::Gateway::Stub>;
using StubFactory = std::function<GatewayStub()>;

// What stays with a stub when it passes from a probe to a connection.
struct StubState {
  // Identifies the gateway's address, which the channel may reach by another name, and the proxy.
  std::string route_key;
  std::shared_ptr<grpc::Channel> channel;
  std::shared_ptr<ChannelSockets> sockets;
  // Finite for a channel that does not follow its host name.
  std::chrono::steady_clock::time_point expiry_time;
};

GatewayStub CreateGatewayStub(StubState state);
// `stub` comes from CreateGatewayStub.
const StubState& GetStubState(const GatewayStub& stub);

// Of all clients of a process, on one route. An attempt takes milliseconds of CPU time, even a
// refused one, so hundreds at once would time out in the process's own queues and start again.
inline constexpr size_t kMaxConnectionAttemptCount = 16;

enum class ConnectionAdmission {
  kGranted,
  // The limit is reached, and the attempts succeed or have just started.
  kBusy,
  // The limit is reached by attempts that have failed or are late.
  kFailing,
};

// Must precede each call on `stub`, and grants it at once if `stub` is connected. Creates a null
// `stub` only if its attempt may start. A failed attempt counts toward the limit for a second, in
// which gRPC repeats it. Release a stub that is refused, because gRPC would continue. Thread-safe.
ConnectionAdmission AdmitConnection(const std::string& route_key, GatewayStub& stub,
                                    const StubFactory& create_stub);

}  // namespace keylease::client
