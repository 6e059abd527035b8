// The only way in which a suspended task resumes: a Promise posts its value to the executor.
// A task therefore never resumes inside another task's call, and needs no lock.
#pragma once

#include <memory>
#include <variant>

#include "absl/functional/any_invocable.h"
#include "runtime/task.h"

namespace keylease {

using Callback = absl::AnyInvocable<void()>;

// One thread, called the loop, that runs callbacks in the order of posting.
class Executor {
 public:
  virtual ~Executor() = default;
  // Thread-safe.
  virtual void Post(Callback callback) = 0;
};

// A value that one task awaits once. Await and destroy it on the loop.
template <typename T = std::monostate>
class Future {
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
    bool is_open = true;
  };

 public:
  class Promise {
   public:
    // Thread-safe. Only the first value counts, and every value is destroyed on the loop.
    void SetValue(T value = {}) const {
      executor_->Post([state = state_, value = std::move(value)]() mutable {
        if (!std::exchange(state->is_open, false)) return;
        state->value.emplace(std::move(value));
        if (state->waiter) state->waiter.resume();
      });
    }
    // False once the future has a value or was destroyed. Call it on the loop.
    bool IsOpen() const { return state_->is_open; }

   private:
    friend class Future;
    explicit Promise(Executor& executor) : executor_(&executor) {}

    Executor* executor_;
    std::shared_ptr<State> state_ = std::make_shared<State>();
  };

  // `executor` must outlive every call of SetValue.
  explicit Future(Executor& executor) : promise_(executor) {}
  Future(Future&&) noexcept = default;
  ~Future() {
    if (!promise_.state_) return;
    promise_.state_->is_open = false;
    promise_.state_->value.reset();
  }

  Promise GetPromise() const { return promise_; }

  bool await_ready() const { return promise_.state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) { promise_.state_->waiter = waiter; }
  T await_resume() { return *std::move(promise_.state_->value); }

 private:
  Promise promise_;
};

template <typename T = std::monostate>
using Promise = typename Future<T>::Promise;

// Turns `future` into a task, for a combinator.
template <typename T>
Task<T> AwaitFuture(Future<T> future) {
  co_return co_await future;
}

// Lets the callbacks that are already posted run first.
inline Task<void> Yield(Executor& executor) {
  Future<> resumed(executor);
  resumed.GetPromise().SetValue();
  co_await resumed;
}

// Calls `start(done)` and returns the value that `done` gets, from any thread. Cancellation does
// not stop the operation, so it must own what it uses.
template <typename T, typename Start>
Task<T> AwaitCallback(Executor& executor, Start start) {
  Future<T> result(executor);
  start([promise = result.GetPromise()](T value) { promise.SetValue(std::move(value)); });
  co_return co_await result;
}

}  // namespace keylease
