// Keeps a gateway or a worker attached to the active coordinator.
#pragma once

#include <optional>
#include <vector>

#include "base/logging.h"
#include "net/frames/heartbeat_sender.h"
#include "net/frames/message_stream.h"
#include "runtime/backoff.h"

namespace keylease::net {

// Attaches to the first coordinator that sends a message on a stream, which only the active one
// does, and starts again when the stream ends. It leaves a coordinator that misses heartbeats as
// soon as another one is active, but not before: detaching cancels work, which an overloaded
// coordinator would have to place again. The coordinator knows the kind of link from the
// certificate's role.
//
// A takeover needs no handshake. Each standby has an idle connection, on which the stream starts
// once the responses to the heartbeats no longer say that it is a standby.
//
// No handler runs in the constructor or the destructor. Not thread-safe.
template <typename Incoming, typename Outgoing>
class CoordinatorLink {
 public:
  struct Handlers {
    // A coordinator has sent its first message, which `on_message` gets next. GetOutbox works from
    // now on, and a worker sends its hello here.
    std::function<void()> on_attach;
    std::function<void(Incoming&)> on_message;
    // Follows each `on_attach`. What was sent may or may not have arrived.
    std::function<void()> on_detach;
    // As in HeartbeatSender::Handlers.
    std::function<v1::Heartbeat()> describe_node;
  };

  CoordinatorLink(Runtime& runtime, std::vector<Endpoint> coordinators, Handlers handlers)
      : runtime_(runtime), coordinators_(std::move(coordinators)), handlers_(std::move(handlers)) {
    for (size_t index = 0; index < coordinators_.size(); ++index) {
      tasks_.Spawn(MaintainStream(index));
    }
    tasks_.Spawn(RunPeriodically(runtime, kHeartbeatInterval, [this] { UpdateStreams(); }));
  }

  bool IsAttached() const { return attached_index_.has_value(); }
  // Requires IsAttached.
  const Endpoint& GetAttachedEndpoint() const { return coordinators_[*attached_index_]; }
  // Why the active coordinator has refused this process, until it attaches. Otherwise OK.
  const absl::Status& GetRefusal() const { return refusal_; }
  // Whether the attached coordinator has missed so many heartbeats that another may replace it.
  bool IsSuspected() const { return HasMissedMoreThan(kSuspectHeartbeatCount); }
  // As MessageStream::GetOutbox. Null while no coordinator is attached.
  Outgoing* GetOutbox() {
    return IsAttached() ? &streams_[*attached_index_]->GetOutbox() : nullptr;
  }
  bool HasUnsentOutput() const {
    return IsAttached() && streams_[*attached_index_]->HasUnsentOutput();
  }
  uint32_t GetWorkerCount() const { return heartbeats_.GetWorkerCount(); }

 private:
  using Stream = MessageStream<Incoming, Outgoing>;

  static constexpr int kSuspectHeartbeatCount = 3;
  static constexpr Backoff::Options kRetryBackoff{std::chrono::milliseconds(20),
                                                  kHeartbeatInterval};
  static constexpr std::chrono::seconds kRefusalDelay{2};

  bool HasMissedMoreThan(int heartbeat_count) const {
    return IsAttached() && streams_[*attached_index_]->GetMissedHeartbeatCount() > heartbeat_count;
  }
  std::optional<size_t> GetResponsiveIndex() const {
    return HasMissedMoreThan(1) ? std::nullopt : attached_index_;
  }
  bool NeedsLeader() const { return !IsAttached() || IsSuspected(); }
  bool NeedsConnection(size_t index) const { return NeedsLeader() || heartbeats_.IsStandby(index); }

  void UpdateStreams() {
    for (size_t index = 0; index < streams_.size(); ++index) {
      std::optional<Stream>& stream = streams_[index];
      if (!stream) {
        if (NeedsConnection(index)) connection_needed_.NotifyAll();
      } else if (stream->IsDeferred() && NeedsLeader() && !heartbeats_.IsStandby(index)) {
        stream->Start();
      }
    }
  }

  Task<void> MaintainStream(size_t index) {
    Backoff retry_backoff(runtime_, kRetryBackoff);
    Backoff timeout_backoff(runtime_, Channel::kTimeoutBackoff);
    while (true) {
      while (!NeedsConnection(index)) co_await connection_needed_.Wait();
      const TimePoint start_time = runtime_.GetTime();
      absl::StatusOr<Connection> connection = co_await Connect(runtime_, coordinators_[index]);
      if (!connection.ok()) {
        LogClosure(index, connection.status());
        const bool has_timed_out = runtime_.GetTime() >= start_time + kConnectTimeout;
        co_await (has_timed_out ? timeout_backoff : retry_backoff).Wait();
        continue;
      }
      timeout_backoff.Reset();
      const absl::Status status = co_await RunStream(index, *std::move(connection));
      LogClosure(index, status);
      streams_[index].reset();
      if (attached_index_ == index) {
        retry_backoff.Reset();
        Detach();
        heartbeats_.RecordDetachment(index);
        UpdateStreams();
      } else if (HasErrorCode(status, ErrorCode::kFailedPrecondition)) {
        if (std::exchange(refusal_, status).ok()) {
          LogEvent(LogLevel::kWarning, "coordinator_link_refused", {{"error", status}});
        }
        co_await runtime_.Sleep(kRefusalDelay);
      } else {
        co_await retry_backoff.Wait();
      }
    }
  }

  Task<absl::Status> RunStream(size_t index, Connection connection) {
    heartbeats_.RecordConnection(index);
    Stream& stream = streams_[index].emplace(runtime_, std::move(connection));
    stream.DeferStart();
    UpdateStreams();
    return stream.Run([this, index, &stream](Incoming& message) {
      if (attached_index_ != index) {
        // A former leader that was paused may respond late.
        if (!NeedsLeader()) return stream.Close(MakeSupersededError());
        Attach(index);
      }
      handlers_.on_message(message);
    });
  }

  static absl::Status MakeSupersededError() {
    return MakeError(ErrorCode::kCancelled, "another coordinator is active");
  }

  void Attach(size_t index) {
    if (IsAttached()) {
      streams_[*attached_index_]->Close(MakeSupersededError());
      Detach();
    }
    attached_index_ = index;
    refusal_ = absl::OkStatus();
    handlers_.on_attach();
  }

  void Detach() {
    attached_index_.reset();
    handlers_.on_detach();
  }

  void LogClosure(size_t index, const absl::Status& status) const {
    LogEvent(attached_index_ == index ? LogLevel::kWarning : LogLevel::kDebug,
             "coordinator_link_closed",
             {{"coordinator", coordinators_[index].node_name}, {"error", status}});
  }

  Runtime& runtime_;
  const std::vector<Endpoint> coordinators_;
  const Handlers handlers_;
  // By coordinator.
  std::vector<std::optional<Stream>> streams_{coordinators_.size()};
  std::optional<size_t> attached_index_;
  absl::Status refusal_;
  Condition connection_needed_{runtime_};
  HeartbeatSender heartbeats_{runtime_,
                              coordinators_,
                              {.describe_node = handlers_.describe_node,
                               .get_attached_index = [this] { return GetResponsiveIndex(); },
                               .on_result = [this] { UpdateStreams(); }}};
  TaskGroup tasks_;
};

}  // namespace keylease::net
