#include "gateway/transfer_watchdog.h"

#include "base/metrics.h"
#include "runtime/periodic_thread.h"

namespace keylease::gateway {
namespace {

constexpr std::chrono::seconds kTickInterval{1};

}  // namespace

TransferWatchdog::Timer::Timer(TransferWatchdog& watchdog, grpc::CallbackServerContext& context)
    : watchdog_(watchdog), context_(context) {
  const std::lock_guard lock(watchdog_.mutex_);
  registration_ = watchdog_.timers_.insert(watchdog_.timers_.end(), this);
}

TransferWatchdog::Timer::~Timer() {
  const std::lock_guard lock(watchdog_.mutex_);
  watchdog_.timers_.erase(registration_);
}

TransferWatchdog::TransferWatchdog(std::chrono::seconds timeout)
    : timeout_(timeout), thread_(StartPeriodicThread([this](const std::stop_token& /*stop*/) {
        AdvanceTimers();
        return kTickInterval;
      })) {}

// Counting ticks instead of elapsed time keeps a gateway that was paused from cancelling calls.
void TransferWatchdog::AdvanceTimers() {
  static auto& timeout_count =
      GetCounter("gateway_transfer_timeouts_total", "Calls cancelled because of a slow client");
  const std::lock_guard lock(mutex_);
  for (Timer* timer : timers_) {
    if (!timer->is_running_.load(std::memory_order_relaxed)) continue;
    timer->elapsed_ += kTickInterval;
    if (timer->elapsed_ <= timeout_) continue;
    timeout_count.Increment();
    // gRPC never runs a reactor's OnDone inside this call.
    timer->context_.TryCancel();
  }
}

}  // namespace keylease::gateway
