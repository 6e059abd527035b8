#include "runtime/synchronization.h"

#include <algorithm>
#include <map>

#include "absl/cleanup/cleanup.h"

namespace keylease {

Task<void> Condition::Wait() {
  // Cancelled waiters are removed before the vector grows, which takes amortized constant time.
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const Promise<>& waiter) { return !waiter.IsOpen(); });
    waiters_.reserve(2 * waiters_.size());
  }
  Future<> notified(executor_);
  waiters_.push_back(notified.GetPromise());
  co_await notified;
}

void Condition::NotifyAll() {
  for (const Promise<>& waiter : waiters_) waiter.SetValue();
  waiters_.clear();
}

struct Semaphore::State {
  struct Waiter {
    uint64_t count;
    Promise<Permit> promise;
  };

  uint64_t capacity = 0;
  uint64_t used_count = 0;
  uint64_t next_waiter_id = 0;
  std::map<uint64_t, Waiter> waiters;
};

Semaphore::Permit::Permit(std::shared_ptr<State> state, uint64_t count)
    : state_(std::move(state)), count_(count) {
  state_->used_count += count;
}

Semaphore::Permit& Semaphore::Permit::operator=(Permit&& other) noexcept {
  Permit previous(std::move(*this));
  state_ = std::move(other.state_);
  count_ = other.count_;
  return *this;
}

Semaphore::Permit::~Permit() {
  if (!state_) return;
  state_->used_count -= count_;
  GrantPermits(state_);
}

Semaphore::Semaphore(Executor& executor, uint64_t capacity)
    : executor_(executor), state_(std::make_shared<State>()) {
  state_->capacity = capacity;
}

Task<Semaphore::Permit> Semaphore::Acquire(uint64_t count) {
  const std::shared_ptr<State> state = state_;
  count = std::min(count, state->capacity);
  if (state->waiters.empty() && count <= state->capacity - state->used_count) {
    co_return Permit(state, count);
  }
  Future<Permit> granted(executor_);
  const uint64_t waiter_id = state->next_waiter_id++;
  state->waiters.emplace(waiter_id, State::Waiter{count, granted.GetPromise()});
  const absl::Cleanup leave_queue = [&] {
    if (state->waiters.erase(waiter_id) > 0) GrantPermits(state);
  };
  co_return co_await granted;
}

uint64_t Semaphore::GetUsedCount() const { return state_->used_count; }

size_t Semaphore::GetWaiterCount() const { return state_->waiters.size(); }

void Semaphore::GrantPermits(const std::shared_ptr<State>& state) {
  while (!state->waiters.empty() &&
         state->waiters.begin()->second.count <= state->capacity - state->used_count) {
    const auto waiter = state->waiters.extract(state->waiters.begin());
    waiter.mapped().promise.SetValue(Permit(state, waiter.mapped().count));
  }
}

}  // namespace keylease
