#include "gateway/limits/fair_executor.h"

namespace keylease::gateway {
namespace {

constexpr size_t kTransfersPerRound = 4;

}  // namespace

Executor& FairExecutor::GetQueue(const std::string& tenant, QueueType type) {
  const absl::MutexLock lock(&state_->mutex);
  return state_->queues
      .try_emplace({tenant, type}, *state_, type == QueueType::kTransfers ? kTransfersPerRound : 1)
      .first->second;
}

void FairExecutor::Queue::Post(Callback callback) {
  {
    const absl::MutexLock lock(&state.mutex);
    if (callbacks.empty()) state.ready_queues.push_back(this);
    callbacks.push_back(std::move(callback));
    if (std::exchange(state.is_scheduled, true)) return;
  }
  state.ScheduleIteration();
}

void FairExecutor::State::ScheduleIteration() {
  loop.Post([weak_state = weak_from_this()] {
    if (const auto state = weak_state.lock()) state->RunIteration();
  });
}

void FairExecutor::State::RunIteration() {
  for (size_t count = 0;; ++count) {
    absl::ReleasableMutexLock lock(&mutex);
    if (ready_queues.empty()) {
      is_scheduled = false;
      return;
    }
    if (count == kCallbacksPerIteration) break;
    Callback callback = PopCallback();
    lock.Release();
    callback();
  }
  ScheduleIteration();
}

Callback FairExecutor::State::PopCallback() {
  Queue& queue = *ready_queues.front();
  Callback callback = std::move(queue.callbacks.front());
  queue.callbacks.pop_front();
  if (++front_run_count == queue.callbacks_per_round || queue.callbacks.empty()) {
    front_run_count = 0;
    ready_queues.pop_front();
    if (!queue.callbacks.empty()) ready_queues.push_back(&queue);
  }
  return callback;
}

}  // namespace keylease::gateway
