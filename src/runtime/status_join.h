// Waits for several asynchronous operations.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "absl/status/status.h"

namespace keylease {

// Calls `done` with the first error, or OK, once this object is destroyed and every callback from
// AddOperation has run. Thread-safe.
class StatusJoin {
 public:
  using Callback = std::function<void(absl::Status)>;

  explicit StatusJoin(Callback done) : state_(std::make_shared<State>()) {
    state_->done = std::move(done);
  }
  StatusJoin(const StatusJoin&) = delete;
  StatusJoin& operator=(const StatusJoin&) = delete;
  ~StatusJoin() { state_->FinishOperation(absl::OkStatus()); }

  // The returned callback must be called exactly once.
  Callback AddOperation() {
    const std::lock_guard lock(state_->mutex);
    ++state_->pending_count;
    return [state = state_](const absl::Status& status) { state->FinishOperation(status); };
  }

 private:
  struct State {
    void FinishOperation(const absl::Status& status) {
      std::unique_lock lock(mutex);
      first_error.Update(status);
      if (--pending_count > 0) return;
      lock.unlock();
      done(first_error);
    }

    std::mutex mutex;
    size_t pending_count = 1;
    absl::Status first_error;
    Callback done;
  };

  std::shared_ptr<State> state_;
};

}  // namespace keylease
