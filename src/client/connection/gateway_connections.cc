#include "client/connection/gateway_connections.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <span>
#include <tuple>

#include "base/status.h"
#include "net/grpc/channel_sockets.h"
#include "runtime/asio/socket.h"

namespace keylease::client {
namespace {

using namespace std::chrono_literals;
using Duration = GatewayConnections::Clock::duration;

// One thread at a time encrypts for a connection. A call takes the next connection or gateway when
// the previous ones each have this many more bytes outstanding.
constexpr size_t kBytesPerConnection = 2 << 20;
constexpr size_t kConnectionsPerGateway = 4;
// The same for calls. At the gateway's limit, they would delay the connection's pings.
constexpr size_t kUnaryCallsPerConnection = kMaxConcurrentCallCount / 4;
// What an outstanding call adds to the load of its gateway, besides its request.
constexpr size_t kLoadBytesPerCall = 64 << 10;
// A stream takes new calls for this long, so that its connection can end once it is idle or old.
constexpr Duration kStreamUseTime = 20s;

constexpr Duration kCheckInterval = 100ms;
// A connection is pinged after this time without progress, and suspected after as much again.
constexpr Duration kPingDelay = 400ms;
// A firewall may have dropped a connection that was idle for this long, so a ping precedes the
// next request. No payload can then explain that the ping is late.
constexpr Duration kIdleTimeBeforePing = 1s;
// A gateway has failed if it takes this long, and this many times as long as another. The factor
// covers the round trips of a TLS handshake.
constexpr Duration kMinFailureTimeout = 600ms;
constexpr int kProbeLatencyFactor = 6;
constexpr Duration kMinStallTimeout = 1500ms;
constexpr size_t kSlowestBytesPerMillisecond = 32;
constexpr Duration kUnreachableTimeout = 10s;
// A ping that waits this long behind this many bytes shows a slow transfer.
constexpr Duration kMinPayloadDelay = 100ms;
constexpr size_t kMinPayloadBytes = 64 << 10;
// The link counts as saturated once a payload has delayed a ping for this long. Its queue can then
// delay or drop the probes of one gateway and not those of another, so only a timeout is evidence.
constexpr Duration kMinSaturationDelay = 3s;
constexpr Duration kSaturationLifetime = 1min;
constexpr Duration kSaturatedUnreachableTimeout = 30s;
constexpr Duration kLinkDelayLifetime = 5min;
// A connection counts as dropped after this time without a TCP acknowledgment.
constexpr auto kAcknowledgmentTimeout = 30s;
// After this time, an idle connection to a last known address is replaced.
constexpr Duration kFallbackLifetime = 10s;
// A short command does not pay for a handshake with each learned gateway.
constexpr Duration kVerificationDelay = 1s;

// The requests of one connection interleave, and a gateway holds each until it is complete. So
// large ones wait while this many bytes have yet to arrive.
constexpr size_t kMaxUnsentUploadBytes = size_t{96} << 20;
constexpr size_t kMinLargeUploadBytes = size_t{8} << 20;
// A connection that has transferred nothing for this long delays no other upload.
constexpr Duration kMaxUploadStallTime = 10s;
constexpr size_t kMinUploadProgressBytes = 512;
constexpr std::chrono::milliseconds kBusyRetryDelay{20};

const std::shared_ptr<ChannelSockets>& GetSockets(const GatewayStub& stub) {
  return GetStubState(stub).sockets;
}

// Attempts through a proxy say nothing about another route to the same gateway.
std::string GetRouteKey(const GatewayRoute& route) {
  return route.proxy.empty() ? route.address : route.address + " " + route.proxy;
}

}  // namespace

GatewayConnections::GatewayConnections(TlsContext tls, const std::vector<GatewayRoute>& routes,
                                       std::unique_ptr<GatewayDiscovery> discovery)
    : addresses_(LookUpAddresses),
      tls_(std::move(tls)),
      discovery_(std::move(discovery)),
      preferred_index_(std::random_device()() % routes.size()) {
  const absl::MutexLock lock(&mutex_);
  for (const GatewayRoute& route : routes) AddGateway(route);
  if (discovery_) PreferRememberedGateways();
}

GatewayConnections::Gateway& GatewayConnections::AddGateway(const GatewayRoute& route) {
  const StubFactory create_stub = [this, route] {
    mutex_.AssertHeld();
    const auto sockets = std::make_shared<ChannelSockets>();
    const std::optional<std::string> fallback = addresses_.FindFallbackTarget(route.address);
    if (route.proxy.empty()) addresses_.StartLookup(route.address);
    StartLookups();
    const auto channel = tls_.CreateChannel({fallback.value_or(route.address), Role::kGateway, ""},
                                            {kTenantKeepaliveTimeout, route.proxy, sockets});
    const auto expiry_time = fallback ? Clock::now() + kFallbackLifetime : Clock::time_point::max();
    return CreateGatewayStub({GetRouteKey(route), channel, sockets, expiry_time});
  };
  Gateway& gateway =
      gateways_.emplace_back(route, create_stub, GatewayProbe(GetRouteKey(route), create_stub));
  while (gateway.connections.size() < kConnectionsPerGateway) {
    gateway.connections.push_back(std::make_shared<Connection>());
  }
  return gateway;
}

void GatewayConnections::ApplyGatewayList() {
  std::vector<GatewayRoute> routes = discovery_->ListRoutes();
  for (Gateway& gateway : gateways_) {
    const bool was_listed = gateway.is_listed || gateway.is_removed;
    gateway.is_listed = std::erase_if(routes, [&](const GatewayRoute& route) {
                          return route.address == gateway.route.address;
                        }) > 0;
    gateway.is_removed = was_listed && !gateway.is_listed;
    // A configured address that was never listed may be a load balancer's.
    gateway.is_unverified |= !was_listed && !gateway.is_listed;
    if (!gateway.is_listed) gateway.failure_time = Clock::now();
  }
  for (const GatewayRoute& route : routes) {
    Gateway& gateway = AddGateway(route);
    gateway.is_listed = gateway.is_unverified = true;
    gateway.failure_time = Clock::now();
  }
}

void GatewayConnections::PreferRememberedGateways() {
  if (discovery_->ListRoutes().empty()) return;
  ApplyGatewayList();
  if (!std::ranges::all_of(gateways_, &Gateway::is_unverified)) return;
  // Every configured gateway has left the cluster.
  for (Gateway& gateway : gateways_) {
    if (!gateway.is_listed) continue;
    gateway.is_unverified = false;
    gateway.failure_time.reset();
  }
}

std::function<void()> GatewayConnections::CollectGatewayList() {
  if (!discovery_ || !discovery_->CollectResponse()) return nullptr;
  ApplyGatewayList();
  return discovery_->MakeSaver();
}

void GatewayConnections::StartLookups() {
  for (const Gateway& gateway : gateways_) {
    if (gateway.route.proxy.empty() && !gateway.is_removed) {
      addresses_.RefreshIfStale(gateway.route.address);
    }
  }
}

std::string GatewayConnections::DescribeGateway(size_t gateway_index) const {
  const absl::MutexLock lock(&mutex_);
  const GatewayRoute& route = gateways_[gateway_index].route;
  return "gateway " + route.address + (route.proxy.empty() ? "" : " through a proxy");
}

void GatewayConnections::OpenConnections() {
  for (size_t index = 0;; ++index) {
    absl::ReleasableMutexLock lock(&mutex_);
    if (index == gateways_.size()) return;
    if (gateways_[index].is_unverified) continue;
    GatewayStub& first_stub = gateways_[index].connections.front()->stub;
    if (!first_stub) first_stub = gateways_[index].create_stub();
    const GatewayStub stub = first_stub;
    lock.Release();
    grpc::ClientContext context;
    SetTimeout(context, 1s);
    v1::PingResponse response;
    stub->Ping(&context, {}, &response);
  }
}

absl::StatusOr<GatewayConnections::Attempt> GatewayConnections::BeginAttempt(size_t request_bytes,
                                                                             CallKind kind) {
  const bool is_streamed = kind == CallKind::kJobStream;
  const bool is_upload = kind == CallKind::kUnary && request_bytes >= kMinUploadBytes;
  auto context = is_streamed ? nullptr : std::make_shared<grpc::ClientContext>();
  const absl::MutexLock lock(&mutex_);
  if (is_shut_down_) return MakeError(ErrorCode::kCancelled, "the client is closed");
  if (is_upload && !HasUploadCapacity(request_bytes)) {
    return MakeError(ErrorCode::kOverloaded, "other uploads are in progress");
  }
  const size_t gateway_index = preferred_index_ = ChooseGateway();
  Gateway& gateway = gateways_[gateway_index];
  // A backlog of large uploads leaves the first connection to the other requests, which would
  // otherwise wait behind full socket buffers.
  const bool spares_first = is_upload && request_bytes >= kMinLargeUploadBytes &&
                            std::ranges::any_of(gateway.connections, [](const auto& other) {
                              return other->unsent_upload_bytes > 0;
                            });
  const auto candidates = std::span(gateway.connections).subspan(spares_first ? 1 : 0);
  std::shared_ptr<Connection>& connection =
      *std::ranges::min_element(candidates, {}, [](const auto& candidate) {
        return std::pair(candidate->unary_call_count / kUnaryCallsPerConnection,
                         candidate->request_bytes / kBytesPerConnection);
      });
  ScheduleCheck();
  KL_RETURN_IF_ERROR(PrepareConnection(gateway_index, connection));
  if (is_upload) {
    connection->UpdateUnsentUploadBytes();
    connection->unsent_upload_bytes += request_bytes;
    connection->upload_progress_time = Clock::now();
  }
  if (discovery_) discovery_->MaybeRequestList(connection->stub, Clock::now());
  connection->request_bytes += request_bytes;
  connection->unary_call_count += is_streamed ? 0 : 1;
  ++attempt_count_;
  const std::shared_ptr<JobStream> stream = is_streamed ? GetStream(*connection) : nullptr;
  if (stream) context = {stream, &stream->GetContext()};
  const auto registration = connection->contexts.insert(connection->contexts.end(), context);
  return Attempt{connection->stub, stream,     context,     gateway_index,
                 request_bytes,    connection, registration};
}

absl::Status GatewayConnections::PrepareConnection(size_t gateway_index,
                                                   std::shared_ptr<Connection>& connection) {
  Gateway& gateway = gateways_[gateway_index];
  const Clock::time_point now = Clock::now();
  const bool is_idle = connection->contexts.empty();
  if (is_idle && connection->stub && now > GetStubState(connection->stub).expiry_time) {
    RetireConnection(connection);
  }
  const bool is_new = !connection->stub;
  const ConnectionAdmission admission =
      AdmitConnection(GetRouteKey(gateway.route), connection->stub, gateway.create_stub);
  if (admission != ConnectionAdmission::kGranted) {
    if (is_idle && !is_new) RetireConnection(connection);
    const bool is_busy = admission == ConnectionAdmission::kBusy;
    if (!is_busy) RecordFailure(gateway_index);
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("gateway {}: {} connection attempts of this process {}",
                                 gateway.route.address, kMaxConnectionAttemptCount,
                                 is_busy ? "are in progress" : "have failed or are late"),
                     is_busy ? kBusyRetryDelay : 0ms);
  }
  if (!is_idle) return absl::OkStatus();
  if (!is_new && !connection->ping && now - connection->progress_time > kIdleTimeBeforePing) {
    connection->ping = std::make_unique<Ping>(connection->stub);
    connection->bytes_ahead_of_ping = 0;
  }
  connection->progress_time = now;
  return absl::OkStatus();
}

