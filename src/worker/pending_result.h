// The result of an asynchronous call, for a thread that waits interruptibly.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/status.h"

namespace keylease::worker {

// The callback may outlive this object.
template <typename Value>
class PendingResult {
 public:
  auto GetCallback() const {
    return [state = state_](absl::StatusOr<Value> result) {
      {
        const std::lock_guard lock(state->mutex);
        state->result = std::move(result);
      }
      state->finished.notify_one();
    };
  }

  // Returns UNAVAILABLE after `timeout` or a stop request.
  absl::StatusOr<Value> Wait(const std::stop_token& stop,
                             std::chrono::milliseconds timeout = std::chrono::hours(1)) {
    std::unique_lock lock(state_->mutex);
    if (state_->finished.wait_for(lock, stop, timeout,
                                  [this] { return state_->result.has_value(); })) {
      return *std::move(state_->result);
    }
    return MakeError(ErrorCode::kUnavailable,
                     stop.stop_requested()
                         ? "the worker is stopping"
                         : fmt::format("no answer within {} ms", timeout.count()));
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable_any finished;
    std::optional<absl::StatusOr<Value>> result;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace keylease::worker
