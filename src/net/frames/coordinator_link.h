// Keeps a gateway or a worker attached to the active coordinator.
#pragma once

#include <vector>

#include "base/logging.h"
#include "net/frames/heartbeat_sender.h"
#include "net/frames/message_stream.h"
#include "runtime/backoff.h"

namespace keylease::net {

// Tries the coordinators in turn until one sends a message, which only the active one does, and
// starts again when the stream ends. It leaves a coordinator that misses heartbeats as soon as
// another one is active, but not before: detaching cancels work, which an overloaded coordinator
// would have to place again. The coordinator knows the kind of link from the certificate's role.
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
    if (!coordinators_.empty()) task_.Spawn(Run());
  }

  bool IsAttached() const { return is_attached_; }
  // Why the active coordinator has refused this process, until it attaches. Otherwise OK.
  const absl::Status& GetRefusal() const { return refusal_; }
  // Whether the attached coordinator has missed so many heartbeats that the others are probed.
  bool IsSuspected() const {
    return is_attached_ && stream_->GetMissedHeartbeatCount() > kSuspectHeartbeatCount;
  }
  // As MessageStream::GetOutbox. Null while no coordinator is attached.
  Outgoing* GetOutbox() { return is_attached_ ? &stream_->GetOutbox() : nullptr; }
  bool HasUnsentOutput() const { return is_attached_ && stream_->HasUnsentOutput(); }

 private:
  using Stream = MessageStream<Incoming, Outgoing>;
  // The index of another coordinator that is known to be active.
  using ActiveIndex = std::optional<size_t>;

  // After this many missed heartbeats, the other coordinators are probed in each interval.
  static constexpr int kSuspectHeartbeatCount = 3;
  static constexpr Backoff::Options kRoundBackoff{std::chrono::milliseconds(20),
                                                  std::chrono::milliseconds(200)};
  // A coordinator that is busy with the handshakes of a thousand workers lets probes time out. Each
  // one adds a handshake, so without this backoff it would never catch up.
  static constexpr Backoff::Options kProbeBackoff{std::chrono::seconds(2),
                                                  std::chrono::seconds(20)};

  static constexpr std::chrono::seconds kRefusalDelay{2};

  struct ProbeSchedule {
    Backoff backoff;
    TimePoint next_time = TimePoint::min();
  };

  ActiveIndex GetResponsiveIndex() const {
    if (!is_attached_ || stream_->GetMissedHeartbeatCount() > 1) return std::nullopt;
    return current_index_;
  }

  void ResetProbeSchedules() {
    probe_schedules_.assign(coordinators_.size(), {Backoff(runtime_, kProbeBackoff)});
  }

  Task<void> Run() {
    ResetProbeSchedules();
    Backoff backoff(runtime_, kRoundBackoff);
    for (size_t index = 0;;) {
      current_index_ = index;
      const ActiveIndex active_index =
          co_await WhenAny(runtime_, RunStream(index), FindActiveCoordinator(index));
      stream_.reset();
      if (std::exchange(is_attached_, false)) {
        backoff.Reset();
        handlers_.on_detach();
      }
      if (std::exchange(was_refused_, false)) co_await runtime_.Sleep(kRefusalDelay);
      index = active_index.value_or((index + 1) % coordinators_.size());
      if (!active_index && index == 0) co_await backoff.Wait();
    }
  }

  Task<ActiveIndex> RunStream(size_t index) {
    absl::StatusOr<Connection> connection = co_await Connect(runtime_, coordinators_[index]);
    absl::Status status = connection.status();
    if (status.ok()) {
      heartbeats_.RecordConnection(index);
      stream_.emplace(runtime_, *std::move(connection));
      status = co_await stream_->Run([this](Incoming& message) {
        if (!std::exchange(is_attached_, true)) {
          refusal_ = absl::OkStatus();
          ResetProbeSchedules();
          handlers_.on_attach();
        }
        handlers_.on_message(message);
      });
    }
    was_refused_ = HasErrorCode(status, ErrorCode::kFailedPrecondition);
    if (was_refused_ && std::exchange(refusal_, status).ok()) {
      LogEvent(LogLevel::kWarning, "coordinator_link_refused", {{"error", status}});
    }
    LogEvent(is_attached_ ? LogLevel::kWarning : LogLevel::kDebug, "coordinator_link_closed",
             {{"coordinator", coordinators_[index].node_name}, {"error", status}});
    co_return std::nullopt;
  }

  // Finishes only if `current_index` is suspected and another coordinator is active.
  Task<ActiveIndex> FindActiveCoordinator(size_t current_index) {
    for (int interval_count = 1;; ++interval_count) {
      co_await runtime_.Sleep(kHeartbeatInterval);
      const int missed_count = is_attached_ ? stream_->GetMissedHeartbeatCount() : interval_count;
      if (missed_count <= kSuspectHeartbeatCount) continue;
      for (size_t index = 0; index < coordinators_.size(); ++index) {
        ProbeSchedule& schedule = probe_schedules_[index];
        if (index == current_index || runtime_.GetTime() < schedule.next_time) continue;
        const std::optional<bool> is_active = co_await WhenAny(
            runtime_, ProbeCoordinator(index),
            ReturnAfter<std::optional<bool>>(runtime_, 2 * kHeartbeatInterval, {}));
        if (!is_active.has_value()) {
          schedule.next_time = runtime_.GetTime() + schedule.backoff.TakeDelay();
          continue;
        }
        schedule.backoff.Reset();
        if (*is_active) co_return index;
      }
    }
  }

  // Returns whether the coordinator is active.
  Task<std::optional<bool>> ProbeCoordinator(size_t index) {
    absl::StatusOr<Connection> connection = co_await Connect(runtime_, coordinators_[index]);
    if (!connection.ok()) co_return false;
    heartbeats_.RecordConnection(index);
    Stream probe(runtime_, *std::move(connection));
    bool has_message = false;
    co_await IgnoreResult(probe.Run([&](Incoming& /*message*/) {
      has_message = true;
      probe.Close(MakeError(ErrorCode::kCancelled, "the probe has succeeded"));
    }));
    co_return has_message;
  }

  Runtime& runtime_;
  const std::vector<Endpoint> coordinators_;
  const Handlers handlers_;
  // By coordinator. They start again with each attachment.
  std::vector<ProbeSchedule> probe_schedules_;
  std::optional<Stream> stream_;
  bool is_attached_ = false;
  // Whether the last stream ended with `refusal_`.
  bool was_refused_ = false;
  absl::Status refusal_;
  // Of the coordinator that is attached or being tried.
  size_t current_index_ = 0;
  HeartbeatSender heartbeats_{
      runtime_, coordinators_, {handlers_.describe_node, [this] { return GetResponsiveIndex(); }}};
  TaskGroup task_;
};

}  // namespace keylease::net