void GatewayConnections::Connection::UpdateUnsentUploadBytes() {
  const uint64_t total = GetSockets(stub)->CountAcknowledgedBytes();
  const uint64_t added_bytes = total - std::min(total, std::exchange(acknowledged_bytes, total));
  // Pings add a few bytes.
  if (added_bytes >= kMinUploadProgressBytes) upload_progress_time = Clock::now();
  unsent_upload_bytes =
      std::min(unsent_upload_bytes - std::min(unsent_upload_bytes, added_bytes), request_bytes);
}

bool GatewayConnections::HasUploadCapacity(size_t request_bytes) {
  size_t unsent_bytes = 0;
  for (const Gateway& gateway : gateways_) {
    for (const auto& connection : gateway.connections) {
      if (connection->unsent_upload_bytes == 0) continue;
      connection->UpdateUnsentUploadBytes();
      if (Clock::now() - connection->upload_progress_time > kMaxUploadStallTime) continue;
      unsent_bytes += connection->unsent_upload_bytes;
    }
  }
  // Even the largest request starts before the link is idle.
  return unsent_bytes + std::min(request_bytes, kMaxUnsentUploadBytes / 2) <= kMaxUnsentUploadBytes;
}

void GatewayConnections::RecordFailure(size_t gateway_index) {
  gateways_[gateway_index].failure_time = Clock::now();
  if (preferred_index_ == gateway_index) preferred_index_ = (gateway_index + 1) % gateways_.size();
}

