#include "runtime/backoff.h"

#include <algorithm>

namespace keylease {

Duration Backoff::TakeDelay() {
  const Duration delay = std::exchange(delay_, std::min(2 * delay_, options_.max_delay));
  return delay - Duration(runtime_->GenerateRandom() % (delay.count() / 2 + 1));
}

Task<void> Backoff::Wait(const absl::Status& failure) {
  return runtime_->Sleep(std::max<Duration>(TakeDelay(), GetRetryAfter(failure)));
}

}  // namespace keylease
