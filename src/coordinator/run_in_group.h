// Runs a task in a group that has another lifetime than the task's caller.
#pragma once

#include "runtime/combinators.h"

namespace keylease::coordinator {

// For a change that has to finish after its first commit. Only `owner` cancels `task`, and `owner`
// must outlive the caller.
template <typename T>
Task<T> RunToCompletion(Executor& executor, TaskGroup& owner, Task<T> task) {
  Future<T> result(executor);
  owner.Spawn(ForwardResult(std::move(task), [promise = result.GetPromise()](T value) {
    promise.SetValue(std::move(value));
  }));
  co_return co_await result;
}

// For a task that uses what the group's owner may destroy first. Either the caller or `owner`
// cancels `task`, and the result is `cancelled_result` if `owner` has.
template <typename T>
Task<T> RunInGroup(Executor& executor, TaskGroup& owner, Task<T> task, T cancelled_result) {
  const auto run_task = [](Executor& loop, Task<T> body, Future<T> abandonment, Promise<T> promise,
                           T value) -> Task<void> {
    const absl::Cleanup send = [&] { promise.SetValue(std::move(value)); };
    value = co_await WhenAny(loop, std::move(body), AwaitFuture(std::move(abandonment)));
  };
  Future<T> result(executor);
  Future<T> abandonment(executor);
  const absl::Cleanup abandon = [promise = abandonment.GetPromise()] {
    if (promise.IsOpen()) promise.SetValue(T());
  };
  owner.Spawn(run_task(executor, std::move(task), std::move(abandonment), result.GetPromise(),
                       std::move(cancelled_result)));
  co_return co_await result;
}

}  // namespace keylease::coordinator