std::shared_ptr<JobStream> GatewayConnections::GetStream(Connection& connection) {
  const Clock::time_point now = Clock::now();
  if (connection.stream && connection.stream->AcceptsCalls() &&
      now - connection.stream_start_time < kStreamUseTime) {
    return connection.stream;
  }
  connection.stream = std::make_shared<JobStream>(connection.stub);
  connection.stream_start_time = now;
  SetTimeout(connection.stream->GetContext(), kAttemptTimeout);
  // The deleter runs when the timer expires, or when the loop is destroyed before that.
  const std::shared_ptr<void> closer(
      nullptr, [weak_stream = std::weak_ptr(connection.stream)](void* /*unused*/) {
        if (const auto stream = weak_stream.lock()) stream->Close();
      });
  check_loop_.PostAfter(2 * kStreamUseTime, [closer] {});
  return connection.stream;
}

void GatewayConnections::RecordProgress(const Attempt& attempt) {
  const absl::MutexLock lock(&mutex_);
  attempt.connection->progress_time = Clock::now();
}

std::optional<GatewayConnections::Clock::time_point> GatewayConnections::GetUnservedTime(
    const std::weak_ptr<Connection>& connection) const {
  const absl::MutexLock lock(&mutex_);
  const std::shared_ptr<Connection> locked = connection.lock();
  // A later response to a call shows that the gateway serves at least some.
  if (!locked || !locked->unserved_since || locked->success_time > *locked->unserved_since) {
    return std::nullopt;
  }
  return locked->unserved_since;
}

