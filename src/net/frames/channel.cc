#include "net/frames/channel.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "absl/strings/numbers.h"
#include "net/frames/connection.h"
#include "runtime/combinators.h"

namespace keylease::net {
namespace {

constexpr size_t kMinLargeTransferSize = size_t{512} << 10;
// A session with a greater backlog is busy.
constexpr size_t kBusySessionBytes = size_t{2} << 20;
constexpr size_t kMinBytesPerMillisecond = 4 << 10;
constexpr std::chrono::milliseconds kReconnectDelay{50};
constexpr std::chrono::seconds kIdleTimeout{30};

using Response = absl::StatusOr<Message>;

}  // namespace

// One connection and its calls. It ends at its first failure.
class Channel::Session {
 public:
  // Unless `is_permanent`, the session also ends after kIdleTimeout without a call.
  Session(Channel& channel, bool is_permanent) : channel_(channel), is_permanent_(is_permanent) {}
  ~Session() {
    task_.CancelTasks();
    FailCalls(MakeError(ErrorCode::kUnavailable, "the channel was closed"));
  }

  bool HasEnded() const { return !failure_.ok(); }
  // The error for new calls shortly after a failure, which keeps retries from connecting in a loop.
  absl::Status GetRecentFailure() const {
    return runtime_.GetTime() < reconnect_time_ ? failure_ : absl::OkStatus();
  }
  Backlog GetBacklog() const {
    if (calls_.empty()) return {};
    return {byte_count_, runtime_.GetTime() - calls_.begin()->second.start_time, progress_time_};
  }
  size_t GetBacklogBytes() const { return byte_count_; }

  uint64_t StartCall(Message request, const CallOptions& options, Promise<Response> promise) {
    const size_t byte_count = request.GetPayloadSize() + options.response_size;
    byte_count_ += byte_count;
    last_use_time_ = runtime_.GetTime();
    const TimePoint start_time = last_use_time_ + options.allowed_delay;
    const Duration timeout =
        kCallTimeout + std::chrono::milliseconds(byte_count_ / kMinBytesPerMillisecond);
    const uint64_t call_id = next_call_id_++;
    calls_.emplace_hint(calls_.end(), call_id,
                        PendingCall{std::move(promise), byte_count, start_time, timeout});
    writer_->Send(call_id, std::move(request));
    if (call_id == 0) task_.Spawn(Run());
    return call_id;
  }

  void WithdrawCall(uint64_t call_id) {
    const auto call = calls_.find(call_id);
    if (call == calls_.end()) return;
    call->second.is_cancelled = true;
    if (writer_->Withdraw(call_id)) RemoveCall(call_id);
  }

 private:
  struct PendingCall {
    Promise<Response> promise;
    size_t byte_count;
    TimePoint start_time;
    Duration timeout;
    bool is_cancelled = false;
  };

  Task<void> Run() {
    const absl::Status status = co_await ExchangeFrames();
    FailCalls(status);
    if (has_timed_out_) channel_.RecordTimeout(failure_, start_time_);
  }

  Task<absl::StatusOr<Connection>> OpenConnection() {
    absl::StatusOr<Connection> connection = co_await Connect(runtime_, server_);
    has_timed_out_ = !connection.ok() && runtime_.GetTime() >= start_time_ + kConnectTimeout;
    co_return connection;
  }

  Task<absl::Status> ExchangeFrames() {
    KL_CO_ASSIGN_OR_RETURN(const Connection connection, co_await OpenConnection());
    co_return co_await WhenAny(runtime_, ReadResponses(*connection.stream),
                               writer_->Run(*connection.stream), WaitForTimeout(),
                               WaitForExpiry(runtime_, connection));
  }

  Task<absl::Status> ReadResponses(Stream& stream) {
    const ProgressObserver observer{runtime_,
                                    [this](uint64_t call_id) { RecordProgress(call_id); }};
    while (true) {
      KL_CO_ASSIGN_OR_RETURN(TaggedMessage response, co_await ReadFrame(stream, &observer));
      if (response.call_id == kProgressCallId) {
        uint64_t call_id = 0;
        if (absl::SimpleAtoi(response.message.header, &call_id)) RecordProgress(call_id);
        continue;
      }
      RecordProgress(response.call_id);
      channel_.RecordResponse();
      if (const auto promise = RemoveCall(response.call_id)) {
        promise->SetValue(std::move(response.message));
      }
    }
  }

  // The oldest call may wait behind the bytes of others. Those that are fast, or started after its
  // timeout, do not count, so that they cannot hide a call to which the server never responds.
  void RecordProgress(uint64_t call_id) {
    const auto call = calls_.find(call_id);
    if (call == calls_.end()) return;
    const PendingCall& oldest_call = calls_.begin()->second;
    const TimePoint start_time = call->second.start_time;
    const TimePoint now = runtime_.GetTime();
    if (now >= start_time + kProgressInterval &&
        start_time < oldest_call.start_time + oldest_call.timeout) {
      progress_time_ = now;
    }
  }

  bool AreAllCallsCancelled() const {
    return std::ranges::all_of(calls_, [](const auto& call) { return call.second.is_cancelled; });
  }

