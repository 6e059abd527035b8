#include "net/frames/server.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace keylease::net {
namespace {

// The bounds of one connection. A request counts with its size, and at least with the minimum.
constexpr size_t kMaxUnfinishedRequestBytes = size_t{64} << 20;
constexpr size_t kMinRequestBytes = size_t{16} << 10;
constexpr size_t kMaxUnsentBytes = size_t{1} << 20;
constexpr Backoff::Options kAcceptBackoff{std::chrono::milliseconds(10),
                                          std::chrono::milliseconds(500)};

// Writes one frame and returns once the other end has closed the connection or sent a frame.
Task<absl::StatusOr<TaggedMessage>> ExchangeFrame(Runtime& runtime, Stream& stream,
                                                  TaggedMessage frame) {
  FrameWriter writer(runtime);
  writer.Send(frame.call_id, std::move(frame.message));
  TaskGroup write_task;
  write_task.Spawn(IgnoreResult(writer.Run(stream)));
  co_return co_await ReadFrame(stream);
}

// The requests of one connection.
class RequestSession {
 public:
  RequestSession(Runtime& runtime, const Server::Options& options, const Connection& connection)
      : runtime_(runtime), options_(options), connection_(connection) {}

  Task<absl::Status> Run(FrameSizes first_sizes) {
    return WhenAny(runtime_, ReadRequests(first_sizes), writer_.Run(*connection_.stream),
                   WaitForExpiry(runtime_, connection_));
  }

 private:
  Task<absl::Status> ReadRequests(FrameSizes sizes) {
    const ProgressObserver observer{runtime_,
                                    [this](uint64_t call_id) { ReportProgress(call_id); }};
    while (true) {
      KL_CO_ASSIGN_OR_RETURN(TaggedMessage request,
                             co_await ReadFrameBody(*connection_.stream, sizes, &observer));
      const size_t byte_count = request.message.header.size() + request.message.GetPayloadSize();
      Semaphore::Permit permit = co_await budget_.Acquire(std::max(byte_count, kMinRequestBytes));
      requests_.Spawn(Respond(std::move(request), std::move(permit)));
      co_await writer_.WaitUntilUnsentAtMost(kMaxUnsentBytes);
      KL_CO_ASSIGN_OR_RETURN(sizes, co_await ReadFrameSizes(*connection_.stream));
    }
  }

  void ReportProgress(uint64_t call_id) {
    const TimePoint now = runtime_.GetTime();
    if (now < next_report_time_) return;
    next_report_time_ = now + kProgressInterval;
    writer_.Send(kProgressCallId, {std::to_string(call_id)});
  }

  Task<void> Respond(TaggedMessage request, Semaphore::Permit /*permit*/) {
    Message response =
        co_await options_.handle_request(connection_.peer, std::move(request.message));
    writer_.Send(request.call_id, std::move(response));
  }

  Runtime& runtime_;
  const Server::Options& options_;
  const Connection& connection_;
  FrameWriter writer_{runtime_};
  Semaphore budget_{runtime_, kMaxUnfinishedRequestBytes};
  TimePoint next_report_time_ = runtime_.GetTime() + kProgressInterval;
  TaskGroup requests_;
};

}  // namespace

Server::Server(Runtime& runtime, std::unique_ptr<Listener> listener, Options options)
    : runtime_(runtime), listener_(std::move(listener)), options_(std::move(options)) {
  tasks_.Spawn(AcceptConnections());
}

Task<void> Server::AcceptConnections() {
  static auto& failure_count =
      GetCounter("accept_failures_total", "Failed attempts to accept a connection");
  for (Backoff backoff(runtime_, kAcceptBackoff);;) {
    absl::StatusOr<std::unique_ptr<Stream>> stream = co_await listener_->Accept();
    if (stream.ok()) {
      backoff.Reset();
      tasks_.Spawn(ServeClient(*std::move(stream)));
      continue;
    }
    failure_count.Increment();
    LogEvent(LogLevel::kWarning, "accept_failed", {{"error", stream.status()}});
    co_await backoff.Wait();
  }
}

