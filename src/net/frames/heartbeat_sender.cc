#include "net/frames/heartbeat_sender.h"

#include <algorithm>

#include "base/status.h"
#include "net/frames/message_stream.h"
#include "runtime/wait_timer.h"

namespace keylease::net {
namespace {

using std::chrono::microseconds;

constexpr Duration kMinInterval = std::chrono::milliseconds(10);
// For an unchanged description.
constexpr Duration kAttachedInterval = 5 * kHeartbeatInterval;
// After these times without a response, only a stream can show whether a coordinator leads.
constexpr Duration kReportedStandbyLifetime = 5 * kHeartbeatInterval;
constexpr Duration kAssumedStandbyLifetime = 2 * kHeartbeatInterval;

Task<absl::StatusOr<v1::HeartbeatResponse>> CallCoordinator(Channel& channel, Message request,
                                                            CallOptions options = {}) {
  KL_CO_ASSIGN_OR_RETURN(const Message message, co_await channel.Call(std::move(request), options));
  v1::HeartbeatResponse response;
  if (!response.ParseFromString(message.header)) {
    co_return MakeError(ErrorCode::kUnavailable, "the heartbeat's response is malformed");
  }
  co_return response;
}

Task<absl::StatusOr<v1::Heartbeat::Echo>> MeasureEcho(Runtime& runtime, Channel& channel) {
  KL_CO_ASSIGN_OR_RETURN(const v1::HeartbeatResponse before,
                         co_await CallCoordinator(channel, {.header = kEchoHeader}));
  const TimePoint start_time = runtime.GetTime();
  const WaitTimer timer(runtime);
  const absl::StatusOr<v1::HeartbeatResponse> response = co_await CallCoordinator(
      channel, {.header = kEchoHeader, .payload = Buffer(std::string(kEchoBytes, '\0'))},
      {.response_size = kEchoBytes});
  const auto waiting_time = std::chrono::floor<microseconds>(timer.GetWaitingTime());
  const Duration round_trip_time = runtime.GetTime() - start_time;
  if (!response.ok()) {
    // A timeout is a lower bound of the delay. The channel refuses calls shortly after it.
    if (round_trip_time < Channel::kCallTimeout) co_return response.status();
    co_await runtime.Sleep(std::chrono::seconds(1));
  }
  KL_CO_ASSIGN_OR_RETURN(const v1::HeartbeatResponse after,
                         co_await CallCoordinator(channel, {.header = kEchoHeader}));
  const microseconds loop_lag =
      microseconds(after.total_loop_lag_us()) - microseconds(before.total_loop_lag_us());
  v1::Heartbeat::Echo echo;
  echo.set_round_trip_time_us(round_trip_time / microseconds(1));
  echo.set_network_delay_us(
      (waiting_time - std::clamp(loop_lag, microseconds(), waiting_time)).count());
  co_return echo;
}

}  // namespace

HeartbeatSender::HeartbeatSender(Runtime& runtime, const std::vector<Endpoint>& coordinators,
                                 Handlers handlers)
    : runtime_(runtime), handlers_(std::move(handlers)) {
  for (size_t index = 0; index < coordinators.size(); ++index) {
    Target& target = targets_.emplace_back(runtime, coordinators[index]);
    target.standby_end_time = runtime.GetTime() + kAssumedStandbyLifetime;
    tasks_.Spawn(SendHeartbeats(target, index));
  }
}

void HeartbeatSender::RecordConnection(size_t index) { targets_[index].has_timed_out = false; }

void HeartbeatSender::RecordDetachment(size_t index) {
  targets_[index].standby_end_time = runtime_.GetTime() + kAssumedStandbyLifetime;
  detached_.NotifyAll();
}

uint32_t HeartbeatSender::GetWorkerCount() const {
  uint32_t count = 0;
  for (const Target& target : targets_) count = std::max(count, target.worker_count);
  return count;
}

Task<void> HeartbeatSender::SendHeartbeats(Target& target, size_t index) {
  std::string delivered_description;
  TimePoint delivery_time = TimePoint::min();
  for (TimePoint due_time = runtime_.GetTime();;) {
    co_await WhenAny(runtime_,
                     runtime_.Sleep(std::max(due_time - runtime_.GetTime(), kMinInterval)),
                     detached_.Wait());
    const TimePoint now = runtime_.GetTime();
    due_time = now + kHeartbeatInterval;
    const std::optional<size_t> attached_index = handlers_.get_attached_index();
    if (target.has_timed_out && !attached_index) continue;
    v1::Heartbeat heartbeat = handlers_.describe_node ? handlers_.describe_node() : v1::Heartbeat();
    std::string description = heartbeat.SerializeAsString();
    heartbeat.set_awaits_leader(!attached_index);
    if (target.unsent_echo) {
      *heartbeat.mutable_echo() = *std::exchange(target.unsent_echo, std::nullopt);
    } else if (attached_index == index && description == delivered_description &&
               now < delivery_time + kAttachedInterval) {
      continue;
    }
    const absl::StatusOr<v1::HeartbeatResponse> response = co_await CallCoordinator(
        target.channel,
        {.header = kHeartbeatHeader, .payload = Buffer(heartbeat.SerializeAsString())});
    target.has_timed_out = !response.ok() && runtime_.GetTime() > due_time;
    const bool is_standby = response.ok() && response->is_standby();
    target.standby_end_time =
        is_standby ? runtime_.GetTime() + kReportedStandbyLifetime : TimePoint::min();
    target.worker_count = response.ok() ? response->worker_count() : 0;
    handlers_.on_result();
    if (!response.ok()) continue;
    delivered_description = std::move(description);
    delivery_time = now;
    // The measurements serve only to compare coordinators.
    if (targets_.size() > 1 && response->requests_echo() &&
        !std::exchange(target.is_measuring, true)) {
      tasks_.Spawn(RunEcho(target));
    }
  }
}

Task<void> HeartbeatSender::RunEcho(Target& target) {
  absl::StatusOr<v1::Heartbeat::Echo> echo = co_await MeasureEcho(runtime_, target.channel);
  if (echo.ok()) target.unsent_echo = *std::move(echo);
  target.is_measuring = false;
}

}  // namespace keylease::net