bool GatewayConnections::EndAttempt(Attempt attempt, bool has_failed) {
  const absl::MutexLock lock(&mutex_);
  // Moved here so that it releases its references under the lock, where they are never the last.
  const Attempt ended = std::move(attempt);
  Connection& connection = *ended.connection;
  connection.contexts.erase(ended.registration);
  connection.request_bytes -= ended.request_bytes;
  connection.unary_call_count -= ended.stream ? 0 : 1;
  --attempt_count_;
  if (!has_failed) {
    connection.progress_time = connection.success_time = Clock::now();
  } else if (!connection.has_stalled) {
    RecordFailure(ended.gateway_index);
  }
  return connection.has_stalled || connection.slow_transfer_time > ended.start_time;
}

void GatewayConnections::ReplaceCredentials(TlsContext tls) {
  const absl::MutexLock lock(&mutex_);
  tls_ = std::move(tls);
  for (Gateway& gateway : gateways_) {
    gateway.probe.DiscardConnections(Clock::now());
    for (std::shared_ptr<Connection>& connection : gateway.connections)
      RetireConnection(connection);
  }
}

void GatewayConnections::Cancellation::AddConnection(const Connection& connection) {
  if (connection.stub) sockets.push_back(GetSockets(connection.stub));
  std::ranges::copy(connection.contexts, std::back_inserter(contexts));
}

void GatewayConnections::Cancellation::CancelCalls() const {
  for (const auto& context : contexts) context->TryCancel();
  for (const auto& channel_sockets : sockets) channel_sockets->ShutDownAll();
}

void GatewayConnections::Shutdown() {
  Cancellation cancellation;
  std::function<void()> save_list;
  {
    const absl::MutexLock lock(&mutex_);
    is_shut_down_ = true;
    save_list = CollectGatewayList();
    for (const auto& connection : retired_connections_) cancellation.AddConnection(*connection);
    for (const Gateway& gateway : gateways_) {
      for (const auto& connection : gateway.connections) cancellation.AddConnection(*connection);
    }
  }
  cancellation.CancelCalls();
  if (save_list) save_list();
}

size_t GatewayConnections::ChooseGateway() const {
  size_t best_index = preferred_index_;
  std::tuple<bool, bool, bool, size_t> best_rank = {true, true, true, SIZE_MAX};
  const Clock::time_point now = Clock::now();
  for (size_t offset = 0; offset < gateways_.size(); ++offset) {
    const size_t index = (preferred_index_ + offset) % gateways_.size();
    const Gateway& gateway = gateways_[index];
    size_t load_bytes = 0;
    for (const auto& connection : gateway.connections) {
      load_bytes += connection->request_bytes + connection->contexts.size() * kLoadBytesPerCall;
    }
    // A takeover fails the calls of all gateways, and a silent one would then be the least loaded.
    const bool is_suspected =
        gateway.is_suspected ||
        (gateway.failure_time && gateway.probe.GetUnresponsiveTime(now) > kPingDelay);
    const std::tuple rank = {gateway.is_unverified, gateway.failure_time.has_value(), is_suspected,
                             load_bytes / kBytesPerConnection};
    if (rank < best_rank) std::tie(best_index, best_rank) = std::pair(index, rank);
  }
  return best_index;
}