Task<absl::StatusOr<Connection>> Server::AuthenticateWithinLimit(std::unique_ptr<Stream> stream) {
  Task<absl::StatusOr<Connection>> handshake = AuthenticateClient(runtime_, std::move(stream));
  while (!handshakes_.empty() && handshakes_.size() >= options_.get_max_handshake_count()) {
    handshakes_.extract(handshakes_.begin())
        .mapped()
        .SetValue(MakeError(ErrorCode::kUnavailable, "too many handshakes are in progress"));
  }
  Future<absl::StatusOr<Connection>> replaced(runtime_);
  const uint64_t index = handshake_count_++;
  handshakes_.emplace(index, replaced.GetPromise());
  const absl::Cleanup remove_entry = [&] { handshakes_.erase(index); };
  co_return co_await WhenAny(runtime_, std::move(handshake), AwaitFuture(std::move(replaced)));
}

Task<void> Server::ServeClient(std::unique_ptr<Stream> stream) {
  absl::StatusOr<Connection> connection = co_await AuthenticateWithinLimit(std::move(stream));
  absl::Status status = connection.status();
  if (status.ok()) status = co_await ServeConnection(*std::move(connection));
  if (status.ok()) co_return;
  LogEvent(
      HasErrorCode(status, ErrorCode::kPermissionDenied) ? LogLevel::kWarning : LogLevel::kDebug,
      "connection_closed", {{"error", status}});
}

Task<absl::Status> Server::ServeConnection(Connection connection) {
  const bool is_allowed = std::ranges::count(options_.allowed_roles, connection.peer.role) > 0;
  const bool may_get_status = connection.peer.role == Role::kOperator && options_.get_status;
  const absl::Status refusal =
      MakeError(ErrorCode::kPermissionDenied,
                "refused the certificate " + FormatIdentityUri(connection.peer));
  if (!is_allowed && !may_get_status) co_return refusal;

  KL_CO_ASSIGN_OR_RETURN(const FrameSizes first, co_await ReadFrameSizes(*connection.stream));
  if (first.call_id == kStatusCallId || first.call_id == kStreamCallId) {
    KL_CO_RETURN_IF_ERROR((co_await ReadFrameBody(*connection.stream, first)).status());
  }
  KL_CO_RETURN_IF_ERROR(CheckNotExpired(connection.peer, connection.peer_expiry_unix_ms,
                                        runtime_.GetUnixMilliseconds()));
  if (first.call_id == kStatusCallId) {
    if (!may_get_status) co_return refusal;
    TaggedMessage response{kStatusCallId, {options_.get_status().SerializeAsString()}};
    co_await IgnoreResult(ExchangeFrame(runtime_, *connection.stream, std::move(response)));
    co_return absl::OkStatus();
  }
  if (first.call_id == kStreamCallId) {
    if (!is_allowed || !options_.handle_stream) co_return refusal;
    co_await options_.handle_stream(std::move(connection));
    co_return absl::OkStatus();
  }
  if (!is_allowed || !options_.handle_request) co_return refusal;
  RequestSession session(runtime_, options_, connection);
  co_return co_await session.Run(first);
}

Task<absl::StatusOr<v1::NodeStatus>> FetchNodeStatus(Runtime& runtime, Endpoint node) {
  KL_CO_ASSIGN_OR_RETURN(const Connection connection, co_await Connect(runtime, node));
  KL_CO_ASSIGN_OR_RETURN(const TaggedMessage response,
                         co_await ExchangeFrame(runtime, *connection.stream, {kStatusCallId}));
  v1::NodeStatus status;
  if (status.ParseFromString(response.message.header)) co_return status;
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("{} sent a malformed status", node.address));
}

}  // namespace keylease::net
