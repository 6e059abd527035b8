// Chooses a gateway and a connection for each call, and ends calls that can make no progress.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/base/thread_annotations.h"
#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "base/event_loop.h"
#include "client/connection/gateway_addresses.h"
#include "client/connection/gateway_discovery.h"
#include "client/connection/gateway_probe.h"
#include "client/connection/job_stream.h"
#include "net/grpc/rpc.h"

namespace keylease::client {

// A call takes the responsive gateway with the fewest outstanding bytes and calls. So a light
// client stays on one connection, a busy one spreads over all gateways, and a slow gateway gets few
// calls.
//
// No fixed timeout can tell a slow link from a failure, so failures are judged by comparison. A
// connection with calls and no response is pinged. If that ping is late too, its gateway and
// another are probed on separate connections:
//
//   Only the other responds   The gateway has failed. Its calls are cancelled, within 2 s.
//   The gateway responds      The connection is slow or was dropped. The probe's replaces it after
//                             a timeout that grows with the bytes ahead of the ping and with each
//                             expiry.
//   Neither responds          The calls are cancelled after 10 s.
//
// Calls also leave a gateway whose ping reports that it cannot serve, if another can. And they
// leave a connection that gets no TCP acknowledgment for 30 s, whatever its outstanding bytes.
//
// Bytes that this process has not read yet count as a response, so its own delays fail no gateway.
//
// A firewall may block a gateway that GatewayDiscovery has learned, so it gets calls only once it
// has responded to a probe.
//
// Thread-safe.
class GatewayConnections {
 private:
  struct Connection;

 public:
  using Clock = std::chrono::steady_clock;

  // One call in progress. Pass it to EndAttempt.
  struct Attempt {
    GatewayStub stub;
    // Set for a streamed call, whose `context` is that of the stream.
    std::shared_ptr<JobStream> stream;
    std::shared_ptr<grpc::ClientContext> context;
    size_t gateway_index;
    size_t request_bytes;
    std::shared_ptr<Connection> connection;
    std::list<std::shared_ptr<grpc::ClientContext>>::iterator registration;
    Clock::time_point start_time = Clock::now();
  };

  // Requires at least one address. Each connection opens at its first use. `discovery` may be null.
  GatewayConnections(TlsContext tls, const std::vector<GatewayRoute>& routes,
                     std::unique_ptr<GatewayDiscovery> discovery = nullptr);
  ~GatewayConnections() { Shutdown(); }

  // As in "gateway HOST:PORT through a proxy".
  std::string DescribeGateway(size_t gateway_index) const;

  // Opens one connection to each gateway that responds within a second.
  void OpenConnections();

  // Ends a call that its handler has lost. Pings detect an unresponsive gateway.
  static constexpr std::chrono::minutes kAttemptTimeout{10};

  enum class CallKind { kUnary, kJobStream, kStreamedRequest };
  // A unary call with a request of at least this size is an upload.
  static constexpr size_t kMinUploadBytes = 1 << 20;

  // Fails with CANCELLED after Shutdown, and with OVERLOADED if an upload must wait for earlier
  // ones. Fails with UNAVAILABLE if AdmitConnection refuses, with a retry hint if that is no sign
  // of an outage.
  absl::StatusOr<Attempt> BeginAttempt(size_t request_bytes, CallKind kind);
  // The transport has taken another message of a streamed request.
  void RecordProgress(const Attempt& attempt);
  // The time since which the gateway has answered each ping on an attempt's connection with
  // UNAVAILABLE, if it has.
  std::optional<Clock::time_point> GetUnservedTime(
      const std::weak_ptr<Connection>& connection) const;
  // `has_failed` makes later calls avoid the gateway until it responds to a probe. Returns whether
  // the gateway was responsive while the attempt's connection was stalled or slowly transferring.
  bool EndAttempt(Attempt attempt, bool has_failed);

  // Makes later attempts use new connections with the credentials of `tls`.
  void ReplaceCredentials(TlsContext tls);

  // Cancels all attempts.
  void Shutdown();

 private:
  using Contexts = std::list<std::shared_ptr<grpc::ClientContext>>;

  struct Connection {
    void ShutDownDroppedSockets() const;
    bool HasFailedIdleChannel() const;
    void UpdateUnsentUploadBytes();