void GatewayConnections::ScheduleCheck() {
  if (std::exchange(is_check_scheduled_, true)) return;
  check_loop_.PostAfter(kCheckInterval, [this] { CheckGateways(); });
}

void GatewayConnections::CheckGateways() {
  Cancellation cancellation;
  std::function<void()> save_list;
  {
    const absl::MutexLock lock(&mutex_);
    is_check_scheduled_ = false;
    if (is_shut_down_) return;
    save_list = CollectGatewayList();
    retired_connections_.remove_if([](const auto& retired) {
      return retired->contexts.empty() && (!retired->ping || retired->ping->IsFinished());
    });
    for (const auto& connection : retired_connections_) connection->ShutDownDroppedSockets();
    const Clock::time_point now = Clock::now();
    for (size_t index = 0; index < gateways_.size(); ++index) {
      CheckGateway(index, now, cancellation);
    }
    if (attempt_count_ > 0 || (discovery_ && discovery_->IsRequestPending())) ScheduleCheck();
  }
  cancellation.CancelCalls();
  if (save_list) save_list();
}

bool GatewayConnections::NeedsProbe(const Gateway& gateway, Clock::time_point now) const {
  if (!gateway.failure_time) return false;
  const auto has_failed = [](const Gateway& other) { return other.failure_time.has_value(); };
  if (std::ranges::all_of(gateways_, has_failed)) return true;
  if (gateway.is_removed) return false;
  return !gateway.is_unverified || (now - *gateway.failure_time > kVerificationDelay &&
                                    gateway.probe.GetUnresponsiveTime(now) < kUnreachableTimeout);
}

void GatewayConnections::Connection::ShutDownDroppedSockets() const {
  if (!contexts.empty()) GetSockets(stub)->ShutDownUnresponsive(kAcknowledgmentTimeout);
}

bool GatewayConnections::Connection::HasFailedIdleChannel() const {
  return stub && contexts.empty() &&
         GetStubState(stub).channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE;
}

void GatewayConnections::CheckGateway(size_t gateway_index, Clock::time_point now,
                                      Cancellation& cancellation) {
  Gateway& gateway = gateways_[gateway_index];
  if (NeedsProbe(gateway, now)) {
    gateway.probe.Update(now);
    if (gateway.probe.IsServingSince(*gateway.failure_time)) {
      gateway.failure_time.reset();
      gateway.is_unverified = false;
    }
  }
  gateway.is_suspected = false;
  for (std::shared_ptr<Connection>& connection : gateway.connections) {
    connection->ShutDownDroppedSockets();
    // gRPC repeats the attempts of a failed channel, even without a call.
    if (connection->HasFailedIdleChannel() &&
        AdmitConnection(GetRouteKey(gateway.route), connection->stub, gateway.create_stub) !=
            ConnectionAdmission::kGranted) {
      RetireConnection(connection);
    }
    const Health health = CheckConnection(gateway_index, *connection, now);
    gateway.is_suspected |= health == Health::kSuspected;
    if (health == Health::kResponsive || health == Health::kSuspected) continue;
    if (health == Health::kFailedGateway) gateway.failure_time = now;
    connection->has_stalled = health == Health::kStalledConnection;
    cancellation.AddConnection(*connection);
    RetireConnection(connection);
    // A load balancer could route a new connection to the same unresponsive gateway.
    if (health == Health::kStalledConnection) {
      connection->stub = gateway.probe.TakeResponsiveStub(Clock::now());
      connection->progress_time = now;
    }
  }
}

