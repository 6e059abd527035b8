#include "coordinator/loop_monitor.h"

#include <algorithm>
#include <cmath>

#include "base/logging.h"
#include "runtime/combinators.h"
#include "runtime/wait_timer.h"

namespace keylease::coordinator {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(20);
// A sample counts with its duration, but at most with kMaxSampleWeight.
constexpr Duration kAveragingTime = std::chrono::seconds(1);
constexpr double kMaxSampleWeight = 0.25;
// Of the time in which the timer is overdue: at which an overload starts, and at which it ends.
constexpr double kStartLagFraction = 0.5;
constexpr double kEndLagFraction = 0.35;

}  // namespace

LoopMonitor::LoopMonitor(Runtime& runtime, std::function<void(bool)> handle_state)
    : runtime_(runtime), handle_state_(std::move(handle_state)) {
  task_.Spawn(MeasureLag());
  task_.Spawn(
      RunPeriodically(runtime, std::chrono::seconds(1), [this] { handle_state_(is_overloaded_); }));
}

Duration LoopMonitor::GetTotalLag() const {
  return total_lag_ +
         std::max<Duration>(runtime_.GetTime() - due_time_ - kMaxWakeUpLatency, Duration());
}

Task<void> LoopMonitor::MeasureLag() {
  for (double lag_fraction = 0;;) {
    const TimePoint start_time = runtime_.GetTime();
    due_time_ = start_time + kSampleInterval;
    co_await runtime_.Sleep(kSampleInterval);
    total_lag_ = GetTotalLag();
    const double elapsed_s = ToSeconds(runtime_.GetTime() - start_time);
    lag_fraction = std::lerp(lag_fraction, 1 - ToSeconds(kSampleInterval) / elapsed_s,
                             std::min(elapsed_s / ToSeconds(kAveragingTime), kMaxSampleWeight));
    const bool is_overloaded =
        lag_fraction > (is_overloaded_ ? kEndLagFraction : kStartLagFraction);
    if (std::exchange(is_overloaded_, is_overloaded) == is_overloaded) continue;
    LogEvent(LogLevel::kInfo, is_overloaded ? "overload_started" : "overload_ended");
    handle_state_(is_overloaded);
  }
}

}  // namespace keylease::coordinator
