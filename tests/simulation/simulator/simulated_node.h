// The Runtime of one simulated machine.
#pragma once

#include <array>
#include <deque>

#include "tests/simulation/simulator/simulator.h"

namespace keylease::simulation {

// Outlives its crashes, so a Promise never has a dangling executor.
class SimulatedNode final : public Runtime {
 public:
  enum class State { kRunning, kPaused, kProcessCrashed, kPoweredOff };

  SimulatedNode(Simulator& simulator, Identity identity);

  void Post(Callback callback) override;
  TimePoint GetTime() const override { return origin_ + simulator_.GetElapsedTime(); }
  uint64_t GetUnixMilliseconds() const override;
  Task<void> Sleep(Duration duration) override;
  std::string GenerateRandomBytes(size_t byte_count) override;
  void SubmitWork(Pool pool, Callback work) override;
  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address) override;
  Task<absl::StatusOr<std::unique_ptr<Stream>>> Connect(std::string address) override;

  const std::string& GetName() const { return identity_.name; }
  PeerCertificate GetCertificate() const { return {FormatIdentityUri(identity_), expiry_unix_ms}; }
  bool HasProcess() const { return state_ == State::kRunning || state_ == State::kPaused; }
  bool HasPower() const { return state_ != State::kPoweredOff; }

  void Restart();
  void RunProgram(Simulator::Program program);
  void Crash(Simulator::Crash crash);
  void Pause();
  void Resume();
  void ChargeLoop(Duration duration) { charged_time_ += duration; }
  void ChargeBytes(size_t byte_count) {
    if (loop_costs) ChargeLoop(byte_count * loop_costs->per_byte);
  }

  std::optional<LoopCosts> loop_costs;
  uint64_t sent_bytes = 0;
  std::chrono::milliseconds clock_offset{};
  std::array<Duration, kPoolCount> pool_delays{};
  uint64_t expiry_unix_ms = UINT64_MAX;
  bool is_next_accept_failing = false;

 private:
  // Runs `callback` after `delay`, or after a pause that lasts longer, unless the node crashes.
  void Schedule(Duration delay, Callback callback);
  // Runs the first of `ready_callbacks_`, and removes it once its cost has elapsed.
  void RunReadyCallback();

  Simulator& simulator_;
  const Identity identity_;
  const TimePoint origin_;
  State state_ = State::kRunning;
  uint64_t crash_count_ = 0;
  std::deque<Callback> paused_callbacks_;
  std::deque<Callback> ready_callbacks_;
  Duration charged_time_{};
  std::deque<Simulator::Program> programs_;
  TaskGroup tasks_;
};

}  // namespace keylease::simulation
