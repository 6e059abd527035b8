// Whether a connection or a gateway responds, measured with the call Ping.
#pragma once

#include <chrono>
#include <list>
#include <memory>
#include <optional>

#include "absl/synchronization/notification.h"
#include "client/connection/gateway_stub.h"

namespace keylease::client {

// One call, which starts at construction. Destruction cancels it and waits for its callback, so a
// lock that other gRPC callbacks take must be held then only if IsFinished().
class Ping {
 public:
  using Clock = std::chrono::steady_clock;

  explicit Ping(GatewayStub stub, std::optional<std::chrono::seconds> timeout = {});
  ~Ping();

  void Cancel() { context_.TryCancel(); }

  const GatewayStub& GetStub() const { return stub_; }
  Clock::time_point GetStartTime() const { return start_time_; }
  bool IsFinished() const { return finished_.HasBeenNotified(); }

  // These require IsFinished(). A gateway's own error is a response too.
  bool HasResponse() const { return has_response_; }
  // Whether the gateway has responded that it reaches the coordinator and the stores.
  bool IsServing() const { return is_serving_; }
  Clock::duration GetLatency() const { return latency_; }
  const v1::PingResponse& GetResponse() const { return response_; }

 private:
  const GatewayStub stub_;
  const Clock::time_point start_time_ = Clock::now();
  grpc::ClientContext context_;
  v1::PingRequest request_;
  v1::PingResponse response_;
  bool has_response_ = false;
  bool is_serving_ = false;
  Clock::duration latency_{};
  absl::Notification finished_;
};

// Pings one address on connections that carry nothing else, so that a response never waits behind
// a payload. Not thread-safe.
class GatewayProbe {
 public:
  using Clock = Ping::Clock;

  GatewayProbe(std::string route_key, StubFactory create_stub)
      : route_key_(std::move(route_key)), create_stub_(std::move(create_stub)) {}

  // Collects the finished pings, and starts another if none has started for a second. While one is
  // outstanding, the next takes a new connection, which a load balancer may route elsewhere.
  void Update(Clock::time_point now);

  // Gives away the connection of the last response, or null if it was discarded.
  GatewayStub TakeResponsiveStub(Clock::time_point now);
  // Makes later pings use new connections.
  void DiscardConnections(Clock::time_point now) { discard_time_ = now; }

  bool HasRespondedSince(Clock::time_point time) const { return response_time_ >= time; }
  bool IsServingSince(Clock::time_point time) const {
    return is_serving_ && HasRespondedSince(time);
  }
  // Both are of the last response.
  Clock::time_point GetResponseTime() const { return response_time_; }
  Clock::duration GetLatency() const { return latency_; }
  // The time since the first ping that no response has followed, or zero. It excludes the time in
  // which this process delays the ping, unless its other attempts to connect are failing.
  Clock::duration GetUnresponsiveTime(Clock::time_point now) const {
    return now - unresponsive_since_.value_or(now);
  }

 private:
  std::string route_key_;
  StubFactory create_stub_;
  // That of the last response. It is discarded unless that ping started after `discard_time_`.
  GatewayStub responsive_stub_;
  Clock::time_point responsive_start_time_;
  Clock::time_point discard_time_;
  // Whether no ping is using it.
  bool is_responsive_stub_idle_ = false;
  std::list<Ping> pings_;
  Clock::time_point last_start_time_;
  Clock::time_point last_update_time_;
  Clock::time_point response_time_;
  bool is_serving_ = false;
  Clock::duration latency_{};
  std::optional<Clock::time_point> unresponsive_since_;
};

}  // namespace keylease::client