  // One timer serves all calls: a call that starts during a sleep cannot time out before its end.
  Task<absl::Status> WaitForTimeout() {
    while (true) {
      const TimePoint now = runtime_.GetTime();
      TimePoint wake_time = now + kCallTimeout;
      if (!calls_.empty()) {
        const PendingCall& call = calls_.begin()->second;
        if (now < call.start_time + call.timeout) {
          wake_time = std::min(wake_time, call.start_time + call.timeout);
        } else if (now < progress_time_ + kCallTimeout && !AreAllCallsCancelled()) {
          wake_time = std::min(now + kProgressInterval, progress_time_ + kCallTimeout);
        } else {
          has_timed_out_ = true;
          co_return MakeError(ErrorCode::kUnavailable,
                              fmt::format("no response within {:.1f} s", ToSeconds(call.timeout)));
        }
      } else if (!is_permanent_ && now >= last_use_time_ + kIdleTimeout) {
        co_return MakeError(ErrorCode::kUnavailable, "the connection was idle");
      }
      co_await runtime_.Sleep(wake_time - now);
    }
  }

  std::optional<Promise<Response>> RemoveCall(uint64_t call_id) {
    auto call = calls_.extract(call_id);
    if (call.empty()) return std::nullopt;
    byte_count_ -= call.mapped().byte_count;
    return std::move(call.mapped().promise);
  }

  void FailCalls(const absl::Status& status) {
    failure_ = MakeError(ErrorCode::kUnavailable,
                         fmt::format("{}: {}", server_.address, std::string(status.message())));
    // The end of an idle connection is no evidence that a new one would fail.
    if (!calls_.empty()) reconnect_time_ = runtime_.GetTime() + kReconnectDelay;
    for (const auto& [call_id, call] : std::exchange(calls_, {})) call.promise.SetValue(failure_);
    byte_count_ = 0;
    writer_.reset();
  }

  Channel& channel_;
  Runtime& runtime_ = channel_.runtime_;
  const Endpoint& server_ = channel_.server_;
  const bool is_permanent_;
  const TimePoint start_time_ = runtime_.GetTime();
  bool has_timed_out_ = false;
  uint64_t next_call_id_ = 0;
  std::map<uint64_t, PendingCall> calls_;
  size_t byte_count_ = 0;
  TimePoint last_use_time_;
  TimePoint progress_time_ = TimePoint::min();
  absl::Status failure_;
  TimePoint reconnect_time_;
  // Destroyed at a failure, with the payloads that it has queued.
  std::optional<FrameWriter> writer_{runtime_};
  TaskGroup task_;
};

Channel::Channel(Runtime& runtime, Endpoint server)
    : runtime_(runtime), server_(std::move(server)), timeout_backoff_(runtime, kTimeoutBackoff) {}

Channel::~Channel() = default;

Task<Response> Channel::Call(Message request, CallOptions options) {
  std::shared_ptr<Session>& session =
      ChooseSession(request.GetPayloadSize() + options.response_size);
  if (session) KL_CO_RETURN_IF_ERROR(session->GetRecentFailure());
  if (!session || session->HasEnded()) {
    if (runtime_.GetTime() < next_connection_time_) co_return timeout_error_;
    session = std::make_shared<Session>(*this, &session == &sessions_.front());
  }
  Future<Response> response(runtime_);
  const uint64_t call_id = session->StartCall(std::move(request), options, response.GetPromise());
  const absl::Cleanup withdraw = [call_id, weak_session = std::weak_ptr(session)] {
    if (const auto open_session = weak_session.lock()) open_session->WithdrawCall(call_id);
  };
  co_return co_await response;
}

void Channel::RecordTimeout(absl::Status error, TimePoint session_start_time) {
  // The sessions that were open at one timeout count once.
  if (session_start_time < next_connection_time_) return;
  timeout_error_ = std::move(error);
  next_connection_time_ = runtime_.GetTime() + timeout_backoff_.TakeDelay();
}

void Channel::RecordResponse() {
  timeout_backoff_.Reset();
  next_connection_time_ = TimePoint::min();
}

Channel::Backlog Channel::GetBacklog() const {
  Backlog total;
  for (const std::shared_ptr<Session>& session : sessions_) {
    if (!session) continue;
    const Backlog backlog = session->GetBacklog();
    total.byte_count += backlog.byte_count;
    total.oldest_call_age = std::max(total.oldest_call_age, backlog.oldest_call_age);
    total.progress_time = std::max(total.progress_time, backlog.progress_time);
  }
  return total;
}

std::shared_ptr<Channel::Session>& Channel::ChooseSession(size_t byte_count) {
  const std::span sessions = std::span(sessions_).subspan(
      byte_count < kMinLargeTransferSize ? 0 : kSessionsPerSizeClass, kSessionsPerSizeClass);
  // Of equally loaded sessions the first is chosen, so that the others stay unconnected.
  return *std::ranges::min_element(sessions, {}, [](const std::shared_ptr<Session>& session) {
    return session ? session->GetBacklogBytes() / kBusySessionBytes : 0;
  });
}

}  // namespace keylease::net