    GatewayStub stub;
    std::shared_ptr<JobStream> stream;
    Clock::time_point stream_start_time;
    // Of the attempts in progress.
    Contexts contexts;
    size_t request_bytes = 0;
    size_t unary_call_count = 0;
    // As of the time at which the sockets had `acknowledged_bytes`.
    size_t unsent_upload_bytes = 0;
    uint64_t acknowledged_bytes = 0;
    Clock::time_point upload_progress_time;
    // The last response or progress, or the start of an attempt on the idle connection.
    Clock::time_point progress_time;
    std::unique_ptr<Ping> ping;
    size_t bytes_ahead_of_ping = 0;
    // The start of the first of the consecutive pings that the gateway could not serve.
    std::optional<Clock::time_point> unserved_since;
    // The end of the last attempt that did not find the service unavailable.
    Clock::time_point success_time;
    // The last time that a payload delayed a ping, while the gateway was serving.
    Clock::time_point slow_transfer_time;
    bool has_stalled = false;
  };

  struct Gateway {
    GatewayRoute route;
    StubFactory create_stub;
    GatewayProbe probe;
    std::vector<std::shared_ptr<Connection>> connections;
    std::optional<Clock::time_point> failure_time;
    // Whether one of its connections has a late ping.
    bool is_suspected = false;
    // It has not served this client yet, and has a `failure_time` until then.
    bool is_unverified = false;
    // The cluster has listed it, and no longer does.
    bool is_removed = false;
    bool is_listed = false;
  };

  // The calls of connections that are abandoned.
  struct Cancellation {
    void AddConnection(const Connection& connection);
    // Must run without `mutex_`. Also shuts down the sockets, on which a write may be blocked.
    void CancelCalls() const;

    Contexts contexts;
    std::vector<std::shared_ptr<ChannelSockets>> sockets;
  };

  enum class Health { kResponsive, kSuspected, kStalledConnection, kFailedGateway };

  absl::Status PrepareConnection(size_t gateway_index, std::shared_ptr<Connection>& connection)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasUploadCapacity(size_t request_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordFailure(size_t gateway_index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::shared_ptr<JobStream> GetStream(Connection& connection)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Gateway& AddGateway(const GatewayRoute& route) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ApplyGatewayList() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void PreferRememberedGateways() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns what must run once `mutex_` is released, or null.
  std::function<void()> CollectGatewayList() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool NeedsProbe(const Gateway& gateway, Clock::time_point now) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartLookups() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  size_t ChooseGateway() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ScheduleCheck() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CheckGateways();
  void CheckGateway(size_t gateway_index, Clock::time_point now, Cancellation& cancellation)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Health CheckConnection(size_t gateway_index, Connection& connection, Clock::time_point now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsAnotherGatewayServing(size_t gateway_index, Clock::time_point since, Clock::time_point now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RetireConnection(std::shared_ptr<Connection>& connection)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The longest recent wait for a ping behind payloads.
  Clock::duration GetLinkDelay(Clock::time_point now) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordLinkDelay(Clock::duration delay, Clock::time_point now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  GatewayAddresses addresses_;

  mutable absl::Mutex mutex_;
  TlsContext tls_ ABSL_GUARDED_BY(mutex_);
  // None is ever removed, so an index stays valid.
  std::deque<Gateway> gateways_ ABSL_GUARDED_BY(mutex_);
  const std::unique_ptr<GatewayDiscovery> discovery_ ABSL_PT_GUARDED_BY(mutex_);
  // Replaced connections, until their attempts have ended. gRPC's threads must not destroy one.
  std::list<std::shared_ptr<Connection>> retired_connections_ ABSL_GUARDED_BY(mutex_);
  size_t preferred_index_ ABSL_GUARDED_BY(mutex_);
  size_t attempt_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Clock::duration link_delay_ ABSL_GUARDED_BY(mutex_){};
  Clock::time_point link_delay_time_ ABSL_GUARDED_BY(mutex_);
  // Until then, payloads are taken to saturate the link.
  Clock::time_point saturation_end_time_ ABSL_GUARDED_BY(mutex_);
  bool is_check_scheduled_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_shut_down_ ABSL_GUARDED_BY(mutex_) = false;

  EventLoop check_loop_;
};

}  // namespace keylease::client
