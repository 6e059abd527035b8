#include "apps/common/interruption.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/status.h"

namespace keylease::cli {
namespace {

std::atomic<bool> is_interrupted = false;
std::atomic<unsigned> grace_period_s = 0;

void HandleSignal(int /*signal_number*/) {
  is_interrupted = true;
  alarm(grace_period_s);
}

}  // namespace

void DeferInterruption(std::chrono::seconds grace_period) {
  grace_period_s = grace_period.count();
  struct sigaction action{};
  action.sa_handler = HandleSignal;
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

absl::Status CheckInterruption() {
  return is_interrupted ? MakeError(ErrorCode::kCancelled, "interrupted by a signal")
                        : absl::OkStatus();
}

}  // namespace keylease::cli
