#include "tests/simulation/simulator/simulated_node.h"

#include "tests/simulation/simulator/simulated_network.h"

namespace keylease::simulation {
namespace {

// 2030-01-01 in UTC.
constexpr uint64_t kStartUnixMs = 1'893'456'000'000;
constexpr std::chrono::milliseconds kPoolDelay{1};

}  // namespace

SimulatedNode::SimulatedNode(Simulator& simulator, Identity identity)
    : simulator_(simulator),
      identity_(std::move(identity)),
      origin_(std::chrono::hours(1 + simulator.DrawInteger(1000))) {}

void SimulatedNode::Post(Callback callback) { Schedule({}, std::move(callback)); }

uint64_t SimulatedNode::GetUnixMilliseconds() const {
  const auto elapsed = std::chrono::floor<std::chrono::milliseconds>(simulator_.GetElapsedTime());
  return kStartUnixMs + (elapsed + clock_offset).count();
}

Task<void> SimulatedNode::Sleep(Duration duration) {
  Future<> expired(*this);
  const Simulator::EventKey key =
      simulator_.ScheduleEvent(std::clamp<Duration>(duration, {}, std::chrono::years(100)),
                               [promise = expired.GetPromise()] { promise.SetValue(); });
  const absl::Cleanup cancel_timer = [&] { simulator_.events_.erase(key); };
  co_await expired;
}

std::string SimulatedNode::GenerateRandomBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(simulator_.DrawInteger(256));
  return bytes;
}

void SimulatedNode::SubmitWork(Pool pool, Callback work) {
  Schedule(simulator_.DrawDelay(kPoolDelay) + pool_delays[static_cast<size_t>(pool)],
           std::move(work));
}

absl::StatusOr<std::unique_ptr<Listener>> SimulatedNode::Listen(const std::string& address) {
  return simulator_.network_->Listen(*this, address);
}

Task<absl::StatusOr<std::unique_ptr<Stream>>> SimulatedNode::Connect(std::string address) {
  return simulator_.network_->Connect(*this, std::move(address));
}

void SimulatedNode::Restart() {
  if (!HasProcess()) state_ = State::kRunning;
}

void SimulatedNode::RunProgram(Simulator::Program program) {
  tasks_.Spawn(programs_.emplace_back(std::move(program))(*this));
}

void SimulatedNode::Crash(Simulator::Crash crash) {
  state_ = crash == Simulator::Crash::kProcess ? State::kProcessCrashed : State::kPoweredOff;
  tasks_.CancelTasks();
  programs_.clear();
  ResetProcessState();
  std::exchange(paused_callbacks_, {}).clear();
  std::exchange(ready_callbacks_, {}).clear();
  ++crash_count_;
}

void SimulatedNode::Pause() {
  if (state_ == State::kRunning) state_ = State::kPaused;
}

void SimulatedNode::Resume() {
  if (state_ != State::kPaused) return;
  state_ = State::kRunning;
  for (Callback& callback : std::exchange(paused_callbacks_, {})) callback();
}

void SimulatedNode::Schedule(Duration delay, Callback callback) {
  simulator_.ScheduleEvent(
      delay, [this, crash_count = crash_count_, callback = std::move(callback)]() mutable {
        if (crash_count != crash_count_ || !HasProcess()) return;
        if (state_ == State::kPaused) return paused_callbacks_.push_back(std::move(callback));
        if (!loop_costs) return callback();
        ready_callbacks_.push_back(std::move(callback));
        if (ready_callbacks_.size() == 1) RunReadyCallback();
      });
}

void SimulatedNode::RunReadyCallback() {
  charged_time_ = loop_costs->per_callback;
  std::exchange(ready_callbacks_.front(), {})();
  simulator_.ScheduleEvent(charged_time_, [this, crash_count = crash_count_] {
    if (crash_count != crash_count_) return;
    ready_callbacks_.pop_front();
    if (!ready_callbacks_.empty()) RunReadyCallback();
  });
}

}  // namespace keylease::simulation
