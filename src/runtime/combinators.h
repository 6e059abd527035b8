// Races, joins, timeouts, quorums and calls on a thread pool.
#pragma once

#include <atomic>
#include <functional>
#include <type_traits>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "runtime/runtime.h"

namespace keylease {

// Awaits `task` and passes its result to `consume_result`.
template <typename T, typename Consumer>
Task<void> ForwardResult(Task<T> task, Consumer consume_result) {
  if constexpr (std::is_void_v<T>) {
    co_await std::move(task);
    consume_result(std::monostate());
  } else {
    consume_result(co_await std::move(task));
  }
}

template <typename T>
Task<void> IgnoreResult(Task<T> task) {
  return ForwardResult(std::move(task), [](const auto& /*result*/) {});
}

// The result of a Task<T> as an object.
template <typename T>
using ValueOf = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

// Returns the first result and cancels the other tasks. They start in order, until one finishes. If
// two finish in one iteration of the loop, the second result is destroyed, so never race a task
// whose result must not be lost.
template <typename T, std::same_as<Task<T>>... Others>
Task<T> WhenAny(Executor& executor, Task<T> first, Others... others) {
  std::optional<ValueOf<T>> result;
  std::optional<Promise<>> finished;
  TaskGroup tasks;
  const auto start = [&](Task<T> task) {
    if (result) return;
    tasks.Spawn(ForwardResult(std::move(task), [&](ValueOf<T> value) {
      if (result) return;
      result.emplace(std::move(value));
      if (finished) finished->SetValue();
    }));
  };
  start(std::move(first));
  (start(std::move(others)), ...);
  if (!result) {
    Future<> future(executor);
    finished = future.GetPromise();
    co_await future;
  }
  if constexpr (!std::is_void_v<T>) co_return *std::move(result);
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<ValueOf<T>>> WhenAll(Executor& executor, std::vector<Task<T>> tasks) {
  std::vector<std::optional<ValueOf<T>>> slots(tasks.size());
  size_t unfinished_count = tasks.size();
  Future<> finished(executor);
  TaskGroup group;
  for (size_t index = 0; index < tasks.size(); ++index) {
    group.Spawn(ForwardResult(std::move(tasks[index]), [&, index](ValueOf<T> value) {
      slots[index].emplace(std::move(value));
      if (--unfinished_count == 0) finished.GetPromise().SetValue();
    }));
  }
  if (unfinished_count > 0) co_await finished;
  std::vector<ValueOf<T>> results;
  results.reserve(slots.size());
  for (auto& slot : slots) results.push_back(*std::move(slot));
  co_return results;
}

// Runs `tasks` in order, at most `max_concurrency` at a time. Returns the first error and cancels
// the other tasks, or returns OK once all have succeeded.
Task<absl::Status> WhenAllSucceed(Executor& executor, std::vector<Task<absl::Status>> tasks,
                                  size_t max_concurrency = SIZE_MAX);

// Returns OK once `required_count` of `tasks` have succeeded, or the error that made this
// impossible. The remaining tasks continue in `owner`, so that the third replica gets its write.
// Requires 1 <= required_count <= tasks.size().
Task<absl::Status> WaitForQuorum(Executor& executor, TaskGroup& owner,
                                 std::vector<Task<absl::Status>> tasks, size_t required_count);

// Returns DEADLINE_EXCEEDED with a message that names `timeout`.
absl::Status MakeTimeoutError(Duration timeout);

template <typename T>
Task<T> ReturnAfter(Runtime& runtime, Duration delay, T value) {
  co_await runtime.Sleep(delay);
  co_return value;
}

template <typename T = absl::Status>
Task<T> FailAfter(Runtime& runtime, Duration timeout) {
  co_await runtime.Sleep(timeout);
  co_return MakeTimeoutError(timeout);
}

// Cancels `task` and returns DEADLINE_EXCEEDED after `timeout`. T is a Status or a StatusOr.
template <typename T>
Task<T> WithTimeout(Runtime& runtime, Duration timeout, Task<T> task) {
  return WhenAny(runtime, std::move(task), FailAfter<T>(runtime, timeout));
}

// Never finishes. It keeps the caller's local variables alive until the caller is cancelled.
Task<void> WaitUntilCancelled();

// Calls `function` after each `interval`, until it is cancelled.
Task<void> RunPeriodically(Runtime& runtime, Duration interval, std::function<void()> function);

// Returns the result of `function`, called on a thread of `pool`. Cancellation skips a call that
// has not started, but does not stop one, so `function` must own what it uses, including the memory
// lease for it. Its captures are destroyed on the loop, after the call.
template <typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> RunOnPool(Runtime& runtime, Pool pool, Function function) {
  struct Work {
    explicit Work(Function function) : function(std::move(function)) {}
    Function function;
    std::optional<ValueOf<T>> result;
    std::atomic<bool> is_cancelled = false;
  };
  const auto work = std::make_shared<Work>(std::move(function));
  Future<std::shared_ptr<Work>> finished(runtime);
  runtime.SubmitWork(pool, [work = work, promise = finished.GetPromise()]() mutable {
    if (!work->is_cancelled) {
      if constexpr (std::is_void_v<T>) {
        work->function();
      } else {
        work->result.emplace(work->function());
      }
    }
    promise.SetValue(std::move(work));
  });
  const absl::Cleanup cancel = [&work] { work->is_cancelled = true; };
  co_await finished;
  if constexpr (!std::is_void_v<T>) co_return *std::move(work->result);
}

// RunOnPool on Pool::kHashing for work on `byte_count` bytes, except that little work runs on the
// loop, where it costs less than the two wake-ups of a hand-off.
template <typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> ProcessBytes(Runtime& runtime, size_t byte_count, Function function) {
  constexpr size_t kMaxInlineByteCount = size_t{64} << 10;
  if (byte_count <= kMaxInlineByteCount) co_return function();
  co_return co_await RunOnPool(runtime, Pool::kHashing, std::move(function));
}

}  // namespace keylease