GatewayConnections::Health GatewayConnections::CheckConnection(size_t gateway_index,
                                                               Connection& connection,
                                                               Clock::time_point now) {
  std::unique_ptr<Ping>& ping = connection.ping;
  if (ping && ping->IsFinished()) {
    if (ping->HasResponse()) {
      connection.progress_time =
          std::max(connection.progress_time, ping->GetStartTime() + ping->GetLatency());
      RecordLinkDelay(ping->GetLatency(), now);
      if (ping->IsServing() && connection.bytes_ahead_of_ping >= kMinPayloadBytes &&
          ping->GetLatency() >= kMinPayloadDelay) {
        connection.slow_transfer_time = ping->GetStartTime() + ping->GetLatency();
      }
      connection.unserved_since =
          ping->IsServing()
              ? std::nullopt
              : std::optional(connection.unserved_since.value_or(ping->GetStartTime()));
    }
    ping.reset();
  }
  if (connection.contexts.empty()) {
    connection.unserved_since.reset();
    return Health::kResponsive;
  }
  // The delay keeps calls in place while all gateways attach to a new leader, one after another.
  if (connection.unserved_since && now - *connection.unserved_since > kMinFailureTimeout) {
    GatewayProbe& own_probe = gateways_[gateway_index].probe;
    own_probe.Update(now);
    if (IsAnotherGatewayServing(gateway_index, *connection.unserved_since, now) &&
        !own_probe.IsServingSince(*connection.unserved_since)) {
      return Health::kFailedGateway;
    }
  }
  if (!ping) {
    if (now - connection.progress_time < kPingDelay) return Health::kResponsive;
    ping = std::make_unique<Ping>(connection.stub);
    connection.bytes_ahead_of_ping = connection.request_bytes;
  }
  const Clock::time_point waiting_since = std::max(ping->GetStartTime(), connection.progress_time);
  const Duration wait_time = now - waiting_since;
  if (wait_time < kPingDelay) return Health::kResponsive;
  // The delay is then that of this process, which more connections would increase.
  if (GetSockets(connection.stub)->HasUnreadBytes()) {
    connection.progress_time = now;
    return Health::kResponsive;
  }

  GatewayProbe& probe = gateways_[gateway_index].probe;
  probe.Update(now);
  if (connection.bytes_ahead_of_ping >= kMinPayloadBytes && probe.IsServingSince(waiting_since)) {
    connection.slow_transfer_time = probe.GetResponseTime();
    if (connection.slow_transfer_time - waiting_since > kMinSaturationDelay) {
      saturation_end_time_ =
          std::max(saturation_end_time_, connection.slow_transfer_time + kSaturationLifetime);
    }
  }
  const Duration unresponsive_time = probe.GetUnresponsiveTime(now);
  const bool is_saturated = now < saturation_end_time_;
  if (unresponsive_time > (is_saturated ? kSaturatedUnreachableTimeout : kUnreachableTimeout)) {
    return Health::kFailedGateway;
  }
  if (!is_saturated && unresponsive_time >= kCheckInterval) {
    for (size_t offset = 1; offset < gateways_.size(); ++offset) {
      Gateway& other_gateway = gateways_[(gateway_index + offset) % gateways_.size()];
      if (other_gateway.is_removed) continue;
      GatewayProbe& other = other_gateway.probe;
      other.Update(now);
      if (other.HasRespondedSince(waiting_since)) {
        const Duration timeout =
            std::max(kMinFailureTimeout, kProbeLatencyFactor * other.GetLatency());
        return unresponsive_time > timeout ? Health::kFailedGateway : Health::kSuspected;
      }
      if (!other_gateway.is_unverified && other.GetUnresponsiveTime(now) < kPingDelay) break;
    }
  }
  const Duration stall_timeout =
      std::max({kMinStallTimeout, kProbeLatencyFactor * probe.GetLatency(), 2 * GetLinkDelay(now),
                Duration(1ms * (connection.bytes_ahead_of_ping / kSlowestBytesPerMillisecond))});
  if (!probe.HasRespondedSince(waiting_since) || wait_time < stall_timeout) {
    return Health::kSuspected;
  }
  // A payload in either direction may be that slow, so the next attempt gets twice the time.
  if (connection.bytes_ahead_of_ping > 0) RecordLinkDelay(wait_time, now);
  return Health::kStalledConnection;
}

bool GatewayConnections::IsAnotherGatewayServing(size_t gateway_index, Clock::time_point since,
                                                 Clock::time_point now) {
  for (size_t offset = 1; offset < gateways_.size(); ++offset) {
    Gateway& other = gateways_[(gateway_index + offset) % gateways_.size()];
    if (other.is_removed) continue;
    other.probe.Update(now);
    if (other.probe.IsServingSince(since)) return true;
  }
  return false;
}

void GatewayConnections::RetireConnection(std::shared_ptr<Connection>& connection) {
  if (connection->ping) connection->ping->Cancel();
  retired_connections_.push_back(std::exchange(connection, std::make_shared<Connection>()));
}

Duration GatewayConnections::GetLinkDelay(Clock::time_point now) const {
  return now - link_delay_time_ < kLinkDelayLifetime ? link_delay_ : Duration::zero();
}

void GatewayConnections::RecordLinkDelay(Duration delay, Clock::time_point now) {
  if (delay < GetLinkDelay(now)) return;
  link_delay_ = delay;
  link_delay_time_ = now;
}

}  // namespace keylease::client
